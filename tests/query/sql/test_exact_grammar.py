"""Ordinary SQL with parameters must equal exact arithmetic, and what cannot is refused."""

import json
import os
from contextlib import closing
from fractions import Fraction
from operator import itemgetter
from random import Random

import duckdb
import pytest

from chainfill.query.errors import InvalidRequestError
from tests.query.sql.exact_grammar import COMPARISONS, Expression, Grammar
from tests.query.sql.local_engine import LocalEngine

pytestmark = pytest.mark.xdist_group("sql_grammar")

SEED_COUNT = int(os.environ.get("CHAINFILL_SQL_SEEDS", "4"))
QUERIES_PER_SEED = 25
ROW_COUNT, GROUP_COUNT = 12, 3
TABLE = f"(SELECT '{10**18 + 1}'::BIGNUM AS a, 7::BIGINT AS n, 1::DOUBLE AS f, '1' AS s)"


@pytest.fixture(scope="module")
def engine():
    with closing(LocalEngine()) as engine:
        yield engine


def generate_query(random, rows, parameters):
    """Return its text and its rows."""

    def create_grammar(texts, operand_rows):
        operands = [Expression(text, itemgetter(index)) for index, text in enumerate(texts)]
        return Grammar(random, operands, operand_rows, parameters)

    grammar = create_grammar("ab", rows)
    groups = [rows[index::GROUP_COUNT] for index in range(GROUP_COUNT)]
    match random.choice(["where", "select", "filter", "having", "window", "join"]):
        case "where":
            condition = grammar.generate_condition()
            expected = [[index] for index, row in enumerate(rows) if condition.evaluate(row)]
            return f"SELECT id FROM t WHERE {condition.text} ORDER BY id", expected
        case "select":
            items = grammar.generate_integer(), grammar.generate_condition()
            expected = [[item.evaluate(row) for item in items] for row in rows]
            return f"SELECT {items[0].text}, {items[1].text} FROM t ORDER BY id", expected
        case "filter":
            (text, evaluate), condition = grammar.generate_integer(), grammar.generate_condition()
            items = f"coalesce(sum({text}::BIGNUM) FILTER ({condition.text}), 0), count_if({condition.text})"
            matches = [list(filter(condition.evaluate, group)) for group in groups]
            expected = [[sum(map(evaluate, group)), len(group)] for group in matches]
            return f"SELECT {items} FROM t GROUP BY id % 3 ORDER BY id % 3", expected
        case "having":
            totals = [(sum(a for a, _ in group), group[-1][1]) for group in groups]
            condition = create_grammar(["sum(a)", "arg_max(b, id)"], totals).generate_condition()
            expected = [[index] for index, row in enumerate(totals) if condition.evaluate(row)]
            return f"SELECT id % 3 AS k FROM t GROUP BY k HAVING {condition.text} ORDER BY k", expected
        case "window":
            frames = [
                (rows[index][0] + (index and rows[index - 1][0]), row[1]) for index, row in enumerate(rows)
            ]
            condition = create_grammar(["sum(a) OVER w", "b"], frames).generate_condition(
                allows_subquery=False
            )
            window = f"ORDER BY id ROWS {grammar.format_constant('1')} PRECEDING"
            expected = [[condition.evaluate(row), row[0]] for row in frames]
            return (
                f"SELECT {condition.text}, sum(a) OVER w FROM t WINDOW w AS ({window}) ORDER BY id",
                expected,
            )
        case "join":
            pairs = [(a, b) for a, _ in rows for _, b in rows]
            condition = create_grammar(["t.a", "u.b"], pairs).generate_condition(allows_subquery=False)
            return f"SELECT count(*) FROM t JOIN t u ON {condition.text}", [
                [sum(map(condition.evaluate, pairs))]
            ]


def create_table(engine, random):
    """Return the rows of the table `t`."""
    bases = [random.choice([10**18, 25 * 10**17, -(10**18), 2**200]) for _ in "ab"]
    rows = [tuple(base + random.randint(-3, 3) for base in bases) for _ in range(ROW_COUNT)]
    values = ", ".join(f"({index}, '{a}', '{b}')" for index, (a, b) in enumerate(rows))
    with engine.database.open_session():
        engine.database.connection.execute(
            f"CREATE OR REPLACE TABLE t (id INT, a BIGNUM, b BIGNUM); INSERT INTO t VALUES {values}"
        )
    return rows


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_equal_exact_arithmetic(engine, seed):
    random = Random(seed)
    rows = create_table(engine, random)
    for _ in range(QUERIES_PER_SEED):
        query, expected = generate_query(random, rows, parameters := [])
        content = f"[{', '.join(parameters)}]"
        try:
            result = json.loads(engine.run_query(query, parameters=content).rows)
        except (InvalidRequestError, duckdb.Error) as error:
            pytest.fail(f"{query} with {content}: {error}")
        assert [[int(value) for value in row] for row in result] == expected, (query, content)


