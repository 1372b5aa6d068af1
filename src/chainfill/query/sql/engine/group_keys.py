"""Finds where a SELECT reads the keys of its groups. No I/O."""

from chainfill.query.sql.engine.builtin_names import is_aggregate
from chainfill.query.sql.engine.syntax import Node, build_expression_key, find_nodes, walk_nodes


def find_group_key_uses(tree: Node) -> set[int]:
    """Return the ids of the expressions that read a computed key, whose operands are not available there."""
    ids = set()
    for select in find_nodes(tree, "SELECT_NODE"):
        keys = [build_expression_key(key) for key in _list_keys(select) if key["class"] != "COLUMN_REF"]
        pending = [select[name] for name in ("select_list", "having", "qualify", "modifiers") if keys]
        while pending:
            if isinstance(node := pending.pop(), list):
                pending += node
            elif not isinstance(node, dict) or is_aggregate(node):
                continue
            elif "class" in node and build_expression_key(node) in keys:
                ids.add(id(node))
            else:
                pending += node.values()
    return ids


def _list_keys(select: Node) -> list[Node]:
    """A name that is both a column and an alias counts as both."""
    items, keys = select["select_list"], list(select["group_expressions"])
    if select["aggregate_handling"] != "STANDARD_HANDLING":
        return [item for item in items if not any(map(is_aggregate, walk_nodes(item)))]
    names = {key["column_names"][-1].lower() for key in keys if key["class"] == "COLUMN_REF"}
    ordinals = {key["literal"]["text"] for key in keys if key["class"] == "CONSTANT"}
    ordinals |= {str(key["index"]) for key in keys if key["class"] == "POSITIONAL_REFERENCE"}
    return keys + [
        item
        for ordinal, item in enumerate(items, 1)
        if item["alias"].lower() in names or str(ordinal) in ordinals
    ]
