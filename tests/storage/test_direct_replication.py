"""Direct replication on real storage nodes, with the leader's rounds driven by the test."""

import asyncio
import contextlib
import dataclasses
import errno
import shutil
import socket
import ssl
from collections import Counter
from math import comb
from random import Random

import aiohttp
import msgspec
import pytest

from chainfill.cli.backup import _restore_segments
from chainfill.coordinator.maintenance import scrubbing
from chainfill.coordinator.maintenance.replication import driver
from chainfill.metastore.backup import Backup, create_backup
from chainfill.metastore.election import NotLeaderError
from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.preconditions.placement import check_majority
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.metastore.storage_nodes import NODE_PREFIX, StorageNode, set_draining
from chainfill.metastore.store import get_prefix_range
from chainfill.settings import EtcdLocation
from chainfill.storage import MissingObjectError, ObjectStoreError
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store import local
from chainfill.storage.object_store.replicated.client import StorageClient
from chainfill.storage.object_store.replicated.messages import Deletion, NodeStatus
from chainfill.storage.object_store.replicated.placement import build_copysets, choose_targets
from chainfill.storage.object_store.replicated.shared_content import SharedContent
from chainfill.storage.segment_backup import register_absent_nodes
from chainfill.storage_node import copy_sender
from tests.storage.storage_nodes import StorageCluster


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await cluster.start_nodes("abc")
        await cluster.start_term()
        yield cluster


def flip_bit(path):
    data = bytearray(path.read_bytes())
    data[100] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_replaced_disk_is_unhealthy_until_it_has_every_copy(cluster, disk):
    await cluster.commit_objects(5)
    copy = shutil.copytree(cluster.directory / "a", cluster.directory / "copy") if disk == "old" else None
    await cluster.commit_objects(12)
    await cluster.run_until_stable()
    assert await cluster.get_health() == (set(), 0)
    await cluster.replace_disk("a", copy)
    assert await cluster.get_health() == ({"a"}, 17)
    await cluster.driver.run_round()
    assert await cluster.get_health() == ({"a"}, 12 if copy else 17)
    await cluster.start_term()
    assert await cluster.run_until_stable() == [set("abc")] * 17
    assert await cluster.get_health() == (set(), 0)


@pytest.mark.parametrize("content", [b"", b"damaged"])
async def test_copies_on_a_disk_with_a_damaged_id_are_taken_over(cluster, content):
    await cluster.commit_objects(3)
    await cluster.run_until_stable()
    for name in "abc":
        await cluster.stop_node(name)
        (cluster.directory / name / "disk-id").write_bytes(content)
    await cluster.start_nodes("abc")
    assert await cluster.run_until_stable() == [set("abc")] * 3


async def test_write_needs_a_majority_and_the_leader_adds_the_rest(cluster):
    await cluster.stop_node("c")
    (blob,) = await cluster.commit_objects(1)
    assert len(blob.disk_ids) == 2
    shutil.rmtree(cluster.directory / "b")
    with pytest.raises(ObjectStoreError, match="1 of 2 required"):
        await cluster.commit_objects(1)
    await cluster.stop_node("b")
    await cluster.start_nodes("bc")
    assert await cluster.run_until_stable() == [set("abc")]


async def test_writer_that_was_paused_while_its_disks_were_replaced_cannot_commit(cluster):
    await cluster.driver.run_round()
    blob = await cluster.objects.write_blob(
        ObjectBlob("chain.0/0/a.parquet", 1, compute_checksum(b"a")), b"a"
    )
    assert check_majority(cluster.catalog, blob) is None
    for name in "ab":
        await cluster.replace_disk(name)
        await cluster.driver.run_round()
    assert "of 3 copies" in check_majority(cluster.catalog, blob).reason


async def test_upload_that_arrives_damaged_leaves_no_file(cluster):
    node, data = await cluster.get_node("a"), bytes(3_000_000)
    blob = ObjectBlob("chain.0/0/a.parquet", len(data), compute_checksum(data))
    with pytest.raises(ObjectStoreError, match="arrived damaged"):
        await cluster.objects.client.write_copy(node, blob, b"x" + data[1:])
    assert await cluster.objects.list_keys("chain") == []


