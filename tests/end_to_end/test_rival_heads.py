"""One URL answers polls from two backends, of which one has stopped on an abandoned branch."""

import itertools
import time

import pytest

from chainfill.coordinator.record_checks.network_guard import SAMPLE_COUNT
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.testbed.waiting import wait_until
from tests.harness.balanced_chain import LoadBalancer, copy_chain, get_header_number
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer

OBSERVED_POLL_COUNT = SAMPLE_COUNT + 8
TIMEOUT_SECONDS = 60


def route_most_requests(chain, stopped):
    """Send five of six polls to `stopped`, and every other request that it can answer."""
    counter = itertools.count()

    def is_routed(request):
        if request.get("params", [])[:1] == ["latest"]:
            return next(counter) % 6 < 5
        return stopped.answer(request).get("result") is not None

    return LoadBalancer(chain, stopped, is_routed)


def assert_serves_no_abandoned_event(indexer, chains, balancers):
    deadline, abandoned = time.monotonic() + TIMEOUT_SECONDS, set()
    while min(balancer.count_polls() for balancer in balancers) < OBSERVED_POLL_COUNT:
        assert time.monotonic() < deadline, f"fewer than {OBSERVED_POLL_COUNT} polls"
        for name, chain in chains.items():
            page = indexer.get_clients(name)[0].get_if_available("events", from_block=90, timeout=0)
            keys = {(event["block_number"], event["block_hash"]) for event in page["events"]} if page else ()
            abandoned |= {(name, key[0]) for key in keys if key not in chain.list_event_keys()}
        time.sleep(0.05)
    assert not abandoned


def test_abandoned_branch_does_not_return_through_a_backend_that_has_more_of_it(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    stopped = copy_chain(chain)
    stopped.mine_through(103)
    chain.replace_branch(97, 101)
    assert_follows_chain(indexer, "main", chain)
    rollback_count = indexer.api.count_rollbacks()
    counter = itertools.count()

    def is_routed(request):
        """Only the reads of the tip, and the polls, reach the healthy backend."""
        is_shared = get_header_number(request) == 101 or request.get("params", [])[:1] == ["latest"]
        return not is_shared or next(counter) % 3 < 2

    balancer = LoadBalancer(chain, stopped, is_routed)

    assert_serves_no_abandoned_event(indexer, {"main": chain}, [balancer])
    balancer.remove_stopped_backend()
    chain.mine_through(102)
    assert_follows_chain(indexer, "main", chain)
    assert indexer.api.count_rollbacks() == rollback_count


def test_stopped_backend_does_not_confirm_the_old_tip_after_a_downtime(testbed):
    """Each case has the heads of the stopped and of the healthy backend."""
    cases = {"longer": (100, 110), "shorter": (100, 99), "both_grown": (103, 110), "overtaken": (103, 100)}
    chains = {name: IrregularChain(head_block=100, log_interval=1) for name in cases}
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
    indexer.stop()
    balancers = []
    for name, chain in chains.items():
        chain.mine_through(cases[name][0])
        stopped = copy_chain(chain)
        chain.replace_branch(95, cases[name][1])
        balancers.append(route_most_requests(chain, stopped))
    time.sleep(5)

    indexer.start()

    assert_serves_no_abandoned_event(indexer, chains, balancers)
    for balancer, (name, chain) in zip(balancers, chains.items(), strict=True):
        balancer.remove_stopped_backend()
        chain.mine_through(111)
        assert_follows_chain(indexer, name, chain)


def test_only_one_poll_samples_the_heads_after_a_restart_behind_a_slow_provider(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    indexer.stop()
    chain.mine_through(105)
    answer, polls, poll_counts = chain.answer, [], []

    def answer_slowly(request):
        if request.get("params", [])[:1] == ["latest"]:
            polls.append(request)
            time.sleep(0.8)
        elif request["method"] == "eth_getLogs":
            time.sleep(1)
            poll_counts.append(len(polls))
        return answer(request)

    chain.answer = answer_slowly
    indexer.start()
    assert_follows_chain(indexer, "main", chain)
    assert SAMPLE_COUNT < poll_counts[0] < 3 * SAMPLE_COUNT


@pytest.mark.parametrize("latency", [0, 0.3], ids=["serial_polls", "overlapping_polls"])
def test_growing_backend_confirms_no_abandoned_block_after_a_poll_has_shown_the_reorg(testbed, latency):
    chain = IrregularChain(head_block=100, log_interval=1)
    lagging, poll_counter = copy_chain(chain), itertools.count()

    def is_routed(request):
        """Only one of three calls for `latest`, and those for block 104, reach the leading backend."""
        time.sleep(latency)
        is_poll = request.get("params", [])[:1] == ["latest"]
        return next(poll_counter) % 3 > 0 if is_poll else get_header_number(request) != 104

    def wait_for_polls():
        poll_count = balancer.count_polls() + 6
        wait_until(lambda: balancer.count_polls() >= poll_count, f"{poll_count} polls", TIMEOUT_SECONDS)

    balancer = LoadBalancer(chain, lagging, is_routed)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    chain.replace_branch(100, 104)
    wait_until(lambda: 103 in map(get_header_number, balancer.routed_calls), "a poll of block 104")

    for head_block in (100, 101):
        lagging.mine_through(head_block)
        wait_for_polls()
        page = indexer.api.get_if_available("events", from_block=90, to_block="watermark", timeout=0)
        keys = {(event["block_number"], event["block_hash"]) for event in page["events"]} if page else set()
        assert keys <= set(chain.list_event_keys())
    balancer.remove_stopped_backend()
    assert_follows_chain(indexer, "main", chain)


def test_overlapping_polls_of_a_stopped_backend_do_not_hide_a_shorter_reorg(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    poll_counter, chain_id_requests = itertools.count(), []

    def is_routed(request):
        """Only a poll of the new branch needs the chain id, so the next poll is ready before it."""
        is_poll = request.get("params", [])[:1] == ["latest"]
        time.sleep(0.3 if is_poll else 0)
        if request["method"] == "eth_chainId":
            time.sleep(1)
            chain_id_requests.append(request)
        return is_poll and next(poll_counter) % 3 > 0

    balancer = LoadBalancer(chain, copy_chain(chain), is_routed)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    poll_count = balancer.count_polls() + 8
    wait_until(lambda: balancer.count_polls() >= poll_count, "a measured latency", TIMEOUT_SECONDS)
    chain_id_requests.clear()

    chain.replace_branch(96, 98)

    wait_until(lambda: chain_id_requests, "a poll of the new branch", TIMEOUT_SECONDS)
    time.sleep(MAX_REPORT_AGE_SECONDS + 1)
    page = indexer.api.get_if_available("events", from_block=90, timeout=0) or {"events": []}
    assert {(event["block_number"], event["block_hash"]) for event in page["events"]} <= set(
        chain.list_event_keys()
    )
