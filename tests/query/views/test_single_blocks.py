"""A view must equal its SQL after each single block, and fail exactly where its SQL does."""

import json
import os
from dataclasses import replace
from operator import itemgetter
from random import Random

import duckdb
import pytest

from chainfill.metastore.manifest import SetFinalized
from chainfill.query.derived_tables.view_table import list_view_tables
from chainfill.query.errors import InvalidRequestError
from tests.model.abi.generators import encode_log
from tests.query.sql.exact_grammar import Expression, Grammar
from tests.query.views.test_maintenance import (  # noqa: F401
    ADDRESSES,
    BASE_BLOCK,
    ChangingChain,
    Node,
    use_small_limits,
)

pytestmark = pytest.mark.slow

SEED_COUNT = int(os.environ.get("CHAINFILL_VIEW_SEEDS", "1"))
SWAPS = [(0, 100, 1), (0, 0, 2), (1, 0, 3), (0, -40, 1), (1, 7, -1), (2, -5, 0), (1, -7, 2), (1, 1, 2)]
"""The pool, the amount and the tick of one event for each block."""
TICKS = "(SELECT block_number, tick FROM Pool_Swap)"
NESTED = "(SELECT tick, {'tick': tick // 2} AS a, {'tick': tick % 2} AS b, [tick] AS ticks FROM Pool_Swap)"
VIEWS = [
    "SELECT count(*) AS swaps, swaps.address AS pool FROM Pool_Swap AS swaps GROUP BY ALL",
    f"SELECT max(a.tick) AS a, count(*) AS b, b.tick + 1 AS k FROM {NESTED} GROUP BY ALL",
    "SELECT max(a.n) AS n, a.n // 2 AS k FROM (SELECT {'n': tick} AS a FROM Pool_Swap) GROUP BY ALL",
    f"SELECT count(*) AS x, list_transform(ticks, lambda x: x + 1)[1] AS k FROM {NESTED} GROUP BY ALL",
    f"SELECT a.tick AS x, b.tick AS y, count(*) AS n FROM {NESTED} GROUP BY a.tick, b.tick",
    "SELECT 2 AS two, tick * two AS k, k + 1 AS j, count(*) AS n, n * two AS m FROM Pool_Swap GROUP BY ALL",
    "SELECT tick, tick AS copy, 5 AS five, count(*) AS n FROM Pool_Swap GROUP BY 1, five",
    "SELECT DISTINCT 1 AS one, tick FROM Pool_Swap",
    "SELECT tick + 1 AS k, k * 2 AS j, 9 // count(*) AS x FROM Pool_Swap GROUP BY ALL HAVING k > 1",
    "SELECT max(block_number) FROM Pool_Swap",
    "SELECT min(block_timestamp) FROM Pool_Swap",
    "SELECT address, sum(tick) * 1e18 // sum(amount) AS price FROM Pool_Swap GROUP BY ALL",
    "SELECT sum(tick) * 1e18 // sum(amount) AS price FROM Pool_Swap",
    "SELECT address, sum(amount)::UBIGINT AS balance FROM Pool_Swap WHERE tick <> 0 GROUP BY ALL",
    "SELECT address, sum(tick) // sum(amount) AS price FROM Pool_Swap GROUP BY ALL HAVING sum(amount) > 0",
    "SELECT address AS pool, 2 * sum(amount) AS s, s + 1 AS t, 99 // s AS u, [s::UBIGINT] AS v FROM Pool_Swap"
    " GROUP BY ALL HAVING t > 1 AND 99 // s > 0 AND pool <> ''",
    "SELECT tick, 10::BIGNUM // tick AS x FROM Pool_Swap GROUP BY tick HAVING min(abs(tick)) > 0",
    "SELECT address, count(*) AS x FROM Pool_Swap GROUP BY ALL"
    " HAVING len(list_filter([1, 2], lambda x: x < 2 AND len([y FOR y IN [x]]) = 1)) < x",
    "SELECT count_if(tick > 0 AND tick < 3) AS n, bool_or(tick BETWEEN 2 AND 3) AS b FROM Pool_Swap",
    f"SELECT to_json(swap) AS payload FROM {TICKS} AS swap",
    f"WITH s AS {TICKS}, t AS (SELECT s FROM s WHERE length(s::VARCHAR) < 40) SELECT t.s FROM t",
    f"SELECT tick FROM {TICKS} AS tick",
    f"SELECT COLUMNS('.*'), 5 AS five FROM {TICKS}",
    f"SELECT COLUMNS(lambda name: name <> 'tick'), 5 AS five FROM {TICKS} WHERE COLUMNS(*)::VARCHAR < '4'",
    f"SELECT COLUMNS('^t(.*)') AS 'x\\1' FROM {TICKS} WHERE length(COLUMNS('.')::VARCHAR) < 3",
    f"SELECT COLUMNS('^(t.*|.*_id)$') AS 'x_\\1' FROM {TICKS}",
    f"SELECT 5 AS five, COLUMNS('(.).*') + five AS 'x_\\1_\\0' FROM {TICKS}",
    f"SELECT #2 AS k, count(*) AS n FROM {TICKS} GROUP BY ALL",
    f"SELECT #2 AS k, max(#1) AS n, sum(#1) + #2 AS m FROM {TICKS} GROUP BY #2",
    f"SELECT tick, count(*) AS n FROM {TICKS} GROUP BY tick HAVING #2 > 1",
    f"SELECT DISTINCT #2 % 2 AS k FROM {TICKS}",
    f"SELECT #2 AS k, #1 AS b FROM {TICKS}",
    "SELECT count(*) AS n FROM Pool_Swap WHERE amount / 1e18 > CASE WHEN tick > 1 THEN 1e-18 ELSE 7e-18 END",
    "SELECT address, (sum(amount) / 1e18)::REAL AS n FROM Pool_Swap GROUP BY ALL HAVING n > 1e-17",
    "SELECT count(*) AS n FROM (SELECT amount, tick / 1e18 AS x FROM Pool_Swap) WHERE amount / 1e18 > x",
]


