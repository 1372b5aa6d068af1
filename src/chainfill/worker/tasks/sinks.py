"""Cuts a task's rows into records and saves them, under one memory budget per worker."""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass

from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage import ObjectStoreError
from chainfill.storage.record_builder import MAX_INLINE_BYTES, RecordBuilder

logger = logging.getLogger(__name__)

SEGMENT_ROW_COUNT = 448 * 1024
"""Larger segments save no space, and a crash loses more. See journal/segment-size.md."""
SEGMENT_AGE_SECONDS = 10.0
"""Bounds the work that a crash loses."""
AWAITED_AGE_SECONDS = 0.5
"""For the record that the watermark or a frontier waits for."""
OPEN_BYTES = 80 << 20
"""Of all segments that a worker is still writing."""
UPLOAD_BYTES = 40 << 20
"""Of the segments that are being uploaded, and those of one chain that await their commit.

Above it, that chain's fetching stops. A commit needs the chain's provider, so it must hold up no other chain.
"""
MIN_RETRY_SECONDS = 0.5
MAX_RETRY_SECONDS = 4.0
ERROR_SECONDS = 6.0


@dataclass(frozen=True)
class SinkTarget:
    chain: str
    kind: RecordKind
    sources: tuple[str, ...]
    upload_record: Callable[[RecordBuilder], Awaitable[ManifestEntry]]
    """Repeated after an `ObjectStoreError`."""
    request_commit: Callable[[ManifestEntry], Awaitable[None]]
    is_single_record: bool = False
    max_inline_bytes: int = MAX_INLINE_BYTES
    has_block_counts: bool = False
    start_block: int = -1
    """Of the chain. The record that starts there is cut at its first rows, so that queries work at once."""


class SinkPool:
    def __init__(self) -> None:
        self.sinks: set[RecordSink] = set()
        self._upload_bytes = 0
        self._commit_bytes: Counter[str] = Counter()
        """By chain."""
        self._retry_lock = asyncio.Lock()
        self._has_filled = False
        self._change = asyncio.Event()
        self._error: tuple[float, str] | None = None

    @property
    def is_full(self) -> bool:
        return self._upload_bytes > UPLOAD_BYTES

    def has_filled(self) -> bool:
        """Tell whether pending uploads have stopped the fetching since the last call."""
        has_filled, self._has_filled = self._has_filled, self.is_any_chain_full()
        return has_filled

    def get_error(self) -> str | None:
        return self._error[1] if self._error and time.monotonic() - self._error[0] < ERROR_SECONDS else None

    def set_error(self, error: Exception) -> None:
        if self.get_error() is None:
            logger.warning("Cannot use the store: %s", error)
        self._error = (time.monotonic(), str(error))

    async def wait_for_capacity(self, chain: str) -> None:
        while self._upload_bytes + self._commit_bytes[chain] > UPLOAD_BYTES:
            await self._change.wait()

    def flush_due(self, awaited_blocks: Mapping[str, Collection[tuple[RecordKind, int]]]) -> None:
        now = time.monotonic()
        for sink in self.sinks:
            if sink.is_due(now, awaited_blocks.get(sink.target.chain, ())):
                sink.flush()

    def limit_open_bytes(self) -> None:
        if sum(sink.nbytes for sink in self.sinks) > OPEN_BYTES:
            max(self.sinks, key=lambda sink: sink.nbytes).flush()

    def start_saving(self, group: asyncio.TaskGroup, builder: RecordBuilder, target: SinkTarget) -> None:
        size, is_uploaded = builder.nbytes, False

        async def save_record(builder: RecordBuilder) -> None:
            nonlocal is_uploaded
            builder.last_block_hash = builder.last_block_hash or b""  # The leader adds a missing one.
            record = await self._upload_record(builder, target)
            del builder  # Its memory no longer counts for the other chains.
            is_uploaded = True
            self._add_bytes(target.chain, -size, size)
            await target.request_commit(record)

        def release_bytes(_: object) -> None:
            self._add_bytes(target.chain, *((0, -size) if is_uploaded else (-size, 0)))

        saving = save_record(builder)
        try:
            task = group.create_task(saving)
        except RuntimeError:
            saving.close()  # The task is being cancelled.
            return
        self._add_bytes(target.chain, size, 0)
        task.add_done_callback(release_bytes)

    def _add_bytes(self, chain: str, upload_bytes: int, commit_bytes: int) -> None:
        self._upload_bytes += upload_bytes
        self._commit_bytes[chain] += commit_bytes
        self._has_filled |= self.is_any_chain_full()
        self._change.set()
        self._change = asyncio.Event()

    def is_any_chain_full(self) -> bool:
        return self._upload_bytes + max(self._commit_bytes.values(), default=0) > UPLOAD_BYTES

    async def _upload_record(self, builder: RecordBuilder, target: SinkTarget) -> ManifestEntry:
        """Retries run one at a time, since concurrent ones would keep an overloaded store timing out."""
        delay = MIN_RETRY_SECONDS
        lock: AbstractAsyncContextManager[None] = nullcontext()
        while True:
            try:
                async with lock:
                    record = await target.upload_record(builder)
            except ObjectStoreError as error:
                self.set_error(error)
                lock = self._retry_lock
            else:
                if builder.nbytes > MAX_INLINE_BYTES:
                    self._error = None
                return record
            await asyncio.sleep(delay * random.uniform(0.5, 1))
            delay = min(2 * delay, MAX_RETRY_SECONDS)


