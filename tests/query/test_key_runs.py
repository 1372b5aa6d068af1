"""Lookups through the key-ordered copies, compared with a plain filter over the list of logs."""

import asyncio
import contextlib
import os
from dataclasses import replace
from random import Random

import msgspec
import pytest

from chainfill.metastore.manifest import AddRecord, BlockId, RecordKind, RemoveRecords
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.query.filters import build_event_filter
from chainfill.query.holders.lookup_messages import KeyReply, LookupReply
from chainfill.query.holders.scatter import HedgeDelay
from chainfill.query.key_runs import builder, jobs
from chainfill.query.key_runs.builder import NodeRuns, RunBuilder
from chainfill.query.positions import ScanRange
from chainfill.query.scan import scanner
from chainfill.storage import BlobStore, MissingObjectError
from chainfill.storage.format.layout import BLOCK_HASH
from chainfill.storage.key_runs import layout, runs
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.holders.holder_cluster import HolderCluster
from tests.query.stored_chain import StoredChain
from tests.query.test_scan import (
    DEFINITION,
    LAST_BLOCK,
    STABLE,
    TOPICS,
    assert_random_queries_match,
    generate_entries,
    select_logs,
    store_layout,
)

ALL_BLOCKS = ScanRange(0, LAST_BLOCK)


@pytest.fixture(scope="module")
def entries():
    return generate_entries(3)


@pytest.fixture(autouse=True)
def small_runs(monkeypatch):
    monkeypatch.setattr(jobs, "MIN_CHAIN_ROWS", 0)
    monkeypatch.setattr(jobs, "NEW_RUN_ROWS", 3000)
    monkeypatch.setattr(runs, "MERGE_STEP_PAGES", 40)
    monkeypatch.setattr(layout, "MAX_KEY_ROWS", 40)
    monkeypatch.setattr(builder, "DELETION_DELAY_SECONDS", 0)
    monkeypatch.setattr(builder, "BUDGET_INTERVAL_SECONDS", 0)


def create_builder(chain, node="node", shards=runs.ALL_SHARDS, blobs=None):
    return RunBuilder(NodeRuns(blobs or chain.blobs, node, shards), DEFINITION.key, lambda: chain.snapshot)


async def finish_runs(chain, run_builder):
    run_builder._inventory_expiry = 0
    while await run_builder.build_run() or await run_builder.merge_runs():
        pass
    await run_builder.build_run()
    chain.scanner.refresh_indexes()


async def add_segments(chain, entries):
    for start in range(0, 570, 30):
        await chain.add_record(select_logs(entries, start, start + 29), start, start + 29)
    for block in range(570, 600):
        await chain.add_record(select_logs(entries, block, block), block, block, form="inline")
    return chain


@pytest.fixture
async def chain(tmp_path, entries):
    return await add_segments(StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote=True), entries)


async def assert_lookups_match(chain, logs, random, query_count=40):
    """Of contracts and of senders, both busy and rare, in pages that also end inside a block."""
    transfers = [log for log in logs if log.topics[:1] == (TOPICS["Transfer"],)]
    for _ in range(query_count):
        sample = random.choice(transfers)
        if random.random() < 0.5:
            options = {"addresses": [format_hex(sample.address)]}
            expected = [log for log in logs if log.address == sample.address]
        else:
            options = {"arguments": {"from": [format_hex(sample.topics[1][12:])]}}
            expected = [log for log in transfers if log.topics[1][12:] == sample.topics[1][12:]]
        first_block, last_block = random.choice([(0, LAST_BLOCK), sorted(random.choices(range(600), k=2))])
        scan_range = ScanRange(first_block, last_block, random.random() < 0.5)
        expected = [log for log in expected if first_block <= log.block_number <= last_block]
        limit = len(expected) // random.choice([1, 3, 11]) + 1
        actual = await chain.read_logs(build_event_filter(DEFINITION, **options), scan_range, limit)
        assert actual == build_batch(expected[:: -1 if scan_range.descending else 1]), (options, scan_range)


def find_rare_address(entries):
    addresses = [entry.log.address for entry in entries]
    return next(address for address in addresses if 10 < addresses.count(address) < 30)


async def read_address(chain, address):
    return await chain.read_logs(build_event_filter(DEFINITION, addresses=[format_hex(address)]), ALL_BLOCKS)


