"""A chain that was saved under "fetched" gets the default level, as at the upgrade from 0.2.0."""

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_assurance import SETTINGS, format_config, write_config
from tests.harness.ground_truth import assert_matches_ground_truth


@pytest.mark.parametrize("answer", ["error", "empty"])
def test_default_level_takes_effect_although_unchecked_blocks_are_pruned(testbed, answer):
    simulator = testbed.start_simulator(
        "small", SETTINGS | {"chain.block_count": 3_000, "chain.event_count": 9_000}
    )
    indexer = testbed.start_indexer(write_config(testbed, simulator, recheck=False))
    previous_version = indexer.wait_for_paused_head(simulator.chain)["config_version"]
    simulator.chain.post("provider", pruned_before=1_000, pruned_answer=answer)

    apply_config(testbed, indexer, format_config(simulator))
    status = indexer.wait_for_status(
        lambda status: status["config_version"] != previous_version or status["stall_reason"],
        "the activation of the config, or a stall",
    )

    assert status["config_version"] != previous_version, status["stall_reason"]
    assert status["watermark"] == status["head_block"]
    assert (status["rechecked_block"] or 0) < 1_000
    assert_matches_ground_truth(indexer, simulator.chain)
    indexer.wait_for_status(
        lambda status: "cannot be rechecked" in (status["verification_warning"] or ""), "the warning"
    )
