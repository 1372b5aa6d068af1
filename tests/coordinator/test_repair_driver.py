"""When a repair counts rows as changed, and when it is attempted again."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from chainfill.coordinator.maintenance.repair.driver import RepairDriver
from chainfill.coordinator.maintenance.repair.retimed_rows import add_retimed_rows
from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.metastore.operations import ChildSetChange, FetchContext, RecordDifference, Repair
from chainfill.protocol import LateChild
from chainfill.storage import BlobStore, damage_monitor
from chainfill.storage.object_store.local import DirectoryStore
from chainfill.storage.timestamp_reader import TimestampReader
from tests.coordinator.test_repair_tracker import REQUEST, build_record, list_target_ids, state  # noqa: F401
from tests.harness.waiting import wait_until_async


@pytest.fixture
async def blobs(tmp_path):
    return BlobStore(DirectoryStore(tmp_path / "objects"), tmp_path / "cache", 1 << 20)


@pytest.mark.parametrize("retimed_block", [None, 5, 2_500])
async def test_every_timestamp_of_a_large_record_is_compared(state, blobs, retimed_block):  # noqa: F811
    async def fetch_headers(numbers):
        return [SimpleNamespace(timestamp=1_000 + number + (number == retimed_block)) for number in numbers]

    timestamps = frozenset((number, 1_000 + number) for number in range(1, 3_000))
    record, context = build_record("new", 0, 2_999), FetchContext(1, 0, 2_999)
    repair = Repair(record, context, "old", RecordDifference(removed_timestamps=timestamps))

    repair = await add_retimed_rows(repair, state.timestamps, TimestampReader(blobs), fetch_headers)

    first_blocks = [change.ancestor_block + 1 for change in repair.difference.changes]
    assert first_blocks == ([] if retimed_block is None else [retimed_block])


@pytest.mark.slow
async def test_confirmed_loss_ends_the_backoff_of_a_repair(state, blobs, tmp_path, monkeypatch):  # noqa: F811
    async def is_retried():
        return "low" in list_target_ids(tracker)

    monkeypatch.setattr(damage_monitor, "LOSS_CONFIRMATION_SECONDS", 0)
    (tracker := RepairTracker(state)).add_request(REQUEST)
    tracker.now = 1e12  # The backoff cannot expire during the test.
    tracker.start_attempt("attempt", state.records["low"])
    tracker.record_failure("attempt", "the object is not known to be lost")
    driver = RepairDriver(state, SimpleNamespace(repairs=tracker), None, blobs, None, None, None, None)
    task = asyncio.create_task(driver.run())
    try:
        blob = await blobs.put_bytes("key", b"content")
        await asyncio.sleep(0.6)
        assert not await is_retried()
        (tmp_path / "objects" / "key").unlink()
        blobs.damage.watch_object(blob)
        await wait_until_async(is_retried, "the end of the backoff")
    finally:
        task.cancel()


async def test_creation_event_is_saved_before_the_invalidation(state, blobs):  # noqa: F811
    (tracker := RepairTracker(state)).add_request(REQUEST)
    saved_blocks, blocks_at_commit = set(), asyncio.Future()

    async def save_progress():
        saved_blocks.update(block for _, block in tracker.export_progress(REQUEST).added_blocks)

    async def commit_operation(_):
        blocks_at_commit.set_result(set(saved_blocks))

    committer, fetch_hash = (
        SimpleNamespace(commit_operation=commit_operation),
        AsyncMock(return_value=bytes(32)),
    )
    driver = RepairDriver(
        state, SimpleNamespace(repairs=tracker), committer, blobs, None, fetch_hash, None, save_progress
    )
    task = asyncio.create_task(driver.run())
    try:
        change = ChildSetChange(state.definition.sources[1].fingerprint, 15, "")
        driver.report_late_child(LateChild("test", 0, change, 0))
        assert await asyncio.wait_for(blocks_at_commit, 30) == {15}
    finally:
        task.cancel()
