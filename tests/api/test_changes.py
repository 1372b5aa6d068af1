"""What cursors, anchors and streams learn from the change feed."""

import base64
import contextlib
import json
from pathlib import Path

import aiohttp
import msgspec
import pytest

from chainfill.api.routes import changes
from chainfill.metastore.log_history import EntryId
from chainfill.metastore.manifest import (
    ActivateDefinition,
    Change,
    ChangeReason,
    MarkRestored,
    ProposeDefinition,
    PublishChanges,
    RecordKind,
    RemoveRecords,
    ReportHead,
    Rollback,
    SetFinalized,
    SetObjectNamespace,
    SkipEpochs,
)
from chainfill.metastore.stored_config import apply_config
from chainfill.model.config import parse_config
from chainfill.query.cursors import Cursor, decode_token, encode_cursor
from chainfill.query.scan.scanner import Scanner
from chainfill.query.table_changes import FeedCursor
from tests.api.deployment import CONFIG_KEY
from tests.api.scripted_leader import (
    CONFIG_TEXT,
    FACTORY_BIT,
    POOL_A,
    POOL_B,
    POOL_BIT,
    SWAP_TOPIC,
    TOKEN,
    TOKEN_BIT,
    TOKEN_SOURCE_TEXT,
    build_config,
    get_block_hash,
)
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import format_hex


async def publish_repair(server, leader):
    """Report that swaps of pool A have changed in blocks 41 to 45."""
    values = leader.definition.sources[1].fingerprint, POOL_A, SWAP_TOPIC
    change = Change(ChangeReason.REPAIR, 40, 45, *(frozenset([value]) for value in values), RecordKind.EVENTS)
    await leader.commit(PublishChanges((change,)))
    await server.wait_for_status(branch_epoch=leader.state.feed.epoch)


async def test_repair_rolls_back_only_the_cursors_that_covered_it(server, leader):
    affected = [({}, 40), ({"source": "Pool"}, 40), ({"event": "Swap", "from_block": 44}, 43)]
    unaffected = [
        ("events", {"source": "Factory"}),
        ("events", {"event": "PoolCreated"}),
        ("events", {"address": format_hex(POOL_B)}),
        ("events", {"from_block": 46}),
        ("events", {"to_block": 40}),
        ("children", {}),
    ]
    affected_pages = [await server.get("events", limit=1000, **filters) for filters, _ in affected]
    unaffected_pages = [await server.get(path, limit=1000, **filters) for path, filters in unaffected]
    shallow_page, deep_page = [await server.get("events", order="desc", limit=limit) for limit in (5, 150)]

    await publish_repair(server, leader)

    assert leader.state.branch_epoch == 0
    for (filters, ancestor), page in zip(affected, affected_pages, strict=True):
        error = await server.get_error("events", 409, cursor=page["poll_cursor"], **filters)
        assert (error["code"], error["reason"], error["ancestor_block"]) == ("reorg", "repair", ancestor)
        rest = await server.list_items("events", cursor=error["resume_cursor"], **filters)
        assert rest == await server.list_items("events", **filters | {"from_block": ancestor + 1})
    for (path, filters), page in zip(unaffected, unaffected_pages, strict=True):
        assert (await server.get(path, cursor=page["poll_cursor"], **filters))[path] == []
    await server.get("events", order="desc", cursor=shallow_page["next_cursor"])
    error = await server.get_error("events", 409, order="desc", cursor=deep_page["next_cursor"])
    assert (error["ancestor_block"], error["resume_cursor"]) == (40, None)


@pytest.mark.parametrize("order", ["asc", "desc"])
async def test_pages_wait_while_another_source_is_fetched_again_from_below_them(server, leader, order):
    query = {"source": "Pool", "from_block": 60, "to_block": "finalized", "order": order}
    expected = await server.list_items("events", **query)
    page = await server.get("events", limit=5, **query)
    fingerprint = leader.definition.sources[0].fingerprint
    change = Change(ChangeReason.REPAIR, 49, sources=frozenset([fingerprint]))
    records = leader.state.get_records(RecordKind.EVENTS, 50) + leader.state.get_records(
        RecordKind.CHILDREN, 50
    )
    await leader.commit(RemoveRecords(tuple(record.id for record in records)), PublishChanges((change,)))
    await server.wait_for_status(watermark=49)

    error = await server.get_error("events", 503, cursor=page["next_cursor"], timeout=0, **query)
    await leader.save_blocks(50, 100)

    assert error["code"] == "incomplete_range"
    assert page["events"] + await server.list_items("events", cursor=page["next_cursor"], **query) == expected


