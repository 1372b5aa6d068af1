"""Edits a query's syntax tree until its bound plan is exact, or refuses the query.

Types are known only in the plan. Its expressions are matched to those of the tree by their location.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator, Set
from decimal import Decimal
from itertools import product

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.arithmetic import may_hide_rounding, needs_early_rewrite, rewrite_arithmetic
from chainfill.query.sql.engine.hex_literals import TextFields, list_lowered_literals
from chainfill.query.sql.engine.markers import (
    TIMESTAMP_TYPES,
    ZONED_TYPES,
    add_markers,
    list_enclosing_markers,
    may_drop_offset,
    remove_markers,
    wrap_expressions,
)
from chainfill.query.sql.engine.offset_strings import find_offset_strings, list_constant_operations
from chainfill.query.sql.engine.pivots import (
    check_pivot_values,
    convert_hex_identifiers,
    format_entry_values,
    list_pivots,
)
from chainfill.query.sql.engine.plan_checks import (
    PlanFindings,
    check_plan,
    list_texts,
    list_time_locations,
)
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.rounded_fractions import check_fractions
from chainfill.query.sql.engine.syntax import (
    NO_JSON_FORM_MESSAGE,
    Location,
    Node,
    Parser,
    Statement,
    build_expression_key,
    copy_tree,
    find_literals,
    find_nodes,
    get_location,
    list_arguments,
    replace_node,
    walk_nodes,
)
from chainfill.query.sql.engine.text_comparisons import check_text_comparisons

MAX_PASSES = 50
"""One pass makes all independent edits, so this limits only how deeply they nest."""
_JOINED_OFFSET = r"regexp_replace({}, ' +([-+][\d:]+|Z) *$', '\1')"
"""Removes the space before an offset, which a cast to TIMESTAMPTZ does not accept."""
_UNREADABLE_PREFIX = "x"
"""No cast reads a time that starts with it, so DuckDB cannot fold the cast."""
_TIME_PARAMETER = "_time"
_DROPPED_OFFSET_MESSAGE = "An implicit cast may drop the UTC offset of a string. Cast it to TIMESTAMPTZ."

Edit = tuple[Node, Node]
"""An expression of the syntax tree, and the fields to set in it."""


def make_exact(parser: Parser, statement: Statement, text_fields: TextFields) -> bool:
    """Make constants and arithmetic exact, and return whether any was not. Raises `InvalidRequestError`."""
    original_text, has_changed = statement.text, _convert_cast_times(parser, statement.tree)
    has_changed |= convert_hex_identifiers(parser, statement.tree)
    has_changed |= _cast_bit_strings(parser, statement.tree)
    # DuckDB evaluates these while it binds the query, so the plan does not show their casts.
    pivots = list_pivots(statement.tree)
    entries = [pivot["entries"] for pivot in pivots]
    has_changed |= _add_zoned_casts(parser, entries, allows_lambda=False)
    has_changed |= _add_zoned_casts(parser, [find_nodes(statement.tree, "TABLE_FUNCTION"), pivots])
    utc_times = _convert_times_to_utc(parser, statement.tree)
    has_changed |= _cast_large_integers(parser, statement.tree)
    if needs_early_rewrite(statement.tree):
        has_changed |= rewrite_arithmetic(parser, statement.tree)
    marks_bits = False  # Only if the plan needs it, since a marked cast can't be a constant argument.
    for _ in range(MAX_PASSES):
        has_changed |= _cast_large_integers(parser, statement.tree)
        if (
            add_markers(parser, statement.tree, marks_times=bool(utc_times), marks_bits=marks_bits)
            or has_changed
        ):
            statement.mark_edited()
        statement.update_locations()
        tree = statement.tree
        try:
            plan = parser.bind_query(statement.text)
        except InvalidRequestError as error:
            remove_markers(tree)
            if str(error) == NO_JSON_FORM_MESSAGE and not marks_bits:
                marks_bits = True
                statement.mark_edited()
                continue
            if not may_bind_when_exact(error):
                raise
            if not (has_changed := rewrite_arithmetic(parser, tree, must_bind=True)):
                raise
            continue
        findings = check_plan(plan, lineage := PlanLineage(plan))
        check_fractions(tree, plan, lineage, findings)
        if _has_unconverted_time(tree, findings, utc_times):
            remove_markers(tree)
            # The next pass checks the skipped casts again.
            skipped_ids = _list_time_cast_ids(tree, plan)
            if not (
                _add_zoned_casts(parser, tree, skipped_ids=skipped_ids) or _add_zoned_casts(parser, tree)
            ):
                raise InvalidRequestError(
                    "A conversion to TIMESTAMP would drop the offset of a computed string. Use TIMESTAMPTZ."
                )
            has_changed = True
            continue
        use_counts = Counter(
            get_location(node)
            for node in walk_nodes(plan)
            if "expression_class" in node and node["type"] != "OPERATOR_CAST"
        )
        edits = [*_edit_numbers(tree, findings), *_edit_times(tree, findings, utc_times, use_counts)]
        edits += [
            (node, {"literal": node["literal"] | {"text": node["literal"]["text"].lower()}})
            for node in list_lowered_literals(tree, plan, lineage, text_fields)
        ]
        for node, fields in [*edits, *_edit_copies(tree, edits, use_counts)]:
            node.update(fields)
        if not edits and not findings.errors:
            check_text_comparisons(tree, plan, lineage)
            _check_folded_comparisons(parser, tree)
            _check_folded_times(parser, copy_tree(tree), utc_times)
        remove_markers(tree)
        is_suspect = findings.errors or (findings.rounds_integers and may_hide_rounding(tree))
        if not edits and not (is_suspect and rewrite_arithmetic(parser, tree)):
            if findings.errors:
                raise InvalidRequestError(findings.errors[-1])
            check_pivot_values(parser, tree)
            statement.plan = plan
            statement.mark_edited(None if has_changed else original_text)
            return has_changed
        has_changed = True
    raise InvalidRequestError("The query cannot be made exact. Nest fewer subqueries with arithmetic.")


def is_mix_with_decimal(error: Exception) -> bool:
    """DuckDB has no common type for BIGNUM and DECIMAL, so their comparison binds only once it is exact."""
    summary = str(error).partition("\n")[0]
    return "BIGNUM" in summary and "DECIMAL" in summary


def may_bind_when_exact(error: Exception) -> bool:
    """DuckDB also converts no element of a list, such as a wide integer that was sent as a string."""
    message = str(error).partition("\n\nLINE ")[0]
    is_mismatch = "Cannot deduce template type" in message or "Cannot compare values" in message
    return is_mix_with_decimal(error) or (is_mismatch and ("BIGNUM" in message or "DOUBLE" in message))


def _cast_large_integers(parser: Parser, tree: Node) -> bool:
    """Replace each integer constant of over 128 bits by a cast of its digits. Return whether there is one."""
    has_changed = False
    for constant in find_literals(tree, "INTEGER"):
        if not -(2**127) <= (value := Decimal(constant["literal"]["text"])) < 2**128:
            digits = constant | {"literal": {"kind": "STRING", "text": f"{value:f}"}}
            replace_node(constant, parser.parse_expression("$1::BIGNUM", digits))
            has_changed = True
    return has_changed


def _cast_bit_strings(parser: Parser, tree: Node) -> bool:
    """Replace B'101' by a cast, since a plan with it has no JSON form. Return whether there is one."""
    for constant in (constants := find_literals(tree, "BIT")):
        digits = constant | {"literal": constant["literal"] | {"kind": "STRING"}}
        replace_node(constant, parser.parse_expression("$1::BIT", digits))
    return bool(constants)


def _convert_times_to_utc(parser: Parser, tree: Node) -> dict[str, str]:
    """Return the time in UTC by string constant, for those that are a time with another offset.

    It is empty for an unknown time zone. A cast to TIMESTAMP ignores whatever follows a space.
    """
    texts = list({constant["literal"]["text"] for constant in find_literals(tree, "STRING")})
    # TIMESTAMP_NS keeps every digit, but has only the years 1677 to 2262.
    zoned_text, units = _JOINED_OFFSET.format("text"), ("_NS", "")
    utc_forms = ", ".join(f"TRY({zoned_text}::TIMESTAMPTZ{unit}::TIMESTAMP{unit})::VARCHAR" for unit in units)
    local_forms = ", ".join(f"TRY(text::TIMESTAMP{unit})::VARCHAR" for unit in units)
    expression = f"[[coalesce({utc_forms}), coalesce({local_forms})] FOR text IN $1]"
    times = parser.evaluate_expression(expression, texts) if texts else []
    return {text: utc or "" for text, (utc, local) in zip(texts, times, strict=True) if utc != local}


def _get_utc_time(utc_times: dict[str, str], text: str) -> str:
    """Raises `InvalidRequestError` if `text` has an unknown time zone."""
    if not utc_times[text]:
        raise InvalidRequestError(f"{text!r} has an unknown time zone. Use an offset, such as +02:00.")
    return utc_times[text]


def _convert_cast_times(parser: Parser, tree: Node) -> bool:
    """Convert the constants that are cast to TIMESTAMP directly. Return whether any has changed."""
    constants = [
        cast["child"]
        for cast in find_nodes(tree, "CAST")
        if cast["child"]["class"] == "CONSTANT"
        and (cast.get("type_expr") or {}).get("type_name", "").lower() in TIMESTAMP_TYPES
    ]
    utc_times = _convert_times_to_utc(parser, {"constants": constants})
    for literal in (constant["literal"] for constant in constants):
        if literal["text"] in utc_times:
            literal["text"] = _get_utc_time(utc_times, literal["text"])
    return bool(utc_times)


def _has_unconverted_time(tree: Node, findings: PlanFindings, utc_times: dict[str, str]) -> bool:
    """Tell whether the plan parses a TIMESTAMP that may have an offset which `_edit_times` cannot remove."""
    constants = find_literals(tree, "STRING")
    literals = {(get_location(constant), constant["literal"]["text"]) for constant in constants}
    utc_texts = {text for _, text in literals} - utc_times.keys()
    return findings.has_computed_time or any(
        text not in utc_texts and (get_location(node), text) not in literals
        for node in findings.time_constants
        for text in list_texts(node)
    )


def _check_folded_times(parser: Parser, tree: Node, utc_times: dict[str, str]) -> None:
    """Raise `InvalidRequestError` if DuckDB drops the offset of a string while it binds the query.

    The plan then lacks the conversion, so the query is bound again with no such string folded. Edits `tree`.
    """
    for pivot in (pivots := list_pivots(tree)):
        # The values must stay constant, so copies of them are checked.
        columns = pivot["pivot_expressions"]
        rows = (format_entry_values(parser, entry, len(columns)) for entry in pivot["entries"])
        template = f"row($1, {', '.join(map(', '.join, rows))})"
        replace_node(columns[0], parser.parse_expression(template, columns[0]))
    skipped_ids = set(map(id, walk_nodes([pivot["entries"] for pivot in pivots])))
    operands_of_casts = (cast["child"] for cast in find_nodes(tree, "CAST"))
    skipped_ids.update(id(node) for node in operands_of_casts if node["class"] == "CONSTANT")
    strings = [node for node in find_offset_strings(parser, tree) if id(node) not in skipped_ids]
    constants = [
        constant
        for constant in find_literals(tree, "STRING")
        if constant["literal"]["text"] in utc_times and id(constant) not in skipped_ids
    ]
    # A marker would make a constant a VARCHAR, which has fewer implicit casts.
    for constant in constants:
        constant["literal"]["text"] = _UNREADABLE_PREFIX + constant["literal"]["text"]
    # A lambda may compute any string. A call that binds alone gets no marker, since it may have to be folded.
    skipped_ids.update(map(id, walk_nodes([star["expr"] for star in find_nodes(tree, "STAR")])))
    calls = [call for call in find_nodes(tree, "FUNCTION") if id(call) not in skipped_ids]
    for call in _check_expressions(parser, list(filter(_list_lambda_bodies, calls)), utc_times):
        strings += _list_lambda_bodies(call)
    if not strings and not constants:
        return
    markers = [(node, "_unfolded") for node in strings]
    wrap_expressions(parser, markers + list_enclosing_markers(tree, strings + constants))
    if not _check_conversions(parser, parser.format_query(tree), utc_times):
        raise InvalidRequestError(_DROPPED_OFFSET_MESSAGE)


def _list_lambda_bodies(call: Node) -> list[Node]:
    """Return those among the arguments of `call`, except that of `_format_zoned_conversion`."""
    lambdas = (argument for argument in list_arguments(call) if argument["class"] == "LAMBDA")
    return [node["expr"] for node in lambdas if node["lhs"].get("column_names") != [_TIME_PARAMETER]]


def _check_folded_comparisons(parser: Parser, tree: Node) -> None:
    """Apply `check_text_comparisons` to the comparisons of constants, which the query's plan may lack."""
    comparisons = [
        node
        for node in list_constant_operations(tree)[1]
        if node["type"].startswith(("COMPARE_", "CASE")) or node.get("function_name", "").lower() == "nullif"
    ]
    _check_expressions(parser, comparisons, utc_times=None)


