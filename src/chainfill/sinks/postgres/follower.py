"""Keeps one chain's tables in step with the API.

All state is in the database. After any failure, the follower connects again and reads it.
"""

import logging
import math
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import NoReturn

import psycopg

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.feed_client import FeedClient
from chainfill.sinks.planner import Load, is_following_head, plan_loads
from chainfill.sinks.postgres.connection import detect_lost_connection, open_connection
from chainfill.sinks.postgres.errors import (
    AbandonedRowsError,
    BlockedTableError,
    ConcurrentWriteError,
    describe_error,
    is_temporary_error,
)
from chainfill.sinks.postgres.schema import ChainSchema, Connection, convert_name, extend_primary_key
from chainfill.sinks.postgres.view_follower import ViewFollower
from chainfill.sinks.postgres.writer import TableWriter, WriteHistory, list_isolated_tables
from chainfill.table_feed import ChainUpdate

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
LOG_INTERVAL_SECONDS = 10.0
BLOCKED_TABLE_LOG_INTERVAL_SECONDS = 60.0
LOAD_SECONDS = 20.0
HEAD_LOAD_SECONDS = 2.0
"""A load is committed after the first time, or after the second while other tables follow the head."""


class ChainFollower:
    def __init__(self, dsn: str, client: FeedClient, connection_count: int) -> None:
        self._dsn = dsn
        self._client = client
        self._connection_count = connection_count
        self._has_reached_head = False
        """Finality can overtake a table between two updates, so its watermark alone does not tell."""
        self._history = WriteHistory()
        self._views = ViewFollower(dsn, client)
        self._fencing_token = -1
        self._log_times: dict[str, float] = {}

    def run(self) -> NoReturn:
        """Raises only what a retry cannot cure, such as a rejected key or login."""
        while True:
            try:
                with self._open_connection() as connection:
                    self._follow_chain(connection)
            except (
                AbandonedRowsError,
                ApiRequestError,
                ConcurrentWriteError,
                OSError,
                psycopg.Error,
            ) as error:
                code = error.code if isinstance(error, ApiRequestError) else None
                if (code == "unauthorized" and not self._client.refresh_access()) or (
                    isinstance(error, psycopg.Error) and not is_temporary_error(error)
                ):
                    raise
                if code != "reorg":
                    self._log_periodically("retry", logging.WARNING, f"{describe_error(error)} (retrying)")
                time.sleep(RETRY_SECONDS)
            except BlockedTableError as error:
                self._history.backoff.record_block(error.table_name, time.monotonic())
                self._log_periodically(
                    f"table {error.table_name}",
                    logging.WARNING,
                    f"table {error.table_name} is blocked, and the others go on: {error} (retrying)",
                    BLOCKED_TABLE_LOG_INTERVAL_SECONDS,
                )

    @contextmanager
    def _open_connection(self) -> Iterator[Connection]:
        with (
            open_connection(self._dsn, self._history.min_timeout_ms) as connection,
            detect_lost_connection(connection),
        ):
            yield connection

    def _follow_chain(self, connection: Connection) -> None:
        """Returns when another connection is to replace `connection`."""
        history, schema = self._history, ChainSchema(connection, self._client.chain)
        if schema.fencing_token != self._fencing_token + 1:
            history.last_row_blocks.clear()  # Another sink may have added rows.
        self._fencing_token = schema.fencing_token
        is_idle = False
        try:
            while not (is_idle and history.min_timeout_ms and not history.backoff.has_interrupted_table()):
                is_idle = self._apply_next_update(connection, schema, waits_for_change=is_idle)
            history.min_timeout_ms = 0
        except psycopg.errors.UniqueViolation as violation:
            if not extend_primary_key(connection, violation):
                raise

    def _apply_next_update(self, connection: Connection, schema: ChainSchema, waits_for_change: bool) -> bool:
        """Return whether nothing remains to be done at present."""
        update_time = schema.read_time()  # A later time could follow a pause and a reorg.
        is_first_update = schema.cursor is None
        update = self._client.fetch_update(schema.cursor, waits_for_change=waits_for_change)
        self._views.prepare_update(connection, schema.cursor, update)
        writer = TableWriter(schema, self._client, update, self._history)
        try:
            # At the head, the only load saves the cursor, so that a block waits for one commit.
            if (
                writer.needs_correction()
                or not self._has_reached_head
                or len(self._plan_loads(schema, update)) != 1
            ):
                writer.correct_tables(self._get_load_seconds(schema, update))
        except BlockedTableError as error:
            if is_first_update and not is_temporary_error(error.cause):
                raise error.cause from None  # A mistake in the set-up, and there is no copy to keep current.
            raise
        try:
            self._load_tables(schema, update)
        except ApiRequestError:
            self._views.follow_update(connection, update)  # A table that can't be read holds back no view.
            raise
        self._views.follow_update(connection, update)
        schema.save_update_time(update, update_time)
        watermarks = schema.get_watermarks(update.tables)
        self._has_reached_head |= update.to_block in watermarks.values()
        if update.to_block is not None and watermarks:
            copied_block = max(0, min(watermarks.values()))
            message = f"watermark {copied_block:,} of {update.to_block:,}"
            self._log_periodically("watermark", logging.INFO, message)
        has_retried = self._retry_isolated_tables(schema, writer, update)
        return not has_retried and not self._plan_loads(schema, update)

    def _plan_loads(self, schema: ChainSchema, update: ChainUpdate) -> list[Load]:
        isolated_names = list_isolated_tables(schema, self._history)
        tables = [table for table in update.tables if convert_name(table.name) not in isolated_names]
        return plan_loads(update, schema.get_watermarks(tables), self._has_reached_head)

    def _load_tables(self, schema: ChainSchema, update: ChainUpdate) -> None:
        deadline = time.monotonic() + self._get_load_seconds(schema, update)

        def run_load(schema: ChainSchema, load: Load) -> None:
            TableWriter(schema, self._client, update, self._history).load_rows(load, deadline)

        def run_parallel_load(load: Load) -> None:
            # The last one too, or a slow load of the head would leave no time for any reload.
            if time.monotonic() < deadline or load is loads[0] or load is loads[-1]:
                with self._open_connection() as connection:
                    run_load(schema.use_connection(connection), load)

        if len(loads := self._plan_loads(schema, update)) == 1:
            run_load(schema, loads[0])
        elif loads:
            with ThreadPoolExecutor(self._connection_count) as executor:
                list(executor.map(run_parallel_load, loads))

    def _retry_isolated_tables(self, schema: ChainSchema, writer: TableWriter, update: ChainUpdate) -> bool:
        """Return whether more may be due. The first failure ends the round, so others wait for one only."""
        backoff, deadline = self._history.backoff, time.monotonic() + self._get_load_seconds(schema, update)
        names = backoff.list_due_tables(list_isolated_tables(schema, self._history), time.monotonic())
        waiting_count = 0
        for name in names:
            tables = [table for table in update.tables if convert_name(table.name) == name]
            if name in schema.list_backlog_tables():
                waiting_count += not writer.reduce_backlog(name, deadline)
            elif loads := plan_loads(update, schema.get_watermarks(tables)):
                writer.load_rows(loads[0], deadline)
            else:
                backoff.record_commit([name], 0)
            if self._log_times.pop(f"table {name}", None) is not None:
                logger.info("%s: table %s is no longer blocked", self._client.chain, name)
            if time.monotonic() > deadline:
                break
        return waiting_count < len(names)

    def _get_load_seconds(self, schema: ChainSchema, update: ChainUpdate) -> float:
        is_at_head = self._has_reached_head or is_following_head(update, schema.get_watermarks(update.tables))
        return HEAD_LOAD_SECONDS if is_at_head else LOAD_SECONDS

    def _log_periodically(
        self, topic: str, level: int, message: str, interval: float = LOG_INTERVAL_SECONDS
    ) -> None:
        if time.monotonic() >= self._log_times.get(topic, -math.inf) + interval:
            self._log_times[topic] = time.monotonic()
            logger.log(level, "%s: %s", self._client.chain, message)
