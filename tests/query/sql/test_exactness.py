import json
from contextlib import closing, suppress

import duckdb
import pytest

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import Parser
from tests.query.sql.local_engine import LocalEngine

LOCAL_TIME = "'2024-05-01 00:30:00+02:00'"


@pytest.fixture(scope="module")
def evaluate_expression():
    """`a` is 10**18 + 1, which equals 1e18 as a DOUBLE."""

    def select_expression(expression, clause=""):
        query = f"SELECT {expression} FROM (SELECT '1000000000000000001'::BIGNUM AS a) {clause}"
        return json.loads(engine.run_query(query).rows)[0][0]

    with closing(LocalEngine()) as engine:
        yield select_expression


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("a - 1e18", "1"),
        ("a > '1000000000000000000' AND a > '-2.00' AND split_part('7.5', '.', 1)::BIGNUM = 7", True),
        ("a IN [1e18]", False),
        ("(a, 1) = (1e18, 1)", False),
        ("list_contains([a], 1e18)", False),
        ("greatest(a, 1e18)", str(10**18 + 1)),
        ("CASE WHEN a > 0 THEN a ELSE 1e18 END", str(10**18 + 1)),
        ("CAST(-1e30 AS BIGNUM)", str(-(10**30))),
        ("bignum_remainder(a, 1e18)", "1"),
        ("bignum_multiply(a, 1e30)", str(10**48 + 10**30)),
        ("'abs(a) a > 1e18 ' || (abs(a) > 1e18)", "abs(a) a > 1e18 true"),
        ("(SELECT sum(b) FROM (SELECT abs(a) AS b UNION ALL SELECT a))", str(2 * 10**18 + 2)),
        ("abs(a) > a - 1", True),
        ("a::UBIGINT = 1e18", False),
        ("a::BIGINT IN (1e17, 1e18)", False),
        ("sum(a::BIGINT) BETWEEN 1e17 AND 1e18", False),
        ("a::BIGINT < 1e50 AND a::BIGINT > 1.5e0", True),
        (f"1{'_000' * 15}_001::BIGNUM", str(10**48 + 1)),
        ("TIMESTAMP '2024-05-01 10:00:00' = '2024-05-01T12:00:00+02:00'", True),
        ("TIMESTAMP '2024-05-01 12:00:00-02'", "2024-05-01 14:00:00"),
        ("TIMESTAMP '9999-05-01 12:00:00-02'", "9999-05-01 14:00:00"),
        ("(NULL::VARCHAR)::TIMESTAMP IS NULL AND 'epoch'::TIMESTAMP = '1970-01-01T00:00:00Z'", True),
        ("a::BIGINT * 1e18", 1e36),
        ("a / 1e18", 1.0),
        ("a * 0.5", 5e17),
        ("avg(a) OVER ()", 1e18),
        ("log10(a)", 18.0),
        ("a + 1e30::HUGEINT", str(10**30 + 10**18 + 1)),
        ("-1e60::BIGNUM + a", str(-(10**60) + 10**18 + 1)),
        ("a > CASE WHEN a > 0 THEN 1e18 ELSE 1e6 END", True),
        ("lag(a, 1, 1e30) OVER ()", str(10**30)),
        ("(SELECT max(b) FROM (VALUES (a), (1e18)) t(b))", str(10**18 + 1)),
        ("[a.abs(), @a, (-a).abs()]", [str(10**18 + 1)] * 3),
        ("list_transform([-a], lambda x: abs(x))", [str(10**18 + 1)]),
        ("list_transform([a], lambda x: x::DOUBLE)", [1e18]),
        ("list_filter([a, a - 1], lambda x: x > 1e18)", [str(10**18 + 1)]),
        ("[{'x': a}.x, flatten([[1], [a]])[2:][1], map([a], [a])[a]]", [str(10**18 + 1)] * 3),
        ("CAST(a AS DOUBLE PRECISION) % 2 + a::FLOAT8 % 2", 0),
        ("median(a::DOUBLE)", 1e18),
        ("abs(a) - 1e18 || ' ' || typeof(1 - 1e18)", "1 DOUBLE"),
        (f"(TIMESTAMP '2024-05-01' > {LOCAL_TIME}) || substr({LOCAL_TIME}, 1, 10)", "true2024-05-01"),
        (f"TIMESTAMP {LOCAL_TIME} + INTERVAL 1 HOUR", "2024-04-30 23:30:00"),
        (f"date_diff('minute', {LOCAL_TIME}, TIMESTAMP '2024-05-01') + 1", 91),
        (f"{LOCAL_TIME}::TIMESTAMP_S", "2024-04-30 22:30:00"),
        (f"TIMESTAMP '2024-04-30 22:30:00' IN ({LOCAL_TIME}, '2020-01-01')", True),
    ],
)
def test_expression_is_exact_unless_it_is_floating_point(evaluate_expression, expression, expected):
    assert evaluate_expression(expression) == expected


