"""Changes addresses and hashes to the lower case of the tables, since users paste checksummed ones.

A `string` argument can hold an address in any case. So the bound plan decides: a constant stays as it is if
its value is compared with that of a `string` argument, through any expressions, subqueries and joins.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import permutations, product, takewhile
from typing import NamedTuple

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.plan_checks import (
    get_function_name,
    has_text,
    list_constant_texts,
    list_texts,
    list_value_operands,
    matches_fields_by_name,
)
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Location, Node, find_nodes, get_location, walk_nodes
from chainfill.query.sql.messages import TextField

_HEX_LITERAL = re.compile(r"0x([0-9a-f]{40}|[0-9a-f]{64})", re.IGNORECASE)
_FIELD_ACCESS = re.compile(r"(struct|array|list)_(extract|element)|->>?|json_(extract\w*|value)")
_JSON_PATH_STEP = re.compile(r'\."([^"]+)"|\.([^".\[][^.\[]*)|\[#?-?\d+\]')
_PATH_PRESERVING_FUNCTION = re.compile(
    r"first|last|any_value|arbitrary|min|max|mode|least|greatest|list|array_agg|lag|lead|flatten|unpivot_list"
    r"|(first|last|nth|list|array)_value|arg_?(min|max)\w*|(min|max)_by|(row_|array_)?to_json|json_array"
    r"|(list|array)_(slice|concat|cat|sort|reverse_sort|distinct|filter|select|where|resize)"
)
"""They only select values or put them in lists. Every other function may rename or nest their fields."""
_COMBINATION = re.compile(r"\|\||concat(_ws)?|format|printf|list_value|map|json_(object|array)")
"""They put their arguments together. Every other function may compare them."""
_ARGUMENT_OF_EXTREME = re.compile(r"arg_?(min|max)\w*|(min|max)_by")
_LIST_AGGREGATION = re.compile(r"(list|array)_aggr(egate)?")
_LIST_TRANSFORMATION = re.compile(r"(list|array)_(transform|apply)")
_KEEPS_CASE_BY_FUNCTION = {"lower": False, "lcase": False, "upper": True, "ucase": True}

TextFields = Mapping[str, Sequence[TextField]]
"""By the table's name in the plan."""


class _Constant(NamedTuple):
    text: str
    location: Location


class _Field(NamedTuple):
    name: str
    position: int | None = None
    """Known for a struct that the query builds."""


class _Origin(NamedTuple):
    value: _Constant | bool
    """A constant, or whether a column's text keeps its case."""
    path: tuple[_Field, ...] = ()
    """Where it is within a struct or a JSON value. It can be anywhere below the last field."""


def list_lowered_literals(tree: Node, plan: Node, lineage: PlanLineage, fields: TextFields) -> list[Node]:
    """Return the constants of `tree` to change. Raises `InvalidRequestError` if one needs both cases."""
    nodes = {
        _Constant(text, get_location(node)): node
        for node in find_nodes(tree, "CONSTANT")
        if _HEX_LITERAL.fullmatch(text := node["literal"]["text"]) and text != text.lower()
    }
    if not nodes:
        return []
    tracer = _Tracer(lineage, fields, nodes)
    for node in walk_nodes(plan):
        if "expression_class" in node:
            tracer.trace_value(node)
    for operands in lineage.operand_lists:
        tracer.trace_operands(operands, is_comparison=True)
    return [node for constant, node in nodes.items() if not tracer.must_keep_case(constant)]


def list_text_fields(
    name: str, result: Node, lineage: PlanLineage, fields: TextFields
) -> tuple[TextField, ...]:
    """Describe the text within `result`, a column of a plan, for a table that stores it as `name`."""
    return tuple(
        TextField((name, *map(_get_stored_name, origin.path)), bool(origin.value))
        for origin in sorted(_Tracer(lineage, fields, ()).trace_value(result), key=repr)
    )


def _get_stored_name(field: _Field) -> str:
    """Arrow names the fields of a tuple."""
    return field.name or f"element{(field.position or 0) + 1}"