async def check_single_blocks(path, sql, swaps):
    """Return the blocks at which both the view and its SQL fail."""

    def generate_block(number):
        if number <= BASE_BLOCK:
            return []
        pool, amount, tick = swaps[number - BASE_BLOCK - 1]
        fields = {"address": ADDRESSES[pool], "block_number": number, "block_timestamp": 10**9 + number}
        log = encode_log(chain.definition.sources[0].events[0], [f"0x{'1' * 40}", amount, tick], **fields)
        return [replace(log, source_mask=1)]

    chain = ChangingChain(path, Random(0), {"view": sql})
    chain.generate_block, node, failed_blocks = generate_block, Node(chain, "view"), []
    await chain.save_blocks(BASE_BLOCK + 1)
    for block in range(BASE_BLOCK + 1, BASE_BLOCK + 1 + len(swaps)):
        await chain.save_blocks(1)
        try:
            await node.run_query(sql, block)
        except (InvalidRequestError, duckdb.Error):
            failed_blocks.append(block)
            with pytest.raises(InvalidRequestError, match="The SQL of view"):
                await node.read_rows(await node.get_view(), block)
        else:
            await node.check_view(block)
    if block not in failed_blocks:  # A layer of one event cannot show two groups that were merged.
        node.path, node.processes = path / "new cache", [None]
        await node.check_view(block)
    return chain, node, failed_blocks


@pytest.mark.parametrize("sql", VIEWS)
async def test_view_equals_its_sql(tmp_path, sql):
    failed_blocks = (await check_single_blocks(tmp_path, sql, SWAPS))[2]
    assert failed_blocks == ([32, 33, 36] if sql.startswith("SELECT address, sum(tick) * 1e18") else [])


async def test_failure_at_the_finalized_block_does_not_affect_a_later_one(tmp_path):
    sql = "SELECT 100 // sum(amount) AS x FROM Pool_Swap"
    chain, node, failed_blocks = await check_single_blocks(tmp_path, sql, [(0, 0, 0), (0, 5, 0)])
    assert failed_blocks == [30]
    chain.commit(SetFinalized(30))
    node.path, node.processes = tmp_path / "empty cache", [None]
    assert await node.check_view(31) == [{"x": "20"}]
    with pytest.raises(
        InvalidRequestError, match=r"aggregates of a group: Invalid Input Error: Division by zero"
    ):
        await node.read_rows(await node.get_view(), 30)


