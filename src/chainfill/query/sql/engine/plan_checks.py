"""Finds the expressions of a bound plan that would give an inexact or wrong value. No I/O.

DuckDB converts a BIGNUM to DOUBLE without notice wherever it meets a DOUBLE or a function with no BIGNUM
form, and functions that accept any type may treat it as an opaque value. So a BIGNUM may reach only the
functions and casts listed here, each of which the tests compare with Python's integers.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field

from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Location, Node, get_location, walk_nodes

_EXACT_FUNCTION = re.compile(
    r"[-+]|add|subtract|least|greatest|typeof|hash|concat|\|\||row|struct_(pack|extract|extract_at)"
    r"|sum|min|max|count|first|last|any_value|arbitrary|arg_?(min|max)\w*|(min|max)_by|list|array_agg|mode"
    r"|quantile|quantile_disc|approx_count_distinct|entropy|lag|lead|(first|last|nth)_value"
    r"|len|length|array_length|contains|flatten|unpivot_list|to_json|json_(array|object)"
    r"|map|map_(keys|values|entries|contains|extract|extract_value)|cardinality"
    r"|(list|array)_(value|extract|slice|concat|contains|has|position|sort|reverse_sort|distinct|unique)"
    r"|(list|array)_(filter|transform|apply|aggr|aggregate|zip|has_any|has_all)"
    r"|(list|array)_(element|cat|indexof|select|where|resize|intersect|grade_up|reduce)"
    r"|struct_insert|map_from_entries|element_at|hex|to_hex|bin|to_binary|_exact_\w+"
)
_FLOATING_POINT_FUNCTION = re.compile(
    r"/|\*\*|\^|pow(er)?|sqrt|cbrt|exp|ln|log\d*|sign|bar|f?avg|mean|product|corr|sem|mad|skewness"
    r"|(stddev|var|covar|regr|kurtosis)\w*|quantile_cont|approx_quantile|to_(timestamp|seconds|milliseconds)"
)
_FRACTION = re.compile(r"\.\d*[1-9]")
_FRACTION_TYPES = frozenset({"DOUBLE", "FLOAT", "DECIMAL"})
_TIMESTAMP_TYPES = frozenset({"TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"})
_PARSED_TYPES = frozenset({"VARCHAR", "ENUM", "VARIANT"})
_JSON_CONVERSION = re.compile(r"(from_json|json_transform)(_strict)?")
_WIDE_INTEGER_TYPES = frozenset({"BIGINT", "UBIGINT", "HUGEINT", "UHUGEINT"})
INTEGER_TYPES = _WIDE_INTEGER_TYPES | {"TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT", "UINTEGER"}
_CASTABLE_TYPES = INTEGER_TYPES | {"BIGNUM", "VARCHAR", "NULL"}


@dataclass
class PlanFindings:
    """The bound expressions to replace. A replacement changes types, so it may remove any of the errors."""

    integer_constants: list[Node] = field(default_factory=list)
    """Constants such as 1e18, where an integer would be exact."""
    time_constants: list[Node] = field(default_factory=list)
    """Strings that are cast to TIMESTAMP, which drops a UTC offset."""
    text_constants: list[Node] = field(default_factory=list)
    """Those of `time_constants` that reach their cast through a column which is also used as text."""
    has_computed_time: bool = False
    """Whether a TIMESTAMP is parsed from anything but one of `time_constants`."""
    rounds_integers: bool = False
    """Whether a wide integer becomes a DOUBLE without a cast."""
    errors: list[str] = field(default_factory=list)


def check_plan(plan: Node, lineage: PlanLineage) -> PlanFindings:
    findings = PlanFindings()
    for node in walk_nodes(plan):
        if _is_cast(node):
            _check_cast(node, lineage, findings)
        elif node.get("type") == "VALUE_CONSTANT":
            # DuckDB has folded the cast of a function's argument.
            if get_type(node)["id"] in _TIMESTAMP_TYPES:
                findings.time_constants.append(node)
        elif operands := list_operands(node):
            _check_operation(node, operands, findings)
    if findings.time_constants:
        findings.text_constants += list_constants(_list_text_references(plan, lineage), lineage)
    return findings


def _list_text_references(plan: Node, lineage: PlanLineage) -> list[Node]:
    """Return the references that are a result, or an operand of anything but a cast to TIMESTAMP."""
    operands = list(lineage.results)
    for items in lineage.operand_lists:
        # DuckDB joins a correlated subquery on copies of the outer columns.
        if len({frozenset(map(id, list_constants([item], lineage))) for item in items}) > 1:
            operands += items
    for node in walk_nodes(plan):
        is_time_cast = _is_cast(node) and _has_timestamp(node)
        if "expression_class" in node and not (is_time_cast or _passes_operands(node)):
            operands += list_operands(node)
    return [node for node in _list_leaves(operands) if lineage.get_origins(node)]


def _check_cast(cast: Node, lineage: PlanLineage, findings: PlanFindings) -> None:
    for source, target in _pair_types(get_type(cast["children"][0]), get_type(cast)):
        if source in _PARSED_TYPES and target in _TIMESTAMP_TYPES:
            if source == "VARCHAR" and _has_only_time_constants(cast, lineage):
                findings.time_constants += list_constants(cast["children"], lineage)
            else:
                findings.has_computed_time = True
        if (source, target) == ("VARCHAR", "BIGNUM"):
            texts = list_texts(list_constants(cast["children"], lineage))
            findings.errors += (
                f"The cast of {text[:80]!r} would round it to a BIGNUM. Write an integer, or a::DOUBLE."
                for text in filter(_FRACTION.search, texts)
            )
        if source in _FRACTION_TYPES and target in (*_WIDE_INTEGER_TYPES, "BIGNUM"):
            findings.integer_constants += _list_integer_candidates(cast["children"])
        if (source, target) == ("DOUBLE", "BIGNUM"):
            findings.errors.append(
                "The value is computed as a DOUBLE, which would round it before it becomes a BIGNUM. "
                "Use integers and decimals, and a // b in place of a / b."
            )
        elif "BIGNUM" in (source, target) and target != "DOUBLE" and not {source, target} <= _CASTABLE_TYPES:
            findings.errors.append(f"There is no cast from {source} to {target}. Cast to VARCHAR first.")


def _check_operation(node: Node, operands: list[Node], findings: PlanFindings) -> None:
    name = get_function_name(node)
    if _JSON_CONVERSION.fullmatch(name) and _has_timestamp(node):
        findings.has_computed_time = True
    if name and any(map(_has_bignum, _list_arguments(node))) and not _is_exact_call(node):
        findings.errors.append(f"`{name}` is not available for a BIGNUM. Write a::DOUBLE or a::VARCHAR.")
    # DuckDB converts the first element to the type of the lambda's result, without a cast in the plan.
    is_reduction = name.endswith("_reduce") and get_type(node)["id"] == "DOUBLE"
    if is_reduction and _has_bignum(node["children"][0]):
        findings.errors.append(
            f"`{name}` would round a BIGNUM to a DOUBLE. Use bignum_multiply(a, b), or cast to DOUBLE[]."
        )
    rounded_types = {
        source
        for cast in filter(_is_cast, operands)
        for source, target in _pair_types(get_type(cast["children"][0]), get_type(cast))
        if target == "DOUBLE"
    }
    constants = [item for item in _list_integer_candidates(operands) if get_type(item)["id"] == "DOUBLE"]
    # A DOUBLE has 53 bits, so 64-bit and 128-bit integers round too.
    if str(node.get("type")).startswith("COMPARE_") and rounded_types & _WIDE_INTEGER_TYPES:
        findings.integer_constants += constants
        findings.rounds_integers = True
    findings.rounds_integers |= "BIGNUM" in rounded_types
    if "BIGNUM" not in rounded_types or _FLOATING_POINT_FUNCTION.fullmatch(name):
        return
    findings.integer_constants += constants
    if name not in ("+", "-", "*") or not any(map(_is_fraction, operands)):
        findings.errors.append(
            f"{f'`{name}`' if name else 'The query'} would round a BIGNUM to a DOUBLE. For the exact result "
            "use integer operands, and a // b in place of a / b. To round, write a::DOUBLE."
        )


def _pair_types(source: Node, target: Node) -> Iterator[tuple[str, str]]:
    """Yield the ids of each value's type before and after a cast, within lists and structs too."""
    if not (children := pair_child_types(source, target)):
        yield from ((old, new) for old in list_leaf_types(source) for new in list_leaf_types(target))
    for _, source_child, target_child in children:
        yield from _pair_types(source_child, target_child)


