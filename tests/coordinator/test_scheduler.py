"""Which range the scheduler leases next."""

import itertools
from pathlib import Path

import pytest

from chainfill.coordinator.scheduling.scheduler import UNMEASURED_TASK_LIMIT, ProviderLimits, Scheduler
from chainfill.coordinator.scheduling.task_sizer import BackfillLoad, TaskSizer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    ReportHead,
    Rollback,
    SetBase,
    SetFinalized,
)
from chainfill.model.config import parse_config
from chainfill.protocol import Task, TaskStatus
from tests.coordinator.model import CONFIG, DEFINITION

PENDING_DEFINITION = parse_config(CONFIG.replace("Swap", "Trade"), Path()).chains["test"].definition


def create_scheduler():
    state = ChainState()
    state.apply(1, [ProposeDefinition(DEFINITION), SetBase(BlockId(1000, bytes(32))), SetFinalized(1000)])
    return state, Scheduler(state, map(str, itertools.count()).__next__)


@pytest.mark.parametrize(("range_cap", "event_mask"), [(None, 0), (4, 0b111)])
def test_tasks_that_wait_for_a_frontier_do_not_hold_back_the_gap_below_them(range_cap, event_mask):
    _, scheduler = create_scheduler()
    for first_block in range(100, 100 * (UNMEASURED_TASK_LIMIT + 1), 100):
        last_block = first_block + 99
        task = Task(
            f"from {first_block}", "test", DEFINITION.version, 0, first_block, last_block, event_mask, 0b110
        )
        assert scheduler.adopt_task(task)
        scheduler.update_task(TaskStatus(task.id, last_block + 1, last_block))

    task = scheduler.lease_task(ProviderLimits(range_cap), 1 << 30)

    assert task is not None and task.first_block == 0


def test_definition_that_gets_no_new_tasks_keeps_no_leases():
    """Its tasks would wait for a frontier that never comes, and hold the blocks of unchanged sources."""
    state, scheduler = create_scheduler()
    task = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    state.apply(2, [ProposeDefinition(PENDING_DEFINITION)])

    assert scheduler.find_obsolete_tasks() == [task.id]
    scheduler.release_task(task.id)
    assert not scheduler.adopt_task(task)


def test_live_definition_is_still_served_after_a_reorg():
    state, scheduler = create_scheduler()
    state.apply(2, [ReportHead(1000, 1000, 1), ProposeDefinition(PENDING_DEFINITION)])
    state.apply(3, [Rollback(990, bytes(32), "reorg", 0)])
    assert scheduler.lease_task(ProviderLimits(), 1 << 30).definition_version == DEFINITION.version


def test_discovery_that_was_leased_before_a_range_cap_was_known_is_replaced_by_one_scan():
    _, scheduler = create_scheduler()
    discovery = scheduler.lease_task(ProviderLimits(), 1 << 30)
    assert scheduler.find_costly_discovery(None) == []
    assert scheduler.find_costly_discovery(2) == [discovery.id]
    assert scheduler.find_costly_discovery(2) == []
    scheduler.release_task(discovery.id)
    scan = scheduler.lease_task(ProviderLimits(range_cap=2), 1 << 30)
    assert scan.first_block == discovery.first_block and scan.event_mask and scan.child_mask


@pytest.mark.parametrize(
    ("is_rate_limited", "remaining_calls", "is_split"),
    [(False, 100, False), (False, 500, True), (True, 500, False), (True, 5_000, True)],
)
def test_a_task_that_proves_too_long_is_split_once_per_report(is_rate_limited, remaining_calls, is_split):
    _, scheduler = create_scheduler()
    task = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    scheduler.update_task(TaskStatus(task.id, task.first_block + 1, task.last_block, remaining_calls))
    scheduler.sizer.is_rate_limited = is_rate_limited

    assert scheduler.choose_oversized_tasks() == [task.id] * is_split
    assert scheduler.choose_oversized_tasks() == []


@pytest.mark.parametrize("has_empty_worker", [False, True])
def test_a_task_with_many_filters_is_split_only_for_a_worker_without_tasks(has_empty_worker):
    _, scheduler = create_scheduler()
    task = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    scheduler.update_task(TaskStatus(task.id, task.first_block + 1, task.last_block, 500, calls_per_task=33))
    assert scheduler.choose_splits(1, has_empty_worker) == [task.id] * has_empty_worker


