import json
from contextlib import closing

import pytest

from chainfill.query.errors import InvalidRequestError
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession, use_local_fragments
from tests.query.sql.test_engine import SENDERS, SOURCES, store_swaps
from tests.query.stored_chain import parse_definition


@pytest.fixture(scope="module")
def engine():
    with closing(LocalEngine()) as engine:
        yield engine


@pytest.mark.parametrize(
    ("query", "parameters", "expected"),
    [
        ("SELECT ?, ?, ?, ?", '[1, "a", true, null]', [1, "a", True, None]),
        ("SELECT $2, $1, $2", "[1, 2]", [2, 1, 2]),
        ("SELECT $Text", """{"text": "'); DROP TABLE t; -- $1 ? \\\\"}""", ["'); DROP TABLE t; -- $1 ? \\"]),
        ("SELECT 5 -$1, -$1, $1 ** 2, $1::VARCHAR", "[-3]", [8, 3, 9.0, "-3"]),
        ("SELECT $1 - 1", f"[{2**256}]", [str(2**256 - 1)]),
        ("SELECT $1::BIGNUM + 1", f'["{-(2**255)}"]', [str(1 - 2**255)]),
        ("SELECT $1::VARCHAR", "[0.12345678901234567890123]", ["0.12345678901234567890123"]),
        ("SELECT 3::BIGNUM * $1", "[1e30]", [str(3 * 10**30)]),
        ("SELECT 2 IN $1, 2 IN $2, $3", "[[1, 2], [], [[1], [null]]]", [True, False, [[1], [None]]]),
        ("SELECT $1::TIMESTAMP", '["2024-03-02 09:00:00+02"]', ["2024-03-02 07:00:00"]),
        ("SELECT count(*) FROM (FROM range($1) LIMIT $2)", "[9, 4]", [4]),
        (
            "SELECT 'é', (?), count(*) OVER w, -?, count(*) OVER w FROM range(?) t(n) WHERE n > ?"
            " WINDOW w AS (ORDER BY n ROWS ? PRECEDING) ORDER BY n DESC LIMIT ?",
            "[7, 8, 60, 50, 2, 1]",
            ["é", 7, 3, -8, 3],
        ),
        ("FROM (SELECT ? AS x) SELECT ?, x, position(? IN ?)", '[1, 2, "b", "ab"]', [2, 1, 2]),
        ("SELECT 7::BIGNUM IN $1, 7::BIGNUM > ALL($1)", '[["7", "5"]]', [True, False]),
        pytest.param("SELECT length($1)", json.dumps(["é" * 200_000]), [200_000], id="long text"),
    ],
)
def test_values_are_constants(engine, query, parameters, expected):
    assert json.loads(engine.run_query(query, parameters=parameters).rows) == [expected]


@pytest.mark.parametrize(
    ("query", "parameters", "message"),
    [
        ("SELECT $a", None, r"no value for \$a"),
        ("SELECT ?, ?", "[1]", r"no value for \$2"),
        ("SELECT 1", "[1]", r"a value for \$1"),
        ("SELECT $a", '{"a": 1, "A": 2}', "letter case"),
        ("SELECT $1", '[{"a": 1}]', "must be a string"),
        ("SELECT $1", '["a\\u0000b"]', "U\\+0000"),
        ("SELECT 1, 2 ORDER BY $1", "[2]", "cannot name a column"),
        ("SELECT 1, 2 GROUP BY $1", "[2]", "cannot name a column"),
        ("SELECT $1, $1, $1", json.dumps(["x" * 400_000]), "more than 1,000,000"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_invalid_parameters_are_refused(engine, query, parameters, message):
    with pytest.raises(InvalidRequestError, match=message):
        engine.run_query(query, parameters=parameters)


async def test_values_use_the_indexes_in_any_letter_case(engine, tmp_path, monkeypatch):
    use_local_fragments(monkeypatch)
    chain, values = await store_swaps(tmp_path, parse_definition(SOURCES), 200)
    for predicate, senders in (("= $1", SENDERS[0]), ("IN $1", SENDERS[:3])):
        parameters = json.dumps([senders]).replace("a", "A")
        with closing(LocalSession(LocalReaders(tmp_path), [chain])) as session:
            query = f"SELECT count(*) FROM my_pool_Swap WHERE sender {predicate}"
            rows = json.loads(engine.run_query(query, session, parameters).rows)
        assert rows == [[sum(sender in senders for sender, *_ in values)]]
        assert session.requests[0].conditions.values["sender"] in (senders, [senders])
