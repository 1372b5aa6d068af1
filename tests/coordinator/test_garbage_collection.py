"""The garbage collector deletes only what no record, paused worker, query or other deployment can need."""

import asyncio
import contextlib

import msgspec
import pytest

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance import garbage_collection
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.backup import create_backup, restore_backup
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import NotLeaderError, acquire_leadership
from chainfill.metastore.manifest import AddRecord, ManifestEntry, ObjectBlob, RecordKind, RemoveRecords
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.replica import ChainReplica
from chainfill.settings import DirectoryLocation, SqliteLocation
from chainfill.storage.object_store.factory import open_object_store


class Deployment:
    def __init__(self, store, objects):
        self.store, self.objects = store, objects

    async def start_term(self, sets_namespace=True):
        self.leadership = await acquire_leadership(self.store, "node", "url")
        self.replica = ChainReplica(self.store, "chain")
        await self.replica.synchronize()
        self.state = ChainState.decode_checkpoint(
            self.replica.state.sequence, self.replica.state.encode_checkpoint()
        )
        committer = Committer(self.state, self.replica.log, self.leadership, lambda *_: None)
        self.collector = GarbageCollector("chain", self.state, committer, self.objects)
        if sets_namespace:
            await committer.commit(self.collector.decide_namespace)
        return self

    async def append_mutation(self, mutation):
        sequence = self.state.sequence + 1
        await self.replica.log.append(self.leadership, sequence, msgspec.msgpack.encode([mutation]))
        self.state.apply(sequence, [mutation])

    async def upload_object(self, name):
        key = build_object_key(
            self.state.objects.namespace or "chain", self.state.object_generation, name, "parquet"
        )
        await self.objects.put(key, b"rows")
        return key

    async def add_record(self, record_id, key=None):
        blob, block = ObjectBlob(key or await self.upload_object(record_id), 4, 0), self.state.sequence
        await self.append_mutation(
            AddRecord(ManifestEntry(record_id, RecordKind.EVENTS, block, block, b"", ("a",), blob))
        )
        return blob.key

    async def collect_garbage(self, generation_count):
        """Return the keys that remain."""
        for _ in range(generation_count):
            await self.collector.raise_generation()
            await self.collector.collect_garbage()
        return {key for key in await self.objects.list_keys("") if ".pins/" not in key}


@pytest.fixture
async def deployments(tmp_path):
    """Two metadata stores on one bucket."""
    objects = open_object_store(DirectoryLocation(tmp_path / "objects"))
    objects.is_exclusive = False
    async with (
        create_metadata_store(SqliteLocation(tmp_path / "first.sqlite")) as first,
        create_metadata_store(SqliteLocation(tmp_path / "second.sqlite")) as second,
    ):
        yield Deployment(first, objects), Deployment(second, objects)


@pytest.fixture
async def leader(deployments):
    return await deployments[0].start_term()


async def test_directory_of_a_generation_is_removed_with_its_last_object(leader, tmp_path):
    committed = await leader.add_record("committed")
    for _ in range(3):
        await leader.upload_object("orphan")
        await leader.collect_garbage(1)
    assert await leader.collect_garbage(2) == {committed}
    assert [path.name for path in (tmp_path / "objects" / leader.state.objects.namespace).iterdir()] == ["0"]


async def test_orphan_is_deleted_only_after_its_commit_would_be_rejected(leader):
    committed, orphan = await leader.add_record("committed"), await leader.upload_object("orphan")
    assert await leader.collect_garbage(1) == {committed, orphan}
    assert leader.state.objects.can_commit(orphan)
    assert await leader.collect_garbage(1) == {committed}
    assert not leader.state.objects.can_commit(orphan)


async def test_object_outlives_its_last_record_by_a_whole_generation(leader):
    key = await leader.add_record("first")
    await leader.add_record("second", key)
    await leader.append_mutation(RemoveRecords(("first",)))
    assert await leader.collect_garbage(3) == {key}
    await leader.append_mutation(RemoveRecords(("second",)))
    await leader.start_term()
    assert await leader.collect_garbage(1) == {key}
    assert await leader.collect_garbage(1) == set()


async def test_deposed_leader_deletes_nothing_that_its_successor_can_commit(leader):
    key = await leader.upload_object("late")
    await leader.collect_garbage(1)
    await acquire_leadership(leader.store, "node", "url")
    with pytest.raises(NotLeaderError):
        await leader.collector.raise_generation()
    await leader.collector.collect_garbage()
    assert await leader.objects.get(key) == b"rows"


async def test_other_deployments_and_foreign_files_are_left_alone(leader, deployments):
    other = await deployments[1].start_term()
    namespace = leader.state.objects.namespace
    foreign_keys = {
        f"{namespace}/README",
        f"{namespace}/notes/a.parquet",
        f"{namespace}/0/a.txt",
        "chain/0/a.parquet",
    }
    for key in foreign_keys:
        await leader.objects.put(key, b"foreign")
    await leader.upload_object("orphan")
    other_keys = {await other.add_record("committed"), await other.upload_object("orphan")}
    assert await leader.collect_garbage(3) == foreign_keys | other_keys


