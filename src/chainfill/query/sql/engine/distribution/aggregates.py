"""How each aggregate is computed from partial results."""

from typing import NamedTuple

from chainfill.query.sql.engine.markers import is_bignum_call
from chainfill.query.sql.engine.syntax import Node, Parser, list_arguments

_SELF_MERGING = frozenset({"sum", "min", "max", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor"})
_ARGUMENT_OF_EXTREME = frozenset({"arg_min", "argmin", "min_by", "arg_max", "argmax", "max_by"})
_STATISTICS = frozenset(
    {
        "stddev",
        "stddev_samp",
        "stddev_pop",
        "variance",
        "var_samp",
        "var_pop",
        "corr",
        "covar_samp",
        "covar_pop",
    }
)
"""All their arguments are DOUBLE, and DuckDB can export their state."""


class SplitAggregate(NamedTuple):
    partials: list[Node]
    """The aggregates that a fragment computes."""
    merge: Node
    """Reads them as the columns `get_partial_name(index)`."""
    combiners: list[Node]
    """Read them too, and give the partial aggregates of the union of their rows."""


def get_partial_name(index: int) -> str:
    return f"_chainfill_partial_{index}"


def split_aggregate(parser: Parser, call: Node, first_index: int) -> SplitAggregate | None:
    """Return None for a call that is not an aggregate with a rule here."""

    def vary_call(template: str, *operands: Node) -> Node:
        return parser.parse_expression(template, *operands) | {
            key: call[key] for key in ("filter", "order_bys")
        }

    name, arguments = call["function_name"].lower(), list_arguments(call)
    orders = call["order_bys"]["orders"]
    first, second = get_partial_name(first_index), get_partial_name(first_index + 1)
    partials = [call | {"alias": ""}]
    # In `amount.sum()`, the parser takes the first argument for a schema.
    if (
        call["distinct"]
        or call["export_state"]
        or call["schema"]
        or any(item["name"] for item in call["arguments"])
    ):
        return None
    if orders:
        if name not in ("first", "last"):
            return None
        partials += [vary_call(f"{name}($1)", _name_fields(parser, order["expression"])) for order in orders]
        # FILTER may leave a part no row, and its null sort keys must then not compete.
        has_row = parser.parse_expression(get_partial_name(first_index + len(partials)))
        partials.append(vary_call(f"{name}(true)"))
        merged_orders = [
            order | {"expression": parser.parse_expression(get_partial_name(index))}
            for index, order in enumerate(orders, first_index + 1)
        ]
        order_bys = call["order_bys"] | {"orders": merged_orders}
        calls = [f"{name}({get_partial_name(first_index + index)})" for index in range(len(partials))]
        ordered_calls = [
            parser.parse_expression(text) | {"order_bys": order_bys, "filter": has_row} for text in calls
        ]
        return SplitAggregate(partials, ordered_calls[0], ordered_calls)
    merge = None
    if name in _SELF_MERGING and len(arguments) == 1:
        combiners = [f"{name}({first})"]
    elif name in ("count", "count_star"):
        combiners = [f"coalesce(sum({first}), 0)::BIGINT"]
    elif name in ("count_if", "countif"):
        combiners = [f"sum({first})"]
    elif name in ("avg", "mean"):
        partials = [vary_call("sum($1)", *arguments), vary_call("count($1)", *arguments)]
        combiners = [f"sum({first})", f"sum({second})::BIGINT"]
        merge = f"sum({first})::DOUBLE / sum({second})"
    elif name in _ARGUMENT_OF_EXTREME and len(arguments) == 2:
        # These skip the rows whose first argument is null.
        operands = arguments[0], _name_fields(parser, arguments[1])
        partials.append(vary_call(f"{name}(CASE WHEN $1 IS NOT NULL THEN $2 END, $2)", *operands))
        combiners = [f"{name}({first}, {second})", f"{name}({second}, {second})"]
    elif name in _STATISTICS:
        partials[0]["export_state"] = True
        combiners = [f"combine_aggr(to_aggregate_state({first}, '{name}', {['DOUBLE'] * len(arguments)}))"]
        merge = f"finalize({combiners[0]})"
    else:
        return None
    return SplitAggregate(
        partials,
        parser.parse_expression(merge or combiners[0]),
        list(map(parser.parse_expression, combiners)),
    )


def _name_fields(parser: Parser, sort_key: Node) -> Node:
    """Return a tuple as a struct, which sorts alike. Arrow would change the type of a tuple."""
    if sort_key["class"] != "FUNCTION" or sort_key["function_name"].lower() != "row":
        return sort_key
    fields = [_name_fields(parser, field) for field in list_arguments(sort_key)]
    assignments = ", ".join(f"field_{number} := ${number}" for number in range(1, len(fields) + 1))
    return parser.parse_expression(f"struct_pack({assignments})", *fields)


def is_costly_call(node: Node) -> bool:
    return is_bignum_call(node) and node["function_name"].lower() != "bignum_abs"


def divide_wide_sum(parser: Parser, call: Node) -> Node:
    """Return an equal of the BIGNUM `sum` that adds the small values as HUGEINT, which is thrice as fast."""
    # 2**32 of them cannot overflow, and a fragment gets far fewer rows.
    small = f"TRY_CAST($1 AS HUGEINT) BETWEEN {-(2**94)} AND {2**94}"
    filters = f"FILTER ($2 AND {small})", f"FILTER ($2 AND ({small}) IS NOT true)"
    narrow, wide = f"(sum(TRY_CAST($1 AS HUGEINT)) {filters[0]})::BIGNUM", f"sum($1) {filters[1]}"
    operands = *list_arguments(call), call["filter"] or parser.parse_expression("true")
    return parser.parse_expression(f"coalesce({narrow} + {wide}, {narrow}, {wide})", *operands)


def ignores_duplicates(call: Node) -> bool:
    """Tell whether it is an aggregate whose value depends only on the set of its arguments."""
    name = call["function_name"].lower()
    is_unordered = name in _SELF_MERGING or name in ("count", "avg")
    return not call["schema"] and ((call["distinct"] and is_unordered) or name == "approx_count_distinct")
