"""Processes of two releases, and processes that outlive the loss of an upgraded store."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from chainfill.api.auth.access import AccessControl
from chainfill.api.auth.keys import create_key
from chainfill.metastore.connect import create_metadata_store, open_metadata_store
from chainfill.metastore.election import HEARTBEAT_KEY, LEADER_KEY, Leader, acquire_leadership
from chainfill.metastore.store import (
    FORMAT_VERSION_KEY,
    STORE_ID_KEY,
    MetadataUnavailableError,
    get_key_range,
)
from chainfill.model.config.model import ApiConfig
from chainfill.settings import SqliteLocation
from chainfill.supervisor.data_directory import get_embedded_locations
from chainfill.supervisor.joining import wait_for_compatible_leader
from tests.end_to_end.test_key_rotation import SOURCE
from tests.metastore.test_election import send_heartbeats


async def test_new_node_replaces_a_leader_that_cannot_read_the_store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        old_leader = Leader("old", 7, protocol_version=2)
        await store.transact({}, {FORMAT_VERSION_KEY: b"2", LEADER_KEY: msgspec.json.encode(old_leader)})
        heartbeats = asyncio.create_task(
            send_heartbeats(store, {LEADER_KEY: msgspec.json.encode(old_leader)})
        )
        await store.transact({}, {FORMAT_VERSION_KEY: b"3"})

        async with asyncio.timeout(10):
            await wait_for_compatible_leader(store, "secret")
            assert (await acquire_leadership(store, "new", "url")).term == 8
            await heartbeats


async def test_heartbeat_after_each_read_does_not_keep_an_obsolete_leader(tmp_path, monkeypatch):
    async def read_before_heartbeat(prefix):
        items = await get_prefix(prefix)
        await store.transact({}, {HEARTBEAT_KEY: dict(items).get(HEARTBEAT_KEY, b"7.") + b"1"})
        return items

    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        old_leader = Leader("old", 7, protocol_version=2)
        await store.transact({}, {FORMAT_VERSION_KEY: b"3", LEADER_KEY: msgspec.json.encode(old_leader)})
        get_prefix = store.get_prefix
        monkeypatch.setattr(store, "get_prefix", read_before_heartbeat)

        async with asyncio.timeout(10):
            assert (await acquire_leadership(store, "new", "url")).term == 8
        assert not await store.transact({LEADER_KEY: msgspec.json.encode(old_leader)}, {"key": b"value"})


async def test_api_keeps_its_keys_when_an_upgraded_store_is_lost(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    indexer = testbed.create_indexer(
        testbed.write_config(chain.format_config("main") + SOURCE.format("Ping"))
    )
    location = get_embedded_locations(indexer.data_directory).metadata
    indexer.start().wait_for_watermark(100)
    indexer.stop()
    async with create_metadata_store(location) as store:
        await store.transact({}, {}, [get_key_range(STORE_ID_KEY)])  # Store format 2 had no id.
    indexer.start().wait_for_watermark(100)
    indexer.stop()

    settings = SimpleNamespace(bind_host="127.0.0.1", local_api_key="")
    access = AccessControl(settings, ApiConfig(), testbed.directory / "quotas")
    async with await open_metadata_store(location) as store:
        await create_key(store, "reader", 10, 10)
        await access.refresh_keys(store)
        await store.transact({}, {}, [("\0", "\U0010ffff")])
        with pytest.raises(MetadataUnavailableError):
            await access.refresh_keys(store)
    assert not access.is_local_only
