"""An object is fully replicated only if it survives the loss of any zone."""

import asyncio
import contextlib
import dataclasses

import pytest

from chainfill.coordinator.maintenance.replication import driver
from chainfill.metastore.storage_nodes import set_draining
from chainfill.storage import ObjectStoreError
from chainfill.storage.object_store.replicated import store
from tests.storage.storage_nodes import StorageCluster


@pytest.fixture
async def cluster(tmp_path):
    """Three nodes in zone a, and a chain that is always backfilling. A node's zone is its first letter."""
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await start_nodes(cluster, "a1", "a2", "a3")
        await cluster.start_term()
        cluster.driver._has_backlog = lambda: True
        yield cluster


async def start_nodes(cluster, *names):
    for name in names:
        await cluster.start_node(name, name[0])


def list_zones(cluster):
    return {"".join(sorted(name[0] for name in cluster.list_holders(key))) for key in cluster.contents}


async def test_added_zones_get_copies_during_a_backfill_and_are_unhealthy_until_then(cluster):
    await cluster.commit_objects(4)
    await start_nodes(cluster, "b1", "c1")

    await cluster.driver.run_round()

    unhealthy_names, under_replicated_count = await cluster.get_health()
    assert unhealthy_names == {"b1", "c1"} and under_replicated_count == 4
    await cluster.run_until_stable()
    assert list_zones(cluster) == {"abc"}
    assert await cluster.get_health() == (set(), 0)


@pytest.mark.slow
@pytest.mark.parametrize("names", [["b1"], ["b1", "c1"]])
async def test_returning_zones_keep_their_copies(cluster, monkeypatch, names):
    await start_nodes(cluster, *names)
    await cluster.commit_objects(4)
    await cluster.run_until_stable()
    expected = list_zones(cluster)
    for name in names:
        await cluster.stop_node(name)
    monkeypatch.setattr(driver, "GIVE_UP_SECONDS", 0)
    await cluster.run_until_stable()
    assert list_zones(cluster) == {"aaa"}
    assert await cluster.get_health() == (set(names), 4)

    await start_nodes(cluster, *names)

    for _ in range(5):
        await cluster.driver.run_round()
        assert all(cluster.list_holders(key) >= set(names) for key in cluster.contents)
    assert list_zones(cluster) == expected
    assert await cluster.get_health() == (set(), 0)


async def test_drain_waits_for_the_other_node_of_its_zone(cluster):
    await start_nodes(cluster, "b1")
    await cluster.commit_objects(4)
    await cluster.run_until_stable()
    await start_nodes(cluster, "b2")
    await cluster.stop_node("b2")
    await set_draining(cluster.store, await cluster.get_node("b1"), True)

    assert all("b1" in names for names in await cluster.run_until_stable())

    await start_nodes(cluster, "b2")
    assert all("b2" in names and "b1" not in names for names in await cluster.run_until_stable())


async def test_drain_returns_to_a_target_whose_last_transfer_has_failed(cluster):
    await start_nodes(cluster, "b1")
    await cluster.commit_objects(4)
    await cluster.run_until_stable()
    await start_nodes(cluster, "b2")
    cluster.driver._failed_targets = {await cluster.get_node("b2")}
    await set_draining(cluster.store, await cluster.get_node("b1"), True)

    assert all("b2" in names and "b1" not in names for names in await cluster.run_until_stable())


async def test_last_node_of_a_zone_can_be_drained(cluster):
    await start_nodes(cluster, "b1")
    await cluster.commit_objects(4)
    await set_draining(cluster.store, await cluster.get_node("b1"), True)

    await cluster.run_until_stable()

    assert list_zones(cluster) == {"aaa"}
    assert await cluster.get_health() == (set(), 0)


async def test_write_waits_for_peers_whose_zones_are_unknown(cluster):
    addresses = dict.fromkeys(("a1", "a2", "a3", "b1", "c1"), "127.0.0.1:1")
    location = dataclasses.replace(cluster.location, addresses=addresses)
    async with contextlib.aclosing(store.ReplicatedStore(location)) as objects:
        with pytest.raises(ObjectStoreError, match=r"1 of 2 required zones.*b1, c1 have not started"):
            await objects.put("chain.0/0/1.parquet", b"data")
        await start_nodes(cluster, "b1")
        await objects.put("chain.0/0/1.parquet", b"data")
    assert (cluster.directory / "b1/chain.0/0/1.parquet").exists()


@pytest.mark.slow
@pytest.mark.parametrize("slow_request", ["get_status", "write_copy"])
async def test_write_waits_for_the_slower_of_two_zones_but_outlasts_its_loss(
    cluster, monkeypatch, slow_request
):
    await start_nodes(cluster, "b1")
    send_request = getattr(cluster.objects.client, slow_request)
    monkeypatch.setattr(store, "OTHER_DOMAIN_GRACE_SECONDS", 60, raising=False)

    async def delay_zone_b(node, *arguments):
        await asyncio.sleep(1.5 * (node.zone == "b"))
        return await send_request(node, *arguments)

    monkeypatch.setattr(cluster.objects.client, slow_request, delay_zone_b)
    await cluster.commit_objects(1)
    assert list_zones(cluster) == {"aab"}

    await cluster.stop_node("b1")
    (blob,) = await cluster.commit_objects(1)
    assert len(blob.disk_ids) >= 2
