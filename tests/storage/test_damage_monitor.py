"""An object is lost only once every check for a while has found it missing or corrupt."""

import asyncio

import pytest

from chainfill.storage import BlobStore, damage_monitor
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.object_store.local import DirectoryStore
from tests.harness.waiting import wait_until_async


@pytest.fixture
async def blobs(tmp_path, monkeypatch):
    monkeypatch.setattr(damage_monitor, "CHECK_INTERVAL_SECONDS", 0.2)
    return BlobStore(DirectoryStore(tmp_path / "objects"), tmp_path / "cache", 1 << 20)


async def wait_for_condition(blobs, blob, expected):
    async def has_condition():
        return blobs.damage.watch_object(blob) is expected

    await wait_until_async(has_condition, expected.name)


async def test_missing_object_is_lost_only_after_the_confirmation_period(blobs, tmp_path, monkeypatch):
    blob = await blobs.put_bytes("key", b"content")
    hidden = (tmp_path / "objects" / "key").rename(tmp_path / "hidden")
    await wait_for_condition(blobs, blob, ObjectCondition.DAMAGED)
    await asyncio.sleep(1)
    assert blobs.damage.watch_object(blob) is ObjectCondition.DAMAGED
    monkeypatch.setattr(damage_monitor, "LOSS_CONFIRMATION_SECONDS", 1)
    await wait_for_condition(blobs, blob, ObjectCondition.LOST)
    hidden.rename(tmp_path / "objects" / "key")
    await wait_for_condition(blobs, blob, ObjectCondition.INTACT)


async def test_failing_store_proves_no_loss(blobs, tmp_path, monkeypatch):
    monkeypatch.setattr(damage_monitor, "LOSS_CONFIRMATION_SECONDS", 0)
    blob = await blobs.put_bytes("key", b"content")
    (tmp_path / "objects" / "key").unlink()
    (tmp_path / "objects" / "key").mkdir()
    for _ in range(10):
        assert blobs.damage.watch_object(blob) is ObjectCondition.UNKNOWN
        await asyncio.sleep(0.1)
