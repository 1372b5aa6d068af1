"""Which copies count: none on a drained disk, no corrupt one, and never fewer than three."""

import asyncio
import contextlib
import errno
import os
import shutil
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import pytest

from chainfill.cli import drain
from chainfill.metastore import storage_nodes
from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.preconditions.placement import check_majority
from chainfill.metastore.storage_nodes import set_draining
from chainfill.runtime.errors import ChainfillError
from chainfill.storage import MissingObjectError, ObjectStoreError
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.replicated import reader
from tests.harness.files import count_segment_bytes
from tests.harness.waiting import wait_until_async
from tests.storage.storage_nodes import StorageCluster
from tests.storage.test_direct_replication import flip_bit


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await cluster.start_nodes("abc")
        await cluster.start_term()
        yield cluster


def make_read_only(monkeypatch, directory):
    """Give `directory` the flag and the failing deletions of a read-only mount."""

    def get_file_system_status(path):
        status = statvfs(path)
        fields = {name: getattr(status, name) for name in dir(status) if name.startswith("f_")}
        return SimpleNamespace(**fields | {"f_flag": os.ST_RDONLY}) if path == directory else status

    def unlink_file(path, missing_ok=False):
        if path.is_relative_to(directory):
            raise OSError(errno.EROFS, "Read-only file system")
        unlink(path, missing_ok)

    statvfs, unlink = os.statvfs, Path.unlink
    monkeypatch.setattr(os, "statvfs", get_file_system_status)
    monkeypatch.setattr(Path, "unlink", unlink_file)


@pytest.mark.parametrize("has_earlier_round", [True, False])
async def test_copies_on_drained_disks_are_no_majority(cluster, has_earlier_round):
    if has_earlier_round:
        await cluster.driver.run_round()
    blob = await cluster.objects.write_blob(
        ObjectBlob("chain.0/0/a.parquet", 1, compute_checksum(b"a")), b"a"
    )
    await cluster.start_nodes("de")
    for name in "ab":
        await set_draining(cluster.store, await cluster.get_node(name), True)
    await cluster.driver.run_round()
    assert "of 3 copies" in check_majority(cluster.catalog, blob).reason

    for name in "ab":
        await set_draining(cluster.store, await cluster.get_node(name), False)
    await cluster.driver.run_round()
    assert check_majority(cluster.catalog, blob) is None


@pytest.mark.slow
@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_drain_of_an_empty_disk_waits_until_the_leader_excludes_it(cluster, monkeypatch, is_cancelled):
    monkeypatch.setattr(storage_nodes, "MAX_MEMBERSHIP_AGE_SECONDS", 0)
    await set_draining(cluster.store, node := await cluster.get_node("a"), True)
    command = asyncio.create_task(drain._wait_until_empty(cluster.store, cluster.location, node))
    await asyncio.wait([command], timeout=1)
    assert not command.done()
    await set_draining(cluster.store, await cluster.get_node("a"), not is_cancelled)
    await cluster.driver.run_round()
    with pytest.raises(ChainfillError, match="cancelled") if is_cancelled else contextlib.nullcontext():
        await asyncio.wait_for(command, 30)


async def test_leader_with_a_shorter_peer_list_keeps_three_copies(cluster):
    await cluster.commit_objects(8)
    await cluster.run_until_stable()
    cluster.objects.replication_factor = 1
    await cluster.start_node("d")
    holders = await cluster.run_until_stable()
    assert {len(names) for names in holders} == {3}
    assert set().union(*holders) == set("abcd")


async def test_read_discards_a_corrupt_local_copy_that_its_record_does_not_name(cluster, monkeypatch):
    monkeypatch.setattr(reader, "HEDGE_DELAY_SECONDS", 30)
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.replace_disk("a")
    await cluster.run_until_stable()
    flip_bit(cluster.directory / "a" / blob.key)
    location = replace(cluster.location, local_node="a", local_directory=cluster.directory / "a")
    async with contextlib.aclosing(open_object_store(location)) as objects:
        assert await objects.read_whole_blob(blob) == cluster.contents[blob.key]
    assert await cluster.get_health() == ({"a"}, 1)
    assert await cluster.run_until_stable() == [set("abc")]


