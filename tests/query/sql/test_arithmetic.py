"""Arithmetic on wide integers, against PostgreSQL's `numeric`."""

import json
import os
import re
from contextlib import closing
from decimal import Decimal
from random import Random

import duckdb
import psycopg
import pytest

from chainfill.query.errors import InvalidRequestError
from chainfill.testbed.postgres import PostgresServer
from tests.query.sql.local_engine import LocalEngine

pytestmark = pytest.mark.xdist_group("sql_arithmetic")

SEED_COUNT = int(os.environ.get("CHAINFILL_SQL_SEEDS", "4"))
QUERIES_PER_SEED = 30
COLUMN_TYPES = {"a": "BIGNUM", "b": "BIGNUM", "fee": "BIGINT", "u": "UBIGINT", "price": "DECIMAL(20, 4)"}
BOUNDARY_BITS = [0, 1, 8, 32, 53, 63, 64, 94, 126, 127, 128, 255]
INTEGERS = ["fee", "u", "-1", "3", "10000", "1e18", "10 ^ 20", "2.5e30", str(2**200 + 1), "7::DECIMAL(9, 0)"]
FRACTIONS = ["price", "0.5", "-0.997", "1e-6", "2.0", f"{2**130}.5", "(1 - 0.003)"]
RECIPROCALS = {"1e18": "1e-18", "-8": "-0.125", "0.04": "25"}
"""PostgreSQL's `/` keeps only 16 digits or more, so it gets these as factors."""
COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"]
QUERIES = [
    "SELECT {integer}, {condition} FROM t ORDER BY id",
    "SELECT ({fraction})::BIGNUM, TRY_CAST(({fraction}) % 1e20 AS DECIMAL(38, 3)) FROM t ORDER BY id",
    "SELECT id, {integer} AS x FROM t WHERE {condition} ORDER BY x, id",
    "SELECT id % 3, sum({integer}) * count(*), div(max({integer}), 7) FROM t GROUP BY id % 3 ORDER BY 1",
    "SELECT {integer}, count(*) FROM t GROUP BY {integer} HAVING sum({integer}) > 0.5 ORDER BY {integer}",
    "SELECT sum({integer}) OVER (ORDER BY id ROWS 3 PRECEDING) * lag(b) OVER (ORDER BY id) FROM t"
    " ORDER BY id",
    "WITH s AS (SELECT id, fee, u, price, {integer} AS a, a * b AS b FROM t)"
    " SELECT {integer} FROM s ORDER BY id",
    "SELECT count(*) FILTER (WHERE {condition}), sum(CASE WHEN {condition} THEN {integer} ELSE 0 END) FROM t",
    "SELECT id FROM t WHERE {integer} < (SELECT max({integer}) * 2 FROM t) - 0.5 ORDER BY id",
]


def generate_wide_integer(random):
    bit_count = random.choice(BOUNDARY_BITS)
    magnitude = random.choice([2**bit_count + random.randint(-1, 1), random.getrandbits(bit_count)])
    return random.choice([-1, 1]) * magnitude


