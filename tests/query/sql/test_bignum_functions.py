"""Every function of DuckDB's catalog either gives the right value for a BIGNUM or is refused."""

import json
import math
import operator
import statistics
from collections import Counter
from contextlib import closing
from fractions import Fraction
from random import Random

import duckdb
import pytest

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.identifiers import quote_identifier
from tests.query.sql.local_engine import LocalEngine

pytestmark = pytest.mark.slow

REFUSED = object()
ARGUMENT_LISTS = ["a", "a, b", "a, 2", "2, a", "a, 0.5", "a, b, a"]
LIST_ARGUMENT_LISTS = ["l", "l, b", "b, l", "l, l", "l, 2"]


def compute_moment(values, order):
    mean = Fraction(sum(values), len(values))
    return sum((value - mean) ** order for value in values) / len(values)


def compute_covariance(a, b):
    return Fraction(sum(map(operator.mul, a, b)), len(a)) - Fraction(sum(a) * sum(b), len(a) ** 2)


def compute_kurtosis(a):
    return compute_moment(a, 4) / compute_moment(a, 2) ** 2 - 3


def compute_slope(a, b):
    return compute_covariance(a, b) / compute_moment(b, 2)


def divide_toward_zero(a, b):
    return math.trunc(Fraction(a) / Fraction(b))


def expand_names(references):
    return {name: reference for names, reference in references.items() for name in names.split()}


SCALAR_REFERENCES = expand_names(
    {
        "+ add": lambda a, b=0: a + b,
        "- subtract": lambda a, b=None: -a if b is None else a - b,
        "* multiply bignum_multiply": operator.mul,
        "/": operator.truediv,
        "abs @ bignum_abs": abs,
        "// divide bignum_divide": divide_toward_zero,
        "% mod bignum_remainder": lambda a, b: a - b * divide_toward_zero(a, b),
        "floor ceil ceiling round trunc": lambda a, places=0: a,
        "sign": lambda a: (a > 0) - (a < 0),
        "** ^ pow power": math.pow,
        "sqrt": math.sqrt,
        "cbrt": math.cbrt,
        "exp": math.exp,
        "ln": math.log,
        "log2": math.log2,
        "log log10": lambda a, b=None: math.log10(a) if b is None else math.log(b, a or math.inf),
        "least": lambda *values: min(values),
        "greatest": lambda *values: max(values),
        "=": operator.eq,
        "!=": operator.ne,
        "<": operator.lt,
        "<=": operator.le,
        ">": operator.gt,
        ">=": operator.ge,
    }
)
AGGREGATE_REFERENCES = expand_names(
    {
        "sum": sum,
        "min": min,
        "max": max,
        "count": len,
        "first any_value arbitrary first_value": operator.itemgetter(0),
        "last last_value": operator.itemgetter(-1),
        "lead nth_value": lambda a, *_: a[1],
        "lag": lambda a: None,
        "list array_agg": list,
        "string_agg group_concat listagg": lambda a: ",".join(map(str, a)),
        "mode": statistics.mode,
        "approx_count_distinct": lambda a: pytest.approx(len(set(a)), rel=0.3),
        "histogram": lambda a: "{" + ", ".join(f"{key}={a.count(key)}" for key in sorted(set(a))) + "}",
        "entropy": lambda a: (
            -sum(count / len(a) * math.log2(count / len(a)) for count in Counter(a).values())
        ),
        "arg_min argmin min_by arg_min_null arg_min_nulls_last": lambda a, b: a[b.index(min(b))],
        "arg_max argmax max_by arg_max_null arg_max_nulls_last": lambda a, b: a[b.index(max(b))],
        "quantile quantile_disc": lambda a, _: statistics.median_low(a),
        "quantile_cont approx_quantile": lambda a, _: statistics.median(a),
        "mad": lambda a: statistics.median(abs(value - statistics.median(a)) for value in a),
        "avg favg mean": lambda a: sum(a) / len(a),
        "product": lambda a: float(math.prod(a)),
        "var_pop": lambda a: compute_moment(a, 2),
        "var_samp variance": lambda a: float(statistics.variance(a)),
        "stddev_pop": statistics.pstdev,
        "stddev stddev_samp": statistics.stdev,
        "sem": lambda a: statistics.pstdev(a) / math.sqrt(len(a)),
        "skewness": lambda a: (
            compute_moment(a, 3)
            / compute_moment(a, 2) ** 1.5
            * math.sqrt(len(a) * (len(a) - 1))
            / (len(a) - 2)
        ),
        "kurtosis_pop": compute_kurtosis,
        "kurtosis": lambda a: (
            ((len(a) + 1) * compute_kurtosis(a) + 6) * (len(a) - 1) / ((len(a) - 2) * (len(a) - 3))
        ),
        "covar_pop": compute_covariance,
        "covar_samp": lambda a, b: compute_covariance(a, b) * len(a) / (len(a) - 1),
        "corr": lambda a, b: compute_covariance(a, b) / statistics.pstdev(a) / statistics.pstdev(b),
        "regr_count": lambda a, b: len(a),
        "regr_avgx": lambda a, b: sum(b) / len(b),
        "regr_avgy": lambda a, b: sum(a) / len(a),
        "regr_sxx": lambda a, b: compute_moment(b, 2) * len(b),
        "regr_syy": lambda a, b: compute_moment(a, 2) * len(a),
        "regr_sxy": lambda a, b: compute_covariance(a, b) * len(a),
        "regr_slope": compute_slope,
        "regr_intercept": lambda a, b: (sum(a) - compute_slope(a, b) * sum(b)) / len(a),
        "regr_r2": lambda a, b: compute_slope(a, b) * compute_slope(b, a),
    }
)


