"""DuckDB's JSON form of syntax trees and bound plans. Queries are changed only in that form."""

import json
from collections.abc import Iterator
from typing import Any, NamedTuple

import duckdb
import msgspec

from chainfill.query.errors import InvalidRequestError

Node = dict[str, Any]
Location = tuple[int, int]
Scope = dict[str, "CommonTable"]
"""The visible common table expressions, by name in lower case."""


MAX_CACHED_TEMPLATES = 1024
NO_JSON_FORM_MESSAGE = "DuckDB cannot describe this query. Write constants as '1'::BIGNUM or '1'::BIT."

_templates: dict[str, Node] = {}


class CommonTable(NamedTuple):
    definition: Node
    scope: Scope


class Parser:
    """Converts between query text, syntax trees and bound plans. Raises `InvalidRequestError`."""

    def __init__(self, connection: duckdb.DuckDBPyConnection) -> None:
        self._connection = connection

    def list_statement_types(self, query: str) -> list[duckdb.StatementType]:
        return [statement.type for statement in self._connection.extract_statements(query)]

    def parse_query(self, query: str) -> Node:
        return self._serialize("json_serialize_sql", query)

    def parse_select(self, template: str) -> Node:
        """Return the root of a query that this package has written."""
        if template not in _templates:
            if len(_templates) >= MAX_CACHED_TEMPLATES:
                _templates.clear()
            _templates[template] = get_root(self.parse_query(template))
        return copy_tree(_templates[template])

    def parse_expression(self, template: str, *operands: Node) -> Node:
        """Return the tree of the expression `template`, with `operands` in place of $1, $2 and so on."""
        (expression,) = self.parse_select(f"SELECT {template}")["select_list"]
        for parameter in find_nodes(expression, "PARAMETER"):
            replace_node(parameter, operands[int(parameter["identifier"]) - 1])
        return dict(expression)

    def format_expression(self, expression: Node) -> str:
        select = self.parse_select("SELECT 1") | {"select_list": [expression]}
        return self.format_select(select).removeprefix("SELECT ")

    def format_select(self, node: Node) -> str:
        return self.format_query({"error": False, "statements": [{"node": node}]})

    def bind_query(self, query: str) -> Node:
        """The unbound copies of expressions that a plan keeps, such as a window's offsets, are emptied."""
        plan = self._serialize("json_serialize_plan", query)
        for node in walk_nodes(plan):
            if "class" in node:
                node.clear()
        return plan

    def check_binding(self, query: str) -> None:
        """Raises `duckdb.Error`. Unlike `bind_query`, it accepts a plan that has no JSON form."""
        self._connection.sql(query)

    def fetch_rows(self, query: str) -> list[tuple[Any, ...]]:
        """Raises `duckdb.Error`."""
        return self._connection.execute(query).fetchall()

    def format_query(self, tree: Node) -> str:
        return str(self.evaluate_expression("json_deserialize_sql($1)", msgspec.json.encode(tree).decode()))

    def evaluate_expression(self, expression: str, parameter: object) -> Any:
        return self._connection.execute(f"SELECT {expression}", [parameter]).fetchall()[0][0]

    def _serialize(self, function: str, query: str) -> Node:
        if not (text := self.evaluate_expression(f"{function}($1)", query)):
            raise InvalidRequestError(NO_JSON_FORM_MESSAGE)
        document: Node = json.loads(text.replace('"value":NAN}', '"value":NaN}'))
        if document["error"]:
            raise InvalidRequestError(document["error_message"])
        return document


class Statement:
    """A syntax tree and its text. A query is printed only after an edit, and parsed only for locations."""

    def __init__(self, parser: Parser, text: str, tree: Node) -> None:
        self.tree = tree
        self.plan: Node = {}
        """The bound plan that has passed the checks of exactness, with their markers."""
        self._parser = parser
        self._text: str | None = text
        self._has_locations = True

    @property
    def text(self) -> str:
        if self._text is None:
            self._text = self._parser.format_query(self.tree)
        return self._text

    def mark_edited(self, equivalent_text: str | None = None) -> None:
        self._text, self._has_locations = equivalent_text, False

    def update_locations(self) -> None:
        """Make the locations in `tree` those of `text`."""
        if not self._has_locations:
            self.tree, self._has_locations = self._parser.parse_query(self.text), True