async def test_stream_is_rolled_back_only_if_it_has_sent_the_repaired_blocks(server, leader):
    history, live = await server.subscribe(from_block=0), await server.subscribe()
    await history.read_until("finalized", finalized_block=100)

    await publish_repair(server, leader)
    await leader.mine_blocks(1)

    await history.read_until("rollback", ancestor_block=40, reason="repair")
    for subscriber in (history, live):
        await subscriber.read_until("events", to_block=111)
    assert (history.events, live.events) == (leader.list_events(), leader.list_events(111))
    assert "rollback" not in [message.name for message in live.messages]


async def test_finalized_anchor_outlasts_thousands_of_reorgs_but_not_a_repair(server, leader):
    await leader.reorganize(101, length=9)
    await leader.commit(SetFinalized(105))
    anchor = {"branch_epoch": 1, "anchor_block": 105, "to_block": 105}
    await leader.commit(*[Rollback(109, get_block_hash(109, 1), "reorg", 0.0)] * 4200)
    await server.wait_for_status(branch_epoch=4201)

    assert await server.list_items("events", **anchor) == leader.list_events(last_block=105)
    assert (await server.get_error("events", 409, **anchor | {"anchor_block": 110}))["ancestor_block"] == 109

    await publish_repair(server, leader)
    assert (await server.get_error("events", 409, format="ndjson", **anchor))["reason"] == "repair"
    await server.get("events", source="Factory", **anchor)


async def test_cursor_of_format_1_continues_and_learns_of_changes(server, leader):
    page = await server.get("events", limit=1000)
    fields = msgspec.msgpack.decode(base64.urlsafe_b64decode(page["poll_cursor"] + "=="))
    cursor = base64.urlsafe_b64encode(msgspec.msgpack.encode(fields[:8])).decode().rstrip("=")
    await leader.mine_blocks(1)
    assert await server.list_items("events", cursor=cursor, to_block=111) == leader.list_events(111)

    await publish_repair(server, leader)

    assert (await server.get_error("events", 409, cursor=cursor))["ancestor_block"] == 40


async def test_anchored_request_is_never_answered_under_a_pending_config(deployment, server, leader):
    active_version, config = leader.definition.version, build_config(TOKEN_SOURCE_TEXT)
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    await leader.save_blocks(0, 40, TOKEN_BIT)
    filters, anchor = {"address": format_hex(TOKEN), "to_block": 40}, {"branch_epoch": 0, "anchor_block": 100}
    await server.wait_for_status(pending_config_version=leader.definition.version)
    assert len(await server.list_items("events", **filters)) == 41

    assert (await server.get("events", **filters, **anchor))["config_version"] == active_version
    error = await server.get_error("events", 503, source="Token", timeout=0, **filters, **anchor)
    assert error["code"] == "incomplete_range"


@pytest.mark.parametrize("is_cursor_older", [False, True])
async def test_anchor_and_cursor_keep_an_event_that_the_pending_config_removes(
    deployment, server, leader, is_cursor_older
):
    await apply_config(deployment.store, CONFIG_KEY, config := build_config(TOKEN_SOURCE_TEXT))
    await leader.propose_config(config)
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(config_version=leader.definition.version)
    filters = {"source": "Token", "event": "Transfer", "to_block": 100}
    events = await server.list_items("events", **filters)
    cursor = (await server.get("events", limit=1, **filters))["next_cursor"]
    if is_cursor_older:
        config = build_config(TOKEN_SOURCE_TEXT + TOKEN_SOURCE_TEXT.replace("Token", "Twin"))
        await apply_config(deployment.store, CONFIG_KEY, config)
        await leader.propose_config(config)
        await leader.commit(ActivateDefinition())

    config = build_config(TOKEN_SOURCE_TEXT.replace("Transfer", "Approval"))
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    status = await server.wait_for_status(pending_config_version=leader.definition.version)

    anchor = {"branch_epoch": status["branch_epoch"], "anchor_block": 100}
    assert await server.list_items("events", **filters, **anchor) == events
    assert await server.list_items("events", **filters, cursor=cursor) == events[1:]


async def test_stream_that_resumes_from_a_config_rollback_gets_the_config_message(deployment, server, leader):
    subscriber, config = await server.subscribe(from_block=0), build_config(TOKEN_SOURCE_TEXT)
    await subscriber.read_until("finalized", finalized_block=100)
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(ActivateDefinition())
    rollback = await subscriber.read_until("rollback", reason="config")

    resumed = await server.subscribe(from_block=0, headers={"Last-Event-ID": rollback.id})

    message = await resumed.read_message()
    assert (message.name, message.data["config_version"]) == ("config", leader.definition.version)


