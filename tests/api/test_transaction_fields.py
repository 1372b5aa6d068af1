"""Every read of transaction fields, over a timeline whose pages the test commits."""

import asyncio
import csv
import hashlib
import io
import json
import secrets

import pyarrow as pa
import pyarrow.parquet
import pytest

from chainfill.metastore.derived import get_transaction_spec
from chainfill.metastore.manifest import (
    ActivateDefinition,
    Change,
    ChangeReason,
    PublishChanges,
    SaveDerivedPages,
)
from chainfill.metastore.stored_config import apply_config
from chainfill.metastore.timestamp_requests import receive_timestamp_requests
from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.model.transactions.rows import build_schema
from chainfill.query.snapshots import ChainReader
from chainfill.query.transactions import scans
from chainfill.storage.derived_pages import write_pages
from tests.api import scripted_leader
from tests.api.deployment import CONFIG_KEY, Deployment
from tests.api.test_openapi import check_response

pytestmark = pytest.mark.slow

SENDERS = [bytes([value]) * 20 for value in range(0xA1, 0xA6)]
SOURCE_FIELDS = {"Factory": ("gas_used",), "Pool": TRANSACTION_FIELDS}
SOURCES = "Factory", "Pool", "Token"


def get_values(transaction_hash):
    number = int.from_bytes(hashlib.sha256(transaction_hash.encode()).digest())
    return {
        "from": SENDERS[number % len(SENDERS)],
        "to": None if number % 3 == 0 else number.to_bytes(32)[:20],
        "value": number >> number % 4 * 85,
        "gas_used": number % 10**7,
        "effective_gas_price": number % 10**12,
    }


def format_value(value):
    return f"0x{value.hex()}" if isinstance(value, bytes) else None if value is None else str(value)


def list_events(leader, *blocks, sources=SOURCES):
    events = leader.list_events(*blocks, sources=sources)
    for event in events:
        if names := SOURCE_FIELDS.get(event["source"]):
            values = get_values(event["transaction_hash"])
            event["transaction"] = {name: format_value(values[name]) for name in names}
    return events


def select_sender(events, *senders):
    return [item for item in events if item.get("transaction", {}).get("from") in map(format_value, senders)]


async def save_transactions(leader, first_block, last_block):
    rows = {}
    for event in leader.list_events(first_block, last_block):
        values = get_values(event["transaction_hash"])
        values |= {name: values[name].to_bytes(32) for name in ("value", "effective_gas_price")}
        position = {name: event[name] for name in ("block_number", "transaction_index")}
        rows[event["transaction_hash"]] = {**position, "log_index": 0, **values}
    table = pa.Table.from_pylist(list(rows.values()), build_schema(TRANSACTION_FIELDS))
    key, is_inline = f"scripted/0/{secrets.token_hex(8)}.derived", first_block > leader.FINALIZED_BLOCK
    pages = await write_pages(leader._blobs, key, [(first_block, last_block)], table, is_inline)
    spec = get_transaction_spec(leader.state.query_definition)
    await leader.commit(SaveDerivedPages(spec.key, spec.identity, pages))


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    text = scripted_leader.CONFIG_TEXT + scripted_leader.TOKEN_SOURCE_TEXT
    for source, names in SOURCE_FIELDS.items():
        text = text.replace(f"[sources.{source}]", f"[sources.{source}]\ntransaction_fields = {list(names)}")
    monkeypatch.setattr(scripted_leader, "CONFIG_TEXT", text)
    async with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
async def server(deployment, leader):
    """Blocks 0 to 110 are indexed, and all but 60 to 69 have their transactions."""
    await leader.save_blocks(0, 100, source_mask=7)
    await leader.mine_blocks(10)
    for blocks in (0, 1), (2, 30), (31, 59), (70, 100), (101, 110):
        await save_transactions(leader, *blocks)
    server = await deployment.start_server()
    await server.wait_for_status(state="live", transaction_frontier=59)
    return server


