"""Blocks are refused while nodes show different branches, and either may be the right one."""

import itertools
import time
from types import SimpleNamespace

import psutil
import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_stopped_backend_limits import check_latest_events
from tests.harness.balanced_chain import MAX_LAG_SECONDS, LoadBalancer, copy_chain
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.scripted_chain import CLIENT_PORT

UNSUPPORTED_TAG = "invalid block tag"


def wait_for_further_polls(balancer, poll_count):
    expected_count = balancer.count_polls() + poll_count
    wait_until(lambda: balancer.count_polls() >= expected_count, f"{poll_count} further polls", 40)


def is_readable(indexer, name, block_number):
    client = indexer.get_clients(name)[0]
    return client.get_if_available("events", to_block=block_number, limit=1, timeout=0) is not None


@pytest.mark.parametrize("level", ["fetched", "rechecked"])
def test_lagging_endpoint_gets_no_abandoned_block_served_after_a_shorter_reorg(testbed, level):
    """The timestamps follow from the block numbers. A second read waits for the lagging endpoint."""
    options = f'required_assurance = "{level}"'
    chains = [IrregularChain(head_block=100, log_interval=1, chain_options=options) for _ in range(2)]
    prompt, second = chains
    lagging = copy_chain(second)
    balancer = LoadBalancer(second, lagging, lambda _: True)
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", prompt)
    for chain in chains:
        chain.replace_branch(98, 99)
    if level == "fetched":
        assert_follows_chain(indexer, "main", prompt)
    else:
        indexer.wait_for_status(
            lambda status: "block 99 has no proof" in (status["stall_reason"] or ""), "the new block 99", 10
        )

    for head_block in (101, 102, 103):
        lagging.mine_through(head_block)
        wait_for_further_polls(balancer, 4)
        check_latest_events(indexer, prompt)

    balancer.remove_stopped_backend()
    assert_follows_chain(indexer, "main", prompt)


@mark_known_issue("journal/bug-reorg-skips-second-read.md")
def test_shorter_reorg_beside_a_lagging_endpoint_is_served_promptly_at_the_default_level(testbed):
    prompt, second = chains = [IrregularChain(head_block=100, log_interval=1) for _ in range(2)]
    LoadBalancer(second, copy_chain(second), lambda _: True)
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", prompt)

    for chain in chains:
        chain.replace_branch(98, 99)
    time.sleep(10)

    check_latest_events(indexer, prompt)
    check_expected(is_readable(indexer, "main", 99), "10 s after the reorg, block 99 is refused")


def test_reorg_that_only_a_worker_has_seen_disputes_the_branch_of_a_stopped_backend(testbed):
    """Workers request `latest` while the leader's calls fail."""
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    workers = [psutil.Process(entry["pid"]) for entry in indexer.list_processes("worker")]
    stopped, worker_polls = copy_chain(chain), []

    def is_leader_request(request):
        ports = {connection.laddr.port for worker in workers for connection in worker.net_connections("tcp")}
        if CLIENT_PORT.get() in ports and request.get("params", [])[:1] == ["latest"]:
            worker_polls.append(request)
        return CLIENT_PORT.get() not in ports

    def answer_leader(request):
        error = {"code": -32603, "message": "service unavailable"}
        return stopped.answer(request) if worker_polls else {"id": request["id"], "error": error}

    current = copy_chain(chain)
    current.replace_branch(94, 98)
    balancer = LoadBalancer(current, SimpleNamespace(answer=answer_leader), is_leader_request)
    wait_until(lambda: worker_polls, "a worker's request for latest", 40)

    read_time = time.monotonic() + 5  # The worker's head is a rival for only 10 s.
    wait_for_further_polls(balancer, 4)
    time.sleep(max(0, read_time - time.monotonic()))
    check_latest_events(indexer, current, timeout=0)
    balancer.remove_stopped_backend()
    assert_follows_chain(indexer, "main", current)


def test_stopped_node_keeps_no_replaced_finalized_block_readable(testbed):
    chains = {
        "tag": [IrregularChain(), IrregularChain()],
        "depth": [IrregularChain(finalized_answer=UNSUPPORTED_TAG) for _ in range(2)],
        "backend": [IrregularChain(finalized_answer=UNSUPPORTED_TAG)],
    }
    indexer = start_irregular_indexer(testbed, chains)
    for name, (chain, *_) in chains.items():
        assert_follows_chain(indexer, name, chain)
    indexer.wait_for_status(lambda status: (status["finalized_block"] or 0) > 2_700, "finality", 40, "tag")
    assert all(is_readable(indexer, name, 2_700) for name in chains)
    [gateway], counter = chains["backend"], itertools.count()

    def is_routed(request):
        return request.get("params", [])[:1] == ["latest"] and next(counter) % 2 == 0

    LoadBalancer(gateway, copy_chain(gateway), is_routed)

    for name, (chain, *_) in chains.items():
        chain.replace_branch(2_600 if name == "tag" else 1_000, 3_001)

    wait_until(lambda: not any(is_readable(indexer, name, 2_700) for name in chains), "the refusals", 20)
    for _ in range(20):
        assert not [name for name in chains if is_readable(indexer, name, 2_700)]
        time.sleep(0.2)
    assert is_readable(indexer, "tag", 2_000)


def test_head_among_the_backfilled_blocks_disputes_them_only_if_it_is_on_another_branch(testbed):
    chains = {name: [IrregularChain(), IrregularChain()] for name in ("reorg", "resync")}
    indexer = start_irregular_indexer(testbed, chains)
    balancers = {}
    for name, (chain, _) in chains.items():
        assert_follows_chain(indexer, name, chain)
        balancers[name] = LoadBalancer(chain, chain, lambda _: True)
    for balancer in balancers.values():
        wait_for_further_polls(balancer, 2)

    chains["resync"][0].head_block = 2_971
    chains["reorg"][0].replace_branch(2_960, 2_971)

    wait_until(lambda: not is_readable(indexer, "reorg", 2_961), "the refusal", 20)
    wait_for_further_polls(balancers["resync"], 6)
    assert not is_readable(indexer, "reorg", 2_961)
    assert is_readable(indexer, "reorg", 2_000)
    assert is_readable(indexer, "resync", 2_975)


def test_reorg_to_a_backfilled_block_during_a_restart_is_recognized_by_its_timestamp(testbed):
    chain = IrregularChain()
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    indexer.stop()
    get_timestamp = chain.get_timestamp
    chain.get_timestamp = lambda number: get_timestamp(number if number <= 2_960 else number + 100)
    chain.replace_branch(2_960, 2_971)

    indexer.start()

    wait_until(lambda: is_readable(indexer, "main", 2_000), "the blocks below the fork", 20)
    wait_until(lambda: not is_readable(indexer, "main", 2_961), "the refusal", 20)


def test_idle_chain_stays_readable_beside_an_endpoint_with_another_genesis_block(testbed):
    chain, other = (IrregularChain(finalized_answer=UNSUPPORTED_TAG) for _ in range(2))
    indexer = start_irregular_indexer(testbed, {"main": [chain, other]})
    assert_follows_chain(indexer, "main", chain)

    other.replace_branch(-1, other.head_block + 1)

    deadline = time.monotonic() + MAX_LAG_SECONDS + 6
    while time.monotonic() < deadline:
        assert is_readable(indexer, "main", 2_000)
        other.mine_through(other.head_block + 1)
        time.sleep(0.5)
