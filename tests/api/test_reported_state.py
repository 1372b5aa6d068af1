"""What a response has reported limits the later ones."""

import asyncio
import shutil
import struct
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.api.context import Chain
from chainfill.api.file_checksums import append_checksum
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    ActivateDefinition,
    DiscardSources,
    LinkEntry,
    MarkWrongBlocks,
    SetFinalized,
    SetSuspectRanges,
    SuspectRange,
)
from chainfill.query.snapshots import ChainReader
from tests.api.deployment import Deployment
from tests.api.scripted_leader import build_config
from tests.api.test_changes import publish_repair
from tests.api.test_rpc import SWAP_FILTER, get_logs
from tests.harness.waiting import wait_until_async


async def test_blocks_that_are_known_to_lack_logs_are_void_for_a_sink(server, leader):
    cursor = (await server.get("changes"))["cursor"]
    await leader.commit(SetSuspectRanges(frozenset([SuspectRange(40, 60, True)]), 40))
    await server.wait_for_status(watermark=39)

    update = await server.get("changes", cursor=cursor)

    assert update["to_block"] == 39
    assert [table["changed_blocks"] for table in update["tables"]] == [
        [{"first_block": 40, "last_block": None}]
    ] * 2


@pytest.mark.parametrize(
    ("build_mutation", "expected_reason"),
    [
        (lambda _: SetSuspectRanges(frozenset([SuspectRange(40, 60, True)]), 40), "from 40 on are being"),
        (lambda _: SetSuspectRanges(first_pending_block=0), "from 0 on are being repaired"),
        (lambda sources: MarkWrongBlocks(sources, (40,)), "wrong logs in block 40"),
        (lambda sources: DiscardSources(sources, 40, 1000), "lost or discarded"),
    ],
    ids=["omission", "lost_creation_events", "wrong_block", "discarded_records"],
)
async def test_every_fall_of_the_watermark_has_an_error(server, leader, build_mutation, expected_reason):
    before, writer_id = await server.get(""), leader.state.history.writer_id
    sources = tuple(source.fingerprint for source in leader.state.definition.sources)

    await leader.commit(SetSuspectRanges(), LinkEntry(writer_id, writer_id, 5.0))
    assert (await server.get(""))["last_error"] is None
    await leader.commit(build_mutation(sources), LinkEntry(writer_id, writer_id, 7.0))
    await leader.commit(SetSuspectRanges(), LinkEntry(writer_id, writer_id, 9.0))

    status = await server.get("")
    assert f"fallen from block {before['watermark']}" in status["last_error"]
    assert expected_reason in status["last_error"] and status["last_error_time"] == 7.0
    assert status["branch_epoch"] > before["branch_epoch"]
    restored = ChainState.decode_checkpoint(leader.state.sequence, leader.state.encode_checkpoint())
    assert restored.last_error == (status["last_error"], 7.0)


async def test_latest_logs_never_end_below_the_block_number_of_another_process(
    deployment, server, leader, monkeypatch
):
    chains, wait_for_reported_state = [], Chain.wait_for_reported_state

    def record_chain(chain):
        chains.append(chain)
        return wait_for_reported_state(chain)

    monkeypatch.setattr(Chain, "wait_for_reported_state", record_chain)
    lagging_server = await deployment.start_server()
    assert "result" in await get_logs(lagging_server, **SWAP_FILTER)
    monkeypatch.setattr(chains[-1].reader.replica, "synchronize", lambda **_: asyncio.Event().wait())
    await leader.mine_blocks(1)
    body = {"jsonrpc": "2.0", "id": 1, "method": "eth_blockNumber"}
    while (await server.get("rpc", method="POST", body=body)).get("result") != hex(111):
        pass

    assert (await get_logs(lagging_server, **SWAP_FILTER))["error"]["code"] == -32002
    assert "result" in await get_logs(lagging_server, **SWAP_FILTER, toBlock="0x20")


@pytest.mark.slow
async def test_stream_takes_back_the_blocks_that_are_known_to_lack_logs(server, leader):
    subscriber, later_subscriber = [await server.subscribe(from_block=number) for number in (5, 70)]
    for item in (subscriber, later_subscriber):
        await item.read_until("heartbeat", to_block=110)

    await leader.commit(SetSuspectRanges(frozenset([SuspectRange(40, 60, True)]), 40))

    assert (await subscriber.read_until("heartbeat", watermark=39)).data["to_block"] == 39
    assert (await later_subscriber.read_until("heartbeat", watermark=39)).data["to_block"] == 110
    await leader.commit(SetSuspectRanges())
    await subscriber.read_until("heartbeat", to_block=110)
    rollbacks = [message.data for message in subscriber.messages if message.name == "rollback"]
    assert rollbacks == [{"ancestor_block": 39, "reason": "repair"}]
    assert subscriber.events == leader.list_events(5)


async def test_repair_of_finalized_events_counts_for_the_alert(server, leader):
    await leader.reorganize(105, length=6)
    await publish_repair(server, leader)

    async with server.request("/metrics") as response:
        assert 'chainfill_error_rollbacks{chain="test"} 1.0' in await response.text()


@pytest.mark.slow
async def test_stream_above_a_lowered_watermark_is_stale_without_a_confirmation(server, leader):
    subscriber = await server.subscribe(from_block=70)
    await subscriber.read_until("heartbeat", to_block=110, stale=False)
    await leader.commit(SetSuspectRanges(frozenset([SuspectRange(40, 60, True)]), 40))
    await subscriber.read_until("heartbeat", watermark=39)

    leader.is_reporting = False
    await leader.commit()

    async with asyncio.timeout(15):
        await subscriber.read_until("heartbeat", to_block=110, stale=True)
    assert "stale" in [message.name for message in subscriber.messages]


