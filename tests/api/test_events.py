import asyncio
import json
from unittest.mock import AsyncMock

import aiohttp
import pyarrow
import pytest

from chainfill.metastore import manifest as records
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.metastore.stored_config import apply_config
from chainfill.query.scan.scanner import Scanner
from chainfill.query.snapshots import ChainReader
from tests.api.deployment import CONFIG_KEY, record_replica_logs
from tests.api.scripted_leader import (
    FACTORY,
    GENESIS_TIME,
    POOL_A,
    POOL_B,
    POOL_C,
    POOL_NAME,
    TOKEN_BIT,
    TOKEN_SOURCE_TEXT,
    WALLETS,
    build_config,
    get_block_hash,
)
from tests.harness.waiting import signal_calls
from tests.model.logs.builders import format_hex


async def read_ndjson(server, **parameters):
    async with server.request("events", format="ndjson", **parameters) as response:
        assert response.status == 200, await response.text()
        return [json.loads(line) for line in (await response.read()).splitlines()]


async def test_status_and_sources_describe_the_chain(server, leader):
    expected = {
        "chain": "test",
        "chain_id": 77,
        "stall_reason": None,
        "head_block": 110,
        "discovery_frontier": 110,
        "watermark": 110,
        "watermark_hash": format_hex(get_block_hash(110, 0)),
        "finalized_block": 100,
        "event_count": len(leader.list_events()),
        "child_count": 3,
        "saved_fraction": 1.0,
    }
    status = await server.wait_for_status(child_count=3)
    assert {name: status[name] for name in expected} == expected
    assert (await server.get("/v1/chains"))["chains"] == [status]
    factory, pool = (await server.get("sources"))["sources"]
    assert factory["addresses"] == [format_hex(FACTORY)]
    assert pool["factories"] == [{"source": "Factory", "event": "PoolCreated", "parameter": "pool"}]
    assert pool["events"][0]["arguments"][1] == {"name": "amount", "type": "int256", "indexed": False}
    assert (pool["watermark"], factory["saved_event_count"]) == (110, 3)


async def test_pages_and_exports_agree_in_both_orders(server, leader):
    expected = leader.list_events()
    assert await server.list_items("events", limit=7) == expected
    assert await server.list_items("events", limit=7, order="desc") == expected[::-1]
    assert await read_ndjson(server) == expected
    assert await read_ndjson(server, order="desc") == expected[::-1]
    assert await read_ndjson(server, from_block=7, to_block=7) == []
    async with server.request("events", format="arrow") as response:
        assert response.headers["Chainfill-To-Block"] == "110"
        table = pyarrow.ipc.open_stream(await response.read()).read_all()
    assert [json.loads(text) for text in table["args"].to_pylist()] == [event["args"] for event in expected]


async def test_filters(server, leader):
    events = leader.list_events()
    pool, wallet, transaction = format_hex(POOL_B), format_hex(WALLETS[1]), events[30]["transaction_hash"]
    cases = [
        ({"address": "0x" + POOL_B.hex().upper()}, lambda e: e["address"] == pool),
        ({"source": "Factory"}, lambda e: e["source"] == "Factory"),
        ({"event": ["Swap", "PoolCreated"]}, lambda e: True),
        ({"transaction_hash": transaction}, lambda e: e["transaction_hash"] == transaction),
        ({"args.sender": wallet}, lambda e: e["args"].get("sender") == wallet),
        ({"args.amount.gte": "-1"}, lambda e: int(e["args"].get("amount", -2)) >= -1),
        ({"from_block": 49, "to_block": 50}, lambda e: 49 <= e["block_number"] <= 50),
        ({"to_block": "finalized"}, lambda e: e["finalized"]),
        ({"from_time": GENESIS_TIME + 201}, lambda e: e["block_number"] > 100),
        ({"to_time": "2023-11-14T23:13:30+01:00"}, lambda e: e["block_number"] <= 5),
        ({"to_time": "2023-11-14T22:13:30"}, lambda e: e["block_number"] <= 5),
    ]
    for parameters, predicate in cases:
        expected = [event for event in events if predicate(event)]
        assert expected
        assert await server.list_items("events", limit=40, **parameters) == expected, parameters


