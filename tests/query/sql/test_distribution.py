"""The plan with fragments, against the plan that reads whole tables."""

import asyncio
import json
import os
from contextlib import closing
from dataclasses import replace
from random import Random
from typing import NamedTuple

import pytest
from msgspec.structs import replace as replace_struct

from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers import partitions
from chainfill.query.sql import group_scan, stored_results
from chainfill.query.sql.engine import queries
from chainfill.query.sql.stored_results import ResultStore
from chainfill.query.sql.tasks import FragmentClient
from tests.model.abi.generators import encode_log, generate_integer
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession, use_local_fragments
from tests.query.sql.query_generator import AGGREGATES, LAST_BLOCK, POOLS, SENDERS, START_TIME, generate_query
from tests.query.stored_chain import StoredChain, parse_definition

SOURCES = """
[sources.Pool]
events = [
    "Swap(address indexed sender, int256 amount, int24 tick)",
    "Mint(address indexed sender, int24 tick, uint256 amount, (uint256 fee, string note) detail)",
]
chains.test.addresses = "*"
"""
SEED_COUNT = int(os.environ.get("CHAINFILL_SQL_SEEDS", "4"))
QUERIES_PER_SEED = 40


class Outcome(NamedTuple):
    columns: list
    rows: list
    byte_count: int
    task_count: int
    scans: list


class MergingReaders(LocalReaders):
    def is_idle(self, name):
        return not any(self.group_counts.values())

    async def run_on_node(self, name, task):
        try:
            return await self.run_task(task)
        except InvalidRequestError as error:  # The scan would hide it, by running the groups again.
            raise AssertionError(error) from error