async def run_sql(server, query, expected_status=200, **fields):
    return await server.get("/v1/sql", expected_status, method="POST", body={"query": query, **fields})


@pytest.mark.parametrize("max_page_count", [2, scans.MAX_JOINED_PAGES])
async def test_pages_and_the_sender_filter(server, leader, monkeypatch, max_page_count):
    monkeypatch.setattr(scans, "MAX_JOINED_PAGES", max_page_count)
    await save_transactions(leader, 60, 69)
    await server.wait_for_status(transaction_frontier=110)
    events = list_events(leader)
    assert ((await server.get("events", limit=1000))["next_cursor"] is not None) == (max_page_count == 2)
    for order, step in ("asc", 1), ("desc", -1):
        assert await server.list_items("events", order=order, limit=37) == events[::step]
        for limit in 1, 7, 1000:
            parameters = {"transaction.from": format_value(SENDERS[0]), "order": order, "limit": limit}
            selected = await server.list_items("events", from_block=20, to_block=105, **parameters)
            assert selected == select_sender(list_events(leader, 20, 105), SENDERS[0])[::step] != []
    parameters = {"transaction.from": list(map(format_value, SENDERS[:2])), "args.sender": "0x" + "11" * 20}
    expected = [item for item in select_sender(events, *SENDERS[:2]) if item["args"]["sender"][2] == "1"]
    assert await server.list_items("events", **parameters) == expected != []
    assert await server.list_items("events", **{"transaction.from": "0x" + "ee" * 20}) == []
    description = await server.get("/openapi.json")
    operation = description["paths"]["/v1/chains/{chain}/events"]["get"]
    assert "transaction.from" in [item["name"] for item in operation["parameters"]]
    check_response(description, operation["responses"]["200"], await server.get("events", **parameters))
    error = await server.get_error("events", 400, source="Token", **{"transaction.from": "0x" + "ee" * 20})
    assert 'no selected source has "from"' in error["message"]


async def test_a_read_waits_for_missing_transactions_or_is_refused(server, leader, deployment):
    sender = {"transaction.from": format_value(SENDERS[0])}
    for parameters in {}, sender, {"format": "ndjson"}, {"format": "parquet"}, {"order": "desc"}:
        error = await server.get_error("events", 503, from_block=60, to_block=69, timeout=0, **parameters)
        assert error["missing_transaction_block"] == (69 if "order" in parameters else 60)
    assert "transaction_frontier" in str(await run_sql(server, "FROM Pool_Swap", 503, timeout=0))
    assert await server.list_items("events", source="Token") == list_events(leader, sources=["Token"])
    assert await server.list_items("events", from_block=70) == list_events(leader, 70)
    rows = (await run_sql(server, "SELECT count(amount)::INT FROM Pool_Swap"))["rows"]
    assert rows == [[len(leader.list_events(sources=["Pool"]))]]
    for parameters, expected in ({}, list_events(leader, 0, 59)), (sender, None):
        page = await server.get("events", limit=1000, timeout=0, **parameters)
        assert page["events"] == (expected or select_sender(list_events(leader, 0, 59), SENDERS[0]))
        assert page["next_cursor"] is not None
    [table] = [item for item in (await server.get("changes"))["tables"] if item["name"] == "Pool_Swap"]
    assert table["last_block"] == 59

    waiting = asyncio.create_task(server.get("events", from_block=65, to_block=66, timeout=120))
    async for request in receive_timestamp_requests(deployment.store, leader.definition.key):
        if request.blocks == (65, 66):
            break
    await save_transactions(leader, 65, 66)
    assert (await waiting)["events"] == list_events(leader, 65, 66)


