"""A client that handles reorgs as docs/api.md shows keeps an exact copy through every operation."""

import csv
import io
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.testbed.http import HttpError, open_response
from chainfill.testbed.timeline import strip_finalized_label
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK = 600
FIRST, SECOND, SILENT, WALLET = map(build_address, range(4))
PING, RENAMED_PING, PONG = "Ping(address indexed to)", "Ping(address indexed recipient)", "Pong()"


class Consumer:
    def __init__(self, indexer, resource="events", **filters):
        self._indexer = indexer
        self._resource = resource
        self._filters = filters | {"timeout": 30}
        self._events, self._cursor = [], None
        self.poll_events()

    def poll_events(self):
        """Catch up, check the copy, and return the reason and the ancestor of each rollback."""
        rollbacks, page = [], None
        while page is None or page["next_cursor"]:
            try:
                page = self._indexer.api.get(self._resource, cursor=self._cursor, **self._filters)
                self._events += map(strip_finalized_label, page[self._resource])
                self._cursor = page["next_cursor"] or page["poll_cursor"]
            except HttpError as error:
                assert error.code == "reorg", error
                ancestor, self._cursor = error.details["ancestor_block"], error.details["resume_cursor"]
                self._events = [event for event in self._events if event["block_number"] <= ancestor]
                rollbacks.append((error.details["reason"], ancestor))
        expected = self._indexer.api.get(self._resource, limit=10_000, **self._filters)[self._resource]
        assert self._events == list(map(strip_finalized_label, expected))
        return rollbacks


def format_source(name="Token", addresses=(FIRST,), events=(PING,), start_block=0):
    addresses = list(addresses) or "*"
    chain = f"chains.main = {{ addresses = {addresses!r}, start_block = {start_block} }}"
    return f"[sources.{name}]\nevents = {list(events)}\n{chain}\n"


def add_ping(chain, block_number, address=FIRST):
    return chain.add_log(block_number, build_log(address, "Ping(address)", [WALLET]))


def start_indexer(testbed, sources):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for block_number in range(10, HEAD_BLOCK, 10):
        add_ping(chain, block_number)
    for block_number in range(303, HEAD_BLOCK, 10):
        add_ping(chain, block_number, SECOND)
    chain.add_log(455, build_log(FIRST, PONG))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + sources))
    indexer.wait_for_watermark(HEAD_BLOCK)
    return chain, indexer


def test_config_change_rolls_a_cursor_back_to_its_first_changed_event(testbed):
    chain, indexer = start_indexer(testbed, format_source())
    filters = [{}, {"source": "Token"}, {"address": FIRST, "event": "Ping", "from_block": 200}]
    consumers = [Consumer(indexer, **values) for values in filters]

    for options, expected_ancestors in [
        ({"addresses": [FIRST, SILENT]}, [None, None, None]),
        ({"addresses": [FIRST, SECOND], "events": [PING, PONG]}, [302, 302, None]),
        ({"addresses": [FIRST, SECOND]}, [454, 454, None]),
        ({}, [302, 302, None]),
        ({"start_block": 100}, [9, 9, None]),
        ({"start_block": 100, "events": [RENAMED_PING]}, [99, 99, 199]),
    ]:
        version = indexer.api.get_status()["config_version"]
        apply_config(testbed, indexer, chain.format_config("main") + format_source(**options), "--wait")
        assert indexer.api.get_status()["config_version"] != version

        expected = [[("config", block)] if block else [] for block in expected_ancestors]
        assert [consumer.poll_events() for consumer in consumers] == expected, options


def test_cursors_follow_children_through_config_changes_and_a_repair(testbed):
    def format_sources(factories, events=(PING,)):
        rule = '{ source = "Factory", event = "Created", parameter = "child" }'
        factory = format_source("Factory", factories, ["Created(address indexed child)"])
        return f"{format_source()}{factory}[sources.Child]\nevents = {list(events)}\nfactories = [{rule}]\n"

    def poll_all():
        return [consumer.poll_events() for consumer in consumers]

    factories = [build_address("old factory"), build_address("new factory")]
    chain, indexer = start_indexer(testbed, format_sources(factories[:1]))
    consumers = [
        Consumer(indexer, "children"),
        Consumer(indexer, source="Child"),
        Consumer(indexer, source="Token"),
    ]
    chain.add_log(200, build_log(factories[1], "Created(address)", [SECOND]))

    apply_config(testbed, indexer, chain.format_config("main") + format_sources(factories), "--wait")
    assert poll_all() == [[("config", 199)], [("config", 302)], []]

    chain.add_log(400, build_log(factories[0], "Created(address)", [FIRST]))
    assert run_repair(indexer, "main", 400, 400).returncode == 0
    assert poll_all() == [[("repair", 399)], [("repair", 399)], []]

    apply_config(
        testbed, indexer, chain.format_config("main") + format_sources(factories, [PING, PONG]), "--wait"
    )
    assert poll_all() == [[], [("config", 454)], []]

    chain.add_log(520, build_log(WALLET, "Created(address)", [SILENT]))
    add_ping(chain, 533, SILENT)
    for addresses, expected in [
        ([*factories, SILENT], [[], [], []]),
        ([*factories, SILENT, WALLET], [[("config", 519)], [("config", 532)], []]),
        (factories[1:], [[("config", 399)], [("config", 399)], []]),
    ]:
        apply_config(
            testbed, indexer, chain.format_config("main") + format_sources(addresses, [PING, PONG]), "--wait"
        )
        assert poll_all() == expected


