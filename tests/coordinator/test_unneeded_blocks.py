"""Records across and above a lowered `end_block` are repaired or kept."""

from itertools import count

import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.coordinator.scheduling.scheduler import ProviderLimits, Scheduler
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    MarkWrongBlocks,
    ObjectBlob,
    ProposeDefinition,
    RecordKind,
    RowCount,
    SetBase,
)
from chainfill.metastore.operations import Prune, build_mutations
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.storage.record_builder import list_fingerprints
from tests.coordinator.model import DEFINITION
from tests.coordinator.test_repair_tracker import activate_definition, list_target_ids
from tests.query.stored_chain import parse_definition

END_BLOCK = 9
LOWERED = replace(DEFINITION, end_block=END_BLOCK, version="lowered")
EVENTS, CHILDREN = RecordKind.EVENTS, RecordKind.CHILDREN


def build_record(name, kind, first_block, last_block, source_mask, definition=DEFINITION):
    """It has the object `name`, and a row in its first and in its last block."""
    return ManifestEntry(
        name,
        kind,
        first_block,
        last_block,
        bytes(32),
        list_fingerprints(definition, source_mask),
        logs=ObjectBlob(name, 1, 0),
        row_counts=(RowCount(first_block, source_mask, 1), RowCount(last_block, source_mask, 1)),
    )


def create_state(definition, records, base_block=19):
    state = ChainState()
    state.apply(1, [ProposeDefinition(definition), SetBase(BlockId(base_block, bytes(32)))])
    state.apply(2, list(map(AddRecord, records)))
    return state


def commit_prunes(state, prunes):
    assert not isinstance(build_entry(state, prunes), Rejection)
    state.apply(state.sequence + 1, [item for prune in prunes for item in build_mutations(state, prune)])


def lose_object(state, key):
    (tracker := RepairTracker(state)).add_request(request := RepairRequest("test", key))
    assert tracker.is_complete(request)
    assert tracker.finish_request(request) == []
    return tracker


def create_ungated_state(base_block=19, has_block_counts=False):
    """The children of the middle source end at `END_BLOCK`, and those of the last one go on."""
    spanning = replace(build_record("spanning", CHILDREN, 0, 19, 0b100), has_block_counts=has_block_counts)
    records = [build_record("events", EVENTS, 0, 9, 0b111), build_record("gate", CHILDREN, 0, 9, 0b010)]
    return create_state(LOWERED, [*records, spanning], base_block)


@pytest.mark.parametrize("is_settled", [False, True])
def test_repair_of_a_record_across_the_end_block_gets_its_children(is_settled):
    state, task_ids = create_ungated_state(), map(str, count())
    scheduler = Scheduler(state, lambda: next(task_ids))
    assert not scheduler.has_work()
    if is_settled:
        state.apply(3, [MarkWrongBlocks(list_fingerprints(DEFINITION, 0b100)[-1:], (5,))])
    else:
        scheduler.repairs.add_request(RepairRequest("test", "spanning"))

    tasks = list(iter(lambda: scheduler.lease_task(ProviderLimits(), 1 << 30), None))

    assert (10, 19) in [(task.first_block, task.last_block) for task in tasks if task.child_mask & 0b010]
    state.apply(state.sequence + 1, [AddRecord(build_record("late gate", CHILDREN, 10, 19, 0b010))])
    assert list_target_ids(scheduler.repairs) == ["spanning"] * (not is_settled)


def test_ungated_record_of_the_head_is_cut_at_the_end_block():
    state = create_ungated_state(base_block=3, has_block_counts=True)
    tracker = RepairTracker(state)
    assert tracker.decide_clipping() == []
    tracker.add_request(RepairRequest("test", "spanning"))

    commit_prunes(state, tracker.decide_clipping())

    [(record, _, _)] = tracker.iterate_targets(is_head=True)
    assert (record.id, record.last_block, record.row_count) == ("spanning", END_BLOCK, 1)


@pytest.mark.parametrize("kind", RecordKind)
def test_lost_record_above_the_end_block_is_kept_since_its_volume_may_return(kind):
    records = [
        build_record(f"{item.name} {first_block}", item, first_block, first_block + 9, mask)
        for item, mask in ((EVENTS, 0b111), (CHILDREN, 0b110))
        for first_block in (0, 10)
    ]
    state, key = create_state(LOWERED, records), f"{kind.name} 10"

    lose_object(state, key)

    assert state.objects.blobs.keys() == {record.id for record in records}
    assert state.get_watermark(state.definition) == END_BLOCK
    activate_definition(state, DEFINITION)
    assert state.get_watermark(state.definition) == 19


@pytest.mark.parametrize("blocks", ["start_block = 10", "end_block = 0"])
def test_lost_record_outside_the_blocks_of_its_only_source_in_use_is_kept_whole(blocks):
    kept = f'[sources.Kept]\nevents = ["A()"]\nchains.test = {{ addresses = "*", {blocks} }}\n'
    both = parse_definition(kept + '[sources.Removed]\nevents = ["B()"]\nchains.test.addresses = "*"\n')
    state = create_state(both, [record := build_record("lost", EVENTS, 1, 9, 0b11, both)])
    activate_definition(state, parse_definition(kept))

    tracker = lose_object(state, "lost")

    assert state.records == {"lost": record}
    assert tracker.lost_objects.has_record(record)


@pytest.mark.parametrize("record_id", ["events", "spanning", "unknown"])
def test_needed_blocks_cannot_be_pruned(record_id):
    prune = Prune(frozenset(), record_ids=(record_id,))
    assert isinstance(build_entry(create_ungated_state(), [prune]), Rejection)
