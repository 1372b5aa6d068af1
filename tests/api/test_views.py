"""Views through the API, with the real bulk service."""

import errno
import json
import os
import signal

import pytest

from chainfill.metastore import manifest as records
from chainfill.metastore.stored_config import apply_config
from chainfill.query.sql.sandbox.connection import SandboxConnection
from chainfill.query.views import engine_client
from chainfill.query.views.layers import LayerWriter
from chainfill.query.views.placement import place_views
from tests.api.deployment import CONFIG_KEY
from tests.api.scripted_leader import POOL_A, POOL_B, POOL_C, WALLETS, build_config
from tests.api.test_openapi import check_get_routes
from tests.query.views.local_views import format_views

TRADES = (
    "SELECT address AS pool, sender, count(*) AS swap_count, sum(amount) AS net FROM Pool_Swap GROUP BY ALL"
)
TIMEOUT = 120


def list_expected_rows(leader, last_block=None):
    groups = {}
    for event in leader.list_events(0, last_block, ["Pool"]):
        groups.setdefault((event["address"], event["args"]["sender"]), []).append(
            int(event["args"]["amount"])
        )
    return [
        {"pool": pool, "sender": sender, "swap_count": len(amounts), "net": str(sum(amounts))}
        for (pool, sender), amounts in sorted(groups.items())
    ]


async def list_rows(server, path="views/trades", **parameters):
    rows = []
    while True:
        page = await server.get(path, timeout=TIMEOUT, **parameters)
        rows += page["rows"]
        if (cursor := page["next_cursor"]) is None:
            return rows
        parameters["cursor"] = cursor


async def run_sql(server, query, **fields):
    body = {"query": query, "timeout": TIMEOUT, **fields}
    result = await server.get("/v1/sql", method="POST", body=body)
    return [
        dict(zip((item["name"] for item in result["columns"]), row, strict=True)) for row in result["rows"]
    ]


async def fetch_changes(server, to_block, expected_status=200, **body):
    body["to_block"] = to_block
    return await server.get(
        "views/trades/changes", expected_status, method="POST", body={"timeout": TIMEOUT} | body
    )


async def check_pages_and_filters(server, leader):
    rows, pool, sender = list_expected_rows(leader), f"0x{POOL_B.hex()}", f"0x{WALLETS[1].hex()}"
    assert await list_rows(server, limit=2) == rows
    assert await list_rows(server, limit=4, order="desc") == rows[::-1]
    assert await list_rows(server, pool=f"0x{POOL_B.hex().upper()}") == [r for r in rows if r["pool"] == pool]
    assert await list_rows(server, sender=sender, limit=1) == [r for r in rows if r["sender"] == sender]
    for to_block, last_block in ((105, 105), (30, 30), (0, 0), ("finalized", 100)):
        assert await list_rows(server, to_block=to_block) == list_expected_rows(leader, last_block)
    page = await server.get("views/trades", limit=1)
    assert (page["to_block"], page["finalized_block"]) == (110, 100)
    for status, path, parameters, text in (
        (404, "views/other", {}, "are: trades"),
        (400, "views/trades", {"net": 1}, "pool, sender"),
        (400, "views/trades", {"cursor": page["next_cursor"], "pool": pool}, "another query"),
        (400, "views/trades", {"cursor": page["next_cursor"], "to_block": 7}, "to_block=110"),
        (503, "views/trades", {"to_block": 111, "timeout": 0}, "above the watermark"),
    ):
        assert text in (await server.get_error(path, status, **parameters))["message"]


async def check_sql(server, leader):
    rows = list_expected_rows(leader)
    assert await run_sql(server, "SELECT * EXCLUDE chain FROM test.trades ORDER BY ALL") == rows
    query = f"SELECT sum(net) AS net FROM trades WHERE pool = '0x{POOL_A.hex().upper()}'"
    expected = sum(
        int(row["net"]) for row in list_expected_rows(leader, 103) if row["pool"][2:] == POOL_A.hex()
    )
    assert await run_sql(server, query, to_block=103) == [{"net": str(expected)}]
    assert await run_sql(server, "SELECT count(*) AS n FROM trades") == [{"n": len(rows)}]
    assert {"chain": "test", "name": "trades"} in await run_sql(server, "SHOW TABLES")
    (view,) = (await server.get("views"))["views"]
    assert (view["table"], view["sql"]) == ("test.trades", TRADES)
    assert view["columns"][1::2] == [
        {"name": "sender", "type": "VARCHAR", "is_key": True},
        {"name": "net", "type": "BIGNUM", "is_key": False},
    ]