class _Tracer:
    """Follows text from the tables and the constants, and records which values meet."""

    def __init__(self, lineage: PlanLineage, fields: TextFields, constants: Iterable[_Constant]) -> None:
        self._lineage = lineage
        self._fields = fields
        self._copies: defaultdict[str, set[_Constant]] = defaultdict(set)
        for constant in constants:
            self._copies[constant.text].add(constant)
        self._origins: dict[int, set[_Origin]] = {}
        self._compared_values: dict[_Constant, set[_Constant | bool]] = {}
        self._combined_values: defaultdict[_Constant, set[_Constant | bool]] = defaultdict(set)

    def must_keep_case(self, constant: _Constant) -> bool:
        # The plan has only one of the copies of an expression, as in GROUP BY.
        pending = [constant] if constant in self._compared_values else list(self._copies[constant.text])
        values: set[_Constant | bool] = set(pending)
        while pending:
            new_values = self._compared_values.get(pending.pop(), set()) - values
            pending += [value for value in new_values if isinstance(value, _Constant)]
            values |= new_values
        if {False, True} <= values:
            raise InvalidRequestError(
                f"{constant.text!r} is compared with both lower-case hex and a string argument. Compare each "
                "by itself, in its event's table, or write it in lower case."
            )
        return True in values or (False not in values and True in self._combined_values[constant])

    def trace_value(self, node: Node) -> set[_Origin]:
        if id(node) not in self._origins:
            self._origins[id(node)] = self._find_origins(node)
        return self._origins[id(node)]

    def trace_operands(self, operands: Iterable[Node], is_comparison: bool) -> set[_Origin]:
        groups = [origins for origins in map(self.trace_value, operands) if origins]
        neighbors = self._compared_values if is_comparison else self._combined_values
        for first, second in _pair_groups(groups):
            for left, right in product(first, second):
                if isinstance(left.value, _Constant) and _can_meet(left, right):
                    neighbors[left.value].add(right.value)
        return set().union(*groups)

    def _find_origins(self, node: Node) -> set[_Origin]:
        if node["type"] == "TABLE_COLUMN":
            fields = [item for item in self._fields.get(node["table"], ()) if item.path[0] == node["name"]]
            origins = {_Origin(item.keeps_case, tuple(map(_Field, item.path[1:]))) for item in fields}
            return origins or {_Origin(False)}
        if node["type"] == "VALUE_CONSTANT":
            return set(map(_Origin, self._find_constants(node)))
        name, operands = get_function_name(node), list_value_operands(node, self._lineage)
        if name in _KEEPS_CASE_BY_FUNCTION:
            return {_Origin(_KEEPS_CASE_BY_FUNCTION[name])}
        if name in ("row", "struct_pack"):
            names = [entry["first"] for entry in node["return_type"]["type_info"]["child_types"]]
            return {
                origin._replace(path=(_Field(field_name, position), *origin.path))
                for position, (field_name, operand) in enumerate(zip(names, operands, strict=False))
                for origin in self.trace_value(operand)
            }
        if name == "json_object" and (keys := self._list_object_keys(operands[::2])):
            return {
                origin._replace(path=(_Field(key), *origin.path))
                for key, operand in zip(keys, operands[1::2], strict=True)
                for origin in self.trace_value(operand)
            }
        is_combination = has_text(node) and (not name or _COMBINATION.fullmatch(name))
        origins = self.trace_operands(
            operands[: 1 if _ARGUMENT_OF_EXTREME.fullmatch(name) else None], not is_combination
        )
        if _LIST_AGGREGATION.fullmatch(name):
            name = " ".join(list_constant_texts(operands[1:], self._lineage)) or name
        if _LIST_TRANSFORMATION.fullmatch(name) and (body := operands[1].get("lambda_expr")):
            origins = self.trace_value(body)
        elif matches_fields_by_name(node):
            origins = set(map(_erase_positions, origins))
        elif _FIELD_ACCESS.fullmatch(name):
            origins = self._select_fields(origins, operands, is_json=name.startswith(("->", "json")))
        elif name and not _PATH_PRESERVING_FUNCTION.fullmatch(name):
            origins = _erase_paths(origins)
        return origins if has_text(node) else set()

    def _list_object_keys(self, operands: list[Node]) -> list[str]:
        """Return nothing unless each operand is one constant."""
        keys = [list_constant_texts([operand], self._lineage) for operand in operands]
        return [texts[0] for texts in keys] if all(len(texts) == 1 for texts in keys) else []

    def _select_fields(self, origins: set[_Origin], operands: list[Node], is_json: bool) -> set[_Origin]:
        value, *key_operands = operands
        if keys := list_constant_texts(key_operands, self._lineage):
            select = _select_json_path if is_json else _select_field
            return {origin for key in keys for origin in select(origins, key)}
        if any(map(has_text, key_operands)):
            return _erase_paths(origins)
        if value.get("return_type", {}).get("id") in ("TUPLE", "STRUCT"):
            return _select_position(origins, key_operands[0])
        return origins

    def _find_constants(self, node: Node) -> Iterator[_Constant]:
        """A constant that is folded, or in a lambda, has no location. It can be any copy of its text."""
        for text in list_texts(node):
            constant, copies = _Constant(text, get_location(node)), self._copies[text]
            for match in [constant] if constant in copies else copies:
                self._compared_values.setdefault(match, set())
                yield match


