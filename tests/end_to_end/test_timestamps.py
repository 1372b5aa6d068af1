"""Logs without timestamps reach the head at once, and every response still has exact timestamps."""

import threading
from datetime import UTC, datetime

import pytest

from chainfill import api_requests
from chainfill.metastore.known_networks import GENESIS_HASHES
from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.simulator import enable_timestamp_rules
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_consumers import FIRST, Consumer, add_ping, format_source
from tests.end_to_end.test_repair import run_repair
from tests.harness.ground_truth import assert_matches_ground_truth
from tests.harness.scripted_chain import RpcError, build_log

AVALANCHE_CHAIN_ID = 43114
BASE_CHAIN_ID = 8453
START_TIME = 1_700_000_000
PING_TOPIC = build_log(FIRST, "Ping(address)")["topics"][0]


def list_times(events):
    return [(event["block_number"], event["log_index"], event["block_timestamp"]) for event in events]


def wait_for_frontier(indexer):
    return indexer.wait_for_status(
        lambda status: status["watermark"] and status["timestamp_frontier"] == status["watermark"],
        "all timestamps",
    )


def run_sql(indexer, query, **fields):
    return request_json(f"{indexer.api.url}/v1/sql", body={"query": query, **fields})["rows"]


def test_queries_get_exact_timestamps_far_ahead_of_the_frontier(testbed):
    settings = {"chain.block_count": 70_000, "chain.event_count": 80_000, "chain.block_time": 0}
    settings |= {"chain.density_ratio": 1, "provider.requests_per_second": 100}
    settings |= {"chain.chain_id": AVALANCHE_CHAIN_ID}
    simulator = testbed.start_simulator("small,irregular-timestamps,timestamps-zero", settings)
    chain, indexer = simulator.chain, testbed.start_indexer(enable_timestamp_rules(simulator.config_path))
    indexer.wait_for_paused_head(chain)
    api, expected = indexer.api, chain.list_events(from_block=40_000, to_block=66_000)

    def select_events(first_block, last_block):
        return [event for event in expected if first_block <= event["block_number"] <= last_block]

    page = api.get("events", to_block=66_000, order="desc", limit=30, timeout=60)
    assert list_times(page["events"]) == list_times(expected[:-31:-1])
    exported = api.stream_events(from_block=60_000, to_block=60_300, timeout=60)
    assert list_times(exported) == list_times(select_events(60_000, 60_300)) != []
    times = [event["block_timestamp"] for event in select_events(50_000, 50_200)]
    timed = api.list_events(from_time=times[0], to_time=times[-1], timeout=60)
    assert list_times(timed) == [item for item in list_times(expected) if times[0] <= item[2] <= times[-1]]
    [child] = api.get("children", from_block=45_000, to_block=66_000, limit=1, timeout=60)["children"]
    assert list_times([child])[0] in list_times(expected)
    short_page = wait_until(
        lambda: api.get_if_available("events", from_block=40_000, limit=9000, timeout=1), "a page"
    )
    assert 0 < len(short_page["events"]) < 9000
    next_page = api.get("events", from_block=40_000, cursor=short_page["next_cursor"], limit=5, timeout=60)
    events = short_page["events"] + next_page["events"]
    assert list_times(events) == list_times(expected[: len(events)])
    query = "SELECT block_number::INT, log_index::INT, epoch(block_timestamp)::INT FROM V2Pair_Sync"
    rows = run_sql(indexer, f"{query} WHERE block_number BETWEEN 55000 AND 55200", timeout=60)
    assert rows and set(map(tuple, rows)) <= set(list_times(expected))
    first_time, last_time = (
        select_events(block, block + 50)[0]["block_timestamp"] for block in (63_000, 63_100)
    )
    bounds = " AND ".join(
        f"'{datetime.fromtimestamp(value, UTC):%F %T}'" for value in (first_time, last_time)
    )
    rows = run_sql(indexer, f"{query} WHERE block_timestamp BETWEEN {bounds}", timeout=60)
    all_rows = run_sql(indexer, f"{query} WHERE block_number BETWEEN 62950 AND 63200", timeout=60)
    assert rows == [row for row in all_rows if first_time <= row[2] <= last_time] != []
    assert int(run_sql(indexer, "SELECT count(*) FROM V2Pair_Sync")[0][0]) > 1000
    with pytest.raises(HttpError, match="incomplete_range"):
        run_sql(indexer, "SELECT max(block_timestamp) FROM V2Pair_Sync", to_block="finalized", timeout=0)
    assert (api.get_status()["timestamp_frontier"] or 0) < 40_000

    chain.post("provider", requests_per_second=None)
    indexer.kill()
    wait_for_frontier(indexer.start())
    assert_matches_ground_truth(indexer, chain)
    block_count = len({event["block_number"] for event in indexer.api.stream_events()})
    assert chain.get("counters")["calls_by_method"]["eth_getBlockByNumber"] < 1.2 * block_count

    indexer.stop()
    paths = list((indexer.data_directory / "objects").rglob("*.timestamps"))
    assert paths
    for path in paths:
        path.unlink()
    indexer.start()
    page = wait_until(lambda: indexer.api.get_if_available("events", from_block=40_000, limit=9), "a page")
    assert list_times(page["events"]) == list_times(expected[: len(page["events"])])