@pytest.mark.slow
@pytest.mark.parametrize("layout_name", ["one partition", "overlapping partitions"])
async def test_answers_are_equal_before_during_and_after_the_build(
    tmp_path, entries, monkeypatch, layout_name
):
    random, chain = Random(layout_name), StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    await store_layout(chain, random, entries, layout_name)
    run_builder, logs = create_builder(chain), [entry.log for entry in entries]
    while (
        await random.choice([run_builder.build_run, run_builder.merge_runs])()
        or await run_builder.build_run()
    ):
        chain.scanner.refresh_indexes()
        await assert_lookups_match(chain, logs, random, 4)
    await finish_runs(chain, run_builder)
    assert 0 < len(run_builder.directory.runs) < 10
    await assert_lookups_match(chain, logs, random)
    await assert_random_queries_match(chain, random, entries, 30)
    monkeypatch.setattr(scanner, "PAGE_BUDGET", -1_000_000)
    await assert_lookups_match(chain, logs, random, 10)


async def test_copies_of_a_log_agree_if_only_one_partition_has_runs_and_columns_are_skipped(
    tmp_path, entries
):
    chain, logs = StoredChain(tmp_path, DEFINITION, 49), select_logs(entries, 0, 49)
    await chain.add_record(logs, 0, 49, [0, None, 2])
    await chain.add_record(logs, 0, 49, [None, 1], form="inline")
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    actual = await chain.read_logs(replace(event_filter, skipped_columns=1 << BLOCK_HASH), ScanRange(0, 49))
    assert actual.log_index.tolist() == [log.log_index for log in logs if log.address == STABLE]


async def test_lookup_reads_no_segment(chain, entries):
    await finish_runs(chain, create_builder(chain))
    chain.objects.read_count, address = 0, find_rare_address(entries)
    assert await read_address(chain, address) == build_batch(
        [e.log for e in entries if e.log.address == address]
    )
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    page = await chain.scanner.read_page(chain.snapshot, event_filter, ScanRange(0, LAST_BLOCK, True), 20)
    assert page.logs == build_batch([e.log for e in entries if e.log.address == STABLE][:-21:-1])
    assert chain.objects.read_count == 0


@pytest.mark.slow
@pytest.mark.parametrize("change", ["replace", "empty", "clip"])
async def test_changed_record_is_not_answered_from_its_run(chain, entries, change):
    await finish_runs(chain, run_builder := create_builder(chain))
    logs = [entry.log for entry in entries]
    for start in (120, 300, 540):
        record = chain.snapshot.get_records(RecordKind.EVENTS, start, start)[0]
        chain.commit(RemoveRecords((record.id,)))
        first_block = start + 10 if change == "clip" else start
        if change == "clip":
            chain.commit(AddRecord(record.clip_blocks(BlockId(first_block - 1, bytes(32)))))
        new_logs = [
            replace(log, data=bytes(32 * 2)) for log in select_logs(entries, first_block, start + 29)[::2]
        ]
        new_logs = new_logs if change == "replace" else []
        await chain.add_record(new_logs, first_block, start + 29)
        logs = [log for log in logs if not first_block <= log.block_number < start + 30] + new_logs
    logs.sort(key=lambda log: log.block_number)
    for _ in range(2):
        await assert_lookups_match(chain, logs, Random(change))
        await finish_runs(chain, run_builder)


async def test_run_of_mostly_removed_records_is_rewritten_and_deleted(chain, entries):
    await finish_runs(chain, run_builder := create_builder(chain))
    size = sum(run.info.size for run in run_builder.directory.runs.values())
    chain.commit(
        RemoveRecords(tuple(item.id for item in chain.snapshot.get_records(RecordKind.EVENTS, 0, 479)))
    )
    await chain.add_record([], 0, 479)
    await finish_runs(chain, run_builder)
    assert sum(path.stat().st_size for path in run_builder.directory.path.iterdir()) < size / 2
    await assert_lookups_match(chain, select_logs(entries, 480, LAST_BLOCK), Random(1), 10)


