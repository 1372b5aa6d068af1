"""What `apply --wait` counts as progress while the chain is stalled."""

from msgspec.structs import replace

from chainfill.cli.apply import _get_backfill_progress
from chainfill.metastore.manifest import AddRecord, BlockId, SetBase
from tests.coordinator.test_repair_tracker import build_definition
from tests.coordinator.test_unneeded_blocks import EVENTS, build_record, create_state


def test_new_blocks_above_a_stalled_recheck_are_no_progress():
    definition = replace(build_definition("Token"), required_assurance="rechecked")
    state, progress = create_state(definition, []), []
    for first_block in 0, 10, 20, 30:
        record = build_record(str(first_block), EVENTS, first_block, first_block + 9, 0b1, definition)
        state.apply(
            state.sequence + 1, [SetBase(BlockId(max(19, record.last_block), bytes(32))), AddRecord(record)]
        )
        progress.append(_get_backfill_progress(19, state))

    assert progress[0] != progress[1] == progress[2] == progress[3]