def get_root(tree: Node) -> Node:
    root: Node = tree["statements"][0]["node"]
    return root


def copy_tree(tree: Node) -> Node:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(tree), type=Node)


def create_column(*path: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": list(path)}


def create_table(name: str, alias: str) -> Node:
    return {"type": "BASE_TABLE", "alias": alias, "table_name": name, "qualified_name": {"path": [name]}}


def create_subquery(node: Node, alias: str, column_names: list[str]) -> Node:
    return {"type": "SUBQUERY", "alias": alias, "subquery": {"node": node}, "column_name_alias": column_names}


def walk_nodes(tree: Any) -> Iterator[Node]:
    """Yield every object of a JSON document, each before those within it."""
    pending = [tree]
    while pending:
        node = pending.pop()
        if isinstance(node, dict):
            yield node
            pending += node.values()
        elif isinstance(node, list):
            pending += node


def walk_scopes(tree: Any, scope: Scope) -> Iterator[tuple[Node, Scope]]:
    """`walk_nodes` with the scope of each node. That of a query includes its own WITH clause."""
    pending = [(tree, scope)]
    while pending:
        node, scope = pending.pop()
        if isinstance(node, list):
            pending += [(item, scope) for item in node]
        elif isinstance(node, dict):
            if node.get("type") == "RECURSIVE_CTE_NODE":
                pending.append((node["right"], scope | {node["cte_name"].lower(): CommonTable(node, scope)}))
                node = node | {"right": None}
            if "cte_map" in node:
                scope = extend_scope(scope, node)
            yield node, scope
            # The definitions come after the query's own clauses.
            pending += [scope[entry["key"].lower()] for entry in node.get("cte_map", {}).get("map", ())]
            pending += [(value, scope) for name, value in node.items() if value and name != "cte_map"]


def extend_scope(scope: Scope, query: Node) -> Scope:
    for entry in query["cte_map"]["map"]:
        scope = scope | {entry["key"].lower(): CommonTable(entry["value"], scope)}
    return scope


def find_common_table(table: Node, scope: Scope) -> CommonTable | None:
    return None if table["schema_name"] else scope.get(table["table_name"].lower())


def find_nodes(tree: Any, *kinds: str) -> list[Node]:
    """Return the expressions whose class, and the other nodes whose type, is one of `kinds`."""
    return [node for node in walk_nodes(tree) if node.get("class", node.get("type")) in kinds]


def replace_node(node: Node, replacement: Node) -> None:
    """Replace an expression in place, and keep its alias."""
    fields = replacement | {"alias": node["alias"]}
    node.clear()
    node.update(fields)


def list_arguments(call: Node) -> list[Node]:
    return [argument["expression"] for argument in call.get("arguments", ())]


def list_free_columns(tree: object, parameters: frozenset[str] = frozenset()) -> Iterator[Node]:
    """Yield the column references, except those to the parameter of a lambda."""
    if isinstance(tree, list):
        for item in tree:
            yield from list_free_columns(item, parameters)
    elif isinstance(tree, dict):
        if tree.get("class") == "COLUMN_REF":
            if tree["column_names"][0].lower() not in parameters:
                yield tree
        elif tree.get("class") == "LAMBDA" and tree["syntax_type"] == "LAMBDA_KEYWORD":
            names = {node["column_names"][0].lower() for node in find_nodes(tree["lhs"], "COLUMN_REF")}
            yield from list_free_columns(tree["expr"], parameters | names)
        else:
            yield from list_free_columns(list(tree.values()), parameters)


def get_location(node: Node) -> Location:
    return node["query_location"], node["query_location_length"]


def find_literals(tree: object, kind: str) -> list[Node]:
    return [node for node in find_nodes(tree, "CONSTANT") if node["literal"]["kind"] == kind]


def build_expression_key(expression: Node) -> object:
    """Return a value that is equal for expressions that differ only in location, alias or qualifiers."""

    def normalize_node(node: Node) -> Node:
        column_name = node["column_names"][-1].lower() if node.get("column_names") else None
        return node | {
            "alias": "",
            "query_location": 0,
            "query_location_length": 0,
            "column_names": column_name,
        }

    return json.loads(json.dumps(expression), object_hook=normalize_node)
