"""Queries that wait for timestamps keep the leader within the documented memory limit."""

from concurrent.futures import ThreadPoolExecutor

from chainfill.testbed.resources import ResourceMonitor

MAX_PROCESS_BYTES = 512 << 20


def test_concurrent_pages_ahead_of_the_frontier_do_not_exhaust_the_leaders_memory(testbed):
    settings = {"chain.block_count": 200_000, "chain.event_count": 200_000, "chain.block_time": 0}
    settings |= {"chain.density_ratio": 1, "provider.requests_per_second": 200}
    simulator = testbed.start_simulator("small,irregular-timestamps,timestamps-zero", settings)
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_paused_head(simulator.chain)

    def request_page(first_block):
        return indexer.api.get_if_available("events", from_block=first_block, limit=5000, timeout=2)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(request_page, range(20_000, 180_000, 5_000)))

    [event] = indexer.api.get("events", from_block=190_000, limit=1, timeout=60)["events"]
    expected = simulator.chain.list_events(from_block=190_000, to_block=event["block_number"])[0]
    assert event["block_timestamp"] == expected["block_timestamp"]
    monitor = ResourceMonitor(indexer)
    monitor.sample()
    assert monitor.get_usage()["coordinator"].peak_process_bytes < MAX_PROCESS_BYTES
