"""Keeps one chain's tables in step with the API.

Rules:

- After each transaction, every table has exactly its rows through its watermark, as they were at the saved
  cursor. So a change is applied to all tables at once, and a reader never sees two branches.
- All state is in the database. After any failure, the follower connects again and reads it.
"""

import contextlib
import logging
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter
from typing import NoReturn

import psycopg

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.feed_client import FeedClient
from chainfill.sinks.planner import MAX_SHARED_BLOCKS, Load, is_following_head, plan_correction, plan_loads
from chainfill.sinks.postgres.connection import detect_lost_connection, is_permanent_error, open_connection
from chainfill.sinks.postgres.schema import ChainSchema, ConcurrentWriteError, Connection, extend_primary_key
from chainfill.table_feed import ChainUpdate, TableUpdate

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
LOG_INTERVAL_SECONDS = 10.0
LOAD_SECONDS = 20.0
HEAD_LOAD_SECONDS = 2.0
"""A load is committed after the first time, or after the second while other tables follow the head."""
MAX_COPY_TIMEOUT_SECONDS = 3600.0

_TEMPORARY_ERRORS = (
    ApiRequestError,
    ConcurrentWriteError,
    OSError,
    psycopg.OperationalError,
    psycopg.errors.IdleInTransactionSessionTimeout,
    psycopg.errors.ReadOnlySqlTransaction,
    psycopg.errors.UndefinedTable,
)