@pytest.mark.parametrize("can_open", [True, False])
async def test_objects_reach_the_nodes_of_this_machine_through_memory(tmp_path, monkeypatch, can_open):
    def open_file(shared):
        descriptors.append(shared.descriptor)
        return original(shared if can_open else SharedContent(shared.process_id, shared.descriptor, 0))

    descriptors, original = [], SharedContent.open_file
    monkeypatch.setattr(SharedContent, "open_file", open_file)
    async with contextlib.aclosing(StorageCluster(tmp_path, socket_nodes=("a", "b"))) as cluster:
        await cluster.start_nodes("abc")
        # The second object leaves the end of the first in the memory file.
        for size in 9_000_001, 5_300_000:
            data = Random(size).randbytes(size)
            await cluster.objects.put(key := f"chain.0/0/{size}.parquet", data)
            copies = [path.read_bytes() for path in tmp_path.glob(f"[abc]/{key}")]
            assert len(copies) >= 2
            assert all(copy == data for copy in copies)
        assert len(set(descriptors)) == 1

        node, client = await cluster.get_node("a"), cluster.objects.client
        blob = ObjectBlob("chain.0/0/damaged.parquet", len(data), compute_checksum(data))
        with (
            client.share_content([node], data[::-1]) as shared,
            pytest.raises(ObjectStoreError, match="damaged"),
        ):
            await client.write_copy(node, blob, data[::-1], shared)
        assert not list(tmp_path.glob(f"a/{blob.key}*"))


async def test_silent_node_is_passed_over_by_reads_and_writes(cluster):
    blobs = await cluster.commit_objects(10)
    await cluster.start_node("d")
    port = int((await cluster.get_node("a")).address.rpartition(":")[2])
    await cluster.stop_node("a")
    with socket.create_server(("127.0.0.1", port)):
        async with asyncio.timeout(14):  # Less than a request's timeout.
            assert [await cluster.objects.read_whole_blob(blob) for blob in blobs] == list(
                cluster.contents.values()
            )
            written = await cluster.commit_objects(3)
    assert all(len(cluster.list_holders(blob.key)) >= 2 for blob in written)


async def test_full_disk_gets_no_copy_and_still_serves_its_own(cluster, monkeypatch):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    usage = shutil.disk_usage(cluster.directory)
    monkeypatch.setattr(
        shutil, "disk_usage", lambda path: usage._replace(free=0) if path.name == "a" else usage
    )
    await cluster.commit_objects(1)
    assert await cluster.run_until_stable() == [set("abc"), set("bc")]
    assert await cluster.get_health() == ({"a"}, 1)
    await asyncio.gather(*map(cluster.stop_node, "bc"))
    assert await cluster.objects.read_whole_blob(blob) == cluster.contents[blob.key]


async def test_corrupt_copies_are_never_returned_and_are_replaced_after_a_scrub(cluster):
    blobs = await cluster.commit_objects(6)
    await cluster.run_until_stable()
    for blob in blobs:
        for name in "ab":
            flip_bit(cluster.directory / name / blob.key)
    for blob in blobs[:3]:
        assert await cluster.objects.read_whole_blob(blob) == cluster.contents[blob.key]
    for blob in blobs:
        await cluster.objects.verify_blob(cluster.catalog.locate_blob(blob.key))
    assert await cluster.get_health() == ({"a", "b"}, 6)
    assert await cluster.run_until_stable() == [set("abc")] * 6
    assert await list_repair_requests(cluster.store) == []


async def test_copy_on_a_bad_sector_is_replaced(cluster, monkeypatch):
    def read_file_range(path, start, stop):
        if path.is_relative_to(cluster.directory / "a") and path.exists():
            raise OSError(errno.EIO, "Input/output error")
        return original(path, start, stop)

    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    original = local._read_file_range
    monkeypatch.setattr(local, "_read_file_range", read_file_range)
    await cluster.objects.verify_blob(cluster.catalog.locate_blob(blob.key))
    assert await cluster.get_health() == ({"a"}, 1)
    assert await cluster.run_until_stable() == [set("abc")]