def run_during_export(monkeypatch, action):
    """Make the next scan stop after its first batch, of block 2 alone, until `action` is done."""
    scan = Scanner.scan

    async def scan_with_pause(scanner, snapshot, event_filter, scan_range):
        monkeypatch.setattr(Scanner, "scan", scan)
        async for logs in scan(scanner, snapshot, event_filter, scan_range._replace(last_block=2)):
            yield logs
        await action()
        async for logs in scan(scanner, snapshot, event_filter, scan_range._replace(first_block=3)):
            yield logs

    monkeypatch.setattr(Scanner, "scan", scan_with_pause)


async def test_export_continues_when_a_replaced_object_is_deleted(deployment, server, leader, monkeypatch):
    async def replace_object():
        [record] = leader.state.get_records(RecordKind.EVENTS, 50, 100)
        await leader.commit(RemoveRecords((record.id,)))
        await leader.save_blocks(50, 100, FACTORY_BIT)
        [children] = leader.state.get_records(RecordKind.CHILDREN, 50, 100)
        await leader.commit(RemoveRecords((children.id,)))
        await leader.save_blocks(50, 100, POOL_BIT)
        await server.get("")
        (deployment.objects.path / record.logs.key).unlink()

    run_during_export(monkeypatch, replace_object)
    async with server.request("events", format="ndjson") as response:
        assert list(map(json.loads, (await response.read()).splitlines())) == leader.list_events()


async def test_export_is_aborted_by_a_repair_of_rows_that_it_has_sent(server, leader, monkeypatch):
    async def repair_sent_rows():
        await leader.commit(PublishChanges((Change(ChangeReason.REPAIR, 1, 2),)))
        await server.wait_for_status(branch_epoch=1)

    run_during_export(monkeypatch, repair_sent_rows)
    with pytest.raises(aiohttp.ClientError):
        async with server.request("events", format="ndjson") as response:
            await response.read()


@pytest.mark.parametrize("to_block", ["latest", "finalized"])
async def test_change_feed_is_not_current_during_a_catch_up(deployment, leader, monkeypatch, to_block):
    is_report_fresh, results = changes._is_current, [False]

    def record_result(reader):
        results.append(is_report_fresh(reader))
        return results[-1]

    async def get_page_with_fresh_report():
        """Without a head report of a known age, no page is current."""
        page = await server.get("changes", to_block=to_block)
        return results[-1] and page

    monkeypatch.setattr(changes, "_is_current", record_result)
    server = await deployment.start_server()
    for blocks, is_current in [((0, 29), False), ((30, 100), True)]:
        await leader.save_blocks(*blocks)
        await server.wait_for_status(watermark=blocks[1], head_block=100)
        assert (await wait_until_async(get_page_with_fresh_report))["is_current"] is is_current


async def test_feed_cursor_above_the_end_of_the_log_reloads_all_tables(server, leader):
    cursor = decode_token((await server.get("changes"))["cursor"], FeedCursor)
    for is_lost in (False, True):
        entry = EntryId(leader.state.history.writer_id, leader.state.sequence + 1000 * is_lost)
        token = encode_cursor(msgspec.structs.replace(cursor, position=cursor.position._replace(entry=entry)))
        update = await server.get("changes", cursor=token, timeout=0)
        assert {bool(table["changed_blocks"]) for table in update["tables"]} == {is_lost}


@pytest.mark.parametrize("anchor", [{}, {"branch_epoch": 0, "anchor_block": 100}], ids=["plain", "anchored"])
async def test_export_continues_after_an_unrelated_config_change_and_a_reorg_above_it(
    deployment, server, leader, monkeypatch, anchor
):
    async def add_source_and_reorganize():
        await apply_config(deployment.store, CONFIG_KEY, config := build_config(TOKEN_SOURCE_TEXT))
        await leader.propose_config(config)
        await leader.save_blocks(0, 110, TOKEN_BIT)
        await leader.commit(ActivateDefinition())
        await leader.reorganize(108, 2)
        await server.wait_for_status(config_version=leader.definition.version, branch_epoch=1, watermark=110)

    run_during_export(monkeypatch, add_source_and_reorganize)

    async with server.request(
        "events", format="ndjson", source="Pool", to_block=110, timeout=30, **anchor
    ) as response:
        lines = (await response.read()).splitlines()
    assert leader.state.branch_epoch == 1
    assert list(map(json.loads, lines)) == leader.list_events(sources=["Pool"])