@pytest.mark.parametrize(
    ("is_rate_limited", "remaining_calls", "has_backlog"),
    [(False, 500, True), (False, 80, False), (True, 80, True), (True, 5, False)],
)
def test_the_backlog_ends_shortly_before_the_last_task(is_rate_limited, remaining_calls, has_backlog):
    _, scheduler = create_scheduler()
    task = Task("all", "test", DEFINITION.version, 0, 0, 1000, 0b111, 0b110)
    assert scheduler.adopt_task(task)
    scheduler.sizer.is_rate_limited = is_rate_limited
    scheduler.update_task(TaskStatus(task.id, 1, task.last_block, remaining_calls, calls_per_task=6))
    assert scheduler.has_backlog(DEFINITION) == has_backlog


def test_discovery_under_a_range_cap_does_not_wait_for_a_higher_discovery_task():
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("discovery", "test", DEFINITION.version, 0, 900, 1000, 0, 0b110))
    scan = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    scheduler.update_task(TaskStatus(scan.id, 1, scan.last_block, calls_per_block=10, hint=b""))

    task = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)

    assert task is not None and (task.first_block, task.event_mask) == (scan.last_block + 1, 0)


@pytest.mark.parametrize(("discovery_gain", "is_combined"), [(0.2, True), (0.3, False)])
def test_discovery_is_separate_where_address_lists_save_more_than_it_costs(discovery_gain, is_combined):
    _, scheduler = create_scheduler()
    scan = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    scheduler.update_task(
        TaskStatus(scan.id, 1, scan.last_block, calls_per_block=1, hint=b"", discovery_gain=discovery_gain)
    )
    assert bool(scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30).event_mask) == is_combined


@pytest.mark.parametrize(("last_block", "has_backlog"), [(1_000, False), (50_000, True)])
def test_a_long_task_is_a_backlog_before_its_first_status(last_block, has_backlog):
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("all", "test", DEFINITION.version, 0, 0, last_block, 0b111, 0b110))
    assert scheduler.has_backlog(DEFINITION) == has_backlog


@pytest.mark.parametrize("is_rate_limited", [False, True])
def test_a_long_task_with_a_sparse_start_is_a_backlog_under_a_rate_limit(is_rate_limited):
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("all", "test", DEFINITION.version, 0, 0, 50_000, 0b111, 0b110))
    scheduler.sizer.is_rate_limited = is_rate_limited
    scheduler.update_task(TaskStatus("all", 1, 50_000, remaining_calls=5))
    assert scheduler.has_backlog(DEFINITION) == is_rate_limited


def test_a_data_task_stops_at_a_moving_frontier_only_while_the_rate_is_spare():
    state, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("discovery", "test", DEFINITION.version, 0, 0, 1000, 0, 0b110))
    sources = ("", *(source.fingerprint for source in DEFINITION.sources[1:]))
    state.apply(2, [AddRecord(ManifestEntry("children", RecordKind.CHILDREN, 0, 2, bytes(32), sources))])

    assert scheduler.lease_task(ProviderLimits(has_spare_rate=False), 1 << 30) is None
    assert scheduler.lease_task(ProviderLimits(has_spare_rate=True), 1 << 30).last_block == 2


@pytest.mark.parametrize(
    ("has_rate_limit", "task_count", "call_count", "is_rate_limited"),
    [
        (False, 1, 2_000, True),
        (False, 900, 200_000, False),
        (False, 900, 20_000, True),
        (True, 1, 200_000, True),
    ],
)
def test_slow_start_counts_as_a_rate_limit_unless_the_tasks_are_a_small_share_of_the_backfill(
    has_rate_limit, task_count, call_count, is_rate_limited
):
    sizer = TaskSizer()
    sizer.data.add(TaskStatus("task", 1, 2, calls_per_block=0.01))
    sizer.observe_load(BackfillLoad(has_rate_limit, True, 16, task_count, 100 * call_count), 0)
    assert sizer.is_rate_limited == is_rate_limited


@pytest.mark.parametrize(
    ("has_rate_limit", "worker_count", "expected_counts"),
    [(False, 16, (3, 3)), (False, 160, (3, 16)), (True, 160, (1, 2))],
)
def test_discovery_is_divided_where_many_workers_wait_for_it(has_rate_limit, worker_count, expected_counts):
    _, scheduler = create_scheduler()
    scheduler.sizer.observe_load(BackfillLoad(has_rate_limit, False, worker_count, 0, 1000), 0)
    first, *others = iter(lambda: scheduler.lease_task(ProviderLimits(), 1 << 30), None)
    scheduler.release_task(first.id, is_finished=True)
    later = list(iter(lambda: scheduler.lease_task(ProviderLimits(), 1 << 30), None))
    assert (1 + len(others), len(others) + len(later)) == expected_counts


def test_gap_below_all_leases_is_reported_until_it_is_leased():
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("high", "test", DEFINITION.version, 0, 500, 1000, 0b111, 0b110))
    assert scheduler.has_gap_below_leases()
    scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    assert not scheduler.has_gap_below_leases()


