"""`blockHash` for recent finalized blocks in which a backfill has found no event."""

from chainfill.testbed.http import request_json
from chainfill.testbed.waiting import wait_until
from tests.harness.irregular_chain import (
    CONTRACT,
    IrregularChain,
    assert_follows_chain,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import build_log, compute_hash


def test_hash_of_a_recent_finalized_block_without_events_is_answered(testbed):
    chain = IrregularChain(skipped_blocks=frozenset({2_900, 2_901, 2_916}))
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert assert_follows_chain(indexer, "main", chain)["finalized_block"] == 2_980

    def get_logs(block_hash):
        topics = build_log(CONTRACT, "Ping()")["topics"]
        log_filter = {"address": CONTRACT, "topics": topics, "blockHash": block_hash}
        call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [log_filter]}
        return request_json(f"{indexer.api.chain_url}/rpc", body=call).get("result")

    wait_until(lambda: get_logs(chain.get_block_hash(2_725)) == [], "the lowest of 256 blocks", 20)
    for number in 2_979, 2_915, 2_899:
        assert get_logs(chain.get_block_hash(number)) == []
    assert [int(log["blockNumber"], 16) for log in get_logs(chain.get_block_hash(2_912))] == [2_912]
    assert get_logs(compute_hash("unknown")) is None

    abandoned_hash = chain.get_block_hash(2_979)
    chain.replace_branch(2_950, 3_010)
    assert_follows_chain(indexer, "main", chain)
    assert get_logs(abandoned_hash) is None
