"""Seeded histories of a chain. After each step, a view must equal its SQL at the same block."""

import asyncio
import copy
import json
import os
import shutil
from contextlib import closing
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import duckdb
import msgspec
import pytest

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AppendBlocks,
    MarkRestored,
    RecordKind,
    RemoveRecords,
    Rollback,
    SetFinalized,
)
from chainfill.metastore.operations import (
    Compact,
    FetchContext,
    RecordDifference,
    Repair,
    build_block_change,
    build_mutations,
)
from chainfill.model.config.derived import ViewDefinition
from chainfill.model.config.fingerprints import add_version
from chainfill.query.errors import InvalidRequestError, ReorgError
from chainfill.query.sql.tasks import FragmentClient
from chainfill.query.views import directory, engine_client, layers, maintained_view, stacks
from chainfill.query.views.engine import layer_builder
from chainfill.query.views.keys import build_key_filter
from chainfill.query.views.layers import DamagedLayerError
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.child_index import ChildIndex
from tests.model.abi.generators import encode_log, generate_integer
from tests.model.config.test_parts import (
    LAST_BLOCK,
    NAMED_EVENTS,
    build_definition,
    change_source,
    create_sources,
)
from tests.query.bulk.local_readers import LocalReaders
from tests.query.sql.local_engine import LocalEngine, LocalSession, use_local_fragments
from tests.query.stored_chain import StoredChain
from tests.query.test_consumer_simulation import OperatedChain
from tests.query.views.local_views import LocalEngineClient, build_config, format_views, read_all_rows

SEED_COUNT = int(os.environ.get("CHAINFILL_VIEW_SEEDS", "1"))
SOURCES = """
[chains.test]
required_assurance = "fetched"
chain_id = 1
rpc_urls = ["http://127.0.0.1:1"]

[sources.Pool]
events = [
    "Swap(address indexed sender, int256 amount, int24 tick)",
    "Mint(address indexed sender, uint256 amount, (uint256 fee, string note) detail)",
]
chains.test.addresses = "*"
"""
VIEWS = {
    "candles": """
        SELECT address AS pool, date_trunc('hour', block_timestamp) AS hour, count(*) AS swap_count,
            first(amount ORDER BY block_number, log_index) AS open, max(amount) AS high, min(tick) AS low,
            last(amount ORDER BY block_number, log_index) FILTER (tick > 0) AS close,
            sum(abs(amount)) AS volume, arg_min(amount, (tick, block_number, log_index)) AS amount_at_low,
            arg_max(sender, block_number * 1000 + log_index) AS last_sender, close - open AS change
        FROM Pool_Swap GROUP BY ALL""",
    "balances": """
        WITH flows AS (
            SELECT sender, amount FROM Pool_Swap WHERE tick <> 2
            UNION ALL SELECT sender, -amount FROM Pool_Mint)
        SELECT sender AS holder, sum(amount) AS amount FROM flows GROUP BY sender HAVING amount % 3 <> 0""",
    "totals": """
        SELECT count(*) AS n, sum(amount * tick) AS weighted, avg(tick) AS mean,
            stddev_pop(tick) AS deviation,
            count_if(tick < 0) AS falls, bool_and(tick < 5) AS is_low, [min(amount), max(amount)] AS bounds
        FROM test.Pool_Swap WHERE block_number % 9 > 1""",
    "rows": """
        WITH swaps AS (SELECT * EXCLUDE finalized FROM Pool_Swap WHERE tick > 0), both_ AS (
            SELECT tick, [sender] AS senders FROM swaps UNION ALL SELECT tick, [] FROM (FROM swaps))
        SELECT *, tick % 2 = 0 AS is_even FROM both_ UNION ALL FROM (SELECT 1, NULL, true FROM Pool_Mint)""",
    "notes": "SELECT DISTINCT detail.note AS note, detail.fee % 3 AS fee, chain FROM Pool_Mint",
    "kinds": "SELECT max(block_timestamp), event, (args->>'tick')::INT AS tick FROM events GROUP BY 3, event",
}
BASE_BLOCK = 29
ADDRESSES = [bytes([value]) * 20 for value in range(1, 13)]


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    async def run_fragment(*arguments):
        try:
            return await run_locally(*arguments)
        except duckdb.Error as error:  # As a fragment process reports it.
            raise InvalidRequestError(str(error)) from error

    use_local_fragments(monkeypatch)
    run_locally = FragmentClient.run_fragment
    monkeypatch.setattr(FragmentClient, "run_fragment", run_fragment)
    monkeypatch.setattr(layers, "PAGE_ROWS", 3)
    monkeypatch.setattr(layers, "_page_cache", LruCache(50_000))
    monkeypatch.setattr(layers, "MIN_HASHED_KEYS", 2)
    monkeypatch.setattr(layer_builder, "BATCH_ROWS", 8)
    monkeypatch.setattr(layer_builder, "MEMORY_FACTOR", 1 << 21)  # 512 bytes of input.
    monkeypatch.setattr(stacks, "MIN_SEPARATE_ROWS", 2)
    monkeypatch.setattr(maintained_view, "LARGE_BUILD_ROWS", 60)
    monkeypatch.setattr(engine_client, "MAX_SMALL_BUILD_EVENTS", 12)
    monkeypatch.setattr(directory, "RETENTION_SECONDS", -1)


