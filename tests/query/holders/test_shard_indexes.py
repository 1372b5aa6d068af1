"""Lookups through the shard indexes of the storage nodes, on an API server that has no index."""

import contextlib
import shutil
from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from chainfill.metastore.manifest import RecordKind, RemoveRecords
from chainfill.metastore.progress import ChainProgress, ChainTerm, Progress
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.query import index_service
from chainfill.query.filters import build_event_filter
from chainfill.query.holders.lookup_messages import IndexReply, LookupReply
from chainfill.query.holders.scatter import HedgeDelay
from chainfill.query.holders.shard_placement import list_shard_holders
from chainfill.query.positions import ScanRange
from chainfill.query.shard_index import builder, lookups
from chainfill.settings import S3Location
from chainfill.storage.format.index_keys import INDEX_SHARD_COUNT, INDEX_SHARD_SHIFT, Clause
from chainfill.storage.format.segment_index import GROUP_BITS, SegmentIndex, mark_row_groups
from chainfill.storage.shard_index import runs
from chainfill.storage.shard_index.manifest import MANIFEST_NAME
from tests.model.logs.builders import build_batch, format_hex
from tests.query.holders.holder_cluster import HolderCluster
from tests.query.test_scan import (
    DEFINITION,
    LAST_BLOCK,
    assert_finds_transaction,
    generate_entries,
    select_logs,
)

pytestmark = pytest.mark.slow

ABSENT_HASH = b"\x99" * 32


@pytest.fixture(scope="module")
def entries():
    return generate_entries(4)


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(HedgeDelay, "get_seconds", lambda *_: 60)
    monkeypatch.setattr(builder, "NEW_RUN_SEGMENTS", 4)
    monkeypatch.setattr("chainfill.storage_node.lookup_service.MAX_CACHED_SLICE_SHARDS", INDEX_SHARD_COUNT)
    monkeypatch.setattr(runs, "MERGE_STEP_PAGES", 2)
    async with contextlib.aclosing(HolderCluster(tmp_path)) as cluster:
        await cluster.start_holders("abcde")
        yield cluster


@pytest.fixture
async def chain(cluster, entries):
    """30 segments, whose runs interleave."""
    chain = cluster.create_chain(DEFINITION, LAST_BLOCK)
    for offset in (20, 0):
        for start in range(offset, 600, 40):
            await chain.add_record(select_logs(entries, start, start + 19), start, start + 19)
        await cluster.build_shard_indexes(chain)
    return chain


def take_counts(cluster):
    """Return the number of index requests and of probed segments since the last call."""
    replies = [reply for server in cluster.servers.values() for reply in server.replies]
    for server in cluster.servers.values():
        server.replies.clear()
    probe_count = sum(reply.probe_count for reply in replies if isinstance(reply, LookupReply))
    return sum(isinstance(reply, IndexReply) for reply in replies), probe_count


async def assert_finds_hashes(chain, logs, hashes):
    event_filter = build_event_filter(DEFINITION, transaction_hashes=list(map(format_hex, hashes)))
    expected = [log for log in logs if log.transaction_hash in hashes]
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK), 9) == build_batch(expected)
    assert await chain.read_logs(event_filter, ScanRange(0, LAST_BLOCK, True)) == build_batch(expected[::-1])


async def test_lookup_asks_one_holder_and_probes_only_the_segments_that_its_index_lacks(
    cluster, chain, entries, monkeypatch
):
    for transaction_hash in (ABSENT_HASH, entries[777].log.transaction_hash):
        await assert_finds_transaction(chain, entries, transaction_hash)
        assert take_counts(cluster) == (1, 0)
    assert not cluster.has_downloads()
    assert not any(cluster.blobs.cache.index_directory.glob("*"))

    monkeypatch.setattr(lookups, "MAX_QUERY_KEYS", 2)
    logs, random = [entry.log for entry in entries], Random(1)
    for count, start in enumerate((580, 260, 0), 1):
        old = chain.snapshot.get_records(RecordKind.EVENTS, start, start)[0]
        removed = select_logs(entries, start, start + 19)
        chain.commit(RemoveRecords((old.id,)))
        await chain.add_record(
            [added := replace(removed[0], transaction_hash=bytes([count]) * 32)], start, start + 19
        )
        logs = [log for log in logs if not start <= log.block_number < start + 20] + [added]
        logs.sort(key=lambda log: log.block_number)
        await assert_finds_hashes(
            chain, logs, {log.transaction_hash for log in (added, removed[0], *random.sample(logs, 30))}
        )
        take_counts(cluster)
        await assert_finds_transaction(chain, entries, ABSENT_HASH)
        assert take_counts(cluster)[1] == count
    await cluster.build_shard_indexes(chain)
    await assert_finds_hashes(chain, logs, {bytes([count]) * 32 for count in (1, 2, 3)})
    assert take_counts(cluster)[1] == 0