def _check_expressions(
    parser: Parser, expressions: list[Node], utc_times: dict[str, str] | None
) -> list[Node]:
    """Apply `_check_conversions` to each of `expressions` alone, and return those that do not bind."""
    if not expressions:
        return []
    select_list = [expression | {"alias": ""} for expression in expressions]
    query = parser.format_select(parser.parse_select("SELECT 1") | {"select_list": select_list})
    if _check_conversions(parser, query, utc_times):
        return []
    if (middle := len(expressions) // 2) == 0:
        return expressions
    halves = expressions[:middle], expressions[middle:]
    return [node for half in halves for node in _check_expressions(parser, half, utc_times)]


def _check_conversions(parser: Parser, query: str, utc_times: dict[str, str] | None) -> bool:
    """Return whether `query` binds.

    Raises `InvalidRequestError` for a comparison as text and, unless `utc_times` is None, a dropped offset.
    """
    try:
        plan = parser.bind_query(query)
    except InvalidRequestError:
        return False
    check_text_comparisons(parser.parse_query(query), plan, lineage := PlanLineage(plan))
    if utc_times is not None:
        findings = check_plan(plan, lineage)
        texts = {text.removeprefix(_UNREADABLE_PREFIX) for text in list_texts(findings.time_constants)}
        if findings.has_computed_time or not texts.isdisjoint(utc_times):
            raise InvalidRequestError(_DROPPED_OFFSET_MESSAGE)
    return True


def _list_time_cast_ids(tree: Node, plan: Node) -> set[int]:
    """Return the ids of the casts whose operand is a date or a time in `plan`, so has no offset to drop.

    Equal operands are treated alike, since GROUP BY needs equal expressions and the plan shows only one.
    """
    time_locations, other_locations = list_time_locations(plan)
    casts_by_key: defaultdict[str, list[Node]] = defaultdict(list)
    for cast in filter(may_drop_offset, find_nodes(tree, "CAST")):
        casts_by_key[json.dumps(build_expression_key(cast["child"])).lower()].append(cast)
    cast_ids: set[int] = set()
    for casts in casts_by_key.values():
        locations = set(map(get_location, casts))
        if locations & time_locations and not locations & other_locations:
            cast_ids.update(map(id, casts))
    return cast_ids


def _add_zoned_casts(
    parser: Parser, tree: object, allows_lambda: bool = True, skipped_ids: Set[int] = frozenset()
) -> bool:
    """Cast to TIMESTAMPTZ first, which applies an offset. Return whether any cast did not do so."""
    casts = [
        cast for cast in find_nodes(tree, "CAST") if may_drop_offset(cast) and id(cast) not in skipped_ids
    ]
    # An entry of UNPIVOT must have exactly one column reference, and a lambda's parameter counts as one.
    unpivot_ids = set(map(id, find_nodes(list_pivots(tree, is_unpivot=True), "CAST")))
    for cast in {id(cast): cast for cast in reversed(casts)}.values():
        zoned_type = copy_tree(cast["type_expr"])
        for node in find_nodes(zoned_type, "TYPE"):
            if (name := node["type_name"].lower()) in TIMESTAMP_TYPES:
                name = "TIMESTAMPTZ_NS" if name == "timestamp_ns" else "TIMESTAMPTZ"
                node |= {"type_name": name, "qualified_name": {"path": [name]}, "children": []}
        child = cast["child"]
        if zoned_type["type_name"].lower() in ZONED_TYPES:
            if id(cast) in unpivot_ids:
                template = f"{_format_macro_name(zoned_type['type_name'], cast['try_cast'])}($1)"
            else:
                template = _format_zoned_conversion(zoned_type["type_name"], cast["try_cast"], allows_lambda)
            child = copy_tree(parser.parse_expression(template, child))
        # Within a list or a struct, TRY_CAST would give null for a valid time with a space before its offset.
        cast["child"] = cast | {"alias": "", "type_expr": zoned_type, "child": child, "try_cast": False}
    return bool(casts)


def build_conversion_macros() -> dict[str, str]:
    """Return by name the bodies of the macros that convert `value` to a time with a time zone."""
    templates = {
        _format_macro_name(*options): _format_zoned_conversion(*options, allows_lambda=False)
        for options in product(("TIMESTAMPTZ", "TIMESTAMPTZ_NS"), (False, True))
    }
    return {name: template.replace("$1", "value") for name, template in templates.items()}


def _format_macro_name(type_name: str, is_try_cast: bool) -> str:
    return f"_{'try_cast' if is_try_cast else 'cast'}_to_{type_name.lower()}"


def _format_zoned_conversion(type_name: str, is_try_cast: bool, allows_lambda: bool) -> str:
    """Return an expression that converts $1, of any type. With a lambda, it evaluates $1 only once."""
    value = _TIME_PARAMETER if allows_lambda else "$1"
    text = _JOINED_OFFSET.format(f"""trim({value}::VARCHAR, if(typeof({value}) = 'JSON', '"', ''))""")
    attempts = [f"TRY_CAST({value} AS {type_name})", f"TRY_CAST({text} AS {type_name})"]
    if not is_try_cast:
        attempts.append(f"CAST({value} AS {type_name})")
    conversion = f"coalesce({', '.join(attempts)})"
    return f"list_transform([$1], lambda {value}: {conversion})[1]" if allows_lambda else conversion


def _edit_numbers(tree: Node, findings: PlanFindings) -> Iterator[Edit]:
    locations = set(map(get_location, findings.integer_constants))
    for constant in find_literals(tree, "NUMERIC"):
        if get_location(constant) in locations:
            value = Decimal(constant["literal"]["text"])
            if value == value.to_integral_value() and abs(float(value)) != float("inf"):
                yield constant, {"literal": {"kind": "INTEGER", "text": f"{value:.0f}"}}


def _edit_times(
    tree: Node, findings: PlanFindings, utc_times: dict[str, str], use_counts: Counter[Location]
) -> Iterator[Edit]:
    time_use_counts = Counter(map(get_location, findings.time_constants))
    text_locations = set(map(get_location, findings.text_constants))
    for constant in find_literals(tree, "STRING"):
        location, text = get_location(constant), constant["literal"]["text"]
        if text in utc_times and time_use_counts[location]:
            if time_use_counts[location] < use_counts[location] or location in text_locations:
                raise InvalidRequestError(f"{text!r} is used as a time and as text. Cast it to TIMESTAMPTZ.")
            yield constant, {"literal": {"kind": "STRING", "text": _get_utc_time(utc_times, text)}}


def _edit_copies(tree: Node, edits: list[Edit], use_counts: Counter[Location]) -> Iterator[Edit]:
    """Repeat the edits of each expression that DuckDB binds once for several copies, as in GROUP BY."""
    fields_by_id = {id(node): fields for node, fields in edits}
    for select in find_nodes(tree, "SELECT_NODE"):
        clauses = [select[name] for name in ("select_list", "having", "qualify", "modifiers")]
        for original in (*select["group_expressions"], *select["select_list"]):
            if not any(id(node) in fields_by_id for node in walk_nodes(original)):
                continue
            key = build_expression_key(original)
            for copy in find_nodes(clauses, original["class"]):
                if build_expression_key(copy) == key:
                    for node, copied_node in zip(walk_nodes(original), walk_nodes(copy), strict=True):
                        if id(node) in fields_by_id and not use_counts[get_location(copied_node)]:
                            yield copied_node, fields_by_id[id(node)]