@pytest.mark.parametrize(
    ("new_fields", "parameters", "keeps_config"),
    [
        (["from"], {}, False),
        (["from"], {"order": "desc"}, False),
        (["from"], {"to_block": 59}, True),
        (["from"], {"source": "Token"}, True),
        ([], {}, True),
    ],
    ids=["ascending", "descending", "complete range", "source without fields", "same timeline"],
)
async def test_a_cursor_leaves_a_config_whose_missing_transactions_are_no_longer_fetched(
    server, leader, deployment, monkeypatch, new_fields, parameters, keeps_config
):
    first_page = await server.get("events", limit=10, **parameters)
    text = scripted_leader.CONFIG_TEXT.replace("uint256 value", "uint256 amount")
    text += f"transaction_fields = {new_fields}\n" if new_fields else ""
    monkeypatch.setattr(scripted_leader, "CONFIG_TEXT", text)
    await apply_config(deployment.store, CONFIG_KEY, config := scripted_leader.build_config())
    await leader.propose_config(config)
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(config_version=leader.definition.version)

    parameters = parameters | {"cursor": first_page["next_cursor"], "limit": 10}
    if keeps_config:
        assert (await server.get("events", **parameters))["config_version"] == first_page["config_version"]
    else:
        assert (await server.get_error("events", 409, **parameters))["reason"] == "config"


@pytest.mark.parametrize("senders", [(), SENDERS[:1]])
async def test_a_stream_never_joins_the_transactions_of_an_abandoned_block(server, leader, senders):
    def list_expected():
        events = list_events(leader, 50)
        return select_sender(events, *senders) if senders else events

    async def read_through_head():
        await subscriber.read_until("heartbeat", to_block=len(leader.branches) - 1)
        assert subscriber.events == list_expected()

    parameters = {"transaction.from": list(map(format_value, senders)) or None}
    subscriber = await server.subscribe(from_block=50, **parameters)
    await subscriber.read_until("heartbeat", to_block=59)
    await save_transactions(leader, 60, 69)
    await read_through_head()
    await leader.reorganize(104, 8)
    await server.wait_for_status(watermark=112, transaction_frontier=104)
    await subscriber.read_until("rollback", ancestor_block=104)
    await server.get_error("events", 503, from_block=106, to_block=112, timeout=0)
    await save_transactions(leader, 105, 112)
    await read_through_head()


async def test_a_repair_removes_only_the_transactions_of_its_blocks_and_sources(server, leader):
    factory, _, token = (frozenset([source.fingerprint]) for source in leader.definition.sources)
    changes = Change(ChangeReason.REPAIR, 4, 6, token), Change(ChangeReason.REPAIR, 11, 13, factory)
    await leader.commit(PublishChanges(changes))
    await server.wait_for_status(transaction_frontier=11)
    await server.get_error("events", 503, from_block=13, to_block=13, timeout=0)
    for blocks in (0, 11), (14, 59):
        events = await server.list_items("events", from_block=blocks[0], to_block=blocks[1])
        assert events == list_events(leader, *blocks)


