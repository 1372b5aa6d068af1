"""Verified reads and writes of blobs, through the disk cache."""

import asyncio
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from chainfill.metastore.manifest import Blob, InlineBlob, ObjectBlob
from chainfill.model.logs import LogBatch
from chainfill.runtime.fairness.accounts import get_ticket, run_in_thread
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.runtime.shared_memory import SharedMemory
from chainfill.storage.cache.disk import DiskCache
from chainfill.storage.cache.fills import CacheFills
from chainfill.storage.cache.writer import CacheWriter
from chainfill.storage.damage_monitor import DamageMonitor
from chainfill.storage.format.layout import Footer, Part, RowGroup, compute_checksum
from chainfill.storage.format.segment_index import SegmentIndex
from chainfill.storage.format.whole_segment import decode_segment
from chainfill.storage.format.writer import EncodedSegment
from chainfill.storage.object_store.interface import ObjectStore
from chainfill.storage.object_store.local import read_past_page_cache

Result = TypeVar("Result")

MAX_COALESCED_GAP = 512 << 10
"""Parts this close are fetched in one request, which costs the store more than the bytes between them."""
CONCURRENT_DOWNLOADS = 32
CONCURRENT_DISK_READS = 8
MAX_DISK_DELAY_SECONDS = 1.0
"""A lookup that would wait longer for a cold disk is refused."""
MAX_OPEN_FILES = 64
MIN_DENSE_SCAN_MISSES = 8
"""A scan that misses this many parts at once will read most of the object, in several processes."""