@pytest.mark.parametrize("fault", ["stop", "erase", "corrupt"])
async def test_one_holder_of_a_shard_suffices_and_none_costs_only_time(cluster, chain, entries, fault):
    transaction_hash = entries[777].log.transaction_hash
    (clause,) = build_event_filter(DEFINITION, transaction_hashes=[format_hex(transaction_hash)]).clauses
    holders = cluster.holders.get_shard_holders(int(clause.keys[0]) >> INDEX_SHARD_SHIFT)
    for holder, probe_count in zip(holders, (0, 30), strict=True):
        server, directory = cluster.servers[holder.node.name], cluster.directory / f"{holder.node.name}-cache"
        if fault == "stop":
            await server.stack.aclose()
        elif fault == "erase":
            shutil.rmtree(directory)
            server.indexes.refresh()
        for path in directory.rglob("*.run") if fault == "corrupt" else ():
            path.write_bytes(path.read_bytes()[::-1])
        for _ in range(2):
            await assert_finds_transaction(chain, entries, transaction_hash)
            assert fault == "corrupt" or take_counts(cluster)[1] == probe_count
    if fault != "stop":
        await cluster.build_shard_indexes(chain)
        await assert_finds_transaction(chain, entries, transaction_hash)
        assert take_counts(cluster) == (1, 0)


async def test_index_of_earlier_shards_is_deleted_once_the_new_one_is_complete(cluster, chain, entries):
    await cluster.servers.pop("e").stack.aclose()
    cluster.holders.set_nodes(cluster.holders.nodes[:4])
    await assert_finds_transaction(chain, entries, entries[777].log.transaction_hash)
    for index in (await cluster.build_shard_indexes(chain)).values():
        assert list(index.directory.parent.iterdir()) == [index.directory]
    for entry in entries[::1000]:
        await assert_finds_transaction(chain, entries, entry.log.transaction_hash)
    assert take_counts(cluster)[1] == 0


@pytest.mark.parametrize(
    ("node_count", "zone_count", "max_load"),
    [(1, 1, 256), (3, 2, 188), (7, 3, 140), (12, 3, 71), (150, 3, 6)],
)
def test_shards_are_spread_evenly_and_across_zones(node_count, zone_count, max_load):
    nodes = [
        StorageNode(f"n{index}", "", index, f"z{index % 3}", lookup_port=1) for index in range(node_count)
    ]
    shard_holders, zones = list_shard_holders(nodes), {node.name: node.zone for node in nodes}
    assert {len({zones[name] for name in names}) for names in shard_holders} == {zone_count}
    assert max(Counter(name for names in shard_holders for name in names).values()) <= max_load


@pytest.mark.parametrize("group_count", [1, 5, 300])
def test_slices_and_probes_of_a_segment_index_equal_its_postings(group_count):
    random = np.random.default_rng(group_count)
    keys = random.integers(0, 1 << 32, 2000, np.uint32)
    index = SegmentIndex.encode([random.choice(keys, 200) for _ in range(group_count)])
    postings = index.decode_postings()
    for share in (0, 0.02, 0.5, 1):
        shards = random.random(INDEX_SHARD_COUNT) < share
        expected = postings[shards[postings >> GROUP_BITS + INDEX_SHARD_SHIFT]]
        assert index.select_shards(shards.tobytes()).decode_postings().tolist() == expected.tolist()
        clauses = [Clause(0, np.unique(random.choice(keys, 1 + int(30 * share))))]
        assert index.probe(clauses) == mark_row_groups(postings, group_count, clauses)


async def test_large_cluster_follows_only_chains_with_enough_events(monkeypatch):
    event_counts = iter([None, 0, 20 * index_service.MIN_EVENTS_PER_HOLDER - 1, 10**9])

    async def get_progress(_):
        if (count := next(event_counts)) is None:
            return None
        chain = ChainProgress([], 0, 0, None, [], saved_event_count=count)
        return Progress("node", 1, 0, {}, {"name": chain}, terms={"key": ChainTerm("name", "node", 1)})

    monkeypatch.setattr(index_service, "get_progress", get_progress)
    for name in ("MIN_STEP_SECONDS", "MAX_MEMBERSHIP_AGE_SECONDS"):
        monkeypatch.setattr(index_service, name, 0)
    monkeypatch.setattr(builder.NodeIndexes, "step_seconds", 0)
    for holder_count in (3, 20):
        indexes = builder.NodeIndexes(None, "node", b"\1", holder_count)
        await index_service._ChainSizes(None, indexes).wait_until_large("key")
    assert not list(event_counts)


async def test_damaged_manifest_is_written_again(cluster, chain, entries):
    indexes = await cluster.build_shard_indexes(chain)
    for name, index in indexes.items():
        (index.directory / MANIFEST_NAME).write_bytes(b"damaged")
        index._idle_expiry = 0
        await index.add_segments()
        cluster.servers[name].indexes.refresh()
    await assert_finds_transaction(chain, entries, ABSENT_HASH)
    assert take_counts(cluster) == (1, 0)


async def test_api_node_holds_all_shards_of_a_bucket_while_no_holder_is_reachable(cluster):
    settings = replace(cluster.settings, objects=S3Location((), "bucket", "region"), is_api_node=True)
    assert 1 not in await index_service.choose_index_shards(settings, cluster.holders.nodes)
    for server in cluster.servers.values():
        await server.stack.aclose()
    assert 0 not in await index_service.choose_index_shards(settings, cluster.holders.nodes)
