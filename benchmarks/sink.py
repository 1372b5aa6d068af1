"""Time the initial load of `chainfill sink postgres` against a plain `COPY` of the same rows.

    python -m benchmarks.sink --profile dense --runs 3

The sink's time runs from its start to the head. The plain `COPY` reads CSV files on one connection.
"""

import argparse
import secrets
import tempfile
import time
from pathlib import Path

import psycopg

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.postgres import BULK_LOAD_SETTINGS, PostgresServer
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until


def time_sink(server, connection, api_url, head_block, directory):
    def is_at_head():
        sink.check_running()
        has_tables = connection.execute("SELECT to_regclass('chainfill.chains')").fetchone()[0]
        return has_tables and connection.execute("SELECT watermark FROM chainfill.chains").fetchone() == (
            head_block,
        )

    start_time = time.perf_counter()
    command = [*CHAINFILL_COMMAND, "sink", "postgres", server.url, "--url", api_url]
    sink = BackgroundProcess(command, directory / "sink.log")
    try:
        wait_until(is_at_head, "the initial load", timeout=3600)
        return time.perf_counter() - start_time, sink.list_processes()[0].memory_info().rss
    finally:
        sink.stop()


def time_plain_copy(connection, paths, options):
    connection.execute("CHECKPOINT")
    start_time = time.perf_counter()
    for name, path in paths.items():
        connection.execute(f"CREATE TABLE {name} (LIKE sim.{name} {options})")
        connection.execute(f"COPY {name} FROM '{path}' (FORMAT csv)")
    seconds = time.perf_counter() - start_time
    connection.execute(f"DROP TABLE {', '.join(paths)}")
    return seconds


def measure_run(options, directory):
    seed = secrets.randbelow(2**31)
    with (
        Simulator(
            directory,
            options.profile,
            {"chain.block_time": 0},
            seed=seed,
            scale=options.scale,
            arguments=[f"--set={item}" for item in options.set],
        ) as simulator,
        Indexer(simulator.config_path, directory, options.mode, 2) as indexer,
        PostgresServer(directory, BULK_LOAD_SETTINGS) as server,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        head_block = indexer.start().wait_for_paused_head(simulator.chain, timeout=3600)["watermark"]
        seconds, memory_bytes = time_sink(server, connection, indexer.api.url, head_block, directory)
        names = connection.execute("SELECT table_name FROM chainfill.tables")
        paths = {name: directory / f"{name}.csv" for (name,) in names}
        row_count = sum(
            connection.execute(f"COPY sim.{name} TO '{path}' (FORMAT csv)").rowcount
            for name, path in paths.items()
        )
        if row_count != (expected := simulator.chain.get("truth")["event_count"]):
            raise ChainfillError(f"the copy has {row_count} rows, expected {expected}")
        keyed, unkeyed = (time_plain_copy(connection, paths, text) for text in ("INCLUDING INDEXES", ""))
        print(
            f"seed {seed}, {row_count:,} rows: sink {seconds:.1f} s, {row_count / seconds:,.0f} rows/s, "
            f"{memory_bytes >> 20} MiB; plain COPY {keyed:.1f} s ({keyed / seconds:.0%}), "
            f"without the primary key {unkeyed:.1f} s ({unkeyed / seconds:.0%})",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--profile", default="dense")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--set", action="append", default=[], help="as for chainfill simulate")
    parser.add_argument("--mode", choices=["run", "cluster"], default="run")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="chainfill-sink-") as directory:
            measure_run(options, Path(directory))


if __name__ == "__main__":
    main()
