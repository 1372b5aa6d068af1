"""DuckDB's JSON form of syntax trees and bound plans. Queries are changed only in that form."""

import json
from collections.abc import Iterator
from typing import Any, NamedTuple

import duckdb

from chainfill.query.errors import InvalidRequestError

Node = dict[str, Any]
Location = tuple[int, int]
Scope = dict[str, "CommonTable"]
"""The visible common table expressions, by name in lower case."""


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

    def parse_expression(self, template: str, operand: Node) -> Node:
        """Return the tree of the expression `template`, with a copy of `operand` in place of its column."""
        (expression,) = self.parse_query(f"SELECT {template}")["statements"][0]["node"]["select_list"]
        (column,) = find_nodes(expression, "COLUMN_REF")
        replace_node(column, operand)
        return dict(expression)

    def bind_query(self, query: str) -> Node:
        return self._serialize("json_serialize_plan", query)

    def format_query(self, tree: Node) -> str:
        return str(self.evaluate_expression("json_deserialize_sql($1)", json.dumps(tree)))

    def evaluate_expression(self, expression: str, parameter: object) -> Any:
        return self._connection.execute(f"SELECT {expression}", [parameter]).fetchall()[0][0]

    def _serialize(self, function: str, query: str) -> Node:
        if not (text := self.evaluate_expression(f"{function}($1)", query)):
            raise InvalidRequestError("DuckDB cannot describe this query. Write constants as '1'::BIGNUM.")
        document: Node = json.loads(text)
        if document["error"]:
            raise InvalidRequestError(document["error_message"])
        return document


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
            for entry in node["cte_map"]["map"] if "cte_map" in node else ():
                pending.append((entry["value"], scope))
                scope = scope | {entry["key"].lower(): CommonTable(entry["value"], scope)}
            yield node, scope
            pending += [(value, scope) for name, value in node.items() if value and name != "cte_map"]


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


def get_location(node: Node) -> Location:
    return node["query_location"], node["query_location_length"]
