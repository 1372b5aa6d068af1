"""A reorg back to an abandoned branch that only one of two endpoints shows."""

import time

from chainfill.testbed.waiting import wait_until
from tests.harness.balanced_chain import MAX_LAG_SECONDS, copy_chain, mine_until_confirmed
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer
from tests.harness.known_issues import check_expected, mark_known_issue


def start_on_second_branch(testbed, nodes_by_chain):
    """Move all nodes to another block 100, and restart. Return the indexer and each node's first branch."""
    indexer = start_irregular_indexer(testbed, nodes_by_chain)
    for name, nodes in nodes_by_chain.items():
        assert_follows_chain(indexer, name, nodes[0])
    first_branches = {node: copy_chain(node) for nodes in nodes_by_chain.values() for node in nodes}
    for node in first_branches:
        node.replace_branch(99, 100)
    for name, nodes in nodes_by_chain.items():
        assert_follows_chain(indexer, name, nodes[1])
    indexer.stop()
    indexer.start()
    for name, nodes in nodes_by_chain.items():
        assert_follows_chain(indexer, name, nodes[1])
    return indexer, first_branches


def list_latest_hashes(indexer, name):
    """Return the block hash of each event from block 100 on, or None for a refusal."""
    page = indexer.get_clients(name)[0].get_if_available("events", from_block=100, timeout=0)
    return page and [event["block_hash"] for event in page["events"]]


def test_return_to_an_abandoned_branch_after_a_restart_is_followed_within_5_seconds(testbed):
    """For 8 s the second nodes answer alike. Only that of "trailing" then shows an omitted log."""
    nodes_by_chain = {
        name: [IrregularChain(log_interval=1, head_block=100, chain_options=options) for _ in range(2)]
        for name, options in (
            ("fetched", 'required_assurance = "fetched"'),
            ("stopped", ""),
            ("trailing", ""),
        )
    }
    indexer, first_branches = start_on_second_branch(testbed, nodes_by_chain)
    faulty, trailing = nodes_by_chain["trailing"]
    first_hash = first_branches[faulty].get_block_hash(100)
    first_branches[faulty].remove_logs(100)
    rollback_counts = {name: indexer.get_clients(name)[0].count_rollbacks() for name in nodes_by_chain}

    for prompt, _ in nodes_by_chain.values():
        prompt.route_to(first_branches[prompt])
    reorg_time = time.monotonic()
    time.sleep(5)

    assert list_latest_hashes(indexer, "fetched") == [first_hash]
    for name, count in rollback_counts.items():
        assert indexer.get_clients(name)[0].count_rollbacks() == count + 1
        assert list_latest_hashes(indexer, name) in (None, [first_hash])
    time.sleep(3)
    assert list_latest_hashes(indexer, "trailing") is None
    trailing.route_to(first_branches[trailing])

    def is_disputed():
        """No root decides between an omitted and a false log, so the block waits for the first node."""
        assert list_latest_hashes(indexer, "trailing") in (None, [first_hash])
        return "block 100 may be wrong" in (
            indexer.get_clients("trailing")[0].get_status()["stall_reason"] or ""
        )

    wait_until(is_disputed, "the dispute of block 100", 10)
    faulty.route_to(first_branches[trailing])
    for name, deadline in (
        ("trailing", time.monotonic() + 10),
        ("stopped", reorg_time + MAX_LAG_SECONDS + 5),
    ):
        while (hashes := list_latest_hashes(indexer, name)) is None and time.monotonic() < deadline:
            time.sleep(0.1)
        assert hashes == [first_hash], name


@mark_known_issue("journal/bug-reorg-skips-second-read.md")
def test_return_beside_a_stopped_endpoint_is_served_within_5_seconds_at_the_default_level(testbed):
    prompt, _ = nodes = [IrregularChain(log_interval=1, head_block=100) for _ in range(2)]
    indexer, first_branches = start_on_second_branch(testbed, {"main": nodes})

    prompt.route_to(first_branches[prompt])
    time.sleep(5)

    hashes = list_latest_hashes(indexer, "main")
    assert hashes in (None, [first_branches[prompt].get_block_hash(100)])
    check_expected(hashes, "5 s after the reorg, latest is refused")


def test_status_names_the_endpoint_that_contests_the_tip(testbed):
    healthy, forked = chains = [IrregularChain(log_interval=1, head_block=100) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    rollback_count = indexer.api.count_rollbacks()
    indexer.stop()
    forked.replace_branch(97, 99)

    status = indexer.start().wait_for_status(lambda status: status["state"] == "stalled", "a stall", 20)

    assert f"{forked.url.removeprefix('http://')} is on another branch" in status["stall_reason"]
    assert indexer.api.get_if_available("events", from_block=98, timeout=0) is None
    mine_until_confirmed(indexer, {"main": healthy})
    assert_follows_chain(indexer, "main", healthy)
    assert indexer.api.count_rollbacks() == rollback_count
    indexer.wait_for_status(lambda status: status["state"] == "live", "the end of the stall", 20)
