"""Scans on the nodes that hold the segments, compared with a plain filter over the list of logs."""

import asyncio
import contextlib
import gc
import itertools
import os
import ssl
import weakref
from dataclasses import replace
from random import Random
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.storage_nodes import list_storage_nodes
from chainfill.query.filters import build_event_filter
from chainfill.query.holders import directory, lookup_client
from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.holders.lookup_messages import LookupReply
from chainfill.query.holders.scatter import HedgeDelay
from chainfill.query.positions import ScanRange
from chainfill.query.readers.parallel_scan import ParallelScan
from chainfill.query.readers.tasks import ScanTask
from chainfill.query.scan import scanner
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.settings import S3Location
from chainfill.storage import ObjectStoreError
from chainfill.storage.cache import lru
from chainfill.storage_node import lookup_service
from chainfill.storage_node.bucket_holders import update_membership
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import build_batch, format_hex
from tests.query.bulk.test_parallel_scan import LogIndexEncoder
from tests.query.holders.holder_cluster import HolderCluster, ScanServer
from tests.query.stored_chain import StoredChain
from tests.query.test_scan import (
    DEFINITION,
    LAST_BLOCK,
    STABLE,
    assert_finds_transaction,
    assert_random_queries_match,
    generate_entries,
    select_logs,
    store_layout,
)

ALL_BLOCKS = ScanRange(0, LAST_BLOCK)


@pytest.fixture(scope="module")
def entries():
    return generate_entries(2)


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(HolderCluster(tmp_path)) as cluster:
        yield cluster


@pytest.fixture
def no_hedges(monkeypatch):
    """For tests that count requests, on a machine that may stall."""
    monkeypatch.setattr(HedgeDelay, "get_seconds", lambda *_: 60)


async def add_segments(chain, entries):
    for start in range(0, 600, 20):
        await chain.add_record(select_logs(entries, start, start + 19), start, start + 19)
    return chain


@pytest.fixture
async def chain(cluster, entries):
    await cluster.start_holders("abcde")
    return await add_segments(cluster.create_chain(DEFINITION, LAST_BLOCK), entries)


async def assert_finds_address(chain, entries):
    event_filter = build_event_filter(DEFINITION, addresses=[format_hex(STABLE)])
    expected = build_batch([entry.log for entry in entries if entry.log.address == STABLE])
    assert await chain.read_logs(event_filter, ALL_BLOCKS, 700) == expected


def list_reads(server):
    return [reply for reply in server.replies if isinstance(reply, LookupReply)]


def list_log_indexes(partitions):
    return np.frombuffer(b"".join(part for item in partitions for part in item.buffers), np.uint32).tolist()


def create_task(chain, scan_range=ALL_BLOCKS):
    return ScanTask(chain.snapshot, build_event_filter(DEFINITION), scan_range, LogIndexEncoder())


async def assert_exports_all_logs(cluster, chain, entries):
    partitions = [
        item async for item in ParallelScan(create_task(chain), cluster.readers).stream_partitions()
    ]
    assert list_log_indexes(partitions) == [entry.log.log_index for entry in entries]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "is_merged", "page_budget", "hedge_seconds"),
    [
        ("one partition", True, scanner.PAGE_BUDGET, 0.0002),
        ("one partition", False, -1_000_000, 60),
        ("overlapping partitions", False, scanner.PAGE_BUDGET, 0.002),
    ],
)
async def test_scans_equal_a_filter_over_all_logs(
    cluster, entries, monkeypatch, layout, is_merged, page_budget, hedge_seconds
):
    monkeypatch.setattr(scanner, "PAGE_BUDGET", page_budget)
    monkeypatch.setattr(HedgeDelay, "get_seconds", lambda *_: hedge_seconds)
    await cluster.start_holders("abcde")
    random, chain = Random(f"{layout} {is_merged}"), cluster.create_chain(DEFINITION, LAST_BLOCK)
    await store_layout(chain, random, entries, layout)
    if is_merged:
        await cluster.build_shard_indexes(chain)
    await assert_random_queries_match(chain, random, entries, 30)
    assert all(server.replies for server in cluster.servers.values())


