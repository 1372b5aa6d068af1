import pytest

from chainfill.coordinator.throughput import ThroughputMeter
from chainfill.metadata.chain_state import ChainState
from chainfill.metadata.coverage import get_child_source_mask
from chainfill.metadata.records import (
    AddRecord,
    BlockId,
    ProposeDefinition,
    Record,
    RecordKind,
    RowCount,
    SetBase,
)
from chainfill.segments.record_builder import list_fingerprints
from tests.coordinator.model import DEFINITION


def commit_record(state, kind, first_block, last_block, row_count):
    mask = 0b111 if kind is RecordKind.EVENTS else get_child_source_mask(DEFINITION)
    sources, row_counts = list_fingerprints(DEFINITION, mask), (RowCount(last_block, mask, row_count),)
    record = Record(
        f"{kind}{first_block}", kind, first_block, last_block, b"", sources, row_counts=row_counts
    )
    state.apply(state.sequence + 1, [AddRecord(record)])


@pytest.mark.parametrize(
    ("creation_counts", "expected_seconds"),
    [((), 10), ((5_000,), 10), ((1, 0), 10), ((5_000, 5_000), 10), ((2_000, 8_000), 33), ((8_000, 2_000), 3)],
)
def test_remaining_blocks_are_weighted_by_creations_once_all_are_known(creation_counts, expected_seconds):
    state = ChainState()
    state.apply(1, [ProposeDefinition(DEFINITION), SetBase(BlockId(99_999, bytes(32)))])
    for index, count in enumerate(creation_counts):
        commit_record(state, RecordKind.CHILDREN, 50_000 * index, 50_000 * index + 49_999, count)
    meter = ThroughputMeter(state)
    meter.add_sample(100.0)
    assert meter.estimate_seconds_left() is None

    commit_record(state, RecordKind.EVENTS, 0, 49_999, 1)
    meter.add_sample(110.0)
    assert meter.estimate_seconds_left() == pytest.approx(expected_seconds, rel=0.05)

    commit_record(state, RecordKind.EVENTS, 50_000, 99_999, 1)
    meter.add_sample(120.0)
    assert meter.estimate_seconds_left() is None