class RecordSink:
    """One timeline of one task. Uploads run in `group`, beside the fetch."""

    def __init__(
        self, pool: SinkPool, group: asyncio.TaskGroup, target: SinkTarget, first_block: int
    ) -> None:
        self.target = target
        self._pool = pool
        self._group = group
        self._builder = self._create_builder(first_block)
        self._last_block = first_block - 1
        self._start_time = 0.0

    def __enter__(self) -> "RecordSink":
        if not self.target.is_single_record:
            self._pool.sinks.add(self)
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self._pool.sinks.discard(self)
        if exception_type is None:
            self._save_builder()

    @property
    def nbytes(self) -> int:
        return self._builder.nbytes

    @property
    def _is_empty(self) -> bool:
        return self._builder.last_block < self._builder.first_block

    async def append(
        self, logs: LogBatch, last_block: int, last_block_hash: bytes | None, children: Children | None = None
    ) -> None:
        self.add_rows(logs, last_block, last_block_hash, children)
        await self._pool.wait_for_capacity(self.target.chain)

    def add_rows(
        self, logs: LogBatch, last_block: int, last_block_hash: bytes | None, children: Children | None
    ) -> None:
        """Like `append`, but the caller has to call `SinkPool.wait_for_capacity`."""
        if self._is_empty:
            self._start_time = time.monotonic()
        self._last_block = last_block
        self._builder.append(logs, last_block, last_block_hash, children)
        is_first = (
            self.target.kind is RecordKind.EVENTS and self._builder.first_block <= self.target.start_block
        )
        if (
            self._builder.row_count >= (1 if is_first else SEGMENT_ROW_COUNT)
            and not self.target.is_single_record
        ):
            self.flush()
        self._pool.limit_open_bytes()

    def is_due(self, now: float, awaited_blocks: Collection[tuple[RecordKind, int]]) -> bool:
        builder = self._builder
        # Without the hash, each cut would cost a call for a header.
        is_awaited = (
            builder.last_known_block is not None and (self.target.kind, builder.first_block) in awaited_blocks
        )
        return now - self._start_time >= (AWAITED_AGE_SECONDS if is_awaited else SEGMENT_AGE_SECONDS)

    def flush(self) -> None:
        """Save all rows. Empty blocks after them go to the next record, which saves a call for a header."""
        if (block := self._builder.last_known_block) is not None:
            self._builder.last_block, self._builder.last_block_hash = block.number, block.hash
        self._save_builder()

    def _save_builder(self) -> None:
        if self._is_empty:
            return
        builder, self._builder = self._builder, self._create_builder(self._builder.last_block + 1)
        self._builder.last_block, self._start_time = self._last_block, time.monotonic()
        builder.finish()
        self._pool.start_saving(self._group, builder, self.target)

    def _create_builder(self, first_block: int) -> RecordBuilder:
        target = self.target
        return RecordBuilder(
            target.kind, target.sources, first_block, target.max_inline_bytes, target.has_block_counts
        )
