"""Index the same number of events on a short and a very long chain, to show what grows with the blocks.

The chain is bursty, and its logs have no timestamps. A run consists of `chainfill plan`, the backfill, the
timestamps and the default recheck. Its digest must be exact.

    python benchmarks/sparse_chain.py --blocks 7000000 700000000
"""

import argparse
import asyncio
import json
import secrets
import subprocess
import tempfile
import time
from pathlib import Path

from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.resources import ResourceMonitor
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import verify_blocks
from chainfill.testbed.warm_up import compile_kernels

PHASES = {"backfill": "watermark", "timestamps": "timestamp_frontier", "recheck": "rechecked_block"}


async def describe_state(data_directory):
    async with await open_metadata_store(read_store_locations(data_directory).metadata) as store:
        await (replica := ChainReplica(store, "sim-424242")).synchronize()
    return {
        "log_entries": replica.state.sequence,
        "records": len(replica.state.records),
        "timestamp_pages": len(replica.state.timestamps.pages),
        "checkpoint_kib": len(replica.state.encode_checkpoint()) >> 10,
    }


def measure_chain(block_count, seed, options, directory):
    settings = {"chain.block_count": block_count, "chain.event_count": options.events, "chain.block_time": 0}
    arguments = [f"--set={item}" for item in options.set]
    with (
        Simulator(directory, options.profile, settings, seed=seed, arguments=arguments) as simulator,
        Indexer(
            simulator.config_path, directory, "run", options.workers, executable=options.executable
        ) as indexer,
    ):
        chain, start_time = simulator.chain, time.monotonic()
        subprocess.run([*CHAINFILL_COMMAND, "plan", simulator.config_path], check=True, capture_output=True)
        seconds = {"plan": round(time.monotonic() - start_time, 1)}
        plan_calls = chain.get("counters")["calls"]
        chain.post("counters/reset")
        start_time, last_block = time.monotonic(), chain.get_status()["finalized_block"]
        with ResourceMonitor(indexer.start()) as monitor:
            for phase, key in PHASES.items():
                indexer.wait_for_status(
                    lambda status, key=key: (status[key] or 0) >= last_block, key, options.timeout
                )
                seconds[phase] = round(time.monotonic() - start_time, 1)
        calls = chain.get("counters")["calls_by_method"]
        return {
            "blocks": block_count,
            "seed": seed,
            "events": verify_blocks(indexer.get_clients(), chain, last_block, 3),
            "seconds": seconds,
            "calls": {"plan": plan_calls, **calls},
            "cpu_seconds": {role: round(item.cpu_seconds, 1) for role, item in monitor.get_usage().items()},
            "peak_mib": {role: item.peak_process_bytes >> 20 for role, item in monitor.get_usage().items()},
            **asyncio.run(describe_state(indexer.data_directory)),
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--blocks", type=int, nargs="+", default=[7_000_000, 700_000_000])
    parser.add_argument("--events", type=int, default=200_000)
    parser.add_argument("--profile", default="sparse,bursty,fixed-timestamps,timestamps-absent")
    parser.add_argument("--set", action="append", default=[], help="a setting of the simulator")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--executable", type=Path, help="the `chainfill` command that indexes")
    parser.add_argument("--timeout", type=float, default=1800, help="seconds of each phase")
    options = parser.parse_args()
    compile_kernels("run", options.executable)
    seed = secrets.randbelow(1 << 30)
    for block_count in options.blocks:
        with tempfile.TemporaryDirectory(prefix="chainfill-sparse-") as directory:
            print(json.dumps(measure_chain(block_count, seed, options, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
