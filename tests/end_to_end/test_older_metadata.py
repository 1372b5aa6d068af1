"""Consumers of a deployment that continues from an older copy of its metadata, without `restore`."""

import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from chainfill.query.cursors import Cursor, decode_token, encode_cursor
from chainfill.query.table_changes import FeedCursor
from chainfill.sinks.feed_client import FeedClient
from chainfill.table_feed import ChangedBlocks
from chainfill.testbed.http import HttpError
from tests.harness.scripted_chain import build_address, build_log

TOKEN = build_address("token")
SOURCE = f'[sources.Token]\nevents = ["Ping()"]\nchains.main.addresses = ["{TOKEN}"]\n'


def start_indexer(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=20)
    chain.add_log(5, build_log(TOKEN, "Ping()"))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + SOURCE))
    indexer.wait_for_watermark(100)
    return chain, indexer


def copy_database(source_path, target_path):
    with closing(sqlite3.connect(source_path)) as source, closing(sqlite3.connect(target_path)) as target:
        source.backup(target)


def lose_abandoned_block(testbed, read_positions, is_within_term=False):
    """Return the indexer, and the result of `read_positions` from when it had an event in block 105."""
    chain, indexer = start_indexer(testbed)
    database_path = indexer.data_directory / "metadata" / "metadata.sqlite"
    copy_database(database_path, old_path := testbed.directory / "old.sqlite")
    if not is_within_term:
        indexer.stop()
        indexer.start()
    chain.add_log(105, build_log(TOKEN, "Ping()"))
    chain.head_block = 110
    indexer.wait_for_watermark(110)
    positions = read_positions(indexer)
    indexer.stop()
    copy_database(old_path, database_path)
    chain.remove_logs(105)
    indexer.start().wait_for_watermark(110)
    return indexer, positions


@pytest.mark.parametrize("has_entry", [True, False], ids=["format 3", "format 2"])
def test_cursors_of_lost_commits_are_rolled_back(testbed, has_entry):
    def fetch_update(indexer, cursor):
        return FeedClient(indexer.api.url, None, "main", False).fetch_update(cursor, waits_for_change=False)

    indexer, (page, update) = lose_abandoned_block(
        testbed,
        lambda indexer: (indexer.api.get("events", timeout=30), fetch_update(indexer, None)),
        is_within_term=not has_entry,
    )

    poll_cursor, feed_cursor = page["poll_cursor"], update.cursor
    if not has_entry:
        poll_cursor = encode_cursor(replace(decode_token(poll_cursor, Cursor), entry=None))
        decoded = decode_token(feed_cursor, FeedCursor)
        feed_cursor = encode_cursor(replace(decoded, position=decoded.position._replace(entry=None)))

    assert len(page["events"]) == 2
    with pytest.raises(HttpError) as error:
        indexer.api.get("events", cursor=poll_cursor, timeout=30)
    assert error.value.code == "reorg"
    changed_blocks = fetch_update(indexer, feed_cursor).tables[0].changed_blocks
    assert changed_blocks == [ChangedBlocks(0 if has_entry else 101, None)]


@pytest.mark.parametrize("is_within_term", [False, True])
def test_anchor_of_lost_commits_is_refused(testbed, is_within_term):
    indexer, status = lose_abandoned_block(testbed, lambda indexer: indexer.api.get_status(), is_within_term)

    with pytest.raises(HttpError) as error:
        indexer.api.get(
            "events", to_block=110, branch_epoch=status["branch_epoch"], anchor_block=110, timeout=30
        )
    assert error.value.code == "reorg"


def test_restart_keeps_anchors_and_cursors(testbed):
    chain, indexer = start_indexer(testbed)
    epoch, page = indexer.api.get_status()["branch_epoch"], indexer.api.get("events", timeout=30)
    indexer.stop()
    chain.head_block = 110
    indexer.start().wait_for_watermark(110)

    anchored = indexer.api.get("events", to_block=110, branch_epoch=epoch, anchor_block=100, timeout=30)
    assert len(anchored["events"]) == 1
    assert indexer.api.get("events", cursor=page["poll_cursor"], timeout=30)["events"] == []
    assert indexer.api.count_rollbacks() == 0