def test_rate_limit_that_shows_late_cancels_the_high_tasks_that_have_not_started():
    _, scheduler = create_scheduler()
    for block in range(0, 50, 10):
        assert scheduler.adopt_task(Task(str(block), "test", DEFINITION.version, 0, block, block + 9, 0b111))
    scheduler.update_task(TaskStatus("30", 31, 39))
    found = []
    for has_rate_limit in (False, True, True):
        scheduler.sizer.observe_load(BackfillLoad(has_rate_limit, True, 300, len(scheduler.leases), 10**7), 0)
        found.append(scheduler.find_excess_tasks())
    assert found == [[], ["20", "40"], []]


@pytest.mark.parametrize(("scanned_block", "is_cancelled"), [(2_099, True), (2_499, False)])
def test_rate_limit_cancels_a_task_under_a_range_cap_unless_it_has_made_many_calls(
    scanned_block, is_cancelled
):
    _, scheduler = create_scheduler()
    for block in range(0, 3_000, 1_000):
        assert scheduler.adopt_task(
            Task(str(block), "test", DEFINITION.version, 0, block, block + 999, 0b111)
        )
    remaining_calls = (2_999 - scanned_block) / 10
    call_count = (scanned_block + 1 - 2_000) // 10
    scheduler.update_task(
        TaskStatus("2000", 2_050, 2_999, remaining_calls, scanned_block=scanned_block, call_count=call_count)
    )
    scheduler.sizer.is_limit_new = True
    assert scheduler.find_excess_tasks(range_cap=10) == ["2000"] * is_cancelled


@pytest.mark.parametrize(("remaining_calls", "is_split"), [(60, False), (70, True)])
def test_forced_split_leaves_the_task_what_its_filters_have_read_ahead(remaining_calls, is_split):
    _, scheduler = create_scheduler()
    task = scheduler.lease_task(ProviderLimits(range_cap=4), 1 << 30)
    scheduler.update_task(TaskStatus(task.id, 1, task.last_block, remaining_calls, calls_per_task=30))
    assert scheduler.choose_splits(1, True, is_forced=True) == [task.id] * is_split


@pytest.mark.parametrize(
    ("scanned_block", "busy_until", "expected_ids"), [(5, 0, ["all"]), (6, 0, []), (5, 19, [])]
)
def test_a_task_that_scans_or_waits_for_the_rate_is_not_stalled(scanned_block, busy_until, expected_ids):
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("all", "test", DEFINITION.version, 0, 0, 900_000, 0b111, 0b110))
    scheduler.update_task(TaskStatus("all", 1, 900_000, scanned_block=5))
    assert scheduler.choose_stalled_tasks(0) == []

    scheduler.update_task(TaskStatus("all", 1, 900_000, scanned_block=scanned_block))
    load = BackfillLoad(has_rate_limit=True, is_paced=True, worker_count=2, task_count=1, block_count=900_000)
    scheduler.sizer.observe_load(load._replace(has_spare_rate=False), busy_until)
    scheduler.sizer.observe_load(load, 20)

    assert scheduler.choose_stalled_tasks(20) == expected_ids


def create_rate_limited_task(last_block=900_000, idle_rate=0):
    """The task has made 500 calls in 50,000 blocks. Return the scheduler after one second at `idle_rate`."""
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("all", "test", DEFINITION.version, 0, 0, last_block, 0b111, 0b110))
    for now in (0, 1):
        scheduler.sizer.observe_load(BackfillLoad(True, True, 4, 1, last_block, idle_rate=idle_rate), now)
    report_density(scheduler, 50_000, 0.01)
    return scheduler


def report_density(scheduler, next_block, calls_per_block, call_count=None):
    """Without `call_count`, all blocks since the last report have had that density."""
    previous = scheduler.leases["all"].status
    if call_count is None:
        call_count = int(calls_per_block * (next_block - previous.next_block))
    scheduler.update_task(
        TaskStatus(
            "all",
            next_block,
            previous.last_block,
            calls_per_block * (previous.last_block + 1 - next_block),
            scanned_block=next_block - 1,
            call_count=previous.call_count + call_count,
        )
    )


@pytest.mark.parametrize(
    ("last_block", "idle_rate", "is_split"),
    [(200_000, 5, False), (200_000, 10, True), (52_000, 10, False), (52_000, 20, True), (50_500, 500, False)],
)
def test_task_is_split_under_a_rate_limit_once_unused_calls_exceed_the_cost(last_block, idle_rate, is_split):
    scheduler = create_rate_limited_task(last_block, idle_rate)
    assert scheduler.choose_splits(4, True) == ["all"] * is_split
    assert scheduler.sizer.idle_calls == idle_rate - 8 * is_split


