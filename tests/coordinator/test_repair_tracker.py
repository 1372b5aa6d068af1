"""Which records a repair request fetches again, and when it is complete."""

from unittest.mock import Mock

import msgspec
import pytest

from chainfill.coordinator.maintenance import suspect_ranges
from chainfill.coordinator.maintenance.repair.tracker import (
    MAX_RETRY_SECONDS,
    PRUNED_TIMEOUT_SECONDS,
    STALL_FAILURE_COUNT,
    RepairTracker,
)
from chainfill.coordinator.maintenance.repair.unchecked_blocks import list_check_requests
from chainfill.coordinator.maintenance.suspect_ranges import SuspectRanges
from chainfill.coordinator.scheduling.copy_planner import CopyPlanner
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    ActivateDefinition,
    AddRecord,
    BlockId,
    ManifestEntry,
    ObjectBlob,
    ProposeDefinition,
    RecordKind,
    RemoveRecords,
    RepairProgress,
    SetBase,
    SetFinalized,
    SetSuspectRanges,
    SetUncheckedBlocks,
    SuspectRange,
)
from chainfill.metastore.operations import ChildSetChange, InvalidateSources, Prune, Reorg, build_mutations
from chainfill.metastore.repair_requests import REFUSED_REMOVAL, RepairRequest
from chainfill.model.config.model import MAX_BLOCK
from chainfill.storage.record_builder import list_fingerprints
from tests.coordinator.model import DEFINITION
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.query.stored_chain import parse_definition

REQUEST = RepairRequest("test", None, 5, 5)


def build_record(record_id, first_block, last_block, kind=RecordKind.EVENTS):
    sources = list_fingerprints(DEFINITION, 0b111 if kind is RecordKind.EVENTS else 0b110)
    return ManifestEntry(record_id, kind, first_block, last_block, bytes(32), sources)


@pytest.fixture
def state():
    state = ChainState()
    records = [
        build_record("low", 0, 9),
        build_record("high", 10, 19),
        build_record("children", 0, 19, RecordKind.CHILDREN),
    ]
    state.apply(1, [ProposeDefinition(DEFINITION), SetBase(BlockId(19, bytes(32))), SetFinalized(19)])
    state.apply(2, list(map(AddRecord, records)))
    return state


@pytest.fixture
def tracker(state):
    tracker = RepairTracker(state)
    tracker.add_request(REQUEST)
    return tracker


def list_target_ids(tracker):
    return [target.record.id for target in tracker.iterate_targets(is_head=False)]


def commit_invalidation(tracker):
    fingerprints = [source.fingerprint for source in DEFINITION.sources[1:]]
    change = ChildSetChange(fingerprints[0], 15, "")
    tracker.add_creation_events(change)
    tracker.handle_commit(InvalidateSources(change, 0, frozenset(fingerprints), (), 0.0))


def test_merge_does_not_complete_a_repair(state, tracker):
    state.apply(3, [RemoveRecords(("low", "high")), AddRecord(build_record("merged", 0, 19))])
    assert list_target_ids(tracker) == ["children", "merged"]


def test_attempt_does_not_count_for_a_later_request(state, tracker):
    for record_id in list_target_ids(tracker):
        tracker.start_attempt(record_id, state.records[record_id])
    tracker.add_request(later := RepairRequest("test", None, 5, 5, "command"))
    for record_id, attempt in list(tracker.attempts.items()):
        assert not attempt.may_remove_rows
        tracker.record_success(attempt, attempt.record)
        tracker.end_attempt(record_id)
    assert (tracker.is_complete(REQUEST), tracker.is_complete(later)) == (True, False)


def test_attempt_counts_only_for_the_blocks_that_it_has_fetched(state, tracker):
    record = state.records["low"]
    assert tracker.get_pending_blocks(record) == (5, 5)
    tracker.start_attempt("attempt", record, (5, 5))
    tracker.add_creation_change(7, 7)
    tracker.record_success(tracker.attempts["attempt"], record)
    assert tracker.get_pending_blocks(record) == (7, 7)


@pytest.mark.parametrize(
    ("command_id", "oldest_block", "has_changed_creation", "is_abandoned"),
    [
        ("command", 6, False, True),
        ("command", 5, False, False),
        ("command", 6, True, False),
        ("", 6, False, False),
    ],
)
def test_command_for_pruned_blocks_is_abandoned(
    state, command_id, oldest_block, has_changed_creation, is_abandoned
):
    tracker = RepairTracker(state)
    tracker.add_request(request := RepairRequest("test", None, 5, 15, command_id))
    if has_changed_creation:
        tracker.add_creation_change(12, 12)
    assert tracker.explain_abandonment(request, oldest_block, 0.0) is None
    assert bool(tracker.explain_abandonment(request, oldest_block, PRUNED_TIMEOUT_SECONDS)) == is_abandoned


