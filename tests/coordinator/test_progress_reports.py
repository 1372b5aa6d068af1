"""What a leader reports: the ETA, the rate, the percentage and the end of a stall."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from chainfill.coordinator.progress import reporter
from chainfill.coordinator.progress.stall_detector import STALL_SECONDS
from chainfill.metastore.manifest import (
    AddRecord,
    ManifestEntry,
    RecordKind,
    RemoveRecords,
    ReportHead,
    RowCount,
    SetAssurance,
)
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import parse_config
from chainfill.protocol import Task, TaskStatus
from chainfill.storage.record_builder import list_fingerprints
from tests.coordinator import test_dispatcher
from tests.coordinator.model import CONFIG
from tests.coordinator.test_dispatcher import LAST_BLOCK
from tests.harness.waiting import wait_until_async

RECHECKED_CONFIG = CONFIG.replace('"fetched"', '"rechecked"')


class Backfill:
    """A chain's leader with one task for all blocks. `now` is the clock of its progress reports."""

    def __init__(self, leader, definition):
        self.now, self.state, self.definition = 0.0, leader.state, definition
        self.task = Task("task", definition.key, definition.version, 0, 0, LAST_BLOCK, 0b111)
        self.channel = leader.connect_worker(running_tasks=[self.task])
        self._dispatcher = leader._dispatcher

    @property
    def chain(self):
        return self._dispatcher._chains[self.definition.key].chain

    def commit(self, *mutations):
        self.state.apply(self.state.sequence + 1, mutations)

    async def fetch_blocks(self, next_block, row_count):
        """`row_count` is the task's total."""
        status = TaskStatus(self.task.id, next_block, LAST_BLOCK, row_count=row_count)
        self.channel.frames.put_nowait([status])
        leases = self.chain.scheduler.leases
        await wait_until_async(lambda: leases[self.task.id].status == status, "the task's status", 30)

    def save_blocks(self, first_block, last_block, row_count):
        for kind, mask, count in (RecordKind.EVENTS, 0b111, row_count), (RecordKind.CHILDREN, 0b110, 0):
            sources, counts = list_fingerprints(self.definition, mask), (RowCount(last_block, 1, count),)
            name = f"{kind}{first_block}"
            self.commit(
                AddRecord(ManifestEntry(name, kind, first_block, last_block, b"", sources, row_counts=counts))
            )
        self.chain.progress.saved_events.total += row_count

    def get_progress(self, elapsed_seconds):
        self.now += elapsed_seconds
        return self.chain.progress.get_progress()


@pytest.fixture
async def backfill(monkeypatch, tmp_path):
    definition = parse_config(RECHECKED_CONFIG, tmp_path).chains["test"].definition
    monkeypatch.setattr(test_dispatcher, "CONFIG", RECHECKED_CONFIG)
    monkeypatch.setattr(test_dispatcher, "DEFINITION", definition)
    monkeypatch.setattr(test_dispatcher.task_assigner, "SAVE_TIMEOUT_SECONDS", 1e9)
    leader = test_dispatcher.Leader()
    backfill = Backfill(leader, definition)
    monkeypatch.setattr(reporter, "time", SimpleNamespace(monotonic=lambda: backfill.now))
    await backfill.channel.wait_for_message(test_dispatcher.LeaderHeartbeat)
    backfill.commit(ReportHead(LAST_BLOCK, LAST_BLOCK, 1))
    yield backfill
    for task in leader.tasks:
        task.cancel()
    await asyncio.wait(leader.tasks)
    leader.permits.close()


async def test_eta_includes_the_required_recheck(backfill):
    """The first read takes 100 s, and the recheck 400 s from the same start."""
    fingerprints = tuple(source.fingerprint for source in backfill.definition.sources)
    for step in range(9):
        next_block = 100_000 * (step + 1)
        await backfill.fetch_blocks(next_block, next_block)
        backfill.save_blocks(100_000 * step, next_block - 1, 100_000)
        backfill.commit(SetAssurance(fingerprints, 0, next_block // 4 - 1, AssuranceLevel.RECHECKED))
        seconds_left = backfill.get_progress(10).estimated_seconds_left

    assert backfill.state.get_watermark(backfill.definition) == 224_999
    assert 310 / 2 <= seconds_left <= 310 * 2, f"the ETA is {seconds_left:.0f} s instead of 310 s"


async def test_rate_is_steady_if_a_record_is_saved_every_20_seconds(backfill):
    rates = []
    for step in range(1, 21):
        await backfill.fetch_blocks(5_000 * step, 500 * step)
        if step % 4 == 0:
            backfill.save_blocks(5_000 * (step - 4), 5_000 * step - 1, 2_000)
        rates.append(backfill.get_progress(5).events_per_second)

    assert all(60 < rate < 160 for rate in rates[8:]), f"100 events a second show as {rates[8:]}"


async def test_saved_fraction_does_not_fall_when_denser_blocks_are_found(backfill):
    await backfill.fetch_blocks(500_000, 500_000)
    backfill.save_blocks(0, 499_999, 500_000)
    first_fraction = backfill.get_progress(10).saved_fraction

    await backfill.fetch_blocks(600_000, 1_500_000)

    fraction = backfill.get_progress(10).saved_fraction
    assert fraction >= first_fraction, f"saved_fraction fell from {first_fraction} to {fraction}"


async def test_saved_fraction_falls_when_saved_blocks_are_discarded(backfill):
    await backfill.fetch_blocks(900_000, 900_000)
    backfill.save_blocks(0, 899_999, 900_000)
    assert backfill.get_progress(10).saved_fraction > 0.4

    backfill.commit(RemoveRecords((f"{RecordKind.EVENTS}0",)))

    assert backfill.get_progress(10).saved_fraction < 0.1


async def test_stall_ends_when_the_tasks_fetch_blocks_again(backfill):
    detector = backfill.chain.stall_detector
    await asyncio.sleep(0)
    detector.record_failure("the workers' tasks fail", time.monotonic(), duration=2 * STALL_SECONDS)
    assert detector.get_stall_reason(time.monotonic())

    await backfill.fetch_blocks(100_000, 100_000)

    assert detector.get_stall_reason(time.monotonic()) is None


async def test_stall_of_the_storage_lasts_while_the_tasks_fetch_blocks(backfill):
    detector = backfill.chain.stall_detector
    await asyncio.sleep(0)
    detector.record_failure("segments cannot be saved", time.monotonic(), 2 * STALL_SECONDS, is_fetch=False)

    await backfill.fetch_blocks(100_000, 100_000)

    assert detector.get_stall_reason(time.monotonic()) == "segments cannot be saved"
