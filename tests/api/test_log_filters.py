"""Log filters and log subscriptions, on two API servers of one node."""

import asyncio
import contextlib
import json
import random
import socket
import time
from pathlib import Path

import aiohttp
import pytest

from chainfill.api import responses
from chainfill.api.admission.control import AdmissionControl
from chainfill.api.auth import keys
from chainfill.api.jsonrpc import filters, log_watch, routes, websocket
from chainfill.api.jsonrpc_state import filter_store, sent_logs
from chainfill.metastore import replica
from chainfill.metastore.manifest import (
    ActivateDefinition,
    AppendBlocks,
    Change,
    ChangeReason,
    PublishChanges,
    RecordKind,
    RemoveRecords,
    SetFinalized,
    SetSuspectRanges,
    SuspectRange,
)
from chainfill.metastore.stored_config import apply_config
from chainfill.model.config import parse_config
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from tests.api.deployment import CONFIG_KEY
from tests.api.log_clients import CallError, FilterClient, SocketClient, build_call, call_rpc
from tests.api.scripted_leader import (
    CONFIG_TEXT,
    POOL_A,
    POOL_B,
    POOL_C,
    SWAP_TOPIC,
    TOKEN,
    TOKEN_BIT,
    TOKEN_SOURCE_TEXT,
    TRANSFER_TOPIC,
    build_config,
    get_block_hash,
)
from tests.api.test_access import build_headers, wait_for_response
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import format_hex

SWAPS = {"address": [format_hex(POOL_A), format_hex(POOL_B)], "topics": [format_hex(SWAP_TOPIC)]}
TRANSFERS = {"address": format_hex(TOKEN), "topics": [format_hex(TRANSFER_TOPIC)]}

with_both_clients = pytest.mark.parametrize("client_type", [FilterClient, SocketClient])


@pytest.fixture
async def servers(deployment, server):
    other_server = await deployment.start_server()
    await other_server.wait_for_status(state="live")
    return [server, other_server]


def list_logs(leader, first_block, last_block=None, log_filter=SWAPS):
    last_block = len(leader.branches) - 1 if last_block is None else last_block
    return [
        {
            "address": format_hex(log.address),
            "topics": [*map(format_hex, log.topics)],
            "data": format_hex(log.data),
            "blockNumber": hex(log.block_number),
            "blockHash": format_hex(log.block_hash),
            "transactionHash": format_hex(log.transaction_hash),
            "transactionIndex": hex(log.transaction_index),
            "logIndex": hex(log.log_index),
            "blockTimestamp": hex(log.block_timestamp),
            "removed": False,
        }
        for log, *_ in leader._generate_blocks(first_block, last_block)
        if format_hex(log.address) in log_filter["address"]
    ]


def list_block_numbers(logs):
    return [int(log["blockNumber"], 16) for log in logs]


async def repair_blocks(leader, changed_block):
    """Replace the record of blocks 50 to 100. The change names all of them."""
    if changed_block is not None:
        leader.branches[changed_block] += 1
    (record,) = leader.state.get_snapshot(leader.definition).get_records(RecordKind.EVENTS, 50, 100)
    addition, _ = await leader._build_records(50, 100, 3)
    change = Change(ChangeReason.REPAIR, 49, 100)
    await leader.commit(RemoveRecords((record.id,)), addition, PublishChanges((change,)))


async def switch_config(deployment, text):
    await apply_config(deployment.store, CONFIG_KEY, config := build_config(text))
    await deployment.leader.propose_config(config)
    if text:
        await deployment.leader.save_blocks(0, len(deployment.leader.branches) - 1, TOKEN_BIT)
    await deployment.leader.commit(ActivateDefinition())


async def expect_filter_not_found(client):
    with pytest.raises(CallError) as raised:
        await client.wait_for_logs(None)
    assert (raised.value.code, raised.value.message) == (-32000, "filter not found")


@with_both_clients
async def test_reorg_removes_exactly_the_abandoned_logs(servers, leader, client_type):
    client = await client_type.create(servers, SWAPS)
    await client.read_history(servers[0], SWAPS | {"fromBlock": hex(90)})
    await leader.mine_blocks(4)
    await client.wait_for_logs(list_logs(leader, 90))

    await leader.reorganize(112, length=0)
    await client.wait_for_logs(list_logs(leader, 90))
    assert list_block_numbers(client.removed) == [114, 114, 113, 113]

    # Blocks 108 to 110 precede the watch.
    await leader.reorganize(107, length=8)
    await client.wait_for_logs(list_logs(leader, 90))
    assert list_block_numbers(client.removed[4:]) == [111, 111, 110, 110, 109, 109, 108, 108]


