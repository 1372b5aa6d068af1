"""Refuses the comparisons for which DuckDB prints a value as text instead of parsing the string. No I/O.

It does that within tuples, structs, lists and maps, and in INTERSECT and EXCEPT.
"""

import re
from collections.abc import Iterator, Sequence

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.plan_checks import (
    get_child_types,
    get_function_name,
    get_type,
    list_constant_texts,
    pair_child_types,
)
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Node, find_nodes, get_location, walk_nodes

_FieldPath = tuple[str | int, ...]

_TEXT_TYPE_NAMES = frozenset({"varchar", "nvarchar", "text", "string", "char", "bpchar", "json"})
_PRINTED_FORMS = {
    r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|BIGNUM": r"0|-?[1-9][0-9]*",
    "BOOLEAN": "true|false",
    "DATE": r"\d{4}-\d\d-\d\d",
    "TIMESTAMP": r"\d{4}-\d\d-\d\d ([01]\d|2[0-3]):\d\d:\d\d",
}
"""By type, strings that are the only text of their value, so that both kinds of comparison agree."""


def check_text_comparisons(tree: Node, plan: Node, lineage: PlanLineage) -> None:
    """Raises `InvalidRequestError`. The locations of `tree` must be those of `plan`."""
    for operands in _list_compared_operands(plan, lineage):
        for cast in (node for node in operands if node["type"] == "OPERATOR_CAST"):
            for path, type_id in _map_printed_fields(cast).items():
                if not _is_explicit_cast(tree, cast) and not all(
                    _has_printed_form(operand, path, type_id, lineage) for operand in operands
                ):
                    raise InvalidRequestError(
                        f"A {type_id} would be compared with a string as text. Cast the string to {type_id}."
                    )


def _list_compared_operands(plan: Node, lineage: PlanLineage) -> list[Sequence[Node]]:
    comparisons = [
        node["children"]
        for node in walk_nodes(plan)
        if "expression_class" in node and node["type"].startswith("COMPARE_") and "children" in node
    ]
    nested = [
        operands
        for operands in (*comparisons, *lineage.operand_lists)
        if any("return_type" in node and get_child_types(get_type(node)) for node in operands)
    ]
    return [*nested, *lineage.matched_columns]


def _map_printed_fields(expression: Node) -> dict[_FieldPath, str]:
    """Return the type of each value that `expression` casts to text, by its path in the result."""
    if expression["type"] != "OPERATOR_CAST":
        return {}
    return dict(_iterate_printed_fields(get_type(expression["children"][0]), get_type(expression), ()))


def _iterate_printed_fields(source: Node, target: Node, path: _FieldPath) -> Iterator[tuple[_FieldPath, str]]:
    if target["id"] == "VARCHAR" and source["id"] not in ("VARCHAR", "ENUM", "NULL"):
        yield path, source["id"]
    for key, source_child, target_child in pair_child_types(source, target):
        yield from _iterate_printed_fields(source_child, target_child, (*path, key))


def _is_explicit_cast(tree: Node, cast: Node) -> bool:
    """An implicit cast has the location of its operand, which may be an explicit one."""
    if (location := get_location(cast)) == get_location(cast["children"][0]):
        return False
    references = (node for node in find_nodes(tree, "COLUMN_REF") if get_location(node) == location)
    aliases = {node["column_names"][-1].lower() for node in references}
    return any(
        item["type_name"].lower() in _TEXT_TYPE_NAMES
        for node in find_nodes(tree, "CAST")
        if get_location(node) == location or node["alias"].lower() in aliases
        for item in find_nodes(node["type_expr"], "TYPE")
    )


def _has_printed_form(operand: Node, path: _FieldPath, type_id: str, lineage: PlanLineage) -> bool:
    """Tell whether each string at `path` of `operand` is known to be the text of a `type_id`."""
    if operand["type"] == "TABLE_COLUMN":
        return False
    if get_type(operand)["id"] == "NULL" or _map_printed_fields(operand).get(path) == type_id:
        return True
    if operand["type"] == "OPERATOR_CAST":
        return _has_printed_form(operand["children"][0], path, type_id, lineage)
    if not path:
        patterns = [pattern for key, pattern in _PRINTED_FORMS.items() if re.fullmatch(key, type_id)]
        texts = list_constant_texts([operand], lineage)
        return bool(patterns and texts) and all(re.fullmatch(patterns[0], text) for text in texts)
    if (name := get_function_name(operand)) == "list_value":
        return all(_has_printed_form(child, path[1:], type_id, lineage) for child in operand["children"])
    if name not in ("row", "struct_pack"):
        return False
    fields = dict(zip(get_child_types(get_type(operand)), operand["children"], strict=True))
    return path[0] in fields and _has_printed_form(fields[path[0]], path[1:], type_id, lineage)