async def test_provider_is_asked_only_when_no_node_can_have_a_copy(cluster, monkeypatch):
    monkeypatch.setattr(driver, "GIVE_UP_SECONDS", 0)
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.stop_node("c")
    for name in "ab":
        await cluster.replace_disk(name)
    await cluster.driver.run_round()
    with pytest.raises(ObjectStoreError, match="cannot reach c"):
        await cluster.objects.read_whole_blob(blob)
    assert await list_repair_requests(cluster.store) == []
    flip_bit(cluster.directory / "c" / blob.key)
    await cluster.start_node("c")
    await cluster.driver.run_round()
    assert [request.object_key for request in await list_repair_requests(cluster.store)] == [blob.key]
    with pytest.raises(MissingObjectError):
        await cluster.objects.read_whole_blob(blob)


@pytest.mark.parametrize("late_names", ["c", "abc"])
async def test_object_is_not_lost_while_its_nodes_have_not_started_after_a_restore(cluster, late_names):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.start_nodes("def")
    backup = Backup.decode((await create_backup(cluster.store)).encode())
    for name in late_names:
        await cluster.stop_node(name)
        await cluster.store.transact({}, {}, [get_prefix_range(NODE_PREFIX + name)])
    assert await register_absent_nodes(backup, cluster.location) == ([] if late_names == "c" else list("abc"))
    await cluster.driver.run_round()
    assert await list_repair_requests(cluster.store) == []
    await cluster.start_node("c")
    assert await cluster.objects.read_whole_blob(blob) == cluster.contents[blob.key]


async def test_restore_with_an_incomplete_segment_directory_lists_the_absent_nodes(cluster, tmp_path):
    await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.start_nodes("def")
    backup = await create_backup(cluster.store)
    for name in "abc":
        await cluster.stop_node(name)
        await cluster.store.transact({}, {}, [get_prefix_range(NODE_PREFIX + name)])

    assert len(await _restore_segments(backup, tmp_path / "segments", cluster.location)) == 1

    await cluster.driver.run_round()
    assert await list_repair_requests(cluster.store) == []


async def test_leader_of_another_etcd_prefix_deletes_no_copy(cluster):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    node = await cluster.get_node("a")
    metadata = EtcdLocation(("http://unused.invalid",), key_prefix="before-the-restore/")
    client = StorageClient(dataclasses.replace(cluster.location, metadata=metadata))
    with pytest.raises(ObjectStoreError, match="--etcd-prefix"):
        await client.delete_copies(node, Deletion([blob.key]))
    with pytest.raises(ObjectStoreError, match="--etcd-prefix"):  # As 0.1.0 sends it, without a prefix.
        await client._request(
            node, "POST", "delete", blob.key, 30, data=msgspec.msgpack.encode(Deletion([blob.key]))
        )
    await client.close()
    assert await cluster.objects.client.read_copy(node, blob.key, 0, blob.size) == cluster.contents[blob.key]


@pytest.mark.slow
async def test_paused_readers_neither_exceed_the_send_budget_nor_block_others(cluster, monkeypatch):
    monkeypatch.setattr(copy_sender, "BUDGET_BYTES", 2 * copy_sender.BLOCK_BYTES)
    await cluster.start_node("d")
    node, client, data = await cluster.get_node("d"), cluster.objects.client, bytes(range(256)) * 100_000
    blob = ObjectBlob("chain.0/0/a.parquet", len(data), compute_checksum(data))
    await client.write_copy(node, blob, data)
    url = f"https://{node.address}/{node.disk_id}/objects/{blob.key}?start=0&stop={blob.size}"
    async with aiohttp.ClientSession() as session, asyncio.timeout(60):
        context = cluster.location.tls.create_client_context()
        paused = [await session.get(url, ssl=context) for _ in range(3)]
        assert await client.read_copy(node, blob.key, 1, blob.size + 5) == data[1:]
        results = await asyncio.gather(*(response.read() for response in paused), return_exceptions=True)
    assert sum(isinstance(result, aiohttp.ClientError) for result in results) >= 2


