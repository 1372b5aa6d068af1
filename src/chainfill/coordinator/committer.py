"""The only writer of a chain's commit log. The state changes only after an entry is durable."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from chainfill.coordinator.commit_rules import validate_commit_requests
from chainfill.metastore.chain_state import ChainState, count_inline_bytes
from chainfill.metastore.commit_log import MAX_PAYLOAD_BYTES, CommitLog
from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import Mutation
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.protocol import CommitRequest

logger = logging.getLogger(__name__)

MIN_CHECKPOINT_INTERVAL_BYTES = 1 << 20
MIN_OFFER_INTERVAL_SECONDS = 0.05
OFFER_INTERVAL_SECONDS_PER_WORKER = 0.00015
"""Every entry costs etcd a write and a read by each replica, however few records it holds."""
ENTRY_OVERHEAD_BYTES = 512
"""What an entry costs a starting reader beyond its payload, in equivalent bytes."""

CommitCallback = Callable[[str | None], None]


class Committer:
    def __init__(
        self,
        state: ChainState,
        log: CommitLog,
        leadership: Leadership,
        on_commit: Callable[[list[Mutation]], None],
    ) -> None:
        self.worker_count = 0
        self._state = state
        self._log = log
        self._leadership = leadership
        self._on_commit = on_commit
        self._lock = asyncio.Lock()
        self._commit_requests: list[tuple[CommitRequest, CommitCallback]] = []
        self._has_commit_requests = asyncio.Event()
        self._log_bytes = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._process_commit_requests())
            group.create_task(self._write_checkpoints())

    async def commit(self, decide: Callable[[], list[Mutation]]) -> bool:
        """Commit what `decide` returns, if anything. It runs when no other commit can intervene."""
        async with self._lock:
            mutations = decide()
            await self._append(mutations)
        return bool(mutations)

    def submit_commit_request(self, offer: CommitRequest, callback: CommitCallback) -> None:
        """Call `callback` with None once the record is committed, or with the reason of its refusal."""
        self._commit_requests.append((offer, callback))
        self._has_commit_requests.set()

    async def _append(self, mutations: list[Mutation]) -> None:
        if mutations:
            payload = msgspec.msgpack.encode(mutations)
            sequence = self._state.sequence + 1
            await self._log.append(self._leadership, sequence, payload)
            self._state.apply(sequence, mutations)
            self._log_bytes += len(payload) + ENTRY_OVERHEAD_BYTES
            self._on_commit(mutations)

    async def _process_commit_requests(self) -> None:
        """Offers that arrive during one commit share the next."""
        while await self._has_commit_requests.wait():
            async with self._lock:
                batch = self._take_batch()
                mutations, refusals = validate_commit_requests(self._state, [offer for offer, _ in batch])
                await self._append(mutations)
            for (_, callback), refusal in zip(batch, refusals, strict=True):
                callback(refusal)
            interval = self.worker_count * OFFER_INTERVAL_SECONDS_PER_WORKER
            await asyncio.sleep(max(MIN_OFFER_INTERVAL_SECONDS, interval))

    def _take_batch(self) -> list[tuple[CommitRequest, CommitCallback]]:
        size = count = 0
        for offer, _ in self._commit_requests:
            record = offer.record
            size += count_inline_bytes(record) + 32 * (
                16 + len(record.sources) + len(record.row_counts) + len(offer.replaces)
            )
            if count and size > MAX_PAYLOAD_BYTES:
                break
            count += 1
        batch, self._commit_requests = self._commit_requests[:count], self._commit_requests[count:]
        if not self._commit_requests:
            self._has_commit_requests.clear()
        return batch

    async def _write_checkpoints(self) -> None:
        """A checkpoint is due when the log has outgrown the last one, which at most doubles the writes."""
        interval_bytes = MIN_CHECKPOINT_INTERVAL_BYTES
        while True:
            await asyncio.sleep(1)
            if self._log_bytes >= interval_bytes:
                payload = self._state.encode_checkpoint()
                self._log_bytes, interval_bytes = 0, max(MIN_CHECKPOINT_INTERVAL_BYTES, len(payload))
                try:
                    await self._log.write_checkpoint(self._leadership, self._state.sequence, payload)
                except MetadataUnavailableError as error:
                    logger.warning("Cannot write a checkpoint: %s", error)
