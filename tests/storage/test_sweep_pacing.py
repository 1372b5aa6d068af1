"""A process's requests to all storage nodes have one rate, and a late status keeps its connection."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from chainfill.coordinator.maintenance.replication import driver
from chainfill.storage import ObjectStoreError
from chainfill.storage.object_store.replicated import pacing
from chainfill.storage_node.service import StorageService
from tests.harness.waiting import wait_until_async
from tests.storage.storage_nodes import StorageCluster


@pytest.fixture
def delays(monkeypatch):
    """The arguments of the pacer's `sleep`, under a clock that does not advance."""
    recorded_delays = []

    async def record_delay(seconds):
        recorded_delays.append(seconds)

    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(sleep=record_delay))
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 100.0))
    return recorded_delays


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        yield cluster


@pytest.mark.parametrize(("node_count", "expected_delays"), [(16, []), (240, [2.24, 4.48])])
async def test_only_the_sweeps_of_a_large_cluster_wait(delays, node_count, expected_delays):
    pacer = pacing.SweepPacer()
    for _ in range(3):
        await pacer.wait_for_slot(node_count)
    assert delays == pytest.approx(expected_delays)


async def test_rounds_and_listings_share_one_rate(cluster, delays, monkeypatch):
    await cluster.start_nodes("abc")
    await cluster.start_term()
    monkeypatch.setattr(pacing, "BURST_NODE_COUNT", 1)
    await cluster.driver.run_round()
    await cluster.objects.list_keys("chain/")
    await cluster.driver.run_round()
    request_delays = [0.01, 0.02]
    assert delays == pytest.approx([*request_delays, 0.02, *request_delays, 0.04, *request_delays])


async def test_interval_between_rounds_does_not_count_as_silence(cluster, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(driver, "time", clock)
    await cluster.start_nodes("abcd")
    await cluster.start_term()
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.stop_node(min(cluster.list_holders(blob.key)))
    clock.monotonic = lambda: driver.GIVE_UP_SECONDS
    assert not await cluster.driver.run_round()
    clock.monotonic = lambda: 2 * driver.GIVE_UP_SECONDS
    assert await cluster.driver.run_round()


async def test_status_timeout_keeps_the_connection(cluster, monkeypatch):
    transports, may_answer, send_status = [], asyncio.Event(), StorageService._send_status

    async def send_late_status(service, request):
        transports.append(request.transport)
        await may_answer.wait()
        return await send_status(service, request)

    monkeypatch.setattr(StorageService, "_send_status", send_late_status)
    may_answer.set()
    await cluster.start_node("a")
    client, node = cluster.objects.client, await cluster.get_node("a")
    may_answer.clear()
    with pytest.raises(ObjectStoreError, match="did not answer"):
        await client.get_status(node, timeout=0.05)
    may_answer.set()
    await wait_until_async(lambda: asyncio.sleep(0, not client._status_requests), "the late status")
    await client.get_status(node)
    assert len(transports) == 3 and len(set(transports)) == 1
