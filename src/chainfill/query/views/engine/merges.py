"""Builds the SELECT that merges the states of a view's groups, and computes its columns from them."""

from collections.abc import Mapping, Sequence, Set

from chainfill.query.sql.engine.distribution.splits import Split
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    build_expression_key,
    copy_tree,
    create_column,
    create_subquery,
    find_nodes,
    list_free_columns,
    replace_node,
)
from chainfill.query.views.engine import rules
from chainfill.query.views.messages import (
    INTERNAL_PREFIX,
)


def name_positional_references(select: Node, alias: str, source_names: Sequence[str]) -> None:
    """Replace each `#n` by its column of the source, since a state has other columns at those positions."""
    for node in find_nodes(
        [select["select_list"], select["having"], select["group_expressions"]], "POSITIONAL_REFERENCE"
    ):
        replace_node(node, create_column(alias, source_names[node["index"] - 1]))


def build_merge(
    parser: Parser, split: Split, key_indexes: Sequence[int], alias: str
) -> tuple[Node, list[str]]:
    """Return a SELECT of the view's columns, its state and its HAVING condition, and the state's names."""
    merge = split.merge
    assert merge is not None
    outputs = {item["alias"]: item for item in merge["select_list"][-len(split.outputs) :]}
    items = merge["select_list"][: -len(split.outputs)]
    # In HAVING an alias hides a column of the source, unless that is grouped.
    condition = copy_tree(split.remainder["having"] or parser.parse_expression("true"))
    grouped_names = {_get_column_path(items[index], alias) for index in key_indexes}
    aliased = {item["alias"].lower(): item for item in items if item["alias"].lower() not in grouped_names}
    inlined_items = _inline_aliases(condition, aliased)
    if merge["aggregate_handling"] == "FORCE_AGGREGATES" and any(
        items[index] in inlined_items for index in key_indexes
    ):
        _list_group_keys(parser, merge, key_indexes, set(map(str.lower, split.outputs)))
    used_names = rules.list_names([items, condition, merge["group_expressions"]])
    state_names = [
        name for name in split.outputs if name.lower() in used_names or name.startswith(INTERNAL_PREFIX)
    ]
    states = [outputs[split.outputs[name]] for name in state_names]
    # As a filter does, CASE skips the later terms of a conjunction once an earlier one has decided.
    condition = parser.parse_expression("CASE WHEN $1 THEN true ELSE false END", condition)
    return merge | {"select_list": [*items, *states, condition], "having": None}, state_names


def _inline_aliases(expression: Node, items_by_alias: Mapping[str, Node]) -> list[Node]:
    """Return the items that have replaced a reference."""
    inlined_items = []
    for column in list(list_free_columns(expression)):
        if item := items_by_alias.get(".".join(column["column_names"]).lower()):
            replace_node(column, copy_tree(item))
            inlined_items.append(item)
    return inlined_items


def _list_group_keys(parser: Parser, merge: Node, key_indexes: Sequence[int], source_names: Set[str]) -> None:
    """Replace GROUP BY ALL, which allows no item with both a grouping column and an aggregate."""
    aliased: dict[str, Node] = {}
    for item in merge["select_list"][: max(key_indexes) + 1]:
        _inline_aliases(item, aliased)  # GROUP BY allows none within an expression.
        if item["alias"].lower() not in source_names:
            aliased[item["alias"].lower()] = item
    merge["aggregate_handling"], merge["group_sets"] = "STANDARD_HANDLING", [[*range(len(key_indexes))]]
    merge["group_expressions"] = [parser.parse_expression(str(index + 1)) for index in key_indexes]


def _get_column_path(expression: Node, alias: str) -> str:
    """Return the name of a column or a field without the table's `alias`, or "" for another expression."""
    return ".".join(expression.get("column_names", ())).lower().removeprefix(f"{alias.lower()}.")


def guard_outputs(parser: Parser, merge: Node, indexes: Sequence[int]) -> Node:
    """Return a SELECT that computes the columns at `indexes` only for the groups that HAVING includes.

    The original items stay for their aliases, and DuckDB does not compute them.
    """
    items = merge["select_list"]
    guarded = [
        parser.parse_expression("CASE WHEN $1 THEN $2 END", items[-1], items[index]) for index in indexes
    ]
    positions = {index: position for position, index in enumerate(indexes, len(items))}
    columns = ", ".join(f"#{positions.get(index, index) + 1}" for index in range(len(items)))
    table = create_subquery(merge | {"select_list": [*items, *guarded]}, "", [])
    return parser.parse_select(f"SELECT {columns}") | {"from_table": table}


def name_outputs(merge: Node, column_count: int, state_names: Sequence[str], alias: str) -> list[str]:
    """A column that is also part of the state is stored once."""
    keys = [
        (
            build_expression_key(item),
            [_get_column_path(node, alias) for node in find_nodes(item, "COLUMN_REF")],
        )
        for item in merge["select_list"]
    ]
    state_keys = keys[column_count:-1]
    return [
        state_names[state_keys.index(key)] if key in state_keys else f"{INTERNAL_PREFIX}column_{index}"
        for index, key in enumerate(keys[:column_count])
    ]