@pytest.mark.parametrize("offset", ["+0200", "+02:00", "+02"])
def test_time_constant_keeps_an_offset_that_follows_a_space(evaluate_expression, offset):
    local_time = f"'2024-05-01 00:30:00 {offset}'"
    assert evaluate_expression(f"TIMESTAMP {local_time}") == "2024-04-30 22:30:00"
    assert evaluate_expression(f"TIMESTAMP '2024-04-30 22:30:00' = {local_time}") is True


@pytest.mark.parametrize("suffix", ["CEST", "PDT", "PM"])
def test_time_constant_with_an_unknown_zone_is_refused_unless_it_is_text(evaluate_expression, suffix):
    text = f"'2024-05-01 00:30:00 {suffix}'"
    assert evaluate_expression(f"length({text})") == len(text) - 2
    for expression in (
        f"TIMESTAMP {text}",
        f"TRY_CAST({text} AS TIMESTAMP)",
        f"TIMESTAMP '2024-05-01' < {text}",
    ):
        with pytest.raises(InvalidRequestError, match="unknown time zone"):
            evaluate_expression(expression)
    with pytest.raises(duckdb.Error, match="Unknown TimeZone"):
        evaluate_expression(f"trim({text})::TIMESTAMP")


def test_time_constant_keeps_its_offset_through_a_column(evaluate_expression):
    for table in (
        f"(SELECT {LOCAL_TIME})",
        f"(WITH p AS (VALUES ({LOCAL_TIME})) FROM p)",
        f"(SELECT unnest([{LOCAL_TIME}]))",
    ):
        clause = f", {table} AS t(start_time)"
        assert evaluate_expression("start_time::TIMESTAMP", clause) == "2024-04-30 22:30:00"
        assert evaluate_expression("start_time", clause) == LOCAL_TIME.strip("'")
        for expression in ("start_time::TIMESTAMP, start_time", "start_time::TIMESTAMP || start_time"):
            with pytest.raises(InvalidRequestError, match="as a time and as text"):
                evaluate_expression(expression, clause)


def test_time_constant_is_converted_on_every_path_to_its_cast(evaluate_expression):
    for expression in (
        f"(SELECT {LOCAL_TIME})::TIMESTAMP",
        f"(SELECT (SELECT t::TIMESTAMP FROM range(2) WHERE range = 1) FROM (VALUES ({LOCAL_TIME})) AS v(t))",
        f"(FROM range({LOCAL_TIME}::TIMESTAMP, '2024-05-01'::TIMESTAMP, INTERVAL 1 DAY))",
        f"(SELECT t::TIMESTAMP FROM unnest([{LOCAL_TIME}]) AS v(t))",
        f"(SELECT s.f::TIMESTAMP FROM (SELECT {{'f': {LOCAL_TIME}}} AS s))",
        f"trim({LOCAL_TIME})::TIMESTAMP",
    ):
        assert evaluate_expression(expression) == "2024-04-30 22:30:00"


@pytest.mark.parametrize(
    "expression",
    [
        "{}::TIMESTAMP",
        "TRY_CAST({} AS DATETIME)",
        "{}::TIMESTAMP_S",
        "{}::TIMESTAMP_MS",
        "{}::TIMESTAMP_NS",
        "date_trunc('second', {}::TIMESTAMP)",
        "(SELECT date_trunc('second', u) FROM (SELECT {} AS t, date_trunc('second', t::TIMESTAMP) AS u))",
        "(SELECT t::TIMESTAMP FROM (SELECT {} || repeat('x', n) t FROM range(1) r(n)) GROUP BY t::TIMESTAMP)",
        "(SELECT t::TIMESTAMP FROM unnest([{}]) AS v(t))",
        "(FROM range({}::TIMESTAMP, '2024-05-01'::TIMESTAMP, INTERVAL 1 DAY))",
        "(FROM unnest([{}]::TIMESTAMP[]))",
        "(SELECT value::TIMESTAMP FROM json_each(to_json([{}])))",
        "list_transform([{}], lambda t: t::TIMESTAMP)[1]",
        "({{'t': {}}}::STRUCT(t TIMESTAMP)).t",
        "{}::VARIANT::TIMESTAMP",
        "(FROM unnest([{}::TIMESTAMP_NS::TIMESTAMP]))",
        "('[2024-05-01 00:30:00+02:00]'::TIMESTAMP[])[1]",
    ],
)
def test_computed_time_keeps_its_offset(evaluate_expression, expression):
    for text in ("('2024-05-01 00:30:00' || '+02:00')", "concat('2024-04-30', ' 22:30')"):
        assert evaluate_expression(expression.format(text)) == "2024-04-30 22:30:00"


