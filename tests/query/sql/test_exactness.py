import json
from contextlib import closing

import pytest

from chainfill.model.config import ApiConfig
from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine import QueryEngine


@pytest.fixture(scope="module")
def evaluate_expression():
    """`a` is 10**18 + 1, which equals 1e18 as a DOUBLE."""

    def select_expression(expression, clause=""):
        query = f"SELECT {expression} FROM (SELECT '1000000000000000001'::BIGNUM AS a) {clause}"
        return json.loads(engine.run_query(query, {}).rows)[0][0]

    with closing(QueryEngine(ApiConfig(), 1)) as engine:
        yield select_expression


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("a - 1e18", "1"),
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
        ("(NULL::VARCHAR)::TIMESTAMP IS NULL AND 'epoch'::TIMESTAMP = '1970-01-01T00:00:00Z'", True),
        ("a::BIGINT * 1e18", 1e36),
        ("a / 1e18", 1.0),
        ("a * 0.5", 5e17),
        ("avg(a) OVER ()", 1e18),
        ("log10(a)", 18.0),
    ],
)
def test_expression_is_exact_unless_it_is_floating_point(evaluate_expression, expression, expected):
    assert evaluate_expression(expression) == expected


def test_rewritten_expression_stays_equal_to_its_copy_in_group_by(evaluate_expression):
    assert evaluate_expression("abs(a) - 1e18", "GROUP BY abs(a) - 1e18") == "1"


@pytest.mark.parametrize(
    "expression",
    [
        "a % 1e18",
        "a // 10 ** 18",
        "fmod(a, 3)",
        "(SELECT a INTERSECT SELECT 1e18)",
        "(10 ** 30)::BIGNUM",
        "TRY_CAST(a AS DECIMAL(38, 0))",
    ],
)
def test_inexact_expression_is_refused(evaluate_expression, expression):
    with pytest.raises(InvalidRequestError, match=r"would round|no cast"):
        evaluate_expression(expression)
