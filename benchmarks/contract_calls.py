"""Measure how long a new `[calls]` table takes to fill, from the start of `chainfill apply`.

python benchmarks/contract_calls.py [--calls 15000] [--latency-ms 200] [--workers 2]

The latency is that of each request, or of each call with the calls of a batch running in turn.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator

TABLE = """
[calls.decimals]
source = "V2Factory"
event = "PairCreated"
contracts = "pair"
function = "decimals() returns (uint8 decimals)"
"""


def measure_calls(directory, options, setting):
    settings = {"chain.child_count": options.calls, "chain.factories": ["v2"], "chain.block_time": 0}
    with (
        Simulator(directory, "small", settings, node_count=2) as simulator,
        Indexer(simulator.config_path, directory, worker_count=options.workers).start() as indexer,
    ):
        chain = simulator.chain
        watermark = indexer.wait_for_paused_head(chain)["watermark"]
        chain.post("provider", **{setting: options.latency_ms})
        path = directory / "calls.toml"
        path.write_text(simulator.config_path.read_text() + TABLE)
        start_time = time.monotonic()
        command = [*CHAINFILL_COMMAND, "apply", path, "--data-dir", indexer.data_directory]
        subprocess.run(command, check=True, capture_output=True)
        apply_seconds = time.monotonic() - start_time
        indexer.wait_for_status(lambda status: status["call_frontier"] == watermark, "the calls")
        seconds = time.monotonic() - start_time
        body = {"query": "SELECT count(*), count(decimals) FROM decimals", "timeout": 60}
        [[row_count, value_count]] = request_json(f"{indexer.api.url}/v1/sql", body=body)["rows"]
        call_count = chain.get("counters")["calls_by_method"]["eth_call"]
        print(
            f"{setting}={options.latency_ms}: {seconds:.1f} s (apply {apply_seconds:.1f} s). "
            f"{row_count} rows, {value_count} with a value, from {call_count} eth_call"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=15_000)
    parser.add_argument("--latency-ms", type=int, default=200)
    parser.add_argument("--workers", type=int, default=2)
    options = parser.parse_args()
    for setting in "latency_ms", "call_latency_ms":
        with tempfile.TemporaryDirectory() as directory:
            measure_calls(Path(directory), options, setting)


if __name__ == "__main__":
    main()