@pytest.fixture(scope="module")
def fetch_rows():
    def run_query(query):
        try:
            return json.loads(engine.run_query(query).rows)
        except (InvalidRequestError, duckdb.Error):
            return REFUSED

    with closing(LocalEngine()) as engine:
        yield run_query


def list_calls(condition, argument_lists):
    """Return the name, the arguments and the text of each call that DuckDB binds for BIGNUM arguments."""
    connection, calls = duckdb.connect(), []
    connection.execute("CREATE TABLE t (a BIGNUM, b BIGNUM, l BIGNUM[])")
    query = f"SELECT DISTINCT function_name, function_type FROM duckdb_functions() WHERE {condition}"
    for name, kind in sorted(connection.execute(query).fetchall()):
        for arguments in argument_lists:
            call = f"{quote_identifier(name)}({arguments})" + " OVER ()" * (kind == "window")
            try:
                connection.execute(f"DESCRIBE SELECT {call} FROM t").fetchall()
            except duckdb.Error:
                continue
            calls.append((name, arguments.split(", "), call))
    return calls


def generate_values(seed, bit_count):
    """Return values of both signs, a repeated one, and neighbours that a DOUBLE cannot tell apart."""
    random = Random(seed)
    values = [random.getrandbits(bit_count) * sign for sign in (1, 1, 1, -1, -1)]
    return [*values, values[0], values[1] + 1, values[3] - 1, -values[2], 2**bit_count - 1, 2**bit_count, 0]


def format_table(a, b, type_name="BIGNUM"):
    rows = ", ".join(f"('{x}', '{y}')" for x, y in zip(a, b, strict=True))
    columns = f"x::{type_name} AS a, y::{type_name} AS b, [a, b, b, a + 1] AS l"
    return f"(SELECT {columns} FROM (VALUES {rows}) t(x, y))"


def is_equal(actual, expected):
    """An integer must be exact, so a DOUBLE in its place is wrong."""
    if isinstance(expected, list):
        return len(actual) == len(expected) and all(map(is_equal, actual, expected))
    if isinstance(expected, float | Fraction):
        return isinstance(actual, float) and math.isclose(actual, expected, rel_tol=1e-9)
    return str(actual) == str(expected) if type(expected) is int else actual == expected


def evaluate_reference(reference, arguments, a, b):
    try:
        return reference(*({"a": a, "b": b, "2": 2, "0.5": Fraction(1, 2)}[name] for name in arguments))
    except (OverflowError, ZeroDivisionError, ValueError):
        return None  # Infinity and NaN are null in JSON.


@pytest.mark.parametrize("bit_count", [7, 64, 128, 256])
def test_numeric_functions_equal_python_or_are_refused(fetch_rows, bit_count):
    condition = f"""function_type = 'scalar' AND (function_name IN {tuple(SCALAR_REFERENCES)}
        OR parameter_types && ['BIGNUM', 'HUGEINT', 'DOUBLE']
        AND return_type IN ('BIGNUM', 'HUGEINT', 'DOUBLE', 'TINYINT', 'BOOLEAN'))"""
    calls = list_calls(condition, ARGUMENT_LISTS)
    calls += [
        (f"bignum_{name}", "ab", f"bignum_{name}(a, b)") for name in ("multiply", "divide", "remainder")
    ]
    signed, answered_names = generate_values(bit_count, bit_count), set()
    for a in (signed, [abs(value) + 2 for value in signed]):
        b = a[5:] + a[:5]
        for name, arguments, call in calls:
            if (rows := fetch_rows(f"SELECT {call} FROM {format_table(a, b)}")) is not REFUSED:
                reference = SCALAR_REFERENCES[name]
                expected = [
                    [evaluate_reference(reference, arguments, *row)] for row in zip(a, b, strict=True)
                ]
                assert is_equal(rows, expected), call
                answered_names.add(name)
    assert answered_names == SCALAR_REFERENCES.keys() - {"bignum_abs"}


