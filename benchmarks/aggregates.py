"""Measure the CPU time of SQL queries, over all processes of a node, and check every answer.

python benchmarks/aggregates.py [--seed N] [--databases]
python benchmarks/aggregates.py --api-url URL --simulator-url URL --pid SUPERVISOR_PID

The top ten and the daily volumes must equal the simulator's ground truth. The other queries must equal their
plain plans, in which one DuckDB process gets all rows.
"""

import argparse
import contextlib
import math
import random
import re
import secrets
import statistics
import tempfile
import time
from datetime import date, timedelta
from pathlib import Path

from process_cpu import CpuMeter
from sql_queries import DAILY_VOLUME, TOP_POOLS, TRUTH_TIMEOUT_SECONDS, QueryTimer

from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient

SETTLING_SECONDS = 10
MAX_IDLE_CORES = 0.4
CHECKED_POOL_COUNT = 3
"""Each takes the simulator a pass over the chain. All pools' totals are checked as well."""
ANALYST_QUERIES = {
    "swaps and pools by day": """
        SELECT block_timestamp::DATE, count(*), count(DISTINCT address) FROM V3Pool_Swap
        GROUP BY 1 ORDER BY 1""",
    "top recipients": """
        SELECT "to", count(*), sum(amount1Out) FROM V2Pair_Swap GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "hourly volume in tokens": """
        SELECT date_trunc('hour', block_timestamp), sum(abs(amount1) / 1e18) FROM V3Pool_Swap
        GROUP BY 1 ORDER BY 1""",
    "largest swaps": """
        SELECT transaction_hash, address, amount0 FROM V3Pool_Swap
        ORDER BY abs(amount0) DESC, block_number, log_index LIMIT 20""",
    "latest reserves": """
        SELECT address, arg_max(reserve0, block_number * 100000 + log_index) FROM V2Pair_Sync
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "net liquidity": """
        SELECT address, sum(amount) FROM (
            SELECT address, amount FROM V3Pool_Mint UNION ALL SELECT address, -amount FROM V3Pool_Burn
        ) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    "buys and sells": """
        SELECT amount0 > 0, count(*), min(tick), max(tick), avg(liquidity) FROM V3Pool_Swap
        GROUP BY 1 ORDER BY 1""",
    "whale swaps": """
        SELECT count(*), count(DISTINCT "to") FROM V2Pair_Swap WHERE amount0In > 1e21 OR amount1In > 1e21""",
    "fees by tier": """
        SELECT fee, sum(bignum_divide(bignum_multiply(volume, fee), 1000000)) FROM (
            SELECT address AS pool, sum(abs(amount0)) AS volume FROM V3Pool_Swap GROUP BY 1
        ) JOIN V3Factory_PoolCreated USING (pool) GROUP BY 1 ORDER BY 1""",
    "fees of pairs": "SELECT sum(bignum_multiply(amount0In, 997)) FROM V2Pair_Swap",
    "loans by reserve": """
        SELECT reserve, count(*), sum(amount), max(borrowRate) FROM LendingPool_Borrow
        GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20""",
    "events by name": "SELECT source, event, count(*) FROM events GROUP BY ALL ORDER BY ALL",
    "candles of the busiest pool": """
        SELECT date_trunc('hour', block_timestamp), first(sqrtPriceX96 ORDER BY block_number, log_index),
            max(sqrtPriceX96), min(sqrtPriceX96), last(sqrtPriceX96 ORDER BY block_number, log_index)
        FROM V3Pool_Swap WHERE address = '{pool}' GROUP BY 1 ORDER BY 1""",
    "latest ten swaps": "FROM V3Pool_Swap ORDER BY block_number DESC, log_index DESC LIMIT 10",
}


def format_plain_query(query):
    """A table with an OFFSET is never part of a fragment."""
    return re.sub(r"FROM (V\dP\w+|LendingPool_\w+|events)", r"FROM (FROM \1 OFFSET 0)", query)


def are_equal_rows(rows, expected_rows):
    """Floating-point sums depend on the order of their terms."""
    return len(rows) == len(expected_rows) and all(
        math.isclose(value, expected, rel_tol=1e-9) if isinstance(value, float) else value == expected
        for row, expected_row in zip(rows, expected_rows, strict=True)
        for value, expected in zip(row, expected_row, strict=True)
    )


def measure_runs(meter, label, run_query, query_lists):
    """Run each list as one measurement. Print the CPU time of a query, and return the rows by query."""
    results, cpu_times, wall_times = [], [], []
    for queries in query_lists:
        rows, cpu_seconds, wall_seconds = meter.measure(lambda items=queries: list(map(run_query, items)))
        results += zip(queries, rows, strict=True)
        cpu_times.append(1000 * cpu_seconds / len(queries))
        wall_times.append(1000 * wall_seconds / len(queries))
    cpu_text = " ".join(f"{value:.{2 if value < 100 else 0}f}" for value in cpu_times)
    print(f"{label}: CPU ms {cpu_text}; wall {statistics.median(wall_times):.1f}", flush=True)
    return results


class Workload:
    def __init__(self, api_url, simulator, options):
        self.api_url = api_url
        self.repeat_count = options.repeats
        self._timer = QueryTimer(api_url, None, simulator.chain, 1)
        self.to_block = self._timer.to_block
        self._simulator = simulator
        self._totals = {pool["address"]: pool for pool in self._fetch_totals()}
        top_pools = sorted(self._totals.values(), key=lambda pool: -int(pool["volume"]))[:10]
        self.top_rows = [[pool["address"], pool["count"], pool["volume"]] for pool in top_pools]
        pools = [pool for (pool,) in self.run_query("SELECT DISTINCT address FROM V3Pool_Swap ORDER BY 1")]
        weights, generator = [self._totals[pool]["count"] for pool in pools], random.Random(options.seed)
        self.busiest_pool = pools[weights.index(max(weights))]
        self.pool_lists = {
            "uniform": [generator.sample(pools, 100) for _ in range(options.repeats)],
            "by activity": [generator.choices(pools, weights, k=20) for _ in range(options.repeats)],
        }

    def run_query(self, query):
        return self._timer.run_query(query)["rows"]

    def check_daily_rows(self, pool, rows):
        totals = [sum(int(row[column]) for row in rows) for column in (1, 2)]
        assert totals == [self._totals[pool]["count"], int(self._totals[pool]["volume"])], (pool, rows)

    def check_days(self, pool, rows):
        assert rows == [
            [str(date(1970, 1, 1) + timedelta(day["day"])), day["count"], day["volume"]]
            for day in self._fetch_totals(address=pool)
        ], (pool, rows)

    def _fetch_totals(self, **parameters):
        url = f"{self._simulator.url}/control/{self._simulator.chain}/swaps"
        return request_json(url, parameters | {"to_block": self.to_block}, timeout=TRUTH_TIMEOUT_SECONDS)[
            "totals"
        ]


def measure_node(workload, pid, pattern):
    run_query, repeat_count = workload.run_query, workload.repeat_count
    run_query(TOP_POOLS)
    with CpuMeter(pid) as meter:
        if re.search(pattern, label := "top ten pools"):
            for _, rows in measure_runs(meter, label, run_query, [[TOP_POOLS]] * repeat_count):
                assert rows == workload.top_rows, rows
        for name, pool_lists in workload.pool_lists.items():
            if re.search(pattern, label := f"daily volume, {name}"):
                query_lists = [[DAILY_VOLUME.format(address=pool) for pool in pools] for pools in pool_lists]
                results = measure_runs(meter, label, run_query, query_lists)
                for index, (query, rows) in enumerate(results):
                    workload.check_daily_rows(pool := re.search(r"0x\w+", query)[0], rows)
                    if index < CHECKED_POOL_COUNT:
                        workload.check_days(pool, rows)
        for label, template in ANALYST_QUERIES.items():
            if re.search(pattern, label):
                query = template.format(pool=workload.busiest_pool)
                results = measure_runs(meter, label, run_query, [[query]] * repeat_count)
                expected = run_query(format_plain_query(query))
                assert expected and all(are_equal_rows(rows, expected) for _, rows in results), label
    print("All answers are right.")


def start_node(stack, directory, options):
    settings = {"chain.child_count": round(9_000_000 * options.scale)}
    simulator = Simulator(directory, "full", settings, seed=options.seed, scale=options.scale, node_count=6)
    stack.enter_context(simulator).chain.run_action("pause")
    config_text = simulator.config_path.read_text().replace(
        "chain_id =", f"{options.chain_options}\nchain_id ="
    )
    api_text = f"[api]\nsql_threads = {options.sql_threads}\nsql_timeout_seconds = 120\n"
    simulator.config_path.write_text(f"{config_text}\n{api_text}")
    indexer = stack.enter_context(Indexer(simulator.config_path, directory, "run", options.workers))
    print(f"{indexer.start().wait_for_head(timeout=3600)['event_count']:,} events, seed {options.seed}")
    time.sleep(SETTLING_SECONDS)
    while CpuMeter(indexer.process.pid).measure(lambda: time.sleep(2))[1] > 2 * MAX_IDLE_CORES:
        print("Waiting for the node to finish its indexes", flush=True)
    return indexer.api_urls[0], simulator.chain, indexer.process.pid


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--scale", type=float, default=0.02, help="of the full chain; 0.02 is 40 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--workers", type=int, default=12)
    add("--sql-threads", type=int, default=6)
    add("--repeats", type=int, default=3)
    add("--chain-options", default="recheck = false", help="TOML; empty for a release without that key")
    add("--only", default="", help="a regular expression for the labels")
    add("--databases", action="store_true", help="also PostgreSQL and ClickHouse; see databases.py")
    add("--api-url", help="of a running node, with --simulator-url and --pid")
    add("--simulator-url")
    add("--pid", type=int)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
        api_url, simulator, pid = options.api_url, SimulatorClient(options.simulator_url), options.pid
        if api_url is None:
            api_url, simulator, pid = start_node(stack, directory, options)
        measure_node(workload := Workload(api_url, simulator, options), pid, options.only)
        if options.databases:
            from databases import compare_databases

            compare_databases(workload, pid, directory, options.sql_threads)


if __name__ == "__main__":
    main()
