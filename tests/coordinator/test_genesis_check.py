"""What happens to the timestamps that an earlier release has derived by the chain id alone."""

import pytest
from msgspec.structs import replace

from chainfill.coordinator.timestamps.genesis_check import list_genesis_operations
from chainfill.metastore.known_networks import GENESIS_HASHES
from chainfill.metastore.manifest import AddTimestamps
from chainfill.metastore.preconditions import build_entry
from chainfill.model.logs.block_timestamps import BlockTimestamps
from tests.coordinator.model import DEFINITION, World


@pytest.mark.parametrize("is_known", [True, False])
def test_derived_timestamps_are_kept_only_on_the_known_network(is_known):
    world = World(seed=1)
    world.run_until_live()
    world.commit([AddTimestamps(BlockTimestamps.from_pairs([(5, 1_700_000_000)]).to_bytes(), 5)])
    block_hash = bytes.fromhex(GENESIS_HASHES[DEFINITION.chain_id]) if is_known else bytes(32)
    epoch = world.state.feed.epoch

    world.commit_entry(build_entry(world.state, list_genesis_operations(world.state, block_hash)))
    world.write_checkpoint()
    world.fail_over()

    timeline = world.state.timestamps
    assert timeline.can_assume_order(replace(DEFINITION, timestamp_rules=True)) == is_known
    assert not timeline.can_assume_order(DEFINITION)
    assert timeline.recent.blocks.tolist() == ([5] if is_known else [])
    assert (world.state.feed.epoch == epoch) == is_known