def test_repair_after_apply_reaches_consumers_and_keeps_the_watermark(testbed):
    chain, indexer = start_indexer(testbed, FETCHED_LEVEL + format_source())
    sources = FETCHED_LEVEL + format_source() + format_source("Both", [FIRST, SECOND])
    apply_config(testbed, indexer, chain.format_config("main") + sources, "--wait")
    consumers = [Consumer(indexer), Consumer(indexer, source="Token")]
    event_count = len(indexer.api.list_events())
    add_ping(chain, 505, SECOND)

    statuses = []
    with ThreadPoolExecutor() as executor:
        repair = executor.submit(run_repair, indexer, "main", 400, 589)
        while not repair.done():
            statuses.append(indexer.api.get_status())

    assert repair.result().returncode == 0
    assert {status["watermark"] for status in statuses} == {HEAD_BLOCK}
    assert {status["event_count"] for status in statuses} <= {event_count, event_count + 1}
    assert indexer.api.get_status()["event_count"] == event_count + 1
    assert [consumer.poll_events() for consumer in consumers] == [[("repair", 504)], []]


def test_restore_rolls_back_what_the_backup_lacks(testbed):
    chain, indexer = start_indexer(testbed, format_source())
    early_consumer = Consumer(indexer, to_block=500)
    backup_path = testbed.directory / "metadata.backup"
    back_up_metadata(backup_path, indexer.data_directory)
    add_ping(chain, 604)
    chain.head_block = 605
    indexer.wait_for_watermark(605)
    late_consumer = Consumer(indexer)
    add_ping(chain, 255)
    assert run_repair(indexer, "main", 255, 255).returncode == 0
    repaired_consumer = Consumer(indexer)
    indexer.stop()
    chain.reorganize(602)
    shutil.rmtree(indexer.data_directory / "metadata")

    restore_metadata(backup_path, indexer.data_directory)
    indexer.start().wait_for_watermark(605)

    rollbacks = [consumer.poll_events() for consumer in (early_consumer, late_consumer, repaired_consumer)]
    assert rollbacks == [[], [("restore", HEAD_BLOCK)], [("restore", 254)]]


def read_labels(indexer, interface, **filters):
    """Return the source and the argument names of each event that `interface` gives."""
    resource, parameters = ("stream", {}) if interface == "stream" else ("events", {"format": interface})
    with open_response(f"{indexer.api.chain_url}/{resource}", parameters | filters) as response:
        match interface:
            case "stream":
                rows = next(json.loads(line[6:]) for line in response if b'"events"' in line)["events"]
            case "json":
                rows = json.load(response)["events"]
            case "ndjson":
                rows = list(map(json.loads, response))
            case "csv":
                rows = list(csv.DictReader(io.StringIO(response.read().decode())))
            case "arrow":
                rows = pyarrow.ipc.open_stream(response.read()).read_all().to_pylist()
            case "parquet":
                rows = pyarrow.parquet.read_table(pyarrow.BufferReader(response.read())).to_pylist()
    arguments = [json.loads(row["args"]) if isinstance(row["args"], str) else row["args"] for row in rows]
    return {(row["source"], *names) for row, names in zip(rows, arguments, strict=True)}


def test_log_of_two_sources_has_the_names_of_the_source_that_passed_the_filter(testbed):
    _, indexer = start_indexer(testbed, format_source() + format_source("Any", (), [RENAMED_PING, PONG]))

    for filters, interfaces, expected in [
        ({"source": "Any"}, "json ndjson csv arrow parquet stream", ("Any", "recipient")),
        ({"args.recipient": WALLET}, "json ndjson arrow stream", ("Any", "recipient")),
        ({"args.to": WALLET}, "json stream", ("Token", "to")),
        ({"event": "Ping"}, "json csv stream", ("Token", "to")),
    ]:
        for interface in interfaces.split():
            # Subscribers share one read of the newest blocks.
            for from_block in (460, 580):
                labels = read_labels(indexer, interface, address=FIRST, from_block=from_block, **filters)
                assert labels == {expected}, (filters, interface)
