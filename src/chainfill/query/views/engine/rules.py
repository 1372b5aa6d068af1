"""Which SQL can be a view. Each check raises `InvalidRequestError` with the reason and the remedy."""

from collections.abc import Collection

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.builtin_names import is_aggregate
from chainfill.query.sql.engine.distribution.aggregates import split_aggregate
from chainfill.query.sql.engine.distribution.row_functions import is_row_node
from chainfill.query.sql.engine.distribution.sources import has_grouping, is_row_query
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    find_nodes,
    list_arguments,
    walk_nodes,
)

_IN_READER = "Put it into the query that reads the view."
_REFUSED_NODES = {
    "JOIN": f"a join cannot be maintained. {_IN_READER}",
    "WINDOW": f"a window function cannot be maintained. {_IN_READER}",
    "PIVOT": f"PIVOT and UNPIVOT cannot be maintained. {_IN_READER}",
    "RECURSIVE_CTE_NODE": "a recursive query cannot be maintained.",
    "TABLE_FUNCTION": "a view reads only event tables, not a table function.",
    "EXPRESSION_LIST": "a view reads only event tables, not VALUES.",
    "SHOW_REF": "a view must be a SELECT.",
    "ORDER_MODIFIER": f"ORDER BY has no effect on a view, whose rows are sorted by group. {_IN_READER}",
    "LIMIT_MODIFIER": f"LIMIT cannot be maintained. {_IN_READER}",
    "PARAMETER": "a view has no parameters.",
    "COLLATE": "COLLATE cannot be maintained.",
}
_SESSION_FUNCTIONS = frozenset({"vector_type", "getvariable", "in_search_path", "alias"})
"""DuckDB lists them as consistent, although they show how a query runs."""
_TIE_BREAKERS = frozenset({"first", "last", "arg_min", "argmin", "min_by", "arg_max", "argmax", "max_by"})
_BLOCK_COLUMNS = frozenset({"block_number", "block_timestamp", "block_hash"})


def list_names(tree: object) -> set[str]:
    """Return all that may name a column, in lower case."""
    return {name.lower() for column in find_nodes(tree, "COLUMN_REF") for name in column["column_names"]}


def check_clauses(root: Node) -> None:
    """Check what needs no schema."""
    for node in walk_nodes(root):
        # The ORDER BY of an aggregate is a modifier too.
        for item in (*node.get("modifiers", ()), *([node] if node.get("type") != "ORDER_MODIFIER" else [])):
            kind = item.get("class", item.get("type"))
            if isinstance(kind, str) and kind in _REFUSED_NODES:
                raise InvalidRequestError(_REFUSED_NODES[kind])
        if node.get("class") == "SUBQUERY":
            raise InvalidRequestError(f"a subquery within an expression cannot be maintained. {_IN_READER}")
        if node.get("function_name", "").lower() in ("unnest", "unlist"):
            raise InvalidRequestError(f"unnest is not available in a view. {_IN_READER}")
        if node.get("sample"):
            raise InvalidRequestError("a sample is not deterministic.")
    for node in find_nodes(root, "SELECT_NODE", "SET_OPERATION_NODE"):
        is_select = node["type"] == "SELECT_NODE"
        if node is not root and (
            not is_row_query(node) or (is_select and any(map(is_aggregate, walk_nodes(node["select_list"]))))
        ):
            raise InvalidRequestError(
                "only the outermost SELECT can aggregate or use DISTINCT. Those within it can filter, "
                "compute columns and use UNION ALL: SELECT a, sum(b) FROM (... UNION ALL ...) GROUP BY a."
            )
    if not has_groups(root):
        if not is_row_query(root):
            raise InvalidRequestError("of the set operations, only UNION ALL can be maintained.")
        return
    if len(root["group_sets"]) > 1:
        raise InvalidRequestError("GROUPING SETS, ROLLUP and CUBE cannot be maintained. Use several views.")
    if root["modifiers"] and (root["modifiers"][0].get("distinct_on_targets") or _has_aggregation(root)):
        raise InvalidRequestError("DISTINCT ON, and DISTINCT with aggregates, cannot be maintained.")
    if find_nodes(root["select_list"], "STAR"):
        raise InvalidRequestError("a SELECT with groups must name its columns, without *.")


def has_groups(root: Node) -> bool:
    return root["type"] == "SELECT_NODE" and bool(root["modifiers"] or _has_aggregation(root))


def _has_aggregation(select: Node) -> bool:
    return has_grouping(select) or any(map(is_aggregate, walk_nodes(select["select_list"])))


def check_functions(parser: Parser, root: Node, column_names: Collection[str]) -> None:
    """`column_names` are those of the tables, in lower case."""
    for node in walk_nodes(root):
        if is_aggregate(node):
            _check_aggregate(parser, node)
        elif (
            not is_row_node(node, column_names) or node.get("function_name", "").lower() in _SESSION_FUNCTIONS
        ):
            name = node.get("function_name") or parser.format_expression(node | {"alias": ""})
            raise InvalidRequestError(
                f"{name} is not a deterministic function of one event, so stored rows could differ from "
                f"the SQL. {_IN_READER}"
            )


def _check_aggregate(parser: Parser, call: Node) -> None:
    name, orders = call["function_name"].lower(), call["order_bys"]["orders"]
    if call["distinct"] or name == "approx_count_distinct":
        raise InvalidRequestError(
            f"{name} of distinct values needs every value of a group. Add the value to the grouping columns, "
            "and aggregate in the query that reads the view."
        )
    if name in ("first", "last") and not orders:
        raise InvalidRequestError(
            f"{name} is not deterministic without an order: {name}(x ORDER BY block_number, log_index)."
        )
    if split_aggregate(parser, call, 0) is None:
        raise InvalidRequestError(
            f"this call of {name} cannot be merged from partial results. Those that can: count, sum, avg, "
            "min, max, count_if, arg_min, arg_max, bool_*, bit_*, stddev*, var*, covar*, corr, and first or "
            "last with ORDER BY."
        )
    arguments = list_arguments(call)
    has_ties = name in _TIE_BREAKERS and list_names([orders, arguments[1:]]) <= _BLOCK_COLUMNS
    if has_ties and not list_names(arguments[0]) <= _BLOCK_COLUMNS:
        raise InvalidRequestError(
            f"{name} is not deterministic if its order leaves the events of one block tied. "
            "Write first(x ORDER BY block_number, log_index), or last."
        )
