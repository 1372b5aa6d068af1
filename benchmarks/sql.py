"""Measure SQL queries and exports on a freshly backfilled simulated chain, and check them.

python benchmarks/sql.py --scale 0.1
"""

import argparse
import contextlib
import secrets
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from exports import measure_file_exports, measure_http_exports, time_command
from sql_queries import TOP_POOLS, measure_queries

from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator

SETTLING_SECONDS = 10
"""After the backfill, the node merges its last indexes and starts its bulk service."""
FIRST_ROWS = "FROM V3Pool_Swap LIMIT 10"
EXPORTED_ROWS = "SELECT block_timestamp, address, amount0, amount1 FROM V3Pool_Swap LIMIT 2000000"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--scale", type=float, default=0.1, help="of the full chain; 0.1 is 200 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--workers", type=int, default=4)
    add("--sql-threads", type=int, nargs="+", default=[None], help="one round each; default: the indexer's")
    add("--export-events", type=int, default=2_000_000, help="over HTTP")
    add("--file-events", type=int, default=12_000_000, help="for `chainfill export`")
    add("--repeats", type=int, default=3)
    return parser.parse_args()


def measure_commands(url, directory, repeat_count):
    commands = {"chainfill sql, 10 rows": ["sql", FIRST_ROWS]}
    for suffix in ("parquet", "csv", "ndjson"):
        arguments = ["export", str(directory / f"result.{suffix}"), "--overwrite", "--sql", EXPORTED_ROWS]
        commands[f"chainfill export --sql, up to 2,000,000 rows of {suffix}"] = arguments
    for label, arguments in commands.items():
        times = [f"{time_command(url, *arguments):.3f}" for _ in range(repeat_count)]
        print(f"  {label}: {', '.join(times)} s", flush=True)


@contextlib.contextmanager
def repeat_top_pools_query(url):
    """Keep the node's bulk service busy, for a measurement of its effect on lookups."""

    def repeat_query():
        while not has_ended.is_set():
            start_time = time.perf_counter()
            request_json(f"{url}/v1/sql", body={"query": TOP_POOLS, "to_block": "finalized"})
            print(f"  the top ten pools beside lookups: {time.perf_counter() - start_time:.3f} s", flush=True)

    has_ended = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_query)
        try:
            yield
        finally:
            has_ended.set()
    future.result()


def main():
    options = parse_options()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
        simulator = Simulator(directory, "full", seed=options.seed, scale=options.scale, node_count=6)
        config_text = stack.enter_context(simulator).config_path.read_text()
        for thread_count in options.sql_threads:
            api_text = f"\n[api]\nsql_threads = {thread_count}\n" if thread_count else ""
            simulator.config_path.write_text(config_text + api_text)
            with Indexer(simulator.config_path, directory, "run", options.workers) as indexer:
                event_count = indexer.start().wait_for_head(timeout=3600)["event_count"]
                print(f"{event_count:,} events, seed {options.seed}, sql_threads {thread_count}")
                time.sleep(SETTLING_SECONDS)
                url = indexer.api_urls[0]
                measure_queries(url, simulator.chain, options.repeats)
                measure_commands(url, directory, options.repeats)
                measure_http_exports(url, simulator.chain, options.export_events, options.repeats)
                measure_file_exports(url, directory, options.file_events, options.repeats)


if __name__ == "__main__":
    main()
