"""The copy of a simulated chain stays exact through reorgs, repairs, config changes and kills."""

import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.sinks.feed_client import POLL_SECONDS, FeedClient
from chainfill.sinks.postgres import follower
from tests.end_to_end.test_apply import apply_config, remove_tables
from tests.end_to_end.test_repair import run_repair
from tests.harness.ground_truth import UNDETECTABLE_OMISSION

LOG_FIELDS = ("block_number", "block_hash", "transaction_index", "transaction_hash", "log_index", "address")


def convert_event(event):
    arguments = {name.lower(): value for name, value in event["args"].items()}
    return {**{name: event[name] for name in (*LOG_FIELDS, "block_timestamp")}, **arguments}


def convert_row(row):
    assert [row.pop(name) for name in ("decode_error", "raw_topics", "raw_data")] == [None] * 3
    timestamp = row.pop("block_timestamp").timestamp()
    values = {
        name: value if name in LOG_FIELDS or isinstance(value, bool) else str(value)
        for name, value in row.items()
    }
    return {**values, "block_timestamp": timestamp}


def assert_exact_copy(copy, chain, **filters):
    """Compare each table through its watermark."""
    _, tables = copy.read_snapshot("sim")
    expected = defaultdict(list)
    for event in chain.list_events(**filters):
        expected[f"{event['source']}_{event['event']}".lower()].append(convert_event(event))
    assert expected.keys() <= tables.keys()
    for name, (watermark, rows) in tables.items():
        assert list(map(convert_row, rows)) == [
            row for row in expected[name] if row["block_number"] <= watermark
        ]


def list_row_versions(copy, table, last_block):
    return copy.run_query(f"SELECT xmin::text FROM sim.{table} WHERE block_number <= {last_block} ORDER BY 1")


def test_reader_sees_one_complete_branch_through_reorgs_and_kills(testbed, copy):
    simulator = testbed.start_simulator(
        "small", {"chain.block_time": 0.2, "chain.live_events_per_block": 20}, scale=0.05
    )
    chain, indexer = simulator.chain, testbed.start_cluster(simulator.config_path)
    status = indexer.wait_for_paused_head(chain)
    for url in indexer.api_urls[:2]:
        copy.start_sink(url)
    copy.wait_for_status(status)
    first_block, is_finished = status["watermark"] - 20, threading.Event()
    branches = []

    def record_branch():
        events = chain.list_events(from_block=first_block)
        branches.append(
            [(event["block_number"], event["block_hash"], event["log_index"]) for event in events]
        )

    def read_snapshots():
        snapshots = set()
        while not is_finished.wait(0.01):
            try:
                row, tables = copy.read_snapshot("sim", first_block)
            except psycopg.OperationalError:
                continue
            keys = [
                (item["block_number"], item["block_hash"], item["log_index"])
                for _, rows in tables.values()
                for item in rows
            ]
            snapshots.add((row["watermark"], tuple(sorted(keys))))
        return snapshots

    def restart_sink():
        copy.sinks.pop(0).kill()
        indexer.wait_for_status(bool, "the API", node_index=2)
        copy.start_sink(indexer.api_urls[2])

    def restart_database():
        copy.server.process.kill()
        copy.server.start()

    def restart_indexer():
        indexer.kill()
        indexer.start()

    generator = random.Random(7)
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(read_snapshots)
        try:
            for inject_fault in (
                restart_database,
                restart_indexer,
                restart_database,
                restart_sink,
                restart_sink,
            ):
                for _ in range(4):
                    head_block = chain.run_action("mine", blocks=generator.randint(1, 6))["head_block"]
                    record_branch()
                    indexer.wait_for_watermark(head_block)
                    time.sleep(generator.uniform(0, 0.3))
                    chain.run_action("reorg", depth=generator.randint(1, 8))
                    time.sleep(generator.uniform(0, 0.3))
                inject_fault()
            record_branch()
            copy.wait_for_status(indexer.wait_for_paused_head(chain))
        finally:
            is_finished.set()
    assert len(reader.result()) > 5
    for watermark, keys in reader.result():
        assert any(list(keys) == sorted(key for key in branch if key[0] <= watermark) for branch in branches)
    assert_exact_copy(copy, chain)


def test_config_change_loads_only_the_tables_that_changed(testbed, copy):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0}, scale=0.05)
    chain, full_config = simulator.chain, simulator.config_path.read_text()
    path = testbed.directory / "first.toml"
    path.write_text(remove_tables(full_config, "sources.V2Factory", "sources.V2Pair"))
    indexer = testbed.start_indexer(path)
    copy.start_sink(indexer.api.url)
    copy.wait_for_status(status := indexer.wait_for_paused_head(chain))
    versions = list_row_versions(copy, "v3pool_swap", status["watermark"])
    assert versions

    apply_config(testbed, indexer, full_config, "--wait")
    copy.wait_for_status(indexer.wait_for_paused_head(chain))
    assert_exact_copy(copy, chain)

    apply_config(testbed, indexer, remove_tables(full_config, "sources.V2Pair"), "--wait")
    copy.wait_for_status(indexer.wait_for_paused_head(chain))
    assert copy.run_query("SELECT tablename FROM pg_tables WHERE tablename ~ '^v2'") == [
        {"tablename": "v2factory_paircreated"}
    ]
    assert list_row_versions(copy, "v3pool_swap", status["watermark"]) == versions


