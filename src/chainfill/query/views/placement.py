"""Adds each view of a config to the chains that have its tables, and refuses what cannot be maintained."""

import pickle
import sys
from contextlib import closing

import duckdb
import msgspec

from chainfill.model.config import ConfigError
from chainfill.model.config.derived import ViewDefinition
from chainfill.model.config.model import ChainDefinition, Config
from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.statement import find_references, parse_statement
from chainfill.query.sql.engine.syntax import get_root
from chainfill.query.sql.messages import Limits
from chainfill.query.sql.tasks import describe_table
from chainfill.query.views.config import assign_views
from chainfill.query.views.definitions import list_event_tables
from chainfill.query.views.engine.planner import plan_view
from chainfill.query.views.engine.rules import check_clauses
from chainfill.query.views.messages import PlanRequest

_LIMITS = Limits(thread_count=1, memory_mib=1024, max_rows=1, timeout_seconds=60)


def place_views(config: Config) -> Config:
    """Return it with `views` moved into the definitions. Raises `ConfigError`."""
    definitions = [chain.definition for chain in config.chains.values()]
    views: dict[str, list[ViewDefinition]] = {name: [] for name in config.chains}
    with closing(Database(_LIMITS, thread_count=1)) as database:
        for view in config.views:
            try:
                for chain_name, placed in _place_view(database, view, definitions).items():
                    views[chain_name].append(placed)
            except (InvalidRequestError, duckdb.Error) as error:
                message = " ".join(str(error).partition("\n\nLINE ")[0].split())
                raise ConfigError(f"views.{view.name}.sql: {message}") from None
    return assign_views(config, views)


def _place_view(
    database: Database, view: ViewDefinition, definitions: list[ChainDefinition]
) -> dict[str, ViewDefinition]:
    with database.open_session():
        tree = parse_statement(database.parser, view.sql)
    check_clauses(get_root(tree))
    if not (references := find_references(tree).tables):
        raise InvalidRequestError("a view must read an event table.")
    names = tuple(sorted({name for _, name in references}))
    qualifiers = {qualifier for qualifier, _ in references} - {""}
    placed, checked_schemas, known_names = {}, set(), set()
    for definition in definitions:
        tables = list_event_tables(definition)
        known_names |= {(qualifier, name) for name in tables for qualifier in ("", definition.name.lower())}
        if qualifiers <= {definition.name.lower()} and tables.keys() >= set(names):
            if view.name.lower() in {
                *tables,
                "children",
                *(item.name.lower() for item in definition.calls or ()),
            }:
                raise InvalidRequestError(f"chain {definition.name} has another table named {view.name}.")
            schemas = [describe_table(tables[name]) for name in names]
            if (content := tuple(schema.arrow_schema for schema in schemas)) not in checked_schemas:
                plan_view(database, PlanRequest(view.sql, schemas))
                checked_schemas.add(content)
            placed[definition.name] = msgspec.structs.replace(view, table_names=names)
    for qualifier, name in sorted(references - known_names):
        raise InvalidRequestError(
            f"{qualifier}{'.' * bool(qualifier)}{name} is not an event table. Those are named SOURCE_EVENT, "
            "or events. Read other tables and views in the query that reads this view."
        )
    if not placed:
        raise InvalidRequestError("no single chain has all of its tables, and a view reads only one chain.")
    return placed


if __name__ == "__main__":
    try:
        result: Config | str = place_views(pickle.load(sys.stdin.buffer))
    except ConfigError as error:
        result = str(error)
    pickle.dump(result, sys.stdout.buffer)