async def test_corrupt_copy_on_a_read_only_disk_is_made_again_elsewhere(cluster, monkeypatch):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    flip_bit(cluster.directory / "a" / blob.key)
    make_read_only(monkeypatch, cluster.directory / "a")
    await cluster.objects.verify_blob(cluster.catalog.locate_blob(blob.key))
    await cluster.driver.run_round()
    assert await cluster.get_health() == ({"a"}, 1)
    await cluster.start_node("d")
    assert await cluster.run_until_stable() == [set("bcd")]
    assert await cluster.get_health() == ({"a"}, 0)


async def test_read_only_disk_fails_a_deletion_until_it_is_drained(cluster, monkeypatch):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    make_read_only(monkeypatch, cluster.directory / "a")
    with pytest.raises(ObjectStoreError, match=r"a failed: .*Read-only"):
        await cluster.objects.delete([blob.key])
    assert cluster.list_holders(blob.key) == {"a"}
    await set_draining(cluster.store, await cluster.get_node("a"), True)
    await cluster.objects.delete([blob.key])


async def test_segments_move_off_full_disks_to_make_space_for_missing_copies(cluster, monkeypatch):
    def get_disk_usage(path):
        used_bytes = count_segment_bytes(path)
        return usage._replace(total=0, free=300_000 - used_bytes) if path.name in "abc" else usage

    await cluster.commit_objects(6)
    await cluster.run_until_stable()
    usage = shutil.disk_usage(cluster.directory)
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    await cluster.start_nodes("de")
    await cluster.commit_objects(8)
    assert {len(names) for names in await run_until_idle(cluster)} == {3}
    assert await cluster.get_health() == (set(), 0)


async def run_until_idle(cluster):
    """A round that only deletes copies frees the space for the next one."""
    for _ in range(30):
        await cluster.driver.run_round()
    return await cluster.run_until_stable()


@pytest.mark.slow
async def test_node_that_fails_during_its_drain_is_awaited_until_the_drain_is_repeated(cluster):
    async def has_acknowledged():
        return (await cluster.get_node("a")).has_acknowledged_drain

    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await set_draining(cluster.store, await cluster.get_node("a"), True)
    await wait_until_async(has_acknowledged, "the acknowledgment of the drain")
    await cluster.stop_node("a")
    for name in "bc":
        (cluster.directory / name / blob.key).unlink()
    with pytest.raises(ObjectStoreError, match="cannot reach a"):
        await cluster.objects.read_whole_blob(blob)

    assert await set_draining(cluster.store, await cluster.get_node("a"), True)
    with pytest.raises(MissingObjectError):
        await cluster.objects.read_whole_blob(blob)


@pytest.mark.slow
@pytest.mark.parametrize("node_state", ["empty", "has_unrecorded_copy", "stopped"])
async def test_segment_without_recorded_copies_blocks_only_a_node_that_may_hold_it(
    cluster, monkeypatch, node_state
):
    monkeypatch.setattr(storage_nodes, "MAX_MEMBERSHIP_AGE_SECONDS", 0)
    monkeypatch.setattr(drain, "PROGRESS_TIMEOUT_SECONDS", 1)
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    for name in "abc":
        await cluster.replace_disk(name)
    await cluster.start_node("d")
    await set_draining(cluster.store, await cluster.get_node("d"), True)
    await cluster.driver.run_round()
    node = await cluster.get_node("d")
    if node_state == "has_unrecorded_copy":
        (path := cluster.directory / "d" / blob.key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(cluster.contents[blob.key])
    elif node_state == "stopped":
        await cluster.stop_node("d")

    refusal = pytest.raises(ChainfillError, match=r"1 segments left .*chains: chain.*prune")
    with contextlib.nullcontext() if node_state == "empty" else refusal:
        await drain._wait_until_empty(cluster.store, cluster.location, node)
