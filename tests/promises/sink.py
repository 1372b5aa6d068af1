"""Runs `chainfill sink postgres` and its database, fails both, and records snapshots of the copy.

It reads only what docs/postgres.md describes.
"""

import asyncio
import contextlib
import itertools
import time
from datetime import UTC

import psutil
import psycopg
from psycopg.rows import dict_row
from psycopg.sql import SQL, Identifier

from chainfill.testbed.postgres import PostgresServer
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess, ProcessExitedError
from tests.promises.derived import convert_call_row
from tests.promises.formats import convert_table_row
from tests.promises.history import (
    ROW_FIELDS,
    Audit,
    Fault,
    SinkSnapshot,
    SinkTable,
    create_group_row,
    create_row,
)
from tests.promises.node import apply_to_processes
from tests.promises.promises import SINK_PAUSE_SECONDS, Promise

MEAN_FAULT_INTERVAL_SECONDS = 12
MEAN_SNAPSHOT_INTERVAL_SECONDS = 0.5
SNAPSHOT_BLOCK_COUNT = 300
"""More than the deepest reorg. The rows of earlier blocks are only counted, except in an audit."""
ALL_BLOCKS = 1 << 62
FOLLOWER_LOG_MARKERS = ("watermark", "retrying", "Cannot write", "Traceback")
"""A sink may exit only because a server is down at its start, which is before it logs any of these."""


def read_table(connection, identifier, watermark, from_block):
    row_count = connection.execute(SQL("SELECT count(*) FROM {}").format(identifier)).fetchone()["count"]
    query = SQL("SELECT * FROM {} WHERE block_number >= {}").format(identifier, from_block)
    rows = []
    for row in connection.execute(query):
        if "call_error" in row:
            rows.append(convert_call_row(row))
            continue
        item = convert_table_row(row | {"block_timestamp": row["block_timestamp"].astimezone(UTC)})
        rows.append(create_row(item | {"lower_case_args": item["args"]}, ROW_FIELDS["postgres"]))
    return SinkTable(-1 if watermark is None else watermark, row_count, sorted(rows))


def read_views(connection, chain):
    views = {}
    if not connection.execute("SELECT to_regclass('chainfill.views') AS name").fetchone()["name"]:
        return views  # The sink creates that table with the first view.
    for view in connection.execute("SELECT * FROM chainfill.views WHERE chain = %s", [chain]).fetchall():
        rows = connection.execute(SQL("SELECT * FROM {}").format(Identifier(chain, view["table_name"])))
        groups = sorted(
            create_group_row(*(value for name, value in row.items() if name != "_chainfill_group_id"))
            for row in rows
        )
        watermark = -1 if view["watermark"] is None else view["watermark"]
        views[view["table_name"]] = SinkTable(watermark, len(groups), groups)
    return views


def read_snapshot(url, chain, block_count):
    """Return None while the database is down, or if a table does not exist yet or any more."""
    errors = (psycopg.OperationalError, psycopg.errors.UndefinedTable)
    with contextlib.suppress(*errors), psycopg.connect(url, row_factory=dict_row) as connection:
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        status = connection.execute("SELECT * FROM chainfill.chains WHERE chain = %s", [chain]).fetchone()
        if not status or not status["updated_at"]:
            return None
        tables = connection.execute("SELECT * FROM chainfill.tables WHERE chain = %s", [chain])
        watermarks = {table["table_name"]: table["watermark"] for table in tables}
        from_block = max([0, *(watermark - block_count for watermark in watermarks.values() if watermark)])
        return SinkSnapshot(
            tables={
                name: read_table(connection, Identifier(chain, name), watermark, from_block)
                for name, watermark in watermarks.items()
            },
            views=read_views(connection, chain) if block_count == ALL_BLOCKS else {},
            from_block=from_block,
            watermark=-1 if status["watermark"] is None else status["watermark"],
            finalized_block=status["finalized_block"],
            config_version=status["config_version"],
            update_time=status["updated_at"].timestamp(),
            time=time.time(),
        )
    return None


