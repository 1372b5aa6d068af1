"""A step of the head follower that cannot succeed does not hold up the next polls."""

import contextlib
import threading
import time

from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.rpc.client import ANCHOR_ATTEMPTS
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_stopped_backend_limits import check_latest_events
from tests.harness.balanced_chain import LoadBalancer, copy_chain, get_header_number
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer
from tests.harness.known_issues import check_expected, mark_known_issue

MAX_TAKEOVER_SECONDS = 17
"""Less than the two timeouts of a call, which take 21 s."""


def block_calls(testbed, chain, is_blocked):
    """Return an event that is set at the first call that `is_blocked`. Those hang until the test ends."""
    has_call, has_finished, answer = threading.Event(), threading.Event(), chain.answer
    testbed.call_on_exit(has_finished.set)

    def answer_or_hang(request):
        if is_blocked(request):
            has_call.set()
            has_finished.wait(120)
        return answer(request)

    chain.answer = answer_or_hang
    return has_call


def block_chain_id_calls(testbed, chain):
    return block_calls(testbed, chain, lambda request: request["method"] == "eth_chainId")


def test_endpoint_that_hangs_during_a_catch_up_leaves_it_to_the_other(testbed):
    hanging, healthy = chains = [IrregularChain(head_block=100, finality_depth=1_000) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    has_call = block_calls(testbed, hanging, lambda request: get_header_number(request) == 105)

    hanging.mine_through(800)
    assert has_call.wait(40)
    block_calls(testbed, hanging, lambda _: True)
    healthy.mine_through(800)

    indexer.wait_for_watermark(800, timeout=MAX_TAKEOVER_SECONDS)
    assert_follows_chain(indexer, "main", healthy)


@mark_known_issue("journal/undecidable-branches.md#a-first-poll-that-hangs")
def test_new_leader_does_not_wait_for_the_timeouts_of_a_hanging_endpoint(testbed):
    hanging, healthy = chains = [IrregularChain(head_block=100) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    indexer.stop()
    call_times = []
    has_call = block_calls(testbed, hanging, lambda _: not call_times.append(time.monotonic()))
    healthy.mine_through(105)

    indexer.start(wait=False)

    assert has_call.wait(40)

    def is_confirmed():
        healthy.mine_through(healthy.head_block + 1)
        with contextlib.suppress(OSError):
            return indexer.api.get_if_available("events", to_block=105, timeout=1)

    wait_until(is_confirmed, "a confirmation", 90)
    seconds = time.monotonic() - call_times[0]
    assert_follows_chain(indexer, "main", healthy)
    check_expected(seconds < 10, f"the first confirmation took {seconds:.0f} s")


def test_new_leader_confirms_no_stopped_endpoint_before_a_slow_one_has_answered(testbed):
    slow, _ = chains = [IrregularChain(head_block=100, log_interval=1) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", slow)
    indexer.stop()
    slow.replace_branch(97, 101)
    has_call = block_calls(testbed, slow, lambda _: True)

    indexer.start(wait=False)

    assert has_call.wait(40)
    time.sleep(MAX_REPORT_AGE_SECONDS + 3)
    check_latest_events(indexer, slow)


def test_slow_old_headers_do_not_stop_the_head_beside_an_endpoint_that_syncs_again(testbed):
    healthy, syncing = chains = [IrregularChain() for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    has_call = block_calls(testbed, healthy, lambda request: get_header_number(request) == 2_601)

    syncing.head_block = 2_601

    assert has_call.wait(40)
    for _ in range(3):
        healthy.mine_through(healthy.head_block + 1)
        indexer.wait_for_watermark(healthy.head_block, timeout=8)


def test_stopped_endpoint_confirms_nothing_while_the_poll_of_a_longer_reorg_hangs(testbed):
    prompt, _ = chains = [IrregularChain(head_block=100, log_interval=1) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", prompt)
    has_call = block_chain_id_calls(testbed, prompt)

    prompt.replace_branch(97, 104)

    assert has_call.wait(40)
    time.sleep(MAX_REPORT_AGE_SECONDS + 3)
    check_latest_events(indexer, prompt)


def test_hanging_chain_id_of_a_forked_endpoint_does_not_stop_the_polls_of_the_other(testbed):
    healthy, hanging = chains = [IrregularChain(head_block=100, log_interval=1) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    block_chain_id_calls(testbed, hanging)
    hanging.replace_branch(50, 200)

    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        for chain in chains:
            chain.mine_through(chain.head_block + 1)
        assert indexer.api.get_if_available("events", to_block=healthy.head_block, timeout=7) is not None
        time.sleep(0.5)


def test_head_that_a_shorter_reorg_has_removed_is_not_requested_again_and_again(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    longer, head_requests = copy_chain(chain), []
    longer.mine_through(400)

    def is_routed(request):
        """The reorg happens at the first call that has the longer head as its anchor."""
        if request.get("params", [])[:1] == [hex(longer.head_block)]:
            head_requests.append(request)
        return not head_requests

    LoadBalancer(chain, longer, is_routed, splits_batches=True)
    chain.replace_branch(100, 101)

    wait_until(lambda: head_requests, "an anchored call", 40)
    assert_follows_chain(indexer, "main", chain)
    assert len(head_requests) < 6 * ANCHOR_ATTEMPTS
