"""Chains whose `finalized` tag fails, is unsupported or is stuck."""

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.irregular_chain import (
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)

UNSUPPORTED = "invalid argument 0: hex string without 0x prefix"
FAILURES = {
    "outage": "service temporarily unavailable",
    "geth": "finalized block not found",
    "lagging": "invalid block height: 5",
    "unknown": "something went wrong",
    "null": "null",
    "rejected": UNSUPPORTED,
}
STUCK_CHAINS = {
    "zero": (0, ""),
    "stuck": (300_000, ""),
    "zero_fetched": (0, FETCHED_LEVEL),
    "stuck_fetched": (300_000, FETCHED_LEVEL),
}

pytestmark = pytest.mark.xdist_group("finality")


@pytest.fixture(scope="module")
def deployment(module_testbed):
    chains = {name: IrregularChain(3_000, 2_000, finalized_answer=text) for name, text in FAILURES.items()}
    chains["unsupported"] = IrregularChain(finalized_answer=UNSUPPORTED)
    for name, (finalized_block, options) in STUCK_CHAINS.items():
        chains[name] = IrregularChain(
            1_000_000, log_interval=999, finalized_answer=finalized_block, chain_options=options
        )
    chains["ended"] = IrregularChain(50_000, finalized_answer=0, chain_options="end_block = 2000")
    return start_irregular_indexer(module_testbed, chains), chains


def wait_for_finalized_block(indexer, name, expected_block):
    return indexer.wait_for_status(
        lambda status: status["finalized_block"] == expected_block, f"finality at {expected_block}", 60, name
    )


@pytest.mark.parametrize("name", FAILURES)
def test_failing_tag_finalizes_nothing_and_delays_nothing(deployment, name):
    indexer, chain = deployment[0], deployment[1][name]
    status = assert_follows_chain(indexer, name, chain)
    assert status["finalized_block"] == 0
    assert "finality_depth" in status["finality_warning"]

    chain.finalized_answer = None
    chain.mine_through(3_001)
    assert wait_for_finalized_block(indexer, name, 1_001)["finality_warning"] is None
    chain.replace_branch(1_200, 3_001)
    assert assert_follows_chain(indexer, name, chain)["last_error"] is None


def test_export_of_finalized_blocks_names_the_setting_if_nothing_is_finalized(deployment, tmp_path):
    indexer, chain = deployment[0], deployment[1]["unsupported"]
    assert assert_follows_chain(indexer, "unsupported", chain)["finalized_block"] == 0
    arguments = ["export", str(tmp_path / "events.csv"), "--chain", "unsupported", "--to-block", "finalized"]
    result = CliRunner().invoke(app, [*arguments, "--data-dir", str(indexer.data_directory)])
    assert "Set finality_depth" in result.stderr


@pytest.mark.parametrize("name", STUCK_CHAINS)
def test_history_above_a_stuck_tag_is_fetched_by_ranges_and_stays_unfinalized(deployment, name):
    indexer, chain = deployment[0], deployment[1][name]
    status = assert_follows_chain(indexer, name, chain)
    read_count = 1 if STUCK_CHAINS[name][1] == FETCHED_LEVEL else 2
    assert chain.call_counts.total() < 5_000 * read_count
    assert status["finalized_block"] == chain.finalized_answer
    assert f"block {chain.finalized_answer}" in status["finality_warning"]
    events = indexer.get_clients(name)[0].list_events(timeout=20)
    assert all(event["finalized"] == (event["block_number"] <= chain.finalized_answer) for event in events)

    chain.replace_branch(999_600, 1_000_010)
    assert assert_follows_chain(indexer, name, chain)["last_error"] is None


def test_unfinalized_end_block_stays_readable(deployment):
    indexer, chain = deployment[0], deployment[1]["ended"]
    indexer.wait_for_watermark(2_000, chain="ended")
    assert list_event_keys(indexer, "ended", "latest") == chain.list_event_keys()[: 2_000 // 7]


def test_restart_remembers_that_the_tag_has_worked(testbed):
    chain = IrregularChain(3_000, 400)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    indexer.stop()
    chain.finalized_answer = UNSUPPORTED
    chain.mine_through(20_000)
    indexer.start()
    status = assert_follows_chain(indexer, "main", chain)
    assert status["finalized_block"] == 2_600
    assert "finality_depth" in status["finality_warning"]
