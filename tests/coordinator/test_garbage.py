"""The garbage collector deletes only what no record, paused worker or running query can need."""

import msgspec
import pytest

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.election import NotLeaderError, acquire_leadership
from chainfill.metastore.manifest import AddRecord, ManifestEntry, ObjectBlob, RecordKind, RemoveRecords
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.preconditions import PendingEntry
from chainfill.metastore.preconditions.records import check_objects
from chainfill.metastore.replica import ChainReplica
from chainfill.settings import DirectoryLocation, SqliteLocation
from chainfill.storage import ObjectStore


class Leader:
    def __init__(self, store, leadership, objects):
        replica = ChainReplica(store, "chain")
        self.store, self.objects, self.state = store, objects, replica.state
        self.committer = Committer(self.state, replica.log, leadership, lambda mutations: None)
        self.collector = GarbageCollector("chain", self.state, self.committer, objects)
        self.log, self.leadership = replica.log, leadership

    async def write_entry(self, mutations):
        await self.log.append(self.leadership, self.state.sequence + 1, msgspec.msgpack.encode(mutations))
        self.state.apply(self.state.sequence + 1, mutations)

    async def upload(self, record_id, block_number):
        key = build_object_key("chain", self.state.object_generation, record_id, "parquet")
        await self.objects.put(key, b"rows")
        return ManifestEntry(
            record_id, RecordKind.EVENTS, block_number, block_number, b"", ("a",), ObjectBlob(key, 4, 0)
        )

    async def is_stored(self, record):
        return record.logs.key in await self.objects.list_keys("chain/")


@pytest.fixture
async def leader(tmp_path):
    async with await open_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        objects = ObjectStore.open(DirectoryLocation(tmp_path / "objects"))
        yield Leader(store, await acquire_leadership(store, "first", "url"), objects)


async def test_orphan_is_deleted_only_after_its_offer_would_be_refused(leader):
    committed, orphan = await leader.upload("committed", 1), await leader.upload("orphan", 2)
    await leader.write_entry([AddRecord(committed)])
    observations = []
    for _ in range(4):
        await leader.collector.collect()
        can_commit = check_objects(PendingEntry(leader.state), orphan) is None
        observations.append((can_commit, await leader.is_stored(orphan)))
    assert observations == [(True, True), (False, True), (False, False), (False, False)]
    assert await leader.is_stored(committed)


async def test_replaced_object_outlives_its_record_by_a_whole_interval(leader):
    record = await leader.upload("replaced", 1)
    await leader.write_entry([AddRecord(record)])
    for _ in range(3):
        await leader.collector.collect()
    await leader.write_entry([RemoveRecords((record.id,))])
    await leader.collector.collect()
    assert await leader.is_stored(record)
    await leader.collector.collect()
    assert not await leader.is_stored(record)


async def test_deposed_leader_deletes_nothing_that_its_successor_committed(leader):
    record = await leader.upload("late", 1)
    await leader.collector.collect()
    await acquire_leadership(leader.store, "first", "url")
    for _ in range(3):
        with pytest.raises(NotLeaderError):
            await leader.collector.collect()
    assert await leader.is_stored(record)