async def test_copies_of_a_dead_node_are_replaced_once_it_is_given_up(cluster, monkeypatch):
    await cluster.commit_objects(4)
    await cluster.run_until_stable()
    await cluster.stop_node("a")
    await cluster.start_node("d")
    assert not await cluster.driver.run_round()
    monkeypatch.setattr(driver, "GIVE_UP_SECONDS", 0)
    assert await cluster.run_until_stable() == [set("bcd")] * 4
    assert await cluster.get_health() == ({"a"}, 0)
    await set_draining(cluster.store, await cluster.get_node("a"), True)
    assert await cluster.get_health() == (set(), 0)


@pytest.mark.slow
async def test_added_nodes_get_a_share_and_drained_ones_lose_theirs(cluster):
    blobs = await cluster.commit_objects(24)
    await cluster.start_nodes("def")
    counts = Counter(name for names in await cluster.run_until_stable() for name in names)
    assert (len(counts), counts.total()) == (6, 72)
    assert min(counts.values()) == 10
    for name in "abc":
        await set_draining(cluster.store, await cluster.get_node(name), True)
    assert await cluster.run_until_stable() == [set("def")] * 24
    # The records still name the first three disks.
    assert [await cluster.objects.read_whole_blob(blob) for blob in blobs] == list(cluster.contents.values())


@pytest.mark.slow
@pytest.mark.parametrize("activity", ["repair", "drain", "rebalance"])
@pytest.mark.parametrize("last_request", ["fetch_copy", "delete_copies"])
async def test_next_leader_completes_the_work_of_one_that_died(cluster, monkeypatch, activity, last_request):
    async def send_and_die(*arguments, **options):
        await send_request(*arguments, **options)
        leader.cancel()

    await cluster.commit_objects(12)
    await cluster.run_until_stable()
    await cluster.start_node("d")
    if activity == "repair":
        await cluster.replace_disk("a")
    elif activity == "drain":
        await set_draining(cluster.store, await cluster.get_node("a"), True)
    send_request = getattr(cluster.objects.client, last_request)
    with monkeypatch.context() as patch:
        patch.setattr(cluster.objects.client, last_request, send_and_die)
        await asyncio.wait([leader := asyncio.create_task(cluster.driver.run())], timeout=60)
    assert leader.cancelled()
    await cluster.start_term()
    holders = await cluster.run_until_stable()
    assert {len(names) for names in holders} == {3}
    assert set().union(*holders) == set("bcd" if activity == "drain" else "abcd")


async def test_old_and_new_objects_are_spread_over_zones(cluster):
    await cluster.commit_objects(4)
    await cluster.start_node("d", "east")
    await cluster.start_node("e", "west")
    for blob in await cluster.commit_objects(4):
        assert len(cluster.list_holders(blob.key) & set("abc")) <= 1
    assert all(len(names) == 3 and names > set("de") for names in await cluster.run_until_stable())


@pytest.mark.slow
@pytest.mark.parametrize("failing_request", ["get_status", "write_copy"])
async def test_write_is_not_confirmed_by_copies_in_one_of_three_zones(cluster, monkeypatch, failing_request):
    await cluster.start_node("d", "east")
    await cluster.start_node("e", "west")
    await cluster.stop_node("d")
    (blob,) = await cluster.commit_objects(1)
    assert "e" in cluster.list_holders(blob.key) and len(blob.disk_ids) == 3
    send_request = getattr(cluster.objects.client, failing_request)

    async def fail_in_the_west(node, *arguments):
        if node.zone == "west":
            raise ObjectStoreError("", "e did not answer")
        return await send_request(node, *arguments)

    monkeypatch.setattr(cluster.objects.client, failing_request, fail_in_the_west)
    with pytest.raises(ObjectStoreError, match="1 of 2 required zones"):
        await cluster.commit_objects(1)