async def test_bad_parameters_are_named(server):
    cursor = (await server.get("events", limit=1))["next_cursor"]
    cases = [
        ({"fromBlock": 1}, "fromBlock"),
        ({"from_block": "-1"}, "from_block"),
        ({"from_block": "9" * 5000}, "from_block"),
        ({"from_block": "\N{SUPERSCRIPT TWO}"}, "from_block"),
        ({"from_block": [1, 2]}, "more than once"),
        ({"from_block": 9, "to_block": 8}, "above to_block"),
        ({"to_block": "pending"}, "to_block"),
        ({"limit": 10_001}, "limit"),
        ({"limit": 0}, "limit"),
        ({"limit": 5, "format": "ndjson"}, "limit"),
        ({"timeout": "nan"}, "timeout"),
        ({"order": "up"}, "order"),
        ({"from_time": "yesterday"}, "from_time"),
        ({"to_time": "20231115"}, "2023-11-15"),
        ({"source": "Pools"}, "Pools"),
        ({"event": "Mint"}, "Mint"),
        ({"address": "0x12"}, "address"),
        ({"args.owner": "1"}, "owner"),
        ({"args.amount.gte": "1.5"}, "amount"),
        ({"cursor": cursor[:-3]}, "cursor"),
        ({"cursor": "é"}, "cursor"),
        ({"cursor": cursor, "order": "desc"}, "another query"),
        ({"cursor": cursor, "source": "Pool"}, "another query"),
    ]
    for parameters, expected_text in cases:
        error = await server.get_error("events", 400, **parameters)
        assert error["code"] == "invalid_request"
        assert expected_text in error["message"], parameters
    assert (await server.get_error("/v1/chains/other/events", 404))["code"] == "unknown_chain"
    assert (await server.get_error("/v2", 404))["code"] == "not_found"


async def test_range_past_a_gap_is_refused_until_the_gap_closes(deployment, leader, monkeypatch):
    server = await deployment.start_server()
    assert (await server.get(""))["watermark"] is None
    assert (await server.get_error("events", 503, to_block="watermark", timeout=0))["watermark"] is None
    await leader.save_blocks(0, 29)
    await leader.save_blocks(60, 100)
    status = await server.wait_for_status(state="backfilling", watermark=29, head_block=100)
    assert status["saved_fraction"] == pytest.approx(71 / 101)
    assert (await server.get("activity"))["saved_ranges"] == [[0, 29], [60, 100]]
    for path, parameters in [("events", {}), ("events", {"format": "arrow"}), ("children", {})]:
        for bounds in [{}, {"to_block": 30}, {"from_block": 60, "to_block": 70}]:
            async with server.request(path, timeout=0, **parameters, **bounds) as response:
                error = (await response.json())["error"]
            assert (response.status, error["code"], error["watermark"]) == (503, "incomplete_range", 29)
            assert "to_block=watermark" in error["message"]
            assert "Retry-After" in response.headers
    assert await server.list_items("events", to_block="watermark") == leader.list_events(0, 29)

    has_request = signal_calls(monkeypatch, ChainReader, "pin")
    waiting = asyncio.create_task(server.get("events", limit=1000, timeout=60))
    await has_request.wait()
    await leader.save_blocks(30, 59)
    page = await waiting
    assert (page["events"], page["to_block"]) == (leader.list_events(), 100)


@pytest.mark.slow
async def test_unconfirmed_blocks_are_refused_and_finalized_ones_stay_readable(server, leader):
    subscriber = await server.subscribe(from_block=109)
    leader.is_reporting = False
    await subscriber.read_until("stale")
    for to_block in ("latest", "watermark", 101):
        error = await server.get_error("events", 503, to_block=to_block, timeout=0)
        assert error["code"] == "stale_head"
    assert await server.list_items("events", to_block="finalized") == leader.list_events(0, 100)

    await leader.mine_blocks(1)
    assert (await subscriber.read_until("heartbeat", watermark=111)).data["to_block"] == 110
    leader.is_reporting = True
    await subscriber.read_until("events", to_block=111)
    assert await server.list_items("events", timeout=30) == leader.list_events()


async def test_cursor_works_on_another_server_until_a_reorg_cuts_its_pages(deployment, server, leader):
    other_server = await deployment.start_server()
    low_page = await server.get("events", limit=len(leader.list_events(0, 102)))
    high_page = await server.get("events", limit=len(leader.list_events(0, 108)))
    descending_page = await server.get("events", limit=100, order="desc")
    rest = await other_server.list_items("events", cursor=high_page["next_cursor"])
    assert high_page["events"] + rest == leader.list_events()

    await leader.reorganize(103, length=5)
    await other_server.wait_for_status(branch_epoch=1, head_block=108)
    for parameters in [
        {"cursor": high_page["next_cursor"]},
        {"cursor": descending_page["next_cursor"], "order": "desc"},
    ]:
        error = await other_server.get_error("events", 409, **parameters)
        assert (error["code"], error["ancestor_block"]) == ("reorg", 103)
    rest = await other_server.list_items("events", cursor=low_page["next_cursor"])
    assert low_page["events"] + rest == leader.list_events()


