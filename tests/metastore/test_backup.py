import msgspec
import pytest

from chainfill.metastore.backup import Backup, BackupError, create_backup, restore_backup
from chainfill.metastore.commit_log import RETAINED_ENTRY_COUNT, CommitLog, LogTail
from chainfill.metastore.connect import FormatVersionError, create_metadata_store, open_metadata_store
from chainfill.metastore.election import acquire_leadership, get_leader
from chainfill.metastore.manifest import MarkRestored
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.settings import SqliteLocation

LAST_SEQUENCE = RETAINED_ENTRY_COUNT + 5
CHECKPOINT = bytes(range(256)) * 10_000


@pytest.fixture
async def backup(store):
    """Has a log that ends in a checkpoint, a log without one, and keys on both sides of the logs."""
    leadership = await acquire_leadership(store, "a", "url")
    log = CommitLog(store, "truncated")
    for sequence in range(1, LAST_SEQUENCE + 1):
        await log.append(leadership, sequence, b"%d" % sequence)
    await log.write_checkpoint(leadership, LAST_SEQUENCE, CHECKPOINT)
    await CommitLog(store, "short").append(leadership, 1, b"only")
    await store.transact({}, {"api_keys/1": b"key", "repairs/1": b"repair"})
    return Backup.decode((await create_backup(store)).encode())


async def assert_restored(location):
    async with await open_metadata_store(location) as store:
        assert await get_leader(store) is None
        assert (await store.get("api_keys/1"), await store.get("repairs/1")) == (b"key", b"repair")
        first_entry, (_, marker) = (await CommitLog(store, "short").read(0)).entries
        assert first_entry == (1, b"only") and msgspec.msgpack.decode(marker, type=list[MarkRestored])
        log = CommitLog(store, "truncated")
        assert await log.read(0) == LogTail(CHECKPOINT, LAST_SEQUENCE, [(LAST_SEQUENCE + 1, marker)])
        await log.append(await acquire_leadership(store, "b", "url"), LAST_SEQUENCE + 2, b"next")
        assert (await log.read(0)).entries[1:] == [(LAST_SEQUENCE + 2, b"next")]


async def test_restore_into_the_same_and_another_kind_of_store(backup, create_location, tmp_path):
    for location in (create_location(), SqliteLocation(tmp_path / "restored.sqlite")):
        async with create_metadata_store(location) as target:
            await restore_backup(target, backup)
        await assert_restored(location)


async def test_interrupted_restore_blocks_the_store_until_repeated(backup, create_location):
    location = create_location()
    async with create_metadata_store(location) as target:
        transact = target.transact

        async def fail_at_second_log(conditions, puts, delete_ranges=()):
            if "log/truncated/head" in puts:
                raise MetadataUnavailableError("outage")
            return await transact(conditions, puts, delete_ranges)

        target.transact = fail_at_second_log
        with pytest.raises(MetadataUnavailableError):
            await restore_backup(target, backup)
        with pytest.raises(FormatVersionError, match="restore of the metadata is incomplete"):
            await open_metadata_store(location)
        target.transact = transact
        await restore_backup(target, backup)
    await assert_restored(location)


async def test_restore_refuses_a_used_store(location):
    async with await open_metadata_store(location) as store:
        await store.transact({}, {"key": b"current"})
        with pytest.raises(BackupError, match="not empty"):
            await restore_backup(store, Backup(1, {"key": b"old"}))
        assert await store.get("key") == b"current"


def test_damaged_backup_is_refused():
    content = Backup(1, {"key": bytes(range(256))}).encode()
    flipped = content[:100] + bytes([content[100] ^ 1]) + content[101:]
    for damaged in (b"", b"text", content[:-5], flipped):
        with pytest.raises(BackupError, match="damaged or not a chainfill backup"):
            Backup.decode(damaged)
    with pytest.raises(BackupError, match="format version 999"):
        Backup.decode(Backup(999, {}).encode())