INDIRECT_OPERANDS = [
    "SELECT id FROM t WHERE {condition} (SELECT {value})",
    "SELECT id FROM t WHERE {condition} ALL (SELECT {value})",
    "SELECT id FROM t WHERE {condition} coalesce(CASE WHEN id < 0 THEN 1e-7 END, {value}, 0)",
    "SELECT id FROM t WHERE {condition} CASE WHEN id < 0 THEN 1e-2 ELSE {value} END",
    "WITH p AS (SELECT {value} AS x) SELECT id FROM t, p WHERE {condition} x",
    "SELECT id FROM t JOIN (VALUES (1, {value}), (2, 5), (3, 1e-9)) v(k, x) ON {condition} x AND k = 1",
    "SELECT id FROM (SELECT *, {value} AS x FROM t) WHERE {condition} x",
    "SELECT id FROM t, (SELECT {value} AS x) GROUP BY id, a, b, x HAVING {condition} x",
]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_comparisons_with_a_double_operand_are_answered(engine, seed):
    """A constant is met exactly by some rows. A computed DOUBLE is far from the value of every row."""
    random = Random(seed)
    rows = create_table(engine, random)
    grammar = Grammar(random, [Expression(name, itemgetter(i)) for i, name in enumerate("ab")], rows, None)
    for template in INDIRECT_OPERANDS:
        # Only a fraction can be compared with a DOUBLE.
        text, evaluate = grammar.generate_number(random.randint(0, 1))
        values = [Fraction(evaluate(row)) / 10**18 for row in rows]
        constant = f"{float(random.choice(values)):.{random.choice([2, 14])}e}"
        operands = {constant: Fraction(constant), "(SELECT count(*) + 25 FROM t) / 100": Fraction(37, 100)}
        for operand, bound in operands.items():
            symbol, compare = random.choice(list(COMPARISONS.items()))
            query = template.format(condition=f"{text} / 1e18 {symbol}", value=operand) + " ORDER BY id"
            expected = [[index] for index, value in enumerate(values) if compare(value, bound)]
            assert json.loads(engine.run_query(query).rows) == expected, query


def test_each_name_of_an_exact_type_casts_exactly(engine):
    names = duckdb.sql(
        "SELECT DISTINCT type_name FROM duckdb_types() WHERE logical_type SIMILAR TO '.*(INT|INTEGER|BIGNUM)'"
    ).fetchall()
    assert len(names) > 25
    casts = ", ".join(f"((a - 2) / 1e18 + 0.5)::{name}" for (name,) in names)
    assert set(map(int, json.loads(engine.run_query(f"SELECT {casts} FROM {TABLE}").rows)[0])) == {1}


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a / 1e18 > '1' FROM t",
        "SELECT a / 1e18 > (SELECT 1e0) AND a / 1e18 > ALL (SELECT 1e0) FROM t",
        "SELECT a / 1e18 > coalesce(NULL, 1e0, 1e-3) AND nullif(a / 1e18, (SELECT 1e0)) IS NOT NULL FROM t",
        "SELECT count(*) = 1 AND min(low) = 1 FROM t JOIN (VALUES (0, 1e0), (1e0, 1e99), (NULL, 1e-40))"
        " v(low, high) ON a / 1e18 > low AND a / 1e18 <= high",
        "SELECT (a - a) / 1e18 = -x AND (a - a) / 1e18 = x FROM t, (VALUES (0e0), (1e-3)) v(x) ORDER BY x",
        "SELECT (a / 1e18, 0) > (1, f) AND (a / 1e18, n) NOT IN (VALUES (1, 7), (2, 7)) FROM t",
        "SELECT a / 1e18 > CASE WHEN n > 1 THEN 1e0 ELSE n END FROM t",
        "SELECT typeof(1e18) = 'DOUBLE' AND a / 1e18 < x AND typeof(x) = 'DOUBLE' FROM t, (SELECT 1e18 AS x)",
        "SELECT (n - 1, 2) IN (SELECT (n, 2) FROM t UNION SELECT (6, 2)) AND a * 2 > 1 FROM t",
        "SELECT a / 1e18::BIGINT > 1 FROM t",
        "SELECT a / 1e18 * 0.00045 < rate FROM t, (SELECT 1 - 9995e-4 AS rate)",
        "SELECT a / 1e18 > rate FROM t, (SELECT 1.001e0 - 1 AS rate)",
        "SELECT a / 1e18 * 1.7 > coalesce('1.5', 1e3) AND a / 1e18 < coalesce('5000000000', 1e3) FROM t",
        "SELECT n > coalesce('6.5', 1e3) FROM t",
        "SELECT a / 1e18 * 0.8 > CASE WHEN n > 1 THEN '0.75' ELSE 1e3 END FROM t",
        "SELECT a / 1e18 > 1 AND (a / 1e18 > minimum) IS NULL FROM t, (SELECT NULL AS minimum)",
        "SELECT (NULL IS NULL OR a / 1e18 > NULL) AND (a / 1e18 IN (1, NULL)) IS NULL FROM t",
        "SELECT (a / NULL > 1) IS NULL AND (a * NULL * 0.5 > 1) IS NULL AND a / 1e18 NOT IN [1, NULL] FROM t",
        "SELECT a / 1e18 NOT BETWEEN NULL AND 1 AND nullif(a / 1e18, NULL) IS NOT NULL FROM t",
        "SELECT nullif(a / 1e18, 1) IS NOT NULL FROM t",
        "SELECT a / 1e18 NOT BETWEEN f - 1 AND 1 FROM t",
        "SELECT (a / 1e18, 1) NOT IN (SELECT 1, 1) FROM t",
        "SELECT a / 1e18 > ALL (SELECT n - 6 FROM t u WHERE u.n = t.n ORDER BY 1 LIMIT 1) FROM t",
        "SELECT a / 1e18 > CASE WHEN n > 1 THEN 1e0 ELSE 1e6 END FROM t",
        "SELECT true, first(a) / 1e18 FROM t GROUP BY n HAVING first(a) / 1e18 > 1",
        "SELECT count_if(a / 1e18 > 1) = 1, a / 1e18 FROM t GROUP BY ALL",
        "SELECT a / 1e18 > 1, a / 1e18 FROM t GROUP BY a",
        "(SELECT a / 1e18 > 1 AS x FROM t ORDER BY x LIMIT 9) ORDER BY x DESC LIMIT 2",
        "SELECT count_if(n > 1 AND n < 9) = 1 AND sum((n BETWEEN 1 AND 9)::INT) = 1 FROM t",
        "SELECT bool_or(n < 0 OR a > 1) AND max([x FOR x IN [n] IF x > 1 AND x < 9]) = [7] FROM t",
        "SELECT min(x) = 1 FROM (SELECT n > 1 AND n < 9 AS x FROM t UNION ALL SELECT 2)",
    ],
)
def test_condition_holds_in_exact_arithmetic(engine, query):
    assert json.loads(engine.run_query(f"WITH t AS {TABLE} {query}").rows)[0][0] is True


