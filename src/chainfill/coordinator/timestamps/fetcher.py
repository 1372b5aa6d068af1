"""Fetches or derives timestamps, and commits them."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.timestamps.rules import (
    ERAS_BY_CHAIN_ID,
    Era,
    RuleViolationError,
    choose_headers,
    derive_timestamps,
)
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import MAX_UNFINALIZED_BLOCKS
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.metastore.operations import AppendTimestamps, InvalidateTimestamps, list_untimed_records
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP, BlockTimestamps, Integers
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.request_context import wait_before_retry
from chainfill.storage import CorruptObjectError, MissingObjectError
from chainfill.storage.blob_store import BlobStore, gather_or_cancel
from chainfill.storage.record_content import read_first_rows
from chainfill.storage.timestamp_reader import TimestampReader

logger = logging.getLogger(__name__)

SAMPLE_COUNT = 4
FIRST_SAMPLE_COUNT = 16
"""Derived timestamps that are compared with their headers: in each derivation, and in a term's first."""
MIN_BISECTED_URGENT_BLOCKS = 256
"""For fewer, the round trips of a bisection delay a query more than the headers that it saves."""
COMMIT_INTERVAL_SECONDS = 2.0
"""Unless a query or a page waits. Each commit costs a check of the network."""
URGENT_PRIORITY_BEHIND_BACKFILL = MAX_BLOCK // 2
BACKGROUND_PRIORITY = MAX_BLOCK
"""A priority is a block number, and the lowest one comes first."""
MISMATCH_WARNING_COUNT = 16
MAX_CONCURRENT_READS = 8
"""Of stored rows, for all queries together. Each read holds its own footer and row groups."""


class _Batching(NamedTuple):
    batch_size: int
    concurrent_count: int


_URGENT = _Batching(16, 64)
_BACKGROUND = _Batching(16, 24)


