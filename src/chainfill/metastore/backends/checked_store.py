"""Adds and verifies the checksums of the items under `CHECKED_ITEM_PREFIXES`, for both backends."""

import contextlib
from abc import abstractmethod
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence

from chainfill.metastore.checksums import (
    CHECKED_ITEM_PREFIXES,
    PLAIN_FORMAT_VERSIONS,
    add_checksum,
    remove_checksum,
)
from chainfill.metastore.store import FORMAT_VERSION_KEY, Items, KeyRange, MetadataStore, get_key_range


def _remove_checksums(items: Items) -> Items:
    return [
        (key, remove_checksum(key, value) if key.startswith(CHECKED_ITEM_PREFIXES) else value)
        for key, value in items
    ]


class CheckedStore(MetadataStore):
    """Callers read, write and compare only the payloads of these items."""

    def __init__(self) -> None:
        super().__init__()
        self._has_checksum_format = False

    @abstractmethod
    async def _get_stored_range(self, start: str, end: str, limit: int = 0) -> list[tuple[str, bytes]]:
        """`get_range` with the values as they are stored."""

    @abstractmethod
    async def _transact_stored(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]],
    ) -> bool:
        """`transact` with the values as they are stored."""

    async def get_range(self, start: str, end: str, limit: int = 0) -> list[tuple[str, bytes]]:
        return _remove_checksums(await self._get_stored_range(start, end, limit))

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[Items]:
        return list(map(_remove_checksums, await self._get_stored_ranges(ranges)))

    async def _get_stored_ranges(self, ranges: Sequence[KeyRange]) -> list[Items]:
        return [await self._get_stored_range(*item) for item in ranges]

    async def transact(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        stored_conditions = dict(conditions)
        for key, expected in conditions.items():
            if expected is not None and key.startswith(CHECKED_ITEM_PREFIXES):
                # Only a read shows whether the stored value has a checksum.
                stored = dict(await self._get_stored_range(*get_key_range(key))).get(key)
                if stored is None or remove_checksum(key, stored) != expected:
                    return False
                stored_conditions[key] = stored
        checked_keys = [key for key in puts if key.startswith(CHECKED_ITEM_PREFIXES)]
        if checked_keys and await self._accepts_checksums():
            puts = {**puts, **{key: add_checksum(key, puts[key]) for key in checked_keys}}
        return await self._transact_stored(stored_conditions, puts, delete_ranges)

    async def _accepts_checksums(self) -> bool:
        if not self._has_checksum_format:
            version = await self.get(FORMAT_VERSION_KEY)
            if version in PLAIN_FORMAT_VERSIONS:
                return False
            self._has_checksum_format = version is not None
        return True


class StoreSnapshot(CheckedStore):
    """The result of `open_snapshot`. `read_range` is a `_get_stored_range` at a fixed revision."""

    def __init__(self, read_range: Callable[[str, str, int], Awaitable[list[tuple[str, bytes]]]]) -> None:
        super().__init__()
        self._read_range = read_range

    def open_snapshot(self) -> contextlib.AbstractAsyncContextManager[MetadataStore]:
        return contextlib.nullcontext(self)

    async def _get_stored_range(self, start: str, end: str, limit: int = 0) -> list[tuple[str, bytes]]:
        return await self._read_range(start, end, limit)

    async def _transact_stored(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]],
    ) -> bool:
        raise TypeError("A snapshot of the metadata store is read-only")

    async def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        yield await self.get(key)
