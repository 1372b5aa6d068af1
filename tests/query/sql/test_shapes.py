"""Cached forms and direct scans, against a query that is bound afresh and read in partitions."""

import json
from contextlib import closing
from random import Random

import duckdb
import pytest

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql import direct_scans
from chainfill.query.sql.engine import binding, queries, shapes
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession, use_local_fragments
from tests.query.sql.query_generator import POOLS, SENDERS
from tests.query.sql.test_distribution import chains  # noqa: F401
from tests.query.sql.test_engine import SOURCES
from tests.query.stored_chain import StoredChain, parse_definition

# ruff: noqa: F811

VALUES = {
    "sender": [*SENDERS[:2], *(sender.replace("a", "A") for sender in SENDERS[:2]), "0x", f"0x{0:064x}"],
    "pool": POOLS,
    "number": [0, 1, 2, 3, 150, 999_999_999, 2**31, 10**30, -4, 0.5, "1e18"],
    "time": ["2023-11-16", "2023-11-16 05:00:00", "2023-11-16 05:00:00+02", "2023-13-45", "9999-01-01"],
}
TEMPLATES = [
    "SELECT tick, count(*) FROM Pool_Swap WHERE sender = '{sender}' AND tick < {number} GROUP BY 1"
    " ORDER BY 1",
    "SELECT sum(abs(amount)) FROM Pool_Swap WHERE address IN ('{pool}', '{sender}') AND amount > {number}",
    "SELECT count(*) FROM Pool_Swap WHERE block_timestamp >= '{time}' OR block_timestamp::DATE = '{time}'",
    "SELECT count(*), '{sender}' FROM Pool_Mint WHERE detail.note <> '{sender}' AND sender IN ['{sender}']",
    "SELECT count(*) FROM (SELECT amount * 0.5 > {number} AS x, tick * 0.25 AS y FROM Pool_Swap)"
    " WHERE y > {number}",
    "SELECT (SELECT count(*) FROM Pool_Swap WHERE block_number BETWEEN {number} AND {number})",
    "SELECT count(*) FROM Pool_Swap WHERE chain = 'other' AND log_index > {number} -- '{sender}'",
    "SELECT test.Pool_Swap.tick FROM test.Pool_Swap WHERE log_index = {number} ORDER BY {number}",
    "WITH Pool_Mint AS (FROM Pool_Swap WHERE tick = {number}) SELECT count(Pool_Mint.tick) FROM Pool_Mint",
    "SELECT count(*) FROM events WHERE args->>'sender' = '{sender}' AND address = '{pool}'",
]


class RandomValues:
    def __init__(self, random):
        self._random = random

    def __getitem__(self, name):
        return self._random.choice(VALUES[name])


@pytest.fixture
def run_query(chains, monkeypatch):
    """Its function returns the columns and rows or the error, and the scans."""

    def run(query, query_chains=chains):
        with closing(LocalSession(LocalReaders(chains[0].directory), query_chains, True)) as session:
            try:
                result = engine.run_query(query, session)
            except (InvalidRequestError, duckdb.Error) as error:
                return type(error), session.requests
        return (result.columns, json.loads(result.rows)), session.requests

    use_local_fragments(monkeypatch)
    monkeypatch.setattr(binding, "_forms", {})
    with closing(LocalEngine()) as engine:
        yield run


@pytest.mark.slow
@pytest.mark.parametrize("template", TEMPLATES)
def test_cached_and_direct_plans_equal_the_plain_one(run_query, monkeypatch, template):
    values = RandomValues(Random(template))
    for query in (template.format_map(values) for _ in range(8)):
        with monkeypatch.context() as patch:
            patch.setattr(binding, "_forms", {})
            patch.setattr(shapes, "MAX_SLOTS", 0)
            patch.setattr(queries, "_fetch_directly", lambda *_: None)
            patch.setattr(queries, "distribute_query", lambda *_: False)
            expected, _ = run_query(query)
        assert run_query(query)[0] == expected, query


def test_one_shape_is_checked_once_and_few_rows_need_no_fragment(run_query, monkeypatch):
    def make_exact(*arguments):
        calls.append(arguments)
        return original(*arguments)

    calls, original, results = [], binding.make_exact, []
    monkeypatch.setattr(binding, "make_exact", make_exact)
    for number, sender in enumerate(SENDERS):
        query = TEMPLATES[0].format(sender=sender.replace("a", "A"), number=number)
        (_, rows), scans = run_query(query)
        assert [(scan.fragment, scan.conditions.values) for scan in scans] == [
            (None, {"sender": [sender]})
        ] * 2
        results.append(rows)
    assert len(calls) == 1
    monkeypatch.setattr(direct_scans, "MAX_DIRECT_ROWS", 10)
    (_, rows), scans = run_query(query)
    assert rows == results[-1] and scans[-1].fragment is not None


def test_query_that_spells_a_sentinel_gives_no_form_to_another(run_query):
    for day in ("2100-03-04", "2023-11-16"):
        (columns, _), _ = run_query(
            f"SELECT (SELECT max(tick) FROM Pool_Swap WHERE block_timestamp < '{day}')"
        )
        assert day in columns[0].name


async def test_form_is_not_reused_for_another_schema(run_query, tmp_path):
    query = "SELECT sum(amount) FROM my_pool_Swap WHERE block_number > 200"
    for type_name, expected in ("int256", "BIGNUM"), ("int8", "HUGEINT"):
        chain = StoredChain(
            tmp_path, parse_definition(SOURCES.replace("int256 amount", f"{type_name} amount")), 9
        )
        await chain.add_record([], 0, 9)
        (columns, _), _ = run_query(query, [chain])
        assert columns[0].type == expected
