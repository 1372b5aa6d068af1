"""`chainfill prune` frees the space of removed sources and chains, and changes no answer."""

import os
import subprocess

from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.end_to_end.test_apply import apply_config
from tests.harness.files import count_segment_bytes
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK = 300
TOKEN, ORACLE = map(build_address, range(2))


def format_source(name, address, *chain_names):
    deployments = "".join(f'chains.{chain} = {{ addresses = ["{address}"] }}\n' for chain in chain_names)
    return f'[sources.{name}]\nevents = ["Note(bytes value)"]\n{deployments}'


def run_prune(indexer, *options):
    command = [*CHAINFILL_COMMAND, "prune", "--data-dir", indexer.data_directory, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=180, check=True).stdout


def measure_objects(indexer):
    return count_segment_bytes(indexer.data_directory / "objects")


def test_prune_frees_a_removed_source_and_a_removed_chain(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for number in range(1, HEAD_BLOCK + 1):
        for address in [TOKEN, ORACLE][: 1 + (number % 30 == 0)]:
            chain.add_log(
                number, build_log(address, "Note(bytes)", types=["bytes"], values=[os.urandom(2_000)])
            )
    config = (
        "[api]\nsql_timeout_seconds = 5\n"
        + chain.format_config("main")
        + format_source("Oracle", ORACLE, "main")
    )
    full_config = config + chain.format_config("other") + format_source("Token", TOKEN, "main", "other")
    indexer = testbed.start_indexer(testbed.write_config(full_config))
    for name in "main", "other":
        indexer.wait_for_watermark(HEAD_BLOCK, chain=name)
    events, size = indexer.api.list_events(timeout=10), measure_objects(indexer)
    assert run_prune(indexer, "--yes", "--wait") == "Nothing to prune.\n"
    apply_config(testbed, indexer, config, "--wait")
    cursor = indexer.api.get("events", timeout=10)["poll_cursor"]

    listing = run_prune(indexer)
    assert "main: 300 events" in listing and "other-424242 (removed chain): 300 events" in listing
    assert run_prune(indexer) == listing
    run_prune(indexer, "--yes", "--wait")

    assert measure_objects(indexer) < size / 20
    assert run_prune(indexer) == "Nothing to prune.\n"
    assert indexer.api.list_events(timeout=10) == [event for event in events if event["source"] == "Oracle"]
    assert indexer.api.get("events", cursor=cursor, timeout=10)["events"] == []
    apply_config(testbed, indexer, full_config, "--wait")
    assert indexer.api.list_events(timeout=10) == events
    indexer.wait_for_status(lambda status: status["event_count"] == HEAD_BLOCK, "all events", chain="other")
