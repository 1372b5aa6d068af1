"""The lookups and aggregates of `aggregates.py --databases`, on chainfill, PostgreSQL and ClickHouse.

Needs `pip install chdb`, and 15 GB of disk. PostgreSQL comes from conda-forge.
"""

import asyncio
import http.client
import json
import subprocess
from contextlib import closing
from itertools import chain
from urllib.parse import urlsplit

import psycopg
from aggregates import measure_runs
from chdb.session import Session
from process_cpu import CpuMeter

from chainfill.supervisor.binaries import install_package
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.waiting import wait_until

ORDINARY_USER_PREFIX = ["unshare", "--user", "--map-user=1000", "--map-group=1000"]
"""PostgreSQL does not run as root."""
SHARED_COLUMNS = "block_number, log_index, block_timestamp, transaction_hash, address"
EXPORT_QUERY = f"""
    SELECT {SHARED_COLUMNS}, 3 AS kind, amount0 AS amount, 0::BIGNUM AS amount_out FROM V3Pool_Swap
    UNION ALL SELECT {SHARED_COLUMNS}, 2, amount0In, amount0Out FROM V2Pair_Swap
    UNION ALL SELECT {SHARED_COLUMNS}, 0, 0, 0 FROM events WHERE event <> 'Swap'"""
CLICKHOUSE_TABLE = """
    CREATE TABLE chain.events (
        block_number UInt32, log_index UInt32, block_timestamp DateTime('UTC'),
        transaction_hash FixedString(32), address FixedString(20), kind UInt8,
        amount Int256, amount_out Int256,
        PROJECTION by_hash (SELECT transaction_hash, block_number, log_index ORDER BY transaction_hash)
    ) ENGINE = MergeTree ORDER BY (address, block_number, log_index) SETTINGS index_granularity = 1024"""
POSTGRES_TABLE = """
    CREATE UNLOGGED TABLE events (
        block_number int, log_index int, block_timestamp timestamp, transaction_hash bytea,
        address bytea, kind smallint, amount numeric, amount_out numeric)"""
POSTGRES_INDEXES = [
    "(address, block_number, log_index)",
    "(transaction_hash)",
    "(address) INCLUDE (block_timestamp, amount) WHERE kind = 3",
]
QUERIES = {
    "latest 50": """
        SELECT block_number, log_index, * FROM events WHERE address = {key}
        ORDER BY events.block_number DESC, events.log_index DESC LIMIT 50""",
    "hash": "SELECT block_number, log_index FROM events WHERE transaction_hash = {key} ORDER BY 1, 2",
    "daily volume": """
        SELECT block_timestamp::DATE AS day, count(*), sum(abs(amount)) FROM events
        WHERE address = {key} AND kind = 3 GROUP BY day ORDER BY day""",
    "top ten": """
        SELECT {address}, count(*), sum(abs(amount) + amount_out) FROM events WHERE kind > 0
        GROUP BY address ORDER BY 3 DESC LIMIT 10""",
}


def load_clickhouse(workload, directory, thread_count):
    path = directory / "events.parquet"
    options = ["--sql", EXPORT_QUERY, "--to-block", str(workload.to_block), "--url", workload.api_url]
    subprocess.run([*CHAINFILL_COMMAND, "export", path, *options], check=True)
    session = Session(str(directory / "clickhouse"))
    for statement in (
        *(f"SET max_threads = {thread_count}", "CREATE DATABASE chain", "USE chain", CLICKHOUSE_TABLE),
        f"""INSERT INTO events SELECT block_number, log_index, block_timestamp,
            unhex(substr(transaction_hash, 3)), unhex(substr(address, 3)),
            kind, toInt256(amount), toInt256(amount_out) FROM file('{path}')""",
        "OPTIMIZE TABLE events FINAL",
    ):
        session.query(statement)
    return session


def start_postgres(directory, port, thread_count):
    programs, data_directory = asyncio.run(install_package("postgresql 17.*")), directory / "postgres"
    command = [programs / "initdb", "--username=postgres", "--auth=trust", "--no-locale", data_directory]
    subprocess.run(
        [*ORDINARY_USER_PREFIX, *command, "--encoding=UTF8"], check=True, stdout=subprocess.DEVNULL
    )
    command = [programs / "postgres", "-D", data_directory, f"--port={port}", "--unix_socket_directories="]
    command += ["--shared_buffers=4GB", "--maintenance_work_mem=1GB", "--work_mem=256MB", "--autovacuum=off"]
    command += [f"--max_parallel_workers_per_gather={thread_count - 1}"]
    process = BackgroundProcess([*ORDINARY_USER_PREFIX, *command], directory / "postgres.log")
    probe = [programs / "pg_isready", "--quiet", "--host=127.0.0.1", f"--port={port}"]
    wait_until(lambda: subprocess.run(probe).returncode == 0, "PostgreSQL to start")
    return process


