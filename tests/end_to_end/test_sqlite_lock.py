"""A process that is paused inside an SQLite transaction blocks every other writer."""

import contextlib
import sqlite3
import time

from chainfill.supervisor.data_directory import get_embedded_locations
from tests.harness.irregular_chain import (
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)
from tests.promises.promises import STALENESS_LIMIT_SECONDS


def test_held_write_lock_delays_a_rollback_but_causes_no_wrong_answer(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    indexer.wait_for_status(lambda status: status["finalized_block"] == 80, "finalized_block 80")
    path = get_embedded_locations(indexer.data_directory).metadata.path

    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        chain.replace_branch(95, 101)
        time.sleep(STALENESS_LIMIT_SECONDS)
        assert indexer.api.get_if_available("events", to_block=100, timeout=3) is None
        assert list_event_keys(indexer, "main", 80) == [
            key for key in chain.list_event_keys() if key[0] <= 80
        ]

    assert_follows_chain(indexer, "main", chain)
