"""A URL that starts to serve another network."""

import itertools
import re

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from tests.harness.balanced_chain import copy_chain
from tests.harness.irregular_chain import (
    LOG_INTERVAL,
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)

# The last shared block, the head and the chain id.
OTHER_NETWORKS = {
    "other_id": (-1, 5_000, 999),
    "same_id": (-1, 5_000, 424242),
    "old_fork": (1_000, 5_000, 424242),
    "shorter": (1_000, 2_000, 424242),
    "unfinalized_fork": (2_995, 3_005, 999),
    "recent_fork": (2_970, 3_020, 999),
}


def start_other_network(testbed, name):
    ancestor_block, head_block, chain_id = OTHER_NETWORKS[name]
    other = IrregularChain(log_interval=5 if ancestor_block < 0 else LOG_INTERVAL)
    testbed.call_on_exit(other.close)
    other.replace_branch(ancestor_block, head_block, chain_id=chain_id)
    return other


def reroute_at_block(chain, other, block_number):
    """Switch `chain` to `other` once, when a range query includes `block_number`."""
    answer = chain.answer

    def answer_and_reroute(request):
        query = request["params"][0] if request["method"] == "eth_getLogs" else {}
        first_block, last_block = (int(query.get(key, "0x0"), 16) for key in ("fromBlock", "toBlock"))
        if "address" in query and first_block <= block_number <= last_block:
            chain.answer = answer
            chain.route_to(other)
            return other.answer(request)
        return answer(request)

    chain.answer = answer_and_reroute


def reroute_briefly(chain, other, block_number, call_count):
    """Let `other` answer `call_count` calls, from the query with which a task starts at `block_number`.

    The checks of the highest blocks get the right answers, as if they fell before and after the switch.
    """
    answer, rerouted_calls = chain.answer, []

    def answer_from_either(request):
        query = (request["params"] or ["latest"])[0]
        if request["method"] == "eth_getLogs" and "fromBlock" in query:
            first_block, last_block = int(query["fromBlock"], 16), int(query["toBlock"], 16)
            is_start = (
                block_number - 60 < first_block <= block_number < last_block - 50 and "address" in query
            )
        elif isinstance(query, str) and query.startswith("0x") and int(query, 16) < 2_400:
            is_start = False
        else:
            return answer(request)
        if (is_start or rerouted_calls) and len(rerouted_calls) < call_count:
            rerouted_calls.append(request)
            return other.answer(request)
        return answer(request)

    chain.answer = answer_from_either
    return rerouted_calls


def wait_for_network_stall(indexer, name):
    return indexer.wait_for_status(
        lambda status: "right network" in (status["stall_reason"] or ""), "a stall with advice", 60, name
    )


pytestmark = pytest.mark.xdist_group("wrong_network")


@pytest.fixture(scope="module")
def deployment(module_testbed):
    others = {name: start_other_network(module_testbed, name) for name in OTHER_NETWORKS}
    chains = {}
    for name in OTHER_NETWORKS:
        chains[f"live_{name}"] = IrregularChain()
        chains[f"pair_{name}"] = [IrregularChain(), IrregularChain()]
        chains[f"backfill_{name}"] = IrregularChain(chain_options="chunk_size = 100")
        reroute_at_block(chains[f"backfill_{name}"], others[name], 1_200)
    return start_irregular_indexer(module_testbed, chains), chains, others


