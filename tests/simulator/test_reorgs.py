import time
from itertools import pairwise

import pytest

from chainfill.testbed.waiting import wait_until
from tests.simulator.support import build_call, start_simulator

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("depth", "length"), [(1, 2), (20, 20), (30, 5), (157, 158)])
def test_reorg_replaces_exactly_the_blocks_above_the_ancestor(simulator, depth, length):
    head = simulator.apply_action("mine", blocks=200)["head_block"]
    ancestor = head - depth
    old_blocks = [simulator.get_block(block) for block in (ancestor, ancestor + 1)]
    old_logs = simulator.get_logs(ancestor + 1, ancestor + 1)
    old_truth = simulator.control("/truth")
    start_time = time.time()
    reorg = simulator.apply_action("reorg", depth=depth, length=length)["reorg"]

    assert start_time - 0.001 <= reorg["time"] <= time.time()
    assert (reorg["ancestor_block"], reorg["old_head"]) == (ancestor, head)
    assert simulator.control("/reorgs")["reorgs"][-1] == reorg
    assert {simulator.call("eth_blockNumber") for _ in range(12)} == {hex(ancestor + length)}
    blocks = [simulator.get_block(block) for block in range(ancestor, ancestor + length + 1)]
    assert blocks[0] == old_blocks[0]
    assert blocks[1]["hash"] != old_blocks[1]["hash"]
    for parent, child in pairwise(blocks):
        assert child["parentHash"] == parent["hash"]
        assert child["timestamp"] > parent["timestamp"]
    assert simulator.get_block(ancestor + length + 1) is None
    assert simulator.control("/truth")["to_block"] == ancestor + length
    assert simulator.control("/truth", branch=reorg["old_branch"]) == old_truth

    orphan_hash = old_blocks[1]["hash"]
    assert simulator.control("/locate", hash=orphan_hash)["canonical"] is False
    assert simulator.call("eth_getBlockByHash", orphan_hash, False) == old_blocks[1]
    assert simulator.call("eth_getLogs", {"blockHash": orphan_hash}) == old_logs
    simulator.set_provider(serves_orphans=False)
    assert simulator.call("eth_getBlockByHash", orphan_hash, False) is None
    reply = simulator.send_rpc(build_call("eth_getLogs", {"blockHash": orphan_hash}))
    assert reply["error"]["message"] == "unknown block"


def test_restore_brings_back_the_first_branch_and_its_children(simulator):
    head = simulator.apply_action("mine", blocks=100)["head_block"]
    original = simulator.control("/truth")
    children = simulator.control("/children", from_block=head - 63)["children"]
    removed = simulator.apply_action("reorg", depth=64)["reorg"]["removed_children"]
    assert removed == [child["address"] for child in children] != []
    assert simulator.control("/truth", to_block=head)["child_count"] == original["child_count"] - len(removed)
    assert simulator.apply_action("restore")["head_block"] == head + 2
    assert simulator.control("/truth", to_block=head) == original


def test_f3_reorg_follows_the_first_logs_near_the_head():
    with start_simulator("--profile=f3", "--scale=0.02") as simulator:
        simulator.get_logs(1800, 1900)
        time.sleep(0.5)
        assert simulator.control()["reorg_count"] == 0
        for _ in range(6):
            simulator.get_logs(1960, 1990)
        wait_until(lambda: simulator.control()["reorg_count"], "the reorg", timeout=30)
        time.sleep(0.5)
        (reorg,) = simulator.control("/reorgs")["reorgs"]
        assert reorg["depth"] == 64
        assert reorg["removed_children"]


def test_independent_simulators_agree():
    script = '[{"action":"reorg","time":30,"depth":157},{"action":"pause","time":90}]'
    options = ["--seed=5", f"--genesis-time={time.time() - 100}", "--profile=reorgs", "--scale=0.1"]
    options += ["--set=chain.block_time=2", f"--set=chain.script={script}"]
    with start_simulator(*options) as first, start_simulator(*options, "--nodes=1") as second:
        reorgs = first.control("/reorgs")["reorgs"]
        assert len(reorgs) > 10
        assert 157 in [reorg["depth"] for reorg in reorgs]
        assert second.control("/reorgs")["reorgs"] == reorgs
        assert first.control("/truth") == second.control("/truth")
        assert first.get_logs(1900, 2040) == second.get_logs(1900, 2040)
