"""Time arithmetic on wide integers on running indexers of one simulated chain, and on its PostgreSQL copy.

python benchmarks/sql_arithmetic.py --api-url http://HOST:8080 [--api-url ...] [--dsn postgresql://...]

The servers take turns. Exact results must be equal on all that accept the query.
"""

import argparse
import statistics
import time
from contextlib import suppress
from decimal import Decimal
from functools import partial

import psycopg

from chainfill.api_requests import ApiRequestError, request_json

QUERIES = {
    "count": "count(*) FILTER (WHERE block_number % 2 = 0)",
    "sum": "sum(amount0)",
    "abs": "sum(abs(amount0))",
    "threshold": "count(*) FILTER (WHERE amount0 > 1e18)",
    "DOUBLE": "sum(amount0 / 1e18)",
    "quotient threshold": "count(*) FILTER (WHERE amount0 / 1e18 > 1.5)",
    "bignum_multiply": "sum(bignum_multiply(amount0, amount1))",
    "fraction threshold": "count(*) FILTER (WHERE amount0 > 0.5)",
    "negation": "sum(amount0 * -1)",
    "narrow product": "sum(amount0 * tick)",
    "wide product": "sum(amount0 * sqrtPriceX96)",
    "remainder": "sum(amount0 % 1000003)",
}


def query_api(url, query):
    with suppress(ApiRequestError):
        return request_json(url, None, "/v1/sql", {"query": query, "to_block": "watermark"})["rows"][0][0]


def query_postgres(connection, query):
    with suppress(psycopg.errors.UndefinedFunction):
        return connection.execute(query).fetchone()[0]


def measure_query(label, query, servers, repeat_count):
    times, results = [[] for _ in servers], set()
    for _ in range(repeat_count):
        for server_times, run_query in zip(times, servers, strict=True):
            start_time = time.perf_counter()
            if (result := run_query(query)) is not None:
                server_times.append(1000 * (time.perf_counter() - start_time))
                results.add(Decimal(result))
    assert label == "DOUBLE" or len(results) == 1, f"{query}: {results}"
    cells = [
        f"{min(item):.0f} {statistics.median(item):.0f} {max(item):.0f}" if item else "-" for item in times
    ]
    print(f"  {label:20}{''.join(f'{cell:>20}' for cell in cells)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--api-url", action="append", required=True)
    parser.add_argument("--dsn")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    servers = [partial(query_api, url) for url in options.api_url]
    if options.dsn:
        servers.append(partial(query_postgres, psycopg.connect(options.dsn, autocommit=True)))
    last_block = servers[0]("SELECT max(block_number) FROM sim.V3Pool_Swap")
    for first_block, factor in (last_block - 20, 5), (0, 1):
        table = f"sim.V3Pool_Swap WHERE block_number >= {first_block}"
        print(f"{servers[0](f'SELECT count(*) FROM {table}'):,} rows; minimum, median and maximum in ms")
        for label, expression in QUERIES.items():
            measure_query(label, f"SELECT {expression} FROM {table}", servers, factor * options.repeats)


if __name__ == "__main__":
    main()