@pytest.mark.usefixtures("no_hedges")
async def test_only_matching_rows_cross_the_network(cluster, chain, entries):
    event_filter = build_event_filter(DEFINITION, arguments={"amount.gte": ["998"]})
    expected = build_batch([entry.log for entry in entries if entry.arguments.get("amount", 0) >= 998])
    assert await chain.read_logs(event_filter, ALL_BLOCKS) == expected
    replies = [reply for server in cluster.servers.values() for reply in list_reads(server)]
    assert len(expected) <= sum(reply.logs[0] for reply in replies) < 2 * len(expected)
    assert not cluster.has_downloads()


@pytest.mark.usefixtures("no_hedges")
async def test_unmerged_indexes_are_probed_in_few_requests_per_holder(cluster, chain, entries):
    await assert_finds_transaction(chain, entries, entries[-1].log.transaction_hash)
    assert sum(reply.probe_count for server in cluster.servers.values() for reply in list_reads(server)) == 30
    assert max(len(list_reads(server)) for server in cluster.servers.values()) <= 3
    assert not cluster.has_downloads()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["pause", "stop", "erase", "corrupt"])
async def test_two_failed_holders_change_no_answer(cluster, chain, entries, fault):
    await assert_finds_transaction(chain, entries, entries[-1].log.transaction_hash)
    for name in "ab":
        if fault == "pause":
            cluster.servers[name].is_running.clear()
        elif fault == "stop":
            await cluster.servers[name].stack.aclose()
            await cluster.stop_node(name)
        for path in (cluster.directory / name / DEFINITION.key).glob("*/*"):
            if fault == "erase":
                path.unlink()
            elif fault == "corrupt":
                path.write_bytes(path.read_bytes()[::-1])
    await assert_finds_address(chain, entries)
    await assert_exports_all_logs(cluster, chain, entries)


async def test_paused_holder_gets_no_further_lookup_until_it_answers(cluster, chain, entries, monkeypatch):
    monkeypatch.setattr(directory, "FAILOVER_SECONDS", 0)
    monkeypatch.setattr(lookup_client, "PROBE_INTERVAL_SECONDS", 0.01)
    first_blob = chain.snapshot.get_records(RecordKind.EVENTS)[0].logs
    holder = cluster.holders.list_holders(first_blob)[0]
    server = cluster.servers[holder.node.name]
    server.is_running.clear()
    await assert_finds_address(chain, entries)
    await asyncio.sleep(0.05)
    assert holder.is_failing

    server.is_running.set()
    await wait_until_async(lambda: not holder.is_failing, "the response to a probe")
    await wait_until_async(lambda: cluster.holders.list_holders(first_blob)[0] is holder, "its first rank")


