"""After a change of any config key, every kind of read is right, refused or rolled back."""

import copy
import json
import threading
from collections import Counter

import pytest

from chainfill.model.config import schema
from chainfill.testbed.http import HttpError, open_response, request_json
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_timestamps import run_sql
from tests.harness.scripted_chain import ScriptedChain, build_address, build_log

HEAD_BLOCK, RANGE_END_BLOCK = 60, 40
POOL, LENDING, OTHER_LENDING, CHILD, TRADER, OTHER_TRADER = map(build_address, range(6))
CREATED = "Created(address indexed pool)"
VIEW_SQL = "SELECT source, transaction_from AS sender, count(*) AS event_count FROM events GROUP BY ALL"
BASE_CONFIG = {
    "sources": {
        "Pool": {
            "events": ["Swap(address indexed user)", CREATED],
            "transaction_fields": ["from"],
            "chains": {"dex": {"addresses": [POOL]}},
        },
        "Lending": {"events": ["Borrow(address indexed user)"], "chains": {"dex": {"addresses": [LENDING]}}},
    },
    "views": {"senders": {"sql": VIEW_SQL}},
}
CHANGES = [
    ("sources.Lending.transaction_fields", ["from"]),
    ("sources.Pool.transaction_fields", ["from", "gas_used"]),
    ("sources.Lending.transaction_fields", ["gas_used"]),
    ("sources.Lending.transaction_fields", ["from", "gas_used"]),
    ("sources.Lending.chains.dex.addresses", [LENDING, OTHER_LENDING]),
    ("sources.Lending.chains.dex.start_block", 10),
    ("sources.Lending.chains.dex.end_block", 30),
    ("sources.Lending.events", ["Borrow(address indexed borrower)"]),
    ("sources.Lending.filter", {"Borrow": {"borrower": [TRADER]}}),
    ("sources.Lending.factories", [{"source": "Pool", "event": "Created", "parameter": "pool"}]),
    ("views.senders.sql", VIEW_SQL.replace("GROUP BY", "WHERE block_number > 7 GROUP BY")),
    ("chains.dex.chunk_size", 20),
    ("chains.dex.finality_depth", 5),
    ("chains.dex.timestamp_rules", True),
    ("chains.dex.receipts_root", False),
    ("chains.dex.required_assurance", "fetched"),
    ("chains.dex.recheck", False),
    ("chains.dex.block_timestamps", False),
    ("chains.dex.end_block", 50),
]
"""Each applies on top of the earlier ones."""
UNCHANGED_KEYS = {"chain_id", "rpc_urls", "portal_url", "abi", "chains"}
"""Another `chain_id` is another log, URLs are no part of a definition, and `abi` only supplies `events`."""


class SenderChain(ScriptedChain):
    """Its receipts have transaction fields. `is_released` holds back those of old blocks."""

    def __init__(self, **options):
        super().__init__(head_block=HEAD_BLOCK, finality_depth=10, **options)
        self.is_released = threading.Event()
        self.is_released.set()
        self.add_log(1, build_log(POOL, "Created(address)", [CHILD]))
        for number in range(2, HEAD_BLOCK + 1, 2):
            user = OTHER_TRADER if number % 3 else TRADER
            self.add_log(number, build_log(POOL, "Swap(address)", [user]))
            for address in LENDING, OTHER_LENDING, CHILD:
                self.add_log(number, build_log(address, "Borrow(address)", [user]))

    def answer(self, request):
        if request["method"] == "eth_getBlockReceipts":
            self.is_released.wait(120)
        return super().answer(request)

    def _eth_getblockreceipts(self, reference):
        receipts = super()._eth_getblockreceipts(reference)
        fields = {"from": TRADER, "to": POOL, "gasUsed": "0x7", "effectiveGasPrice": "0x1"}
        return receipts and [receipt | fields for receipt in receipts]


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    return f"[{', '.join(map(format_value, value))}]" if isinstance(value, list) else json.dumps(value)


def format_config(config):
    return "".join(f"{key} = {format_value(table)}\n" for key, table in config.items())


def change_key(config, path, value):
    table = config = copy.deepcopy(config)
    *parents, key = path.split(".")
    for name in parents:
        table = table[name]
    table[key] = value
    return config