@with_both_clients
async def test_reorg_below_the_kept_earlier_logs_ends_the_watch(servers, leader, monkeypatch, client_type):
    monkeypatch.setattr(log_watch, "MAX_EARLIER_LOG_COUNT", 5)
    client = await client_type.create(servers, SWAPS)
    await client.read_history(servers[0], SWAPS | {"fromBlock": hex(90)})
    await leader.reorganize(108, length=3)
    await client.wait_for_logs(list_logs(leader, 90))

    await leader.reorganize(107, length=5)

    await expect_filter_not_found(client)
    assert list_block_numbers(client.removed) == [110, 110, 109, 109]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
async def test_clients_follow_random_reorgs_and_repairs(servers, leader, monkeypatch, seed):
    monkeypatch.setattr(filters, "MAX_POLL_BYTES", 1)
    generator = random.Random(seed)
    clients = [
        await client_type.create(servers, SWAPS | {"fromBlock": hex(40)})
        for client_type in (FilterClient, FilterClient, SocketClient)
    ]
    for _ in range(40):
        action, head_block = generator.random(), len(leader.branches) - 1
        if action < 0.4:
            await leader.mine_blocks(generator.randint(1, 4))
        elif action < 0.8:
            await leader.reorganize(generator.randint(max(101, head_block - 6), head_block - 1), 2)
        else:
            await repair_blocks(leader, generator.choice([None, generator.randint(50, 99)]))
        await generator.choice(clients).receive_logs()
        await asyncio.sleep(generator.choice([0, 0, 0.06]))
    for client in clients:
        await client.wait_for_logs(list_logs(leader, 40))


@with_both_clients
async def test_repair_removes_logs_only_from_the_first_changed_block(servers, leader, client_type):
    client = await client_type.create(servers, SWAPS | {"fromBlock": hex(40)})
    await client.wait_for_logs(list_logs(leader, 40))

    await repair_blocks(leader, None)
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 40))
    assert client.removed == []

    expected_removals = list_logs(leader, 95)[::-1]
    await repair_blocks(leader, 95)
    await client.wait_for_logs(list_logs(leader, 40))
    assert client.removed == [{**log, "removed": True} for log in expected_removals]


@pytest.mark.slow
@with_both_clients
async def test_change_below_the_kept_logs_ends_the_watch(servers, leader, monkeypatch, client_type):
    monkeypatch.setattr(sent_logs, "MAX_HISTORY_BYTES", 5000)
    client = await client_type.create(servers, SWAPS | {"fromBlock": hex(40)})
    for _ in range(12):
        await leader.mine_blocks(1)
        await client.wait_for_logs(list_logs(leader, 40))
    await leader.reorganize(120, length=3)
    await client.wait_for_logs(list_logs(leader, 40))

    await repair_blocks(leader, 95)

    await expect_filter_not_found(client)
    assert list_block_numbers(client.removed) == [122, 122, 121, 121]


@with_both_clients
async def test_repair_below_the_start_is_sent(servers, leader, client_type):
    client = await client_type.create(servers, SWAPS)
    await client.read_history(servers[0], SWAPS | {"fromBlock": hex(90)})
    leader.branches[105] += 1
    snapshot = leader.state.get_snapshot(leader.definition)
    (record,) = snapshot.get_records(RecordKind.EVENTS, 105, 105)
    addition, *_ = await leader._build_records(record.first_block, record.last_block, 3)
    change = Change(ChangeReason.REPAIR, 104, 105)
    await leader.commit(RemoveRecords((record.id,)), addition, PublishChanges((change,)))
    await client.wait_for_logs(list_logs(leader, 90))

    removed_count = len(client.removed)
    await repair_blocks(leader, None)
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 90))
    assert len(client.removed) == removed_count

    for block_number in 97, 95, 99:
        await repair_blocks(leader, block_number)
        await leader.mine_blocks(1)
        await client.wait_for_logs(list_logs(leader, 90))
        assert list_block_numbers(client.removed)[-1] == block_number


@pytest.mark.parametrize("cause", ["restart", "deleted_segment"])
async def test_repair_below_the_start_ends_a_filter_whose_old_logs_are_unknown(
    deployment, server, leader, cause
):
    client = await FilterClient.create([server], SWAPS)
    (record,) = leader.state.get_snapshot(leader.definition).get_records(RecordKind.EVENTS, 50, 100)

    await repair_blocks(leader, 95)
    if cause == "restart":
        client.servers = [await deployment.start_server()]
    else:
        (deployment.objects.path / record.logs.key).unlink()

    await expect_filter_not_found(client)