class SinkConsumer:
    def __init__(self, directory, history, api_urls, api_key, chain, generator):
        self._directory = directory
        self._history = history
        self._api_urls = api_urls
        self._options = [f"--chain={chain}", *([f"--api-key={api_key}"] if api_key else [])]
        self._chain = chain
        self._generator = generator
        self._sinks = []
        self._sink_numbers = itertools.count()
        self._fault_lock = asyncio.Lock()
        directory.mkdir()
        self._database = PostgresServer(directory)

    def close(self):
        for sink in self._sinks:
            sink.kill()
        self._database.close()

    def _start_sink(self):
        url = self._generator.choice(self._api_urls)
        command = [*CHAINFILL_COMMAND, "sink", "postgres", self._database.url, f"--url={url}", *self._options]
        self._sinks.append(BackgroundProcess(command, self._directory / f"{next(self._sink_numbers)}.log"))

    async def run_supervisor(self):
        """Keep one sink running, each time on a random server."""
        while True:
            for sink in list(self._sinks):
                try:
                    sink.check_running()
                except ProcessExitedError as error:
                    self._sinks.remove(sink)
                    if any(marker in sink.read_log() for marker in FOLLOWER_LOG_MARKERS):
                        self._history.append(Audit(Promise.RECOVERS.name, time.time(), f"sink {error}"))
            if not self._sinks:
                self._start_sink()
            await asyncio.sleep(0.2)

    async def _kill_sink(self):
        while self._sinks:
            self._sinks.pop().kill()

    async def _pause_sink(self):
        """A second sink starts during the pause, and the two compete after it."""
        processes = [process for sink in self._sinks for process in sink.list_processes()]
        apply_to_processes(psutil.Process.suspend, processes)
        self._start_sink()
        await asyncio.sleep(SINK_PAUSE_SECONDS)
        apply_to_processes(psutil.Process.resume, processes)
        await asyncio.sleep(SINK_PAUSE_SECONDS)
        while len(self._sinks) > 1:
            self._sinks.pop().kill()

    async def _kill_database(self):
        self._database.process.kill()
        restart = asyncio.create_task(asyncio.to_thread(self._database.start))
        try:
            await asyncio.shield(restart)
        finally:
            await restart  # After a cancellation, `close` must find the new process.

    async def run_faults(self):
        faults = {
            "kill sink": self._kill_sink,
            "pause sink": self._pause_sink,
            "kill postgres": self._kill_database,
        }
        while True:
            for kind in self._generator.sample(list(faults), len(faults)):
                await asyncio.sleep(self._generator.uniform(0, 2 * MEAN_FAULT_INTERVAL_SECONDS))
                async with self._fault_lock:
                    start = time.time()
                    await faults[kind]()
                    self._history.append(Fault(kind, [], start, time.time()))

    async def _read_snapshot(self, block_count):
        return await asyncio.to_thread(read_snapshot, self._database.url, self._chain, block_count)

    async def run_reader(self):
        while True:
            await asyncio.sleep(self._generator.uniform(0, 2 * MEAN_SNAPSHOT_INTERVAL_SECONDS))
            if snapshot := await self._read_snapshot(SNAPSHOT_BLOCK_COUNT):
                self._history.append(snapshot)

    async def audit_copy(self, operation, target_block, config_version, timeout):
        """Record all rows once the copy has `target_block`. Return a description of the failure, or None.

        The faults are suspended, since a restart would hide a sink that is stuck.
        """

        def is_current(snapshot):
            return (
                snapshot
                and snapshot.watermark >= target_block
                and snapshot.config_version == config_version
                and all(view.watermark >= target_block for view in snapshot.views.values())
            )

        async with self._fault_lock:
            deadline = time.monotonic() + timeout
            while time.monotonic() < deadline:
                status = await self._read_snapshot(block_count=-1)
                if is_current(status) and is_current(copy := await self._read_snapshot(ALL_BLOCKS)):
                    copy.operation = operation
                    self._history.append(copy)
                    return None
                await asyncio.sleep(0.2)
        return f"the sink did not reach block {target_block} under config {config_version}: {status}"