def start_chain(testbed, **options):
    chain = SenderChain(**options)
    testbed.call_on_exit(chain.close)
    testbed.call_on_exit(chain.is_released.set)
    return chain, {"chain_id": chain.chain_id, "rpc_urls": [chain.url]}


def remove_keys(events, *keys):
    return [{key: value for key, value in event.items() if key not in keys} for event in events]


class EventReader:
    """Reads its first page before the change, and handles rollbacks as the manual does."""

    def __init__(self, api, **parameters):
        self._api, self._parameters = api, parameters | {"timeout": 60}
        self._is_range = "to_block" in parameters
        self._events, self._cursor = [], None
        self._old_events = api.list_events(**self._parameters)
        self._read_page(limit=3 if self._is_range else 10_000)

    def _read_page(self, limit):
        try:
            page = self._api.get("events", cursor=self._cursor, limit=limit, **self._parameters)
        except HttpError as error:
            assert error.status == 409, error
            details = error.details
            self._cursor = details["resume_cursor"]
            ancestor_block = details["ancestor_block"] if self._cursor else -1
            self._events = [event for event in self._events if event["block_number"] <= ancestor_block]
            return True
        self._events += page["events"]
        self._cursor = page["next_cursor"] or page["poll_cursor"]
        return page["next_cursor"] is not None

    def is_right(self):
        """A range is that of one config. A cursor that follows the chain has the new config's events."""
        while self._read_page(limit=40):
            pass
        keys = ["finalized"] if self._is_range else ["finalized", "transaction"]
        expected = [self._api.list_events(**self._parameters), *[self._old_events] * self._is_range]
        return remove_keys(self._events, *keys) in [remove_keys(events, *keys) for events in expected]


class StreamReader:
    """Resumes with `Last-Event-ID` after the change."""

    def __init__(self, api, **parameters):
        self._api, self._parameters, self._events, self._headers = api, parameters, [], {}
        self._read_messages()

    def _read_messages(self):
        status, url = self._api.get_status(), f"{self._api.chain_url}/stream"
        with open_response(url, self._parameters | {"from_block": 0}, headers=self._headers) as response:
            while True:
                name, event_id, text, _ = (response.readline().decode().partition(": ")[2] for _ in range(4))
                data, self._headers = json.loads(text), {"Last-Event-ID": event_id.strip()}
                self._events += data.get("events", [])
                if name == "rollback\n":
                    last_block = data["ancestor_block"]
                    self._events = [event for event in self._events if event["block_number"] <= last_block]
                if name == "heartbeat\n" and data["to_block"] == status["watermark"]:
                    return

    def is_right(self):
        self._read_messages()
        expected, keys = self._api.list_events(timeout=60, **self._parameters), ["finalized", "transaction"]
        return remove_keys(self._events, *keys) == remove_keys(expected, *keys)


class AnchoredReader:
    def __init__(self, api, **parameters):
        anchor = {"branch_epoch": api.get_status()["branch_epoch"], "anchor_block": RANGE_END_BLOCK}
        self._api, self._parameters = api, parameters | anchor | {"to_block": RANGE_END_BLOCK, "timeout": 60}
        self._events = self._read_events()

    def _read_events(self):
        return remove_keys(self._api.stream_events(**self._parameters), "finalized", "transaction")

    def is_right(self):
        try:
            return self._read_events() == self._events
        except HttpError as error:
            return error.status == 409


class ViewCopy:
    def __init__(self, api):
        self._api, self._rows, self._cursor = api, {}, None
        assert self.is_right()

    def is_right(self):
        body = {"to_block": RANGE_END_BLOCK, "cursor": self._cursor, "timeout": 60}
        try:
            update = request_json(f"{self._api.chain_url}/views/senders/changes", body=body)
        except HttpError as error:
            assert error.status == 409, error
            self._rows, self._cursor = {}, None
            return self.is_right()
        self._rows |= {key: row for key, _, row in update["groups"]}
        self._cursor = update["poll_cursor"]
        [view] = self._api.get("views")["views"]
        body = {"query": view["sql"], "to_block": RANGE_END_BLOCK, "timeout": 60}
        expected = Counter(map(tuple, request_json(f"{self._api.url}/v1/sql", body=body)["rows"]))
        page = self._api.get("views/senders", to_block=RANGE_END_BLOCK, timeout=60)
        return all(
            Counter(tuple(row.values()) for row in rows) == expected
            for rows in (self._rows.values(), page["rows"])
        )


