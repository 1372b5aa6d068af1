"""What operations publish, and how large their log entries may be."""

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import FeedPosition, Scope, find_deepest_change
from chainfill.metastore.commit_log import MAX_PAYLOAD_BYTES, CommitLog
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    SetBase,
    SetStallReason,
)
from chainfill.metastore.operations import Reorg, build_mutations
from tests.coordinator.model import DEFINITION


def test_reorg_that_drops_a_lost_record_publishes_its_rows_below_the_ancestor():
    state, sources = ChainState(), (DEFINITION.sources[0].fingerprint,)
    record = ManifestEntry("lost", RecordKind.EVENTS, 20, 100, bytes(32), sources)
    state.apply(1, [ProposeDefinition(DEFINITION), SetBase(BlockId(100, bytes(32))), AddRecord(record)])

    state.apply(2, build_mutations(state, Reorg(BlockId(90, bytes(32)), "reorg", 0.0)))

    assert not state.records
    assert (
        find_deepest_change(state.feed.list_changes(FeedPosition(0)), Scope(last_block=50)).ancestor_block
        == 19
    )


async def test_oversized_entry_is_rejected_with_a_stall_reason(store):
    leadership = await acquire_leadership(store, "node0", "")
    committer = Committer(ChainState(), CommitLog(store, "test"), leadership, lambda _: None)

    rejection = await committer.commit_operation(SetStallReason("x" * MAX_PAYLOAD_BYTES))

    assert "over the limit" in rejection.reason and committer.get_stall_reason() == rejection.reason
    assert await committer.commit_operation(SetStallReason(rejection.reason)) is None