@pytest.mark.parametrize("offset", ["' || '+02", "+02"], ids=["computed", "constant"])
def test_time_keeps_its_nanoseconds(evaluate_expression, offset):
    expression = f"('2024-05-01 00:30:00.123456789{offset}')::TIMESTAMP_NS"
    assert evaluate_expression(expression) == "2024-04-30 22:30:00.123456789"


@pytest.mark.parametrize(
    "expression",
    [
        "TIMESTAMP '2024-04-30 22:30:00' = {}",
        "TIMESTAMP '2024-04-30 22:30:00' IN ({}, 'epoch')",
        "lag(TIMESTAMP '2024-01-01', 1, {}) OVER ()",
        "cast_to_type({}, NULL::TIMESTAMP)",
        "from_json(to_json({}), '\"TIMESTAMP\"')",
    ],
)
def test_computed_time_without_an_explicit_cast_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(expression.format("('2024-05-01 00:30:00' || '+02:00')"))


@pytest.mark.parametrize(
    "expression",
    [
        "(FROM unnest([{}, make_timestamp(2024, 5, 2, 0, 0, 0)]) LIMIT 1)",
        "(FROM range({}, make_timestamp(2024, 5, 2, 0, 0, 0), INTERVAL 2 DAY))",
        "epoch(coalesce({}, make_timestamp(2024, 5, 2, 0, 0, 0)))",
    ],
)
def test_time_constant_that_is_converted_during_binding_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(expression.format(LOCAL_TIME))
    assert evaluate_expression(expression.format(f"{LOCAL_TIME}::TIMESTAMPTZ"))


def test_described_time_constant_is_not_refused(evaluate_expression):
    assert (
        evaluate_expression(f"(SELECT column_type FROM (DESCRIBE SELECT now() > {LOCAL_TIME}))") == "BOOLEAN"
    )


def test_conversion_of_a_computed_time_during_binding_is_exact_or_refused(evaluate_expression):
    time = """from_json(to_json('2024-05-01 00:30:00' || '+02:00'), '"TIMESTAMP"')"""
    with suppress(InvalidRequestError):
        assert evaluate_expression(f"hour({time})") == 22


@pytest.mark.parametrize(
    "text",
    [
        LOCAL_TIME,
        f"{LOCAL_TIME}::VARCHAR",
        "('2024-05-01 00:30:00' || '+02:00')",
        "to_json('2024-05-01T00:30:00' || '+0200')",
        "concat(make_timestamp(2024, 4, 30, 12, 30, 0), -10)",
    ],
)
@pytest.mark.parametrize(
    "expression",
    [
        "abs(({time} = {text})::INT) = 1",
        "abs(TRY({time} = {text})::INT) = 1",
        "hour(nullif({time}, {text})) IS NULL",
        "hour(cast_to_type({text}, t)) = 22",
        "hour(TRY({text}::TIMESTAMP)) = 22",
        "(FROM unnest([{time} = {text}]))",
        "(SELECT true LIMIT ({time} = {text})::INT)",
        "round(0.11, ({time} = {text})::INT) = 0.1",
        "(PIVOT (SELECT true AS b) ON b IN ({time} = {text}) USING count(*)) = 1",
    ],
)
def test_folded_conversion_is_exact_or_refused(evaluate_expression, expression, text):
    time = "make_timestamp(2024, 4, 30, 22, 30, 0)"
    try:
        assert evaluate_expression(expression.format(time=time, text=text), f", (SELECT {time} AS t)") is True
    except InvalidRequestError as error:
        assert "TIMESTAMPTZ" in str(error)