async def test_latest_waits_for_the_confirmation_of_a_watermark_that_a_status_has_shown(server, leader):
    await server.get("events", to_block=110)
    leader.is_reporting = False
    await leader.mine_blocks(1)
    await server.wait_for_status(watermark=111)

    assert (await server.get_error("events", 503, to_block="latest", timeout=0))["code"] == "stale_head"
    leader.is_reporting = True
    assert (await server.get("events", to_block="latest"))["to_block"] == 111


async def start_lagging_server(deployment, monkeypatch):
    """Return a server whose replica reads no further entry."""
    chains, wait_for_reported_state = [], Chain.wait_for_reported_state

    def record_chain(chain):
        chains.append(chain)
        return wait_for_reported_state(chain)

    monkeypatch.setattr(Chain, "wait_for_reported_state", record_chain)
    server, is_blocked = await deployment.start_server(), asyncio.Event()
    await server.get("events", timeout=60)

    async def block_reads(**_):
        is_blocked.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(chains[-1].reader.replica, "synchronize", block_reads)
    await is_blocked.wait()
    return server


@pytest.mark.parametrize("damage", ["none", "unused slot", "used slots", "deleted directory"])
async def test_process_that_is_cut_off_refuses_a_watermark_below_the_status(
    deployment, server, leader, monkeypatch, damage
):
    lagging_server = await start_lagging_server(deployment, monkeypatch)
    [path] = deployment.directory.glob("cache/api/*/*.reported")
    if damage == "deleted directory":
        shutil.rmtree(path.parent)
    await leader.mine_blocks(1)
    await server.wait_for_status(watermark=111)
    if damage.endswith(("slot", "slots")):
        data = path.read_bytes()
        path.write_bytes(
            data + b"\x7f" * 8 if damage == "unused slot" else bytes(byte & 0xF0 for byte in data)
        )

    assert (await lagging_server.get_error("events", 503, to_block="watermark", timeout=0))[
        "code"
    ] == "unavailable"
    for to_block in 100, "finalized":
        assert await lagging_server.list_items("events", to_block=to_block) == leader.list_events(0, 100)
    assert (await server.get("events", to_block="watermark", timeout=60))["to_block"] == 111


async def test_process_that_is_cut_off_refuses_a_finalized_block_below_the_status(
    deployment, server, leader, monkeypatch
):
    lagging_server = await start_lagging_server(deployment, monkeypatch)
    await leader.commit(SetFinalized(105))
    await server.wait_for_status(finalized_block=105)

    error = await lagging_server.get_error("events", 503, to_block="finalized", timeout=0)
    assert "behind the finalized block" in error["message"]
    assert await lagging_server.list_items("events", to_block=100) == leader.list_events(0, 100)


async def test_process_that_is_cut_off_refuses_a_config_before_the_status(
    deployment, server, leader, monkeypatch
):
    lagging_server = await start_lagging_server(deployment, monkeypatch)
    await leader.propose_config(build_config('transaction_fields = ["from"]'))
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(config_version=leader.definition.version)

    assert "behind the config" in (await lagging_server.get_error("events", 503, to_block=5))["message"]


async def test_sequence_of_a_lost_log_refuses_no_read(deployment, server, leader, tmp_path_factory):
    async with Deployment(tmp_path_factory.mktemp("lost")) as lost:
        await lost.leader.save_blocks(0, 100)
        while lost.leader.state.sequence < leader.state.sequence + 2000:
            await lost.leader.commit()
        lost._server_count = 7  # Its slot is one that no process of `deployment` writes.
        await (await lost.start_server()).wait_for_status(watermark=100)
    [source], [target] = (item.directory.glob("cache/api/*/*.reported") for item in (lost, deployment))
    with target.open("r+b") as file:
        file.write(source.read_bytes())

    await wait_until_async(lambda: has_logs(server), timeout=60)


@pytest.mark.parametrize("slot_count", [1, 2, 7])
async def test_file_of_an_earlier_release_refuses_no_read(deployment, server, slot_count):
    [path] = deployment.directory.glob("cache/api/*/*.reported")
    path.write_bytes(append_checksum(struct.pack("<Qqq16s", 1, 5000, 5000, b"version")) * slot_count)

    upgraded_server = await deployment.start_server()

    await wait_until_async(lambda: has_logs(upgraded_server), timeout=60)


async def has_logs(server):
    return "result" in await get_logs(server, **SWAP_FILTER)


async def test_event_counters_drop_a_child_index_that_has_failed(tmp_path):
    definition = build_config().chains["test"].definition
    chain = Chain(definition, Mock(), Mock(), Mock(), "api0", tmp_path, Mock())
    chain._counters[definition.cache_key], children = Mock(), chain.children
    chain._load_child_count = AsyncMock(side_effect=RuntimeError)

    assert await chain.count_children() is None
    assert chain.children is not children and not chain._counters


@pytest.mark.parametrize("output_format", ["json", "ndjson"])
async def test_running_read_does_not_send_blocks_that_are_marked_wrong_meanwhile(
    server, leader, monkeypatch, output_format
):
    confirm = ChainReader.confirm

    async def confirm_after_mark(reader, *arguments):
        monkeypatch.setattr(ChainReader, "confirm", confirm)
        await leader.commit(SetSuspectRanges(frozenset([SuspectRange(4, 6, True)]), 4))
        await reader.replica.synchronize()
        await confirm(reader, *arguments)

    monkeypatch.setattr(ChainReader, "confirm", confirm_after_mark)
    error = await server.get_error("events", 503, to_block=100, format=output_format, timeout=0)
    assert (error["code"], error["watermark"]) == ("incomplete_range", 3)