def start_readers(api):
    readers = {"view": ViewCopy(api), "stream": StreamReader(api, **{"transaction.from": TRADER})}
    for name, filters in ("all", {}), ("sender", {"transaction.from": TRADER}):
        readers[f"poll of {name}"] = EventReader(api, **filters)
        readers[f"anchor of {name}"] = AnchoredReader(api, **filters)
        for order in "asc", "desc":
            readers[f"{order} pages of {name}"] = EventReader(
                api, to_block=RANGE_END_BLOCK, order=order, **filters
            )
    return readers


def wait_for_fields(indexer, last_block=HEAD_BLOCK, **options):
    def is_complete(status):
        return status["watermark"] == status["transaction_frontier"] == last_block

    return indexer.wait_for_status(is_complete, "all transaction fields", **options)


def test_table_has_every_key_of_a_definition():
    tables = schema.ChainTable, schema.SourceTable, schema.DeploymentTable, schema.ViewTable
    keys = {key for table in tables for key in table.__struct_fields__}
    assert keys - UNCHANGED_KEYS == {path.split(".")[-1] for path, _ in CHANGES}


def test_every_read_survives_a_change_of_each_key(testbed):
    config = BASE_CONFIG | {"chains": {"dex": start_chain(testbed)[1]}}
    indexer, failures = testbed.start_indexer(testbed.write_config(format_config(config))), []
    wait_for_fields(indexer)
    for path, value in CHANGES:
        readers, config = start_readers(indexer.api), change_key(config, path, value)
        apply_config(testbed, indexer, format_config(config), "--wait")
        wait_for_fields(indexer, config["chains"]["dex"].get("end_block", HEAD_BLOCK))
        failures += [(path, value, name) for name, reader in readers.items() if not reader.is_right()]
    assert failures == []


def test_union_refuses_only_the_fields_that_a_chain_is_still_fetching(testbed):
    (_, fast_table), (slow, slow_table) = (start_chain(testbed, chain_id=value) for value in (901, 902))
    config = BASE_CONFIG | {"chains": {"fast": fast_table, "slow": slow_table}}
    for source, address in ("Pool", POOL), ("Lending", LENDING):
        deployments = {name: {"addresses": [address]} for name in config["chains"]}
        config = change_key(config, f"sources.{source}.chains", deployments)
    indexer = testbed.start_indexer(testbed.write_config(format_config(config)))
    old_versions = {name: wait_for_fields(indexer, chain=name)["config_version"] for name in config["chains"]}
    config = change_key(config, "sources.Lending.transaction_fields", ["from"])
    config = change_key(config, "sources.Pool.transaction_fields", ["from", "gas_used"])
    refused_counts = {
        "SELECT count(transaction_gas_used)::INT FROM Pool_Swap": 40,
        "SELECT count(transaction_gas_used)::INT FROM Pool_Swap WHERE chain = 'slow'": 20,
        "SELECT count(*)::INT FROM Lending_Borrow WHERE transaction_from IS NULL": 0,
        f"SELECT count(*)::INT FROM Lending_Borrow WHERE transaction_from = '{TRADER}'": 40,
        "SELECT count(transaction_from)::INT FROM events": 82,
        "SELECT count(sender)::INT FROM senders": 4,
    }
    answered_counts = {
        "SELECT count(*)::INT FROM Lending_Borrow": 40,
        "SELECT count(transaction_from)::INT FROM Pool_Swap": 40,
        "SELECT count(transaction_gas_used)::INT FROM fast.Pool_Swap": 20,
    }

    def run_queries(queries):
        return {
            query: run_sql(indexer, query, to_block=RANGE_END_BLOCK, timeout=60)[0][0] for query in queries
        }

    slow.is_released.clear()
    apply_config(testbed, indexer, format_config(config))
    indexer.wait_for_status(
        lambda status: status["config_version"] != old_versions["fast"], "a switch", chain="fast"
    )
    for query in refused_counts:
        with pytest.raises(HttpError, match="differs between the chains"):
            run_queries([query])
    assert run_queries(answered_counts) == answered_counts
    slow.is_released.set()
    apply_config(testbed, indexer, format_config(config), "--wait")
    assert run_queries(refused_counts) == refused_counts
