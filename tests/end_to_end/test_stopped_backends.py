"""Endpoints, and backends behind one URL, that have stopped on an abandoned branch."""

import itertools
import re
import time

import pytest

from chainfill.coordinator.record_checks.network_guard import SAMPLE_COUNT
from chainfill.testbed.waiting import wait_until
from tests.harness.balanced_chain import (
    LoadBalancer,
    UntimedChain,
    build_forked_history,
    copy_chain,
    get_header_number,
    mine_until_confirmed,
    route_old_headers,
)
from tests.harness.irregular_chain import (
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import RpcError


def get_status(indexer, name):
    return indexer.wait_for_status(bool, "a status", 30, name)


def wait_for_stall_or_block(indexer, name, block_number):
    return indexer.wait_for_status(
        lambda status: "block" in (status["stall_reason"] or "") or status["watermark"] >= block_number,
        f"a stall or block {block_number}",
        40,
        name,
    )


@pytest.mark.parametrize(
    "backends",
    [
        [(3_000, False), (3_000, True), (3_010, True), (3_100, False)],
        [(3_100, True), (3_290, True)],
    ],
    ids=["linked_or_anchored", "long_fork_and_split_batches"],
)
def test_abandoned_tip_is_not_finalized_after_a_downtime(testbed, backends):
    cases = {
        f"head_{head_block}_split_{splits_batches}".lower(): (head_block, splits_batches)
        for head_block, splits_batches in backends
    }
    chains = {name: IrregularChain() for name in cases}
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
    indexer.stop()
    balancers = {}
    for name, chain in chains.items():
        chain.mine_through(cases[name][0])
        stopped = copy_chain(chain)
        chain.replace_branch(2_990, 3_300)
        balancers[name] = route_old_headers(chain, stopped, cases[name][1])
    indexer.start()
    for name, chain in chains.items():
        wait_for_stall_or_block(indexer, name, 3_280)
        assert set(list_event_keys(indexer, name, "finalized")) <= set(chain.list_event_keys())
        balancers[name].remove_stopped_backend()
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)


def test_backend_on_an_abandoned_branch_causes_no_rollback_in_this_term_or_the_next(testbed):
    heads = {"unfinalized": 3_005, "finalized": 3_060}
    chains = {name: IrregularChain() for name in [*heads, "unseen"]}
    indexer = start_irregular_indexer(testbed, chains)
    stopped, rollback_counts = {}, {}
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        stopped[name] = copy_chain(chain)
        chain.replace_branch(2_995, 3_001)
        assert_follows_chain(indexer, name, chain)
        chain.mine_through(heads.get(name, 3_060))
        assert_follows_chain(indexer, name, chain)
        rollback_counts[name] = indexer.get_clients(name)[0].count_rollbacks()
    indexer.wait_for_status(lambda status: status["finalized_block"] == 3_040, "finality", 30, "unseen")
    stopped["unseen"].replace_branch(2_990, 3_000)

    for has_restart in False, True:
        if has_restart:
            indexer.stop()
        balancers = [LoadBalancer(chain, stopped[name], lambda _: True) for name, chain in chains.items()]
        if has_restart:
            indexer.start()
        for balancer in balancers:
            wait_until(
                lambda balancer=balancer: balancer.count_polls() >= 8 + SAMPLE_COUNT,
                "polls of the backend",
                40,
            )
            balancer.remove_stopped_backend()
        for name, chain in chains.items():
            chain.mine_through(chain.head_block + 1)
            assert_follows_chain(indexer, name, chain)
            assert indexer.get_clients(name)[0].count_rollbacks() == rollback_counts[name]


def test_new_leader_does_not_follow_an_endpoint_that_has_never_advanced(testbed):
    forks = {"lower": (2_990, 2_995), "higher": (2_990, 3_005), "finalized": (2_950, 3_005)}
    chains = {name: [IrregularChain(), IrregularChain()] for name in forks}
    indexer = start_irregular_indexer(testbed, chains)
    for name, (healthy, _) in chains.items():
        assert_follows_chain(indexer, name, healthy)
    indexer.stop()

    def refuse_call(*_):
        raise RpcError("internal error")

    balancers = []
    for name, (healthy, stuck) in chains.items():
        healthy._eth_getblockbynumber = refuse_call
        stuck.replace_branch(*forks[name])
        balancers.append(LoadBalancer(stuck, stuck, lambda _: True))
    indexer.start()
    for balancer in balancers:
        wait_until(
            lambda balancer=balancer: balancer.count_polls() >= 8 + SAMPLE_COUNT, "polls of the endpoint", 40
        )
    for name, (healthy, _) in chains.items():
        get_status(indexer, name)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0
        del healthy._eth_getblockbynumber
        healthy.mine_through(3_010)
    mine_until_confirmed(indexer, {name: healthy for name, (healthy, _) in chains.items()})
    for name, (healthy, _) in chains.items():
        assert_follows_chain(indexer, name, healthy)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0