@pytest.mark.parametrize(
    ("profile", "chain_id", "max_header_share"),
    [
        ("fixed-timestamps", BASE_CHAIN_ID, 0.01),
        ("slot-timestamps", 1, 0.1),
        ("irregular-timestamps", 1, 0.5),
    ],
)
def test_protocol_rule_saves_headers_or_is_dropped(testbed, profile, chain_id, max_header_share):
    settings = {"chain.block_count": 100_000, "chain.event_count": 20_000, "chain.block_time": 0}
    simulator = testbed.start_simulator(
        f"small,{profile},timestamps-absent", settings | {"chain.chain_id": chain_id}
    )
    indexer = testbed.start_indexer(enable_timestamp_rules(simulator.config_path))
    indexer.wait_for_paused_head(simulator.chain)

    wait_for_frontier(indexer)

    header_count = simulator.chain.get("counters")["calls_by_method"]["eth_getBlockByNumber"]
    assert header_count < max_header_share * settings["chain.block_count"]
    assert_matches_ground_truth(indexer, simulator.chain)


def start_listed_chain(testbed, head_block, chain_id, has_genesis):
    """With `has_genesis`, block 0 is that of the public network with `chain_id`."""
    chain = testbed.start_scripted_chain(head_block=head_block, finality_depth=10, chain_id=chain_id)
    if has_genesis and chain_id in GENESIS_HASHES:
        chain._recorded_hashes[0] = f"0x{GENESIS_HASHES[chain_id]}"
    return chain


def start_untimed_chain(
    testbed, get_timestamp, chain_id=424242, has_genesis=True, has_rules=False, log_interval=10
):
    chain = start_listed_chain(testbed, 3000, chain_id, has_genesis)
    chain.get_timestamp = get_timestamp
    for block_number in range(10, 3000, log_interval):
        del add_ping(chain, block_number)["blockTimestamp"]
    config_path = testbed.write_config(chain.format_config("main") + format_source())
    indexer = testbed.start_indexer(enable_timestamp_rules(config_path) if has_rules else config_path)
    indexer.wait_for_watermark(3000)
    wait_for_frontier(indexer)
    return chain, indexer


def assert_exact_timestamps(indexer, chain):
    events = indexer.api.list_events(to_block=2990, timeout=60)
    assert events and all(
        event["block_timestamp"] == chain.get_timestamp(event["block_number"]) for event in events
    )


@pytest.mark.parametrize("has_rules", [False, True])
def test_repair_replaces_wrong_derived_timestamps_and_tells_consumers(testbed, has_rules):
    chain, indexer = start_untimed_chain(
        testbed, lambda number: START_TIME + 2 * number, BASE_CHAIN_ID, has_rules=has_rules
    )
    consumer = Consumer(indexer)
    chain.get_timestamp = lambda number: START_TIME + 2 * number + (number == 1500)

    assert run_repair(indexer, "main", 1490, 1510).returncode == 0

    assert {reason for reason, _ in consumer.poll_events()} == {"repair"}
    assert_exact_timestamps(indexer, chain)


def test_repair_finds_each_wrong_timestamp_of_a_wide_range(testbed):
    changed_blocks = set()
    chain, indexer = start_untimed_chain(
        testbed, lambda number: START_TIME + 2 * number + (number in changed_blocks), log_interval=2
    )
    for block_number in (600, 1500, 2400):
        changed_blocks.add(block_number)
        assert run_repair(indexer, "main", 0, 2900).returncode == 0
        assert_exact_timestamps(indexer, chain)


