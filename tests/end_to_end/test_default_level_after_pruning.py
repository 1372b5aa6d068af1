"""A chain that was saved under "fetched" gets the default level, as at the upgrade from 0.2.0."""

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_assurance import SETTINGS, format_config, write_config
from tests.harness.known_issues import check_expected, mark_known_issue


@mark_known_issue("journal/requiring-the-recheck.md")
def test_default_level_takes_effect_although_unchecked_blocks_are_pruned(testbed):
    simulator = testbed.start_simulator(
        "small", SETTINGS | {"chain.block_count": 3_000, "chain.event_count": 9_000}
    )
    indexer = testbed.start_indexer(write_config(testbed, simulator, recheck=False))
    previous_version = indexer.wait_for_paused_head(simulator.chain)["config_version"]
    simulator.chain.post("provider", pruned_before=1_000)

    apply_config(testbed, indexer, format_config(simulator))
    status = indexer.wait_for_status(
        lambda status: status["config_version"] != previous_version or status["stall_reason"],
        "the activation of the config, or a stall",
    )

    assert status["watermark"] == status["head_block"]
    check_expected(status["config_version"] != previous_version, status["stall_reason"])