async def test_all_shapes_of_rows_are_kept_or_left_to_the_segments(tmp_path):
    random, chain = Random(2), StoredChain(tmp_path, DEFINITION, LAST_BLOCK)
    words = [bytes(32), b"\xff" * 32, b"\1" + bytes(31), b"\xff" * 20 + bytes(12), random.randbytes(32)]
    sizes = [0, 1, 31, 32, 33, 100, layout.MAX_ROW_DATA_BYTES]
    logs = [
        Log(
            index // 3,
            log_index=2**32 - 3 + index % 3,
            address=bytes([index % 50]) * 20,
            topics=tuple(random.choices(words, k=index % 5)),
            data=b"".join(random.choices([*words, random.randbytes(32)], k=70))[
                : layout.MAX_ROW_DATA_BYTES + 1 if index % 97 == 0 else random.choice(sizes)
            ],
            block_timestamp=1,
            source_mask=1,
        )
        for index in range(1500)
    ]
    await chain.add_record(logs[:900], 0, 299)
    await chain.add_record(logs[900:], 300, LAST_BLOCK, form="inline")
    await finish_runs(chain, create_builder(chain))
    for index in range(50):
        assert await read_address(chain, bytes([index]) * 20) == build_batch(logs[index::50])


@pytest.mark.slow
@pytest.mark.parametrize("is_open", [False, True])
async def test_damaged_run_changes_no_answer_and_is_rebuilt(chain, entries, is_open):
    await finish_runs(chain, run_builder := create_builder(chain))
    random, logs = Random(5), [entry.log for entry in entries]
    await assert_lookups_match(chain, logs, random, 1)
    for damage in ("pages", "index", "moved pages", "truncated", "trailer"):
        run = max(run_builder.directory.runs.values(), key=lambda run: run.info.size)
        content, index_start = bytearray(run.path.read_bytes()), run.info.page_count * layout.PAGE_SIZE
        if damage == "pages":
            for offset in range(0, index_start, 3001):
                content[offset] ^= 1
        elif damage == "index":
            index_size = run.info.page_count * layout.BOUND_SIZE
            content[index_start : index_start + index_size] = random.randbytes(index_size)
        elif damage == "moved pages":
            content[: index_start - layout.PAGE_SIZE] = content[layout.PAGE_SIZE : index_start]
        elif damage == "truncated":
            del content[index_start // 2 :]
        else:
            content[-40] ^= 1
        run.path.write_bytes(content)
        if not is_open or damage == "trailer":
            chain.scanner = scanner.Scanner(chain.blobs, node="node")
        await assert_lookups_match(chain, logs, random, 6)
        assert not run.path.exists(), damage
        await finish_runs(chain, run_builder)


async def test_merge_drops_a_damaged_input(chain, entries):
    run_builder = create_builder(chain)
    while await run_builder.build_run():
        pass
    path = next(iter(run_builder.directory.runs.values())).path
    path.write_bytes(b"\1" + path.read_bytes()[1:].replace(b"\x11" * 20, b"\x12" * 20))
    await finish_runs(chain, run_builder)
    assert not path.exists()
    await assert_lookups_match(chain, [entry.log for entry in entries], Random(6), 10)


async def test_runs_stay_within_their_share_of_the_cache_and_keep_the_newest_blocks(chain, entries):
    await finish_runs(chain, run_builder := create_builder(chain))
    chain.blobs.cache._limit = limit = 4_000_000
    assert sum(run.info.size for run in run_builder.directory.runs.values()) > builder.MAX_CACHE_SHARE * limit
    for _ in range(5):
        await finish_runs(chain, run_builder)
    infos = [run.info for run in run_builder.directory.runs.values()]
    assert 0 < sum(info.size for info in infos) <= builder.MAX_CACHE_SHARE * limit
    assert max(info.sources[-1].last_block for info in infos) == 569
    assert not await run_builder.build_run()
    await assert_lookups_match(chain, [entry.log for entry in entries], Random(7), 10)


async def test_unreadable_object_is_skipped(chain, entries):
    blob = chain.snapshot.get_records(RecordKind.EVENTS)[4].logs
    await chain.objects.delete([blob.key])
    await finish_runs(chain, run_builder := create_builder(chain))
    checksums = {item.checksum for run in run_builder.directory.runs.values() for item in run.info.sources}
    assert len(checksums) == 18 and blob.checksum not in checksums
    with pytest.raises(MissingObjectError):
        await read_address(chain, STABLE)


def test_each_shard_has_two_holders_in_different_zones_and_a_new_node_moves_few():
    nodes = [
        StorageNode(f"node{index}", "host:1", index, f"zone{index % 3}", lookup_port=1) for index in range(13)
    ]
    before = {node: jobs.assign_shards(nodes[:12], node.name) for node in nodes[:12]}
    for shard in range(layout.SHARD_COUNT):
        assert (
            len(zones := [node.zone for node, shards in before.items() if shards[shard]])
            == len(set(zones))
            == 2
        )
    assert max(shards.count(1) for shards in before.values()) < 1.3 * 2 * layout.SHARD_COUNT / 12
    for node, shards in before.items():
        assert not int.from_bytes(jobs.assign_shards(nodes, node.name)) & ~int.from_bytes(shards)
    assert 1 not in jobs.assign_shards([msgspec.structs.replace(nodes[0], is_draining=True)], "node0")


@pytest.mark.slow
async def test_run_that_exceeds_the_budget_is_built_again_only_once_there_is_room(chain, entries):
    run_builder = create_builder(chain, blobs=BlobStore(chain.objects, chain.directory / "cache", 50_000))
    assert [await run_builder.build_run() for _ in range(100)][-5:] == [False] * 5
    assert not run_builder.directory.runs
    run_builder._node.blobs = chain.blobs
    await finish_runs(chain, run_builder)
    assert min(run.info.sources[0].first_block for run in run_builder.directory.runs.values()) == 0


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(HedgeDelay, "get_seconds", lambda *_: 60)
    async with contextlib.aclosing(HolderCluster(tmp_path)) as cluster:
        await cluster.start_holders("abcd")
        yield cluster


async def build_on_holders(cluster, chain, names):
    nodes = [node for node in cluster.holders.nodes if node.name in names]
    for name in names:
        blobs = BlobStore(cluster.objects, cluster.directory / f"{name}-cache", 1 << 30)
        await finish_runs(chain, create_builder(chain, name, jobs.assign_shards(nodes, name), blobs))
        cluster.servers[name].key_runs.refresh()
    await asyncio.gather(*cluster.scanner.key_lookups.request_listings([DEFINITION.key]))


async def assert_one_request_answers(cluster, chain, entries):
    for server in cluster.servers.values():
        server.replies.clear()
    address = find_rare_address(entries)
    assert await read_address(chain, address) == build_batch(
        [e.log for e in entries if e.log.address == address]
    )
    replies = [reply for server in cluster.servers.values() for reply in server.replies]
    assert [type(reply) for reply in replies if isinstance(reply, KeyReply | LookupReply)] == [KeyReply]


@pytest.mark.slow
async def test_holders_of_few_shards_cover_only_the_newest_rows(cluster, entries, monkeypatch):
    monkeypatch.setattr(jobs, "MIN_SHARD_SHARE", 1)
    monkeypatch.setattr(jobs, "WINDOW_ROWS", len(select_logs(entries, 400, LAST_BLOCK)))
    chain = await add_segments(cluster.create_chain(DEFINITION, LAST_BLOCK), entries)
    await build_on_holders(cluster, chain, "abcd")
    for listing in cluster.scanner.key_lookups.listings.values():
        assert min(run.sources[0].first_block for run in listing[DEFINITION.key]) == 390
    await assert_lookups_match(chain, [entry.log for entry in entries], Random(9), 30)


@pytest.mark.slow
async def test_lookup_has_one_holder_also_after_a_node_is_lost(cluster, entries, monkeypatch):
    chain = await add_segments(cluster.create_chain(DEFINITION, LAST_BLOCK), entries)
    random, logs = Random(8), [entry.log for entry in entries]
    await build_on_holders(cluster, chain, "abcd")
    await assert_one_request_answers(cluster, chain, entries)
    await assert_lookups_match(chain, logs, random, 20)

    paths = list(cluster.directory.glob(f"*-cache/index/keys/*/*/*{layout.RUN_SUFFIX}"))
    for path in paths:
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    await assert_one_request_answers(cluster, chain, entries)
    assert all(path.exists() for path in paths)

    await cluster.servers["a"].stack.aclose()
    await assert_one_request_answers(cluster, chain, entries)
    await assert_lookups_match(chain, logs, random, 20)

    # The listing of this holder is outdated now.
    for path in cluster.directory.glob(f"b-cache/index/keys/*/*/*{layout.RUN_SUFFIX}"):
        path.unlink()
    cluster.servers["b"].key_runs.refresh()
    await assert_lookups_match(chain, logs, random, 20)

    await build_on_holders(cluster, chain, "bcd")
    await assert_one_request_answers(cluster, chain, entries)
    monkeypatch.setattr(HedgeDelay, "get_seconds", lambda *_: 0.01)
    cluster.servers["c"].is_running.clear()
    await assert_lookups_match(chain, logs, random, 20)
