"""The metadata store of embedded mode: one SQLite database that several processes share."""

import asyncio
import contextlib
import errno
import os
import secrets
import sqlite3
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from chainfill.metastore.backends.checked_store import CheckedStore, StoreSnapshot
from chainfill.metastore.store import Items, KeyRange, MetadataUnavailableError, OutcomeUnknownError

BUSY_TIMEOUT_SECONDS = 3.0

Result = TypeVar("Result")


class _ConnectionThread:
    """A connection with its own thread, so that neither fsync nor a lock blocks the event loop."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None

    async def run(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        try:
            return await asyncio.wrap_future(self._executor.submit(lambda: operation(self._connect())))
        except (sqlite3.Error, OSError) as error:
            raise MetadataUnavailableError(f"SQLite database {self._path}: {error}") from error

    async def close(self) -> None:
        await asyncio.wrap_future(self._executor.submit(self._disconnect))
        self._executor.shutdown()

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            connection = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_SECONDS, isolation_level=None)
            connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
                "CREATE TABLE IF NOT EXISTS items (key BLOB PRIMARY KEY, value BLOB NOT NULL);"
            )
            self._connection = connection
        return self._connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()


def _select_range(
    connection: sqlite3.Connection, start: str, end: str, limit: int
) -> list[tuple[str, bytes]]:
    rows = connection.execute(
        "SELECT key, value FROM items WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
        (start.encode(), end.encode(), limit or -1),
    )
    return [(key.decode(), value) for key, value in rows]


class SqliteStore(CheckedStore):
    """SQLite has no change notification, so each watcher owns a FIFO that writers send a byte to."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._fifo_directory = path.with_name(path.name + "-watchers")
        self._reader = _ConnectionThread(path)
        self._writer = _ConnectionThread(path)

    async def _get_stored_range(self, start: str, end: str, limit: int = 0) -> list[tuple[str, bytes]]:
        return await self._reader.run(lambda connection: _select_range(connection, start, end, limit))

    async def _get_stored_ranges(self, ranges: Sequence[KeyRange]) -> list[Items]:
        return await self._reader.run(
            lambda connection: [_select_range(connection, *item) for item in ranges]
        )

    @contextlib.asynccontextmanager
    async def open_snapshot(self) -> AsyncIterator[StoreSnapshot]:
        async with SqliteStore(self._path) as store, StoreSnapshot(store._get_stored_range) as snapshot:
            # In WAL mode, a transaction sees the database as of its first read.
            await store._reader.run(lambda connection: connection.execute("BEGIN").fetchall())
            await store._get_stored_range("", "")
            yield snapshot

    async def _transact_stored(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]],
    ) -> bool:
        def apply_transaction(connection: sqlite3.Connection) -> bool:
            connection.execute("BEGIN IMMEDIATE")
            try:
                for key, expected in conditions.items():
                    query = "SELECT value FROM items WHERE key = ?"
                    row = connection.execute(query, (key.encode(),)).fetchone()
                    if (row[0] if row else None) != expected:
                        return False
                connection.executemany(
                    "DELETE FROM items WHERE key >= ? AND key < ?",
                    [(start.encode(), end.encode()) for start, end in delete_ranges],
                )
                connection.executemany(
                    "INSERT OR REPLACE INTO items VALUES (?, ?)",
                    [(key.encode(), value) for key, value in puts.items()],
                )
                try:
                    connection.commit()
                except sqlite3.Error as error:
                    raise OutcomeUnknownError(f"SQLite database {self._path}: {error}") from error
            finally:
                connection.rollback()
            self._notify_watchers(puts, delete_ranges)
            return True

        return await self._writer.run(apply_transaction)

    def _notify_watchers(self, puts: Mapping[str, bytes], delete_ranges: Sequence[tuple[str, str]]) -> None:
        # The transaction is committed, so a failure here must not be reported as its failure.
        with contextlib.suppress(OSError):
            for name in os.listdir(self._fifo_directory):
                key = bytes.fromhex(name.partition(".")[0]).decode()
                if key in puts or any(start <= key < end for start, end in delete_ranges):
                    _signal_fifo(self._fifo_directory / name)

    async def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        path = self._fifo_directory / f"{key.encode().hex()}.{secrets.token_hex(8)}"
        # Writers delete FIFOs without a reader, so this one gets its name only once it is open.
        temporary_path = self._fifo_directory / path.suffix
        with contextlib.ExitStack() as cleanup:
            try:
                self._fifo_directory.mkdir(exist_ok=True)
                os.mkfifo(temporary_path)
                descriptor = os.open(temporary_path, os.O_RDWR | os.O_NONBLOCK)
                cleanup.callback(os.close, descriptor)
                temporary_path.rename(path)
            except OSError as error:
                raise MetadataUnavailableError(f"Cannot create the FIFO {path}: {error}") from error
            cleanup.callback(path.unlink, missing_ok=True)
            changed = asyncio.Event()

            def drain_fifo() -> None:
                os.read(descriptor, 1 << 16)
                changed.set()

            loop = asyncio.get_running_loop()
            loop.add_reader(descriptor, drain_fifo)
            cleanup.callback(loop.remove_reader, descriptor)
            while True:
                yield await self.get(key)
                await changed.wait()
                changed.clear()

    async def close(self) -> None:
        await super().close()
        await self._reader.close()
        await self._writer.close()


def _signal_fifo(path: Path) -> None:
    try:
        with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as fifo:
            fifo.write(b"\0")
    except OSError as error:
        if error.errno == errno.ENXIO:  # The process that watched has exited.
            path.unlink(missing_ok=True)