class TimestampFetcher:
    """`is_urgent` means that a query waits, so the headers precede the backfill, but not a catch-up."""

    def __init__(
        self,
        state: ChainState,
        committer: Committer,
        client: ChainClient,
        reader: TimestampReader,
        blobs: BlobStore,
        call_when_verified: Callable[[Callable[[], None], bool], None],
    ) -> None:
        self._state = state
        self._committer = committer
        self._client = client
        self._reader = reader
        self._blobs = blobs
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._has_other_log_hashes = False
        self._was_near_head = False
        self._call_when_verified = call_when_verified
        self._uncommitted: list[AppendTimestamps] = []
        self._is_awaited = asyncio.Event()
        self._next_commit = asyncio.Event()
        self._sample_count = FIRST_SAMPLE_COUNT
        self._random = np.random.default_rng()

    @property
    def eras(self) -> Sequence[Era]:
        definition, timeline = self._client.chain.definition, self._state.timestamps
        has_rule = timeline.can_assume_rules(definition) and not timeline.is_rule_dropped
        return ERAS_BY_CHAIN_ID.get(definition.chain_id, ()) if has_rule else ()

    async def run(self) -> None:
        """Commit what has been fetched, once its endpoints are known to have served the stored branch."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_INTERVAL_SECONDS):
                    await self._is_awaited.wait()
            self._is_awaited.clear()
            self._was_near_head |= self._is_near_head()
            appends, commit, self._next_commit = list(self._uncommitted), self._next_commit, asyncio.Event()
            if appends:
                is_verified = asyncio.Event()
                self._call_when_verified(is_verified.set, True)
                await is_verified.wait()
                for append in _merge_appends(appends):
                    await self._committer.commit_operation(append)
                del self._uncommitted[: len(appends)]
            commit.set()

    async def wait_for_commit(self) -> None:
        """Return when all that has been fetched is committed or rejected."""
        if self._uncommitted:
            self._is_awaited.set()
            await self._next_commit.wait()

    async def read_known(self, blocks: Integers) -> BlockTimestamps:
        """Return those of the ascending `blocks` that are committed or about to be."""
        uncommitted = BlockTimestamps().merge(*(item.timestamps for item in self._uncommitted))
        committed = await self._reader.read_timestamps(self._state.timestamps, blocks)
        timestamps = np.maximum(committed, uncommitted.get_timestamps(blocks))
        return BlockTimestamps(*(column[timestamps != UNKNOWN_TIMESTAMP] for column in (blocks, timestamps)))

    async def fetch_headers(self, blocks: Sequence[int], is_urgent: bool) -> BlockTimestamps:
        """Fetch `blocks`, the first ones first."""
        state = self._state
        batch_size, concurrent_count = _URGENT if is_urgent else _BACKGROUND
        slots = asyncio.Semaphore(concurrent_count)
        # Keeps this call's other batches out of the shared queue, where they would delay a small query.
        queue_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        # The backfill asks for no block below the first pending one.
        urgent_priority = min((first for first, _ in state.timestamps.pending_ranges[:1]), default=0)
        if self._was_near_head or self._is_near_head():
            urgent_priority = URGENT_PRIORITY_BEHIND_BACKFILL

        async def fetch_batch(start: int) -> BlockTimestamps:
            priority = urgent_priority + start // batch_size if is_urgent else BACKGROUND_PRIORITY
            async with slots:
                epochs = state.branch_epoch, state.fetch_epoch
                numbers = sorted(blocks[start : start + batch_size])
                fetched: dict[int, int] = {}
                try:
                    await self._fetch_row_timestamps(numbers, priority, queue_slots, fetched)
                finally:
                    # Under a low rate limit, each request of a query expires before its first batch ends.
                    timestamps = BlockTimestamps.from_pairs(sorted(fetched.items()))
                    if fetched:
                        self._submit_append(AppendTimestamps(timestamps, *epochs), is_urgent)
            return timestamps

        return BlockTimestamps().merge(
            *await gather_or_cancel(map(fetch_batch, range(0, len(blocks), batch_size)))
        )

    def _is_near_head(self) -> bool:
        """Whether the workers' remaining blocks are a catch-up, which keeps every reader from the head."""
        state = self._state
        watermark = None if state.definition is None else state.get_saved_block(state.definition)
        return watermark is not None and state.blocks[-1].number - watermark <= MAX_UNFINALIZED_BLOCKS

    async def _fetch_row_timestamps(
        self, numbers: list[int], priority: int, queue_slots: asyncio.Semaphore, timestamps: dict[int, int]
    ) -> None:
        """Fill `timestamps` from headers with the hash of their block's rows, which may be rolled back."""
        pending, failure_count = numbers, 0
        while pending:
            async with queue_slots, self._read_slots:
                logs = await self._read_block_logs(pending)
            headers: dict[int, BlockHeader] = {}
            try:
                for header in await self._client.get_finalized_headers(pending, priority, headers):
                    if (log := logs.get(header.number)) and log.block_hash != header.hash:
                        await self._detect_other_log_hashes(header, log, priority)
            finally:
                for number, header in headers.items():
                    log = logs.get(number)
                    if log is None or log.block_hash == header.hash or self._has_other_log_hashes:
                        timestamps[number] = header.timestamp
            if pending := [number for number in pending if number not in timestamps]:
                if (failure_count := failure_count + 1) == MISMATCH_WARNING_COUNT:
                    logger.warning(
                        "Chain %s has no timestamp for block %d: its header and its events have two hashes",
                        self._client.chain.definition.name,
                        pending[0],
                    )
                await wait_before_retry(failure_count)

    async def _read_block_logs(self, numbers: list[int]) -> dict[int, ReferenceLog]:
        """Return by block number one stored log, for those of the ascending `numbers` that have any."""

        async def read_rows(record: ManifestEntry) -> Sequence[LogBatch]:
            try:
                return await read_first_rows(self._blobs, record, numbers)
            except (MissingObjectError, CorruptObjectError):
                if find_last_needed_block(self._state, record) is None:
                    return []  # No repair replaces it, and the sources in use must not wait for it.
                raise

        records = list_untimed_records(self._state, numbers[0], numbers[-1])
        results = await gather_or_cancel(map(read_rows, records))
        logs = (build_reference_log(rows, 0) for batches in results for rows in batches)
        return {log.block_number: log for log in logs}

    async def _detect_other_log_hashes(self, header: BlockHeader, log: ReferenceLog, priority: int) -> None:
        for endpoint_index in range(len(self._client.chain.endpoints)):
            if not self._has_other_log_hashes:
                with contextlib.suppress(RpcError):
                    client = self._client.select_endpoint(endpoint_index, priority)
                    if await is_log_of_block(client, log, header.hash):
                        self._has_other_log_hashes = True

    async def resolve_blocks(self, blocks: Integers, is_urgent: bool) -> None:
        """Submit the timestamps of the unique `blocks` for commit, which a rollback may still prevent."""
        if not self.eras:
            known = await self.read_known(np.sort(blocks))
            await self.fetch_headers(blocks[~np.isin(blocks, known.blocks)].tolist(), is_urgent)
            return
        try:
            await self._derive_blocks(blocks, is_urgent)
        except RuleViolationError as error:
            await self.drop_rule(str(error))

    async def drop_rule(self, reason: str) -> None:
        """Discard what may have been derived, and fetch every header from now on."""
        invalidation = InvalidateTimestamps(0, MAX_BLOCK, drops_rule=True)
        if await self._committer.commit(lambda: [invalidation] if self._may_have_derived() else []):
            logger.error("Chain %s breaks its timestamp rule: %s", self._client.chain.definition.name, reason)

    def _may_have_derived(self) -> bool:
        """Earlier releases derived timestamps by the chain id alone."""
        return bool(self.eras) or self._state.timestamps.first_derived_block < MAX_BLOCK

    async def _derive_blocks(self, requested: Integers, is_urgent: bool) -> None:
        eras, epochs = self.eras, (self._state.branch_epoch, self._state.fetch_epoch)
        blocks = np.sort(requested)
        known = await self.read_known(blocks)
        may_bisect = not is_urgent or len(blocks) >= MIN_BISECTED_URGENT_BLOCKS
        while len(unknown := blocks[derive_timestamps(eras, known, blocks) == UNKNOWN_TIMESTAMP]):
            if may_bisect or unknown[0] == blocks[0] or unknown[-1] == blocks[-1]:
                numbers = choose_headers(eras, known, unknown)
            else:
                numbers = requested[np.isin(requested, unknown)]
            known = known.merge(await self.fetch_headers(numbers.tolist(), is_urgent))
        if len(derived := np.setdiff1d(blocks, known.blocks)):
            samples = self._random.choice(derived, min(len(derived), self._sample_count), replace=False)
            self._sample_count = SAMPLE_COUNT
            known = known.merge(await self.fetch_headers(samples.tolist(), is_urgent))
            timestamps = BlockTimestamps(derived, derive_timestamps(eras, known, derived))
            self._submit_append(AppendTimestamps(timestamps, *epochs, is_derived=True), is_urgent)

    def _submit_append(self, append: AppendTimestamps, is_urgent: bool) -> None:
        self._uncommitted.append(append)
        if is_urgent:
            self._is_awaited.set()


def _merge_appends(appends: Sequence[AppendTimestamps]) -> list[AppendTimestamps]:
    groups: dict[tuple[int, int, bool], list[BlockTimestamps]] = {}
    for item in appends:
        groups.setdefault((item.branch_epoch, item.fetch_epoch, item.is_derived), []).append(item.timestamps)
    return [AppendTimestamps(BlockTimestamps().merge(*items), *key) for key, items in groups.items()]