def pair_child_types(source: Node, target: Node) -> list[tuple[str | int, Node, Node]]:
    """Return the key of each child of `target`, and its type before and after a cast."""
    source_children, target_children = get_child_types(source), get_child_types(target)
    if names := source_children.keys() & target_children.keys():
        return [(name, source_children[name], target_children[name]) for name in names]
    return list(zip(target_children, source_children.values(), target_children.values(), strict=False))


def get_child_types(type_: Node) -> dict[str | int, Node]:
    info = type_["type_info"] or {}
    if "child_type" in info:
        return {0: info["child_type"]}
    fields = enumerate(info.get("child_types", ()))
    return {entry["first"].lower() or index: entry["second"] for index, entry in fields}


def list_leaf_types(type_: Node) -> list[str]:
    children = get_child_types(type_).values()
    return [leaf for child in children for leaf in list_leaf_types(child)] or [type_["id"]]


def list_operands(node: Node) -> list[Node]:
    """Return the expressions that an expression, a join condition or a plan operator evaluates directly."""
    values = [*node.values(), *(check["then_expr"] for check in node.get("case_checks", ()))]
    operands = []
    while values:
        value = values.pop()
        if isinstance(value, list):
            values += value
        elif isinstance(value, dict) and "expression_class" in value:
            operands.append(value)
    return operands


