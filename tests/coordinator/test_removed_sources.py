"""No repair deletes the rows of a removed source, and none of its suspect rows are served unrepaired."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.compaction import MergePlanner
from chainfill.coordinator.maintenance.repair.lost_objects import PASS_INTERVAL_SECONDS
from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.coordinator.maintenance.repair.unchecked_blocks import list_check_requests
from chainfill.coordinator.maintenance.suspect_ranges import SuspectRanges
from chainfill.coordinator.maintenance.verification.levels import list_returning_sources
from chainfill.metastore.chain_state import RETAINED_DEFINITIONS
from chainfill.metastore.manifest import (
    Change,
    ChangeReason,
    ProposeDefinition,
    SetSuspectRanges,
    SetUncheckedBlocks,
    SuspectRange,
)
from chainfill.metastore.operations import (
    ChildSetChange,
    FetchContext,
    InvalidateSources,
    RecordDifference,
    Repair,
    build_mutations,
)
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.source_dependencies import find_invalidated_fingerprints
from chainfill.model.config.model import MAX_BLOCK
from chainfill.storage import MissingObjectError
from tests.coordinator.model import CONFIG, DEFINITION
from tests.coordinator.test_repair_tracker import (
    activate_definition,
    build_definition,
    list_target_ids,
    repair_unchecked_blocks,
)
from tests.coordinator.test_unneeded_blocks import CHILDREN, EVENTS, build_record, create_state, lose_object
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.query.stored_chain import parse_definition

ROOT, CHILD, GRANDCHILD = (source.fingerprint for source in DEFINITION.sources)
SOURCES = CONFIG[CONFIG.index("[sources.Root]") :]


def create_reduced_state(first_removed_name):
    """The sources from `first_removed_name` on are removed. Each kind has records of blocks 0-9 and 10-19."""
    records = [
        build_record(f"{kind.name} {first_block}", kind, first_block, first_block + 9, mask)
        for kind, mask in ((EVENTS, 0b111), (CHILDREN, 0b110))
        for first_block in (0, 10)
    ]
    state, kept = create_state(DEFINITION, records), SOURCES.partition(f"[sources.{first_removed_name}]")[0]
    activate_definition(state, parse_definition(kept) if kept else build_definition("Other"))
    return state


def count_rows(state, fingerprint):
    records = (record for record in state.records.values() if fingerprint in record.sources)
    return sum(record.count_source_rows(fingerprint) for record in records)


@pytest.mark.parametrize("key", ["EVENTS 0", "CHILDREN 0"])
def test_removed_sources_return_with_the_volume_of_a_lost_object(key):
    state = create_reduced_state("Root")

    lose_object(state, key)

    activate_definition(state, DEFINITION)
    assert state.get_watermark(state.definition) == 19


@pytest.mark.parametrize("command_id", ["", "command"])
def test_repair_of_a_range_marks_removed_sources_and_keeps_their_rows(command_id):
    state = create_reduced_state("Child")
    (tracker := RepairTracker(state)).add_request(request := RepairRequest("test", None, 5, 6, command_id))
    for record_id in list_target_ids(tracker):
        tracker.start_attempt("attempt", record := state.records[record_id])
        tracker.record_success(tracker.attempts.pop("attempt"), record.remove_sources({CHILD, GRANDCHILD}))
    assert tracker.is_complete(request)

    state.apply(state.sequence + 1, tracker.finish_request(request))

    assert (count_rows(state, CHILD), count_rows(state, GRANDCHILD)) == (8, 8)
    assert state.unchecked_blocks == {CHILD: ((5, 6),), GRANDCHILD: ((5, 19),)}
    activate_definition(state, DEFINITION)
    assert state.get_watermark(state.definition) == 4
    repair_unchecked_blocks(state)
    assert state.get_watermark(state.definition) == 19


def test_source_that_returns_during_the_repair_of_a_finding_is_not_served_unrepaired():
    state = create_reduced_state("Child")
    suspect_range = SuspectRange(0, 19, is_incomplete=True)
    state.apply(state.sequence + 1, [SetSuspectRanges(frozenset({suspect_range}), 0)])
    (ranges := SuspectRanges("test", state, tracker := RepairTracker(state), list)).resume_repairs()
    tracker.start_attempt("attempt", record := state.records["EVENTS 0"])
    tracker.record_success(tracker.attempts.pop("attempt"), record.remove_sources({CHILD, GRANDCHILD}))
    state.apply(state.sequence + 1, ranges.decide_progress())
    assert state.get_watermark(state.definition) == 9

    activate_definition(state, DEFINITION)

    assert state.get_watermark(state.definition) is None


def test_corrected_rows_mark_removed_sources_in_the_same_entry():
    state = create_reduced_state("Child")
    fetched = replace(state.records["EVENTS 0"].remove_sources({CHILD, GRANDCHILD}), id="fetched")
    difference = RecordDifference((Change(ChangeReason.REPAIR, 4, 5, frozenset([ROOT])),))
    repair = Repair(fetched, FetchContext(state.definition.version, 0, 19), "EVENTS 0", difference)

    state.apply(state.sequence + 1, build_mutations(state, repair))

    assert (count_rows(state, CHILD), count_rows(state, GRANDCHILD)) == (8, 8)
    assert state.unchecked_blocks == {CHILD: ((5, 5),), GRANDCHILD: ((5, 19),)}


def test_changed_child_discards_only_the_sources_that_are_fetched_again():
    state = create_reduced_state("Grandchild")
    change = ChildSetChange(CHILD, 10, "")
    invalidation = InvalidateSources(change, 0, find_invalidated_fingerprints(state, CHILD), (), 0.0)
    assert not isinstance(build_entry(state, [invalidation]), Rejection)

    state.apply(state.sequence + 1, build_mutations(state, invalidation))

    assert (count_rows(state, CHILD), count_rows(state, GRANDCHILD)) == (4, 8)
    assert state.unchecked_blocks == {GRANDCHILD: ((10, 19),)}


@mark_known_issue("An automatic repair may remove no row, and a mark does not tell who has set it")
def test_source_that_returns_after_an_operators_repair_loses_its_false_event_unasked():
    state = create_reduced_state("Root")
    (tracker := RepairTracker(state)).add_request(request := RepairRequest("test", None, 9, 9, "command"))
    state.apply(state.sequence + 1, tracker.finish_request(request))
    activate_definition(state, DEFINITION)
    for check_request in list_check_requests("test", state):
        tracker.add_request(check_request)

    tracker.start_attempt("attempt", state.records["EVENTS 0"])

    assert tracker.attempts["attempt"].requests
    check_expected(tracker.attempts["attempt"].may_remove_rows, "the chain stalls until another `repair`")


def test_changed_creation_of_a_returning_source_does_not_lower_the_active_watermark():
    state = create_reduced_state("Root")
    (tracker := RepairTracker(state)).add_request(request := RepairRequest("test", None, 9, 9, "command"))
    state.apply(state.sequence + 1, [*tracker.finish_request(request), ProposeDefinition(DEFINITION)])
    for check_request in list_check_requests("test", state):
        tracker.add_request(check_request)

    tracker.add_creation_change(9, 9)

    assert tracker.get_first_inconsistent_block() == MAX_BLOCK
    assert state.get_watermark(state.pending_definition) == 8
    state.apply(state.sequence + 1, [SetUncheckedBlocks((ROOT,), 9, 9, is_unchecked=False)])
    assert tracker.get_first_inconsistent_block() == 9


def test_lost_record_is_not_merged_while_no_config_needs_it():
    state = create_reduced_state("Root")
    state.records["EVENTS 0"] = lost = replace(state.records["EVENTS 0"], void_row_count=1)
    assert MergePlanner(state, RepairTracker(state).is_pending, 0).plan_merge(False, 0) == [lost]

    tracker = lose_object(state, "EVENTS 0")

    assert MergePlanner(state, tracker.is_pending, 0).plan_merge(False, 0) is None
    assert not tracker.has_requests
    activate_definition(state, DEFINITION)
    assert not tracker.is_pending(lost)


def test_lost_object_is_forgotten_when_it_returns(virtual_loop):
    state, objects = create_reduced_state("Root"), AsyncMock()
    lost_objects = lose_object(state, "EVENTS 10").lost_objects

    async def check_passes():
        task = asyncio.create_task(lost_objects.watch_objects(objects))
        objects.verify_blob.side_effect = MissingObjectError("EVENTS 10")
        await asyncio.sleep(2.5 * PASS_INTERVAL_SECONDS)
        assert lost_objects.get_first_block(ROOT) == 10
        objects.verify_blob.side_effect = None
        await asyncio.sleep(PASS_INTERVAL_SECONDS)
        assert lost_objects.get_first_block(ROOT) > 19
        task.cancel()

    virtual_loop.run_until_complete(check_passes())


@pytest.mark.parametrize(
    "config_count",
    [
        RETAINED_DEFINITIONS,
        pytest.param(RETAINED_DEFINITIONS + 1, marks=mark_known_issue("Its config is gone")),
    ],
)
def test_source_that_was_served_without_a_recheck_is_known_when_it_returns(config_count):
    definition = build_definition("Token")
    state = create_state(definition, [build_record("events", EVENTS, 0, 19, 0b1, definition)])
    for index in range(config_count):
        activate_definition(state, build_definition(f"Other{index}"))

    sources = list_returning_sources(state, replace(definition, required_assurance="rechecked"))

    check_expected(bool(sources), "its pruned blocks get no waiver")
