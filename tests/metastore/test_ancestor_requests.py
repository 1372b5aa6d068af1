"""Which headers an unknown `blockHash` may make the leader fetch."""

import pytest

from chainfill.metastore.ancestor_requests import list_missing_ancestors
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, PrependBlocks, SetBase, SetFinalized


@pytest.mark.parametrize(("finalized_block", "expected_count"), [(50_000, 255), (49_900, 0), (0, 0)])
def test_run_grows_by_at_most_the_last_finalized_blocks(finalized_block, expected_count):
    """With stuck finality, the finalized blocks may lie any distance below the run."""
    state = ChainState()
    state.apply(1, [SetBase(BlockId(50_000, bytes(32))), SetFinalized(finalized_block)])
    while numbers := list_missing_ancestors(state):
        state.apply(state.sequence + 1, [PrependBlocks(state.blocks[0], (bytes(32),) * len(numbers), False)])
    assert len(state.blocks) - 1 == expected_count