async def store_chain(directory, definition):
    """Blocks share timestamps, a few timestamps are out of order, and a few logs do not decode."""
    random = Random(definition.name)
    swap, mint = definition.sources[0].events
    logs = []
    for index, block in enumerate(sorted(random.randrange(LAST_BLOCK + 1) for _ in range(1200))):
        sender, tick = random.choice(SENDERS), random.randrange(-5, 6)
        fields = {
            "block_number": block,
            "block_timestamp": START_TIME + {20: 90, 170: -3}.get(block, block // 3) * 3600,
            "log_index": index,
            "address": bytes.fromhex(random.choice(POOLS)[2:]),
        }
        if random.random() < 0.7:
            log = encode_log(swap, [sender, generate_integer(random, 256, True), tick], **fields)
        else:
            log = encode_log(mint, [sender, tick, generate_integer(random, 256, False), (1, "a")], **fields)
        logs.append(replace(log, data=b"") if random.random() < 0.03 else log)
    chain = StoredChain(directory, definition, LAST_BLOCK)
    for first in range(0, LAST_BLOCK, 40):
        rows = [log for log in logs if first <= log.block_number < first + 40]
        await chain.add_record(rows, first, first + 39)
    return chain


@pytest.fixture(scope="module")
def chains(tmp_path_factory):
    directory, definition = tmp_path_factory.mktemp("chains"), parse_definition(SOURCES)
    definitions = [definition, replace_struct(definition, name="other", version="2")]
    return [asyncio.run(store_chain(directory, item)) for item in definitions]


@pytest.fixture
def run_both_plans(chains, tmp_path, monkeypatch):
    """Its function asserts that the results are equal, and returns the outcome with and without fragments."""

    def run_query(query):
        readers.task_count = 0
        with closing(LocalSession(readers, chains)) as session:
            result = engine.run_query(query, session)
        rows = json.loads(result.rows)
        return Outcome(result.columns, rows, session.byte_count, readers.task_count, session.requests)

    def run(query, is_ordered=True):
        with monkeypatch.context() as patch:
            patch.setattr(queries, "distribute_query", lambda *_: False)
            expected = run_query(query)
        actual = run_query(query)
        if not is_ordered:
            for rows in (actual.rows, expected.rows):
                rows.sort(
                    key=lambda row: [f"{item:.7g}" if type(item) is float else str(item) for item in row]
                )
        assert actual.columns == expected.columns, query
        assert actual.rows == [
            [pytest.approx(item, rel=1e-9) if type(item) is float else item for item in row]
            for row in expected.rows
        ], query
        return actual, expected

    readers = MergingReaders(chains[0].directory)
    monkeypatch.setattr(FragmentClient, "results", ResultStore("node", tmp_path))
    monkeypatch.setattr(stored_results, "MIN_STORED_BYTES", 1)
    monkeypatch.setattr(group_scan, "MERGED_BYTES", 2500)
    monkeypatch.setattr(group_scan, "MIN_HEDGE_SECONDS", 600)
    use_local_fragments(monkeypatch)
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", 100)
    monkeypatch.setattr(group_scan, "MIN_GROUP_ROWS", 1)
    with closing(LocalEngine()) as engine:
        yield run


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_plans_agree_on_generated_queries(run_both_plans, seed):
    random = Random(seed)
    outcomes = [run_both_plans(*generate_query(random)) for _ in range(QUERIES_PER_SEED)]
    assert sum(actual.byte_count != expected.byte_count for actual, expected in outcomes) > len(outcomes) / 3
    assert sum(bool(actual.rows) for actual, _ in outcomes) > len(outcomes) / 2


@pytest.mark.slow
@pytest.mark.parametrize(
    "query",
    [
        "SELECT address, sum(abs(amount)), count(*) FROM Pool_Swap GROUP BY 1 ORDER BY 2 DESC LIMIT 2",
        "SELECT block_timestamp::DATE AS day, sum(sum(amount)) OVER (ORDER BY day)"
        " FROM Pool_Swap GROUP BY day"
        " ORDER BY ALL",
        "WITH volumes(pool, volume) AS (SELECT address, abs(amount) FROM Pool_Swap UNION ALL"
        " SELECT address, amount FROM Pool_Mint) SELECT pool, sum(volume)"
        " FROM volumes GROUP BY ALL ORDER BY 1",
        "SELECT avg(abs(amount)), stddev(tick), arg_max(sender, log_index) FROM test.Pool_Swap",
        "SELECT first(amount ORDER BY log_index), last(sender ORDER BY log_index) FROM test.Pool_Swap",
        "SELECT arg_max(amount, (tick, log_index)), last(tick ORDER BY (amount, (sender, log_index)))"
        " FROM test.Pool_Swap",
        "SELECT count(DISTINCT sender) FROM Pool_Swap",
        "SELECT amount % 3, sum(amount * tick), max(amount * amount // 7) * count(*) FROM Pool_Swap"
        " WHERE amount * 0.997 > 0.5 GROUP BY amount % 3 ORDER BY 1",
        "SELECT address, count(*) AS n FROM Pool_Swap GROUP BY ALL HAVING n > 1 AND max(tick) > 0 ORDER BY 1",
        "SELECT DISTINCT address FROM events ORDER BY 1",
        "SELECT (SELECT max(sender) FROM Pool_Swap), (SELECT max(sender) FROM Pool_Mint)",
        "FROM test.Pool_Swap ORDER BY abs(amount) DESC, log_index LIMIT 3",
        "FROM test.Pool_Mint WHERE log_index % 100 = 0",
        "FROM test.events LIMIT 2",
    ],
)
def test_fragments_send_a_small_part_of_the_bytes(run_both_plans, query):
    actual, expected = run_both_plans(query)
    assert actual.rows and actual.byte_count < expected.byte_count / 4


def test_many_groups_are_sent_in_parts_of_bounded_size(run_both_plans, monkeypatch):
    query = "SELECT log_index // 2, sum(amount) FROM test.Pool_Swap GROUP BY 1 ORDER BY 1"
    monkeypatch.setattr(FragmentClient, "results", None)  # A merge would join the parts again.
    whole, _ = run_both_plans(query)
    monkeypatch.setattr(group_scan, "MAX_PENDING_BYTES", 100)
    monkeypatch.setattr("chainfill.query.scan.scanner.BATCH_ROWS", 10)
    monkeypatch.setattr("chainfill.query.sql.shared_scan.BATCH_ROWS", 10)
    monkeypatch.setattr("chainfill.query.sql.table_encoder.MIN_BATCH_ROWS", 1)
    monkeypatch.setattr("chainfill.query.sql.engine.fragments.MAX_MEMORY_MIB", 0)
    divided, _ = run_both_plans(query)
    assert divided.task_count > whole.task_count and divided.byte_count > whole.byte_count


def test_node_merges_its_results_and_lost_ones_are_computed_again(run_both_plans, monkeypatch):
    query = "SELECT address, sum(amount), count(*) FROM test.Pool_Swap GROUP BY 1 ORDER BY 1"
    monkeypatch.setattr(MergingReaders, "remote_reader_count", 1)
    monkeypatch.setattr(group_scan, "MERGED_BYTES", 1 << 20)
    merged, _ = run_both_plans(query)
    monkeypatch.setattr(stored_results, "EXPIRY_SECONDS", -1)
    repeated, _ = run_both_plans(query)
    assert (merged.task_count, repeated.task_count) == (6, 11)
    assert merged.byte_count < repeated.byte_count / 4


@pytest.mark.slow
@pytest.mark.parametrize("predicate", ["true", "block_number BETWEEN 90 AND 100", "amount IS NULL", "false"])
def test_each_aggregate_merges_parts_that_have_no_row_or_only_nulls(run_both_plans, predicate):
    aggregates = ", ".join(f"{aggregate} FILTER ({predicate})" for aggregate in AGGREGATES)
    actual, _ = run_both_plans(f"SELECT {aggregates} FROM test.Pool_Swap")
    assert [scan.order for scan in actual.scans] == ["any"]


def test_latest_rows_are_read_from_the_end_of_the_chain(run_both_plans):
    actual, _ = run_both_plans("FROM test.Pool_Swap ORDER BY block_number DESC, log_index DESC LIMIT 10")
    assert (len(actual.rows), actual.task_count) == (10, 2)


@pytest.mark.parametrize(
    ("predicate", "expected_column"),
    [
        ("block_timestamp > now() - INTERVAL 50 YEAR", "block_timestamp"),
        ("block_timestamp >= '2023-11-16 00:00:00+02'::TIMESTAMPTZ", "block_timestamp"),
        ("block_timestamp::DATE > '2023-11-15'", "block_timestamp"),
        ("block_timestamp::DATE BETWEEN '2023-11-15' AND current_date", "block_timestamp"),
        ("block_number > (SELECT max(block_number) - 9 FROM Pool_Mint)", "block_number"),
        ("address IN (SELECT address FROM Pool_Mint WHERE block_number < 2)", "address"),
    ],
)
def test_clock_and_subqueries_reach_the_fragments_and_the_index(run_both_plans, predicate, expected_column):
    actual, _ = run_both_plans(f"SELECT count(*) FROM test.Pool_Swap WHERE {predicate}")
    *subquery_scans, scan = actual.scans
    assert [*scan.conditions.values, *scan.conditions.lower_bounds] == [expected_column]
    assert scan.order == "any" and all(item.order != "any" for item in subquery_scans)


@pytest.mark.parametrize(
    "predicate",
    [
        "block_timestamp::TIMESTAMP >= '2023-11-16'",
        "block_timestamp >= (SELECT max(block_timestamp) FROM Pool_Mint)::TIMESTAMP",
        "block_timestamp >= (SELECT max(block_timestamp)::DATE || ' 02:00:00+02' FROM Pool_Mint)::TIMESTAMP",
    ],
)
def test_time_filter_with_a_cast_reaches_the_index_beside_a_computed_time(run_both_plans, predicate):
    hour = "strftime(block_timestamp, '%Y-%m-%d %H:00:00')::TIMESTAMP"
    query = f"SELECT {hour}, count(*) FROM test.Pool_Swap WHERE {predicate} GROUP BY 1 ORDER BY 1"
    actual, _ = run_both_plans(query)
    scan = actual.scans[-1]
    assert actual.rows and (scan.order, list(scan.conditions.lower_bounds)) == ("any", ["block_timestamp"])


def test_lambda_in_a_filter_that_reads_a_column_is_evaluated_for_each_row(run_both_plans):
    bound = "list_transform([(SELECT 1)], lambda step: block_number - step)[1]"
    actual, _ = run_both_plans(f"SELECT count(*) FROM test.Pool_Swap WHERE block_number > {bound}")
    assert not actual.scans[-1].conditions.lower_bounds


def test_predicate_on_a_group_key_reaches_the_index(run_both_plans):
    groups = "SELECT address AS pool, sum(amount) AS net FROM test.Pool_Swap GROUP BY 1"
    actual, _ = run_both_plans(f"FROM ({groups}) WHERE pool = '{POOLS[0]}'")
    assert [(scan.order, scan.conditions.values) for scan in actual.scans] == [
        ("any", {"address": POOLS[:1]})
    ]


@pytest.mark.slow
@pytest.mark.parametrize(
    "query",
    [
        "SELECT t::VARCHAR, count(*) FROM (SELECT tick FROM Pool_Swap) AS t GROUP BY 1",
        "SELECT *, count(*) FROM (SELECT tick FROM Pool_Swap) GROUP BY ALL",
        "SELECT max(a.n) AS n, a.n // 2 FROM (SELECT {'n': tick} AS a FROM Pool_Swap) GROUP BY ALL",
        "SELECT count(*) AS n, sender FROM (SELECT sender, {'n': tick} AS a FROM Pool_Swap) GROUP BY ALL"
        " HAVING a.n > 0",
        "SELECT count(*) AS x, list_transform([tick], lambda x: x + 1)[1] FROM Pool_Swap GROUP BY ALL",
        "SELECT max({'n': tick}) AS t, t.sender FROM Pool_Swap AS t GROUP BY ALL",
        "SELECT max(COLUMNS('tick|amount')) FROM Pool_Swap",
        "SELECT concat(*COLUMNS(*)), count(*) FROM (SELECT tick FROM Pool_Swap) GROUP BY tick",
        'SELECT "count_star()" FROM (SELECT count(*) FROM Pool_Swap)',
        "SELECT to_json(t) FROM (SELECT sum(tick) FROM Pool_Swap) AS t",
        "SELECT test.Pool_Swap.tick, count(*) FROM test.Pool_Swap GROUP BY 1",
        "SELECT tick.sum(), wavg(tick, log_index) FROM Pool_Swap",
        "SELECT unnest([1, 2]), count(*) FROM Pool_Swap",
        "SELECT count(*) FROM (SELECT unnest([tick, 1]) FROM Pool_Swap)",
        "SELECT count(DISTINCT now()), count(DISTINCT current_timestamp) FROM Pool_Swap",
        "SELECT avg(block_timestamp), avg(INTERVAL (tick) DAY) FROM Pool_Swap",
        "SELECT sum(log_index::HUGEINT << 100), max(tick::UHUGEINT) FROM Pool_Swap WHERE tick > 0",
        "SELECT side, count(*) FROM (SELECT if(tick > 0, 'b', 'a')::ENUM('b', 'a') AS side"
        " FROM Pool_Swap) GROUP BY 1",
        "SELECT lower(max(if(block_number > 100, 'a', 'B') COLLATE NOCASE)) FROM Pool_Swap",
        "SELECT nothing, count(*) FROM (SELECT NULL AS nothing FROM Pool_Swap) GROUP BY 1",
        "SELECT user, (SELECT count(*) FROM Pool_Swap WHERE chain = user) FROM (VALUES ('test')) AS v(user)",
        "SELECT n FROM (SELECT x, count(*) AS n FROM (SELECT tick / 0 AS x"
        " FROM Pool_Swap) GROUP BY 1) WHERE x > 0",
        "SELECT tick + 1 AS next, count(*) FROM Pool_Swap WHERE next > 2 GROUP BY next",
        "SELECT detail.note, sum(detail.fee) FROM Pool_Mint GROUP BY ALL",
        "SELECT chain, tick, grouping(chain, tick), count(*) FROM Pool_Swap GROUP BY ROLLUP (chain, tick)",
        "SELECT n FROM range(9) AS r(n) WHERE 140 < (SELECT count(*) FROM Pool_Swap WHERE tick = n)",
        "SELECT count(*) FROM Pool_Swap WHERE tick IN (SELECT NULL::INT) OR tick IN (SELECT 1 WHERE false)",
        "SELECT count(*) FROM Pool_Swap WHERE (tick, 1) IN (SELECT 1, 1)",
        "SELECT count(*) FROM Pool_Mint WHERE detail.note = 'a' AND tick = 1",
        "WITH Pool_Mint AS (SELECT 2 AS tick) FROM Pool_Swap WHERE tick = (SELECT max(tick) FROM Pool_Mint)",
        "SELECT (SELECT min(block_timestamp) FROM events), (SELECT max(block_timestamp) FROM events)",
        "SELECT 1 FROM Pool_Swap HAVING true",
        "SELECT count(*), sender, sum(amount) FROM Pool_Swap GROUP BY ALL HAVING tick > 3",
        "SELECT sender, max(tick) AS tick FROM Pool_Swap GROUP BY ALL HAVING tick > 3",
        "SELECT count(*), sum(amount) FROM Pool_Swap GROUP BY GROUPING SETS ((), ())",
        "SELECT count(*) FROM (SELECT 'swap' FROM Pool_Swap GROUP BY ALL)",
        "SELECT count(*) FROM (SELECT 1 AS a, a + 1 FROM Pool_Swap GROUP BY ALL)",
        "SELECT count(*) FROM (SELECT block_timestamp::DATE AS current_date FROM Pool_Swap)"
        " WHERE current_date < DATE '2023-11-16'",
        "SELECT count(*) FROM (SELECT block_timestamp FROM Pool_Swap) AS t(localtimestamp)"
        " WHERE localtimestamp < DATE '2023-11-16'",
        "SELECT DISTINCT address, min(block_number) OVER (PARTITION BY address) FROM Pool_Swap",
        "SELECT log_index FROM Pool_Swap QUALIFY block_number = max(block_number) OVER (PARTITION BY tick)",
        "SELECT max('nan'::DOUBLE * tick), 'NAN' FROM Pool_Swap",
        "SELECT 1 FROM Pool_Swap GROUP BY ()",
        "SELECT DISTINCT 1 FROM Pool_Swap WHERE tick > 100",
        "SELECT DISTINCT ON (tick) tick, amount FROM test.Pool_Swap ORDER BY tick, log_index",
        "WITH Pool_Swap AS (SELECT 1 AS tick) SELECT sum(tick) FROM Pool_Swap",
        "WITH Pool_Swap AS (FROM Pool_Swap WHERE tick = 1) SELECT sum(tick) FROM Pool_Swap",
        "WITH RECURSIVE r(n) AS (SELECT max(tick) FROM Pool_Swap UNION SELECT max(n) - 1"
        " FROM r WHERE n > 0) FROM r",
        "SELECT count(*) FROM (FROM Pool_Swap LIMIT 10%)",
        "SELECT count(*) FROM (FROM Pool_Swap OFFSET 10)",
        "SELECT count(*) FROM Pool_Swap USING SAMPLE 10",
        "PIVOT (SELECT chain, tick FROM Pool_Swap) ON chain IN ('test', 'other') USING count(*)",
        "SELECT column_name, max FROM (SUMMARIZE SELECT tick, count(*) FROM Pool_Swap GROUP BY 1)",
    ],
)
def test_plans_agree_on_unusual_queries(run_both_plans, query):
    run_both_plans(query, is_ordered=False)
