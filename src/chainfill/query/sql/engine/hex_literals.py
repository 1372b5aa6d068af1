"""Changes addresses and hashes to the lower case of the tables, since users paste checksummed ones.

A `string` argument can hold an address in any case. So the bound plan decides: a constant stays as it is if
its value meets that of a `string` argument, through any expressions, subqueries and joins.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.plan_checks import get_function_name, has_text
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Location, Node, find_nodes, get_location, walk_nodes
from chainfill.query.sql.messages import TextField

_HEX_LITERAL = re.compile(r"0x([0-9a-f]{40}|[0-9a-f]{64})", re.IGNORECASE)
_FIELD_ACCESS = re.compile(r"(struct|array|list)_(extract|element)|->>?|json_(extract\w*|value)")
_KEEPS_CASE_BY_FUNCTION = {"lower": False, "lcase": False, "upper": True, "ucase": True}

TextFields = Mapping[str, Sequence[TextField]]
"""By the table's name in the plan."""


class _Constant(NamedTuple):
    text: str
    location: Location


_Origins = frozenset[_Constant | TextField]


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
        tracer.trace_operands(operands)
    return [node for constant, node in nodes.items() if not tracer.must_keep_case(constant)]


class _Tracer:
    """Follows text from the tables and the constants, and records which values meet."""

    def __init__(self, lineage: PlanLineage, fields: TextFields, constants: Iterable[_Constant]) -> None:
        self._lineage = lineage
        self._fields = fields
        self._copies: defaultdict[str, set[_Constant]] = defaultdict(set)
        for constant in constants:
            self._copies[constant.text].add(constant)
        self._origins: dict[int, _Origins] = {}
        self._neighbors: dict[_Constant, set[_Constant | TextField]] = {}

    def must_keep_case(self, constant: _Constant) -> bool:
        # The plan has only one of the copies of an expression, as in GROUP BY.
        members = {constant} if constant in self._neighbors else set(self._copies[constant.text])
        pending, cases = list(members), set()
        while pending:
            for neighbor in self._neighbors.get(pending.pop(), ()):
                if isinstance(neighbor, TextField):
                    cases.add(neighbor.keeps_case)
                elif neighbor not in members:
                    members.add(neighbor)
                    pending.append(neighbor)
        if len(cases) > 1:
            raise InvalidRequestError(
                f"{constant.text!r} is compared with both lower-case hex and a string argument. Compare each "
                "by itself, in its event's table, or apply lower() to the value."
            )
        return any(cases)

    def trace_value(self, node: Node) -> _Origins:
        if id(node) not in self._origins:
            self._origins[id(node)] = self._find_origins(node)
        return self._origins[id(node)]

    def trace_operands(self, operands: Iterable[Node]) -> _Origins:
        origins = frozenset[_Constant | TextField]().union(*map(self.trace_value, operands))
        fields = {origin for origin in origins if isinstance(origin, TextField)}
        for origin in origins:
            if isinstance(origin, _Constant):
                self._neighbors.setdefault(origin, set()).update(fields, origins & self._copies[origin.text])
        return origins

    def _find_origins(self, node: Node) -> _Origins:
        if node["type"] == "TABLE_COLUMN":
            fields = [item for item in self._fields.get(node["table"], ()) if item.path[0] == node["name"]]
            return frozenset(fields or [TextField((node["name"],), keeps_case=False)])
        if node["type"] == "VALUE_CONSTANT":
            return frozenset(self._find_constants(node))
        operands = [
            *self._lineage.get_origins(node),
            *node.get("children", ()),
            *(check["then_expr"] for check in node.get("case_checks", ())),
            *filter(None, map(node.get, ("child", "else_expr", "input", "lower", "upper"))),
        ]
        name = get_function_name(node)
        if name in _KEEPS_CASE_BY_FUNCTION:
            return frozenset([TextField((), _KEEPS_CASE_BY_FUNCTION[name])])
        origins = self.trace_operands(operands)
        if _FIELD_ACCESS.fullmatch(name):
            origins = _select_field(origins, operands[1:])
        return origins if has_text(node) else frozenset()

    def _find_constants(self, node: Node) -> Iterable[_Constant]:
        """A constant that is folded, or in a lambda, has no location. It can be any copy of its text."""
        for text in _list_texts(node):
            constant, copies = _Constant(text, get_location(node)), self._copies[text]
            yield from [constant] if constant in copies else copies


def _list_texts(tree: object) -> list[str]:
    return [node["value"] for node in walk_nodes(tree) if isinstance(node.get("value"), str)]


def _select_field(origins: _Origins, keys: Sequence[Node]) -> _Origins:
    """Keep all `origins` if none has the field, since the query itself may have built the struct."""
    paths = [
        [word.lower() for word in re.findall(r"[A-Za-z_$][\w$]*", key) if word != "$"]
        for key in _list_texts(keys)
    ]
    selected = frozenset(
        origin
        for origin in origins
        if isinstance(origin, TextField)
        and any({name.lower() for name in origin.path[1:]}.issuperset(path) for path in paths)
    )
    return selected | {origin for origin in origins if isinstance(origin, _Constant)} if selected else origins