async def gather_or_cancel(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like `asyncio.gather`, but the first failure cancels the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


def get_footer_part(blob: ObjectBlob) -> Part:
    return Part(blob.size - blob.footer_size, blob.footer_size, blob.footer_checksum)


def _read_file_parts(parts: Sequence[Part | RowGroup], flags: int, descriptor: int) -> list[bytes] | None:
    results = []
    with suppress(OSError):
        for part in parts:
            # Only the last byte is tested, since a `preadv` of the part would need a second buffer.
            if flags and os.preadv(descriptor, [bytearray(1)], part.offset + part.size - 1, flags) == 0:
                return None
            data = os.pread(descriptor, part.size, part.offset)
            if compute_checksum(data) != part.checksum:
                return None
            results.append(data)
        return results
    return None


class BlobStore:
    """Every byte that it returns has just passed a checksum that the record vouches for."""

    def __init__(
        self,
        objects: ObjectStore,
        cache_directory: Path,
        cache_bytes: int | None,
        serves_scans: bool = False,
        read_flags: int = 0,
    ) -> None:
        """With `serves_scans`, a read of many parts waits for the whole object. See journal/cold-scans.md.

        With `read_flags` of `os.RWF_NOWAIT`, what the page cache lacks is read in a thread.
        """
        self.read_flags = read_flags
        self._fills_for_scans = serves_scans and objects.is_bucket
        self.objects = objects
        self.cache = DiskCache(cache_directory, cache_bytes)
        self.shared_memory = SharedMemory(cache_directory / "memory")
        self.fills = CacheFills(objects, self.cache)
        self.damage = DamageMonitor(objects)
        self._cache_writer = CacheWriter(self.cache)
        self._download_slots = asyncio.Semaphore(CONCURRENT_DOWNLOADS)
        self._disk_queue = FairQueue(CONCURRENT_DISK_READS, MAX_DISK_DELAY_SECONDS)
        self._descriptors: dict[str, int] = {}

    async def put_segment(self, key: str, segment: EncodedSegment) -> ObjectBlob:
        data, footer = segment.data, segment.data[-segment.footer_size :]
        index_offset = Footer(key, footer).index.offset
        blob = ObjectBlob(
            key, len(data), compute_checksum(data), len(footer), compute_checksum(footer), index_offset
        )
        return await self.objects.write_blob(blob, data)

    async def put_bytes(self, key: str, data: bytes) -> ObjectBlob:
        return await self.objects.write_blob(ObjectBlob(key, len(data), compute_checksum(data)), data)

    async def read_bytes(self, blob: Blob) -> bytes:
        if isinstance(blob, InlineBlob):
            return blob.data
        return await self.read_part(blob, Part(0, blob.size, blob.checksum))

    async def read_logs(self, blob: Blob) -> AsyncIterator[LogBatch]:
        """Yield all rows of a segment, or of a blob that holds `LogBatch.to_bytes()`."""
        if isinstance(blob, InlineBlob) or not blob.footer_size:
            yield LogBatch.from_bytes(await self.read_bytes(blob))
            return
        for logs in decode_segment(blob.key, await self.read_bytes(blob), blob.footer_size):
            yield logs
            await asyncio.sleep(0)

    async def verify(self, blob: ObjectBlob) -> bool:
        """Check the stored object itself, whatever the cache holds. Return whether every copy was checked."""
        return await self.objects.verify_blob(blob)

    def read_local_parts(self, blob: ObjectBlob, parts: Sequence[Part | RowGroup]) -> list[bytes] | None:
        """Return the parts if this machine has intact copies of all.

        This reads on the calling thread: a hand-over to another costs more than a read of the page cache.
        """
        return _read_file_parts(parts, self.read_flags, self.open_local_file(blob))

    def open_local_file(self, blob: ObjectBlob) -> int:
        """Return a descriptor of the object or of its cached parts, or -1. Its bytes must be verified.

        It is valid until the next await or call, so that it does not hide a deletion.
        """
        if (descriptor := self._descriptors.get(blob.key)) is not None:
            return descriptor
        local_path = self.objects.get_local_path(blob.key)
        path = local_path or self.cache.get_path(blob)
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except OSError:
            return -1
        if not self._descriptors:
            asyncio.get_running_loop().call_soon(self._close_local_files)
        elif len(self._descriptors) >= MAX_OPEN_FILES:
            self._close_local_files()
        self._descriptors[blob.key] = descriptor
        if local_path is None:
            self.cache.mark_used(path)
        return descriptor

    async def read_in_thread(self, blob: ObjectBlob, read: Callable[[int], Result]) -> Result | None:
        """Call `read` with a descriptor like that of `open_local_file`. None if there is no such file."""

        def open_and_read() -> Result | None:
            path = self.objects.get_local_path(blob.key) or self.cache.get_path(blob)
            with suppress(OSError), open(path, "rb", buffering=0) as file:
                return read(file.fileno())
            return None

        return await self.wait_for_disk(open_and_read)

    async def wait_for_disk(self, read: Callable[[], Result]) -> Result:
        """Call `read`, which misses the page cache, in a thread. Raises `OverloadedError`."""
        async with self._disk_queue.acquire(get_ticket()):
            return await run_in_thread(read)

    def prefetch_local_range(self, blob: ObjectBlob, offset: int, size: int) -> None:
        """Have the kernel read the range in the background."""
        with suppress(OSError):
            os.posix_fadvise(self.open_local_file(blob), offset, size, os.POSIX_FADV_WILLNEED)

    def _close_local_files(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    async def read_part(self, blob: ObjectBlob, part: Part, is_cached: bool = True) -> bytes:
        """`is_cached` is false for a part that will not be needed again."""
        return (self.read_local_parts(blob, [part]) or await self._download(blob, [part], is_cached))[0]

    async def read_parts(self, blob: ObjectBlob, parts: Sequence[Part | RowGroup]) -> list[bytes]:
        """Return disjoint parts of one object. Those that are not cached are downloaded concurrently."""
        results = self._find_local_parts(blob, parts)
        if self._fills_for_scans and len(parts) - len(results) >= MIN_DENSE_SCAN_MISSES:
            await self.fills.wait_for_object(blob)
            results = self._find_local_parts(blob, parts)
        requests: list[list[Part | RowGroup]] = []
        stop = -MAX_COALESCED_GAP - 1
        for part in sorted(part for part in parts if part not in results):
            if part.offset - stop > MAX_COALESCED_GAP:
                requests.append([])
            requests[-1].append(part)
            stop = part.offset + part.size
        if requests:
            if self.objects.is_bucket:
                self.fills.record_misses(blob, sum(len(request) <= 2 for request in requests))
            downloads = await gather_or_cancel(self._download(blob, request, True) for request in requests)
            for request, download in zip(requests, downloads, strict=True):
                results.update(zip(request, download, strict=True))
        return [results[part] for part in parts]

    async def read_span(self, blob: ObjectBlob, parts: Sequence[Part | RowGroup], padding: int = 0) -> bytes:
        """Return the object's bytes from the first of the ascending `parts` through the last.

        For a single use: it fills neither the disk cache nor the page cache. Only `parts` are verified, and
        not the `padding` bytes after them, which the object must have.
        """
        start, stop = parts[0].offset, parts[-1].offset + parts[-1].size + padding

        def is_intact(data: bytes) -> bool:
            view = memoryview(data)
            return len(data) == stop - start and all(
                compute_checksum(view[part.offset - start :][: part.size]) == part.checksum for part in parts
            )

        if os.path.exists(path := self.objects.get_local_path(blob.key) or self.cache.get_path(blob)):
            with suppress(OSError):
                if is_intact(data := await asyncio.to_thread(read_past_page_cache, path, start, stop)):
                    return data
        async with self._download_slots:
            return await self.objects.read_blob(blob, start, stop, is_intact)

    def _find_local_parts(
        self, blob: ObjectBlob, parts: Sequence[Part | RowGroup]
    ) -> dict[Part | RowGroup, bytes]:
        return {part: local[0] for part in parts if (local := self.read_local_parts(blob, [part]))}

    async def read_index(self, blob: ObjectBlob) -> SegmentIndex:
        """Download a segment's index and footer in one request. Neither is cached.

        It takes no download slot, or lookups would starve the merge that makes them cheap.
        """
        footer_part = get_footer_part(blob)
        footers = self.read_local_parts(blob, [footer_part])
        tail = memoryview(b"")
        if footers is None:
            tail = memoryview(
                await self.objects.read_blob(blob, blob.index_offset, blob.size, lambda _: True)
            )
            if compute_checksum(tail[-footer_part.size :]) == footer_part.checksum:
                footers = [bytes(tail[-footer_part.size :])]
        footer = Footer(blob.key, footers[0] if footers else await self.read_part(blob, footer_part))
        index: bytes | memoryview = tail[: footer.index.size]
        if compute_checksum(index) != footer.index.checksum:
            index = await self.read_part(blob, footer.index, is_cached=False)
        return SegmentIndex(index, footer.row_group_count, footer.key_count)

    async def _download(
        self, blob: ObjectBlob, parts: Sequence[Part | RowGroup], is_cached: bool
    ) -> list[bytes]:
        if self.read_flags and (
            results := await self.read_in_thread(blob, partial(_read_file_parts, parts, 0))
        ):
            return results
        start, stop = parts[0].offset, parts[-1].offset + parts[-1].size
        is_queued = self._download_slots.locked()
        async with self._download_slots:
            if is_cached and is_queued and (results := self.read_local_parts(blob, parts)):
                return results
            ranges = [slice(part.offset - start, part.offset - start + part.size) for part in parts]

            def is_intact(data: bytes) -> bool:
                return [compute_checksum(memoryview(data)[item]) for item in ranges] == [
                    part.checksum for part in parts
                ]

            data = await self.objects.read_blob(blob, start, stop, is_intact)
            results = [data[item] for item in ranges]
            if is_cached and not self.objects.is_local:
                offsets = (part.offset for part in parts)
                await self._cache_writer.write_ranges(blob, list(zip(offsets, results, strict=True)))
            return results