@pytest.mark.parametrize("output_format", ["json", "ndjson"])
async def test_request_is_refused_once_its_anchor_is_abandoned(server, leader, output_format):
    await leader.reorganize(103, length=5)
    await server.wait_for_status(branch_epoch=1, head_block=108)
    query = {"format": output_format, "to_block": 50, "timeout": 0}
    for branch_epoch, anchor_block in (0, 103), (1, 108):
        async with server.request(
            "events", branch_epoch=branch_epoch, anchor_block=anchor_block, **query
        ) as response:
            assert response.status == 200
    error = await server.get_error("events", 409, branch_epoch=0, anchor_block=104, **query)
    assert (error["code"], error["ancestor_block"]) == ("reorg", 103)
    await server.get_error("events", 503, branch_epoch=2, anchor_block=50, **query)
    await server.get_error("events", 400, branch_epoch=1, **query)


async def test_pages_keep_their_to_block_and_poll_cursor_follows_the_chain(server, leader):
    first_page = await server.get("events", from_block=105, limit=10)
    await leader.mine_blocks(2)
    await server.wait_for_status(watermark=112, head_block=112)
    last_page = await server.get("events", from_block=105, cursor=first_page["next_cursor"])
    assert first_page["events"] + last_page["events"] == leader.list_events(105, 110)
    polled_page = await server.get("events", cursor=last_page["poll_cursor"])
    assert polled_page["events"] == leader.list_events(111, 112)
    empty_page = await server.get("events", cursor=polled_page["poll_cursor"])
    assert empty_page["events"] == []
    await leader.reorganize(111, length=1)
    await server.wait_for_status(branch_epoch=1)
    error = await server.get_error("events", 409, cursor=empty_page["poll_cursor"])
    assert error["ancestor_block"] == 111

    await leader.reorganize(103, length=10)
    await server.wait_for_status(branch_epoch=2)
    error = await server.get_error("events", 409, cursor=error["resume_cursor"])
    assert error["ancestor_block"] == 103
    assert await server.list_items("events", cursor=error["resume_cursor"]) == leader.list_events(105)


@pytest.mark.slow
@pytest.mark.parametrize("order", ["asc", "desc"])
async def test_export_that_a_reorg_overtakes_never_mixes_branches(deployment, leader, order):
    """The export is larger than the socket buffers, so the server is blocked in it during the reorg."""
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    await leader.mine_blocks(3)
    server = await deployment.start_server()
    async with server.request("events", format="ndjson", order=order, timeout=30) as response:
        await leader.reorganize(101, length=2)
        await server.wait_for_status(branch_epoch=1)
        if order == "desc":
            with pytest.raises(aiohttp.ClientError):
                await response.read()
        else:
            lines = (await response.read()).splitlines()
            assert [json.loads(line) for line in lines] == leader.list_events()


async def test_children_are_listed_filtered_and_rolled_back(server, leader):
    children = await server.list_items("children", limit=2)
    assert [(child["address"], child["creation_block"], child["finalized"]) for child in children] == [
        (format_hex(POOL_A), 2, True),
        (format_hex(POOL_B), 10, True),
        (format_hex(POOL_C), 104, False),
    ]
    assert (children[0]["source"], children[0]["parent"]) == ("Pool", format_hex(FACTORY))
    assert children[0]["args"]["name"] == POOL_NAME
    assert await server.list_items("children", **{"args.pool": format_hex(POOL_B)}) == children[1:2]
    await leader.reorganize(103, length=8)
    await server.wait_for_status(branch_epoch=1, child_count=2)
    assert await server.list_items("children", order="desc") == children[1::-1]


async def test_missing_object_is_refused_and_reported(deployment, leader):
    await leader.save_blocks(0, 100)
    key = leader.state.get_records(records.RecordKind.EVENTS)[0].logs.key
    (deployment.objects.path / key).unlink()
    server = await deployment.start_server()
    for output_format in ("json", "ndjson"):
        error = await server.get_error("events", 503, to_block=100, format=output_format)
        assert error["code"] == "unavailable"
    assert {request.object_key for request in await list_repair_requests(deployment.store)} == {key}


