"""Keeps integer arithmetic and constants exact.

DuckDB adds, subtracts, compares and sums BIGNUM values exactly. Wherever one meets a DOUBLE or a function
with no BIGNUM form, it is converted to DOUBLE without notice. The bound plan shows those conversions. Only
floating-point functions keep them. `abs` and constants such as 1e18 are rewritten, and the rest is refused.
A time constant is rewritten in UTC, because DuckDB's cast to TIMESTAMP drops its offset.
"""

import re
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from fractions import Fraction
from typing import Any

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.syntax import Node, get_source, replace_tokens, walk_nodes

MAX_REWRITES = 200

_FLOATING_POINT_FUNCTION = re.compile(
    r"/|\*\*|\^|pow(er)?|sqrt|cbrt|exp|ln|log\d*|sign|bar|f?avg|mean|product|corr|sem|mad|skewness"
    r"|(stddev|var|covar|regr|kurtosis)\w*|quantile_cont|\w+_quantile|to_(timestamp|seconds|milliseconds)"
)
_EXACT_FORMS = {
    **dict.fromkeys(["*", "multiply"], "bignum_multiply(a, b)"),
    **dict.fromkeys(["//", "divide"], "bignum_divide(a, b)"),
    **dict.fromkeys(["%", "mod"], "bignum_remainder(a, b)"),
    **dict.fromkeys(["@", "abs"], "bignum_abs(a)"),
    **dict.fromkeys(["round", "floor", "ceil", "ceiling", "trunc"], "the value itself"),
}
_FRACTION_TYPES = frozenset({"DOUBLE", "FLOAT", "DECIMAL"})
_WIDE_INTEGER_TYPES = frozenset({"BIGINT", "UBIGINT", "HUGEINT", "UHUGEINT"})
_MISSING_CASTS = {("BIGNUM", "DECIMAL"), ("BIGNUM", "FLOAT"), ("BIGNUM", "BOOLEAN"), ("DECIMAL", "BIGNUM")}
"""DuckDB does not implement them, so TRY_CAST would return null for every value."""
_BIGNUM_CONSTANT = re.compile(
    rb"(?i)\d{39,}(?![\w.])|\d+\s*::\s*bignum\b|cast\s*\(\s*-?\d+\s+as\s+bignum\s*\)"
)
_DOUBLE_CONSTANT = re.compile(r"\d{1,80}(\.\d{1,80})?[eE]\+?\d{1,2}|\d{1,80}(_\d{1,80}){1,40}")
_WRITTEN_CAST = re.compile(r"(?is)(::|(try_)?cast\b).*\b(double|precision|float8)\W*")


def make_exact(query: str, get_plan: Callable[[str], Any]) -> str:
    """Return `query` with exact `abs` calls and constants, or refuse it if it would round an integer."""
    for _ in range(MAX_REWRITES):
        # DuckDB fails to serialize BIGNUM constants. Their replacement keeps all positions.
        masked = replace_tokens(query, _BIGNUM_CONSTANT, lambda match: b"_bignum()".ljust(len(match[0])))
        if (rewritten := _rewrite_plan(get_plan(masked), query)) is None:
            return query
        query = rewritten
    raise InvalidRequestError(
        "The query cannot be made exact. Use bignum_abs, integer constants and times in UTC."
    )


def _rewrite_plan(plan: Any, query: str) -> str | None:
    """A refusal comes last, since the DOUBLE that causes it may be an `abs` that is yet to be rewritten."""
    refusal = None
    for node in walk_nodes(plan):
        try:
            if rewritten := _rewrite_node(node, query):
                return rewritten
        except InvalidRequestError as error:
            refusal = error
    if refusal is not None:
        raise refusal
    return None


def _rewrite_node(node: Node, query: str) -> str | None:
    """Return `query` with one inexact operand of `node` made exact, or None if it has none."""
    operands, name = _list_operands(node), _get_function_name(node)
    if _is_cast(node):
        return _rewrite_cast(node, query)
    if _compares_wide_integer(node, operands, query) and (rewritten := _rewrite_constant(operands, query)):
        return rewritten
    if _FLOATING_POINT_FUNCTION.fullmatch(name) or not any(_is_rounding(item, query) for item in operands):
        return None
    if name not in _EXACT_FORMS and (rewritten := _rewrite_constant(operands, query)):
        return rewritten
    if name in ("+", "-", "*") and any(_is_fraction(item, query) for item in operands):
        return None
    if name == "abs" and (source := get_source(node, query)).lower().startswith("abs"):
        # An expression in GROUP BY must stay equal to its copy in the select list.
        pattern = re.compile(rb"(?<!\.)" + re.escape(source.encode()))
        return replace_tokens(query, pattern, lambda match: b"bignum_" + match[0])
    raise InvalidRequestError(
        f"{f'`{name}`' if name else 'The query'} would round a BIGNUM to a DOUBLE. For the exact result use "
        f"{_EXACT_FORMS.get(name, 'integer operands')}. To round, write a::DOUBLE."
    )


