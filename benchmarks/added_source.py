"""Measure how many of the saved sources' logs the provider serves again when `apply` adds a source.

Each run backfills a paused chain without the V3 factory and its pools, and then adds them. A proxy counts the
logs in all `eth_getLogs` responses that are saved events. The digest must be exact.

    python -m benchmarks.added_source --runs 3
"""

import argparse
import json
import secrets
import subprocess
import tempfile
from pathlib import Path

import tomlkit

from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.warm_up import compile_kernels
from tests.harness.scripted_chain import start_rpc_server

SETTINGS = {"chain.block_time": 0, "chain.block_count": 200_000, "chain.event_count": 600_000}
CAPS = {"result-cap": {"provider.max_results": 1_000}, "range-cap": {"provider.max_block_range": 2_000}}
ADDED_SOURCES = "V3Factory", "V3Pool"


class CountingProxy:
    def __init__(self, upstream_url):
        self.saved_positions, self.counts = set(), []
        self._upstream_url = upstream_url

    def answer(self, request):
        response = request_json(self._upstream_url, body=request)
        logs = response.get("result") or () if request["method"] == "eth_getLogs" else ()
        positions = ((int(log["blockNumber"], 16), int(log["logIndex"], 16)) for log in logs)
        self.counts.append(sum(map(self.saved_positions.__contains__, positions)))
        return response


def write_configs(text, directory, shares_events):
    """Return the paths of the config before and after. The recheck reads the saved events by design."""
    config, paths = tomlkit.parse(text), (directory / "before.toml", directory / "after.toml")
    chain, sources = config["chains"]["sim"], config["sources"]
    chain.update(recheck=False, rpc_urls=[{"url": chain["rpc_urls"][0], "block_check_calls_per_second": 0}])
    if shares_events:
        sources["V3Pool"]["events"] = [*sources["V3Pool"]["events"], *sources["V2Pair"]["events"]]
    paths[1].write_text(tomlkit.dumps(config))
    for name in ADDED_SOURCES:
        del sources[name]
    paths[0].write_text(tomlkit.dumps(config))
    return paths


def measure_addition(cap, shares_events, seed, directory):
    with Simulator(directory, "small", SETTINGS | CAPS[cap], seed=seed) as simulator:
        chain, text = simulator.chain, simulator.config_path.read_text()
        [url] = tomlkit.parse(text)["chains"]["sim"]["rpc_urls"]
        server = start_rpc_server(proxy := CountingProxy(str(url)))
        text = text.replace(url, f"http://127.0.0.1:{server.server_port}")
        before, after = write_configs(text, directory, shares_events)
        with Indexer(before, directory, "run", 2) as indexer:
            indexer.start().wait_for_paused_head(chain)
            events = indexer.api.list_events(timeout=60)
            proxy.saved_positions = {(event["block_number"], event["log_index"]) for event in events}
            proxy.counts.clear()
            command = [*CHAINFILL_COMMAND, "apply", after, "--data-dir", indexer.data_directory, "--wait"]
            subprocess.run(command, check=True, capture_output=True)
            last_block = indexer.wait_for_paused_head(chain)["watermark"]
            verify_ranges(indexer.get_clients(), [chain], split_blocks(0, last_block, 6))
        server.shutdown()
    return {
        "cap": cap,
        "shares_events": shares_events,
        "seed": seed,
        "saved_events": len(events),
        "calls": len(proxy.counts),
        "served_again": sum(proxy.counts),
        "percent": round(100 * sum(proxy.counts) / len(events), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=1)
    options = parser.parse_args()
    compile_kernels("run")
    for seed in (secrets.randbelow(1 << 30) for _ in range(options.runs)):
        for cap, shares_events in ("result-cap", False), ("range-cap", False), ("range-cap", True):
            with tempfile.TemporaryDirectory(prefix="chainfill-added-") as directory:
                print(json.dumps(measure_addition(cap, shares_events, seed, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
