"""Finds the grouping columns of a view in its bound plan, where DuckDB has resolved every name."""

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    Statement,
    find_nodes,
    get_root,
    walk_nodes,
)


def find_key_indexes(parser: Parser, statement: Statement) -> list[int]:
    """Return a column's index for each grouping expression. Raises `InvalidRequestError` if one has none."""
    lineage, root = PlanLineage(statement.plan), get_root(statement.tree)
    if root["modifiers"]:  # DISTINCT
        return [index for index, result in enumerate(lineage.results) if _reads_column(result, lineage)]
    (aggregation,) = find_nodes(statement.plan, "LOGICAL_AGGREGATE_AND_GROUP_BY")
    groups = aggregation["groups"]
    group_ids = set(map(id, groups))
    origin_ids = [_trace_reference(result, lineage, group_ids) for result in lineage.results]
    for position, group in enumerate(groups):
        if id(group) not in origin_ids and _reads_column(group, lineage):
            written = root["group_expressions"]
            name = (
                parser.format_expression(written[position]) if len(written) == len(groups) else group["alias"]
            )
            raise InvalidRequestError(
                f"{name or 'an expression'} is in GROUP BY, so it must also be a column of the view, "
                "whose rows are identified by those."
            )
    return sorted(origin_ids.index(id(group)) for group in groups if id(group) in origin_ids)


def _reads_column(expression: Node, lineage: PlanLineage) -> bool:
    return any(map(lineage.get_origins, walk_nodes(expression)))


def _trace_reference(expression: Node, lineage: PlanLineage, group_ids: set[int]) -> int:
    """Return the id of the group or the other expression whose value it has."""
    while id(expression) not in group_ids and len(origins := lineage.get_origins(expression)) == 1:
        expression = origins[0]
    return id(expression)
