"""Turns the SQL of a view into the scans and the query that compute a layer.

The split is that of a distributed query. A group's state is a row of its partial aggregates, with the values
of any one of its events for the columns that the grouping expressions read.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import duckdb
import msgspec
import pyarrow as pa

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.binding import bind_statement
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.fragment_scans import ScanPlanner
from chainfill.query.sql.engine.distribution.planner import open_fragment
from chainfill.query.sql.engine.distribution.row_functions import load_row_functions
from chainfill.query.sql.engine.distribution.sources import find_source
from chainfill.query.sql.engine.distribution.splits import Splitter
from chainfill.query.sql.engine.hex_literals import list_text_fields
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.predicates import format_conditions
from chainfill.query.sql.engine.results import JSON_TYPES, PreparedQuery
from chainfill.query.sql.engine.statement import parse_statement
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    copy_tree,
    create_table,
    extend_scope,
    find_nodes,
    get_root,
)
from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import Conditions
from chainfill.query.views.engine import rules
from chainfill.query.views.engine.event_rows import ID_COLUMN, check_hidden_id, group_by_event
from chainfill.query.views.engine.key_columns import find_key_indexes
from chainfill.query.views.engine.merges import (
    build_merge,
    guard_outputs,
    name_outputs,
    name_positional_references,
)
from chainfill.query.views.keys import find_key_type
from chainfill.query.views.messages import (
    INTERNAL_PREFIX,
    KEY_COLUMN,
    ROW_COLUMN,
    DirectInput,
    PlanRequest,
    ViewColumn,
    ViewPlan,
)

RESULTS_TABLE = "results"
RESERVED_NAMES = ("to_block", "order", "limit", "cursor", "timeout")
"""Parameters of the route, which therefore cannot be filters."""
_UNSPLITTABLE_MESSAGE = (
    "this SELECT cannot be computed from partial results. Name each column without its chain, "
    "and move conditions on grouping columns from HAVING to WHERE."
)


def plan_view(database: Database, request: PlanRequest) -> ViewPlan:
    """Raises `InvalidRequestError` or `duckdb.Error`."""
    api = ApiClient(lambda _: msgspec.msgpack.encode(request.tables))
    with database.open_session():
        load_row_functions(database.connection)
        sql, root = request.sql, get_root(parse_statement(database.parser, request.sql))
        rules.check_clauses(root)
        if not rules.has_groups(root):
            sql = group_by_event(database.parser, root, partial(_list_columns, database, api))
    with database.open_session():
        return _plan_layers(database, sql, api, format_conditions(Conditions(request.key_values)))


def _list_columns(database: Database, api: ApiClient, query: Node) -> list[str]:
    with database.open_session():
        return bind_statement(database, database.parser.format_select(query), api)[2].names


def _plan_layers(database: Database, sql: str, api: ApiClient, condition: str) -> ViewPlan:
    parser, connection = database.parser, database.connection
    original = get_root(parse_statement(parser, sql))
    statement, catalog, prepared = bind_statement(database, sql, api)
    input_names = {name.lower() for dataset in catalog.datasets for name in dataset.schema.names}
    rules.check_functions(parser, original, input_names)
    select = get_root(statement.tree)
    if (source := find_source(parser, catalog, select["from_table"], extend_scope({}, select))) is None:
        raise InvalidRequestError("FROM must have only event tables, with filters and UNION ALL.")
    scans = ScanPlanner(database.cleanups.enter_context(connection.cursor()), source)
    source_names = scans.connection.sql(source.query).columns
    check_hidden_id(statement.plan)
    key_indexes = find_key_indexes(parser, statement)
    _check_columns(prepared, key_indexes)
    name_positional_references(select, source.alias, source_names)
    split = Splitter(parser, select, source.alias, source_names).split_groups()
    if split is None or split.merge is None:
        raise InvalidRequestError(_UNSPLITTABLE_MESSAGE)
    merge, state_names = build_merge(
        parser, replace(split, merge=copy_tree(split.merge)), key_indexes, source.alias
    )
    if not state_names:
        raise InvalidRequestError(
            "a SELECT with groups needs a grouping column or an aggregate, not only constants."
        )
    if (reader := open_fragment(parser, api, scans, split)) is None:
        raise InvalidRequestError(_describe_unstored_result(split.fragment))
    direct_query, direct_scans = reader.plan_whole_scans(state_names, condition)
    if any("finalized" in scan.columns for scan in direct_scans.values()):
        raise InvalidRequestError(
            "finalized changes with time. Leave it out, also of *, and read with to_block=finalized."
        )
    state_schema = pa.schema(map(reader.schema.field, state_names))
    merge |= {"from_table": create_table(RESULTS_TABLE, source.alias), "cte_map": {"map": []}}
    stored_names = name_outputs(merge, len(prepared.names), state_names, source.alias)
    if split.remainder["having"]:
        computed_indexes = {index for index, name in enumerate(stored_names) if name not in state_names}
        merge = guard_outputs(parser, merge, sorted(computed_indexes.difference(key_indexes)))
    query = _format_layer_query(parser, merge, prepared, key_indexes, stored_names, state_names)
    scans.connection.register(RESULTS_TABLE, pa.Table.from_batches([], state_schema))
    layer_schema = scans.connection.sql(query).to_arrow_table().schema
    if list(map(layer_schema.field, state_names)) != list(state_schema):
        raise InvalidRequestError(_UNSPLITTABLE_MESSAGE)
    lineage, columns = PlanLineage(statement.plan), []
    for index, (name, type_) in enumerate(zip(prepared.names, map(str, prepared.types), strict=True)):
        if name != ID_COLUMN:
            fields = list_text_fields(name, lineage.results[index], lineage, catalog.text_fields)
            keeps_case = any(item.keeps_case for item in fields)
            columns.append(
                ViewColumn(name, type_, stored_names[index], index in key_indexes, keeps_case, fields)
            )
    return ViewPlan(
        tuple(columns),
        tuple(reader.plan_group_scans(state_names, condition)),
        tuple(
            DirectInput(name, dataset.schema.serialize().to_pybytes(), direct_scans.get(name))
            for name, dataset in source.inputs.items()
        ),
        direct_query,
        state_schema.serialize().to_pybytes(),
        query,
        layer_schema.serialize().to_pybytes(),
        duckdb.__version__,
    )


def _describe_unstored_result(fragment: Node) -> str:
    """`fragment` does not bind, or Arrow changes one of its types."""
    names = {call["function_name"].lower() for call in find_nodes(fragment["select_list"], "FUNCTION")}
    if any(len(node["column_names"]) > 2 for node in find_nodes(fragment, "COLUMN_REF")):
        return _UNSPLITTABLE_MESSAGE
    if names & {"avg", "mean"}:
        return "avg can be maintained only for numbers. For a time, write avg(epoch(block_timestamp))."
    if "row" in names:
        return "a tuple cannot be stored as a partial result. Name its fields: max({'a': a, 'b': b})."
    return _UNSPLITTABLE_MESSAGE


def _check_columns(prepared: PreparedQuery, key_indexes: Sequence[int]) -> None:
    names = [name.lower() for name in prepared.names]
    for index, (name, type_) in enumerate(zip(prepared.names, map(str, prepared.types), strict=True)):
        if names.count(name.lower()) > 1:
            raise InvalidRequestError(f"two columns have the name {name}. Rename one with AS.")
        if name.lower().startswith(INTERNAL_PREFIX) and (
            name != ID_COLUMN or key_indexes != [len(names) - 1]
        ):
            raise InvalidRequestError(f"names that start with {INTERNAL_PREFIX} are reserved. Use AS.")
        if index in key_indexes and name in RESERVED_NAMES:
            raise InvalidRequestError(f"the grouping column {name} has the name of a parameter. Use AS.")
        if index in key_indexes and find_key_type(type_) is None:
            raise InvalidRequestError(f"the grouping column {name} has the type {type_}. Cast it to VARCHAR.")
        if type_.endswith(("]", ")")) and ("DOUBLE" in type_ or "FLOAT" in type_):
            raise InvalidRequestError(f"{name} has the type {type_}. Give each such number its own column.")


def _format_layer_query(
    parser: Parser,
    merge: Node,
    prepared: PreparedQuery,
    key_indexes: Sequence[int],
    stored_names: Sequence[str],
    state_names: Sequence[str],
) -> str:
    # Without the empty text, a short key would be packed into an integer.
    sort_keys = [*(f"#{index + 1}" for index in key_indexes), "''"]
    key = "create_sort_key({})".format(", ".join(f"{item}, 'ASC NULLS LAST'" for item in sort_keys))
    fields = [
        f"{quote_string(name)}, " + (f"if(isfinite({cast}), {cast}::DOUBLE, NULL)" if is_float else cast)
        for name, cast, type_ in zip(
            prepared.names, prepared.list_casts(JSON_TYPES), prepared.types, strict=True
        )
        for is_float in [type_.id in ("float", "double")]
        if name != ID_COLUMN
    ]
    row = f"if(#{len(merge['select_list'])}, json_object({', '.join(fields)})::VARCHAR, '')"
    positions = {name: index for index, name in enumerate([*stored_names, *state_names], 1)}
    names = dict.fromkeys([*state_names, *stored_names])
    stored = ", ".join(f"#{positions[name]} AS {quote_identifier(name)}" for name in names)
    return (
        f"SELECT {key} AS {KEY_COLUMN}, {row} AS {ROW_COLUMN}, {stored} "
        f"FROM ({parser.format_select(merge)}) ORDER BY 1"
    )
