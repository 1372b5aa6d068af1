"""Stores that earlier versions wrote stay readable. tests/fixtures/create_store.py made them."""

import asyncio
import gzip
import json
import shutil
import socket
from pathlib import Path

import pytest

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.manifest import FORMAT_VERSION, InlineBlob, ObjectBlob, RecordKind
from chainfill.metastore.replica import ChainReplica
from chainfill.supervisor.data_directory import get_embedded_locations
from chainfill.testbed.timeline import strip_finalized_label

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"

pytestmark = pytest.mark.parametrize("format_version", range(1, FORMAT_VERSION + 1))


def copy_fixture(format_version, directory):
    shutil.copytree(FIXTURES_DIRECTORY / f"store_format_{format_version}", directory, dirs_exist_ok=True)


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


def test_run_serves_the_fixture_without_a_provider(testbed, format_version):
    copy_fixture(format_version, testbed.directory)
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
        assert indexer.stop() == 0

    assert list(map(strip_finalized_label, events)) == expected["events"]
    assert list_child_fields(children) == list_child_fields(expected["children"])
    assert {key: status[key] for key in expected["status"]} == expected["status"]


def test_fixture_has_each_stored_structure(tmp_path, format_version):
    copy_fixture(format_version, tmp_path)
    tail, state = asyncio.run(read_log(tmp_path))

    assert tail.checkpoint and tail.entries and state.rollbacks
    assert state.query_definition.divided and state.match_rules
    assert state.feed.epoch >= state.branch_epoch > 0
    records = state.get_records(RecordKind.EVENTS, 0, state.finalized_block)
    assert any(isinstance(record.logs, ObjectBlob) for record in records)
    assert any(isinstance(record.logs, InlineBlob) and record.has_block_counts for record in records)
    assert any(record.children for record in state.get_records(RecordKind.CHILDREN))
