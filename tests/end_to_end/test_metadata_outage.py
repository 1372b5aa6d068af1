"""A leader without a lease makes no calls. It then starts its chain anew, in the same term."""

import contextlib
import re
import signal
import sqlite3
import time

from chainfill.coordinator.leadership.placement import MAX_TAKEOVER_SECONDS
from tests.harness.ground_truth import assert_matches_ground_truth

SETTINGS = {"chain.block_time": 1, "chain.reorg_interval": 0, "provider.max_block_range": 500}
CALL_SECONDS = 3
"""For the calls that already have a permit."""


def list_started_terms(indexer):
    return re.findall(r"leads term (\d+)", indexer.process.read_log())


def test_leader_makes_no_call_without_a_lease_and_then_continues_its_term(testbed):
    simulator = testbed.start_simulator("small", SETTINGS)
    chain, endpoint = simulator.chain, r"{ url = \1, max_requests_per_second = 50 }"
    config = re.sub(r'("http[^"]+")', endpoint, simulator.config_path.read_text())
    indexer = testbed.start_indexer(testbed.write_config(config), "run", worker_count=2)
    indexer.wait_for_status(lambda status: status["saved_event_count"], "the first record")

    path = indexer.data_directory / "metadata" / "metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        time.sleep(MAX_TAKEOVER_SECONDS + CALL_SECONDS)
        call_count = chain.get("counters")["calls"]
        time.sleep(5)
        assert chain.get("counters")["calls"] == call_count

    indexer.wait_for_head()
    assert_matches_ground_truth(indexer, chain)
    assert set(terms := list_started_terms(indexer)) == {"1"} and len(terms) > 1


def test_paused_leader_discards_what_it_has_concluded_about_its_endpoints(testbed):
    simulator = testbed.start_simulator("small", SETTINGS, scale=0.1)
    indexer = testbed.start_indexer(simulator.config_path, "run", worker_count=1)
    indexer.wait_for_head()
    start_count = len(list_started_terms(indexer))

    indexer.signal_processes("coordinator", None, signal.SIGSTOP)
    time.sleep(MAX_TAKEOVER_SECONDS + CALL_SECONDS)
    head_block = simulator.chain.get_status()["head_block"]
    indexer.signal_processes("coordinator", None, signal.SIGCONT)

    indexer.wait_for_watermark(head_block)
    assert set(terms := list_started_terms(indexer)) == {"1"} and len(terms) > start_count
