"""Consumers of a deployment that continues from an older copy of its metadata, without `restore`."""

import shutil

import pytest

from chainfill.sinks.feed_client import FeedClient
from chainfill.table_feed import ChangedBlocks
from chainfill.testbed.http import HttpError
from tests.harness.scripted_chain import build_address, build_log

TOKEN = build_address("token")
SOURCE = f'[sources.Token]\nevents = ["Ping()"]\nchains.main.addresses = ["{TOKEN}"]\n'


def lose_abandoned_block(testbed, read_positions):
    """Return the indexer, and the result of `read_positions` from when it had an event in block 105."""
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=20)
    chain.add_log(5, build_log(TOKEN, "Ping()"))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + SOURCE))
    indexer.wait_for_watermark(100)
    indexer.stop()
    old_directory = shutil.copytree(indexer.data_directory, testbed.directory / "old")
    chain.add_log(105, build_log(TOKEN, "Ping()"))
    chain.head_block = 110
    indexer.start().wait_for_watermark(110)
    positions = read_positions(indexer)
    indexer.stop()
    shutil.rmtree(indexer.data_directory)
    old_directory.rename(indexer.data_directory)
    chain.remove_logs(105)
    indexer.start().wait_for_watermark(110)
    return indexer, positions


def test_cursors_of_lost_commits_are_rolled_back(testbed):
    def fetch_update(indexer, cursor):
        return FeedClient(indexer.api.url, None, "main", False).fetch_update(cursor, waits_for_change=False)

    indexer, (page, update) = lose_abandoned_block(
        testbed, lambda indexer: (indexer.api.get("events", timeout=30), fetch_update(indexer, None))
    )

    assert len(page["events"]) == 2
    with pytest.raises(HttpError) as error:
        indexer.api.get("events", cursor=page["poll_cursor"], timeout=30)
    assert error.value.code == "reorg"
    assert fetch_update(indexer, update.cursor).tables[0].changed_blocks == [ChangedBlocks(0, None)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="An anchor has only an epoch")
def test_anchor_of_lost_commits_is_refused(testbed):
    indexer, status = lose_abandoned_block(testbed, lambda indexer: indexer.api.get_status())

    with pytest.raises(HttpError):
        indexer.api.get(
            "events", to_block=110, branch_epoch=status["branch_epoch"], anchor_block=110, timeout=30
        )
