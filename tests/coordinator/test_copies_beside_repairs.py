"""A repair keeps only its suspect blocks from being copied, and only while it lasts. A prune waits."""

from itertools import count
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.pruning import Pruner
from chainfill.coordinator.scheduling.scheduler import ProviderLimits, Scheduler
from chainfill.metastore.manifest import AddRecord, ProposeDefinition
from chainfill.metastore.operations import ChildSetChange, InvalidateSources
from chainfill.metastore.prune_requests import PruneRequest
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.source_dependencies import find_awaited_origins, find_unused_fingerprints
from tests.coordinator.test_repair_tracker import activate_definition, build_definition
from tests.coordinator.test_unneeded_blocks import EVENTS, build_record, commit_prunes, create_state
from tests.query.stored_chain import parse_definition

SOURCE = '[sources.Token]\nevents = {}\nchains.test.addresses = "*"\n'
WIDE, NARROW = (parse_definition(SOURCE.format(events)) for events in (["A()", "B()"], ["A()"]))


def create_scheduler(is_origin_removed=False):
    """The origin has the objects "0" and "10", with the blocks 0-9 and 10-19."""
    records = [build_record(str(first), EVENTS, first, first + 9, 0b1, WIDE) for first in (0, 10)]
    state, task_ids = create_state(WIDE, records), map(str, count())
    if is_origin_removed:
        activate_definition(state, build_definition("Other"))
    state.apply(state.sequence + 1, [ProposeDefinition(NARROW)])
    return Scheduler(state, lambda: next(task_ids))


def lease_tasks(scheduler):
    """Return the blocks of each copy of the pending config, and the first block of its fetches."""
    tasks = iter(lambda: scheduler.lease_task(ProviderLimits(), 1 << 30), None)
    tasks = [task for task in tasks if task.definition_version == NARROW.version and not task.replaces]
    copied_ranges = [(task.first_block, task.last_block) for task in tasks if task.inputs]
    return copied_ranges, min((task.first_block for task in tasks if not task.inputs), default=None)


@pytest.mark.parametrize(
    ("repair_request", "expected"),
    [
        (RepairRequest("test", None, 15, 16, "command"), ([(0, 14)], 15)),
        (RepairRequest("test", "10"), ([(0, 9)], 10)),
        (RepairRequest("test", "a page of calls"), ([(0, 19)], None)),
    ],
)
def test_blocks_below_a_repair_are_copied(repair_request, expected):
    (scheduler := create_scheduler()).repairs.add_request(repair_request)

    assert lease_tasks(scheduler) == expected
    assert scheduler.find_copyable_tasks() == []


def test_blocks_below_a_wrong_child_are_copied():
    scheduler = create_scheduler()
    for number in 12, 17:
        scheduler.repairs.handle_commit(
            InvalidateSources(ChildSetChange("", number, ""), 0, frozenset(), (), 0)
        )
        scheduler.suspect_block = number

    assert lease_tasks(scheduler) == ([(0, 11)], 12)


def test_blocks_from_a_lost_record_of_a_removed_source_on_are_fetched():
    scheduler = create_scheduler(is_origin_removed=True)
    scheduler.repairs.add_request(request := RepairRequest("test", "10"))
    scheduler.repairs.finish_request(request)

    assert lease_tasks(scheduler) == ([(0, 9)], 10)


def test_fetch_that_has_not_begun_gives_way_to_a_copy_when_the_object_returns():
    (scheduler := create_scheduler()).repairs.add_request(request := RepairRequest("test", "0"))
    assert lease_tasks(scheduler) == ([], 0)

    scheduler.repairs.cancel_request(request)
    for task_id in scheduler.find_copyable_tasks():
        scheduler.release_task(task_id)

    assert lease_tasks(scheduler) == ([(0, 19)], None)


async def test_prune_keeps_a_removed_source_until_the_pending_config_has_copied_it():
    state = create_scheduler(is_origin_removed=True)._state
    request = PruneRequest("test", "command", frozenset(find_unused_fingerprints(state)))
    committer = Mock(commit=AsyncMock(side_effect=lambda decide: commit_prunes(state, decide())))
    pruner = Pruner("test", state, committer, Mock(), AsyncMock(), 0)

    for first_block in 0, 10:
        await pruner._drop_sources(request)
        assert {"0", "10"} <= state.records.keys()
        copy = build_record(f"copy {first_block}", EVENTS, first_block, first_block + 9, 0b1, NARROW)
        state.apply(state.sequence + 1, [AddRecord(copy)])
    await pruner._drop_sources(request)

    assert state.records.keys() == {"copy 0", "copy 10"}


def test_source_that_no_config_can_copy_is_pruned_beside_a_backfill():
    state = create_state(NARROW, [build_record("narrow", EVENTS, 0, 19, 0b1, NARROW)])
    activate_definition(state, build_definition("Other"))
    state.apply(state.sequence + 1, [ProposeDefinition(build_definition("Other", "Added"))])

    assert find_unused_fingerprints(state) and not find_awaited_origins(state)


def test_blocks_above_the_end_block_do_not_wait_for_a_copy():
    state = create_scheduler(is_origin_removed=True)._state
    activate_definition(state, replace(NARROW, end_block=9, version="lowered"))
    assert find_awaited_origins(state)

    state.apply(state.sequence + 1, [AddRecord(build_record("copy", EVENTS, 0, 9, 0b1, NARROW))])

    assert not find_awaited_origins(state)