def test_expired_request_of_a_query_keeps_the_headers_that_have_arrived(testbed):
    """No batch with block 120 finishes, as none does under a low rate limit."""
    chain = testbed.start_scripted_chain(head_block=3_000, finality_depth=10)
    for block_number in (100, 110, 120):
        del add_ping(chain, block_number)["blockTimestamp"]

    def get_timestamp(number):
        if number == 120:
            raise RpcError("temporarily unavailable")
        return START_TIME + number

    chain.get_timestamp = get_timestamp
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + format_source()))
    indexer.wait_for_watermark(3_000)

    page = wait_until(lambda: indexer.api.get_if_available("events", to_block=200, timeout=1), "a page", 25)
    assert [event["block_timestamp"] - START_TIME for event in page["events"]] == [100, 110]


def test_decreasing_timestamps_and_a_reorg_below_finality(testbed):
    chain, indexer = start_untimed_chain(testbed, lambda number: START_TIME + number * 37 % 1000)
    events = indexer.api.list_events(to_block=2900)
    expected = [event for event in events if 300 <= event["block_timestamp"] - START_TIME <= 400]
    assert (
        indexer.api.list_events(to_block=2900, from_time=START_TIME + 300, to_time=START_TIME + 400)
        == expected
    )
    assert len(expected) > 20

    first_epoch = indexer.api.get_status()["branch_epoch"]
    chain.get_timestamp = lambda number: START_TIME + number * 37 % 1000 + (number > 2905)
    with chain._lock:
        chain.reorganize(2905)
        del add_ping(chain, 2910)["blockTimestamp"]
    indexer.wait_for_status(
        lambda status: status["branch_epoch"] > first_epoch and status["watermark"] == 3000, "the new branch"
    )

    assert_exact_timestamps(indexer, chain)


def start_chain_with_unavailable_header(testbed, unavailable_blocks):
    """Block 40,011 has the timestamp of block 20. Headers fail while they are in `unavailable_blocks`."""

    def get_timestamp(number):
        if number in unavailable_blocks:
            raise RpcError("temporarily unavailable")
        return START_TIME + (20 if number == 40_011 else number)

    chain = testbed.start_scripted_chain(head_block=50_000, finality_depth=10)
    for block_number in (10, 20, 30, 1000, 40_011):
        del add_ping(chain, block_number)["blockTimestamp"]
    chain.get_timestamp = get_timestamp
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + format_source()))
    indexer.wait_for_status(lambda status: (status["timestamp_frontier"] or 0) > 1000, "the first page")
    indexer.wait_for_watermark(50_000)
    return indexer


def test_time_filter_does_not_assume_ordered_timestamps_on_an_unknown_chain(testbed):
    unavailable_blocks = {40_011}
    api = start_chain_with_unavailable_header(testbed, unavailable_blocks).api

    def list_blocks(**parameters):
        events = api.list_events(from_time=START_TIME + 15, to_time=START_TIME + 25, **parameters)
        return [event["block_number"] for event in events]

    assert list_blocks(to_block=40_000) == [20]
    with pytest.raises(HttpError, match="incomplete_range"):
        list_blocks(to_block=45_000)
    unavailable_blocks.clear()
    assert list_blocks(to_block=45_000, timeout=60) == [20, 40_011]


def test_eth_get_logs_is_refused_until_it_has_every_timestamp(testbed):
    unavailable_blocks = {40_011}
    api = start_chain_with_unavailable_header(testbed, unavailable_blocks).api
    log_filter = {"address": FIRST, "topics": [PING_TOPIC], "fromBlock": hex(1000), "toBlock": hex(45_000)}
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [log_filter]}

    assert request_json(f"{api.chain_url}/rpc", body=call)["error"]["data"]["code"] == "incomplete_range"
    unavailable_blocks.clear()
    logs = wait_until(lambda: request_json(f"{api.chain_url}/rpc", body=call).get("result"), "the logs", 120)
    assert [int(log["blockTimestamp"], 16) - START_TIME for log in logs] == [1000, 20]


def test_commands_wait_for_timestamps_beyond_the_request_timeout(testbed):
    unavailable_blocks = {40_011}
    api = start_chain_with_unavailable_header(testbed, unavailable_blocks).api
    threading.Timer(1, unavailable_blocks.clear).start()

    path = "/v1/chains/main/events?from_block=2000&to_block=45000&timeout=0.3"
    events = api_requests.request_json(api.url, None, path)["events"]

    assert list_times(events) == [(40_011, 0, START_TIME + 20)]


def test_time_filter_finds_a_head_block_that_is_earlier_than_the_ordered_history(testbed):
    chain, indexer = start_untimed_chain(testbed, lambda number: START_TIME + number % 3001)
    add_ping(chain, 3001)
    chain.head_block = 3001
    indexer.wait_for_watermark(3001)

    events = indexer.api.list_events(to_time=START_TIME + 10, timeout=60)

    assert [event["block_number"] for event in events] == [10, 3001]