@with_both_clients
async def test_config_change_that_fetches_no_earlier_log_again_keeps_the_watch(
    deployment, servers, leader, client_type
):
    client = await client_type.create(servers, SWAPS)
    config = parse_config(CONFIG_TEXT.replace("sources.Pool", "sources.Pair"), Path())
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    await leader.commit(ActivateDefinition())
    await servers[0].wait_for_status(config_version=leader.definition.version)
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 111))


@with_both_clients
async def test_config_change_ends_only_a_watch_that_it_no_longer_covers(
    deployment, servers, leader, client_type
):
    swaps = await client_type.create(servers, SWAPS | {"fromBlock": hex(100)})
    await swaps.wait_for_logs(list_logs(leader, 100))
    await switch_config(deployment, TOKEN_SOURCE_TEXT)
    await servers[0].wait_for_status(config_version=leader.definition.version)
    transfers = await client_type.create(servers, TRANSFERS | {"fromBlock": hex(100)})
    await transfers.wait_for_logs(list_logs(leader, 100, log_filter=TRANSFERS))

    await switch_config(deployment, "")
    await leader.mine_blocks(2)

    await expect_filter_not_found(transfers)
    await swaps.wait_for_logs(list_logs(leader, 100))
    assert swaps.removed == transfers.removed == []


@with_both_clients
@pytest.mark.parametrize("end_block", [105, 110])
async def test_end_block_of_the_chain_ends_a_watch_and_removes_no_log(
    deployment, servers, leader, client_type, end_block
):
    clients = [
        await client_type.create(servers, SWAPS | {"fromBlock": hex(100)} | fields)
        for fields in ({}, {"toBlock": hex(105)})
    ]
    await clients[0].wait_for_logs(list_logs(leader, 100))
    await clients[1].wait_for_logs(list_logs(leader, 100, 105))
    config = parse_config(CONFIG_TEXT.replace("chain_id", f"end_block = {end_block}\nchain_id"), Path())
    await apply_config(deployment.store, CONFIG_KEY, config)
    await leader.propose_config(config)
    await leader.commit(ActivateDefinition())
    if end_block == 110:
        await leader.reorganize(109, length=1)
        await clients[0].wait_for_logs(list_logs(leader, 100))
        clients[0].removed.clear()
        await leader.commit(SetFinalized(110))

    await expect_filter_not_found(clients[0])

    assert not await clients[1].receive_logs()
    assert clients[0].removed == clients[1].removed == []


@pytest.mark.slow
@with_both_clients
async def test_child_whose_creation_is_abandoned_loses_its_logs(servers, leader, monkeypatch, client_type):
    monkeypatch.setattr(log_watch, "UNKNOWN_CHILD_SECONDS", 0.2)
    log_filter = SWAPS | {"address": format_hex(POOL_C), "fromBlock": hex(104)}
    client = await client_type.create(servers, log_filter)
    await client.wait_for_logs(list_logs(leader, 104, log_filter=log_filter))

    await leader.reorganize(103, length=8)

    await expect_filter_not_found(client)
    assert (client.logs, len(client.removed)) == ([], 6)


@with_both_clients
async def test_watch_can_be_created_during_a_backfill(deployment, leader, client_type):
    await leader.save_blocks(0, 5)
    server = await deployment.start_server()
    await server.wait_for_status(head_block=100)
    client = await client_type.create([server], SWAPS)
    assert not await client.receive_logs()

    await leader.save_blocks(6, 100)
    await leader.mine_blocks(3)

    await client.wait_for_logs(list_logs(leader, 101))


@with_both_clients
async def test_to_block_bounds_the_logs(servers, leader, client_type):
    bounded = await client_type.create(servers, SWAPS | {"fromBlock": hex(108), "toBlock": hex(111)})
    finalized = await client_type.create(servers, SWAPS | {"toBlock": "finalized"})
    await leader.mine_blocks(5)
    await leader.commit(SetFinalized(103))
    await bounded.wait_for_logs(list_logs(leader, 108, 111))
    await finalized.wait_for_logs(list_logs(leader, 101, 103))


@pytest.mark.slow
@with_both_clients
async def test_bad_criteria_are_refused(servers, client_type):
    for fields in [
        TRANSFERS,
        {"address": format_hex(TOKEN)},
        SWAPS | {"address": format_hex(TOKEN)},
        SWAPS | {"fromBlock": "0x70", "toBlock": "0x6f"},
        SWAPS | {"blockHash": "0x" + "00" * 32},
        SWAPS | {"fromBlock": "pending"},
    ]:
        with pytest.raises(CallError) as raised:
            await client_type.create(servers, fields)
        assert raised.value.code == -32602, fields