@pytest.mark.parametrize(
    ("command_id", "second_error", "is_abandoned"),
    [("command", REFUSED_REMOVAL, True), ("command", "HTTP 503", False), ("", REFUSED_REMOVAL, False)],
)
def test_command_is_abandoned_once_only_refused_removals_are_left(
    state, command_id, second_error, is_abandoned
):
    tracker = RepairTracker(state)
    tracker.add_request(request := RepairRequest("test", None, 5, 15, command_id))
    finish_attempt(state, tracker, "children")
    for record_id, error in [("low", REFUSED_REMOVAL), ("high", second_error)] * STALL_FAILURE_COUNT:
        assert tracker.explain_abandonment(request, 0, 0.0) is None
        tracker.start_attempt("attempt", state.records[record_id])
        tracker.record_failure("attempt", error)

    assert tracker.explain_abandonment(request, 0, 100.0) is None
    reason = tracker.explain_abandonment(request, 0, 100.0 + PRUNED_TIMEOUT_SECONDS)
    assert (REFUSED_REMOVAL in (reason or ""), bool(reason)) == (is_abandoned, is_abandoned)


@mark_known_issue("Giving up would mix old and new children")
def test_command_that_has_changed_a_creation_ends_although_its_other_blocks_are_pruned(state):
    tracker = RepairTracker(state)
    tracker.add_request(request := RepairRequest("test", None, 5, 15, "command"))
    tracker.add_creation_change(12, 12)

    reasons = [tracker.explain_abandonment(request, 6, now) for now in (0.0, 86_400.0)]

    check_expected(any(reasons), "the request is still pending after a day")


def test_rejected_repair_stalls_and_is_retried_later(state, tracker):
    tracker.start_attempt("attempt", state.records["low"])
    tracker.record_failure("attempt", "too few rows", stalls_chain=True)
    assert tracker.get_stall_reason() == "cannot repair blocks 0 to 9: too few rows"
    assert list_target_ids(tracker) == ["children"]
    tracker.now += MAX_RETRY_SECONDS
    assert list_target_ids(tracker) == ["children", "low"]


def test_child_found_outside_the_range_gets_its_creation_event(tracker):
    commit_invalidation(tracker)
    assert list_target_ids(tracker) == ["children", "low", "high"]


def finish_attempt(state, tracker, record_id):
    tracker.start_attempt(record_id, state.records[record_id])
    tracker.record_success(tracker.attempts.pop(record_id), state.records[record_id])


def test_next_leader_fetches_the_creation_event_until_it_is_repaired(state, tracker):
    def resume_repair(previous):
        (successor := RepairTracker(state)).add_request(REQUEST)
        data = msgspec.msgpack.encode(previous.export_progress(REQUEST))
        successor.import_progress(REQUEST, msgspec.msgpack.decode(data, type=RepairProgress))
        return successor

    for _ in range(2):
        commit_invalidation(tracker)
        tracker = resume_repair(resume_repair(tracker))
        assert "high" in list_target_ids(tracker)
        finish_attempt(state, tracker, "high")
        assert "high" not in list_target_ids(resume_repair(tracker))


def test_next_leader_continues_an_automatic_repair(state):
    state.apply(3, [SetSuspectRanges(frozenset([SuspectRange(0, 19, is_incomplete=True)]), 0)])
    ranges = SuspectRanges("test", state, tracker := RepairTracker(state), list)
    ranges.decide_progress()
    for record_id in ("children", "low"):
        finish_attempt(state, tracker, record_id)
    state.apply(4, ranges.decide_progress())

    SuspectRanges("test", state, successor := RepairTracker(state), list).decide_progress()

    assert list_target_ids(successor) == ["high"]


def start_leader(state, *omission_stats):
    """The state passes through its stored form."""
    state = ChainState.decode_checkpoint(state.sequence, state.encode_checkpoint())
    ranges = SuspectRanges("test", state, tracker := RepairTracker(state), lambda: omission_stats)
    ranges.resume_repairs()
    return state, ranges, tracker


def commit_progress(state, ranges):
    operations = ranges.decide_additions() or ranges.decide_progress()
    state.apply(state.sequence + 1, operations)
    for operation in operations:
        ranges.handle_commit(operation)