async def test_status_is_refused_until_the_commit_log_has_been_read(deployment, server, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(CommitLog, "read", AsyncMock(side_effect=MetadataUnavailableError("no quorum")))
        restarted_server = await deployment.start_server()
        for path in ("/v1/chains", "", "sources", "activity"):
            assert (await restarted_server.get_error(path, 503))["code"] == "unavailable"
    assert (await restarted_server.get(""))["watermark"] == 110


async def test_old_config_answers_until_the_switch(deployment, server, leader):
    config = build_config(TOKEN_SOURCE_TEXT)
    restarted_server = await deployment.start_server(config)
    assert (await restarted_server.get(""))["state"] == "backfilling"
    await restarted_server.get_error("events", 503, to_block=50, timeout=0)
    await restarted_server.get_error("/readyz", 503)

    await leader.propose_config(config)
    await leader.save_blocks(0, 40, TOKEN_BIT)
    for api in (server, restarted_server):
        await api.wait_for_status(state="backfilling", watermark=110, saved_fraction=41 / 111)
        assert await api.list_items("events") == leader.list_events()
        new_address = "0x" + config.chains["test"].definition.sources[-1].addresses[0].hex().upper()
        for parameters in (
            {"source": "Token"},
            {"event": "Transfer"},
            {"source": ["Pool", "Token"]},
            {"address": new_address},
        ):
            assert (await api.get_error("events", 503, timeout=0, **parameters))["watermark"] == 40
        assert await api.list_items("events", source="Token", to_block=40) == leader.list_events(
            0, 40, ["Token"]
        )
    assert [source["pending"] for source in (await server.get("sources"))["sources"]] == [False, False, True]

    old_page = await server.get("events", limit=5)
    pool_page = await server.get("events", limit=5, source="Pool")
    await leader.save_blocks(41, 110, TOKEN_BIT)
    await leader.commit(records.ActivateDefinition())
    new_server = await deployment.start_server(config)
    for api in (server, new_server):
        await api.wait_for_status(state="live", config_version=leader.definition.version)
        assert await api.list_items("events") == leader.list_events(sources=["Factory", "Pool", "Token"])
        rest = await api.list_items("events", source="Pool", cursor=pool_page["next_cursor"])
        assert pool_page["events"] + rest == leader.list_events(sources=["Pool"])
        rest = await api.list_items("events", cursor=old_page["next_cursor"])
        assert old_page["events"] + rest == leader.list_events()


async def test_applied_config_takes_effect_without_interrupting_the_other_chain(deployment, server, leader):
    subscriber = await server.subscribe(from_block=110)
    second_chain = f"""
        [chains.second]
        required_assurance = "fetched"
        chain_id = 78
        rpc_urls = ["http://127.0.0.1:1"]
        [sources.Token.chains.second]
        addresses = ["{format_hex(FACTORY)}"]
    """
    config = build_config(TOKEN_SOURCE_TEXT + second_chain)
    await apply_config(deployment.store, CONFIG_KEY, config)
    await server.wait_for_status(state="backfilling")
    assert [status["chain"] for status in (await server.get("/v1/chains"))["chains"]] == ["test", "second"]
    assert await server.list_items("events") == leader.list_events()
    assert (await server.get_error("events", 503, source="Token", timeout=0))["code"] == "incomplete_range"

    await leader.propose_config(config)
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(records.ActivateDefinition())
    await subscriber.read_until("config", config_version=leader.definition.version, to_block=109)
    await leader.mine_blocks(1)
    await subscriber.read_until("events", to_block=111)
    assert subscriber.events == leader.list_events(110, sources=["Factory", "Pool", "Token"])


async def test_page_that_a_reorg_overtakes_is_read_again(server, leader, monkeypatch):
    read_page = Scanner.read_page

    async def read_page_during_reorg(*arguments, **options):
        monkeypatch.setattr(Scanner, "read_page", read_page)
        page = await read_page(*arguments, **options)
        await leader.reorganize(103, length=7)
        await server.wait_for_status(branch_epoch=1)
        return page

    monkeypatch.setattr(Scanner, "read_page", read_page_during_reorg)
    page = await server.get("events", from_block=100, timeout=30)
    assert leader.state.branch_epoch == 1
    assert page["events"] == leader.list_events(100)


async def test_query_waits_for_the_state_that_another_process_has_reported(
    deployment, server, leader, monkeypatch
):
    read_log, lagging_logs, is_released = CommitLog.read, set(), asyncio.Event()

    async def read_after_release(log, sequence):
        if log in lagging_logs:
            await is_released.wait()
        return await read_log(log, sequence)

    known_logs = record_replica_logs(monkeypatch)
    await server.get("")
    lagging_logs.update(known_logs)
    monkeypatch.setattr(CommitLog, "read", read_after_release)
    other_process = await deployment.start_server()
    await leader.mine_blocks(1)
    await other_process.wait_for_status(watermark=111)
    assert (await server.get("events", to_block="finalized"))["to_block"] == 100

    monkeypatch.setattr("chainfill.api.reported_sequences.CATCH_UP_TIMEOUT_SECONDS", 30)
    await leader.mine_blocks(4)
    await other_process.wait_for_status(watermark=115)
    asyncio.get_running_loop().call_later(0.2, is_released.set)
    assert (await server.get("events", to_block="watermark", timeout=30))["to_block"] == 115
