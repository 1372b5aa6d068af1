"""Lists the values that an expression of a syntax tree compares with each other. No I/O."""

from chainfill.query.sql.engine.syntax import Node, Parser, create_column, create_subquery, list_arguments

_COMPARED_TABLE = "_chainfill_compared"
_LIST_SEARCHES = frozenset({"contains", "list_contains", "list_has", "array_contains", "array_has"})


def list_comparisons(node: Node) -> list[list[Node]]:
    """Return the operands of each comparison in `node`. Tuples have one for each field."""
    match node.get("class"), node.get("type"):
        case "COMPARISON", _:
            return _pair_fields([node["left"], node["right"]])
        case "BETWEEN", _:
            return _pair_fields([node["input"], node["lower"], node["upper"]])
        case "OPERATOR", "COMPARE_IN" | "COMPARE_NOT_IN":
            return _pair_fields(node["children"])
        case "FUNCTION", _ if node["function_name"].lower() in _LIST_SEARCHES:
            arguments = list_arguments(node)
            if len(arguments) == 2 and _is_call(arguments[0], "list_value"):
                return _pair_fields([arguments[1], *list_arguments(arguments[0])])
        case "SUBQUERY", _ if node["subquery_type"] == "ANY":
            query = node["subquery"]["node"]
            if elements := _list_unnested_elements(query):
                return _pair_fields([node["child"], *elements])
            if _has_projection(query):
                return list(map(list, zip(list_fields(node["child"]), query["select_list"], strict=True)))
    return []


def list_fields(operand: Node) -> list[Node]:
    """Return the fields of a tuple, or else `operand` alone."""
    return list_arguments(operand) if _is_call(operand, "row") else [operand]


def project_compared_columns(parser: Parser, comparison: Node) -> None:
    """Give the subquery of IN, ANY or ALL an outer SELECT, whose items no other clause refers to."""
    query = comparison["subquery"]["node"]
    if _list_unnested_elements(query) or _has_projection(query):
        return
    names = [f"column_{index}" for index in range(len(list_fields(comparison["child"])))]
    select = query
    while select["type"] == "SET_OPERATION_NODE":
        select = select["children"][0]
    items = select.get("select_list", ())
    is_whole_tuple = len(names) > 1 and len(items) == 1 and items[0]["class"] != "STAR"
    if not is_whole_tuple:
        comparison["subquery"]["node"] = parser.parse_select("SELECT 1") | {
            "select_list": [create_column(_COMPARED_TABLE, name) for name in names],
            "from_table": create_subquery(query, _COMPARED_TABLE, names),
        }


def _has_projection(query: Node) -> bool:
    return bool(query.get("from_table", {}).get("alias") == _COMPARED_TABLE)


def _list_unnested_elements(query: Node) -> list[Node]:
    """`a = ANY([1, 2])` is parsed as `a = ANY(SELECT unnest([1, 2]))`."""
    items = query.get("select_list", ())
    if len(items) != 1 or not _is_call(items[0], "unnest") or query["modifiers"]:
        return []
    arguments = list_arguments(items[0])
    is_list = len(arguments) == 1 and _is_call(arguments[0], "list_value")
    return list_arguments(arguments[0]) if is_list else []


def _pair_fields(operands: list[Node]) -> list[list[Node]]:
    rows = list(map(list_arguments, operands))
    if not all(_is_call(operand, "row") for operand in operands) or len(set(map(len, rows))) > 1:
        return [operands]
    return [pair for fields in zip(*rows, strict=True) for pair in _pair_fields(list(fields))]


def _is_call(node: Node, name: str) -> bool:
    return bool(node.get("function_name", "").lower() == name and not node["schema"])
