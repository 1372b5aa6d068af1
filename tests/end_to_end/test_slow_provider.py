"""Reads of the head behind a provider that is slow, but healthy."""

import time

import pytest

LATENCY_MS = 2_500
READ_SECONDS = 15


class RefusedReadsError(AssertionError):
    """Reads with `to_block=latest` were refused."""


@pytest.mark.xfail(
    reason="A poll and its indexing take two to four round trips, and a head is readable for only 4 s",
    raises=RefusedReadsError,
    strict=False,
)
def test_latest_is_readable_behind_a_slow_provider(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 2, "chain.reorg_interval": 0})
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()

    simulator.chain.post("provider", latency_ms=LATENCY_MS)

    deadline = time.monotonic() + READ_SECONDS
    while time.monotonic() < deadline:
        if indexer.api.get_if_available("events", order="desc", limit=1, to_block="latest") is None:
            raise RefusedReadsError(f"to_block=latest was refused at a latency of {LATENCY_MS} ms")
        time.sleep(0.1)