def _list_arguments(call: Node) -> list[Node]:
    return [child for child in call["children"] if "expression_class" in child]


def list_constants(operands: list[Node], lineage: PlanLineage | None = None) -> list[Node]:
    """Return the constants whose values reach the consumer of `operands` unchanged, or negated.

    With `lineage`, also those that reach it through a column.
    """
    return [leaf for leaf in _list_sources(operands, lineage) if leaf["type"] == "VALUE_CONSTANT"]


def list_cast_texts(operand: Node) -> list[str]:
    """Return the strings that DuckDB casts to the type of the other constants of `operand`."""
    casts = filter(_is_cast, _list_leaves([operand]))
    return list_texts(list_constants([cast["children"][0] for cast in casts]))


def _list_integer_candidates(operands: list[Node]) -> list[Node]:
    """As an integer, the `1e3` of `coalesce('1.5', 1e3)` would round the string."""
    return list_constants(
        [item for item in operands if not any(map(_FRACTION.search, list_cast_texts(item)))]
    )


def list_final_sources(operands: list[Node], lineage: PlanLineage) -> list[Node]:
    """Return the expressions that compute the values which reach `operands` unchanged, or negated."""
    return [leaf for leaf in _list_sources(operands, lineage) if not lineage.get_origins(leaf)]


def list_constant_texts(operands: list[Node], lineage: PlanLineage) -> list[str]:
    """Return all strings that `operands` can have, or none unless only constants reach them."""
    sources = list_final_sources(operands, lineage)
    return list_texts(sources) if all(leaf["type"] == "VALUE_CONSTANT" for leaf in sources) else []


def _list_sources(operands: list[Node], lineage: PlanLineage | None) -> list[Node]:
    leaves: dict[int, Node] = {}
    while operands:
        new_leaves = {id(leaf): leaf for leaf in _list_leaves(operands) if id(leaf) not in leaves}
        leaves |= new_leaves
        operands = [item for leaf in new_leaves.values() if lineage for item in lineage.get_origins(leaf)]
    return list(leaves.values())


def _has_only_time_constants(cast: Node, lineage: PlanLineage) -> bool:
    """Tell whether each string that `cast` parses is a whole constant, and not a part of one."""
    source, target = get_type(cast["children"][0]), get_type(cast)
    if _get_depth(source) != _get_depth(target) or (source["type_info"] or {}).get("alias") == "JSON":
        return False
    leaves = list_final_sources(cast["children"], lineage)
    return all(leaf["type"] == "VALUE_CONSTANT" or has_no_value(leaf) for leaf in leaves)


def has_no_value(node: Node) -> bool:
    """A scalar subquery calls `error` if it has several rows."""
    is_null = _is_cast(node) and get_type(node["children"][0])["id"] == "NULL"
    return is_null or get_function_name(node) == "error"


