"""F2: 180,000 children behind a 256 KB request cap, and one chunk stalled for a minute."""

import time

import pytest

from chainfill.testbed.resources import ResourceMonitor
from chainfill.testbed.waiting import wait_until
from tests.harness.ground_truth import assert_matches_ground_truth

STALLED_BLOCK = 100_000
STALL_SECONDS = 60
WARM_UP_SHARE = 0.25
"""The workers' buffers fill during the first events. Memory is compared from then on."""
MAX_MEMORY_GROWTH_BYTES = 400 << 20
"""For the whole cluster. The rows that are fetched meanwhile take more than 1 GiB uncompressed."""
MAX_OVERSIZED_REQUEST_COUNT = 50


class MemoryGrowthError(AssertionError):
    pass


class RequestOverflowError(AssertionError):
    pass


def check_request_sizes(counters):
    oversized_count = counters["refusals_by_reason"].get("body", 0)
    if oversized_count > MAX_OVERSIZED_REQUEST_COUNT:
        raise RequestOverflowError(f"{oversized_count} requests were over the body cap")


def run_scenario(testbed, profile, planted_bug=None):
    stall = {"first_block": STALLED_BLOCK, "last_block": STALLED_BLOCK, "seconds": 600, "target": "events"}
    # The rate limit spreads the read-ahead over the stall, however fast the machine is.
    settings = {"provider.max_body_bytes": 256 << 10, "provider.requests_per_second": 40}
    simulator = testbed.start_simulator(profile, {**settings, "provider.stalls": [stall]})
    chain = simulator.chain
    truth = chain.get("truth")
    assert truth["child_count"] >= 180_000
    indexer = testbed.start_cluster(simulator.config_path, planted_bug)
    monitor = ResourceMonitor(indexer)
    stall_start = baseline_bytes = None

    def is_stall_over():
        nonlocal stall_start, baseline_bytes
        counters, status, total_bytes = chain.get("counters"), indexer.api.get_status(), monitor.sample()
        check_request_sizes(counters)
        assert (status["watermark"] or 0) < STALLED_BLOCK
        if counters["stalled_requests"] and stall_start is None:
            stall_start = time.monotonic()
        if counters["logs_served"] >= WARM_UP_SHARE * truth["event_count"]:
            baseline_bytes = baseline_bytes or total_bytes
            if total_bytes - baseline_bytes > MAX_MEMORY_GROWTH_BYTES:
                usage = monitor.get_usage()
                raise MemoryGrowthError(
                    f"memory grew from {baseline_bytes >> 20} to {total_bytes >> 20} MiB: {usage}"
                )
        has_read_ahead = status["saved_event_count"] >= 0.9 * truth["event_count"]
        return has_read_ahead and stall_start and time.monotonic() - stall_start >= STALL_SECONDS

    wait_until(
        is_stall_over, "90% of the events to be saved above the stalled chunk", timeout=300, interval=0.5
    )
    print(f"memory: {baseline_bytes >> 20} MiB after the warm-up, peak {monitor.peak_total_bytes >> 20} MiB")
    assert indexer.api.get_if_available("events", to_block=STALLED_BLOCK, timeout=0) is None

    chain.post("provider", stalls=[])

    assert_matches_ground_truth(indexer, chain)
    check_request_sizes(chain.get("counters"))


@pytest.mark.parametrize("profile", ["f2", "f2,address-required"])
def test_memory_stays_flat_and_the_result_is_exact(testbed, profile):
    """`address-required` rules out topic scans, so all 180,000 addresses have to be sent."""
    run_scenario(testbed, profile)


def test_memory_grows_when_read_ahead_stays_in_memory(testbed):
    with pytest.raises(MemoryGrowthError):
        run_scenario(testbed, "f2", planted_bug="keep_read_ahead_in_memory")


def test_requests_overflow_when_addresses_are_not_split(testbed):
    with pytest.raises(RequestOverflowError):
        run_scenario(testbed, "f2,address-required", planted_bug="remove_address_cap")


def test_blocks_above_a_hanging_first_request_are_saved(testbed):
    """The second task starts at block 50,000 and covers the rest of this sparse chain."""
    stall = {"first_block": 60_000, "last_block": 99_999, "seconds": 600, "target": "events"}
    settings = {"chain.block_count": 800_000, "chain.event_count": 5_000, "provider.stalls": [stall]}
    indexer = testbed.start_indexer(testbed.start_simulator("small", settings).config_path)

    def has_saved_upper_blocks(_):
        saved_ranges = indexer.api.get("activity")["saved_ranges"]
        return any(first <= 500_000 and last >= 790_000 for first, last in saved_ranges)

    status = indexer.wait_for_status(has_saved_upper_blocks, "the upper blocks to be saved")
    assert (status["watermark"] or 0) < stall["first_block"]
