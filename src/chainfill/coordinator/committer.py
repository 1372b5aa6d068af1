"""The only writer of a chain's commit log. The state changes only after an entry is durable."""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from typing import NamedTuple

import msgspec

from chainfill.coordinator.commit_requests import add_commit_request
from chainfill.metastore.chain_state import ChainState, count_inline_bytes
from chainfill.metastore.commit_log import MAX_PAYLOAD_BYTES, CommitLog
from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import LinkEntry, Mutation
from chainfill.metastore.operations import Operation
from chainfill.metastore.preconditions import PendingEntry, Rejection, add_operation, build_entry
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.protocol import CommitRequest
from chainfill.runtime.tasks import discard_task

logger = logging.getLogger(__name__)

MIN_CHECKPOINT_INTERVAL_BYTES = 1 << 20
COMPRESSION_RATIO = 4
"""About that of a large checkpoint, apart from its inline blobs."""
MIN_BATCH_INTERVAL_SECONDS = 0.05
BATCH_INTERVAL_SECONDS_PER_WORKER = 0.00015
"""Every entry costs etcd a write and a read by each replica, however few records it holds."""
ENTRY_OVERHEAD_BYTES = 512
"""What an entry costs a starting reader beyond its payload, in equivalent bytes."""
REJECTION_STALL_SECONDS = 5.0
"""A rejected operation stalls the chain for this long. Its sender repeats it while the cause lasts."""

CommitCallback = Callable[[str | None], None]
PutsContext = AbstractAsyncContextManager[dict[str, bytes]]


class _Write(NamedTuple):
    operations: list[Operation]
    mutations: list[Mutation]
    sequence: int
    payload: bytes


