"""Rewrites the arithmetic on BIGNUM that DuckDB would compute as DOUBLE, or refuse.

Each expression of integers and decimals has an exact form: an integer expression, and a power of ten that
divides it. The form replaces the expression if that is an integer and involves a BIGNUM. DuckDB has no type
for a wide fraction, so such an expression stays a DOUBLE, and only a comparison or a cast uses its form.

Whatever is not rewritten is subject to `plan_checks` and `rounded_fractions`, so a missed expression is
refused and not rounded.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from fractions import Fraction
from typing import NamedTuple

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.builtin_names import get_cast_type
from chainfill.query.sql.engine.comparisons import list_comparisons, list_fields, project_compared_columns
from chainfill.query.sql.engine.constant_doubles import format_digits_template
from chainfill.query.sql.engine.group_keys import find_group_key_uses
from chainfill.query.sql.engine.markers import is_bignum_call
from chainfill.query.sql.engine.number_constants import (
    MAX_DIGITS,
    NumberConstant,
    count_decimal_places,
    evaluate_constant,
    parse_number,
)
from chainfill.query.sql.engine.operand_types import NumberType, bind_operand_types
from chainfill.query.sql.engine.plan_checks import INTEGER_TYPES
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    copy_tree,
    create_column,
    find_nodes,
    list_arguments,
    replace_node,
    walk_nodes,
)

_OPERATORS = {
    **{name: name for name in ("+", "-", "*", "/", "//", "%", "abs", "floor", "ceil", "round", "trunc")},
    "add": "+",
    "subtract": "-",
    "multiply": "*",
    "divide": "//",
    "mod": "%",
    "@": "abs",
    "ceiling": "ceil",
}
_OPERAND_COUNTS = dict.fromkeys(["+", "-", "round", "trunc"], (1, 2)) | dict.fromkeys(
    ["*", "/", "//", "%"], (2,)
)
_ROUNDINGS = {"floor": "floor", "ceil": "ceil", "round": "round", "trunc": "divide"}
_SCHEMA_PATHS: tuple[list[str], ...] = ([], ["main"], ["system"], ["system", "main"], ["pg_catalog"])
_EXACT_TYPES = INTEGER_TYPES | {"BIGNUM", "DECIMAL"}
_BOUND_ROUNDINGS: dict[str, list[Callable[[Fraction], int] | None]] = {
    "COMPARE_GREATERTHAN": [math.ceil, math.floor],
    "COMPARE_GREATERTHANOREQUALTO": [math.floor, math.ceil],
    "COMPARE_LESSTHAN": [math.floor, math.ceil],
    "COMPARE_LESSTHANOREQUALTO": [math.ceil, math.floor],
    "COMPARE_BETWEEN": [None, math.ceil, math.floor],
}
"""By operand, how a constant becomes an integer without changing its comparison with an integer."""
_MAX_REPEATED_NODES = 30


class _Form(NamedTuple):
    """The value `digits / 10**scale`."""

    digits: Node | int
    scale: int
    is_wide: bool
    """Whether a BIGNUM is involved."""
    is_integer: bool
    """Whether it is written as one. `a * 1.0` is not."""
    is_native: bool
    """Whether DuckDB computes the expression, as it is, exactly and as an integer."""


def needs_early_rewrite(tree: Node) -> bool:
    """Tell whether `tree` has a cast of a DOUBLE constant, which the plan may not show, or an `abs`.

    That is common, and nearly always has a BIGNUM, so the pass that would find it inexact is saved.
    """
    for node in find_nodes(tree, "FUNCTION", "CAST"):
        constant = (
            evaluate_constant(node["child"]) if node["class"] == "CAST" and _list_operands(node) else None
        )
        if _get_operator(node) == "abs" or (constant and constant.is_float):
            return True
    return False


def may_hide_rounding(tree: Node) -> bool:
    """Tell whether `tree` has an exact operation to which DuckDB may give a DOUBLE operand."""
    for node in walk_nodes(tree):
        needs_exact_operands = _get_operator(node) in (None, "//", "%")
        for operand in (item for item in _list_operands(node) if item["class"] == "FUNCTION"):
            constant = evaluate_constant(operand)
            is_hidden = constant.is_float and _get_operator(node) != "/" if constant else needs_exact_operands
            if is_hidden and (constant or _get_operator(operand)):
                return True
    return False


def rewrite_arithmetic(parser: Parser, tree: Node, must_bind: bool = False) -> bool:
    """Return whether `tree` has changed. Types change with it, so a further call may change more.

    With `must_bind`, raises `InvalidRequestError` if the query has a mistake that no rewrite removes.
    """
    for call in find_nodes(tree, "FUNCTION"):
        *path, name = call["qualified_name"]["path"]
        # In `amount.abs()`, the parser takes the first argument for a schema.
        if name.lower() in _OPERATORS and [part.lower() for part in path] not in _SCHEMA_PATHS:
            call["arguments"].insert(0, {"name": "", "expression": create_column(*path)})
            call |= {"schema": "", "catalog": "", "qualified_name": {"path": [name]}}
    for node in find_nodes(tree, "SUBQUERY"):
        if node.get("subquery_type") == "ANY" and any(map(_get_operator, list_fields(node["child"]))):
            project_compared_columns(parser, node)
    types: dict[int, NumberType] = {}
    try:
        types = bind_operand_types(parser, tree, _list_bound_operands)
    except InvalidRequestError:
        if must_bind:
            raise
        # DuckDB needs an operand to stay constant, such as an alias in an argument of `round`.
        with suppress(InvalidRequestError):
            types = bind_operand_types(parser, tree, _list_inexact_operands)
    rewriter = _Rewriter(parser, types, find_group_key_uses(tree))
    for node in reversed(list(walk_nodes(tree))):
        if "class" in node:
            rewriter.visit_node(node)
    return rewriter.has_changed


def _get_operator(node: Node) -> str | None:
    return _OPERATORS.get(node["function_name"].lower()) if node.get("class") == "FUNCTION" else None


def _is_nullif(node: Node) -> bool:
    return node.get("function_name", "").lower() == "nullif" and len(list_arguments(node)) == 2


def _list_operands(node: Node) -> list[Node]:
    """Return nothing unless `node` is arithmetic, a comparison or a cast to an exact number."""
    if operator := _get_operator(node):
        operands = list_arguments(node)
        return operands if len(operands) in _OPERAND_COUNTS.get(operator, (1,)) else []
    if node.get("class") == "CAST":
        return [node["child"]] if get_cast_type(node) in _EXACT_TYPES else []
    if _is_nullif(node):
        return list_arguments(node)
    return [operand for operands in list_comparisons(node) for operand in operands]


def _list_bound_operands(node: Node) -> list[Node]:
    """Skip what cannot involve a BIGNUM, since DuckDB needs some such expressions to stay constant."""
    operands = _list_operands(node)
    may_be_wide = any(
        item.get("class") in ("COLUMN_REF", "POSITIONAL_REFERENCE", "STAR", "SUBQUERY")
        or get_cast_type(item) == "BIGNUM"
        or is_bignum_call(item)
        for item in walk_nodes(operands and node)
    )
    return operands if may_be_wide else []


def _list_inexact_operands(node: Node) -> list[Node]:
    """Return only those of the integer operations that DuckDB lacks for a BIGNUM."""
    operands = _list_bound_operands(node) if _get_operator(node) in ("*", "//", "%", "abs") else []
    constants = filter(None, map(evaluate_constant, operands))
    return operands if all(constant.is_integer for constant in constants) else []


class _Rewriter:
    def __init__(self, parser: Parser, types: dict[int, NumberType], group_ids: set[int]) -> None:
        self.has_changed = False
        self._parser = parser
        self._types = types
        self._group_ids = group_ids
        self._forms: dict[int, _Form] = {}

    def visit_node(self, node: Node) -> None:
        """Its operands must have been visited."""
        if constant := evaluate_constant(node):
            is_native = node["class"] == "CONSTANT" and node["literal"]["kind"] == "INTEGER"
            self._forms[id(node)] = _convert_constant(constant, is_native)
        elif comparisons := list_comparisons(node):
            for operands in comparisons:
                if forms := self._list_forms(operands, is_comparison=True):
                    # The bound of one field of a tuple cannot be rounded, since a tie goes to the next field.
                    self._visit_comparison(node["type"] if len(comparisons) == 1 else "", operands, forms)
                elif node["class"] == "BETWEEN" and len(comparisons) == 1:
                    self._split_between(node)
        elif forms := self._list_forms(_list_operands(node), is_comparison=_is_nullif(node)):
            if (operator := _get_operator(node)) == "/":
                forms[1] = _find_cast_integer(list_arguments(node)[1]) or forms[1]
            if operator:
                self._visit_operation(node, operator, forms)
            elif node["class"] == "CAST":
                self._visit_cast(node, forms[0])
            else:
                self._visit_nullif(node, forms)

    def _list_forms(self, operands: list[Node], is_comparison: bool) -> list[_Form]:
        """Return none unless each has one. Beside a BIGNUM, a string constant counts as its number."""
        forms = list(map(self._get_form, operands))
        if any(form and form.is_wide for form in forms):
            for index, operand in enumerate(operands):
                if _is_string(operand) and (constant := parse_number(operand["literal"]["text"].strip())):
                    forms[index] = _convert_constant(constant, is_native=False)
        if is_comparison and any(form and form.is_wide and not form.is_integer for form in forms):
            forms = [form or self._get_double_form(node) for form, node in zip(forms, operands, strict=True)]
        return [] if None in forms else list(filter(None, forms))

    def _get_double_form(self, node: Node) -> _Form | None:
        if (type_ := self._types.get(id(node))) is None or type_.scale is None:
            return None
        return _Form(self._build(format_digits_template(type_.scale), node), type_.scale, False, False, False)

    def _get_form(self, node: Node) -> _Form | None:
        if id(node) in self._forms:
            return self._forms[id(node)]
        if node["class"] == "CONSTANT" and node["literal"]["kind"] == "NULL_LITERAL":
            return _Form(node, 0, False, True, True)
        if (type_ := self._types.get(id(node))) is None or type_.is_double:
            return None
        if type_.scale is None:
            return _Form(node, 0, type_.is_wide, True, True)
        digits = self._build("replace($1::VARCHAR, '.', '')::BIGNUM", node)
        return _Form(digits, type_.scale, False, type_.scale == 0, False)

    def _visit_operation(self, node: Node, operator: str, operands: list[_Form]) -> None:
        is_wide = any(item.is_wide for item in operands)
        has_native_operands = all(item.is_native for item in operands)
        if operator == "//" and not (is_wide or has_native_operands):
            return  # For DuckDB it is `/`.
        if (result := self._build_operation(operator, *operands)) is None:
            return
        digits, scale = result
        is_integer = operator == "//" or (operator != "/" and all(item.is_integer for item in operands))
        native_operators = ("+", "-") if is_wide else ("+", "-", "*", "//", "%", "abs")
        form = _Form(digits, scale, is_wide, is_integer, has_native_operands and operator in native_operators)
        if is_wide and is_integer:
            if not form.is_native:
                self._replace_node(node, "$1", digits)
            form = _Form(node, 0, True, True, True)
        elif is_wide and operator == "%":  # Unlike a sum, the remainder of rounded operands is unrelated.
            self._replace_node(node, f"$1 / 1e{scale}", digits)
        if form.digits is node or id(node) not in self._group_ids:
            self._forms[id(node)] = form

    def _build_operation(
        self, operator: str, left: _Form, right: _Form | None = None
    ) -> tuple[Node | int, int] | None:
        """Return the digits and the scale, or None if the result has no exact form."""
        if operator in _ROUNDINGS:
            places = right.digits if right else 0
            if not isinstance(places, int) or abs(places) > MAX_DIGITS or (right and not right.is_native):
                return None
            return self._round_digits(left, _ROUNDINGS[operator], places)
        if right is None:
            template = "bignum_abs($1)" if operator == "abs" else f"{operator}$1"
            return self._build(template, self._widen_digits(left, left.scale)), left.scale
        if operator == "/":
            if not (isinstance(right.digits, int) and right.digits):
                return None
            factor = Fraction(10**right.scale, right.digits)
            if (scale := count_decimal_places(factor)) is None:
                return None
            return self._multiply_digits(left.digits, int(factor * 10**scale)), left.scale + scale
        if operator == "*":
            return self._build_call("multiply", left.digits, right.digits), left.scale + right.scale
        scale = max(left.scale, right.scale)
        operand = self._scale_digits(right, scale)
        if operator in ("+", "-"):
            return self._build(f"$1 {operator} $2", self._widen_digits(left, scale), operand), scale
        name = "divide" if operator == "//" else "remainder"
        return self._build_call(
            name, self._scale_digits(left, scale), operand
        ), 0 if operator == "//" else scale

    def _visit_cast(self, cast: Node, operand: _Form) -> None:
        type_id = get_cast_type(cast)
        if isinstance(operand.digits, int) and operand.is_integer:
            if not operand.is_native:
                self._replace_node(cast["child"], "$1", operand.digits)
        elif type_id == "DECIMAL":
            if operand.is_wide:
                self._replace_node(cast["child"], "_bignum_text($1, $2)", operand.digits, operand.scale)
        elif not operand.is_native and (operand.is_wide or type_id == "BIGNUM"):
            self._replace_node(cast["child"], "$1", self._round_digits(operand, "round", 0)[0])

    def _split_between(self, node: Node) -> None:
        """A bound that is a DOUBLE does not keep the comparison with the other one from being exact."""
        if any(
            item.is_wide and not item.is_integer
            for item in filter(None, map(self._get_form, _list_operands(node)))
        ):
            operands = node["input"], node["lower"], copy_tree(node["input"]), node["upper"]
            self._replace_node(node, "$1 >= $2 AND $3 <= $4", *operands)

    def _visit_nullif(self, call: Node, operands: list[_Form]) -> None:
        """Its first operand is both compared and returned, so only the comparison gets the exact form."""
        if any(item.is_wide and not item.is_integer for item in operands):
            scale = max(item.scale for item in operands)
            digits = [self._scale_digits(item, scale) for item in operands]
            value = copy_tree(list_arguments(call)[0])
            self._replace_node(call, "CASE WHEN $1 = $2 THEN NULL ELSE $3 END", *digits, value)

    def _visit_comparison(self, kind: str, nodes: list[Node], operands: list[_Form]) -> None:
        # Beside integers, a string is cast to one, and `plan_checks` refuses it if it has a fraction.
        converted = [(node, item) for node, item in zip(nodes, operands, strict=True) if not item.is_native]
        has_only_strings = all(_is_string(node) for node, _ in converted)
        if not converted or (has_only_strings and not all(item.is_integer for _, item in converted)):
            return
        if not any(item.is_wide for item in operands):
            # A DOUBLE has 53 bits, so a comparison of `10**18` with a BIGINT would round too.
            for node, item in zip(nodes, operands, strict=True):
                if isinstance(item.digits, int) and item.is_integer and not item.is_native:
                    self._replace_node(node, "$1", item.digits)
            return
        # A rounded bound saves a multiplication in each row.
        roundings = _BOUND_ROUNDINGS.get(kind, [None] * len(operands))
        if kind == "COMPARE_BETWEEN" and isinstance(operands[0].digits, int):
            roundings = [None] * 3
        bounds = list(zip(operands, roundings, strict=True))
        scale = max(
            item.scale for item, rounding in bounds if not (rounding and isinstance(item.digits, int))
        )
        for node, (item, rounding) in zip(nodes, bounds, strict=True):
            if rounding and isinstance(item.digits, int):
                digits: Node | int = rounding(Fraction(item.digits * 10**scale, 10**item.scale))
            else:
                digits = self._scale_digits(item, scale)
            self._replace_node(node, "$1", digits)

    def _scale_digits(self, form: _Form, scale: int) -> Node | int:
        return self._multiply_digits(form.digits, 10 ** (scale - form.scale))

    def _multiply_digits(self, digits: Node | int, factor: int) -> Node | int:
        if isinstance(digits, int):
            return digits * factor
        return digits if factor == 1 else self._build_call("multiply", digits, factor)

    def _widen_digits(self, form: _Form, scale: int) -> Node | int:
        digits = self._scale_digits(form, scale)
        return digits if form.is_wide else self._build("$1::BIGNUM", digits)

    def _round_digits(self, form: _Form, rounding: str, places: int) -> tuple[Node | int, int]:
        """Return the digits and the scale with at most `places` decimal places."""
        if places >= form.scale:
            return form.digits, form.scale
        digits = self._build_call(rounding, form.digits, 10 ** (form.scale - places))
        return self._multiply_digits(digits, 10 ** max(-places, 0)), max(places, 0)

    def _build_call(self, name: str, left: Node | int, right: Node | int) -> Node:
        if name not in ("multiply", "divide", "remainder"):
            return self._build(f"_bignum_{name}($1, $2)", left, right)
        if name == "multiply" and -1 in (left, right):
            return self._build("-($1::BIGNUM)", right if left == -1 else left)
        prefix = "_bignum_fast_" if _is_cheap_expression([left, right]) else "bignum_"
        return self._build(f"{prefix}{name}($1, $2)", left, right)

    def _build(self, template: str, *operands: Node | int) -> Node:
        return self._parser.parse_expression(template, *map(self._convert_operand, operands))

    def _convert_operand(self, operand: Node | int) -> Node:
        if not isinstance(operand, int):
            return operand
        # DuckDB would read a longer integer as a DOUBLE.
        constant = self._parser.parse_expression("0" if abs(operand) < 2**127 else "'0'::BIGNUM")
        constant.get("child", constant)["literal"]["text"] = str(operand)
        return constant

    def _replace_node(self, node: Node, template: str, *operands: Node | int) -> None:
        replace_node(node, self._build(template, *operands))
        self.has_changed = True


def _convert_constant(constant: NumberConstant, is_native: bool) -> _Form:
    scale = count_decimal_places(constant.value) or 0
    return _Form(int(constant.value * 10**scale), scale, False, constant.is_integer, is_native)


def _find_cast_integer(node: Node) -> _Form | None:
    """Return the value of a constant such as `1e18::BIGINT`, which has the form of a column otherwise."""
    if get_cast_type(node) not in _EXACT_TYPES or node["try_cast"]:
        return None
    child = node["child"]
    constant = parse_number(child["literal"]["text"]) if _is_string(child) else evaluate_constant(child)
    return _convert_constant(constant, is_native=False) if constant and constant.is_integer else None


def _is_string(node: Node) -> bool:
    return bool(node["class"] == "CONSTANT" and node["literal"]["kind"] == "STRING")


def _is_cheap_expression(tree: object) -> bool:
    """Tell whether it may be evaluated several times: it is small, and has no costly or volatile call."""
    nodes = [node for node in walk_nodes(tree) if "class" in node]
    return len(nodes) <= _MAX_REPEATED_NODES and all(
        node["class"] in ("COLUMN_REF", "CONSTANT", "CAST", "TYPE")
        or node.get("function_name") in ("+", "-", "bignum_abs")
        for node in nodes
    )
