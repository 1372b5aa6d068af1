"""Measure the calls that an assurance level adds to a backfill, on the rows of provider_floor.py.

Each run backfills a paused chain with verification off, restarts with the level required, and counts the
calls until every finalized block has it. The digest must be exact, and no block may be repaired.

    python benchmarks/assurance.py --level rechecked --rows steps range-cap-2000 --runs 3
"""

import argparse
import json
import secrets
import tempfile
import time
from pathlib import Path

import tomlkit
from backfill import compute_floor
from backfill import parse_options as parse_backfill_options
from provider_floor import ROWS

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.resources import ResourceMonitor
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.warm_up import compile_kernels


def set_chain_options(path, **options):
    config = tomlkit.parse(path.read_text())
    chain = config["chains"]["sim"]
    chain.update(options)
    urls = [entry if isinstance(entry, str) else entry["url"] for entry in chain["rpc_urls"]]
    chain["rpc_urls"] = [{"url": url, "block_check_calls_per_second": 0} for url in urls]
    path.write_text(tomlkit.dumps(config))


def measure_row(row, seed, options, directory):
    backfill = parse_backfill_options(ROWS[row])
    settings = [*backfill.set, "chain.block_time=0", "provider.requests_per_second=null", *options.set]
    arguments = [
        *(f"--set={item}" for item in settings),
        *(f"--endpoint={item}" for item in backfill.endpoint),
    ]
    with (
        Simulator(
            directory, backfill.profile, seed=seed, scale=backfill.scale, arguments=arguments
        ) as simulator,
        Indexer(simulator.config_path, directory, "run", options.workers) as indexer,
    ):
        chain = simulator.chain
        set_chain_options(simulator.config_path, recheck=False)
        last_block = indexer.start().wait_for_paused_head(chain, options.timeout)["finalized_block"]
        backfill_calls = chain.get("counters")["calls_by_method"]["eth_getLogs"]
        indexer.stop()
        set_chain_options(simulator.config_path, required_assurance=options.level)
        chain.post("counters/reset")
        start_time, key = time.monotonic(), f"{options.level}_block"
        with ResourceMonitor(indexer.start()) as monitor:
            indexer.wait_for_status(lambda status: (status[key] or 0) >= last_block, key, options.timeout)
        seconds, calls = time.monotonic() - start_time, chain.get("counters")["calls_by_method"]
        event_count = verify_ranges(indexer.get_clients(), [chain], split_blocks(0, last_block, 6), 3)
        assert indexer.api.count_rollbacks() == 0
        floor_calls, workers = compute_floor(chain, last_block)[0], monitor.get_usage()["worker"]
    return {
        "row": row,
        "seed": seed,
        "blocks": last_block,
        "events": event_count,
        "floor_calls": floor_calls,
        "backfill_log_calls": backfill_calls,
        "calls": calls,
        "log_calls_per_floor": round(calls.get("eth_getLogs", 0) / floor_calls, 3),
        "calls_per_block": round(sum(calls.values()) / last_block, 4),
        "seconds": round(seconds, 1),
        "worker_cpu_seconds": round(workers.cpu_seconds, 1),
        "worker_peak_mib": workers.peak_process_bytes >> 20,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--level", choices=["rechecked", "proven"], default="rechecked")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=["steps"], metavar="ROW")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--set", action="append", default=[], help="a setting of the simulator")
    parser.add_argument("--timeout", type=float, default=900, help="seconds")
    options = parser.parse_args()
    compile_kernels("run")
    for seed in (secrets.randbelow(1 << 30) for _ in range(options.runs)):
        for row in options.rows:
            with tempfile.TemporaryDirectory(prefix="chainfill-assurance-") as directory:
                print(json.dumps(measure_row(row, seed, options, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
