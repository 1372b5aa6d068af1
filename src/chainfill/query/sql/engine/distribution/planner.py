"""Replaces the FROM clause of each SELECT that can be split by the results of its fragment."""

import duckdb
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.batches import BatchDataset
from chainfill.query.sql.engine.catalog import Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.fragment_scans import SOURCE_NAME, FragmentReader, ScanPlanner
from chainfill.query.sql.engine.distribution.row_functions import is_row_expression, load_row_functions
from chainfill.query.sql.engine.distribution.sources import find_source, is_row_query
from chainfill.query.sql.engine.distribution.splits import Split, Splitter
from chainfill.query.sql.engine.syntax import Node, Scope, create_table, get_root, walk_scopes


def distribute_query(database: Database, catalog: Catalog, api: ApiClient, tree: Node) -> bool:
    """Edit `tree`, outermost SELECT first, and register what it then reads. Return whether it has changed."""

    def split_select(select: Node, scope: Scope) -> None:
        source = find_source(database.parser, catalog, select["from_table"], scope)
        if source is None:
            return
        # DuckDB pushes the predicates of a join through such a subquery, down to the indexes.
        if (
            select is not get_root(tree)
            and is_row_query(select)
            and is_row_expression(select["select_list"], source.input_columns)
        ):
            return
        planner = ScanPlanner(database.connection.cursor(), source)
        try:
            column_names = planner.connection.sql(source.query).columns
        except duckdb.Error:
            return  # It is correlated with an enclosing query.
        for split in Splitter(database.parser, select, source.alias, column_names).list_splits():
            if reader := _open_fragment(database, api, planner, split):
                names.append(f"_chainfill_fragment_{len(names)}")
                database.connection.register(names[-1], BatchDataset(reader.schema, reader.read_rows))
                select |= split.remainder | {"from_table": create_table(names[-1], source.alias)}
                return

    load_row_functions(database.connection)
    names: list[str] = []
    for node, scope in walk_scopes(tree, {}):
        if node.get("type") == "SELECT_NODE":
            split_select(node, scope)
    return bool(names)


def _open_fragment(
    database: Database, api: ApiClient, planner: ScanPlanner, split: Split
) -> FragmentReader | None:
    """Return None if the fragment does not bind by itself, or if Arrow would change one of its types."""
    select = split.fragment | {
        "from_table": create_table(SOURCE_NAME, planner.source.alias),
        "cte_map": {"map": []},
    }
    try:
        reader = FragmentReader(api, planner, split, database.parser.format_select(select))
        received_types = planner.connection.from_arrow(pa.Table.from_batches([], reader.schema)).types
    except duckdb.Error:
        return None
    return reader if all(map(_is_preserved, reader.types, received_types)) else None


def _is_preserved(sent_type: DuckDBPyType, received_type: DuckDBPyType) -> bool:
    return str(sent_type) in (str(received_type), "AGGREGATE_STATE")
