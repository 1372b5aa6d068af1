"""A reorg below finality removes the known log with which the workers check empty responses."""

from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer


def test_reorg_that_removes_the_only_log_is_followed(testbed):
    chain = IrregularChain(log_interval=2_975)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert assert_follows_chain(indexer, "main", chain)["event_count"] == 1
    chain.replace_branch(2_960, 50_000, _log_interval=10**6)
    assert assert_follows_chain(indexer, "main", chain)["event_count"] == 0
