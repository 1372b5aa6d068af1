"""Following the head through several endpoints."""

import time

from chainfill.testbed.verification import verify_ranges
from tests.harness.scripted_chain import RpcError, build_address, build_log

CONTRACT = build_address("contract")


def test_endpoint_that_is_always_ahead_but_serves_no_logs_does_not_stall_the_head(testbed):
    # Finality stays at block 0, so the workers never take blocks over from the follower.
    ahead, behind = (testbed.start_scripted_chain(head_block=100, finality_depth=10**6) for _ in range(2))
    config = behind.format_config("main").replace(behind.url, f'{ahead.url}", "{behind.url}')
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(100)

    def refuse_call(_parameter):
        raise RpcError("monthly capacity limit exceeded")

    ahead._eth_getlogs = ahead._eth_getblockreceipts = refuse_call
    behind.add_log(101, build_log(CONTRACT, "Ping()"))
    ahead.head_block = 110
    indexer.wait_for_status(lambda status: status["head_block"] == 110, "the higher head")

    def mine_block(status):
        ahead.head_block, behind.head_block = behind.head_block + 11, behind.head_block + 1
        time.sleep(0.2)
        return status["watermark"] > 101

    indexer.wait_for_status(mine_block, "the next blocks", timeout=30)
    events = indexer.api.list_events(to_block=101, timeout=10)
    assert [event["block_number"] for event in events] == [101]


def test_overlapping_polls_that_finish_out_of_order_keep_one_branch(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0.25, "chain.event_count": 20_000})
    chain = simulator.chain
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    chain.post("provider", latency_ms=400, tail_latency_ms=700, tail_share=0.3)
    for action, fields in [("reorg", {"depth": 9}), ("restore", {}), ("reorg", {"depth": 12, "length": 4})]:
        indexer.wait_for_watermark(chain.run_action(action, **fields)["head_block"] + 12)
    watermark = indexer.wait_for_paused_head(chain)["watermark"]
    assert verify_ranges([indexer.api], [chain], [(0, watermark)], 1) == chain.get("truth")["event_count"]