def _pair_groups(groups: Sequence[set[_Origin]]) -> Iterable[tuple[set[_Origin], ...]]:
    """The operands that have only constants count as one, so that a long list takes linear time."""
    others = [group for group in groups if not all(isinstance(item.value, _Constant) for item in group)]
    constants = set[_Origin]().union(*(group for group in groups if group not in others))
    by_text: defaultdict[str, set[_Origin]] = defaultdict(set)
    for origin in constants:
        assert isinstance(origin.value, _Constant)
        by_text[origin.value.text].add(origin)
    return [*permutations([*others, constants], 2), *((group, group) for group in by_text.values())]


def _can_meet(constant: _Origin, other: _Origin) -> bool:
    """Structs are compared field by field, by position or by name. Other constants have their own case."""
    assert isinstance(constant.value, _Constant)
    if isinstance(other.value, _Constant) and other.value.text != constant.value.text:
        return False
    return all(
        left.name.lower() == right.name.lower()
        if left.name and right.name
        else None in (left.position, right.position) or left.position == right.position
        for left, right in zip(constant.path, other.path, strict=False)
    )


def _select_position(origins: set[_Origin], index: Node) -> set[_Origin]:
    """`index` counts the fields of an unnamed struct from 1."""
    while index["type"] == "OPERATOR_CAST":
        index = index["children"][0]
    if index["type"] != "VALUE_CONSTANT" or not isinstance(number := index["value"].get("value"), int):
        return _erase_paths(origins)
    return {
        origin._replace(path=origin.path[1:])
        for origin in origins
        if not origin.path or origin.path[0].position in (None, number - 1)
    }


def _select_field(origins: set[_Origin], name: str, is_json: bool = False) -> set[_Origin]:
    """Text without known fields, such as a `string` argument, stays. An unnamed field can have any name."""
    names = {origin.path[0].name for origin in origins if origin.path}
    # A JSON key must have the same case, and a struct's field need not.
    matches = (
        {name} if is_json and name in names else {item for item in names if item.lower() == name.lower()}
    )
    return _erase_paths(origin for origin in origins if not (origin.path and origin.path[0].name)) | {
        origin._replace(path=origin.path[1:])
        for origin in origins
        if origin.path and origin.path[0].name in matches
    }


def _select_json_path(origins: set[_Origin], key: str) -> set[_Origin]:
    """`key` is a JSONPath, a JSON pointer or a name. With a wildcard or an escape, it selects any field."""
    if not key or re.search(r"[*~\\]", key):
        return _erase_paths(origins)
    if key.startswith("$") and not _JSON_PATH_STEP.sub("", key[1:]):
        for quoted_name, name in filter(any, _JSON_PATH_STEP.findall(key[1:])):
            origins = _select_field(origins, quoted_name or name, is_json=True)
        return origins
    if key.startswith("$") or '"' in key:
        return _erase_paths(origins)
    for name in key[1:].split("/") if key.startswith("/") else [key]:
        # A number can also be an index, which is no part of a path.
        origins = _select_field(origins, name, is_json=True) | (origins if name.isdigit() else set())
    return origins


def _erase_paths(origins: Iterable[_Origin]) -> set[_Origin]:
    return {_Origin(origin.value) for origin in origins}


def _erase_positions(origin: _Origin) -> _Origin:
    """Keep the path down to its first unnamed field, with only the names."""
    names = takewhile(bool, (field.name for field in origin.path))
    return origin._replace(path=tuple(map(_Field, names)))
