"""`repair` removes no stored event that a `receiptsRoot` proves."""

import pytest

from chainfill.testbed.timeline import strip_finalized_label
from tests.end_to_end.test_operator_commands import start_command
from tests.harness.known_issues import check_expected, mark_known_issue

FIRST_BLOCK, LAST_BLOCK = 9_000, 9_010
NO_EVIDENCE = mark_known_issue("repair believes a provider whose responses all agree")


@pytest.mark.parametrize(
    ("action", "routes"),
    [
        ("omit", ["logs"]),
        ("alter", ["logs"]),
        pytest.param("omit", ["logs", "receipts", "header"], marks=NO_EVIDENCE),
    ],
)
def test_repair_keeps_the_events_that_the_provider_has_lost(testbed, action, routes):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    chain, blocks = simulator.chain, {"from_block": FIRST_BLOCK, "to_block": LAST_BLOCK}
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_paused_head(chain)
    expected = chain.list_events(**blocks)
    fault = {"action": action, "routes": routes, "first_block": FIRST_BLOCK, "last_block": LAST_BLOCK}
    chain.post("provider", log_faults=[fault | {"sources": ["V2Pair"]}])

    repair = start_command(
        testbed, indexer, "repair", "sim", f"--from-block={FIRST_BLOCK}", f"--to-block={LAST_BLOCK}"
    )
    indexer.wait_for_status(
        lambda status: repair.poll() is not None or "receiptsRoot proves" in (status["stall_reason"] or ""),
        "the end or the stall of the repair",
    )

    assert any(event["source"] == "V2Pair" for event in expected)
    check_expected(indexer.api.count_rollbacks() == 0, "the repair has replaced the saved events")
    assert list(map(strip_finalized_label, indexer.api.list_events(**blocks))) == expected
    chain.post("provider", log_faults=[])
    assert repair.wait(120) == 0