@pytest.mark.parametrize(("dense_block_count", "is_split"), [(10, False), (2_000, True)])
def test_lasting_density_but_no_burst_makes_a_task_oversized_under_a_rate_limit(dense_block_count, is_split):
    scheduler = create_rate_limited_task(200_000)
    report_density(scheduler, 50_000 + dense_block_count, 1.0)
    assert scheduler.choose_oversized_tasks() == ["all"] * is_split


def test_burst_after_empty_blocks_shortens_neither_its_task_nor_later_ones():
    scheduler = create_rate_limited_task(200_000)
    report_density(scheduler, 100_000, 1.0, call_count=3)
    assert scheduler.choose_oversized_tasks() == []
    assert scheduler.sizer.data.mean_density.get_value() == pytest.approx(0.005, rel=0.05)


def test_task_that_starts_in_a_burst_is_not_oversized_before_it_has_made_its_calls():
    _, scheduler = create_scheduler()
    assert scheduler.adopt_task(Task("all", "test", DEFINITION.version, 0, 0, 900_000, 0b111, 0b110))
    scheduler.sizer.observe_load(BackfillLoad(True, True, 4, 1, 900_000), 0)
    report_density(scheduler, 100, 1.0)
    assert scheduler.choose_oversized_tasks() == []
    report_density(scheduler, 2_000, 1.0)
    assert scheduler.choose_oversized_tasks() == ["all"]


@pytest.mark.parametrize(("range_cap", "is_split"), [(None, False), (100, True)])
def test_finished_stream_is_replaced_without_waiting_for_unused_calls(range_cap, is_split):
    scheduler = create_rate_limited_task()
    scheduler.sizer.observe_load(BackfillLoad(True, True, 4, 1, 900_000, range_cap=range_cap), 2)
    assert scheduler.adopt_task(Task("other", "test", DEFINITION.version, 0, 900_001, 900_100, 0b111))
    assert scheduler.choose_splits(4, True) == []
    scheduler.update_task(TaskStatus("other", 900_101, 900_100, scanned_block=900_100, call_count=1))
    assert scheduler.choose_splits(4, True) == ["all"] * is_split


@pytest.mark.parametrize(("next_block", "is_split"), [(60_000, True), (150_000, False)])
def test_task_is_oversized_if_too_many_bytes_would_wait_for_the_frontier(next_block, is_split):
    scheduler = create_rate_limited_task(200_000)
    scheduler.update_task(TaskStatus("all", next_block, 200_000, waiting_bytes=500 << 20))
    assert scheduler.choose_oversized_tasks() == ["all"] * is_split


def test_long_task_without_a_status_is_split_before_a_short_one():
    _, scheduler = create_scheduler()
    for name, first_block, last_block in ("short", 0, 9_999), ("long", 10_000, 900_000):
        assert scheduler.adopt_task(Task(name, "test", DEFINITION.version, 0, first_block, last_block, 0b111))
    scheduler.update_task(TaskStatus("short", 5_000, 9_999, 20, scanned_block=4_999, call_count=20))
    assert scheduler.choose_splits(2, True) == ["long"]


@pytest.mark.parametrize(
    ("has_rate_limit", "worker_count", "block_count", "is_expected"),
    [
        (False, 300, 10**7, True),
        (True, 300, 10**7, False),
        (False, 16, 10**7, False),
        (False, 300, 1000, False),
    ],
)
def test_high_rate_is_expected_only_of_many_workers_on_a_long_chain(
    has_rate_limit, worker_count, block_count, is_expected
):
    sizer = TaskSizer()
    assert not sizer.expects_high_rate
    sizer.observe_load(BackfillLoad(has_rate_limit, False, worker_count, 0, block_count), 0)
    assert sizer.expects_high_rate is is_expected


def test_active_config_gets_two_tasks_beside_a_pending_one_and_only_its_calls_do_not_yield():
    state, scheduler = create_scheduler()
    assert not scheduler.needs_active_task()
    state.apply(2, [ReportHead(1000, 1000, 1), ProposeDefinition(PENDING_DEFINITION)])
    limits, tasks = ProviderLimits(range_cap=4), []
    scheduler.sizer.choose_end = lambda _measurements, _definition, first_block, _last_block: first_block + 99

    while scheduler.needs_active_task():
        tasks.append(scheduler.lease_task(limits, 1 << 30, is_active_only=True))

    assert [(task.definition_version, task.is_for_pending_config) for task in tasks] == [
        (DEFINITION.version, False)
    ] * 2
    assert scheduler.is_behind_active_config(PENDING_DEFINITION)
