"""Time SQL queries on a running indexer of the simulator's `full` profile, and check the results.

python benchmarks/sql_queries.py --api-url http://HOST:8080 --simulator-url http://HOST:8545 [--api-key KEY]
"""

import argparse
import time
from datetime import date, timedelta
from functools import partial

from chainfill.testbed.http import request_json
from chainfill.testbed.simulator import SimulatorClient

TRUTH_TIMEOUT_SECONDS = 1800
RECENT_BLOCK_COUNT = 200
VOLUMES = """
    SELECT address, abs(amount0) AS volume FROM V3Pool_Swap
    UNION ALL SELECT address, amount0In + amount0Out FROM V2Pair_Swap"""
TOP_POOLS = f"SELECT address, count(*), sum(volume) FROM ({VOLUMES}) GROUP BY 1 ORDER BY 3 DESC LIMIT 10"
DAILY_VOLUME = """
    SELECT block_timestamp::DATE, count(*), sum(abs(amount0)) FROM V3Pool_Swap
    WHERE address = '{address}' GROUP BY 1 ORDER BY 1"""
RANKED_POOLS = """
    SELECT row_number() OVER (ORDER BY count(*) DESC, address) AS rank, address, count(*) FROM V3Pool_Swap
    GROUP BY address QUALIFY rank IN (1, 10, count(*) OVER () // 2) ORDER BY rank"""
LATEST_SWAPS = "FROM V3Pool_Swap ORDER BY block_number DESC, log_index DESC LIMIT 10"


class QueryTimer:
    def __init__(self, api_url, api_key, chain, repeat_count):
        headers = {"Authorization": f"Bearer {api_key}"} if api_key else None
        self._post = partial(request_json, f"{api_url}/v1/sql", headers=headers)
        self._chain = chain
        self._repeat_count = repeat_count
        self.to_block = request_json(f"{api_url}/v1/chains/{chain}", headers=headers)["finalized_block"]

    def run_query(self, query):
        return self._post(body={"query": query, "to_block": self.to_block, "chain": self._chain})

    def measure_query(self, label, query):
        """Return the result of each run."""
        times, results = [], []
        for _ in range(self._repeat_count):
            start_time = time.perf_counter()
            results.append(self.run_query(query))
            times.append(f"{time.perf_counter() - start_time:.3f}")
        print(f"  {label}: {', '.join(times)} s", flush=True)
        return results


def check_rows(label, results, expected):
    assert all(result["rows"] == expected for result in results), f"{label}: expected {expected}: {results}"
    print(f"  {label}: equal to the ground truth", flush=True)


def has_latest_swaps(simulator, result):
    (to_block,) = result["to_block"].values()
    scope = {"from_block": max(to_block - RECENT_BLOCK_COUNT, 0), "to_block": to_block, "source": "V3Pool"}
    events = simulator.list_events(**scope)
    expected = [event | event["args"] for event in reversed(events) if event["event"] == "Swap"][:10]
    names = [column["name"] for column in result["columns"]]
    compared_names = ("block_number", "log_index", "transaction_hash", "address", "amount0", "recipient")
    return all(
        [row[names.index(name)] for row in result["rows"]] == [event[name] for event in expected]
        for name in compared_names
    )


def measure_queries(api_url, simulator, repeat_count, api_key=None):
    def fetch_totals(**parameters):
        parameters["to_block"] = timer.to_block
        return request_json(
            f"{simulator.url}/control/{simulator.chain}/swaps", parameters, timeout=TRUTH_TIMEOUT_SECONDS
        )["totals"]

    timer = QueryTimer(api_url, api_key, simulator.chain, repeat_count)
    print(f"\nSQL through block {timer.to_block:,}")
    timer.measure_query("SELECT 1", "SELECT 1")
    latest_results = timer.measure_query("the latest ten swaps", LATEST_SWAPS)
    (pools,) = {
        tuple(map(tuple, result["rows"])) for result in timer.measure_query("pools by rank", RANKED_POOLS)
    }
    daily_results = {
        address: timer.measure_query(
            f"daily volume of pool {rank}, {count:,} swaps", DAILY_VOLUME.format(address=address)
        )
        for rank, address, count in pools
    }
    top_results = timer.measure_query("the top ten pools", TOP_POOLS)

    assert all(has_latest_swaps(simulator, result) for result in latest_results), latest_results
    print("  the latest ten swaps: equal to the ground truth", flush=True)
    top_pools = sorted(fetch_totals(), key=lambda pool: -int(pool["volume"]))[:10]
    check_rows(
        "the top ten pools",
        top_results,
        [[pool["address"], pool["count"], pool["volume"]] for pool in top_pools],
    )
    for address, results in daily_results.items():
        expected = [
            [str(date(1970, 1, 1) + timedelta(day["day"])), day["count"], day["volume"]]
            for day in fetch_totals(address=address)
        ]
        check_rows(f"daily volume of {address}", results, expected)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--api-url", required=True)
    parser.add_argument("--simulator-url", required=True)
    parser.add_argument("--api-key")
    parser.add_argument("--chain", default="sim")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    simulator = SimulatorClient(options.simulator_url, options.chain)
    measure_queries(options.api_url, simulator, options.repeats, options.api_key)


if __name__ == "__main__":
    main()
