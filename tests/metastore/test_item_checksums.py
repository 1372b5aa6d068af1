"""Small items have checksums, and so have the items of an upgraded store."""

import contextlib
import sqlite3

import pytest

from chainfill.api.auth.keys import create_key, list_keys, revoke_key
from chainfill.metastore.backup import create_backup, restore_backup
from chainfill.metastore.checksum_migration import MIGRATED_KEY, add_missing_checksums
from chainfill.metastore.checksums import CHECKED_ITEM_PREFIXES, DamagedMetadataError, add_checksum
from chainfill.metastore.connect import create_metadata_store, raise_format_version
from chainfill.metastore.store import FORMAT_VERSION_KEY, MetadataUnavailableError
from chainfill.supervisor.data_directory import get_embedded_locations
from tests.end_to_end.test_key_rotation import SOURCE
from tests.metastore.test_checksums import flip_bit


async def read_stored_items(store):
    return dict(await store._get_stored_range("\0", "\U0010ffff"))


@pytest.mark.parametrize("prefix", CHECKED_ITEM_PREFIXES)
async def test_damaged_item_is_neither_read_nor_compared_nor_backed_up(store, prefix):
    await store.transact({}, {prefix: b"value"})
    assert await store.transact({prefix: b"value"}, {prefix: b"other"})
    assert not await store.transact({prefix: b"value"}, {})
    await store._transact_stored({}, {prefix: flip_bit((await read_stored_items(store))[prefix], -1)}, ())

    for read in (store.get(prefix), store.transact({prefix: b"other"}, {}), create_backup(store)):
        with pytest.raises(MetadataUnavailableError, match="is damaged"):
            await read


async def test_items_of_format_2_get_checksums_once_the_version_is_raised(store, create_location):
    items = {f"log/chain/entry/{index:020d}": bytes(100_000) for index in range(1, 41)}
    items |= {"config/current": b"config", "api_keys/records/1": b"key"}
    plain_items = {FORMAT_VERSION_KEY: b"2", "log/chain/head": b"40"}
    for key, value in (plain_items | items).items():
        await store.transact({}, {key: value})
    assert await read_stored_items(store) == plain_items | items

    await raise_format_version(store)
    await add_missing_checksums(store)

    async with create_metadata_store(create_location()) as restored:
        await restore_backup(restored, await create_backup(store))
        for stored in (await read_stored_items(store), await read_stored_items(restored)):
            assert [key for key in items if stored[key] != add_checksum(key, items[key])] == []
    assert await store.get("log/chain/head") == b"40"


async def test_migration_ends_once_another_coordinator_has_finished_it(store, monkeypatch):
    """That one's chains then extend their logs, faster than a busy coordinator reads them."""

    async def read_and_extend_log(start, end, limit=0):
        items = await get_range(start, end, limit)
        if start.startswith("log/") and items:
            page_starts.append(start)
            assert len(page_starts) == 1
            await store.transact({}, {MIGRATED_KEY: b"1", "log/chain/entry/2": b"later"})
        return items

    await store.transact({}, {"log/chain/entry/1": b"first"})
    get_range, page_starts = store.get_range, []
    monkeypatch.setattr(store, "get_range", read_and_extend_log)

    await add_missing_checksums(store)

    assert page_starts == ["log/"]


@pytest.mark.parametrize("format_version", [b"2", b"3"])
async def test_flipped_bit_does_not_enable_a_revoked_key(testbed, format_version):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    config = chain.format_config("main") + SOURCE.format("Ping") + "[api]\npublic = true\n"
    indexer = testbed.create_indexer(testbed.write_config(config))
    location = get_embedded_locations(indexer.data_directory).metadata
    async with create_metadata_store(location) as store:
        await store.transact({}, {FORMAT_VERSION_KEY: format_version})
        await create_key(store, "former", 10, 10)
        await revoke_key(store, "former")
    indexer.start().wait_for_watermark(100)
    indexer.stop()
    with contextlib.closing(sqlite3.connect(location.path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    location.path.write_bytes(location.path.read_bytes().replace(b"revoked\xc3", b"revoked\xc2"))

    async with create_metadata_store(location) as store:
        with pytest.raises(DamagedMetadataError):
            await list_keys(store)