class Committer:
    def __init__(
        self,
        state: ChainState,
        log: CommitLog,
        leadership: Leadership,
        on_commit: Callable[[list[Operation]], None],
    ) -> None:
        self.worker_count = 0
        self.decide_bookkeeping: Callable[[], Sequence[Operation]] = list
        """Returns what must be committed no later than the workers' next records."""
        self.lock_puts: Callable[[Sequence[Operation]], PutsContext] = lambda _: nullcontext({})
        """Its context has the keys outside the log that must be written together with these operations."""
        self._state = state
        self._log = log
        self._writer_id = secrets.randbits(32)
        self.leadership = leadership
        self._on_commit = on_commit
        self._lock = asyncio.Lock()
        self._commit_requests: list[tuple[CommitRequest, CommitCallback]] = []
        self._has_commit_requests = asyncio.Event()
        self._is_running = False
        self._pending_write: tuple[_Write, asyncio.Task[None]] | None = None
        self._error: Exception | None = None
        """The state may be incomplete after it, so every later commit raises it too."""
        self._log_bytes = 0
        self._stall_reason: str | None = None
        self._stall_deadline = 0.0

    def get_stall_reason(self) -> str | None:
        return self._stall_reason if time.monotonic() < self._stall_deadline else None

    async def run(self) -> None:
        """Meanwhile the cancellation of a caller interrupts no write. The next commit applies it."""
        self._is_running = True
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._process_commit_requests())
                group.create_task(self._write_checkpoints())
        finally:
            self._is_running = False
            if self._pending_write is not None:
                discard_task(self._pending_write[1])

    async def commit(self, decide: Callable[[], Sequence[Operation]]) -> bool:
        """Commit all operations that `decide` returns, or none if one is rejected. Return whether any was.

        `decide` runs when no other commit can intervene.
        """
        async with self._lock_log():
            entry = self._build_entry(decide())
            if isinstance(entry, Rejection):
                self._record_rejection(entry)
                return False
            await self._append(entry)
        return bool(entry.operations)

    async def commit_operation(self, operation: Operation) -> Rejection | None:
        """Commit `operation`, or return its rejection, which the caller then has to report."""
        async with self._lock_log():
            entry = self._build_entry([operation])
            if isinstance(entry, Rejection):
                return entry
            await self._append(entry)
        return None

    def submit_commit_request(self, request: CommitRequest, callback: CommitCallback) -> None:
        """Call `callback` with None once the record is committed, or with the reason of its rejection."""
        self._commit_requests.append((request, callback))
        self._has_commit_requests.set()

    def _build_entry(self, operations: Sequence[Operation]) -> PendingEntry | Rejection:
        entry = build_entry(self._state, operations)
        if isinstance(entry, Rejection):
            return entry
        if (size := len(msgspec.msgpack.encode(self._link_mutations(entry)))) <= MAX_PAYLOAD_BYTES:
            return entry
        names = ", ".join(dict.fromkeys(type(operation).__name__ for operation in operations))
        reason = f"the log entry for {names} has {size} bytes, over the limit of {MAX_PAYLOAD_BYTES}"
        self._record_rejection(rejection := Rejection(reason, stalls_chain=True))
        return rejection

    def _link_mutations(self, entry: PendingEntry) -> list[Mutation]:
        return [*entry.mutations, LinkEntry(self._state.history.writer_id, self._writer_id, time.time())]

    def _record_rejection(self, rejection: Rejection) -> None:
        logger.debug("An operation was rejected: %s", rejection.reason)
        if rejection.stalls_chain:
            self._stall_reason = rejection.reason
            self._stall_deadline = time.monotonic() + REJECTION_STALL_SECONDS

    @asynccontextmanager
    async def _lock_log(self) -> AsyncIterator[None]:
        async with self._lock:
            if self._error is not None:
                raise self._error
            await self._finish_pending_write()
            yield

    async def _append(self, entry: PendingEntry) -> None:
        if not entry.mutations:
            return
        mutations = self._link_mutations(entry)
        write = _Write(
            entry.operations, mutations, self._state.sequence + 1, msgspec.msgpack.encode(mutations)
        )
        if self._is_running:
            self._pending_write = write, asyncio.create_task(self._send_write(write))
            await self._finish_pending_write()
        else:
            await self._send_write(write)
            self._apply_write(write)

    async def _finish_pending_write(self) -> None:
        """A write that has failed stays pending, since its outcome is unknown."""
        if self._pending_write is not None:
            write, task = self._pending_write
            await asyncio.shield(task)
            self._pending_write = None
            self._apply_write(write)

    async def _send_write(self, write: _Write) -> None:
        async with self.lock_puts(write.operations) as puts:
            await self._log.append(self.leadership, write.sequence, write.payload, puts)

    def _apply_write(self, write: _Write) -> None:
        try:
            self._state.apply(write.sequence, write.mutations)
            self._log_bytes += len(write.payload) + ENTRY_OVERHEAD_BYTES
            self._on_commit(write.operations)
        except Exception as error:
            self._error = error
            raise

    async def _process_commit_requests(self) -> None:
        """Requests that arrive during one commit share the next."""
        while await self._has_commit_requests.wait():
            async with self._lock_log():
                batch, entry = self._take_batch(), PendingEntry(self._state)
                for operation in self.decide_bookkeeping():
                    add_operation(entry, operation)
                rejections = [add_commit_request(entry, request) for request, _ in batch]
                await self._append(entry)
            for (_, callback), rejection in zip(batch, rejections, strict=True):
                if rejection is not None:
                    self._record_rejection(rejection)
                callback(None if rejection is None else rejection.reason)
            interval = self.worker_count * BATCH_INTERVAL_SECONDS_PER_WORKER
            await asyncio.sleep(max(MIN_BATCH_INTERVAL_SECONDS, interval))

    def _take_batch(self) -> list[tuple[CommitRequest, CommitCallback]]:
        size = count = 0
        for request, _ in self._commit_requests:
            record = request.record
            size += count_inline_bytes(record) + 32 * (
                16 + len(record.sources) + len(record.row_counts) + len(request.replaces)
            )
            size += 32 * len(request.context.input_fingerprints)
            if count and size > MAX_PAYLOAD_BYTES:
                break
            count += 1
        batch, self._commit_requests = self._commit_requests[:count], self._commit_requests[count:]
        if not self._commit_requests:
            self._has_commit_requests.clear()
        return batch

    async def _write_checkpoints(self) -> None:
        """One is due when the log has outgrown the last one as stored, which about doubles the writes."""
        interval_bytes = MIN_CHECKPOINT_INTERVAL_BYTES
        while True:
            await asyncio.sleep(1)
            if self._log_bytes >= interval_bytes:
                chunks, inline_bytes = self._state.encode_checkpoint_chunks(), self._state.inline_bytes
                self._log_bytes = 0
                try:
                    size = await self._log.write_checkpoint(self.leadership, self._state.sequence, chunks)
                except MetadataUnavailableError as error:
                    logger.warning("Cannot write a checkpoint: %s", error)
                else:
                    stored_bytes = inline_bytes + (size - inline_bytes) // COMPRESSION_RATIO
                    interval_bytes = max(MIN_CHECKPOINT_INTERVAL_BYTES, stored_bytes)
