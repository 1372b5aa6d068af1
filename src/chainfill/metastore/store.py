"""The interface that the SQLite and etcd metadata stores implement."""

import asyncio
import contextlib
import secrets
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from typing import Self

from chainfill.metastore.read_pacer import ReadPacer
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task

WATCH_RETRY_SECONDS = 0.1
FORMAT_VERSION_KEY = "format_version"
STORE_ID_KEY = "store_id"
"""Random, and new after a restore or a loss of writes. Absent in a store that format 1 or 2 created."""
STORE_ID_CHECK_SECONDS = 15.0
MAX_RANGE_COUNT = 127
"""Of one `get_ranges`: etcd's limit of operations, less the one that sends a read through its log."""

KeyRange = tuple[str, str, int]
"""The arguments of `get_range`."""
Items = list[tuple[str, bytes]]


class MetadataUnavailableError(ChainfillError):
    """The metadata store did not answer. A write that raises exactly this class was not applied."""


class OutcomeUnknownError(MetadataUnavailableError):
    """A write may have been applied, or may still be applied later."""


class TransactionRefusedError(ChainfillError):
    """The store has not applied a transaction because of its size, so a retry would fail too."""


class StoreReplacedError(MetadataUnavailableError):
    """The location now has another store, whose sequence numbers, terms and epochs are unrelated."""


def get_prefix_range(prefix: str) -> tuple[str, str]:
    """Return the half-open range of the keys that start with the non-empty `prefix`."""
    return prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1)


def create_store_id() -> bytes:
    return secrets.token_hex(8).encode()


def get_key_range(key: str) -> tuple[str, str]:
    """Return the half-open range that holds only `key`."""
    return key, key + "\0"


class _Watch:
    """The latest known value of one key, kept current by a background task."""

    def __init__(self, follow_key: Callable[[], AsyncGenerator[bytes | None, None]]) -> None:
        self.value: bytes | None = None
        self.changed = asyncio.Event()
        boundary = FaultBoundary("A watch of the metadata store")
        self.task = spawn_task(boundary.run_with_restarts(lambda: self._follow(follow_key)), boundary)

    async def _follow(self, follow_key: Callable[[], AsyncGenerator[bytes | None, None]]) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                async with contextlib.aclosing(follow_key()) as values:
                    async for value in values:
                        if value != self.value:
                            self.value = value
                            self.changed.set()
                            self.changed = asyncio.Event()
            await asyncio.sleep(WATCH_RETRY_SECONDS)


class MetadataStore(ABC):
    """A linearizable, durable, ordered key-value store. Calls raise `MetadataUnavailableError`."""

    def __init__(self) -> None:
        self._watches: dict[str, _Watch] = {}
        self.pacer = ReadPacer()
        self.store_id: bytes | None = None
        """The result of the first `check_store_id`."""

    @abstractmethod
    async def get_range(self, start: str, end: str, limit: int = 0) -> list[tuple[str, bytes]]:
        """Return the items with `start` <= key < `end` in key order; `limit` 0 means all of them."""

    @abstractmethod
    async def transact(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        """Apply `puts` and `delete_ranges` atomically if every key in `conditions` has the given value.

        None stands for an absent key. No put may lie in a deleted range. etcd accepts at most 128
        operations and 1.5 MiB of `puts` in one transaction; more raises `TransactionRefusedError`.
        """

    @abstractmethod
    def open_snapshot(self) -> contextlib.AbstractAsyncContextManager["MetadataStore"]:
        """Return a read-only store that keeps the current items, and delays no write.

        Its reads raise `MetadataUnavailableError` once etcd has compacted their revision.
        """

    @abstractmethod
    def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        """Yield the value of `key` now and after each change. It is called again if it ends or fails."""

    async def get(self, key: str) -> bytes | None:
        items = await self.get_range(*get_key_range(key))
        return items[0][1] if items else None

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[Items]:
        """Read up to `MAX_RANGE_COUNT` ranges. None is read from an older state than those before it."""
        return [await self.get_range(*item) for item in ranges]

    async def get_prefix(self, prefix: str) -> list[tuple[str, bytes]]:
        return await self.get_range(*get_prefix_range(prefix))

    async def transact_and_read(
        self, conditions: Mapping[str, bytes | None], puts: Mapping[str, bytes], prefix: str
    ) -> Items | None:
        """Return None if `transact` fails, or else a later `get_prefix`. No key may need a checksum."""
        return await self.get_prefix(prefix) if await self.transact(conditions, puts) else None

    async def check_store_id(self) -> None:
        """Raise unless all reads since the first call were answered by the same store."""
        self.compare_store_id(await self.get(STORE_ID_KEY))

    def compare_store_id(self, found: bytes | None) -> None:
        """`check_store_id` for a caller that has read the value of `STORE_ID_KEY`."""
        if self.store_id is None:
            self.store_id = found or b""
        elif (found or b"") != self.store_id:
            if not found:
                raise MetadataUnavailableError("The metadata store is empty")
            raise StoreReplacedError("The metadata store was restored or replaced while this process ran")

    async def replace_store_id(self, fence: Mapping[str, bytes] | None = None) -> None:
        """End every process that has the current id, since the store has lost writes that they may cache."""
        conditions = {**(fence or {}), STORE_ID_KEY: self.store_id or None}
        await self.transact(conditions, {STORE_ID_KEY: create_store_id()})

    async def monitor_store_id(self) -> None:
        """Raise `StoreReplacedError`, which must end the process, since all of its caches are outdated."""
        while True:
            await self.wait_for_value(
                STORE_ID_KEY, lambda value: value != self.store_id, STORE_ID_CHECK_SECONDS
            )
            try:
                await self.check_store_id()
            except StoreReplacedError:
                raise
            except MetadataUnavailableError:
                pass
            await asyncio.sleep(WATCH_RETRY_SECONDS)

    async def wait_for_value(self, key: str, predicate: Callable[[bytes], bool], timeout: float) -> bool:
        """Return True once `key` has a value that satisfies `predicate`, or False after `timeout` seconds.

        This is a hint: the value may be stale, and an unavailable store only causes the timeout.
        """
        if key not in self._watches:
            self._watches[key] = _Watch(lambda: self._follow_key(key))
        watch = self._watches[key]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while watch.value is None or not predicate(watch.value):
                    await watch.changed.wait()
                return True
        return False

    async def close(self) -> None:
        tasks = [watch.task for watch in self._watches.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