@pytest.mark.parametrize(
    "expression",
    [
        """hour(from_json('{"t": "2024-05-01 00:30:00+02"}', '{"t": "TIMESTAMP"}').t)""",
        "abs(([make_timestamp(0)] = '[1970-01-01 02:00:00+02]')::INT)",
        "'1970-01-01 02:00:00' AS t, '+02' AS z, abs((make_timestamp(0) = t || z)::INT)",
        "'1970-01-01 02:00:00' AS t, abs((make_timestamp(0) = t.concat('+02'))::INT)",
        "abs([make_timestamp(0) = t || '+02' FOR t IN ['1970-01-01 02:00:00']][1]::INT)",
    ],
)
def test_folded_conversion_of_a_nested_or_named_string_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(expression)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("upper('2024-05-01t00:30:00' || '+02')", "2024-05-01T00:30:00+02"),
        ("hour(('2024-05-01 00:30:00' || '+02')::TIMESTAMPTZ)", 22),
        (f"hour(strptime({LOCAL_TIME}, '%Y-%m-%d ' || '%H:%M:%S%z'))", 22),
        ("strftime(DATE '2024-05-01', '%Y-%m-%d' || ' 00:00:00+02')", "2024-05-01 00:00:00+02"),
        ("""(SELECT key FROM json_each('{"t": "2024-05-01 00:30:00+02"}'))""", "t"),
        ("""hour(('{"t": "2024-05-01 00:30:00+02"}' ->> 't')::TIMESTAMP)""", 22),
        ("abs((make_timestamp(0) = '1970-01-01 00:00:00' || '+00:00')::INT)", 1),
        (f"(SELECT hour(t::TIMESTAMP) FROM (SELECT regexp_split_to_table({LOCAL_TIME}, ',') AS t))", 22),
        (f"date_diff('hour', {LOCAL_TIME}, TIMESTAMPTZ '2024-04-30 23:30:00') + 1", 2),
        ("(SELECT COLUMNS(['b' || x FOR x IN ['0']]) FROM (SELECT 1 AS b0))", 1),
        ("CASE WHEN a < 0 THEN error('negative' || '!') ELSE 'a' || 'b' END", "ab"),
    ],
)
def test_string_that_loses_no_offset_is_accepted(evaluate_expression, expression, expected):
    assert evaluate_expression(expression) == expected


def test_table_function_accepts_checked_casts(evaluate_expression):
    assert evaluate_expression("(FROM unnest([1e30::BIGNUM]))") == str(10**30)
    assert evaluate_expression(f"(FROM unnest([{2**200}]))") == str(2**200)
    hours = "range('2024-04-30'::TIMESTAMP, '2024-05-02'::TIMESTAMP, INTERVAL 1 HOUR) AS r(t)"
    query = f"(SELECT min(t) FROM {hours} WHERE t > {LOCAL_TIME})"
    assert evaluate_expression(query) == "2024-04-30 23:00:00"


@pytest.mark.parametrize(
    ("column", "unmatched_value", "value"),
    [
        ("TIMESTAMP '2024-03-02'", "'2024-03-02'", "'2024-03-02'::TIMESTAMP"),
        ("TIMESTAMP '2024-03-02'", '"2024-03-02"', '"2024-03-02 00:00:00"'),
        ("TIMESTAMP '2024-03-02'", "DATE '2024-03-02'", "'2024-03-02 00:00:00'"),
        ("DATE '2024-03-02'", "TIMESTAMP '2024-03-02'", "'2024-03-02'"),
        ("1000::BIGNUM", "1e3", "1000"),
        ("1000::BIGNUM", "'01000'", "1000::BIGNUM"),
        ("1::DOUBLE", "1", "1::DOUBLE"),
        ("true", "1", "true"),
        ("NULL::INT", "'a'", "NULL"),
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        "PIVOT (SELECT {} AS h) ON h IN ({} AS x) USING count(*)",
        "FROM (SELECT {} AS h, 'b' AS g) PIVOT (count(*) FOR (g, h) IN ((b, {})))",
    ],
)
def test_pivot_refuses_a_value_that_cannot_match(evaluate_expression, query, column, unmatched_value, value):
    assert evaluate_expression(f"({query.format(column, value)}), {LOCAL_TIME}") == 1
    with pytest.raises(InvalidRequestError, match="PIVOT compares"):
        evaluate_expression(f"({query.format(column, unmatched_value)})")


def test_computed_time_with_an_unknown_zone_is_an_error(evaluate_expression):
    with pytest.raises(duckdb.Error):
        evaluate_expression("('2024-05-01 00:30:00' || ' CEST')::TIMESTAMP")


