"""The only logs of a source lie in one large block, which all checks of its empty ranges request."""

from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.scripted_chain import build_address, build_log

CONTRACT = build_address("contract")
DENSE_BLOCK, LOG_COUNT = 50, 1_500


@mark_known_issue("journal/bug-large-blocks.md")
def test_large_block_is_requested_only_a_few_times(testbed):
    def get_logs(log_filter):
        log_counts.append(len(logs := original_get_logs(log_filter)))
        return logs

    chain, log_counts = testbed.start_scripted_chain(head_block=200, finality_depth=20), []
    for _ in range(LOG_COUNT):
        chain.add_log(DENSE_BLOCK, build_log(CONTRACT, "Ping()"))
    original_get_logs, chain._eth_getlogs = chain._eth_getlogs, get_logs
    config = chain.format_config("main")
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(200)

    assert len(indexer.api.list_events()) == LOG_COUNT
    check_expected(sum(log_counts) <= 10 * LOG_COUNT, f"{sum(log_counts)} logs were served")
