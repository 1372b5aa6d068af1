"""Finds the DOUBLE expressions of a bound plan whose every value is a number constant of the query. No I/O.

A constant such as `1e-3` is meant exactly, also if it arrives through a subquery, VALUES or CASE. With at
most `SIGNIFICANT_DIGITS` digits, it can be read back from its DOUBLE.
"""

from fractions import Fraction

from chainfill.query.sql.engine.number_constants import count_decimal_places, evaluate_constant
from chainfill.query.sql.engine.plan_checks import get_function_name, has_no_value, list_final_sources
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Node, find_nodes, get_location, walk_nodes

SIGNIFICANT_DIGITS = 15
_MAX_MAGNITUDE = 10**300
"""Of a constant and of its reciprocal, within the normal range of a DOUBLE."""


def format_digits_template(scale: int) -> str:
    """Return an expression for the BIGNUM `$1 * 10**scale`, where $1 is such a DOUBLE."""
    text = f"printf('%+.{SIGNIFICANT_DIGITS - 1}e', $1 + 0)"  # The addition removes the sign of -0.
    mantissa, exponent = "replace(split_part(_number, 'e', 1), '.', '')", "split_part(_number, 'e', 2)::INT"
    digits = f"ltrim(rpad({mantissa}, {exponent} + {scale + 2}, '0'), '+')"
    return f"list_transform([{text}], lambda _number: {digits})[1]::BIGNUM"


class ConstantDoubles:
    def __init__(self, tree: Node, plan: Node, lineage: PlanLineage) -> None:
        """The locations of `tree` must be those of `plan`."""
        self.values_by_location = {
            get_location(node): constant.value
            for node in find_nodes(tree, "CONSTANT", "FUNCTION")
            # Arithmetic on several constants rounds in a DOUBLE, whose digits are then not the exact value's.
            if len(find_nodes(node, "CONSTANT")) == 1 and (constant := evaluate_constant(node))
        }
        self._cast_locations = set(map(get_location, find_nodes(tree, "CAST")))
        self._lineage = lineage
        # Within a recursive term, `lineage` has only the values of the first iteration.
        self._is_recursive = bool(find_nodes(plan, "LOGICAL_RECURSIVE_CTE"))

    def find_scale(self, expression: Node) -> int | None:
        """Return the most decimal places of its values, or None unless each is such a constant."""
        sources = list_final_sources([expression], self._lineage)
        # DuckDB compares with the `min` or `max` of a subquery for ANY and ALL.
        extremes = [source for source in sources if get_function_name(source) in ("min", "max")]
        sources = [source for source in sources if source not in extremes]
        sources += list_final_sources([source["children"][0] for source in extremes], self._lineage)
        scales = [self._find_source_scale(source) for source in sources if not has_no_value(source)]
        return None if self._is_recursive or None in scales else max(filter(None, scales), default=0)

    def _find_source_scale(self, source: Node) -> int | None:
        if "expression_class" not in source or any(map(self._lineage.get_origins, walk_nodes(source))):
            return None
        while source["type"] == "OPERATOR_CAST" and get_location(source) not in self._cast_locations:
            source = source["children"][0]
        value = self.values_by_location.get(get_location(source))
        return count_decimal_places(value) if value is not None and _fits_double(value) else None


def _fits_double(value: Fraction) -> bool:
    if value and not Fraction(1, _MAX_MAGNITUDE) < abs(value) < _MAX_MAGNITUDE:
        return False
    return Fraction(f"{float(value):.{SIGNIFICANT_DIGITS - 1}e}") == value