@pytest.mark.parametrize("cast", ["CAST", "TRY_CAST"])
@pytest.mark.parametrize(
    "operand",
    ["s", "s || ''", "(SELECT s)", "max(s)", "max(s) OVER ()", "unnest([s])", "to_json(s)", "s::VARIANT"],
)
def test_time_beside_a_computed_one_keeps_an_offset_that_follows_a_space(evaluate_expression, cast, operand):
    expression = f"{cast}({operand} AS TIMESTAMP), ('2024-05' || '-01')::TIMESTAMP"
    for text in ("2024-04-30 22:30:00 +0000", "2024-04-30 22:30:00 Z", "2024-05-01 00:30:00 +02:00"):
        assert evaluate_expression(expression, f", (SELECT '{text}' AS s)") == "2024-04-30 22:30:00"


def test_time_zone_of_one_row_does_not_apply_to_the_next(evaluate_expression):
    texts = ["2024-05-01 00:30 CET", "2024-04-30 22:30", "2024-05-01 00:30 +02", "2024-04-30 22:30", "never"]
    times = evaluate_expression("list(TRY_CAST(trim(s) AS TIMESTAMP))", f", unnest({texts}) AS t(s)")
    assert times == [*["2024-04-30 22:30:00"] * 4, None]


def test_unreadable_time_within_a_list_is_an_error_and_not_null(evaluate_expression):
    with pytest.raises(duckdb.Error):
        evaluate_expression("TRY_CAST(['2024-05-01 00:30:00' || ' +0000'] AS TIMESTAMP[])")


def test_scalar_subquery_of_a_time_constant_needs_no_cast(evaluate_expression):
    for text in (LOCAL_TIME, "'2024-04-30 22:30'"):
        query = f"(WITH p AS (SELECT {text} AS s) SELECT TIMESTAMP '2024-04-30 22:30' = (SELECT s FROM p))"
        assert evaluate_expression(query) is True


@pytest.mark.parametrize(
    "query",
    [
        "FROM (SELECT {time} AS h) PIVOT (count(*) FOR h IN ({value}))",
        "PIVOT (SELECT {time} AS h) ON h IN ({value}) USING count(*)",
        "PIVOT (SELECT {time} AS h, 1 AS n) ON n IN (1), h IN ({value} AS x) USING count(*)",
    ],
)
def test_pivot_value_with_an_offset_needs_a_cast_unless_it_is_text(evaluate_expression, query):
    time = "TIMESTAMP '2024-04-30 22:30:00'"
    with pytest.raises(InvalidRequestError, match="PIVOT"):
        evaluate_expression(f"({query.format(time=time, value=LOCAL_TIME)})")
    for text in (LOCAL_TIME, "('2024-05-01 00:30' || ' +02')"):
        assert evaluate_expression(f"({query.format(time=time, value=f'{text}::TIMESTAMP')})") == 1
    assert evaluate_expression(f"({query.format(time=LOCAL_TIME, value=LOCAL_TIME)})") == 1


def test_pivot_value_in_utc_is_matched_or_refused(evaluate_expression):
    query = "PIVOT (SELECT TIMESTAMP '2024-05-01' AS h) ON h IN ('2024-05-01 00:00:00Z') USING count(*)"
    with suppress(InvalidRequestError):
        assert evaluate_expression(f"({query})") == 1


@pytest.mark.parametrize("operand", [LOCAL_TIME, "label"])
def test_folded_time_constant_is_refused_beside_a_label_with_its_text(evaluate_expression, operand):
    time = f"greatest(make_timestamp(2020, 1, 1, 0, 0, 0), {operand})"
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(f"{LOCAL_TIME} AS label, date_trunc('hour', {time})")
    assert evaluate_expression(f"now() > {operand}", f", (SELECT {LOCAL_TIME}::TIMESTAMPTZ AS label)") is True


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(v.t::TIMESTAMP) FROM v, u WHERE u.t::TIMESTAMP = v.t::TIMESTAMP",
        "SELECT t::timestamp FROM v GROUP BY v.t::TIMESTAMP",
        "SELECT t::timestamp FROM u WHERE ('2024-05' || '-01')::TIMESTAMP > t GROUP BY u.t::TIMESTAMP",
        "SELECT list_max([*COLUMNS(*)]) FROM (SELECT COLUMNS(*)::TIMESTAMP FROM u, v)",
        "SELECT greatest(t::TIMESTAMP, list_transform([s], lambda t: t::TIMESTAMP)[1]) FROM u, v AS w(s)",
    ],
)
def test_string_keeps_its_offset_beside_a_cast_of_a_time_with_its_name(evaluate_expression, query):
    tables = (
        "u AS (SELECT TIMESTAMP '2024-04-30 22:30' AS t), v AS (SELECT '2024-05-01 00:30:00' || '+02' AS t)"
    )
    assert evaluate_expression(f"(WITH {tables} {query})") == "2024-04-30 22:30:00"