@pytest.mark.parametrize("bit_count", [7, 64, 128, 250])
def test_aggregates_equal_python_or_are_refused(fetch_rows, bit_count):
    a, b = [value or 3 for value in generate_values(1, bit_count)], generate_values(2, bit_count)
    answered_names = set()
    for name, arguments, call in list_calls("function_type IN ('aggregate', 'window')", ARGUMENT_LISTS):
        if (
            name not in answered_names
            and (rows := fetch_rows(f"SELECT {call} FROM {format_table(a, b)}")) is not REFUSED
        ):
            assert is_equal(rows[0][0], evaluate_reference(AGGREGATE_REFERENCES[name], arguments, a, b)), call
            answered_names.add(name)
    assert answered_names == AGGREGATE_REFERENCES.keys()


def test_every_function_treats_bignum_like_hugeint_or_is_refused(fetch_rows):
    a, b = generate_values(3, 70), generate_values(4, 70)
    # These describe the type, or depend on its hash function, or show a HUGEINT in two's complement.
    condition = """function_type IN ('scalar', 'macro', 'aggregate', 'window')
        AND NOT regexp_matches(function_name, 'typeof|get_type|can_cast|^hash$|_distinct$')
        AND NOT regexp_matches(function_name, '^(to_)?(hex|bin)')"""
    # For a HUGEINT these give a DOUBLE. The first test compares them with Python.
    condition += " AND function_name NOT IN ('//', 'divide', '%', 'mod', 'floor', 'ceil', 'ceiling')"
    differences, compared_count = {}, 0
    for _, _, call in list_calls(condition, ARGUMENT_LISTS + LIST_ARGUMENT_LISTS):
        if (rows := fetch_rows(f"SELECT {call} FROM {format_table(a, b)}")) is not REFUSED:
            expected = fetch_rows(f"SELECT {call} FROM {format_table(a, b, 'HUGEINT')}")
            if "0.5" in call and expected is not REFUSED and isinstance(rows[0][0], float):
                expected = [[value and float(value)] for (value,) in expected]  # A DECIMAL for a HUGEINT.
            compared_count += expected is not REFUSED
            if expected is not REFUSED and not is_equal(rows, expected):
                differences[call] = rows[0], expected[0]
    assert not differences, "\n".join(map(str, differences.items()))
    assert compared_count > 500


def test_operators_of_a_plan_are_exact_over_many_rows(fetch_rows):
    values = [value for bit_count in (1, 8, 63, 64, 128, 256) for value in generate_values(5, bit_count)]
    table, counts = format_table(values, values), Counter(values)
    expected_results = {
        f"SELECT a FROM {table} ORDER BY a": [[value] for value in sorted(values)],
        f"SELECT a FROM {table} ORDER BY a DESC LIMIT 9": [[value] for value in sorted(values)[:-10:-1]],
        f"SELECT a, sum(a) FROM {table}, range(3000) GROUP BY a ORDER BY a": [
            [value, 3000 * value * counts[value]] for value in sorted(counts)
        ],
        f"SELECT sum(a), sum(DISTINCT a), count(DISTINCT a) FROM {table}, range(3000)": [
            [3000 * sum(values), sum(counts), len(counts)]
        ],
        f"SELECT sum(a) OVER (ORDER BY a ROWS 20 PRECEDING) AS total FROM {table} ORDER BY total": sorted(
            [sum(sorted(values)[max(0, index - 20) : index + 1])] for index in range(len(values))
        ),
        f"SELECT count(*) FROM {table} p JOIN {table} q ON p.a + 1 = q.a": [
            [sum(counts[value + 1] for value in values)]
        ],
        f"SELECT count(*) FROM {table} p JOIN {table} q ON p.a < q.a": [
            [sum(p < q for p in values for q in values)]
        ],
        f"SELECT DISTINCT p.a - q.a FROM {table} p, {table} q ORDER BY 1": [
            [value] for value in sorted({p - q for p in values for q in values})
        ],
    }
    for query, expected in expected_results.items():
        assert is_equal(fetch_rows(query), expected), query[:60]


@pytest.mark.parametrize(
    ("type_name", "bit_count"), [("TINYINT", 8), ("INTEGER", 32), ("BIGINT", 64), ("HUGEINT", 128)]
)
def test_cast_to_an_integer_type_is_exact_or_null(fetch_rows, type_name, bit_count):
    limit = 2 ** (bit_count - 1)
    values = [
        sign * base + offset
        for sign in (1, -1)
        for base in (0, limit, 2 * limit, 2**256)
        for offset in (-1, 0, 1)
    ]
    query = (
        f"SELECT TRY_CAST(a AS {type_name}), TRY_CAST(a AS U{type_name}) FROM {format_table(values, values)}"
    )
    expected = [[a if -limit <= a < limit else None, a if 0 <= a < 2 * limit else None] for a in values]
    assert is_equal(fetch_rows(query), expected)
