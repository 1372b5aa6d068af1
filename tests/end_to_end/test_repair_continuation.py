"""An automatic repair continues under a new leader."""

import time

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, intercept_log_requests, start_chain


def test_lost_segment_is_replaced_although_no_leader_lasts_for_a_whole_fetch(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    indexer.stop()
    for path in (indexer.data_directory / "objects").rglob("*.parquet"):
        path.unlink()
    kill_counts = []

    def kill_leader():
        time.sleep(2.5)  # The leader saves its progress once a second.
        kill_counts.append(len(indexer.signal_processes("coordinator")))

    intercept_log_requests(chain, 1_005, kill_leader)
    indexer.start()

    page = wait_until(
        lambda: indexer.api.get_if_available("events", from_block=1_000, to_block=1_010, timeout=0),
        "the replacement",
        timeout=90,
        interval=0.5,
    )

    assert len(page["events"]) == 2 and sum(kill_counts) >= 1
