import asyncio
import shutil

import pytest

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.manifest import ActivateDefinition, SetStallReason
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.metastore.stored_config import apply_config
from chainfill.model.config import parse_config
from chainfill.query import snapshots
from tests.api.deployment import CONFIG_KEY, record_replica_logs
from tests.api.scripted_leader import CONFIG_TEXT, TOKEN


async def test_cut_off_process_never_reports_a_lower_watermark_than_its_node_has(
    deployment, server, leader, monkeypatch
):
    read_log = CommitLog.read
    known_logs, cut_off_logs = record_replica_logs(monkeypatch), set()

    async def read_unless_cut_off(log, sequence):
        tail = await read_log(log, sequence)
        if log in cut_off_logs:
            raise MetadataUnavailableError("no quorum")
        return tail

    monkeypatch.setattr(CommitLog, "read", read_unless_cut_off)
    await server.get("")
    cut_off_logs.update(known_logs)
    assert (await server.get(""))["watermark"] == 110

    other_process = await deployment.start_server()
    await leader.mine_blocks(5)
    await other_process.wait_for_status(watermark=115)
    cut_off_logs.update(known_logs)

    assert (await server.get_error("", 503))["code"] == "unavailable"
    assert (await other_process.get(""))["watermark"] == 115


async def test_stall_on_a_full_disk_names_the_disk(server, leader, monkeypatch):
    usage = shutil.disk_usage("/")._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert (await server.get(""))["stall_reason"] is None
    await leader.commit(SetStallReason("A write failed."))
    assert (await server.get(""))["stall_reason"].endswith("is full. A write failed.")


async def test_new_process_has_the_event_count_without_the_object_store(deployment, server, leader, tmp_path):
    config = parse_config(CONFIG_TEXT.replace("chain_id = 77", "chain_id = 77\nend_block = 33"), tmp_path)
    await leader.propose_config(config)
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(watermark=33)
    shutil.rmtree(deployment.objects.path)

    status = await (await deployment.start_server(config)).get("")

    assert (status["watermark"], status["event_count"]) == (33, len(leader.list_events(last_block=33)))


async def test_saved_event_count_stays_until_the_leader_loads_a_new_config(deployment, server, tmp_path):
    previous = await server.get("")
    config = parse_config(CONFIG_TEXT.replace("addresses = [", f'addresses = ["0x{TOKEN.hex()}", '), tmp_path)

    await apply_config(deployment.store, CONFIG_KEY, config)

    status = await server.wait_for_status(pending_config_version=config.chains["test"].definition.version)
    assert status["saved_event_count"] == previous["saved_event_count"] > 0


@pytest.mark.slow
async def test_backfill_near_the_head_is_not_stalled_between_its_rare_head_reports(
    deployment, leader, monkeypatch
):
    await leader.save_blocks(0, 49)
    server = await deployment.start_server()
    await server.wait_for_status(head_block=100)
    monkeypatch.setattr(snapshots, "LIVE_STALL_SECONDS", 0.5)
    leader.is_reporting = False

    await asyncio.sleep(1.5)
    assert (await server.get(""))["state"] == "backfilling"
    monkeypatch.setattr(snapshots, "BACKFILL_STALL_SECONDS", 0.5)
    await server.wait_for_status(state="stalled")