def test_repair_reaches_the_copy(testbed, copy):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0}, scale=0.05)
    simulator.chain.post("provider", log_faults=[UNDETECTABLE_OMISSION])
    chain, indexer = simulator.chain, testbed.start_indexer(simulator.config_path)
    copy.start_sink(indexer.api.url)
    copy.wait_for_status(status := indexer.wait_for_paused_head(chain))
    with pytest.raises(AssertionError):
        assert_exact_copy(copy, chain)

    chain.post("provider", log_faults=[])
    assert run_repair(indexer, "sim", 0, status["watermark"]).returncode == 0
    copy.wait_for_status(indexer.wait_for_paused_head(chain))
    assert_exact_copy(copy, chain)


def test_copy_of_another_deployment_is_replaced(testbed, copy):
    simulator = testbed.start_simulator(
        "small", {"chain.block_time": 0, "chain.live_events_per_block": 20}, scale=0.05
    )
    simulator.chain.run_action("mine", blocks=10)
    for name in "first", "second":
        simulator.chain.run_action("reorg", depth=5)
        indexer = testbed.start_indexer(simulator.config_path, name=name)
        copy.start_sink(indexer.api.url)
        copy.wait_for_status(indexer.wait_for_paused_head(simulator.chain))
        copy.kill_sinks()
        indexer.stop()
        assert_exact_copy(copy, simulator.chain)


def test_long_load_commits_whole_blocks(testbed, copy, monkeypatch):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    indexer = testbed.start_indexer(simulator.config_path)
    head_block = indexer.wait_for_paused_head(simulator.chain)["watermark"]
    monkeypatch.setattr(follower, "LOAD_SECONDS", 0)
    watermarks = set()

    class CheckingClient(FeedClient):
        def fetch_update(self, cursor, waits_for_change):
            if cursor is not None:
                tables = copy.run_query("SELECT table_name, watermark FROM chainfill.tables")
                for name, watermark in map(dict.values, tables):
                    assert not copy.run_query(
                        f"SELECT 1 FROM sim.{name} WHERE block_number > {watermark or 0}"
                    )
                    watermarks.add(watermark)
                if all(table["watermark"] == head_block for table in tables):
                    raise KeyboardInterrupt
            return super().fetch_update(cursor, waits_for_change)

    with pytest.raises(KeyboardInterrupt):
        follower.ChainFollower(copy.server.url, CheckingClient(indexer.api.url, None, "sim", False), 4).run()
    assert len(watermarks) > 4
    row_count = sum(len(rows) for _, rows in copy.read_snapshot("sim")[1].values())
    assert row_count == simulator.chain.get("truth")["event_count"]


def test_updated_at_stops_while_the_copied_blocks_are_unconfirmed(testbed, copy):
    simulator = testbed.start_simulator("small", scale=0.05)
    indexer = testbed.start_indexer(simulator.config_path)
    status = indexer.wait_for_paused_head(simulator.chain)
    copy.start_sink(indexer.api_urls[0])
    copy.wait_for_status(status)
    simulator.chain.post("provider", outage="http")
    expiry_time = time.time() + MAX_REPORT_AGE_SECONDS
    time.sleep(MAX_REPORT_AGE_SECONDS + 3 * POLL_SECONDS)
    row, _ = copy.read_snapshot("sim", status["watermark"])
    assert row["updated_at"].timestamp() < expiry_time + POLL_SECONDS


def test_updated_at_precedes_the_response_that_it_dates(testbed, copy, monkeypatch):
    simulator = testbed.start_simulator("small", scale=0.05)
    indexer = testbed.start_indexer(simulator.config_path)
    status = indexer.wait_for_paused_head(simulator.chain)
    copy.start_sink(indexer.api_urls[0])
    copy.wait_for_status(status)
    copy.kill_sinks()
    fetch_update, response_times = FeedClient.fetch_update, []

    def fetch_update_and_pause(client, *arguments, **options):
        if len(response_times) == 3:
            raise KeyboardInterrupt
        update = fetch_update(client, *arguments, **options)
        response_times.append(time.time())
        time.sleep(0.5)
        return update

    monkeypatch.setattr(FeedClient, "fetch_update", fetch_update_and_pause)
    start_time = time.time()
    with pytest.raises(KeyboardInterrupt):
        follower.ChainFollower(copy.server.url, FeedClient(indexer.api.url, None, "sim", False), 1).run()

    row, _ = copy.read_snapshot("sim", status["watermark"])
    assert start_time < row["updated_at"].timestamp() < response_times[-1]