def test_next_leader_adopts_the_task_of_an_automatic_repair(state):
    state.apply(3, [SetSuspectRanges(frozenset([SuspectRange(5, 5, is_incomplete=True)]), 5)])
    state, ranges, tracker = start_leader(state)
    tracker.start_attempt("attempt", state.records["low"])
    for _ in range(2):
        commit_progress(state, ranges)
        state, ranges, tracker = start_leader(state)

    assert not tracker.adopt_attempt("earlier attempt", state.records["low"])
    assert tracker.adopt_attempt("attempt", state.records["low"])


@pytest.mark.parametrize("max_progress_bytes", [1 << 16, 0])
def test_range_that_is_suspect_again_keeps_only_its_creation_events(state, monkeypatch, max_progress_bytes):
    monkeypatch.setattr(suspect_ranges, "MAX_PROGRESS_BYTES", max_progress_bytes)
    state.apply(3, [SetSuspectRanges(frozenset([SuspectRange(5, 5, is_incomplete=True)]), 5)])
    stats = Mock(list_suspect_ranges=list, admission=Mock(suspect_blocks=(5, 5)))
    state, ranges, tracker = start_leader(state, stats)
    finish_attempt(state, tracker, "low")
    commit_invalidation(tracker)
    commit_progress(state, ranges)
    assert ("low" in list_target_ids(start_leader(state)[2])) == (not max_progress_bytes)

    stats.list_suspect_ranges = lambda: [(5, 5)]
    commit_progress(state, ranges)

    for item in (tracker, start_leader(state)[2]):
        assert list_target_ids(item) == ["children", "low", "high"]


def build_definition(*names):
    sources = (f'[sources.{name}]\nevents = ["{name}()"]\nchains.test.addresses = "*"\n' for name in names)
    return parse_definition("".join(sources))


def create_state(names, record):
    """`record` has all sources of `names`."""
    state, definition = ChainState(), build_definition(*names)
    record = msgspec.structs.replace(record, sources=list_fingerprints(definition, (1 << len(names)) - 1))
    state.apply(1, [ProposeDefinition(definition), SetBase(BlockId(19, bytes(32))), AddRecord(record)])
    return state


def test_blocks_that_a_pending_config_has_not_saved_do_not_hold_the_watermark():
    state = create_state(["Old"], build_record("old", 0, 19))
    state.apply(2, [ProposeDefinition(pending := build_definition("Old", "New"))])
    (tracker := RepairTracker(state)).add_request(REQUEST)
    tracker.add_creation_change(5, 5)
    assert tracker.get_first_inconsistent_block() == 5

    finish_attempt(state, tracker, "old")
    assert (tracker.is_complete(REQUEST), tracker.get_first_inconsistent_block()) == (False, MAX_BLOCK)

    record = msgspec.structs.replace(build_record("new", 0, 19), sources=list_fingerprints(pending, 0b10))
    state.apply(3, [AddRecord(record)])
    assert tracker.get_first_inconsistent_block() == 5


def test_range_that_follows_from_a_missing_object_keeps_removed_sources():
    blob = ObjectBlob("key", 1, 0)
    state = create_state(["Kept", "Removed"], msgspec.structs.replace(build_record("old", 0, 19), logs=blob))
    state.apply(2, [ProposeDefinition(build_definition("Kept")), ActivateDefinition()])
    (tracker := RepairTracker(state)).add_request(object_request := RepairRequest("test", "key"))
    tracker.add_creation_change(0, 19)
    [range_request] = tracker.unsaved_requests

    removed_fingerprints = state.records["old"].sources[1:]
    assert tracker.finish_request(range_request) == [SetUncheckedBlocks(removed_fingerprints, 0, 19)]
    assert tracker.finish_request(object_request) == []


def activate_definition(state, definition):
    state.apply(state.sequence + 1, [ProposeDefinition(definition), ActivateDefinition()])


def repair_unchecked_blocks(state):
    tracker = RepairTracker(state)
    for request in (requests := list_check_requests("test", state)):
        tracker.add_request(request)
    for record_id in list_target_ids(tracker):
        finish_attempt(state, tracker, record_id)
    for request in requests:
        assert tracker.is_complete(request)
        state.apply(state.sequence + 1, tracker.finish_request(request))