@pytest.mark.slow
@pytest.mark.usefixtures("no_hedges")
async def test_holder_reads_what_its_page_cache_lacks_from_its_own_disk(cluster, chain, entries):
    await cluster.build_shard_indexes(chain)
    for path in (*cluster.directory.glob(f"?/{DEFINITION.key}/*/*"), *cluster.directory.rglob("*.run")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    await assert_finds_address(chain, entries)
    assert not list(cluster.directory.glob("*cache/objects/*"))


async def test_segments_are_downloaded_when_no_holder_scans(cluster, chain, entries):
    for server in cluster.servers.values():
        await server.stack.aclose()
    await assert_finds_address(chain, entries)
    await assert_exports_all_logs(cluster, chain, entries)
    assert cluster.has_downloads()


@pytest.mark.slow
async def test_holders_ignore_a_client_without_a_certificate(cluster, chain, entries, monkeypatch):
    cluster.holders.tls_context = ssl.create_default_context(cafile=cluster.settings.tls.ca_file)
    cluster._local_runner._holders.tls_context = cluster.holders.tls_context
    for server in cluster.servers.values():
        monkeypatch.setattr(server._runner, "_run_task", AsyncMock())
    await assert_finds_address(chain, entries)
    await assert_exports_all_logs(cluster, chain, entries)
    assert sum(server.task_count for server in cluster.servers.values())
    assert not any(server.replies or server._runner._run_task.called for server in cluster.servers.values())


@pytest.mark.slow
async def test_segment_without_a_reachable_copy_fails_the_scan(cluster, chain, entries):
    key = chain.snapshot.get_records(RecordKind.EVENTS)[17].logs.key
    last_name, *names = [name for name in cluster.servers if (cluster.directory / name / key).exists()]
    for name in names:
        (cluster.directory / name / key).unlink()
    await cluster.servers[last_name].stack.aclose()
    await cluster.stop_node(last_name)
    for read in (assert_finds_address(chain, entries), assert_exports_all_logs(cluster, chain, entries)):
        with pytest.raises(ObjectStoreError, match=f"cannot reach {last_name}"):
            await read


@pytest.mark.slow
@pytest.mark.usefixtures("no_hedges")
async def test_overloaded_holders_refuse_the_lookup_without_a_download(cluster, chain, entries, monkeypatch):
    async def reject_request(self, account, coroutine):
        coroutine.close()
        raise OverloadedError

    monkeypatch.setattr(CpuScheduler, "run", reject_request)
    with pytest.raises(OverloadedError):
        await assert_finds_address(chain, entries)
    assert not cluster.has_downloads()


@pytest.mark.slow
@pytest.mark.usefixtures("no_hedges")
async def test_groups_cover_the_range_once_and_each_is_read_from_one_disk(cluster, chain, entries):
    by_node = await cluster.readers.split_by_holder(create_task(chain, ScanRange(33, 570)), 3000)
    groups = [group for node_groups in by_node.values() for group in node_groups]
    assert max(len(group.ranges) for group in groups) > 1
    tasks = sorted(
        (task for group in groups for task in group.list_tasks()), key=lambda task: task.scan_range[:2]
    )
    partitions = await asyncio.gather(*map(cluster.readers.run_task, tasks))
    assert list_log_indexes(partitions) == [log.log_index for log in select_logs(entries, 33, 570)]
    assert sum(server.task_count for server in cluster.servers.values()) == len(tasks)
    assert not any(server.replies for server in cluster.servers.values())


@pytest.mark.slow
@pytest.mark.usefixtures("no_hedges")
async def test_nodes_divide_the_cache_of_a_bucket_and_forget_a_stopped_node(cluster, entries, tmp_path):
    chain = await add_segments(StoredChain(tmp_path, DEFINITION, LAST_BLOCK, is_remote=True), entries)
    client_settings = replace(cluster.settings, objects=S3Location((), "bucket", "region"))
    for name in "abc":
        settings = replace(client_settings, node=name, cache_directory=tmp_path / name)
        cluster.servers[name] = ScanServer(settings, chain.objects)
        settings = replace(settings, **await cluster.servers[name].start())
        await update_membership(cluster.store, settings)
    for _ in range(2):
        await (holders := HolderDirectory(client_settings, chain.objects)).update(cluster.store)
        cluster.scanner.close()
        chain.scanner = cluster.scanner = scanner.Scanner(chain.blobs, holders)
        await assert_finds_address(chain, entries)
    cached = [[path.name for path in (tmp_path / name / "objects").iterdir()] for name in "abc"]
    assert sum(map(len, cached)) == len(set().union(*cached)) == 30

    await cluster.servers["a"].stack.aclose()
    await assert_finds_address(chain, entries)
    assert not cluster.has_downloads()
    for _ in range(100):
        await update_membership(cluster.store, settings)
    assert [node.name for node in await list_storage_nodes(cluster.store)] == ["b", "c"]


async def test_refresh_of_the_indexes_continues_after_an_exception(cluster, monkeypatch):
    monkeypatch.setattr(lookup_service, "RUN_REFRESH_SECONDS", 0.001)
    await cluster.start_holders("a")

    refresh = Mock(side_effect=itertools.chain([OSError("unreadable")], itertools.repeat(None)))
    monkeypatch.setattr(cluster.servers["a"].key_runs, "refresh", refresh)

    await wait_until_async(lambda: refresh.call_count > 1, "a second refresh")


async def test_scanner_drops_the_partitions_that_are_no_longer_read(chain, entries, monkeypatch):
    await assert_finds_address(chain, entries)
    scanner, snapshot = chain.scanner, chain.snapshot
    [partition] = scanner._get_partitions(snapshot, RecordKind.EVENTS, 0, LAST_BLOCK)
    references = [weakref.ref(item) for item in (partition.catalog, partition.key_runs)]
    monkeypatch.setattr(lru, "MAX_IDLE_SECONDS", 0)
    del partition

    other = replace(
        snapshot, definition=msgspec.structs.replace(snapshot.definition, name="other", chain_id=2)
    )
    scanner._get_partitions(other, RecordKind.EVENTS, 0, LAST_BLOCK)

    gc.collect()
    assert [reference() for reference in references] == [None, None]
