"""Chains that share an account are led by several coordinators, and changed or moved one at a time."""

import re
import signal

from chainfill.testbed.http import request_json
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.harness.ground_truth import assert_matches_ground_truth


def test_apply_and_failover_leave_the_other_chains_alone(testbed):
    def get_leaders():
        return request_json(f"{indexer.api_urls[0]}/v1/cluster")["chain_leaders"]

    def get_spread_leaders():
        leaders = get_leaders()
        return len(leaders) == 6 and len({item["node"] for item in leaders.values()}) == 3 and leaders

    def get_epochs():
        """Each start of a chain's leader changes it."""
        statuses = (indexer.wait_for_status(bool, "a status", chain=chain.chain) for chain in chains)
        return {status["chain"]: status["branch_epoch"] for status in statuses}

    def has_restarted_only_the_changed_chain():
        """An overloaded machine may also move a chain, which gives it a new term."""
        restarted = {name for name, epoch in get_epochs().items() if epoch != epochs[name]}
        moved = {name for name, leader in get_leaders().items() if leader != leaders[name]}
        return restarted - moved <= {chains[0].chain} <= restarted

    settings = {"chain.block_time": 1, "chain.reorg_interval": 0, "provider.shared_account": True}
    simulator = testbed.start_simulator("six-chains", settings, scale=0.002)
    endpoint = r'{ url = \1, account = "shared", max_requests_per_second = 600 }'
    config, chains = re.sub(r'("http[^"]+")', endpoint, simulator.config_path.read_text()), simulator.chains
    indexer = testbed.start_cluster(testbed.write_config(config))
    for chain in chains:
        indexer.wait_for_head(chain=chain.chain)
    leaders, epochs = wait_until(get_spread_leaders, "a leader on each node", 60), get_epochs()

    apply_config(
        testbed, indexer, config.replace("chain_id =", "finality_depth = 90\nchain_id =", 1), "--wait"
    )
    wait_until(has_restarted_only_the_changed_chain, "the restart of one chain", 60)
    assert sum(leader != leaders[name] for name, leader in get_leaders().items()) < 5

    indexer.signal_processes("coordinator", "node2", signal.SIGSTOP)
    wait_until(
        lambda: {item["node"] for item in get_leaders().values()} == {"node0", "node1"}, "the failover", 60
    )
    indexer.signal_processes("coordinator", "node2", signal.SIGCONT)
    for chain in chains:
        chain.run_action("mine", blocks=3)
        assert_matches_ground_truth(indexer, chain)
