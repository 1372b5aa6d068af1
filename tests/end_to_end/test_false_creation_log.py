"""A sole endpoint serves a false creation log for a while, and is right again afterwards."""

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_operator_commands import start_command


def test_repair_removes_a_false_child_that_a_verification_has_added(testbed):
    simulator = testbed.start_simulator(
        "small", {"chain.block_time": 0, "chain.child_count": 10_000}, scale=0.2
    )
    chain = simulator.chain
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_paused_head(chain)
    expected = indexer.api.list_children(source="V2Pair")
    fault = {"action": "add-child", "sources": ["V2Factory"], "first_block": 0, "last_block": 500}

    chain.post("provider", log_faults=[fault])
    wait_until(lambda: indexer.api.count_rollbacks() > 0, "the rollback for the false log", 30)
    indexer.wait_for_paused_head(chain)
    assert indexer.api.list_children(source="V2Pair") != expected
    chain.post("provider", log_faults=[])
    repair = start_command(testbed, indexer, "repair", "sim", "--from-block=0", "--to-block=500")

    assert repair.wait(120) == 0
    indexer.wait_for_paused_head(chain)
    assert indexer.api.list_children(source="V2Pair") == expected
