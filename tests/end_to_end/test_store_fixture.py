"""Stores that earlier versions wrote stay readable. tests/fixtures/create_store.py made them."""

import asyncio
import gzip
import json
import shutil
import socket
from pathlib import Path

import pytest

from chainfill.metastore.backup import Backup, restore_backup
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import create_metadata_store, open_metadata_store
from chainfill.metastore.manifest import FORMAT_VERSION, InlineBlob, ObjectBlob, RecordKind
from chainfill.metastore.replica import ChainReplica
from chainfill.supervisor.data_directory import get_embedded_locations
from chainfill.testbed.timeline import strip_finalized_label
from tests.fixtures.create_store import query_derived_tables

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"

RELEASE_FIXTURES = "store_0_2_0", "store_format_5", "store_format_6"
"""They also have assurance levels, derived data, cursors and a backup."""
FIXTURE_NAMES = [*(f"store_format_{version}" for version in range(1, FORMAT_VERSION + 1)), "store_0_2_0"]


def copy_fixture(name, directory):
    shutil.copytree(FIXTURES_DIRECTORY / name, directory, dirs_exist_ok=True)


def list_child_fields(children):
    return sorted(
        (item["source"], item["address"], item["parent"], item["creation_block"]) for item in children
    )


async def read_log(directory):
    async with await open_metadata_store(get_embedded_locations(directory / "data").metadata) as store:
        [chain_key] = await list_log_names(store)
        replica = ChainReplica(store, chain_key)
        await replica.synchronize()
        return await replica.log.read(0), replica.state


def assert_cursors_continue(api, cursors, expected_events):
    page = api.get("events", to_block="finalized", limit=10_000, cursor=cursors["events"])
    later_events = [event for event in expected_events if event["block_number"] > cursors["to_block"]]
    assert list(map(strip_finalized_label, page["events"])) == later_events
    update = api.get("changes", to_block="finalized", timeout=0, cursor=cursors["changes"])
    assert update["tables"] and not any(table["changed_blocks"] for table in update["tables"])


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_run_serves_the_fixture_without_a_provider(testbed, name):
    copy_fixture(name, testbed.directory)
    expected = json.loads(gzip.decompress((testbed.directory / "expected.json.gz").read_bytes()))
    stored_feed = asyncio.run(read_log(testbed.directory))[1].feed
    assert stored_feed.epoch == expected["status"].pop("branch_epoch")
    config = (testbed.directory / "chainfill.toml").read_text()
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
        indexer = testbed.start_indexer(testbed.write_config(config.replace("PROVIDER_URL", url)))

        events = indexer.api.list_events(to_block="finalized", timeout=30)
        children = indexer.api.list_children(to_block="finalized", timeout=30)
        status = indexer.wait_for_status(lambda status: status["child_count"] is not None, "child_count")
        # A new term raises the epoch, which must count as no change.
        indexer.wait_for_status(lambda status: status["branch_epoch"] > stored_feed.epoch, "the new term")
        anchor = {"branch_epoch": stored_feed.epoch, "anchor_block": status["watermark"]}
        assert indexer.api.list_events(to_block="finalized", timeout=30, **anchor) == events
        assert indexer.api.count_rollbacks() == stored_feed.change_count
        if name in RELEASE_FIXTURES:
            assert query_derived_tables(indexer) == expected["tables"]
            assert_cursors_continue(indexer.api, expected["cursors"], expected["events"])
        assert indexer.stop() == 0

    assert list(map(strip_finalized_label, events)) == expected["events"]
    assert list_child_fields(children) == list_child_fields(expected["children"])
    assert {key: status[key] for key in expected["status"]} == expected["status"]


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_fixture_has_each_stored_structure(tmp_path, name):
    copy_fixture(name, tmp_path)
    tail, state = asyncio.run(read_log(tmp_path))

    assert tail.checkpoint and tail.entries and state.rollbacks
    assert state.query_definition.divided and state.match_rules
    assert state.feed.epoch >= state.branch_epoch > 0
    records = state.get_records(RecordKind.EVENTS, 0, state.finalized_block)
    assert any(isinstance(record.logs, ObjectBlob) for record in records)
    assert any(isinstance(record.logs, InlineBlob) and record.has_block_counts for record in records)
    assert any(record.children for record in state.get_records(RecordKind.CHILDREN))


@pytest.mark.parametrize("name", RELEASE_FIXTURES)
async def test_backup_of_the_release_restores_the_records_and_derived_pages(tmp_path, name):
    copy_fixture(name, tmp_path)
    location = get_embedded_locations(tmp_path / "restored" / "data").metadata
    location.path.parent.mkdir(parents=True)
    async with create_metadata_store(location) as store:
        await restore_backup(store, Backup.decode((tmp_path / "metadata.backup").read_bytes()))
    (_, original), (_, restored) = await read_log(tmp_path), await read_log(tmp_path / "restored")

    assert restored.records == original.records
    assert restored.derived == original.derived
    assert restored.assurance.export_state() == original.assurance.export_state()
    pages = [timeline.get_pages(0, original.finalized_block) for timeline in original.derived.values()]
    assert len(pages) >= 3 and all(pages)