def test_events_after_lost_children_of_a_removed_source_are_repaired_before_they_are_read(state):
    early_children = build_record("early children", 0, 9, RecordKind.CHILDREN)
    late_children = build_record("late children", 10, 19, RecordKind.CHILDREN)
    state.apply(3, [RemoveRecords(("children",)), AddRecord(early_children), AddRecord(late_children)])
    activate_definition(state, build_definition("Other"))
    state.apply(5, build_mutations(state, Prune(frozenset(list_fingerprints(DEFINITION, 0b111)), 0, 9)))
    state = ChainState.decode_checkpoint(5, state.encode_checkpoint())
    assert list_check_requests("test", state) == []

    activate_definition(state, DEFINITION)
    state.apply(7, [AddRecord(early_children), AddRecord(build_record("low", 0, 9))])

    assert state.get_watermark(state.definition) == 9
    repair_unchecked_blocks(state)
    assert (state.get_watermark(state.definition), state.unchecked_blocks) == (19, {})


def test_unchecked_blocks_are_not_copied():
    source = '[sources.Token]\nevents = {}\nchains.test.addresses = "*"\n'
    wide, narrow = (parse_definition(source.format(events)) for events in (["A()", "B()"], ["A()"]))
    state, fingerprints = ChainState(), list_fingerprints(wide, 0b1)
    record = msgspec.structs.replace(build_record("wide", 0, 19), sources=fingerprints)
    state.apply(1, [ProposeDefinition(wide), AddRecord(record), ProposeDefinition(narrow)])
    assert CopyPlanner(state).has_origins(state.pending_definition)

    state.apply(2, [SetUncheckedBlocks(fingerprints, 0, 19)])

    assert not CopyPlanner(state).has_origins(state.pending_definition)


def test_blocks_above_a_lowered_end_block_stay_unchecked(state):
    state.apply(3, [SetUncheckedBlocks(list_fingerprints(DEFINITION, 0b1), 0, MAX_BLOCK)])
    activate_definition(state, msgspec.structs.replace(DEFINITION, end_block=9, version="lowered"))
    repair_unchecked_blocks(state)
    assert list_check_requests("test", state) == []

    activate_definition(state, DEFINITION)

    assert state.get_watermark(state.definition) == 9
    repair_unchecked_blocks(state)
    assert state.get_watermark(state.definition) == 19


def test_finding_above_a_lowered_end_block_is_repaired_once_that_is_raised(state):
    lowered = msgspec.structs.replace(DEFINITION, end_block=9, version="lowered")
    finding = SetSuspectRanges(frozenset([SuspectRange(5, 15, is_incomplete=True)]), 5)
    state.apply(3, [finding, ProposeDefinition(lowered), ActivateDefinition()])
    state, ranges, tracker = start_leader(state)
    for record_id in list_target_ids(tracker):
        finish_attempt(state, tracker, record_id)
    commit_progress(state, ranges)
    assert (state.get_watermark(state.definition), tracker.has_requests) == (9, False)
    state, ranges, tracker = start_leader(state)
    assert (ranges.decide_progress(), tracker.has_requests) == ([], False)

    state.apply(state.sequence + 1, [ProposeDefinition(DEFINITION), ActivateDefinition()])

    assert state.get_watermark(state.definition) == 9
    commit_progress(state, ranges)
    assert list_target_ids(tracker) == ["children", "high"]
    for record_id in list_target_ids(tracker):
        finish_attempt(state, tracker, record_id)
    commit_progress(state, ranges)
    assert (state.get_watermark(state.definition), state.suspect_ranges) == (19, SetSuspectRanges())


def test_creation_above_a_lowered_end_block_outlives_its_request(state):
    lowered = msgspec.structs.replace(DEFINITION, end_block=9, version="lowered")
    state.apply(3, [ProposeDefinition(lowered), ActivateDefinition()])
    state, ranges, tracker = start_leader(state)
    tracker.add_request(REQUEST)
    tracker.add_creation_change(15, 15)
    commit_progress(state, ranges)
    tracker.finish_request(REQUEST)
    commit_progress(state, ranges)

    state.apply(state.sequence + 1, [ProposeDefinition(DEFINITION), ActivateDefinition()])
    commit_progress(state, ranges)

    assert (state.get_watermark(state.definition), list_target_ids(tracker)) == (14, ["children", "high"])


@pytest.mark.parametrize(("ancestor_block", "is_cut"), [(9, True), (19, False)])
def test_rollback_ends_the_backoff_of_a_record_that_it_cuts(state, tracker, ancestor_block, is_cut):
    tracker.start_attempt("attempt", state.records["low"])
    tracker.record_failure("attempt", "no endpoint has the stored branch", stalls_chain=True)
    tracker.end_attempt("attempt")
    tracker.handle_commit(Mock(spec=Reorg, ancestor=BlockId(ancestor_block, bytes(32))))
    assert ("low" in list_target_ids(tracker)) == (tracker.get_stall_reason() is None) == is_cut