@pytest.mark.parametrize(
    "expression",
    [
        "[a / 1e18] > [1]",
        "{x: a / 1e18} = {x: 1}",
        "list_position([1], a / 1e18)",
        "cast_to_type(a * 0.997, n)",
        "[a * 0.997]::BIGINT[]",
        "a / 1e18 = s",
        "{x: a / 1e18, y: f} = {x: 1, y: f}",
    ],
)
def test_any_other_exact_use_of_a_fraction_is_refused(engine, expression):
    with pytest.raises(InvalidRequestError, match="would round"):
        engine.run_query(f"SELECT {expression} FROM {TABLE}")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a / 1e18 = f AND a * f = 1e18 AND a / 1e18 = 1::DOUBLE AND a * 1::FLOAT(53) = 1e18 FROM t",
        "SELECT 1/3 * a > 1 AND a * sqrt(2) > 1 AND a / 3 > 1 AND a / n > 1 AND (a / a)::INT = 1 FROM t",
        "SELECT true, a / 1e18 AS x, x::INT FROM t WHERE x = 1 AND x * 2 = 2",
        "SELECT true, sum(a) / 1e18 AS x FROM t HAVING x = 1",
        "SELECT a / 1e18 = 1 FROM t GROUP BY a / 1e18",
        "SELECT a / 1e18 = (SELECT max(a / 1e18) FROM t) AND coalesce(a / 1e18, 0) = 1 FROM t",
        "SELECT n / nullif(a / 1e18, 0) = 7 AND sign(a / 1e18) = 1 AND isfinite(a / 1e18) FROM t",
        "SELECT count(a / 1e18) = 1 AND arg_max(n, a / 1e18) = 7 AND sum(a / 1e18) = 1 FROM t",
        "SELECT rank() OVER (ORDER BY a / 1e18) = 1 AND a / 1e18 IS NOT NULL FROM t",
        "SELECT a * scale = 1 FROM t, (VALUES (1e-18)) v(scale)",
        "SELECT (a / 1e18)::REAL = 1 AND a / 1e18 = 1::FLOAT AND a / 1e18 < 'Infinity' FROM t",
        "SELECT ({eth: a / 1e18, n: n}).n = 7 AND len([a / 1e18, 2]) = 2 FROM t",
        "SELECT true, n::DOUBLE AS x, (a / 1e18)::REAL AS y FROM t WHERE a / 1e18 < x AND y = 1",
        "SELECT a / 1e18 < CASE WHEN n > 1 THEN 1e60 ELSE f END FROM t",
        "SELECT (a / 1e18, 1) > (f, 0) AND a / 1e18 IN [2, f] FROM t",
        "SELECT a / 1e18 = (SELECT 1::DOUBLE) AND a / 1e18 > (SELECT 1 / 3) FROM t",
        "SELECT count(*) = 3 FROM (WITH RECURSIVE r AS (SELECT 1e0 AS x UNION ALL"
        " SELECT x / 2 FROM r, t WHERE a / 1e18 / 4 < x AND a / 1e18 * 0.3 < x) FROM r)",
    ],
)
def test_floating_point_use_of_a_fraction_is_accepted(engine, query):
    assert json.loads(engine.run_query(f"WITH t AS {TABLE} {query}").rows)[0][0] is True