def generate_rows(random):
    for _ in range(60):
        a, fee = generate_wide_integer(random), random.choice([0, -7, 3000, 2**32 + 1, -(2**63)])
        b = random.choice([generate_wide_integer(random), generate_wide_integer(random), a, 2 * a, a // 2])
        values = [a, b, fee, random.choice([0, 1, 2**64 - 1]), Decimal(random.randint(-30000, 30000)) / 10**4]
        yield [None if random.random() < 0.03 else value for value in values]


def generate_number(random, depth, allows_fraction):
    """Return an expression that involves a BIGNUM. `div` stands for `//`."""
    if depth == 0:
        return random.choice("ab")
    operand = generate_number(random, depth - 1, allows_fraction)
    others = [generate_number(random, random.randrange(depth), allows_fraction), random.choice(INTEGERS)]
    other = random.choice(others + [random.choice(FRACTIONS)] * 2 * allows_fraction)
    left, right = random.sample([operand, other], 2)
    divisor = f"nullif({right}, 0)" if right in COLUMN_TYPES else right
    if right not in (*COLUMN_TYPES, *INTEGERS, *FRACTIONS):
        divisor = f"(abs({right}) + 1)"
    rounding = random.choice(["abs", "-", "floor", "ceil", "round", "trunc"])
    forms = [f"({left} {symbol} {right})" for symbol in "+-**"] + [f"{left} * {right}"]
    forms += [f"{random.choice(['round', 'trunc'])}({operand}, {random.choice([-2, 2])})"]
    forms += [f"(({operand}) / {random.choice(list(RECIPROCALS))})"] * allows_fraction
    return random.choice(
        [*forms, f"div({left}, {divisor})", f"(({left}) % ({divisor}))", f"{rounding}({operand})"]
    )


def generate_condition(random):
    subject = generate_number(random, random.randrange(3), True)
    bounds = [
        random.choice([generate_number(random, 1, True), *random.sample(FRACTIONS + INTEGERS, 2)])
        for _ in "12"
    ]
    left, right = random.sample([subject, bounds[0]], 2)
    return random.choice(
        [
            *[f"{left} {random.choice(COMPARISONS)} {right}"] * 3,
            f"{left} BETWEEN {right} AND {bounds[1]}",
            f"{subject} NOT IN ({bounds[0]}, {bounds[1]})",
        ]
    )


def convert_to_postgres(query):
    query = query.replace("BIGNUM", "numeric(1000, 0)").replace("TRY_CAST", "CAST")
    for divisor, factor in RECIPROCALS.items():
        query = query.replace(f"/ {divisor}", f"* {factor}")
    return query.replace("10 ^ 20", "1e20")


def convert_values(rows):
    return [
        [value if value is None or type(value) is bool else Decimal(value) for value in row] for row in rows
    ]


@pytest.fixture(scope="module")
def postgres(tmp_path_factory):
    with (
        PostgresServer(tmp_path_factory.mktemp("postgres")) as server,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        yield connection


@pytest.fixture(scope="module")
def engine():
    with closing(LocalEngine()) as engine:
        yield engine


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_equal_postgres(engine, postgres, seed):
    random = Random(seed)
    texts = (
        ", ".join("NULL" if item is None else f"'{item}'" for item in row) for row in generate_rows(random)
    )
    values = ", ".join(f"({index}, {text})" for index, text in enumerate(texts))
    columns = ", ".join(f"{name} {type_name}" for name, type_name in COLUMN_TYPES.items())
    statements = f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT, {{}}); INSERT INTO t VALUES {values}"
    with engine.database.open_session():
        engine.database.connection.execute(statements.format(columns))
    postgres.execute(statements.format(re.sub("BIGNUM|U?BIGINT", "numeric", columns)))
    for _ in range(QUERIES_PER_SEED):
        query = random.choice(QUERIES).format(
            integer=generate_number(random, random.randint(1, 3), False),
            fraction=generate_number(random, random.randint(1, 3), True),
            condition=generate_condition(random),
        )
        expected = postgres.execute(convert_to_postgres(query)).fetchall()
        try:
            rows = json.loads(engine.run_query(query.replace("div(", "divide(")).rows)
        except (InvalidRequestError, duckdb.Error) as error:
            pytest.fail(f"{query}: {error}")
        assert not any(isinstance(value, float) for row in rows for value in row), query
        assert convert_values(rows) == convert_values(expected), query


TABLE = (
    f"(SELECT '{10**18 + 1}'::BIGNUM AS a, 3000::BIGINT AS fee, {10**18 + 1}::BIGINT AS n, 0.5::DOUBLE AS f)"
)
A = 10**18 + 1


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (
            "SELECT a > 0.5, a * -1, a * fee, a * a // fee % 1e9 FROM t",
            [True, -A, A * 3000, A * A // 3000 % 10**9],
        ),
        (
            "SELECT a % 1e18, a // 10 ** 18, a * 1e18, a - 10 ** 18, a + 1::DECIMAL(38, 0) FROM t",
            [1, 1, A * 10**18, 1, A + 1],
        ),
        (
            "SELECT (10 ** 30)::BIGNUM, (2 * 1e30)::BIGNUM, length((7::BIGNUM * 3)::VARCHAR)::TEXT",
            [10**30, 2 * 10**30, 2],
        ),
        ("FROM unnest([(2 * 1e30)::BIGNUM, 7::BIGNUM * 3]) LIMIT 1", [2 * 10**30]),
        (
            "SELECT upper(TRY((2 * 1e30)::BIGNUM)::VARCHAR), TRY_CAST(a AS DECIMAL(38, 0)) FROM t",
            [2 * 10**30, A],
        ),
        (
            f"SELECT {2**256 - 1} * 2, 2 * 3 * a, a.multiply(2), mod(a, 10) FROM t",
            [2**257 - 2, 6 * A, 2 * A, 1],
        ),
        ("SELECT a + 0.5 > 1000000000000000001, n = 10 ** 18, a = 10 ** 18 FROM t", [True, False, False]),
        (
            "SELECT (a * 0.5)::HUGEINT, floor(a * 0.5)::BIGNUM, (a * 0.5) // 1 FROM t",
            [A // 2 + 1, A // 2, A // 2],
        ),
        (
            "SELECT a * 0.5, a * 1.0, a * f, a * fee / 1e18, (a * 0.5) % 2 FROM t",
            [5e17, 1e18, 5e17, 3000.0, 0.5],
        ),
        (
            "SELECT a / 1e18 > 1, (a / 1e18)::DECIMAL(38, 18), a / 1e18 FROM t",
            [True, "1.000000000000000001", 1.0],
        ),
        ("SELECT abs(a), 2 AS k, round(1.25, k - 1) FROM t", [A, Decimal(2), "1.3"]),
        ("SELECT sum(a) * 0.5 FROM t GROUP BY fee HAVING sum(a) * 0.5 < sum(a)", [5e17]),
        ("SELECT a + 1e30::DECIMAL(38, 0) FROM t", [A + 10**30]),
        ("SELECT a + (10 ** 30)::HUGEINT FROM t", [A + 10**30]),
        ("SELECT a * 2 AS x, x * x AS y FROM t WHERE y > 0.5", [2 * A, 4 * A * A]),
        (
            "SELECT list_transform([a], lambda x: x * x + 1)[1], COLUMNS('^a$|fee') * 2 FROM t",
            [A * A + 1, 2 * A, 6000],
        ),
        ("SELECT (fee // 7) * sum(a), a * 0.5 > 1 FROM t GROUP BY fee // 7, a * 0.5", [428 * A, True]),
        ("SELECT DISTINCT t.a * fee FROM t ORDER BY a * t.fee LIMIT 2 * 3", [A * 3000]),
        ("SELECT t.a * 2, u.a * 2 FROM t JOIN (SELECT f AS a FROM t) u ON t.a * fee > 1.5", [2 * A, 1.0]),
        ("SELECT u.a * 2 FROM t ASOF JOIN t u ON t.a * 2 >= u.a", [2 * A]),
        ("SELECT a * date_diff('day', DATE '2024-01-01', DATE '2024-01-01' + fee::INT) FROM t", [3000 * A]),
        ("SELECT TRY(a // (fee - 3000)), TRY(a * a % (a - a)), a * NULL FROM t", [None] * 3),
        (
            "WITH RECURSIVE r(x) AS (SELECT a FROM t UNION ALL SELECT x * x FROM r WHERE x < 1e40)"
            " SELECT max(x) FROM r",
            [A**4],
        ),
    ],
)
def test_arithmetic_is_exact_wherever_it_stands(engine, query, expected):
    [row] = json.loads(engine.run_query(f"WITH t AS {TABLE} FROM ({query})").rows)
    assert row == [str(value) if type(value) is int else value for value in expected]


def test_columns_keep_the_names_and_types_of_the_query_as_written(engine):
    for condition in "true", "a > 0.5":
        result = engine.run_query(
            f"SELECT a * fee, fee * 2, a * 0.5, abs(a), a FROM {TABLE} WHERE {condition}"
        )
        assert [(column.name, column.type) for column in result.columns] == [
            ("(a * fee)", "BIGNUM"),
            ("(fee * 2)", "BIGINT"),
            ("(a * 0.5)", "DOUBLE"),
            ("abs(a)", "BIGNUM"),
            ("a", "BIGNUM"),
        ]


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("a * a > f", "would round"),
        ("a // f", "would round"),
        ("a / 3 > a", "a // b"),
        ("(a / fee)::BIGNUM", "a // b"),
        ("coalesce(a * fee, 0.5)", "No type holds both"),
        ("greatest(a, 0.5)", "No type holds both"),
        ("a IN (SELECT 0.5)", "No type holds both"),
        ("a // (fee - 3000)", "Division by zero"),
        ("a * a % (a - a)", "Division by zero"),
        ("(a * a * a)::DECIMAL(38, 0)", "Could not convert"),
        ("n * n", "Overflow"),
        ("list_reduce(list_resize([a], 40, a), lambda x, y: bignum_multiply(x, x))", "grown beyond"),
        ("list_reduce([a, a], lambda x, y: x * y)", "would round"),
        ("a > 0.5, missing", '"missing" not found'),
    ],
)
def test_what_cannot_be_exact_is_refused(engine, expression, message):
    with pytest.raises((InvalidRequestError, duckdb.Error), match=message):
        engine.run_query(f"SELECT {expression} FROM {TABLE}")