def test_live_chain_keeps_its_events_and_resumes(deployment):
    indexer, chains, others = deployment
    routes = [(f"live_{name}", chains[f"live_{name}"], other) for name, other in others.items()]
    for name, chain, other in routes:
        assert_follows_chain(indexer, name, chain)
        chain.route_to(other)
    for name, chain, _ in routes:
        wait_for_network_stall(indexer, name)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0
        assert list_event_keys(indexer, name, "finalized") == chain.list_event_keys()[: 2_980 // 7]
        chain.mine_through(3_200)
        chain.route_to(chain)
    for name, chain, _ in routes:
        assert_follows_chain(indexer, name, chain)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0


@pytest.mark.parametrize("network", [name for name in OTHER_NETWORKS if name != "unfinalized_fork"])
def test_backfill_saves_nothing_of_the_other_network(deployment, network):
    indexer, name = deployment[0], f"backfill_{network}"
    chain = deployment[1][name]
    wait_for_network_stall(indexer, name)
    chain.route_to(chain)
    assert_follows_chain(indexer, name, chain)
    assert indexer.get_clients(name)[0].count_rollbacks() == 0


@pytest.mark.parametrize("network", OTHER_NETWORKS)
def test_other_endpoint_takes_over(deployment, network):
    indexer, name, other = deployment[0], f"pair_{network}", deployment[2][network]
    rerouted, healthy = deployment[1][name]
    assert_follows_chain(indexer, name, healthy)
    rerouted.route_to(other)
    for head_block in (3_007, 4_500, 4_508):
        other.mine_through(other.head_block + 1)
        healthy.mine_through(head_block)
        assert_follows_chain(indexer, name, healthy)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0


def test_backfill_saves_nothing_of_a_network_that_is_served_between_two_checks(testbed):
    chains, rerouted_calls = {}, {}
    # Other logs, the same logs with other hashes, and no logs.
    for log_interval, call_count in itertools.product((5, LOG_INTERVAL, 10_000), (1, 3, 12, 40)):
        other, name = IrregularChain(log_interval=log_interval), f"logs_{log_interval}_calls_{call_count}"
        testbed.call_on_exit(other.close)
        other.replace_branch(-1, 3_000)
        chains[name] = IrregularChain(chain_options="chunk_size = 200")
        rerouted_calls[name] = reroute_briefly(chains[name], other, 1_200, call_count)
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        assert rerouted_calls[name]


def test_restart_on_another_network_serves_the_stored_events(testbed):
    chains = {name: IrregularChain() for name in OTHER_NETWORKS}
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
    indexer.stop()
    for name, chain in chains.items():
        chain.route_to(start_other_network(testbed, name))
    indexer.start()
    for name, chain in chains.items():
        wait_for_network_stall(indexer, name)
        assert list_event_keys(indexer, name, "finalized") == chain.list_event_keys()[: 2_980 // 7]
        chain.mine_through(3_200)
        chain.route_to(chain)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0


def test_empty_store_follows_the_majority_of_the_endpoints_and_stalls_without_one(testbed):
    chains = {
        "majority": [start_other_network(testbed, "same_id"), IrregularChain(), IrregularChain()],
        "tie": [IrregularChain(), start_other_network(testbed, "old_fork")],
    }
    indexer = start_irregular_indexer(testbed, chains)
    assert_follows_chain(indexer, "majority", chains["majority"][1])
    assert wait_for_network_stall(indexer, "tie")["watermark"] is None
    chain, other = chains["tie"]
    other.route_to(chain)
    assert_follows_chain(indexer, "tie", chain)


def test_reorg_below_finality_is_followed_up_to_the_bound_and_beyond_it_once_accepted(testbed):
    chain = IrregularChain()
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    chain.replace_branch(2_980 - 512, 3_001)
    assert "finalized block 2980" in assert_follows_chain(indexer, "main", chain)["last_error"]

    chain.replace_branch(500, 3_002)
    status = indexer.wait_for_status(
        lambda status: "accept-reorg" in (status["stall_reason"] or ""), "a stall that names the command"
    )
    assert indexer.api.count_rollbacks() == 1
    arguments = re.search(r"`chainfill (accept-reorg .*?)`", status["stall_reason"])[1].split()
    result = CliRunner().invoke(app, [*arguments, "--data-dir", str(indexer.data_directory)])
    assert result.exit_code == 0
    assert_follows_chain(indexer, "main", chain)
    assert indexer.get_clients("main")[0].count_rollbacks() == 2


def test_no_block_is_saved_of_a_fork_with_another_chain_id_that_continues_the_tip(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    fork = copy_chain(chain)
    fork.chain_id += 1
    fork.mine_through(105)

    chain.route_to(fork)

    status = indexer.wait_for_status(
        lambda status: status["stall_reason"] or status["watermark"] > 100, "a stall or a new block"
    )
    assert status["watermark"] == 100
    chain.route_to(chain)
    chain.mine_through(101)
    assert_follows_chain(indexer, "main", chain)