async def test_format_1_objects_are_deleted_only_by_the_deployment_that_named_them(deployments):
    upgraded, other = [await deployment.start_term(sets_namespace=False) for deployment in deployments]
    kept_keys = {await upgraded.add_record("kept"), await other.add_record("other")}
    await upgraded.add_record("replaced")
    await upgraded.start_term()
    await upgraded.append_mutation(RemoveRecords(("replaced",)))
    assert await upgraded.collect_garbage(2) == kept_keys


@pytest.mark.parametrize("is_format_1", [False, True])
async def test_restored_backup_and_its_original_keep_the_objects_of_each_other(deployments, is_format_1):
    original, restored = deployments
    await original.start_term(sets_namespace=not is_format_1)
    kept_keys = {await original.add_record("first"), await original.add_record("second")}
    await restore_backup(restored.store, await create_backup(original.store))
    for deployment, record_id in [(original, "first"), (restored, "second")]:
        await deployment.start_term()
        await deployment.collector.pin_inherited_objects()
        await deployment.append_mutation(RemoveRecords((record_id,)))
        kept_keys.add(await deployment.add_record("later"))
        await deployment.upload_object("orphan")
    await restored.collect_garbage(3)
    assert await original.collect_garbage(3) == kept_keys
    assert len(kept_keys) == 4


async def test_inherited_objects_are_deleted_on_request_unless_needed_or_pinned(leader, deployments):
    restored = deployments[1]
    keys = {name: await leader.add_record(name) for name in ("pruned", "pinned", "recent", "kept")}
    await restore_backup(restored.store, await create_backup(leader.store))
    await (await restored.start_term()).collector.pin_inherited_objects()
    await restored.objects.put("chain.pins/chain.0123", keys["pinned"].encode())
    await restored.append_mutation(RemoveRecords(("pruned", "pinned")))
    assert await restored.collect_garbage(2) == set(keys.values())
    await restored.append_mutation(RemoveRecords(("recent",)))
    await restored.collector.collect_inherited_objects()
    assert await restored.collect_garbage(0) == set(keys.values()) - {keys["pruned"]}


async def test_backup_restored_into_an_exclusive_store_deletes_what_it_has_inherited(leader, deployments):
    restored = deployments[1]
    await leader.add_record("pruned")
    await restore_backup(restored.store, await create_backup(leader.store))
    restored.objects.is_exclusive = True
    await restored.start_term()
    await restored.append_mutation(RemoveRecords(("pruned",)))
    assert await restored.collect_garbage(2) == set()


@pytest.mark.slow
async def test_collection_progresses_across_terms_shorter_than_a_generation(leader, monkeypatch):
    monkeypatch.setattr(garbage_collection, "MAX_SNAPSHOT_AGE_SECONDS", 0.8)
    await leader.upload_object("orphan")
    async with asyncio.timeout(60):
        while await leader.objects.list_keys(""):
            await leader.start_term()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(leader.collector.run(), 0.3)
    assert leader.state.object_generation >= 2


@pytest.mark.parametrize("is_exclusive", [False, True])
async def test_inherited_prune_deletes_the_objects_written_after_the_backup(tmp_path, is_exclusive):
    objects = open_object_store(DirectoryLocation(tmp_path / "objects"))
    objects.is_exclusive = is_exclusive
    async with create_metadata_store(SqliteLocation(tmp_path / "original.sqlite")) as store:
        original = await Deployment(store, objects).start_term(sets_namespace=False)
        await original.collector.pin_removed_chain()
        saved_key = await original.add_record("saved")
        backup = await create_backup(store)
        pinned_key, later_key = await original.add_record("pinned"), await original.add_record("later")
    await objects.put("chain.pins/chain.0123456789ab", pinned_key.encode())
    async with create_metadata_store(SqliteLocation(tmp_path / "restored.sqlite")) as store:
        await restore_backup(store, backup)
        restored = await Deployment(store, objects).start_term(sets_namespace=False)
        await restored.collector.pin_removed_chain()
        assert await restored.collect_garbage(3) == {saved_key, pinned_key, later_key}
        await restored.collector.collect_inherited_objects()
        assert await restored.collect_garbage(0) == {saved_key, pinned_key}


async def test_inherited_prune_works_after_two_restores_of_an_exclusive_store(tmp_path):
    objects = open_object_store(DirectoryLocation(tmp_path / "objects"))
    backup = None
    for name in ("first", "second", "third"):
        async with create_metadata_store(SqliteLocation(tmp_path / f"{name}.sqlite")) as store:
            if backup is not None:
                await restore_backup(store, backup)
            deployment = await Deployment(store, objects).start_term(sets_namespace=False)
            await deployment.collector.pin_removed_chain()
            await deployment.collector.collect_inherited_objects()
            assert not await deployment.collect_garbage(0)
            backup = await create_backup(store)
            await deployment.add_record(name)