def load_postgres(connection, clickhouse, directory):
    """The rows are in the order of the chain, as an indexer would write them."""
    clickhouse.query(rf"""
        SELECT block_number, log_index, block_timestamp, '\\x' || hex(transaction_hash),
            '\\x' || hex(address), kind, amount, amount_out
        FROM events ORDER BY block_number, log_index INTO OUTFILE '{directory}/events.csv.gz'
        COMPRESSION 'gzip' LEVEL 1 FORMAT CSV""")
    connection.execute(POSTGRES_TABLE)
    connection.execute(f"COPY events FROM PROGRAM 'gzip -dc {directory}/events.csv.gz' CSV")
    for index in POSTGRES_INDEXES:
        connection.execute(f"CREATE INDEX ON events {index}")
    connection.execute("VACUUM ANALYZE events")


class Lookups:
    """chainfill's, on one connection. Their answers are the expected ones."""

    def __init__(self, workload, pid):
        self._to_block = workload.to_block
        self._connection = http.client.HTTPConnection(urlsplit(workload.api_url).netloc)
        self.key_lists = {("latest 50", name): lists for name, lists in workload.pool_lists.items()}
        self.key_lists["hash", "uniform"] = [
            [self._fetch_events(("latest 50", pool))[0]["transaction_hash"] for pool in pools]
            for pools in workload.pool_lists["uniform"]
        ]
        self.positions = {}
        with CpuMeter(pid) as meter:
            for (kind, name), lists in self.key_lists.items():
                requests = [[(kind, key) for key in keys] for keys in lists]
                for request, events in measure_runs(meter, f"{kind}, {name}", self._fetch_events, requests):
                    self.positions[request] = [[item["block_number"], item["log_index"]] for item in events]

    def _fetch_events(self, request):
        kind, key = request
        query = f"transaction_hash={key}" if kind == "hash" else f"address={key}&order=desc&limit=50"
        self._connection.request("GET", f"/v1/chains/sim/events?{query}&to_block={self._to_block}")
        return json.loads(self._connection.getresponse().read())["events"]


def measure_database(workload, lookups, pid, run_query, key_format, address):
    def format_query(kind, key=""):
        return QUERIES[kind].format(key=key_format.format(key[2:]), address=address)

    key_lists = lookups.key_lists | {
        ("daily volume", name): item for name, item in workload.pool_lists.items()
    }
    run_query(format_query("top ten"))
    with CpuMeter(pid) as meter:
        for (kind, name), lists in key_lists.items():
            queries = [[format_query(kind, key) for key in keys] for keys in lists]
            list(map(run_query, chain(*queries)))  # chainfill's segments are in memory too.
            results = measure_runs(meter, f"{kind}, {name}", run_query, queries)
            for key, (_, rows) in zip(chain(*lists), results, strict=True):
                if kind == "daily volume":
                    workload.check_daily_rows(key, rows)
                else:
                    assert [list(map(int, row[:2])) for row in rows] == lookups.positions[kind, key], key
        queries = [[format_query("top ten")]] * workload.repeat_count
        for _, rows in measure_runs(meter, "top ten pools", run_query, queries):
            assert [[pool, int(count), str(volume)] for pool, count, volume in rows] == workload.top_rows


def compare_databases(workload, pid, directory, thread_count):
    def query_clickhouse(query):
        lines = clickhouse.query(query, "TabSeparated").bytes().decode("latin-1").split("\n")
        return [line.split("\t") for line in lines if line]

    def query_postgres(query):
        return connection.execute(query).fetchall()

    print("chainfill")
    lookups = Lookups(workload, pid)
    with closing(load_clickhouse(workload, directory, thread_count)) as clickhouse:
        print(f"ClickHouse {query_clickhouse('SELECT version()')[0][0]}, within this process")
        address = "'0x' || lower(hex(address))"
        measure_database(workload, lookups, None, query_clickhouse, "unhex('{}')", address)
        process = start_postgres(directory, port := (ports := PortRange()).first_port, thread_count)
        try:
            with psycopg.connect(host="127.0.0.1", port=port, user="postgres", autocommit=True) as connection:
                load_postgres(connection, clickhouse, directory)
                print(f"PostgreSQL {query_postgres('SHOW server_version')[0][0]}")
                address = "'0x' || encode(address, 'hex')"
                measure_database(workload, lookups, process.pid, query_postgres, r"'\x{}'", address)
        finally:
            process.stop()
            ports.release()
