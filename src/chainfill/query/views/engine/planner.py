"""Turns the SQL of a view into the scans and the query that compute a layer.

The split is that of a distributed query. A group's state is a row of its partial aggregates, with the values
of any one of its events for the columns that the grouping expressions read.
"""

from collections.abc import Sequence
from dataclasses import replace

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
from chainfill.query.sql.engine.distribution.splits import Split, Splitter
from chainfill.query.sql.engine.predicates import format_conditions
from chainfill.query.sql.engine.results import JSON_TYPES, PreparedQuery
from chainfill.query.sql.engine.statement import parse_statement
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    build_expression_key,
    copy_tree,
    create_table,
    extend_scope,
    find_nodes,
    get_root,
    replace_node,
)
from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import Conditions
from chainfill.query.views.engine import rules
from chainfill.query.views.engine.event_rows import ID_COLUMN, group_by_event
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
_PROBE_ADDRESS = "0x" + "A" * 40


def plan_view(database: Database, request: PlanRequest) -> ViewPlan:
    """Raises `InvalidRequestError` or `duckdb.Error`."""
    api = ApiClient(lambda _: msgspec.msgpack.encode(request.tables))
    with database.open_session():
        load_row_functions(database.connection)
        sql, root = request.sql, get_root(parse_statement(database.parser, request.sql))
        rules.check_clauses(root)
        if not rules.has_groups(root):
            prepared = bind_statement(database, sql, api)[2]
            _check_columns(prepared, ())
            sql = group_by_event(database.parser, root, prepared.names)
    with database.open_session():
        plan = _plan_layers(database, sql, api, format_conditions(Conditions(request.key_values)))
        if request.key_values:
            return plan
        query = database.parser.format_query(parse_statement(database.parser, request.sql))
    columns = [
        msgspec.structs.replace(column, keeps_case=_keeps_case(database, api, query, column))
        for column in plan.columns
    ]
    return msgspec.structs.replace(plan, columns=tuple(columns))


def _keeps_case(database: Database, api: ApiClient, query: str, column: ViewColumn) -> bool:
    """Find out what a query does to a constant that it compares with the column."""
    if column.type != "VARCHAR":
        return False
    probe = f"FROM ({query}) WHERE {quote_identifier(column.name)} = '{_PROBE_ADDRESS}'"
    with database.open_session():
        try:
            return _PROBE_ADDRESS.lower() not in bind_statement(database, probe, api)[0].text
        except InvalidRequestError:
            return True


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
    key_indexes = rules.find_key_indexes(parser, original, set(map(str.lower, source_names)))
    _check_columns(prepared, key_indexes)
    split = next((item for item in Splitter(parser, select, source.alias, source_names).list_splits()), None)
    if split is None or split.merge is None:
        raise InvalidRequestError(_UNSPLITTABLE_MESSAGE)
    merge, state_names = _build_merge(parser, replace(split, merge=copy_tree(split.merge)), key_indexes)
    if (reader := open_fragment(parser, api, scans, split)) is None:
        raise InvalidRequestError(_UNSPLITTABLE_MESSAGE)
    direct_query, direct_scans = reader.plan_whole_scans(state_names, condition)
    if any("finalized" in scan.columns for scan in direct_scans.values()):
        raise InvalidRequestError(
            "finalized changes with time. Leave it out, also of *, and read with to_block=finalized."
        )
    state_schema = pa.schema(map(reader.schema.field, state_names))
    merge |= {"from_table": create_table(RESULTS_TABLE, source.alias), "cte_map": {"map": []}}
    stored_names = _name_outputs(merge, len(prepared.names), state_names)
    query = _format_layer_query(parser, merge, prepared, key_indexes, stored_names, state_names)
    scans.connection.register(RESULTS_TABLE, pa.Table.from_batches([], state_schema))
    layer_schema = scans.connection.sql(query).to_arrow_table().schema
    if list(map(layer_schema.field, state_names)) != list(state_schema):
        raise InvalidRequestError(_UNSPLITTABLE_MESSAGE)
    columns = [
        ViewColumn(name, str(type_), stored_names[index], index in key_indexes, keeps_case=False)
        for index, (name, type_) in enumerate(zip(prepared.names, prepared.types, strict=True))
        if name != ID_COLUMN
    ]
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


def _check_columns(prepared: PreparedQuery, key_indexes: Sequence[int]) -> None:
    names = [name.lower() for name in prepared.names]
    for index, (name, type_) in enumerate(zip(prepared.names, map(str, prepared.types), strict=True)):
        if names.count(name.lower()) > 1:
            raise InvalidRequestError(f"two columns have the name {name}. Rename one with AS.")
        if index in key_indexes and name in RESERVED_NAMES:
            raise InvalidRequestError(f"the grouping column {name} has the name of a parameter. Use AS.")
        if index in key_indexes and find_key_type(type_) is None:
            raise InvalidRequestError(f"the grouping column {name} has the type {type_}. Cast it to VARCHAR.")
        if type_.endswith(("]", ")")) and ("DOUBLE" in type_ or "FLOAT" in type_):
            raise InvalidRequestError(f"{name} has the type {type_}. Give each such number its own column.")


def _build_merge(parser: Parser, split: Split, key_indexes: Sequence[int]) -> tuple[Node, list[str]]:
    """Return a SELECT of the view's columns, its state and its HAVING condition, and the state's names."""
    merge = split.merge
    assert merge is not None
    outputs = {item["alias"]: item for item in merge["select_list"][-len(split.outputs) :]}
    items = merge["select_list"][: -len(split.outputs)]
    # In HAVING an alias hides a column of the source, unless that is grouped.
    condition = copy_tree(split.remainder["having"] or parser.parse_expression("true"))
    grouped_names = {items[index].get("column_names", [""])[-1].lower() for index in key_indexes}
    aliased = {item["alias"].lower(): item for item in items if item["alias"].lower() not in grouped_names}
    for column in find_nodes(condition, "COLUMN_REF"):
        if item := aliased.get(".".join(column["column_names"]).lower()):
            replace_node(column, copy_tree(item))
    used_names = rules.list_names([items, condition, merge["group_expressions"]])
    state_names = [
        name for name in split.outputs if name.lower() in used_names or name.startswith(INTERNAL_PREFIX)
    ]
    states = [outputs[split.outputs[name]] for name in state_names]
    return merge | {"select_list": [*items, *states, condition], "having": None}, state_names


def _name_outputs(merge: Node, column_count: int, state_names: Sequence[str]) -> list[str]:
    """A column that is also part of the state is stored once."""
    keys = list(map(build_expression_key, merge["select_list"]))
    state_keys = keys[column_count:-1]
    return [
        state_names[state_keys.index(key)] if key in state_keys else f"{INTERNAL_PREFIX}column_{index}"
        for index, key in enumerate(keys[:column_count])
    ]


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