class ChangingChain(StoredChain):
    def __init__(self, path, random, views):
        super().__init__(
            path, build_config(SOURCES + format_views(**views)).chains["test"].definition, BASE_BLOCK
        )
        self.commit(SetFinalized(BASE_BLOCK))
        self.random, self.blocks, self.backup = random, [], None

    def generate_block(self, number):
        (swap, mint), random, logs = self.definition.sources[0].events, self.random, []
        for index in range(random.choice([0, 1, 2, 6])):
            fields = {"block_number": number, "block_timestamp": 10**9 + 700 * number, "log_index": index}
            fields["address"], sender = random.choice(ADDRESSES[:3]), f"0x{random.choice(ADDRESSES).hex()}"
            if random.random() < 0.7:
                log = encode_log(
                    swap, [sender, generate_integer(random, 256, True), random.randint(-5, 5)], **fields
                )
            else:
                detail = random.randrange(9), random.choice(["", "a", "é\0", 'a"b'])
                log = encode_log(mint, [sender, generate_integer(random, 200, False), detail], **fields)
            logs.append(replace(log, source_mask=1, data=b"" if random.random() < 0.05 else log.data))
        return logs

    async def build_record(self, first_block, last_block):
        """`add_record` commits, so it gets a state of its own."""
        logs = [log for block in self.blocks[first_block : last_block + 1] for log in block]
        scratch = SimpleNamespace(definition=self.definition, blobs=self.blobs, commit=self.pending.append)
        form = self.random.choice(["segment", "inline"])
        return await StoredChain.add_record(scratch, logs, first_block, last_block, form=form)

    async def save_blocks(self, count):
        first_block, self.pending = len(self.blocks), []
        self.blocks += map(self.generate_block, range(first_block, first_block + count))
        await self.build_record(first_block, len(self.blocks) - 1)
        self.commit(*[AppendBlocks((bytes(32),) * count)] * (first_block > BASE_BLOCK), *self.pending)

    async def mine_blocks(self):
        await self.save_blocks(self.random.choice([1, 1, 1, 4]))

    async def finalize_blocks(self):
        self.commit(SetFinalized(self.random.randint(self.state.finalized_block, len(self.blocks) - 1)))

    async def reorganize(self):
        ancestor = max(self.state.finalized_block, len(self.blocks) - self.random.choice([2, 3, 9]))
        (record,), self.pending = self.state.get_records(RecordKind.EVENTS, ancestor, ancestor), []
        del self.blocks[ancestor + 1 :]
        await self.build_record(record.first_block, ancestor)
        self.commit(RemoveRecords((record.id,)), Rollback(ancestor, bytes(32), "reorg", 0.0), *self.pending)
        await self.save_blocks(self.random.randint(1, 9))

    async def repair_block(self):
        number = self.random.randrange(len(self.blocks))
        (stored,) = self.state.get_records(RecordKind.EVENTS, number, number)
        self.blocks[number] = self.generate_block(number)
        record = await self.build_record(stored.first_block, stored.last_block)
        difference = RecordDifference((build_block_change(record, [number]),))
        self.commit(
            *build_mutations(self.state, Repair(record, FetchContext("", 0, 0), stored.id, difference))
        )

    async def compact_records(self):
        records = self.state.get_records(RecordKind.EVENTS)[-self.random.randint(2, 5) :]
        record = await self.build_record(records[0].first_block, records[-1].last_block)
        self.commit(*build_mutations(self.state, Compact(record, tuple(item.id for item in records))))

    async def back_up_or_restore(self):
        if self.backup is None:
            self.backup = self.state.sequence, self.state.encode_checkpoint(), list(self.blocks)
        else:
            (*checkpoint, self.blocks), self.backup, epoch = self.backup, None, self.state.feed.epoch
            self.state = ChainState.decode_checkpoint(*checkpoint)
            self.commit(MarkRestored(epoch + 1000))
            await self.save_blocks(5)


