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

    def measure_query(self, label, query, is_right):
        """Every timed result must satisfy `is_right`."""
        times = []
        for _ in range(self._repeat_count):
            start_time = time.perf_counter()
            result = self.run_query(query)
            times.append(f"{time.perf_counter() - start_time:.3f}")
            assert is_right(result), f"{label}: the rows differ from the ground truth: {result}"
        print(f"  {label}: {', '.join(times)} s", flush=True)


def has_rows(expected, result):
    return result["rows"] == expected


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
    timer.measure_query("SELECT 1", "SELECT 1", partial(has_rows, [[1]]))
    timer.measure_query("the latest ten swaps", LATEST_SWAPS, partial(has_latest_swaps, simulator))
    pools = fetch_totals()
    v3_pools = sorted((pool for pool in pools if pool["source"] == "V3Pool"), key=lambda pool: -pool["count"])
    for rank in (len(v3_pools) // 2, 9, 0):
        address, count = v3_pools[rank]["address"], v3_pools[rank]["count"]
        expected = [
            [str(date(1970, 1, 1) + timedelta(day["day"])), day["count"], day["volume"]]
            for day in fetch_totals(address=address)
        ]
        label = f"daily volume of pool {rank + 1}, {count:,} swaps"
        timer.measure_query(label, DAILY_VOLUME.format(address=address), partial(has_rows, expected))
    top_pools = sorted(pools, key=lambda pool: -int(pool["volume"]))[:10]
    expected = [[pool["address"], pool["count"], pool["volume"]] for pool in top_pools]
    label = f"the top ten of {len(pools):,} pools, {sum(pool['count'] for pool in pools):,} swaps"
    timer.measure_query(label, TOP_POOLS, partial(has_rows, expected))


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