def _rewrite_cast(cast: Node, query: str) -> str | None:
    source_type, target_type = _get_type(cast["children"][0])["id"], _get_type(cast)["id"]
    if (source_type, target_type) in _MISSING_CASTS:
        raise InvalidRequestError(
            f"There is no cast from {source_type} to {target_type}. Cast to VARCHAR first."
        )
    if (source_type, target_type) == ("VARCHAR", "TIMESTAMP"):
        return _rewrite_time(cast["children"][0], query)
    if (source_type, target_type) != ("DOUBLE", "BIGNUM"):
        return None
    if _get_function_name(cast["children"][0]) in ("**", "^", "pow", "power"):
        raise InvalidRequestError(
            "A power is a DOUBLE, which would round. Write a constant such as 1e30::BIGNUM."
        )
    return _rewrite_constant(cast["children"], query)


def _rewrite_time(operand: Node, query: str) -> str | None:
    """Spell a time constant in UTC if it has another offset."""
    try:
        text = operand["value"]["value"]
        if not (time := datetime.fromisoformat(text)).utcoffset():
            return None
        replacement = f"'{time.astimezone(UTC)}'".encode()
    except (KeyError, ValueError, OverflowError):
        return None
    return replace_tokens(query, re.compile(re.escape(f"'{text}'".encode())), lambda _: replacement)


def _rewrite_constant(operands: list[Node], query: str) -> str | None:
    """Spell a constant such as 1e18 as an integer."""
    for constant in _list_constants(operands):
        source = get_source(constant, query).lstrip("- ")
        if _DOUBLE_CONSTANT.fullmatch(source) and (value := Fraction(source)).denominator == 1:
            start = constant["query_location"] + constant["query_location_length"] - len(source)
            return _replace_constant(query, start, source, value.numerator)
    return None


def _replace_constant(query: str, start: int, source: str, value: int) -> str:
    """Replace it wherever it follows the same character as at `start`, which covers a copy in GROUP BY."""

    def get_preceding_character(position: int) -> bytes:
        return query.encode()[:position].rstrip()[-1:]

    def convert(match: re.Match[bytes]) -> bytes:
        is_copy = get_preceding_character(match.start()) == get_preceding_character(start)
        return b"%d" % value if is_copy else match[0]

    return replace_tokens(query, re.compile(re.escape(source.encode()) + rb"\b"), convert)


def _list_operands(node: Node) -> list[Node]:
    """Return the expressions that an expression, a join condition or a plan operator evaluates directly."""
    fields = [*node.values(), *(check["then_expr"] for check in node.get("case_checks", ()))]
    items = [item for field in fields for item in (field if isinstance(field, list) else [field])]
    return [item for item in items if isinstance(item, dict) and "expression_class" in item]


def _list_constants(operands: list[Node]) -> Iterator[Node]:
    for operand in operands:
        if operand["type"] == "VALUE_CONSTANT":
            yield operand
        elif _get_function_name(operand) in ("list_value", "row"):
            yield from _list_constants(operand["children"])


def _is_cast(node: Node) -> bool:
    return node.get("type") == "OPERATOR_CAST"


def _is_implicit_cast(node: Node, query: str) -> bool:
    return _is_cast(node) and not _WRITTEN_CAST.fullmatch(get_source(node, query))


def _is_rounding(operand: Node, query: str) -> bool:
    """Lists and structs count too."""
    if not _is_implicit_cast(operand, query):
        return False
    before, after = (
        [item.get("id") for item in walk_nodes(_get_type(node))] for node in (operand["children"][0], operand)
    )
    return after.count("BIGNUM") < before.count("BIGNUM") and after.count("DOUBLE") > before.count("DOUBLE")


def _compares_wide_integer(node: Node, operands: list[Node], query: str) -> bool:
    """A DOUBLE has 53 bits, so 64-bit and 128-bit integers round too."""
    return str(node.get("type")).startswith("COMPARE_") and any(
        _is_implicit_cast(operand, query) and _get_type(operand["children"][0])["id"] in _WIDE_INTEGER_TYPES
        for operand in operands
    )


def _is_fraction(operand: Node, query: str) -> bool:
    written = operand["children"][0] if _is_implicit_cast(operand, query) else operand
    return _get_type(written)["id"] in _FRACTION_TYPES


def _get_function_name(node: Node) -> str:
    return str(node["qname"]["path"][-1]) if "qname" in node else ""


def _get_type(expression: Node) -> Node:
    return expression.get("return_type") or dict(expression["value"]["type"])
