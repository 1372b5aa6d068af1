"""Measure SQL queries and `chainfill export` on a freshly backfilled simulated chain, and check them.

python benchmarks/sql.py --scale 0.1
"""

import argparse
import contextlib
import json
import secrets
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import pyarrow.parquet

from chainfill.testbed.http import open_response, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator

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
    add("--sql-threads", type=int, default=16)
    add("--export-events", type=int, default=5_000_000)
    add("--repeats", type=int, default=3)
    add("--api-url", help="measure this running API server, which indexes the simulator's chain")
    return parser.parse_args()


def start_indexer(options, directory, stack):
    simulator = stack.enter_context(
        Simulator(directory, "full", seed=options.seed, scale=options.scale, node_count=3)
    )
    with simulator.config_path.open("a") as file:
        file.write(f"\n[api]\nsql_threads = {options.sql_threads}\nsql_timeout_seconds = 300\n")
    indexer = stack.enter_context(Indexer(simulator.config_path, directory, "run", options.workers)).start()
    indexer.wait_for_head(timeout=3600)
    return indexer.api_urls[0]


def measure_query(url, label, query, to_block, repeat_count):
    seconds = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        rows = request_json(f"{url}/v1/sql", body={"query": query, "to_block": to_block})["rows"]
        seconds.append(f"{time.perf_counter() - start_time:.3f}")
    print(f"{label}: {', '.join(seconds)} s", flush=True)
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


def measure_export(url, path, first_block, last_block, expected_count):
    command = [
        *CHAINFILL_COMMAND,
        "export",
        path,
        "--url",
        url,
        "--chain=sim",
        "--source",
        "V3Pool",
        "--event",
        "Swap",
    ]
    start_time = time.perf_counter()
    subprocess.run(
        [*command, f"--from-block={first_block}", f"--to-block={last_block}"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    seconds = time.perf_counter() - start_time
    if path.suffix == ".parquet":
        row_count = pyarrow.parquet.read_metadata(path).num_rows
    else:
        with path.open("rb") as file:
            row_count = sum(1 for _ in file) - (path.suffix == ".csv")
    assert row_count == expected_count
    size = path.stat().st_size / row_count
    print(
        f"export {path.suffix}: {row_count / seconds:,.0f} events/s, {seconds:.1f} s, {size:.0f} bytes each"
    )
    path.unlink()


def measure_queries(url, repeat_count):
    to_block = request_json(f"{url}/v1/chains/sim")["finalized_block"]

    def measure(label, query, repeat_count=repeat_count):
        return measure_query(url, label, query, to_block, repeat_count)

    measure("first rows (the first run starts the SQL process)", "FROM V3Pool_Swap LIMIT 10")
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


def measure_file_exports(url, directory, event_count, repeat_count):
    to_block = request_json(f"{url}/v1/chains/sim")["finalized_block"]
    query = f"SELECT min(#1), max(#1) FROM (SELECT block_number FROM V3Pool_Swap LIMIT {event_count})"
    ((first_block, last_block),) = measure_query(url, "range", query, to_block, 1)
    query = f"SELECT count(*) FROM V3Pool_Swap WHERE block_number BETWEEN {first_block} AND {last_block}"
    ((count,),) = measure_query(url, "count in a block range", query, to_block, 1)
    for suffix in ("parquet", "ndjson", "csv"):
        for _ in range(repeat_count):
            measure_export(url, directory / f"swaps.{suffix}", first_block, last_block, count)


def main():
    options = parse_options()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
        url = options.api_url or start_indexer(options, directory, stack)
        print(f"{request_json(f'{url}/v1/chains/sim')['event_count']:,} events, seed {options.seed}")
        measure_queries(url, options.repeats)
        measure_file_exports(url, directory, options.export_events, options.repeats)


if __name__ == "__main__":
    main()
