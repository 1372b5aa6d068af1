"""The names of types and aggregates, as DuckDB's own catalog defines them."""

from functools import cache

from chainfill.query.sql.engine.connections import open_connection
from chainfill.query.sql.engine.syntax import Node, find_literals, find_nodes

_FLOAT_BITS = 24
"""`FLOAT(n)` with more is a DOUBLE."""
_TYPE_QUERY = "SELECT lower(type_name), logical_type FROM duckdb_types()"
_AGGREGATE_QUERY = """
    SELECT lower(function_name), function_type FROM duckdb_functions() WHERE function_type = 'aggregate'"""


@cache
def _fetch_names(query: str) -> dict[str, str]:
    with open_connection(thread_count=1) as connection:
        return dict(connection.execute(query).fetchall())


def load_builtin_names() -> None:
    """Fetch them before a fork, so that no query waits for that."""
    for query in (_TYPE_QUERY, _AGGREGATE_QUERY):
        _fetch_names(query)


def get_type_id(type_: Node) -> str:
    """Return the id that a bound plan has for a type of a syntax tree, such as BIGINT for INT8."""
    type_id = _fetch_names(_TYPE_QUERY).get(type_["type_name"].lower(), "")
    bit_counts = (int(item["literal"]["text"]) for item in find_literals(type_["children"], "INTEGER"))
    return "DOUBLE" if type_id == "FLOAT" and max(bit_counts, default=0) > _FLOAT_BITS else type_id


def get_cast_type(node: Node) -> str:
    """Return the id of a cast's type, or "" for another node."""
    return get_type_id(node["type_expr"]) if node.get("type_expr") else ""


def list_type_ids(node: Node) -> set[str]:
    """Return the ids within the type of a cast, and none for another node."""
    return set(map(get_type_id, find_nodes(node.get("type_expr"), "TYPE")))


def is_aggregate(node: Node) -> bool:
    return node.get("class") == "FUNCTION" and node["function_name"].lower() in _fetch_names(_AGGREGATE_QUERY)
