"""The benchmarks run, and their verification can fail. No test here asserts a speed."""

import json
import subprocess
import sys
from pathlib import Path

from tests.harness.ground_truth import UNDETECTABLE_OMISSION

BENCHMARK_DIRECTORY = Path(__file__).resolve().parents[2] / "benchmarks"


def run_script(name, *arguments):
    command = [sys.executable, BENCHMARK_DIRECTORY / name, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


def test_backfill_reports_the_figures_of_a_verified_run(testbed):
    json_path = testbed.directory / "result.json"
    options = ["--mode=run", "--profile=small,rate-limit", "--seed=1", "--workers=1", "--simulator-nodes=1"]

    result = run_script(
        "backfill.py", *options, "--no-warmup", "--directory", testbed.directory / "run", "--json", json_path
    )

    assert result.returncode == 0, result.stderr
    figures = json.loads(json_path.read_text())
    assert f"exact: {figures['event_count']} events" in result.stdout
    assert 190_000 < figures["event_count"] < 210_000
    assert figures["calls"] >= figures["floor_calls"] > 0
    assert figures["wall_seconds"] >= figures["first_commit_seconds"] > 0
    assert figures["stored_bytes"] > figures["event_count"]
    assert figures["roles"].keys() == {"api", "coordinator", "index", "supervisor", "worker"}


def test_shards_cover_every_event_and_detect_dropped_logs(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    truth = simulator.chain.get("truth")

    def verify_shards(name):
        indexer = testbed.start_indexer(simulator.config_path, name=name)
        indexer.wait_for_head()
        options = ["--api", *indexer.api_urls, "--simulator", simulator.url, "--to-block", truth["to_block"]]
        return [run_script("remote.py", "verify", *options, "--ranges=7", f"--shard={i}/2") for i in range(2)]

    counts = [json.loads(result.stdout)["verified_event_count"] for result in verify_shards("complete")]
    assert sum(counts) == truth["event_count"]

    # No client can notice logs that every response omits, so this indexer ends with a wrong result.
    simulator.chain.post("provider", log_faults=[UNDETECTABLE_OMISSION])
    for result in verify_shards("incomplete"):
        assert result.returncode == 1
        assert "differ from the ground truth" in result.stderr
