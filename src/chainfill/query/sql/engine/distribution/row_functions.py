"""Tells whether an expression depends only on its row, so that any process computes the same value."""

from collections.abc import Collection

import duckdb

from chainfill.query.sql.engine.syntax import Node, Parser, list_arguments, walk_nodes

_ROW_CLASSES = frozenset(
    {"CONSTANT", "CAST", "TYPE", "COMPARISON", "CONJUNCTION", "OPERATOR", "CASE", "BETWEEN", "LAMBDA"}
    | {"STAR", "POSITIONAL_REFERENCE"}
)
_SESSION_KEYWORDS = frozenset(
    {"user", "session_user", "localtime", "localtimestamp"}
    | {f"current_{name}" for name in ("catalog", "date", "role", "schema", "time", "timestamp", "user")}
)
"""Each is parsed as a column, and is a function call if no column has its name."""
_FUNCTION_LIST_QUERY = """
    SELECT lower(function_name),
        bool_and(function_type = 'macro' OR (function_type = 'scalar' AND NOT has_side_effects)),
        list(DISTINCT macro_definition) FILTER (function_type = 'macro')
    FROM duckdb_functions() WHERE function_type IN ('scalar', 'macro', 'aggregate') GROUP BY 1"""

_row_functions: set[str] = set()


def load_row_functions(connection: duckdb.DuckDBPyConnection) -> None:
    """Collect the scalar functions without side effects, and the macros that call only those."""
    if _row_functions:
        return
    macros = {}
    for name, is_scalar, definitions in connection.execute(_FUNCTION_LIST_QUERY).fetchall():
        if is_scalar and definitions:
            macros[name] = Parser(connection).parse_query(f"SELECT {', '.join(definitions)}")
        elif is_scalar:
            _row_functions.add(name)
    while names := [name for name, tree in macros.items() if is_row_expression(tree, ())]:
        _row_functions.update(names)
        macros = {name: tree for name, tree in macros.items() if name not in _row_functions}


def is_row_expression(tree: object, column_names: Collection[str]) -> bool:
    return all(is_row_node(node, column_names) for node in walk_nodes(tree))


def is_row_node(node: Node, column_names: Collection[str]) -> bool:
    """Its operands are not checked. `column_names` are in lower case."""
    match node.get("class"):
        case "FUNCTION":
            name, argument_count = node["function_name"].lower(), len(list_arguments(node))
            # `now()` and the like read the clock or the session, and so does `age` with one argument.
            has_input = argument_count > (name == "age") or name == "list_value"
            return name in _row_functions and has_input
        case "COLUMN_REF":
            name = node["column_names"][0].lower()
            return name not in _SESSION_KEYWORDS or name in column_names
        case node_class:
            return node_class is None or node_class in _ROW_CLASSES
