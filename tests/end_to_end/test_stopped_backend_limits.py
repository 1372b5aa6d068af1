"""The README's known issues about a backend that has stopped on an abandoned branch."""

import itertools
import time

import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_chain_assumptions import WrongAnswerError, check_answer
from tests.harness.balanced_chain import LoadBalancer, build_forked_history, copy_chain
from tests.harness.irregular_chain import (
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)


class RefusalError(AssertionError):
    """The API has refused a read."""


def start_live_chain(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    return chain, indexer


def route_alternate_polls(chain, stopped):
    """Send every second poll to `stopped`, and each other request to the backend of the last poll."""
    poll_count = 0

    def is_routed(request):
        nonlocal poll_count
        poll_count += request.get("params", [])[:1] == ["latest"]
        return poll_count % 2 == 1

    return LoadBalancer(chain, stopped, is_routed)


def wait_for_polls(balancer, poll_count):
    wait_until(lambda: balancer.count_polls() >= poll_count, f"{poll_count} polls of the backend", 40)


def check_latest_events(indexer, chain, timeout=3):
    """A refusal is no wrong answer."""
    page = indexer.api.get_if_available("events", from_block=90, timeout=timeout) or {"events": []}
    keys = {(event["block_number"], event["block_hash"]) for event in page["events"]}
    check_answer(sorted(keys - set(chain.list_event_keys())), [])


@pytest.mark.xfail(strict=True, raises=WrongAnswerError, reason="It looks like a chain without new blocks")
def test_abandoned_branch_is_not_served_while_all_polls_reach_the_stopped_backend(testbed):
    chain, indexer = start_live_chain(testbed)
    balancer = LoadBalancer(chain, copy_chain(chain), lambda _: True)
    chain.replace_branch(95, 110)
    wait_for_polls(balancer, 8)
    check_latest_events(indexer, chain)


def test_longer_abandoned_branch_that_was_never_stored_is_not_served(testbed):
    chain, indexer = start_live_chain(testbed)
    stopped = copy_chain(chain)
    stopped.replace_branch(97, 105)
    balancer = route_alternate_polls(chain, stopped)
    wait_for_polls(balancer, 12)
    check_latest_events(indexer, chain)


@pytest.mark.xfail(strict=True, raises=WrongAnswerError, reason="No response shows the second branch")
def test_backfill_saves_no_event_of_a_stopped_backend_that_no_poll_reaches(testbed):
    chain, _ = build_forked_history(lambda: False)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    indexer.wait_for_watermark(2_980, timeout=60)
    check_answer(list_event_keys(indexer, "main", 2_980), chain.list_event_keys())


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="Nothing shows which backend has stopped")
def test_latest_is_served_beside_a_stopped_backend_before_the_next_block(testbed):
    chain, indexer = start_live_chain(testbed)
    stopped = copy_chain(chain)
    stopped.replace_branch(99, 100)
    counter = itertools.count()

    def is_routed(request):
        return request.get("params", [])[:1] == ["latest"] and next(counter) % 2 == 0

    wait_for_polls(LoadBalancer(chain, stopped, is_routed), 12)
    time.sleep(5)  # The last confirmation expires.
    if indexer.api.get_if_available("events", from_block=90, timeout=3) is None:
        raise RefusalError


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="The idle endpoint looks like a stopped one")
def test_idle_chain_stays_readable_beside_an_endpoint_with_another_history(testbed):
    chain, other = (IrregularChain(finalized_answer="invalid block tag") for _ in range(2))
    indexer = start_irregular_indexer(testbed, {"main": [chain, other]})
    assert_follows_chain(indexer, "main", chain)

    other.replace_branch(1_000, other.head_block + 1)

    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        if indexer.api.get_if_available("events", to_block=2_000, limit=1, timeout=0) is None:
            raise RefusalError("to_block=2000 was refused")
        other.mine_through(other.head_block + 1)
        time.sleep(0.5)