def _get_depth(type_: Node) -> int:
    return max((1 + _get_depth(child) for child in get_child_types(type_).values()), default=0)


def list_value_operands(node: Node, lineage: PlanLineage) -> list[Node]:
    """Return what an expression computes its value from, without conditions, sort keys and partitions."""
    return [
        *lineage.get_origins(node),
        *node.get("children", ()),
        *(check["then_expr"] for check in node.get("case_checks", ())),
        *filter(None, map(node.get, ("child", "else_expr", "input", "lower", "upper"))),
    ]


def list_time_locations(plan: Node) -> tuple[set[Location], set[Location]]:
    """Return the locations of the casts from a date or a timestamp, and those of the other casts.

    DuckDB omits a cast to the same type. Its location is then that of the CASE which marks its operand.
    """
    time_locations: set[Location] = set()
    other_locations: set[Location] = set()
    for node in walk_nodes(plan):
        if _is_cast(node) or node.get("type") == "CASE_EXPR":
            operand = node["children"][0] if _is_cast(node) else node
            is_time = get_type(operand)["id"] in (*_TIMESTAMP_TYPES, "DATE", "TIMESTAMP WITH TIME ZONE")
            (time_locations if is_time else other_locations).add(get_location(node))
    return time_locations, other_locations


def list_texts(tree: object) -> list[str]:
    """Return the strings of the constants in a part of a plan."""
    return [node["value"] for node in walk_nodes(tree) if isinstance(node.get("value"), str)]


def _list_leaves(operands: list[Node]) -> Iterator[Node]:
    for operand in operands:
        yield from _list_leaves(list_operands(operand)) if _passes_operands(operand) else [operand]


def _passes_operands(node: Node) -> bool:
    name, children = get_function_name(node), node.get("children", [])
    return (
        node["type"] in ("CASE_EXPR", "OPERATOR_COALESCE", "BOUND_UNNEST")
        or name in ("list_value", "row", "struct_pack", "first")
        or (_is_cast(node) and get_type(node) == get_type(children[0]))
        or (name == "-" and len(children) == 1)
    )


def matches_fields_by_name(node: Node) -> bool:
    """Tell whether an expression converts to or from text or JSON, which has the names of the fields."""
    if not (_is_cast(node) or _JSON_CONVERSION.fullmatch(get_function_name(node))):
        return False
    source, target = get_type(node["children"][0]), get_type(node)
    is_positional = any(item.get("id") == "TUPLE" for item in walk_nodes(target))
    return "VARCHAR" in (source["id"], target["id"]) and not is_positional


def _is_exact_call(call: Node) -> bool:
    name = get_function_name(call)
    # With bins, `histogram` drops the values above the last one, since BIGNUM has no maximum.
    return len(call["arguments"]) == 1 if name == "histogram" else bool(_EXACT_FUNCTION.fullmatch(name))


def _is_cast(node: Node) -> bool:
    return node.get("type") == "OPERATOR_CAST"


def _has_bignum(expression: Node) -> bool:
    return "BIGNUM" in list_leaf_types(get_type(expression))


def _has_timestamp(expression: Node) -> bool:
    return not _TIMESTAMP_TYPES.isdisjoint(list_leaf_types(get_type(expression)))


def has_text(expression: Node) -> bool:
    return "return_type" in expression and "VARCHAR" in list_leaf_types(expression["return_type"])


def _is_fraction(operand: Node) -> bool:
    type_ = get_type(operand["children"][0] if _is_cast(operand) else operand)
    return bool(type_["type_info"]["scale"]) if type_["id"] == "DECIMAL" else type_["id"] in _FRACTION_TYPES


def get_function_name(node: Node) -> str:
    """Return "" for comparisons and the other parts of SQL's syntax."""
    kind = str(node.get("type"))
    if "qname" in node and not kind.startswith("COMPARE_"):
        return str(node["qname"]["path"][-1])
    return kind.removeprefix("WINDOW_").lower() if kind.startswith("WINDOW_") else ""


def get_type(expression: Node) -> Node:
    if expression["type"].startswith("CONJUNCTION_"):
        return {"id": "BOOLEAN", "type_info": None}
    return expression.get("return_type") or dict(expression["value"]["type"])