async def test_filter_without_topics_is_refused_at_each_poll(servers):
    client = await FilterClient.create(servers, {"address": format_hex(POOL_A)})
    for _ in range(2):
        with pytest.raises(CallError, match="eventName") as raised:
            await client.receive_logs()
        assert raised.value.code == -32602


async def test_first_poll_does_not_repeat_the_result_of_get_filter_logs(servers, leader):
    client = await FilterClient.create(servers, SWAPS | {"fromBlock": hex(90)})
    assert client.apply_logs(await client.call("eth_getFilterLogs")) == list_logs(leader, 90)
    assert await client.receive_logs() == []

    await leader.reorganize(108, length=3)
    await servers[0].wait_for_status(watermark=111, head_block=111)
    assert (await client.call("eth_getFilterLogs"))[:-6] == list_logs(leader, 90, 108)
    await client.wait_for_logs(list_logs(leader, 90))
    assert len(client.removed) == 4


@pytest.mark.parametrize("first_block", [90, 111])
@pytest.mark.parametrize("has_reorg", [False, True])
async def test_get_filter_logs_counts_as_sent_above_the_head_of_the_creation(
    servers, leader, first_block, has_reorg
):
    client = await FilterClient.create(servers, SWAPS | {"fromBlock": hex(first_block)})
    await leader.mine_blocks(2)
    for server in servers:
        await server.wait_for_status(watermark=112, head_block=112)
    assert client.apply_logs(await client.call("eth_getFilterLogs")) == list_logs(leader, first_block)

    await (leader.reorganize(111, length=2) if has_reorg else leader.mine_blocks(1))

    await client.wait_for_logs(list_logs(leader, first_block))


async def test_get_filter_logs_hides_no_removal_from_a_filter_without_a_first_block(server, leader):
    client = await FilterClient.create([server], SWAPS)
    await client.read_history(server, SWAPS | {"fromBlock": hex(90)})
    await leader.reorganize(108, length=3)
    await server.wait_for_status(watermark=111, head_block=111)

    await client.call("eth_getFilterLogs")

    await client.wait_for_logs(list_logs(leader, 90))


@mark_known_issue("A filter keeps only the logs from before its start, and those that it has sent")
@pytest.mark.parametrize("method", ["eth_getLogs", "eth_getFilterLogs"])
async def test_filter_removes_a_log_above_its_start_that_only_get_logs_has_returned(server, leader, method):
    client = await FilterClient.create([server], SWAPS)
    await leader.mine_blocks(1)
    await server.wait_for_status(watermark=111, head_block=111)
    abandoned_logs = await call_rpc(server, method, SWAPS if method == "eth_getLogs" else client.id)
    assert abandoned_logs == list_logs(leader, 111)
    await leader.reorganize(110, length=2)
    await server.wait_for_status(watermark=112, head_block=112)

    changes = await client.call("eth_getFilterChanges")

    assert [log for log in changes if not log["removed"]] == list_logs(leader, 111)
    check_expected(any(log["removed"] for log in changes), "no log is removed")


async def test_concurrent_polls_return_each_log_once(servers, leader, monkeypatch):
    monkeypatch.setattr(filters, "MAX_POLL_BYTES", 1)
    client, logs = await FilterClient.create(servers, SWAPS | {"fromBlock": hex(10)}), []
    batch = [build_call("eth_getFilterChanges", client.id)] * 2
    for _ in range(3):
        await leader.mine_blocks(2)
        responses = await asyncio.gather(
            *(item.get("rpc", method="POST", body=batch) for item in servers * 5)
        )
        logs += [log for replies in responses for reply in replies for log in reply["result"]]
    client.logs = sorted(logs, key=lambda log: (int(log["blockNumber"], 16), log["logIndex"]))
    await client.wait_for_logs(list_logs(leader, 10))


@pytest.mark.slow
async def test_poll_is_refused_while_the_sent_logs_are_not_confirmed(servers, leader, monkeypatch):
    client = await FilterClient.create(servers, SWAPS | {"fromBlock": hex(108)})
    await client.wait_for_logs(list_logs(leader, 108))
    leader.is_reporting = False
    await leader.mine_blocks(1)
    with monkeypatch.context() as patch:
        patch.setattr(replica, "MAX_REPORT_AGE_SECONDS", 0)
        with pytest.raises(CallError) as raised:
            await client.receive_logs()
    assert (raised.value.code, raised.value.data["code"]) == (-32002, "stale_head")
    leader.is_reporting = True
    await client.wait_for_logs(list_logs(leader, 108))