class Node:
    """Two API processes that share a cache directory."""

    def __init__(self, chain, name):
        self.chain, self.name, self.path = chain, name, chain.directory / "views"
        self.readers = LocalReaders(chain.directory)
        self.engine, self.sql_engine = LocalEngineClient(self.readers, chain.scanner), LocalEngine()
        self.processes = [None, None]

    async def get_view(self, index=0):
        view = await self.engine.open_view(self.chain, self.name, self.path)
        if self.processes[index] is None or self.processes[index].view != view.view:
            self.processes[index] = view
        return self.processes[index]

    async def read_rows(self, view, last_block):
        while True:
            try:
                return read_all_rows(await view.load_stack(self.chain.snapshot, last_block), limit=7)
            except DamagedLayerError:
                view.clear_cache()

    async def run_query(self, query, last_block):
        snapshot = replace(self.chain.snapshot, watermark=last_block)
        chain = SimpleNamespace(definition=self.chain.definition, snapshot=snapshot)
        with closing(LocalSession(self.readers, [chain])) as session:
            return await asyncio.to_thread(self.sql_engine.run_query, query, session)

    async def check_view(self, last_block, index=0):
        view = await self.get_view(index)
        rows = await self.read_rows(view, last_block)
        keys = [f'"{column.name}"' for column in view.plan.key_columns]
        query = f"FROM ({view.view.sql})" + f" ORDER BY {', '.join(keys)}" * bool(keys)
        result = await self.run_query(query, last_block)
        assert [(item.name, item.type) for item in view.plan.columns] == [
            (c.name, c.type) for c in result.columns
        ]
        actual, expected = [list(row.values()) for row in rows], json.loads(result.rows)
        if not keys:
            actual, expected = sorted(actual, key=str), sorted(expected, key=str)
        assert actual == [
            [pytest.approx(value) if isinstance(value, float) else value for value in row] for row in expected
        ]
        return rows

    async def maintain_files(self, random):
        view, paths = await self.get_view(random.randrange(2)), sorted(self.path.rglob("*.layer"))
        match random.choice(
            ["merge"] * 6 + ["clean", "clean", "restart", "lose disk", "lose file", "damage"]
        ):
            case "merge":
                await view.merge_layers(self.chain.definition)
            case "clean":
                await view.delete_unused_layers([self.chain.definition])
            case "restart":
                self.processes[random.randrange(2)] = None
            case "lose disk":
                shutil.rmtree(self.path, ignore_errors=True)
            case "lose file" if paths:
                random.choice(paths).unlink()
            case "damage" if paths:
                content = bytearray((path := random.choice(paths)).read_bytes())
                index = random.randrange(len(content) or 1)
                path.write_bytes(content[:index] + random.choice([b"", b"\x55\xaa" + content[index + 2 :]]))


async def start_chain(path, seed, name, sql):
    chain = ChangingChain(path, Random(f"{name} {seed}"), {name: sql})
    for _ in range(3):
        await chain.save_blocks(10)
    return chain, Node(chain, name)


async def run_history(path, seed, name, step_count=16):
    chain, node = await start_chain(path, seed, name, VIEWS[name])
    random = chain.random
    steps = [chain.mine_blocks] * 4 + [chain.reorganize, chain.finalize_blocks] * 2
    steps += [chain.repair_block, chain.compact_records, chain.back_up_or_restore]
    for _ in range(step_count):
        await random.choice(steps)()
        snapshot = chain.snapshot
        assert snapshot.watermark == len(chain.blocks) - 1
        await node.check_view(snapshot.watermark, random.randrange(2))
        if random.random() < 0.3:
            blocks = [
                0,
                snapshot.finalized_block,
                snapshot.watermark - 2,
                random.randrange(snapshot.watermark),
            ]
            await node.check_view(random.choice(blocks), random.randrange(2))
        await node.maintain_files(random)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("name", VIEWS)
async def test_view_equals_its_sql_through_any_history(tmp_path, name, seed):
    await run_history(tmp_path, seed, name)


async def test_history_detects_a_layer_that_outlives_its_events(tmp_path, monkeypatch):
    monkeypatch.setattr(maintained_view, "find_cursor_change", lambda *_: None)
    with pytest.raises(AssertionError):
        await run_history(tmp_path, 0, "kinds", step_count=100)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2 * SEED_COUNT))
