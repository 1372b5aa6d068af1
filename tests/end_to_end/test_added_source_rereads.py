"""The backfill of an added source does not download the saved events of other sources."""

from tests.harness.scripted_chain import RpcError, ScriptedChain, build_address, build_log

OLD_ADDRESS, NEW_ADDRESS = build_address("old"), build_address("new")
HEAD_BLOCK = 20_000
MAX_RANGE = 100


class CappedChain(ScriptedChain):
    old_log_count = 0
    """The logs of `OLD_ADDRESS` that `eth_getLogs` has served."""

    def _eth_getlogs(self, log_filter):
        first_block, last_block = (int(log_filter.get(key, "0x0"), 16) for key in ("fromBlock", "toBlock"))
        if last_block - first_block >= MAX_RANGE:
            raise RpcError(f"block range exceeds limit of {MAX_RANGE}")
        logs = super()._eth_getlogs(log_filter)
        self.old_log_count += sum(log["address"] == OLD_ADDRESS for log in logs)
        return logs


def format_source(name, address):
    return f'[sources.{name}]\nevents = ["{name}()"]\nchains.main = {{ addresses = ["{address}"] }}\n'


def test_restart_that_adds_a_quiet_source_under_a_range_cap_rereads_only_samples(testbed):
    chain = CappedChain(head_block=HEAD_BLOCK, finality_depth=10)
    testbed.call_on_exit(chain.close)
    old_log, new_blocks = build_log(OLD_ADDRESS, "Old()"), range(7, HEAD_BLOCK, 700)
    for number in range(1, HEAD_BLOCK):
        chain.add_log(number, old_log)
    for number in new_blocks:
        chain.add_log(number, build_log(NEW_ADDRESS, "New()"))
    endpoint = f'{{ url = "{chain.url}", max_requests_per_second = 1000 }}'
    config = chain.format_config("main").replace(f'"{chain.url}"', endpoint)
    config += format_source("Old", OLD_ADDRESS)
    indexer = testbed.start_indexer(testbed.write_config(config))
    saved_count = HEAD_BLOCK - 1
    indexer.wait_for_status(lambda status: status["event_count"] == saved_count, "the first backfill")
    indexer.stop()
    chain.old_log_count = 0

    testbed.write_config(config + format_source("New", NEW_ADDRESS))
    indexer.start().wait_for_status(
        lambda status: status["event_count"] == saved_count + len(new_blocks), "the added source"
    )

    events = indexer.api.list_events(source="New", to_block=HEAD_BLOCK, timeout=20)
    assert [event["block_number"] for event in events] == list(new_blocks)
    assert chain.old_log_count < saved_count / 3
