"""Rewrites a view without groups into one whose groups are its single rows, in the order of the chain."""

from collections.abc import Callable, Sequence

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    Scope,
    copy_tree,
    create_column,
    create_subquery,
    extend_scope,
    find_common_table,
    find_nodes,
    list_free_columns,
    replace_node,
    walk_nodes,
)
from chainfill.query.sql.identifiers import quote_identifier, quote_string

ID_COLUMN = "_chainfill_row_id"
_EVENT_ID = "printf('%020d%010d%010d%s', block_number, transaction_index, log_index, address)"
"""Some providers give two logs one position."""

ListColumns = Callable[[Node], list[str]]
"""Binds a query, and returns the names of its columns. Raises `duckdb.Error`."""


def group_by_event(parser: Parser, root: Node, list_columns: ListColumns) -> str:
    """Return a query with the columns of `root`, and then `ID_COLUMN` as its only grouping column."""
    column_names = list_columns(root := copy_tree(root))
    _name_input_columns(parser, root, [], list_columns)
    _append_id(parser, root, {}, "")
    items = ", ".join(f"max(c{index}) AS {quote_identifier(name)}" for index, name in enumerate(column_names))
    aliases = ", ".join(f"c{index}" for index in range(len(column_names)))
    source = f"({parser.format_select(root)}) AS t({aliases})"
    return f"SELECT {items}, {ID_COLUMN} FROM {source} GROUP BY {ID_COLUMN}"


def check_hidden_id(plan: Node) -> None:
    """Raises `InvalidRequestError` if a struct of a bound plan has `ID_COLUMN` as a field."""
    if any(node.get("first") == ID_COLUMN for node in walk_nodes(plan)):
        raise InvalidRequestError("a view cannot use this reference to a whole row. Name its columns.")


def _name_input_columns(
    parser: Parser, query: Node, entries: Sequence[Node], list_columns: ListColumns
) -> None:
    """Name the columns of each pattern and each whole row, which would otherwise have `ID_COLUMN` too.

    `entries` are those of the enclosing WITH clauses, in the order of their definition.
    """

    def list_selected_columns(item: Node) -> list[str]:
        select = parser.parse_select("FROM t") | {"select_list": [item], "from_table": query["from_table"]}
        for entry in reversed(entries):
            table = create_subquery(select, "", [])
            select = parser.parse_select("FROM t") | {"from_table": table, "cte_map": {"map": [entry]}}
        return list_columns(select)

    for entry in query["cte_map"]["map"]:
        _name_input_columns(parser, entry["value"]["query_node"], entries, list_columns)
        entries = [*entries, entry]
    if query["type"] == "SET_OPERATION_NODE":
        for child in query["children"]:
            _name_input_columns(parser, child, entries, list_columns)
        return
    table, clauses = query["from_table"], [query["select_list"], query["where_clause"]]
    if table["type"] == "SUBQUERY":
        _name_input_columns(parser, table["subquery"]["node"], entries, list_columns)
    elif not any(entry["key"].lower() == table.get("table_name", "").lower() for entry in entries):
        return
    query["select_list"][:] = [
        expanded
        for item in query["select_list"]
        for expanded in _expand_alias_pattern(parser, item, list_selected_columns)
    ]
    for star in find_nodes(clauses, "STAR"):
        if star["expr"] is not None and _matches_id(parser, star):
            literals = ", ".join(map(quote_string, list_selected_columns(star | {"alias": ""})))
            star["expr"] = parser.parse_expression(f"[{literals}]")
    table_name = (table["alias"] or table.get("table_name", "unnamed_subquery")).lower()
    rows = [
        node
        for node in list_free_columns(clauses)
        if list(map(str.lower, node["column_names"])) == [table_name]
    ]
    if rows and table_name not in map(
        str.lower, names := list_selected_columns(parser.parse_expression("*"))
    ):
        fields = [{"name": name, "expression": create_column(table_name, name)} for name in names]
        for item in query["select_list"]:
            if any(item is row for row in rows):
                item["alias"] = item["alias"] or item["column_names"][0]
        for row in rows:
            replace_node(row, parser.parse_expression("struct_pack(a := 1)") | {"arguments": fields})


def _expand_alias_pattern(parser: Parser, item: Node, list_selected_columns: ListColumns) -> list[Node]:
    """Return an item for each column if the alias refers to groups of a pattern, which a list lacks."""
    stars = [star for star in find_nodes(item, "STAR") if star["expr"] is not None]
    if "\\" not in item["alias"] or not stars or not _matches_id(parser, stars[0]):
        return [item]
    names, aliases = (list_selected_columns(stars[0] | {"alias": alias}) for alias in ("", item["alias"]))
    items = [copy_tree(item) | {"alias": alias} for alias in aliases]
    for name, expanded in zip(names, items, strict=True):
        for star in find_nodes(expanded, "STAR"):
            star["expr"] = parser.parse_expression(f"[{quote_string(name)}]")
    return items


def _matches_id(parser: Parser, star: Node) -> bool:
    """A pattern that matches no column does not bind."""
    probe = parser.parse_select(f"FROM (SELECT 1 AS {ID_COLUMN})") | {"select_list": [star | {"alias": ""}]}
    try:
        parser.bind_query(parser.format_select(probe))
    except InvalidRequestError:
        return False
    return True


def _append_id(parser: Parser, query: Node, scope: Scope, branch: str) -> None:
    """One event can give a row in each branch of a union, so the id ends with those that it has taken."""
    scope = extend_scope(scope, query)
    for entry in query["cte_map"]["map"]:
        _append_id(parser, entry["value"]["query_node"], scope[entry["key"].lower()].scope, "")
    if query["type"] == "SET_OPERATION_NODE":
        if query["setop_type"] == "UNION_BY_NAME":  # The id would not stay the last column.
            raise InvalidRequestError("a view without groups cannot use BY NAME. List the columns in order.")
        for index, child in enumerate(query["children"]):
            _append_id(parser, child, scope, f" {index:04}{branch}")
        return
    table, expression = query["from_table"], ID_COLUMN
    if table["type"] == "SUBQUERY":
        _append_id(parser, table["subquery"]["node"], scope, "")
    elif table["type"] != "BASE_TABLE" or not find_common_table(table, scope):
        expression = _EVENT_ID
    if expression == ID_COLUMN:
        exclusions = parser.parse_expression(f"* EXCLUDE ({ID_COLUMN})")["exclude_list"]
        for star in find_nodes([query["select_list"], query["where_clause"]], "STAR"):
            if star["expr"] is None:
                star["exclude_list"] += exclusions
    query["select_list"].append(parser.parse_expression(f"{expression} || '{branch}' AS {ID_COLUMN}"))