@pytest.mark.parametrize(
    "columns", ["a, b::TIMESTAMP", "COLUMNS(*)::TIMESTAMP", "a, TRY_CAST(b AS TIMESTAMP)"]
)
@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("DATE '2024-04-30'", "2024-04-30 00:00:00"),
        (LOCAL_TIME, "2024-04-30 22:30:00"),
        ("'2024-05-01 00:30:00' || '+02'", "2024-04-30 22:30:00"),
    ],
)
def test_unpivot_casts_its_columns(evaluate_expression, columns, value, expected):
    query = f"UNPIVOT (SELECT TIMESTAMP '2024-01-01' AS a, {value} AS b) ON {columns}"
    assert evaluate_expression(f"(SELECT value FROM ({query}) WHERE name = 'b')") == expected


@pytest.mark.parametrize(("suffix", "expected"), [(" +00", 1), ("never", 0)])
def test_unpivot_reads_any_computed_string_with_try_cast(evaluate_expression, suffix, expected):
    query = f"UNPIVOT (SELECT '2024-05-01 00:30:00' || '{suffix}' AS b) ON TRY_CAST(b AS TIMESTAMP)"
    assert evaluate_expression(f"(SELECT count(*) FROM ({query}))") == expected


@pytest.mark.parametrize("column", ["t", "t AT TIME ZONE 'UTC'"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT ({0})::INT FROM u GROUP BY {0} ORDER BY {0}",
        "SELECT count(*) FILTER ({0}) * count(*) FILTER ({0}) FROM u",
        "SELECT max(CASE WHEN {0} THEN 1 END) FROM u HAVING max(CASE WHEN {0} THEN 1 END) > 0",
    ],
)
def test_repeated_comparison_with_a_time_constant_needs_no_cast(evaluate_expression, query, column):
    query = query.format(f"{column} = {LOCAL_TIME}")
    assert evaluate_expression(f"(WITH u AS (SELECT TIMESTAMP '2024-04-30 22:30' AS t) {query})") == 1


@pytest.mark.parametrize(
    "expression",
    [
        "greatest(z, {0}), hour(greatest(make_timestamp(0), {0}))",
        "greatest(z, {0}), (SELECT n FROM (SELECT make_timestamp(0) AS z, hour(greatest(z, {0})) AS n))",
    ],
)
def test_folded_time_constant_is_refused_beside_a_converted_one(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(expression.format(LOCAL_TIME), ", (SELECT now() AS z)")


def test_repeated_comparison_with_another_qualifier_needs_no_cast(evaluate_expression):
    clause = f", (SELECT now() AS z) AS u GROUP BY u.z > {LOCAL_TIME}"
    assert evaluate_expression(f"z > {LOCAL_TIME}", clause) is True


def test_folded_copy_of_a_converted_time_constant_keeps_its_offset(evaluate_expression):
    time = f"greatest(make_timestamp(0), {LOCAL_TIME})"
    assert evaluate_expression(f"hour({time}), {time}") == 22


def test_unpivot_does_not_drop_a_readable_time_under_try(evaluate_expression):
    query = "UNPIVOT (SELECT '2024-05-01 00:30:00' || ' +00' AS b) ON TRY(b::TIMESTAMP)"
    with suppress(InvalidRequestError):
        assert evaluate_expression(f"(SELECT count(*) FROM ({query}))") == 1


def test_casts_of_other_types_keep_their_values_beside_a_computed_time(evaluate_expression):
    types = ["DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"]
    casts = [
        f"'2024-05-01'::{source}::{target}" for source in types for target in ("TIMESTAMP", "TIMESTAMP_MS")
    ]
    for cast in casts:
        assert evaluate_expression(f"{cast} = ('2024-05' || '-01')::TIMESTAMP") is True, cast


def test_rewritten_expression_stays_equal_to_its_copy_in_group_by(evaluate_expression):
    assert evaluate_expression("abs(a) - 1e18", "GROUP BY abs(a) - 1e18") == "1"
    assert evaluate_expression("ABS(A) - 1e18 AS b", "GROUP BY ROLLUP (abs(a)) HAVING abs(a) > 0") == "1"
    assert evaluate_expression("DISTINCT abs(a) - 1e18", "ORDER BY abs(a) - 1e18") == "1"
    assert evaluate_expression("sum(abs(a)) + sum(abs(a)) - 2e18") == "2"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (-2) ** 2, 2 - (3 - 4), -(-1), 'it''s', e'a\\nb', INTERVAL 1 DAY, 'a_' LIKE 'a$_' ESCAPE '$'",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) FROM r ORDER BY ALL",
        "SELECT i % 2, i % 3, count(*) FILTER (i > 1) FROM range(9) t(i) GROUP BY CUBE (1, 2) ORDER BY ALL",
        "SELECT sum(i) OVER w FROM range(5) t(i) WINDOW w AS (ORDER BY i ROWS 1 PRECEDING) ORDER BY 1",
        "SELECT sum(i) OVER (ORDER BY i RANGE BETWEEN 2 PRECEDING AND 1::INT FOLLOWING) FROM range(5) t(i)",
        "FROM range(3) t(i) ASOF LEFT JOIN (VALUES (1, 'x')) u(i, name) USING (i) ORDER BY i DESC OFFSET 1",
        "FROM (PIVOT (VALUES ('a', 1), ('b', 2)) t(k, v) ON k IN ('a', 'b') USING sum(v))",
        'SELECT * EXCLUDE (i) REPLACE (1 + "from" AS "from"), [x FOR x IN [1, 2] IF x > i] '
        'FROM (SELECT 1 AS i, 2 AS "from") UNION ALL BY NAME SELECT 5 AS "from"',
    ],
)
def test_edit_leaves_the_rest_of_a_query_unchanged(query):
    with closing(LocalEngine()) as engine:
        edited = engine.run_query(f"FROM ({query}) WHERE abs(-1::BIGNUM) < 1e30")
        assert edited.rows == engine.run_query(query).rows != b"[]"