@pytest.mark.parametrize("ancestor_block", [2_900, 2_468])
def test_workers_do_not_save_the_logs_of_a_backend_on_the_abandoned_branch(testbed, ancestor_block):
    """Only the blocks through 2,910 have logs. The first backfill has verified the old ones.

    A fork at the checkpoint 2,468 would stall the follower in its first step,
    unless that hands the finalized blocks to the workers.
    """
    chains = {name: IrregularChain(head_block=2_910, log_interval=1) for name in ("logs", "headers")}
    for chain in chains.values():
        chain.head_block = 3_000
    indexer = start_irregular_indexer(testbed, chains)
    balancers, first_epochs = {}, {}
    for name, chain in chains.items():
        first_epochs[name] = assert_follows_chain(indexer, name, chain)["branch_epoch"]
        stopped = copy_chain(chain)
        stopped.head_block = 3_200

        def is_routed(request, name=name):
            # With "headers", the backend also confirms its own logs after the rollback.
            is_own_block = name == "headers" and get_header_number(request) == 2_910
            return request["method"] == "eth_getLogs" or is_own_block

        with chain._lock:
            chain.replace_branch(ancestor_block, 2_910)
            chain.head_block = 3_200
            balancers[name] = LoadBalancer(chain, stopped, is_routed, splits_batches=name == "logs")
    for name in chains:

        def is_decided(status, name=name):
            is_rejected = re.search(rf"Chain {name}\S* fetches blocks again", indexer.log_path.read_text())
            return status["branch_epoch"] > first_epochs[name] and (
                is_rejected or status["watermark"] > 2_910
            )

        indexer.wait_for_status(is_decided, "a record or its rejection", 60, name)
        balancers[name].remove_stopped_backend()
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)


def test_chain_starts_although_only_the_latest_tag_reaches_the_newest_blocks(testbed):
    chain, start_time = IrregularChain(), time.monotonic()
    answer = chain.answer

    def answer_with_lag(request):
        """Blocks take 0.25 s, and appear by number 1 s later."""
        head_block = 3_000 + int(4 * (time.monotonic() - start_time))
        with chain._lock:
            chain.head_block = head_block + 4 * (request.get("params", [])[:1] == ["latest"])
            return answer(request)

    chain.answer = answer_with_lag
    start_irregular_indexer(testbed, {"main": chain}).wait_for_watermark(2_980, timeout=30)


def test_timestamps_are_not_those_of_a_stopped_backend(testbed):
    chains = {}
    for splits_batches in False, True:
        chain = chains[f"split_{splits_batches}".lower()] = UntimedChain(head_block=1_000)
        stopped, counter = copy_chain(chain), itertools.count()
        chain.replace_branch(900, 3_000)

        def is_routed(request, counter=counter):
            return 900 < (get_header_number(request) or 0) <= 1_000 and next(counter) < 4

        LoadBalancer(chain, stopped, is_routed, splits_batches)
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        indexer.wait_for_watermark(3_000, chain=name)
        events = indexer.get_clients(name)[0].list_events(from_block=901, to_block=1_000, timeout=20)
        expected = [chain.get_timestamp(number) for number in range(903, 1_001, 7)]
        assert [event["block_timestamp"] for event in events] == expected


@pytest.mark.parametrize("fork_length", [20, 300])
def test_backfill_saves_no_event_of_a_stopped_backend_behind_split_batches(testbed, fork_length):
    """The backend answers a fifth of the polls, and every range and header that it can."""
    counter = itertools.count()
    chain, balancer = build_forked_history(lambda: next(counter) % 5 == 4, fork_length)
    indexer = start_irregular_indexer(testbed, {"main": chain})

    def is_decided(status):
        return "fetches blocks again" in indexer.log_path.read_text() or (status["watermark"] or 0) >= 1_000

    indexer.wait_for_status(is_decided, "a record or its rejection", 60)
    balancer.remove_stopped_backend()
    assert_follows_chain(indexer, "main", chain)
