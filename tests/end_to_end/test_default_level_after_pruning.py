"""A chain that was saved under "fetched" gets the default level, as at the upgrade from 0.2.0."""

import re

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_assurance import SETTINGS, format_config, write_config
from tests.end_to_end.test_prune import ORACLE, TOKEN, format_source
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, prune_history, start_chain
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


@pytest.mark.parametrize("start_block", [0, 500])
def test_source_that_was_removed_under_fetched_returns_although_its_blocks_are_pruned(testbed, start_block):
    chain = start_chain(testbed, TOKEN, ORACLE)
    default_config = re.sub(r"required_assurance = .*\n", "", chain.format_config("main"))
    fetched_options = '[chains.main]\nrequired_assurance = "fetched"\nrecheck = false\n'
    fetched_config = default_config.replace("[chains.main]\n", fetched_options)
    token, oracle = format_source("Token", TOKEN, "main"), format_source("Oracle", ORACLE, "main")
    indexer = testbed.start_indexer(testbed.write_config(fetched_config + token + oracle))
    indexer.wait_for_watermark(HEAD_BLOCK)
    events = indexer.api.list_events(from_block=start_block, to_block=2_000)
    apply_config(testbed, indexer, default_config + token, "--wait")
    previous_version = indexer.api.get_status()["config_version"]
    prune_history(chain, 1_000)

    oracle = (
        oracle.replace("addresses =", f"start_block = {start_block}, addresses =") if start_block else oracle
    )
    apply_config(testbed, indexer, default_config + token + oracle)

    indexer.wait_for_status(lambda status: status["config_version"] != previous_version, "the activation")
    assert indexer.api.list_events(from_block=start_block, to_block=2_000) == events
