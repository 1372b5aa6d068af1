"""During a backfill a healthy endpoint is polled far less often than a failing one."""

import time

from tests.harness.irregular_chain import CONTRACT, IrregularChain
from tests.harness.scripted_chain import RpcError

OBSERVATION_SECONDS = 15


def test_failing_endpoint_is_no_stall_of_the_head_between_the_polls_of_a_healthy_one(testbed):
    failing, healthy = IrregularChain(), IrregularChain()
    for chain in failing, healthy:
        testbed.call_on_exit(chain.close)
    get_logs = healthy._eth_getlogs

    def refuse_call(*_parameters):
        raise RpcError("internal error")

    def limit_range(log_filter):
        if int(log_filter.get("toBlock", "0x0"), 16) - int(log_filter.get("fromBlock", "0x0"), 16) >= 2:
            raise RpcError("block range exceeds limit of 2")
        return get_logs(log_filter)

    failing._eth_getblockbynumber, healthy._eth_getlogs = refuse_call, limit_range
    endpoints = f'"{failing.url}", {{ url = "{healthy.url}", max_requests_per_second = 20 }}'
    config = healthy.format_config("main").replace(f'"{healthy.url}"', endpoints)
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_status(lambda status: status["head_block"], "a head", 30)
    deadline, reasons = time.monotonic() + OBSERVATION_SECONDS, set()
    while time.monotonic() < deadline:
        reasons.add(indexer.api.get_status()["stall_reason"] or "")
        time.sleep(0.2)
    assert not [reason for reason in reasons if "cannot follow the head" in reason]
