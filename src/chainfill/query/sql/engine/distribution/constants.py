"""Replaces the operands of a WHERE clause that are the same for all rows by their values.

`now()` or a subquery would keep the clause from the fragments and from the indexes.
"""

import re
from collections.abc import Callable, Iterable, Set
from contextlib import suppress

import duckdb

from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.row_functions import is_row_expression, is_row_node
from chainfill.query.sql.engine.syntax import (
    Node,
    Scope,
    copy_tree,
    find_common_table,
    find_nodes,
    replace_node,
    walk_nodes,
    walk_scopes,
)
from chainfill.query.sql.identifiers import quote_string

MAX_LISTED_VALUES = 2000
_CLOCK_NAMES = frozenset(
    {"now", "today", "ago", "get_current_timestamp", "transaction_timestamp"}
    | {"current_date", "current_timestamp", "localtimestamp", "current_localtimestamp"}
)
_CONSTANT_TYPES = frozenset(
    {"VARCHAR", "DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
    | {"INTEGER", "BIGINT", "UBIGINT", "HUGEINT", "BIGNUM"}
)
"""A value of these is equal to the cast of its text."""
_DATE_COMPARISONS = {
    "COMPARE_GREATERTHANOREQUALTO": "$1::TIMESTAMP >= $2::DATE",
    "COMPARE_GREATERTHAN": "$1::TIMESTAMP >= $2::DATE",
    "COMPARE_LESSTHANOREQUALTO": "$1::TIMESTAMP <= $2::DATE + 1",
    "COMPARE_LESSTHAN": "$1::TIMESTAMP <= $2::DATE + 1",
    "COMPARE_BETWEEN": "$1::TIMESTAMP BETWEEN $2::DATE AND $3::DATE + 1",
}
"""What a comparison of `$1::DATE` implies."""


def list_declared_names(tree: Node, schemas: Iterable[object]) -> set[str]:
    """Return a superset of the query's column names: each word of it that is not a reference or a call."""
    values = [
        value
        for node in walk_nodes(tree)
        for key, value in node.items()
        if key not in ("function_name", "path") and (key, node.get("class")) != ("column_names", "COLUMN_REF")
    ]
    texts = [item for value in values for item in (value if isinstance(value, list) else [value])]
    words = " ".join([*map(str, schemas), *(text for text in texts if isinstance(text, str))])
    return set(re.findall(r"\w+", words.lower()))


class ConstantEvaluator:
    def __init__(
        self, database: Database, scope: Scope, declared_names: Set[str], distribute: Callable[[Node], object]
    ) -> None:
        """`declared_names` may be columns. `distribute` splits a query that is about to be evaluated."""
        self._clock_keywords = _CLOCK_NAMES - declared_names
        self._database = database
        self._parser = database.parser
        self._scope = scope
        self._distribute = distribute

    def edit_predicate(self, predicate: Node) -> None:
        if predicate["class"] == "CONJUNCTION":
            for child in predicate["children"]:
                self.edit_predicate(child)
        elif predicate["class"] == "COMPARISON":
            self._edit_comparison(predicate, predicate["left"], [predicate["right"]])
        elif predicate["class"] == "BETWEEN":
            self._edit_comparison(predicate, predicate["input"], [predicate["lower"], predicate["upper"]])
        elif (predicate.get("subquery_type"), predicate.get("comparison_type")) == ("ANY", "COMPARE_EQUAL"):
            type_name, texts = self._evaluate_query(predicate["subquery"]["node"])
            if texts:
                membership = self._parser.parse_expression("1 IN (1)")
                values = [self._create_constant(type_name, text) for text in texts]
                replace_node(predicate, membership | {"children": [predicate["child"], *values]})

    def _edit_comparison(self, comparison: Node, subject: Node, bounds: list[Node]) -> None:
        for operand in (subject, *bounds):
            is_time = _is_block_time(subject) and operand["class"] != "CONSTANT"
            if self._is_same_for_all_rows(operand) and (is_time or not is_row_expression(operand, ())):
                select = self._parser.parse_select("SELECT 1") | {"select_list": [operand]}
                type_name, texts = self._evaluate_query(select)
                # DuckDB would cast the column instead. The time zone is UTC.
                type_name = type_name.removesuffix(" WITH TIME ZONE") if is_time else type_name
                if texts:
                    replace_node(operand, self._create_constant(type_name, texts[0]))
        is_date = (subject.get("type_expr") or {}).get("type_name", "").lower() == "date"
        if (
            is_date
            and _is_block_time(subject["child"])
            and comparison["type"] in _DATE_COMPARISONS
            and is_row_expression(bounds, ())
        ):
            implied = self._parser.parse_expression(
                _DATE_COMPARISONS[comparison["type"]], subject["child"], *bounds
            )
            replace_node(comparison, self._parser.parse_expression("$1 AND $2", comparison, implied))

    def _evaluate_query(self, query: Node) -> tuple[str, list[str | None]]:
        """Return the type and the distinct values of its one column, or no values if that fails."""
        if self._is_independent(query):
            self._distribute(query := copy_tree(query))
            connection, text = self._database.connection, self._parser.format_select(query)
            with suppress(duckdb.Error):  # It is correlated, or the whole query will report the error.
                if (type_name := ", ".join(map(str, connection.sql(text).types))) in _CONSTANT_TYPES:
                    limited = f"SELECT #1::VARCHAR FROM ({text}) LIMIT {MAX_LISTED_VALUES + 1}"
                    values = [value for (value,) in connection.execute(limited).fetchall()]
                    # DuckDB prints a constant only up to its first U+0000.
                    if len(values) <= MAX_LISTED_VALUES and "\0" not in "".join(filter(None, values)):
                        return type_name, list(dict.fromkeys(values))
        return "", []

    def _is_independent(self, query: Node) -> bool:
        """Tell whether it has the same meaning by itself, if it binds."""
        for node, scope in walk_scopes(query, {}):
            if node.get("type") == "BASE_TABLE" and not find_common_table(node, scope):
                if find_common_table(node, self._scope):
                    return False
            elif node.get("class") in ("COLUMN_REF", "COLLATE") and not (
                is_row_node(node, ()) or self._reads_clock(node)
            ):
                return False
        return True

    def _reads_clock(self, node: Node) -> bool:
        if names := node.get("column_names"):
            return names[0].lower() in self._clock_keywords
        return node.get("function_name", "").lower() in _CLOCK_NAMES

    def _is_same_for_all_rows(self, expression: Node) -> bool:
        inner_ids = {id(node) for query in find_nodes(expression, "SUBQUERY") for node in walk_nodes(query)}
        for function in find_nodes(expression, "LAMBDA"):
            if function["syntax_type"] == "LAMBDA_KEYWORD":  # An arrow can be the JSON operator.
                parameter = function["lhs"].get("column_names")
                columns = find_nodes(function, "COLUMN_REF")
                inner_ids.update(id(column) for column in columns if column["column_names"] == parameter)
        return all(
            id(node) in inner_ids
            or self._reads_clock(node)
            or (is_row_node(node, ()) and node.get("class") != "COLUMN_REF")
            for node in walk_nodes(expression)
        )

    def _create_constant(self, type_name: str, text: str | None) -> Node:
        constant = self._parser.parse_expression(
            f"{'NULL' if text is None else quote_string('')}::{type_name}"
        )
        if text is not None:
            constant["child"]["literal"]["text"] = text
        return constant


def _is_block_time(expression: Node) -> bool:
    return bool(expression.get("column_names", [""])[-1].lower() == "block_timestamp")