@pytest.mark.slow
async def test_calls_with_which_viem_starts_work_while_the_head_is_stale(servers, leader, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(replica, "MAX_REPORT_AGE_SECONDS", 0)
        assert await call_rpc(servers[0], "eth_blockNumber") == hex(110)
        client = await FilterClient.create(servers, SWAPS)
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 111))


async def test_filter_that_cannot_be_created_yet_is_not_found(servers, monkeypatch):
    monkeypatch.setattr(filter_store, "MAX_FILTERS_PER_NODE", 0)
    await expect_filter_not_found(await FilterClient.create(servers, SWAPS))


@with_both_clients
async def test_watch_of_a_child_survives_a_reorg_that_creates_it_again(servers, leader, client_type):
    log_filter = SWAPS | {"address": format_hex(POOL_C)}
    client = await client_type.create(servers, log_filter)
    await client.read_history(servers[0], log_filter | {"fromBlock": hex(104)})
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 104, log_filter=log_filter))

    await leader.reorganize(101, length=0)
    await client.wait_for_logs([])
    leader.branches += [0] * 11  # Only branch 0 has the child.
    hashes = tuple(get_block_hash(number, 0) for number in range(102, 113))
    await leader.commit(AppendBlocks(hashes), *await leader._build_records(102, 112, 3))

    await client.wait_for_logs(list_logs(leader, 102, log_filter=log_filter))