@pytest.mark.slow
async def test_write_to_a_hanging_zone_moves_to_one_whose_status_had_failed(cluster, monkeypatch):
    await cluster.start_node("d", "east")
    await cluster.start_node("e", "west")
    client, has_write = cluster.objects.client, asyncio.Event()
    get_status, write_copy = client.get_status, client.write_copy

    async def fail_in_the_east(node):
        if node.zone == "east" and not has_write.is_set():
            raise ObjectStoreError("", "d did not answer")
        return await get_status(node)

    async def hang_in_the_west(node, *arguments):
        has_write.set()
        return await (asyncio.Future() if node.zone == "west" else write_copy(node, *arguments))

    monkeypatch.setattr(client, "get_status", fail_in_the_east)
    monkeypatch.setattr(client, "write_copy", hang_in_the_west)
    async with asyncio.timeout(4):
        (blob,) = await cluster.commit_objects(1)
    assert "d" in cluster.list_holders(blob.key)


async def test_access_check_needs_the_nodes_of_a_write_and_writes_nothing(cluster):
    await cluster.stop_node("c")
    assert await cluster.objects.find_access_error() is None
    assert await cluster.objects.list_keys("chain") == []
    await cluster.stop_node("b")
    assert "1 of 2 required" in str(await cluster.objects.find_access_error())


async def test_deposed_leader_cannot_delete_a_copy_that_has_become_needed(cluster):
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    await cluster.start_node("d")
    client, node = cluster.objects.client, await cluster.get_node("d")
    await client.fetch_copy(node, blob)
    delayed = Deletion([blob.key], (await client.get_inventory(node, "chain")).version)
    deposed_driver = cluster.driver
    await cluster.start_term()
    await client.fetch_copy(node, blob)
    await client.delete_copies(node, delayed)
    with pytest.raises(NotLeaderError):
        await deposed_driver.run_round()
    assert cluster.list_holders(blob.key) == set("abcd")


async def test_node_refuses_a_client_without_a_certificate_and_a_key_outside_its_directory(cluster):
    node = await cluster.get_node("a")
    context = ssl.create_default_context(cafile=cluster.location.tls.ca_file)
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.ClientConnectionError):
            await session.get(f"https://{node.address}/{node.disk_id}/status", ssl=context)
    with pytest.raises(ObjectStoreError, match="not a relative path"):
        await cluster.objects.client.delete_copies(node, Deletion(["../b/disk-id"]))


@pytest.mark.parametrize(("pending_object_count", "expected_names"), [(2, "abc"), (4, "def")])
def test_writer_keeps_a_local_copy_unless_its_copyset_is_far_busier(pending_object_count, expected_names):
    nodes = tuple(StorageNode(name, f"{name}:1", ord(name)) for name in "abcdef")
    statuses = {
        node: NodeStatus(node.disk_id, "", 1000, 10 * pending_object_count * (node.name == "a"))
        for node in nodes
    }
    targets = choose_targets([nodes[:3], nodes[3:]], statuses, 10, 3, "a")
    assert "".join(node.name for node in targets) == expected_names


def test_copysets_are_few_even_and_span_zones():
    nodes = tuple(
        StorageNode(f"n{index}", f"host{index}:1", index, f"zone{index % 3}") for index in range(47)
    )
    copysets = build_copysets(nodes, 3)
    assert len(copysets) <= 48 < comb(47, 3) / 300
    assert all(len({node.zone for node in members}) == 3 for members in copysets)
    counts = Counter(node for members in copysets for node in members)
    assert counts.keys() == set(nodes) and max(counts.values()) <= 5


async def test_scrub_that_a_holder_did_not_answer_is_repeated(cluster, monkeypatch):
    monkeypatch.setattr(scrubbing, "FIRST_PASS_DELAY_SECONDS", 0)
    monkeypatch.setattr(scrubbing, "REPEAT_INTERVAL_SECONDS", 0)
    (blob,) = await cluster.commit_objects(1)
    await cluster.run_until_stable()
    flip_bit(path := cluster.directory / "a" / blob.key)
    scrubber = scrubbing.Scrubber("chain", cluster.catalog, cluster.store, cluster.objects.verify_blob)
    await cluster.stop_node("a")
    await scrubber.finish_pass()
    await cluster.start_node("a")

    await asyncio.wait_for(scrubber.finish_pass(), 20)

    await cluster.run_until_stable()
    assert path.read_bytes() == cluster.contents[blob.key]
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(scrubber.finish_pass(), 0.5)
