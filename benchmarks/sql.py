"""Measure SQL queries and exports on a freshly backfilled simulated chain, and check them.

python benchmarks/sql.py --scale 0.1
"""

import argparse
import contextlib
import json
import secrets
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from exports import measure_file_exports, measure_http_exports, time_command

from chainfill.testbed.http import open_response, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator

SETTLING_SECONDS = 10
"""After the backfill, the node merges its last indexes and starts its bulk service."""
FIRST_ROWS = "FROM V3Pool_Swap LIMIT 10"
VOLUMES = """
    SELECT address, abs(amount0) AS volume FROM V3Pool_Swap
    UNION ALL SELECT address, amount0In + amount0Out FROM V2Pair_Swap"""
TOP_POOLS = f"SELECT address, sum(volume), count(*) FROM ({VOLUMES}) GROUP BY 1 ORDER BY 3 DESC LIMIT 10"
DAILY_VOLUME = """
    SELECT block_timestamp::DATE, sum(abs(amount0)), count(*) FROM V3Pool_Swap
    WHERE address = '{address}' GROUP BY 1 ORDER BY 1"""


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


def measure_query(url, label, query, to_block, repeat_count):
    seconds = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        rows = request_json(f"{url}/v1/sql", body={"query": query, "to_block": to_block})["rows"]
        seconds.append(f"{time.perf_counter() - start_time:.3f}")
    print(f"  {label}: {', '.join(seconds)} s", flush=True)
    return rows


def check_volume(url, address, to_block, rows):
    """Compare with Python's integers over the events API."""
    parameters = {"address": address, "event": "Swap", "to_block": to_block, "format": "ndjson"}
    volumes = Counter()
    with open_response(f"{url}/v1/chains/sim/events", parameters) as response:
        for event in map(json.loads, response):
            day = time.strftime("%Y-%m-%d", time.gmtime(event["block_timestamp"]))
            volumes[day] += abs(int(event["args"]["amount0"]))
    assert {day: int(volume) for day, volume, _ in rows} == volumes


def measure_queries(url, repeat_count):
    to_block = request_json(f"{url}/v1/chains/sim")["finalized_block"]

    def measure(label, query, repeat_count=repeat_count):
        return measure_query(url, label, query, to_block, repeat_count)

    print("\nSQL")
    measure("10 rows, from the node's first query on", FIRST_ROWS)
    times = [f"{time_command(url, 'sql', FIRST_ROWS):.3f}" for _ in range(repeat_count)]
    print(f"  the same by chainfill sql: {', '.join(times)} s")
    ((swap_count,),) = measure("count of all swaps", f"SELECT count(*) FROM ({VOLUMES})", 1)
    measure(f"top 10 pools over {swap_count:,} swaps", TOP_POOLS)
    pools = measure(
        "swaps per pool", "SELECT address, count(*) FROM V3Pool_Swap GROUP BY 1 ORDER BY 2 DESC", 1
    )
    for rank in (0, 9, len(pools) // 2):
        address, count = pools[rank]
        rows = measure(
            f"daily volume of pool {rank + 1}, {count:,} swaps", DAILY_VOLUME.format(address=address)
        )
        assert sum(row[2] for row in rows) == count
        if rank:
            check_volume(url, address, to_block, rows)


@contextlib.contextmanager
def repeat_top_pools_query(url):
    """Keep the node's bulk service busy, for a measurement of its effect on lookups."""

    def repeat_query():
        while not has_ended.is_set():
            measure_query(url, "top 10 pools beside lookups", TOP_POOLS, "finalized", 1)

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
                measure_queries(url, options.repeats)
                measure_http_exports(url, simulator.chain, options.export_events, options.repeats)
                measure_file_exports(url, directory, options.file_events, options.repeats)


if __name__ == "__main__":
    main()