@pytest.mark.parametrize(
    "expression",
    [
        "a // sqrt(1e36)",
        "fmod(a, 3)",
        "(SELECT a INTERSECT SELECT 1e18)",
        "(1e30 / 3)::BIGNUM",
        "([2 * 1e30])::BIGNUM[]",
        "(FROM unnest([(1e30 / 3)::BIGNUM]))",
        "upper(TRY((1e30 / 3)::BIGNUM)::VARCHAR)",
        "bignum_multiply(a, 1e15 * 1e15)",
        "bignum_multiply(a, 1e30 + 1)",
        "length((7::BIGNUM // sqrt(9))::VARCHAR)",
        "TRY_CAST([a] AS DECIMAL(38, 0)[])",
        "a > '1.5'",
        "a IN ('1', '2.5')",
        "a BETWEEN '0.5' AND '3'",
        "greatest(a, '1.5')",
        "'1.5'::BIGNUM",
        "bignum_multiply(a, '1.5')",
        "(SELECT a > b::BIGNUM FROM (VALUES ('1.5')) t(b))",
    ],
)
def test_inexact_expression_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match=r"would round|no cast"):
        evaluate_expression(expression)


@pytest.mark.slow
@pytest.mark.parametrize("value", [0, 1, 16, 255, 256, -1, -256, -4097, 2**64, 2**255 + 9, -(2**200) - 1])
def test_digits_and_rearranged_lists_keep_the_value(evaluate_expression, value):
    low, high = str(value), str(value + 1)
    for expression, expected in [
        ("[hex(x), to_hex(x), bin(x), to_binary(x)]", [f"{value:{base}}" for base in "XXbb"]),
        ("list_cat(list_select([y, x], [2]), list_where([x, y], [false, true]))", [low, high]),
        ("list_resize(list_intersect([x, y], [y]), 2, x)", [high, low]),
        ("list_append(list_grade_up([y, x]), list_indexof([x, y], y))", [2, 1, 2]),
        ("list_reduce([x, y], lambda l, r: l + r)", str(2 * value + 1)),
        ("list_element(element_at(map_from_entries([(x, y), (y, x)]), y), 1)", low),
        ("struct_insert({low: x}, high := y)", {"low": low, "high": high}),
    ]:
        clause = f", (SELECT '{low}'::BIGNUM AS x, '{high}'::BIGNUM AS y)"
        assert evaluate_expression(expression, clause) == expected, expression


@pytest.mark.parametrize(
    "query",
    [
        f"""FROM (SELECT '0x' || repeat('ab', 20) AS h, 1 AS g)
        PIVOT (count(*) FOR (g, h) IN ((1, "0x{"aB" * 20}")))""",
        f"""PIVOT (SELECT '0x' || repeat('ab', 20) AS h) ON h IN ("0x{"aB" * 20}") USING count(*)""",
    ],
)
def test_pivot_value_may_be_an_identifier(evaluate_expression, query):
    assert evaluate_expression(f"({query})") == 1