async def test_exports_and_sql(server, leader):
    async def export(output_format, **parameters):
        async with server.request("events", format=output_format, **parameters) as response:
            assert response.status == 200, await response.text()
            return await response.read()

    def list_values(events):
        return [[item.get("transaction", {}).get(name) for name in TRANSACTION_FIELDS] for item in events]

    def format_rows(rows):
        return [[format_value(row[name]) for name in columns] for row in rows]

    await save_transactions(leader, 60, 69)
    columns = [f"transaction_{name}" for name in TRANSACTION_FIELDS]
    events, swaps = list_events(leader), list_events(leader, sources=["Pool"])
    assert list(map(json.loads, (await export("ndjson", timeout=60)).splitlines())) == events
    sender = {"transaction.from": format_value(SENDERS[1])}
    assert list(map(json.loads, (await export("ndjson", **sender)).splitlines())) == select_sender(
        events, SENDERS[1]
    )
    table = pyarrow.parquet.read_table(io.BytesIO(await export("parquet")))
    assert format_rows(table.to_pylist()) == list_values(events)
    rows = csv.DictReader(io.StringIO((await export("csv", source="Pool")).decode()))
    assert [[row[name] or None for name in columns] for row in rows] == list_values(swaps)
    table = pyarrow.parquet.read_table(
        io.BytesIO(await export("parquet", source="Pool", wide_integers="double"))
    )
    assert table["transaction_value"].to_pylist() == [float(item["transaction"]["value"]) for item in swaps]
    rows = pa.ipc.open_stream(await export("arrow", source="Pool")).read_all().to_pylist()
    for row in rows:
        row |= {name: int.from_bytes(row[name]) for name in (columns[2], columns[4])}
    assert format_rows(rows) == list_values(swaps)

    for name, expected in ("events", events), ("Pool_Swap", swaps):
        query = f"SELECT {', '.join(columns)} FROM {name} ORDER BY block_number, log_index"
        rows = (await run_sql(server, query))["rows"]
        assert [list(map(format_value, row)) for row in rows] == list_values(expected)
    checksummed_sender = f"0x{SENDERS[1].hex().upper()}"
    for condition, expected in ("true", swaps), (f"transaction_from = '{checksummed_sender}'", None):
        query = (
            "SELECT transaction_from, sum(transaction_gas_used * transaction_effective_gas_price),"
            f" sum(transaction_value) FROM Pool_Swap WHERE {condition} GROUP BY 1 ORDER BY 1"
        )
        totals = {}
        for address, _, value, gas_used, price in list_values(expected or select_sender(swaps, SENDERS[1])):
            fees, values = totals.get(address, (0, 0))
            totals[address] = fees + int(gas_used) * int(price), values + int(value)
        rows = (await run_sql(server, query))["rows"]
        assert rows == [[address, *map(str, sums)] for address, sums in sorted(totals.items())]


async def test_stream_at_the_head_requests_the_transactions_that_the_leader_has_skipped(
    server, leader, deployment
):
    subscriber = await server.subscribe(from_block=105)
    await subscriber.read_until("heartbeat", to_block=110)

    await leader.mine_blocks(3)

    async with asyncio.timeout(60):
        async for request in receive_timestamp_requests(deployment.store, leader.definition.key):
            if request.blocks[0] == 111:
                break
    await save_transactions(leader, 111, 113)
    await subscriber.read_until("events", to_block=113)
    assert subscriber.events == list_events(leader, 105)


@pytest.mark.parametrize("output_format", ["json", "csv"])
async def test_sql_at_latest_waits_for_one_block_while_the_frontier_trails(
    server, leader, monkeypatch, output_format
):
    async def advance_chain(reader, *arguments):
        """Each wait ends with the fields of the last block, and with a new block that lacks its own."""
        await save_transactions(leader, number := len(leader.branches) - 1, number)
        await leader.mine_blocks(1)
        await reader.replica.synchronize()
        wait_counts.append(1)
        return len(wait_counts) < 4 and await wait_for_timestamps(reader, *arguments)

    wait_counts, wait_for_timestamps = [], ChainReader.wait_for_timestamps
    monkeypatch.setattr(ChainReader, "wait_for_timestamps", advance_chain)
    await save_transactions(leader, 60, 69)
    await leader.mine_blocks(3)  # Block 112 has no swap.
    await save_transactions(leader, 111, 112)
    await server.wait_for_status(watermark=113)
    # An export sends its first rows before the scan reaches the last block.
    query = "SELECT block_number, transaction_gas_used FROM Pool_Swap, range(2000)"
    if output_format == "json":
        query = "SELECT max(block_number), sum(transaction_gas_used) FROM Pool_Swap"

    body = {"query": query, "timeout": 120, "format": output_format}
    async with server.request("/v1/sql", method="POST", body=body) as response:
        assert response.status == 200
        content = await response.read()

    if output_format == "json":
        assert json.loads(content)["rows"][0][0] == 113
    else:
        assert content.count(b"\n") == 1 + 2000 * len(leader.list_events(0, 113, ["Pool"]))
    assert len(wait_counts) == 1
