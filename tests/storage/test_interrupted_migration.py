"""Garage counts until all its objects have all their copies. A directory stands in for Garage."""

import asyncio
import contextlib
from dataclasses import replace

import msgspec
import pytest

from chainfill.cli import drain
from chainfill.metastore import storage_nodes
from chainfill.metastore.manifest import AddRecord, ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.metastore.storage_nodes import set_draining
from chainfill.settings import DirectoryLocation
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.factory import open_object_store
from tests.storage.storage_nodes import StorageCluster

KEY, CONTENT = "chain/0/old.parquet", b"content"


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("chainfill.storage.object_store.s3.S3Store", open_object_store)
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        garage = DirectoryLocation(tmp_path / "garage")
        await open_object_store(garage).put(KEY, CONTENT)
        cluster.location = replace(cluster.location, garage=garage, has_garage_files=True)
        await cluster.start_node("a")
        await cluster.start_term()
        blob, state = ObjectBlob(KEY, len(CONTENT), compute_checksum(CONTENT)), cluster.replica.state
        mutations = [AddRecord(ManifestEntry("old", RecordKind.EVENTS, 0, 0, b"", ("a",), blob))]
        payload = msgspec.msgpack.encode(mutations)
        await cluster.replica.log.append(cluster.committer.leadership, state.sequence + 1, payload)
        state.apply(state.sequence + 1, mutations)
        cluster.contents[KEY] = CONTENT
        yield cluster


async def test_first_copy_that_is_lost_is_made_again_from_garage(cluster):
    assert await cluster.run_until_stable() == [{"a"}]
    await cluster.replace_disk("a")
    await cluster.start_nodes("bc")
    assert await cluster.run_until_stable() == [set("abc")]
    assert await list_repair_requests(cluster.store) == []


async def test_object_that_is_lost_after_the_migration_does_not_wait_for_garage(cluster):
    await cluster.start_nodes("bc")
    assert await cluster.run_until_stable() == [set("abc")]
    for name in ("a", "b", "c", "garage"):
        (cluster.directory / name / KEY).unlink()
    (cluster.directory / "garage" / KEY).mkdir()  # A read of it fails like one from a stopped Garage.
    await cluster.driver.run_round()
    assert [request.object_key for request in await list_repair_requests(cluster.store)] == [KEY]


@pytest.mark.slow
async def test_drain_waits_for_the_objects_that_are_only_in_garage(cluster, monkeypatch):
    monkeypatch.setattr(storage_nodes, "MAX_MEMBERSHIP_AGE_SECONDS", 0)
    await set_draining(cluster.store, node := await cluster.get_node("a"), True)
    await cluster.driver.run_round()
    command = asyncio.create_task(drain._wait_until_empty(cluster.store, cluster.location, node))
    await asyncio.wait([command], timeout=1)
    assert not command.done()
    await cluster.start_nodes("bcd")
    assert await cluster.run_until_stable() == [set("bcd")]
    await asyncio.wait_for(command, 30)