async def test_view_equals_its_sql_through_config_changes(tmp_path, seed):
    """Each fetch of this provider returns other logs, so a source that is fetched again has other rows."""

    def add_view(definition):
        sql = f"SELECT address, count(*) AS n, max(log_index) AS last FROM {table} GROUP BY ALL"
        views = (ViewDefinition("counts", sql, (table.lower(),)),)
        return add_version(msgspec.structs.replace(definition, version="", views=views))

    random, configs, table = Random(seed), [create_sources()], ["Child_Ping", "events"][seed % 2]
    chain = OperatedChain(tmp_path, random, add_view(build_definition(configs[0])))
    node, backup = Node(chain, "counts"), None
    for step in range(1, 15):
        sources = copy.deepcopy(random.choice(configs[-3:]))
        if step > 1 and random.random() < 0.6:
            change_source(random, sources, NAMED_EVENTS, random.random() < 0.5, 0)
            if "Ping()" not in sources["Child"]["events"]:
                continue
            configs.append(sources)
        if backup and random.random() < 0.2:
            chain.state, chain.children = ChainState.decode_checkpoint(*backup), ChildIndex(chain.blobs)
            chain.commit(MarkRestored(1000 * step))
        await chain.apply_definition(add_view(build_definition(sources)))
        if random.random() < 0.2:
            backup = chain.state.sequence, chain.state.encode_checkpoint()
        if random.random() < 0.4:
            chain.prune_sources()
        for last_block in (random.randrange(LAST_BLOCK), LAST_BLOCK):
            await node.check_view(last_block, random.randrange(2))
        await node.maintain_files(random)


@pytest.mark.slow
@pytest.mark.parametrize(("name", "column"), [("candles", "pool"), ("balances", "holder")])
async def test_filtered_read_of_an_old_block_computes_only_its_groups(tmp_path, monkeypatch, name, column):
    monkeypatch.setattr(maintained_view, "LARGE_BUILD_ROWS", 1)
    monkeypatch.setattr(maintained_view, "MAX_FILTERED_READS", 2)
    chain, node = await start_chain(tmp_path, 0, name, VIEWS[name])
    await node.check_view(9)
    await node.check_view(29)
    view, values = await node.get_view(), {column: [f"0x{address.hex()}" for address in ADDRESSES[1::2]]}
    key_filter = build_key_filter(view.plan.key_columns, values)
    stacks = [await view.load_stack(chain.snapshot, 25, values) for _ in range(3)]
    expected = [row for row in await node.check_view(25) if row[column] in values[column]]
    assert expected and [read_all_rows(stack, key_filter) for stack in stacks] == [expected] * 3
    assert stacks[0][-1].row_count == stacks[1][-1].row_count < stacks[2][-1].row_count
    assert [stack[-1].path.exists() for stack in stacks] == [False, False, True]


@pytest.mark.slow
async def test_only_changed_blocks_are_computed(tmp_path):
    chain, node = await start_chain(tmp_path, 0, "kinds", VIEWS["kinds"])
    chain.generate_block = lambda number, generate=chain.generate_block: (
        generate(number) or chain.generate_block(number)
    )
    for _ in range(40):
        await chain.save_blocks(1)
        await node.read_rows(view := await node.get_view(), chain.snapshot.watermark)
        await view.merge_layers(chain.definition)
    assert node.engine.built_ranges == [(0, 29), *((number, number) for number in range(30, 70))]
    assert len(await view.load_stack(chain.snapshot, 69)) <= 8

    node.engine.built_ranges.clear()
    node.processes = [None, None]
    await chain.compact_records()
    await node.check_view(69)
    assert node.engine.built_ranges == []
    snapshot = chain.snapshot
    await chain.reorganize()
    with pytest.raises(ReorgError):
        await view.load_stack(snapshot, 69)


async def test_failing_sql_is_an_error_until_its_event_is_replaced(tmp_path):
    sql = "SELECT sum((127 + (block_number = 31)::INT)::TINYINT) AS total FROM Pool_Swap"
    chain, node = await start_chain(tmp_path, 0, "total", sql)
    swap, generate_block = chain.definition.sources[0].events[0], chain.generate_block
    arguments = [f"0x{ADDRESSES[0].hex()}", 1, 1]
    chain.generate_block = lambda number: [
        replace(encode_log(swap, arguments, block_number=number), source_mask=1)
    ]
    for _ in range(3):
        await chain.save_blocks(1)
    for _ in range(2):
        with pytest.raises(
            InvalidRequestError, match="view total fails at or below block 32: Conversion Error"
        ):
            await node.check_view(32)
    await node.check_view(30)
    chain.commit(Rollback(30, bytes(32), "reorg", 0.0))
    del chain.blocks[31:]
    chain.generate_block = lambda number: generate_block(number) if number > 31 else []
    await chain.save_blocks(3)
    await node.check_view(33)
