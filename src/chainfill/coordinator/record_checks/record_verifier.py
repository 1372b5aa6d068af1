"""Verifies that the block hashes on which a fetched record depends are those of the stored branch.

The blocks are requested after `NetworkGuard` has seen the stored branch again. So a response of another
network passes only if the endpoint is rerouted a second time, exactly for that request. Each request has an
anchor, so a backend that has stopped on an abandoned branch cannot confirm its own logs. Behind a gateway
that splits batches, `StoppedForks` prevents that.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple

from msgspec.structs import replace

from chainfill.coordinator.record_checks.hash_batches import HashBatches
from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.coordinator.record_checks.network_state import RETRY_SECONDS
from chainfill.coordinator.record_checks.stopped_forks import StoppedForks
from chainfill.ingest.blocks.linked_branch import find_linked_hash
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.protocol import CommitRequest
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log
from chainfill.runtime.tasks import discard_task
from chainfill.storage.blob_store import gather_or_cancel

logger = logging.getLogger(__name__)

MAX_ATTEMPTS = 8
MAX_VERIFIED_HASHES = 65_536


class _PendingRecord(NamedTuple):
    request: CommitRequest
    accept: Callable[[CommitRequest], None]
    reject: Callable[[str], None]


class _Verification(NamedTuple):
    last_block: int
    """The ancestors of the verified block are on the stored branch through this one."""
    branch_epoch: int


class RecordVerifier:
    def __init__(self, state: ChainState, client: ChainClient, guard: NetworkGuard) -> None:
        self._state = state
        self._clients = [client.select_endpoint(index, 0) for index in range(len(client.chain.endpoints))]
        self._client = client
        self._batches = HashBatches(client)
        self._guard = guard
        self._forks = [
            StoppedForks(state, client, index, partial(guard.get_sample_count, index))
            for index in range(len(self._clients))
        ]
        self._verified_hashes: dict[bytes, _Verification] = {}
        self._queue: asyncio.Queue[_PendingRecord] = asyncio.Queue()

    def submit_record(
        self, request: CommitRequest, accept: Callable[[CommitRequest], None], reject: Callable[[str], None]
    ) -> None:
        self._guard.call_when_verified(
            partial(self._queue.put_nowait, _PendingRecord(request, accept, reject))
        )

    async def find_mismatch(self, blocks: Sequence[ReferenceLog], is_urgent: bool) -> str | None:
        """Return None once all earlier responses are checked, if `blocks` are on the stored branch."""
        is_verified = asyncio.Event()
        self._guard.call_when_verified(is_verified.set, is_urgent)
        await is_verified.wait()
        return await self._find_mismatch(blocks, max((item.block_number for item in blocks), default=0), {})

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                records = [await self._queue.get()]
                records += [self._queue.get_nowait() for _ in range(self._queue.qsize())]
                records_by_task: dict[str, list[_PendingRecord]] = {}
                for record in records:
                    records_by_task.setdefault(record.request.task_id, []).append(record)
                end_blocks = self._find_end_blocks([record.request.record for record in records])
                for task_records in records_by_task.values():
                    group.create_task(self._verify_records(task_records, end_blocks))

    def _find_end_blocks(self, records: list[ManifestEntry]) -> set[int]:
        """Return the last blocks of `records` at which the watermark may rest, and so need a hash."""
        records = [record for record in records if record.kind is RecordKind.EVENTS]
        starts = {(record.sources, record.first_block) for record in records}
        for number in {record.last_block + 1 for record in records}:
            stored = self._state.get_records(RecordKind.EVENTS, number, number)
            starts.update((record.sources, number) for record in stored)
        return {item.last_block for item in records if (item.sources, item.last_block + 1) not in starts}

    async def _verify_records(self, records: list[_PendingRecord], end_blocks: set[int]) -> None:
        """The blocks of a task's highest record stand for those of its other `records`."""
        requests = [record.request for record in records]
        highest = max(requests, key=lambda request: request.record.last_block)
        hashes = {
            request.record.last_block: self._state.get_block_hash(request.record.last_block)
            for request in requests
            if not request.record.last_block_hash and request.record.last_block in end_blocks
        }
        is_discarded = highest.context.fetch_epoch not in (None, self._state.fetch_epoch)
        blocks, last_block = highest.unverified_blocks, highest.record.last_block
        reason = None if is_discarded else await self._find_mismatch(blocks, last_block, hashes)
        if reason is not None:
            logger.warning("Chain %s fetches blocks again: %s", highest.chain, reason)
        # The hash of a log must not be compared with that of a header on such a chain.
        profiles = (self._client.get_head_client(index).limits.profile for index in range(len(self._clients)))
        has_other_hashes = any(item and item.has_other_log_hashes for item in (*self._clients, *profiles))
        for request, accept, reject in records:
            log_hash = b"" if has_other_hashes else request.record.last_block_hash
            number = request.record.last_block
            block_hash = log_hash or hashes.get(number) or self._state.get_block_hash(number) or b""
            if reason is None:
                accept(replace(request, record=replace(request.record, last_block_hash=block_hash)))
            else:
                reject(reason)

    def _is_verified(self, block: ReferenceLog, last_block: int) -> bool:
        """Tell whether the ancestors of `block` are known to be on the stored branch through `last_block`."""
        if block.block_hash == self._state.header_chain.get_hash(block.block_number):
            return True
        verification, number = (
            self._verified_hashes.get(block.block_hash),
            min(block.block_number, last_block),
        )
        return (
            verification is not None
            and number <= verification.last_block
            and not self._state.is_abandoned(verification.branch_epoch, number)
        )

    async def _find_mismatch(
        self, blocks: Sequence[ReferenceLog], last_block: int, hashes: dict[int, bytes | None]
    ) -> str | None:
        """Also fill in the missing `hashes` that an endpoint serves. The record ends at `last_block`."""
        guard = self._guard
        if len(self._verified_hashes) > MAX_VERIFIED_HASHES:
            self._verified_hashes.clear()
        pending = [block for block in blocks if not self._is_verified(block, last_block)]
        for _ in range(MAX_ATTEMPTS):
            for endpoint_index in sorted(range(len(self._clients)), key=guard.has_head_conflict):
                missing = [number for number, block_hash in hashes.items() if block_hash is None]
                if not ((pending or missing) and guard.is_endpoint_verified(endpoint_index)):
                    continue
                due = pending
                if (anchor := guard.get_anchor(endpoint_index, last_block)) is None:
                    # An endpoint that has stopped may be the only one with the record's lower blocks.
                    if (anchor := guard.get_anchor(endpoint_index, 0)) is None:
                        continue
                    missing, due = [], [item for item in pending if item.block_number <= anchor.number]
                    if not due:
                        continue
                verification = _Verification(anchor.number, self._state.branch_epoch)
                with contextlib.suppress(RpcError):
                    numbers = sorted({*missing, *(block.block_number for block in due)})
                    if (served := await self._fetch_hashes(numbers, anchor, endpoint_index)) is None:
                        continue
                    hashes.update({number: served.get(number) for number in missing})
                    verdicts = await gather_or_cancel(
                        self._verify_block(endpoint_index, block, served.get(block.block_number), anchor)
                        for block in due
                    )
                    if False in verdicts:
                        self._forks[endpoint_index].expire_sample()
                        number = due[verdicts.index(False)].block_number
                        return f"a response had block {number} of another network or branch"
                    verified = set(compress(due, verdicts))
                    self._verified_hashes.update((block.block_hash, verification) for block in verified)
                    pending = [block for block in pending if block not in verified]
            if not pending:
                return None
            await asyncio.sleep(RETRY_SECONDS)
            is_verified = asyncio.Event()
            guard.call_when_verified(is_verified.set)
            await is_verified.wait()
        return f"no endpoint confirms the hash of block {pending[0].block_number}"

    async def _fetch_hashes(
        self, numbers: list[int], anchor: Anchor, endpoint_index: int
    ) -> dict[int, bytes] | None:
        """The search for stopped backends runs meanwhile, so that the first commit does not wait for it."""
        linking = asyncio.create_task(self._forks[endpoint_index].fetch_linked_hashes(numbers, anchor))
        try:
            served = await self._batches.fetch_hashes(numbers, anchor, endpoint_index)
            return None if served is None else served | await linking
        finally:
            discard_task(linking)

    async def _verify_block(
        self, endpoint_index: int, block: ReferenceLog, header_hash: bytes | None, anchor: Anchor
    ) -> bool | None:
        """Return whether the endpoint has `block`, or None if it shows no hash at that height."""
        client = self._clients[endpoint_index]
        if header_hash == block.block_hash:
            return True
        if not block.address:
            return None if header_hash is None else await self._is_linked(block)
        if header_hash is not None:
            is_same_block = await is_log_of_block(client, block, header_hash)
            client.has_other_log_hashes |= is_same_block
            return is_same_block or await self._is_linked(block)
        # Some nodes serve old logs but not their headers.
        limits = self._client.limits.get(endpoint_index, client.limits)
        log_filter = build_reference_filter(block).apply_workaround(limits.admission.workaround)
        call = log_filter.build_range_call(block.block_number, block.block_number)
        results = await self._client.call_anchored([call], anchor, endpoint_index, 0) or []
        return any(result.logs and has_reference_log(result.logs, block) for result in results) or None

    async def _is_linked(self, block: ReferenceLog) -> bool:
        """Tell whether another endpoint has `block`, and the blocks that all of them share link to it."""
        clients = [
            item for index, item in enumerate(self._clients) if self._guard.is_endpoint_verified(index)
        ]
        return len(clients) > 1 and await find_linked_hash(clients, block.block_number) == block.block_hash