def test_method_call_with_a_time_in_its_lambda_is_accepted(evaluate_expression):
    expression = "len(l.list_filter(lambda t: t < '2023-11-14 22:20:00'))"
    assert evaluate_expression(expression, ", (SELECT [make_timestamp(0)] AS l)") == 1


def test_folded_conversion_of_an_escaped_offset_is_refused(evaluate_expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(r"""hour(from_json('"2024-01-01T02:00:00\u002B02:00"', '"TIMESTAMP"'))""")


def test_table_function_is_not_evaluated_as_a_list(evaluate_expression, monkeypatch):
    queries, fetch_rows = [], Parser.fetch_rows
    monkeypatch.setattr(
        Parser, "fetch_rows", lambda parser, query: queries.append(query) or fetch_rows(parser, query)
    )

    assert evaluate_expression("(SELECT count(*) = 5 FROM range(2 + 3))")
    assert queries and not any("range" in query for query in queries)


@pytest.mark.parametrize(
    "expression",
    [
        "({time}, 1) = ({text}, 1)",
        "({time}, a) IN (({text}, 0), ({text}, a))",
        "[{time}] IS NOT DISTINCT FROM [{text}]",
        "{{'x': [{time}]}} = {{'x': [{text}]}}",
        "map([1], [{time}]) = map([1], [{text}])",
        "[{time}]::TIMESTAMP[] = [{text}]",
        "nullif(({time}, 1), ({text}, 1)) IS NULL",
        "abs((({time}, 1) = ({text}, 1))::INT) = 1",
        "abs([(t, 1) = ({text}, 1) FOR t IN [{time}]][1]::INT) = 1",
        "EXISTS (FROM (SELECT {time} AS x) JOIN (SELECT {text} AS y) ON (x, 1) = (y, 1))",
        "EXISTS (SELECT {time} INTERSECT SELECT {text})",
        "NOT EXISTS (SELECT {time} EXCEPT VALUES ({text}))",
    ],
)
@pytest.mark.parametrize("text", ["'1970-01-01 02:00:00+02'", "'1970-01-01'"])
def test_comparison_of_a_time_as_text_needs_a_cast(evaluate_expression, expression, text):
    with pytest.raises(InvalidRequestError, match="as text"):
        evaluate_expression(expression.format(time="make_timestamp(0)", text=text))
    assert evaluate_expression(expression.format(time="make_timestamp(0)", text=f"{text}::TIMESTAMP")) is True


@pytest.mark.parametrize(
    "expression",
    [
        "(make_timestamp(0), 10) IN (('1970-01-01 00:00:00', '10'), (NULL, '11'))",
        "[10]::TEXT[] <> ['010']",
        "(SELECT y FROM (SELECT [10]::TEXT[] AS x, x <> ['010'] AS y))",
        "EXISTS (SELECT 10 INTERSECT VALUES ('0'), ('10'))",
        "EXISTS (SELECT a::VARCHAR EXCEPT SELECT 'total')",
        "EXISTS (SELECT 1 UNION SELECT 'total')",
    ],
)
def test_explicit_or_equivalent_comparison_as_text_is_accepted(evaluate_expression, expression):
    assert evaluate_expression(expression) is True


@pytest.mark.parametrize(
    "expression",
    [
        "abs([make_timestamp(0) = concat(x, '+02') FOR x IN [make_timestamp(7200000000)]][1]::INT)",
        "hour([cast_to_type(concat(x, '+02'), t) FOR x IN [make_timestamp(0)]][1])",
        "['1970-01-01 02:00:00'] AS l, abs(l.apply(lambda x: make_timestamp(0) = x || '+02')[1]::INT)",
    ],
)
def test_folded_conversion_in_a_lambda_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match="TIMESTAMPTZ"):
        evaluate_expression(expression, ", (SELECT make_timestamp(0) AS t)")


@pytest.mark.parametrize(
    "expression",
    [
        "quantile_disc(1, [x / 10 FOR x IN [5]])[1]",
        "(SELECT COLUMNS(lambda name: name = 'b') FROM (SELECT 1 AS b))",
        "(FROM unnest([x FOR x IN [1] IF x < a]))",
    ],
)
def test_lambda_without_a_conversion_is_accepted(evaluate_expression, expression):
    assert evaluate_expression(expression) == 1
