"""Changes addresses and hashes to the lower case of the tables, since users paste checksummed ones."""

import re
from collections.abc import Collection

from chainfill.query.sql.engine.syntax import Node, find_nodes, list_arguments, walk_nodes

_HEX_LITERAL = re.compile(r"0x([0-9a-f]{40}|[0-9a-f]{64})", re.IGNORECASE)
_CALL_CLASSES = frozenset({"COMPARISON", "OPERATOR", "FUNCTION"})


def lower_hex_literals(tree: Node, string_names: Collection[str]) -> bool:
    """Change the constants of `tree` in place, and return whether any has changed.

    A `string` argument can hold an address in any case. So a constant stays as it is in a comparison or a
    call that has one of the lower-case `string_names`, or an alias of one.
    """

    def is_string_column(node: Node) -> bool:
        return node.get("class") == "COLUMN_REF" and node["column_names"][-1].lower() in string_names

    string_names = {
        *string_names,
        *(node["alias"].lower() for node in walk_nodes(tree) if is_string_column(node)),
    }
    operand_lists = map(_list_operands, walk_nodes(tree))
    kept_ids = {id(item) for items in operand_lists if any(map(is_string_column, items)) for item in items}
    has_changed = False
    for constant in find_nodes(tree, "CONSTANT"):
        text = constant["literal"]["text"]
        if _HEX_LITERAL.fullmatch(text) and text != text.lower() and id(constant) not in kept_ids:
            constant["literal"]["text"], has_changed = text.lower(), True
    return has_changed


def _list_operands(node: Node) -> list[Node]:
    """Return the operands of a comparison or a call, and those of the lists and subscripts among them."""
    if node.get("class") not in _CALL_CLASSES:
        return []
    operands = (
        [node["left"], node["right"]] if "left" in node else node.get("children") or list_arguments(node)
    )
    containers = [
        item
        for item in operands
        if item["type"] == "ARRAY_EXTRACT" or item.get("function_name") == "list_value"
    ]
    return [*operands, *(nested for item in containers for nested in _list_operands(item))]