def send_poll(server, filter_id):
    """Block the event loop, so that the server reads the request only after the caller has gone on."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", int(server.url.rpartition(":")[2])))
    body = json.dumps(build_call("eth_getFilterChanges", filter_id))
    head = f"POST /v1/chains/test/rpc HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall((head + body).encode())
    return connection


async def test_poll_that_its_client_has_given_up_consumes_no_logs(servers, leader, monkeypatch):
    client = await FilterClient.create(servers, SWAPS | {"fromBlock": hex(108)})
    check_results, connections = filters.OpenFilter.check_results, []

    def close_connection(item):
        while connections:
            connections.pop().close()
        check_results(item)

    monkeypatch.setattr(filters.OpenFilter, "check_results", close_connection)
    connections.append(send_poll(servers[0], client.id))

    async def is_closed():
        return not connections

    await wait_until_async(is_closed)
    await client.wait_for_logs(list_logs(leader, 108))


@pytest.mark.parametrize("swaps_per_pool", [50, 5000], ids=["in the kernel", "in the process"])
async def test_response_that_was_cut_ends_the_filter(servers, leader, swaps_per_pool):
    client = await FilterClient.create(servers, SWAPS)
    leader.swaps_per_pool = swaps_per_pool
    await leader.mine_blocks(1)
    await servers[0].get("events", to_block=111, limit=1, timeout=30)
    with send_poll(servers[0], client.id) as connection:
        assert await asyncio.to_thread(connection.recv, 12) == b"HTTP/1.1 200"
    await expect_filter_not_found(client)
    assert client.logs == []


async def test_uninstalled_expired_and_malformed_ids_are_not_found(deployment, servers, monkeypatch):
    uninstalled, expired = [await FilterClient.create(servers, SWAPS) for _ in range(2)]
    assert [await uninstalled.call("eth_uninstallFilter") for _ in range(2)] == [True, False]
    await expect_filter_not_found(uninstalled)
    for uninstalled.id in ("0x1", "../../quotas", expired.id + "\n"):
        await expect_filter_not_found(uninstalled)

    monkeypatch.setattr(filter_store, "EXPIRY_SECONDS", -1)
    filter_store.FilterStore(deployment.directory / "cache/api/node0/filters")._sweep_files()
    await expect_filter_not_found(expired)


async def test_filters_do_not_survive_a_restart_of_the_machine(deployment, server, monkeypatch, tmp_path):
    client = await FilterClient.create([server], SWAPS)
    (tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr(filter_store, "BOOT_ID_PATH", tmp_path / "boot_id")
    client.servers = [await deployment.start_server()]
    await expect_filter_not_found(client)


async def test_filters_belong_to_their_key_and_count_against_its_quota(deployment, server, monkeypatch):
    token, other_token = [await keys.create_key(deployment.store, name, 1000, 2) for name in "ab"]
    await wait_for_response(server, 200, other_token)
    first, second = [await FilterClient.create([server], SWAPS, access_token=token) for _ in range(2)]
    with pytest.raises(CallError, match="filter not found") as raised:
        await (await FilterClient.create([server], SWAPS, access_token=token)).receive_logs()
    assert "quota" in raised.value.data["reason"]
    assert not await call_rpc(server, "eth_uninstallFilter", first.id, access_token=other_token)
    assert await first.call("eth_uninstallFilter")
    await FilterClient.create([server], SWAPS, access_token=token)
    assert await second.receive_logs() == []

    monkeypatch.setattr(filter_store, "REPLACEABLE_SECONDS", -1)
    await FilterClient.create([server], SWAPS, access_token=token)
    await expect_filter_not_found(second)


async def test_socket_has_the_other_methods_and_unsubscribes(servers, leader):
    client = await SocketClient.create(servers, SWAPS)
    assert await client.call("eth_chainId") == hex(77)
    filter_id = await client.call("eth_newFilter", SWAPS | {"fromBlock": hex(109)})
    assert await client.call("eth_getFilterChanges", filter_id) == list_logs(leader, 109)
    assert await call_rpc(servers[1], "eth_getFilterChanges", filter_id) == []
    with pytest.raises(CallError, match="logs"):
        await client.call("eth_subscribe", "newHeads")
    assert [await client.call("eth_unsubscribe", client.id) for _ in range(2)] == [True, False]

    await client.call("eth_subscribe", "logs", SWAPS)
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 111))
    await client.call("eth_chainId")
    assert len(client.logs) == 2


@pytest.mark.slow
async def test_socket_poll_that_may_have_timed_out_consumes_no_logs(servers, leader, monkeypatch):
    client = await SocketClient.connect(servers[0])
    filter_id = await client.call("eth_newFilter", SWAPS | {"fromBlock": hex(109)})
    with monkeypatch.context() as patch:
        patch.setattr(websocket, "POLL_TIMEOUT_SECONDS", 1.0)
        await client.socket.send_json(build_call("eth_getFilterChanges", filter_id))
        time.sleep(1.1)  # Pauses the server before it reads the message.
        with pytest.raises(CallError, match="timed out") as raised:
            await client.receive_result()
    assert raised.value.code == -32002
    assert await client.call("eth_getFilterChanges", filter_id) == list_logs(leader, 109)


@pytest.mark.slow
async def test_socket_poll_that_has_waited_for_a_slot_consumes_no_logs(servers, leader, monkeypatch):
    monkeypatch.setattr(websocket, "MAX_CONCURRENT_MESSAGES", 1)
    client = await SocketClient.connect(servers[0])
    filter_id = await client.call("eth_newFilter", SWAPS | {"fromBlock": hex(109)})
    with monkeypatch.context() as patch:
        patch.setattr(websocket, "POLL_TIMEOUT_SECONDS", 1.5)
        # It waits 2 seconds for its block.
        await client.socket.send_json(build_call("eth_getLogs", SWAPS | {"toBlock": hex(111)}))
        await client.socket.send_json(build_call("eth_getFilterChanges", filter_id))
        for message in ("111", "timed out"):
            with pytest.raises(CallError, match=message):
                await client.receive_result()
    assert await client.call("eth_getFilterChanges", filter_id) == list_logs(leader, 109)


@pytest.mark.parametrize("refusal", ["quota", "overload", "time slice"])
@pytest.mark.parametrize("is_chunked", [False, True])
async def test_large_filter_gets_an_id_in_place_of_a_refusal(deployment, monkeypatch, refusal, is_chunked):
    async def send_call(method):
        body = json.dumps(build_call(method, SWAPS | {"address": [format_hex(POOL_A)] * 5000}))
        options = {"params": {"access_token": token}, "data": body, "chunked": is_chunked or None}
        async with server.session.post(f"{server.chain_url}/rpc", **options) as response:
            return response.status, (await response.json()).get("result")

    token = await keys.create_key(deployment.store, "alice", 0.001 if refusal == "quota" else 1000, 1)
    server = await deployment.start_server()
    await call_rpc(server, "eth_chainId", access_token=token)
    if refusal == "overload":
        monkeypatch.setattr(AdmissionControl, "is_overloaded", lambda *_: True)
    elif refusal == "time slice":
        monkeypatch.setattr(AdmissionControl, "is_overloaded", lambda *_: False)
        monkeypatch.setattr(CpuScheduler, "has_time_left", False)
        monkeypatch.setattr(CpuScheduler, "is_full", lambda *_: True)

    expected_id = filters.OVER_QUOTA_FILTER_ID if refusal == "quota" else filters.UNAVAILABLE_FILTER_ID
    assert await send_call("eth_newFilter") == (200, expected_id)
    assert await send_call("eth_getLogs") == (429 if refusal == "quota" else 503, None)


@pytest.mark.slow
@pytest.mark.parametrize("transport", ["http", "batch", "websocket"])
async def test_calls_with_which_viem_starts_get_no_error_over_the_quota(deployment, server, transport):
    token = await keys.create_key(deployment.store, "alice", 0.01, max_streams=2)
    await wait_for_response(server, 401, "")
    calls = [build_call("eth_blockNumber"), build_call("eth_newFilter", SWAPS)]
    if transport == "batch":
        calls.insert(0, build_call("eth_chainId"))
        _, *replies = await server.get("rpc", method="POST", body=calls, access_token=token)
    else:
        client = await SocketClient.connect(server, params={"access_token": token})
        if transport == "http":
            replies = [
                await server.get("rpc", method="POST", body=call, access_token=token) for call in calls
            ]
        else:
            replies = [{"result": await client.call(call["method"], *call["params"])} for call in calls]
    assert [reply["result"] for reply in replies] == [hex(110), filters.OVER_QUOTA_FILTER_ID]
    await server.get_error(
        "rpc", 429, method="POST", body=build_call("eth_getLogs", SWAPS), access_token=token
    )


async def test_socket_needs_a_key_obeys_its_quotas_and_ends_with_it(deployment, server):
    token = await keys.create_key(deployment.store, "alice", 1000, max_streams=2)
    slow_token = await keys.create_key(deployment.store, "bob", 0.01, max_streams=2)
    await wait_for_response(server, 401, "")
    await wait_for_response(server, 200, token)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
        await SocketClient.connect(server)

    async def connect_slow_client():
        with contextlib.suppress(aiohttp.WSServerHandshakeError):
            return await SocketClient.connect(server, headers=build_headers(slow_token))

    with pytest.raises(CallError, match="requests a second"):
        await (await wait_until_async(connect_slow_client)).call("eth_chainId")

    client = await SocketClient.create([server], SWAPS, params={"access_token": token})
    subscription_id = await client.call("eth_subscribe", "logs", SWAPS)
    with pytest.raises(CallError, match="2 open streams"):
        await client.call("eth_subscribe", "logs", SWAPS)
    await client.call("eth_unsubscribe", subscription_id)
    await client.call("eth_subscribe", "logs", SWAPS)

    await keys.revoke_key(deployment.store, "alice")
    assert (await asyncio.wait_for(client.closure, 30))[0] == aiohttp.WSCloseCode.POLICY_VIOLATION


@pytest.mark.parametrize("text", ["", '[api]\npublic = true\ncors_origins = ["http://localhost:3000"]\n'])
async def test_socket_is_refused_to_other_origins(deployment, leader, text):
    await leader.save_blocks(0, 100)
    server = await deployment.start_server(build_config(text))
    with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
        await SocketClient.connect(server, origin="https://other.example")
    client = await SocketClient.connect(server, origin="http://localhost:3000")
    assert await client.call("net_version") == "77"


@with_both_clients
async def test_creation_waits_under_overload(server, monkeypatch, client_type):
    monkeypatch.setattr(AdmissionControl, "is_overloaded", lambda *_: True)
    await server.get_error("rpc", 503, method="POST", body=build_call("eth_getLogs", SWAPS))
    assert await call_rpc(server, "eth_blockNumber") == hex(110)
    assert (await client_type.create([server], SWAPS)).id


@pytest.mark.slow
async def test_socket_that_is_not_read_is_disconnected(deployment, leader, monkeypatch):
    monkeypatch.setattr(responses, "WRITE_TIMEOUT_SECONDS", 0.3)
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    async with server.session.ws_connect(f"{server.chain_url}/rpc") as connection:
        await connection.send_json(build_call("eth_subscribe", "logs", SWAPS | {"fromBlock": hex(10)}))

        async def has_ended():
            async with server.request("/metrics") as response:
                return 'route="/v1/chains/{chain}/rpc"' in await response.text()

        await wait_until_async(has_ended, timeout=30)


def test_history_is_shared_equally_once_its_budget_is_spent(monkeypatch):
    budget, history = sent_logs.MemoryBudget(), sent_logs.SentLogs()
    logs = [b'{"blockNumber":"%#x","removed":false}' % number for number in range(16, 26)]
    monkeypatch.setattr(sent_logs.LogChunk, "total_byte_count", 0)
    monkeypatch.setattr(sent_logs, "MAX_PROCESS_BYTES", 8 * len(logs[0]))
    with budget.count_subscription("a"), budget.count_subscription("a"), budget.count_subscription("b"):
        assert budget.get_history_limit("a") == sent_logs.MAX_HISTORY_BYTES
        for log in logs:
            history.append_chunk(sent_logs.LogChunk([log]))
        assert budget.get_history_limit("b") == 4 * len(logs[0])
        history.drop_oldest(budget.get_history_limit("a"))
    assert (history.dropped_block, history.pop_logs(23)) == (23, logs[-2:])


def find_filter_path(deployment, client):
    [path] = deployment.directory.glob(f"cache/**/{client.id[8:]}")
    return path


async def test_flipped_bit_in_any_part_of_a_filter_gives_exact_logs_or_ends_it(deployment, server, leader):
    async def create_client():
        client = await FilterClient.create([server], SWAPS | {"fromBlock": hex(109)})
        await client.wait_for_logs(list_logs(leader, 109))
        return client

    size = find_filter_path(deployment, await create_client()).stat().st_size
    offsets = [*range(0, 140, 2), *range(filter_store.HEADER_BYTES, size, 61), size - 4, size - 1]
    clients, ended_count = [await create_client() for _ in offsets], 0
    await leader.reorganize(108, 20)
    await server.get("events", to_block=128, limit=1, timeout=60)
    for client, offset in zip(clients, offsets, strict=True):
        data = bytearray((path := find_filter_path(deployment, client)).read_bytes())
        data[offset] ^= 8
        path.write_bytes(data)
        try:
            await client.receive_logs()
            await client.wait_for_logs(list_logs(leader, 109))
        except CallError as error:
            assert error.message == "filter not found" and not path.exists(), offset
            ended_count += 1
    assert ended_count > len(offsets) / 2


async def test_processes_share_new_filters_after_the_cache_is_deleted(deployment, server, leader):
    (deployment.directory / "cache/api/node0").rename(deployment.directory / "deleted")  # It keeps its inode.
    client = await FilterClient.create(
        [server, await deployment.start_server()], SWAPS | {"fromBlock": "0x6c"}
    )
    filter_store.FilterStore(deployment.directory / "cache/api/node0/filters")._sweep_files()
    for _ in client.servers:
        await client.receive_logs()
    await client.wait_for_logs(list_logs(leader, 108))


@pytest.mark.parametrize("transport", ["http", "websocket"])
async def test_filter_continues_after_its_client_has_read_a_poll_and_closed(
    server, leader, monkeypatch, transport
):
    async def drain_until_cancelled(request):
        """A busy process resumes a handler only after it has seen the client's FIN."""
        await asyncio.Event().wait()

    client = await FilterClient.create([server], SWAPS | {"fromBlock": hex(108)})
    await server.get("events", to_block=110, limit=1, timeout=60)
    with monkeypatch.context() as patch:
        patch.setattr(routes, "drain_connection", drain_until_cancelled)
        patch.setattr(websocket._Connection, "_drain_buffer", drain_until_cancelled)
        if transport == "http":
            async with aiohttp.ClientSession() as session:
                body = build_call("eth_getFilterChanges", client.id)
                async with session.post(f"{server.chain_url}/rpc", json=body) as response:
                    client.apply_logs((await response.json())["result"])
        else:
            connection = await SocketClient.connect(server)
            client.apply_logs(await connection.call("eth_getFilterChanges", client.id))
            await connection.socket.close()
    assert client.logs
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 108))


@with_both_clients
async def test_repair_that_lowers_the_watermark_resends_no_unchanged_log(servers, leader, client_type):
    client = await client_type.create(servers, SWAPS | {"fromBlock": hex(40)})
    await client.wait_for_logs(list_logs(leader, 40))
    await leader.commit(SetSuspectRanges(frozenset([SuspectRange(60, 60, True)]), 60))
    await repair_blocks(leader, None)
    for server in servers:
        await server.wait_for_status(watermark=59, branch_epoch=leader.state.feed.epoch)
        await client.receive_logs()
    await leader.commit(SetSuspectRanges())
    await leader.mine_blocks(1)
    await client.wait_for_logs(list_logs(leader, 40))
    assert client.removed == []


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="JSON-RPC has no message for logs that are no longer confirmed")
async def test_subscription_learns_that_its_logs_are_not_confirmed(server, leader):
    client = await SocketClient.create([server], SWAPS | {"fromBlock": hex(108)})
    await client.wait_for_logs(list_logs(leader, 108))
    leader.is_reporting = False
    await asyncio.wait([client.closure], timeout=6)
    assert client.closure.done() or client.removed