async def test_error_has_no_raw_text_and_names_the_first_failed_block(tmp_path, monkeypatch):
    monkeypatch.setattr("chainfill.query.views.maintained_view.MIN_RETRY_SECONDS", -1)
    monkeypatch.setattr("chainfill.query.views.maintained_view.RETRY_FACTOR", -1)
    text = "tick || chr(10) || chr(27) || repeat('x', 9000)"
    sql = f"SELECT sum(({text})::INT) AS x FROM Pool_Swap"
    _, node, failed_blocks = await check_single_blocks(tmp_path, sql, [(0, 0, 0)] * 3)
    assert failed_blocks == [30, 31, 32]
    with pytest.raises(InvalidRequestError, match=r"at or below block 30: .*0\\n\\x1bxxx.*INT32") as error:
        await node.read_rows(await node.get_view(), 32)
    assert str(error.value).isprintable() and len(str(error.value)) < 500


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT sender AS x FROM Pool_Mint", {((), False)}),
        ("SELECT [detail.note] AS x FROM Pool_Mint", {((), True)}),
        ("SELECT sender || ':' || detail.note AS x FROM Pool_Mint GROUP BY ALL", {((), False), ((), True)}),
        (
            "SELECT max({'a': sender, 'b': detail}) AS x FROM Pool_Mint",
            {(("a",), False), (("b", "note"), True)},
        ),
        ("SELECT args AS x FROM events", {(("sender",), False), (("detail", "note"), True)}),
    ],
)
async def test_table_of_a_view_knows_which_nested_text_keeps_its_case(tmp_path, sql, expected):
    node = Node(ChangingChain(tmp_path, Random(0), {"view": sql}), "view")
    [table] = list_view_tables(node.chain.definition, lambda _, view: node.engine.plan_view(view))
    schema = await table.load_schema(node.readers)
    assert {(item.path[1:], item.keeps_case) for item in schema.text_fields} == expected


def generate_view(random, swaps):
    rows = [(amount,) for _, amount, _ in swaps]
    events = Grammar(random, [Expression("amount", itemgetter(0))], rows, None)
    aggregates = ["max(amount)", "last(amount ORDER BY block_number, log_index)", "min(swaps.amount)"]
    groups = Grammar(random, [Expression(text, itemgetter(0)) for text in aggregates], rows, None)
    conditions = [events.generate_condition(allows_subquery=False).text for _ in range(3)]
    keys = random.sample(["swaps.address", "tick % 2", conditions[0]], random.randrange(3))
    items = [
        "count(*) AS swaps",
        f"sum({events.generate_integer().text}::BIGNUM) FILTER ({conditions[1]}) AS total",
        f"count_if({conditions[2]}) AS matches",
        f"{groups.generate_integer().text} AS scaled",
        "sum(amount) // sum(tick) AS ratio",
    ]
    items = [*random.sample(items, 3), *(f"{key} AS key_{index}" for index, key in enumerate(keys))]
    grouping = random.choice(["ALL", ", ".join(keys)]) if keys else "ALL"
    having = random.choice(["true", "sum(tick) <> 0", groups.generate_condition(allows_subquery=False).text])
    return f"SELECT {', '.join(items)} FROM Pool_Swap AS swaps GROUP BY {grouping} HAVING {having}"


@pytest.mark.parametrize("seed", range(3 * SEED_COUNT))
async def test_generated_view_with_positional_references_equals_its_sql(tmp_path, seed):
    random = Random(seed)
    names = random.sample(["address", "tick", "amount", "block_number"], 4)
    address, tick, amount, block = (
        random.choice([f"#{names.index(name) + 1}"] * 3 + [name])
        for name in ("address", "tick", "amount", "block_number")
    )
    items = random.sample(
        [f"{address} AS a", f"{tick} % 2 AS b", f"sum({amount}) AS c", f"max({block}) AS d"], 4
    )
    sql = f"SELECT {', '.join(items)} FROM (SELECT {', '.join(names)} FROM Pool_Swap) GROUP BY ALL"
    assert (await check_single_blocks(tmp_path, sql, SWAPS))[2] == [], sql


@pytest.mark.parametrize("seed", range(6 * SEED_COUNT))
async def test_generated_view_equals_its_sql(tmp_path, seed):
    random = Random(seed)
    swaps = [(random.randrange(2), 10**18 + random.randint(-3, 3), random.randint(-1, 2)) for _ in range(8)]
    sql = generate_view(random, swaps)
    failed_blocks = (await check_single_blocks(tmp_path, sql, swaps))[2]
    assert not failed_blocks or "ratio" in sql, json.dumps(sql)