async def check_new_blocks_and_reorg(server, leader):
    rows, page = list_expected_rows(leader), await server.get("views/trades", limit=1)
    copy = await fetch_changes(server, 110)
    assert [row for _, _, row in copy["groups"]] == rows
    await leader.mine_blocks(1)
    await server.wait_for_status(views=[{"name": "trades", "built_block": 111, "error": None}])
    assert await list_rows(server, cursor=page["next_cursor"]) == rows[1:]
    update = await fetch_changes(server, 111, cursor=copy["poll_cursor"])
    assert [row for _, _, row in update["groups"]] == [r for r in list_expected_rows(leader) if r not in rows]

    await leader.reorganize(103, 9)
    await server.wait_for_status(watermark=112)
    assert await list_rows(server) == list_expected_rows(leader)
    assert POOL_C.hex() not in json.dumps(list_expected_rows(leader))
    error = await server.get_error("views/trades", 409, cursor=page["next_cursor"], timeout=TIMEOUT)
    assert (error["ancestor_block"], error["resume_cursor"]) == (103, None)
    error = (await fetch_changes(server, 112, 409, cursor=update["poll_cursor"]))["error"]
    reverted = await fetch_changes(
        server, 103, cursor=error["resume_cursor"], keys=[item[0] for item in copy["groups"]]
    )
    assert sorted(map(str, (row for _, _, row in reverted["groups"]))) == list(
        map(str, list_expected_rows(leader, 103))
    )


@pytest.mark.slow
async def test_view_equals_its_events_in_every_interface(deployment, leader):
    config = place_views(build_config(format_views(trades=TRADES)))
    await leader.propose_config(config)
    await leader.commit(records.ActivateDefinition())
    await leader.save_blocks(0, 49)
    await leader.save_blocks(50, 100)
    await leader.mine_blocks(10)
    server = await deployment.start_server(config)
    await server.wait_for_status(state="live")
    await check_pages_and_filters(server, leader)
    await check_sql(server, leader)
    await check_get_routes(server, await server.get("/openapi.json"), lambda path: "/views" in path)
    await check_new_blocks_and_reorg(server, leader)


async def start_view_server(deployment, leader, sql):
    config = place_views(build_config(format_views(trades=sql)))
    await leader.propose_config(config)
    await leader.commit(records.ActivateDefinition())
    await leader.save_blocks(0, 100)
    server = await deployment.start_server(config)
    await server.wait_for_status(watermark=100)
    return server


@pytest.mark.slow
async def test_pages_continue_at_keys_that_exceed_a_url(deployment, leader):
    sql = "SELECT repeat('x', 70000) || sender AS name, count(*) AS n FROM Pool_Swap GROUP BY ALL"
    server = await start_view_server(deployment, leader, sql)
    names = [f"{'x' * 70000}0x{wallet.hex()}" for wallet in WALLETS]
    for order, step in ("asc", 1), ("desc", -1):
        assert [row["name"] for row in await list_rows(server, limit=1, order=order)] == names[::step]


@pytest.mark.slow
async def test_copy_of_a_view_goes_back_below_blocks_that_are_known_to_be_wrong(deployment, leader):
    server = await start_view_server(deployment, leader, TRADES)
    cursor = (await fetch_changes(server, 100))["poll_cursor"]
    await leader.commit(records.SetSuspectRanges(frozenset([records.SuspectRange(30, 30, True)]), 30))
    await server.wait_for_status(watermark=29)

    error = (await fetch_changes(server, 100, 409, cursor=cursor, timeout=0))["error"]
    assert (error["ancestor_block"], error["reason"]) == (29, "repair")
    assert (await fetch_changes(server, 29, cursor=error["resume_cursor"]))["groups"] == []


@pytest.mark.slow
async def test_copy_of_a_view_has_the_active_config_while_its_source_changes(deployment, leader):
    server = await start_view_server(deployment, leader, TRADES)
    rows, text = list_expected_rows(leader), f'chains.test.addresses = ["0x{"99" * 20}"]'
    config = place_views(build_config(text + format_views(trades=TRADES)))
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    await server.wait_for_status(pending_config_version=leader.definition.version)

    assert [row for _, _, row in (await fetch_changes(server, 100, timeout=0))["groups"]] == rows


@pytest.mark.slow
async def test_full_disk_is_named_as_the_cause(deployment, leader, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(LayerWriter, "append_rows", fail_write)
    server = await start_view_server(deployment, leader, TRADES)

    error = await server.get_error("views/trades", 503, to_block=100, timeout=TIMEOUT)

    assert "cannot be stored: No space left on device" in error["message"]


@pytest.mark.slow
async def test_paused_engine_is_replaced(deployment, leader, monkeypatch):
    server = await start_view_server(deployment, leader, TRADES)
    await list_rows(server, to_block=100)
    initialize, paused_pids = SandboxConnection.__init__, []

    def pause_first_engine(connection, reader, writer, pid):
        initialize(connection, reader, writer, pid)
        if not paused_pids:
            paused_pids.append(pid)
            os.kill(pid, signal.SIGSTOP)

    monkeypatch.setattr(engine_client, "SILENCE_SECONDS", 1.0)
    monkeypatch.setattr(SandboxConnection, "__init__", pause_first_engine)
    try:
        error = await server.get_error("views/trades", 503, to_block=50, timeout=TIMEOUT)
        assert "engine has not answered" in error["message"]
        assert await list_rows(server, to_block=50) == list_expected_rows(leader, 50)
    finally:
        os.kill(paused_pids[0], signal.SIGKILL)