class ChainFollower:
    def __init__(self, dsn: str, client: FeedClient, connection_count: int) -> None:
        self._dsn = dsn
        self._client = client
        self._connection_count = connection_count
        self._has_reached_head = False
        """Finality can overtake a table between two updates, so its watermark alone does not tell."""
        self._min_timeout_ms = 0
        """Raises `tcp_user_timeout` after a failed COPY, until the tables are current."""
        self._log_times: dict[int, float] = {}

    def run(self) -> NoReturn:
        """Raises only what a retry cannot cure, such as a rejected key or a missing privilege."""
        while True:
            try:
                with (
                    open_connection(self._dsn, self._min_timeout_ms) as connection,
                    detect_lost_connection(connection),
                ):
                    try:
                        self._follow_chain(connection)
                    except psycopg.errors.UniqueViolation as violation:
                        if not extend_primary_key(connection, violation):
                            raise
            except _TEMPORARY_ERRORS as error:
                code = error.code if isinstance(error, ApiRequestError) else None
                if (code == "unauthorized" and not self._client.refresh_access()) or (
                    isinstance(error, psycopg.OperationalError) and is_permanent_error(error)
                ):
                    raise
                if code != "reorg":
                    self._log_periodically(logging.WARNING, f"{' '.join(str(error).split())} (retrying)")
                time.sleep(RETRY_SECONDS)

    def _follow_chain(self, connection: Connection) -> None:
        """Returns when a connection with the normal timeout is to replace `connection`."""
        schema = ChainSchema(connection, self._client.chain)
        is_current = False
        while True:
            update_time = schema.read_time()  # A later time could follow a pause and a reorg.
            update = self._client.fetch_update(schema.cursor, waits_for_change=is_current)
            with schema.open_transaction(update.tables):
                self._correct_tables(schema, update)
                schema.save_cursor(update)
            self._load_tables(schema, update)
            schema.save_update_time(update, update_time)
            watermarks = schema.get_watermarks(update)
            is_current = not plan_loads(update, watermarks)
            self._has_reached_head |= update.to_block in watermarks.values()
            if update.to_block is not None and watermarks:
                copied_block = max(0, min(watermarks.values()))
                self._log_periodically(logging.INFO, f"watermark {copied_block:,} of {update.to_block:,}")
            if is_current and self._min_timeout_ms:
                self._min_timeout_ms = 0
                return

    def _correct_tables(self, schema: ChainSchema, update: ChainUpdate) -> None:
        schema.define_tables(update.tables)
        stored_watermarks = schema.get_watermarks(update)
        watermarks, replacements = plan_correction(update, stored_watermarks)
        for table in update.tables:
            if watermarks[table.name] < stored_watermarks[table.name]:
                schema.delete_rows(table, watermarks[table.name] + 1, stored_watermarks[table.name])
        for load in sorted(replacements, key=attrgetter("first_block")):
            if not (tables := [table for table in load.tables if load.last_block < watermarks[table.name]]):
                continue
            for table in tables:
                schema.delete_rows(table, load.first_block, load.last_block)
            is_long = load.last_block - load.first_block >= MAX_SHARED_BLOCKS
            deadline = self._get_deadline(update, watermarks) if is_long else float("inf")
            last_block = self._copy_rows(schema, update, load._replace(tables=tables), deadline)
            # The rest of a long range must not hold up the other tables, so it is loaded like new blocks.
            for table in tables if last_block < load.last_block else ():
                schema.delete_rows(table, last_block + 1, watermarks[table.name])
                watermarks[table.name] = last_block
        schema.save_watermarks(watermarks)

    def _load_tables(self, schema: ChainSchema, update: ChainUpdate) -> None:
        watermarks = schema.get_watermarks(update)
        deadline = self._get_deadline(update, watermarks)

        def run_load(schema: ChainSchema, load: Load) -> None:
            with schema.open_transaction(load.tables):
                watermark = self._copy_rows(schema, update, load, deadline)
                schema.save_watermarks({table.name: watermark for table in load.tables})

        def run_parallel_load(load: Load) -> None:
            # The last one too, or a slow load of the head would leave no time for any reload.
            if time.monotonic() < deadline or load is loads[0] or load is loads[-1]:
                with (
                    open_connection(self._dsn, self._min_timeout_ms) as connection,
                    detect_lost_connection(connection),
                ):
                    run_load(schema.use_connection(connection), load)

        if len(loads := plan_loads(update, watermarks, self._has_reached_head)) == 1:
            run_load(schema, loads[0])
        elif loads:
            with ThreadPoolExecutor(self._connection_count) as executor:
                list(executor.map(run_parallel_load, loads))

    def _get_deadline(self, update: ChainUpdate, watermarks: Mapping[str, int]) -> float:
        is_at_head = self._has_reached_head or is_following_head(update, watermarks)
        return time.monotonic() + (HEAD_LOAD_SECONDS if is_at_head else LOAD_SECONDS)

    def _copy_rows(self, schema: ChainSchema, update: ChainUpdate, load: Load, deadline: float) -> int:
        """Copy `load`, or its first blocks if `deadline` passes. Return the last complete block."""
        with contextlib.closing(self._client.stream_rows(update, *load)) as batches:
            for rows, last_block in batches:
                for table in load.tables:
                    if table.name in rows:
                        self._copy_batch(schema, table, rows[table.name])
                if time.monotonic() > deadline and last_block > load.first_block:
                    for table in load.tables:
                        schema.delete_rows(table, last_block, last_block)
                    return last_block - 1
        return load.last_block

    def _copy_batch(self, schema: ChainSchema, table: TableUpdate, rows: memoryview) -> None:
        """`tcp_user_timeout` also expires while a busy server reads no data, so the retry gets more time."""
        start_time = time.monotonic()
        try:
            schema.copy_rows(table, rows)
        except psycopg.OperationalError:
            timeout = min(2 * (time.monotonic() - start_time), MAX_COPY_TIMEOUT_SECONDS)
            self._min_timeout_ms = max(self._min_timeout_ms, int(1000 * timeout))
            raise

    def _log_periodically(self, level: int, message: str) -> None:
        if time.monotonic() >= self._log_times.get(level, float("-inf")) + LOG_INTERVAL_SECONDS:
            self._log_times[level] = time.monotonic()
            logger.log(level, "%s: %s", self._client.chain, message)