@pytest.mark.parametrize("sources", [["Pool"], ["Pool", "Token"]], ids=["another", "its own"])
async def test_export_continues_only_after_the_removal_of_another_source_and_a_reorg_above_it(
    deployment, server, leader, monkeypatch, sources
):
    async def remove_source_and_reorganize():
        await apply_config(deployment.store, CONFIG_KEY, build_config())
        await leader.propose_config(build_config())
        await leader.commit(ActivateDefinition())
        await leader.reorganize(108, 2)
        await server.wait_for_status(config_version=leader.definition.version, branch_epoch=1, watermark=110)

    await apply_config(deployment.store, CONFIG_KEY, config := build_config(TOKEN_SOURCE_TEXT))
    await leader.propose_config(config)
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(config_version=leader.definition.version)
    run_during_export(monkeypatch, remove_source_and_reorganize)

    async with server.request(
        "events", format="ndjson", source=sources, to_block=110, timeout=30
    ) as response:
        with pytest.raises(aiohttp.ClientError) if "Token" in sources else contextlib.nullcontext():
            lines = (await response.read()).splitlines()
            assert list(map(json.loads, lines)) == leader.list_events(sources=sources)


async def test_export_keeps_its_source_names_after_the_sources_have_moved(
    deployment, server, leader, monkeypatch
):
    async def switch_config(text):
        await apply_config(deployment.store, CONFIG_KEY, config := parse_config(text, Path()))
        await leader.commit(ProposeDefinition(config.chains["test"].definition), ActivateDefinition())
        return config.chains["test"].definition.version

    async def remove_source_and_reorganize():
        version = await switch_config(CONFIG_TEXT)
        leader.definition = build_config().chains["test"].definition
        await leader.reorganize(108, 2)
        await server.wait_for_status(config_version=version, branch_epoch=1, watermark=110)

    await leader.propose_config(build_config(TOKEN_SOURCE_TEXT))
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(ActivateDefinition())
    version = await switch_config(
        CONFIG_TEXT.replace("[sources.Factory]", TOKEN_SOURCE_TEXT + "[sources.Factory]")
    )
    await server.wait_for_status(config_version=version)
    run_during_export(monkeypatch, remove_source_and_reorganize)

    sources = ["Factory", "Pool"]
    async with server.request(
        "events", format="ndjson", source=sources, to_block=110, timeout=30
    ) as response:
        assert list(map(json.loads, (await response.read()).splitlines())) == leader.list_events()


async def test_restore_does_not_excuse_a_cursor_of_an_earlier_loss(server, leader):
    token = (await server.get("events", limit=1))["next_cursor"]
    cursor = decode_token(token, Cursor)
    lost_token = encode_cursor(msgspec.structs.replace(cursor, entry=cursor.entry._replace(writer_id=1)))

    await leader.commit(SkipEpochs(1000), MarkRestored(2000))
    await server.wait_for_status(branch_epoch=2000)

    assert (await server.get("events", cursor=token))["events"]
    assert (await server.get_error("events", 409, cursor=lost_token))["ancestor_block"] == -1


async def test_format_2_feed_cursor_above_the_watermark_is_rolled_back_before_a_new_term(server, leader):
    cursor = decode_token((await server.get("changes"))["cursor"], FeedCursor)
    for to_block, expected in [(110, []), (115, [111])]:
        position = cursor.position._replace(entry=None)
        token = encode_cursor(msgspec.structs.replace(cursor, position=position, to_block=to_block))
        table, *_ = (await server.get("changes", cursor=token, timeout=0))["tables"]
        assert [blocks["first_block"] for blocks in table["changed_blocks"]] == expected


async def test_restore_reports_the_blocks_whose_branch_is_unknown(server, leader):
    cursor = decode_token((await server.get("changes"))["cursor"], FeedCursor)
    other_cursor = msgspec.structs.replace(cursor, namespace="other")
    assert (await server.get("changes", cursor=encode_cursor(other_cursor)))["reorg_block"] == 0
    await publish_repair(server, leader)
    assert (await server.get("changes", cursor=encode_cursor(cursor)))["reorg_block"] is None

    await leader.commit(MarkRestored(1000), SetObjectNamespace("scripted", 0.0))
    lost_cursor = msgspec.structs.replace(cursor, position=cursor.position._replace(epoch=500))
    assert (await server.get("changes", cursor=encode_cursor(lost_cursor)))["reorg_block"] == 101


async def test_routes_without_argument_filters_refuse_them(server):
    for path in "changes", "calls/other":
        message = (await server.get_error(path, 400, **{"args.a": 1}))["message"]
        assert "Unknown parameter 'args.a'" in message and "args.NAME" not in message
    assert "Unknown calls table" in (await server.get_error("calls/other", 404))["message"]


async def test_feed_is_not_current_at_the_ancestor_of_a_longer_branch(server, leader):
    await leader.mine_blocks(1)
    await server.get("events", to_block=111, limit=1, timeout=60)
    leader.is_reporting = False
    await leader.commit()
    await leader.reorganize(110, length=0)
    await leader.commit(ReportHead(112, 110, leader.state.sequence))

    update = await server.get("changes")
    assert (update["to_block"] in (100, 110), update["is_current"]) == (True, False)
