"""Verifies that the block hashes on which a fetched record depends are those of the stored branch.

The blocks are requested after `NetworkGuard` has seen the stored branch again. So a response of another
network passes only if the endpoint is rerouted a second time, exactly for that request.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from chainfill.coordinator.head.network_guard import NetworkGuard
from chainfill.coordinator.head.network_state import RETRY_SECONDS
from chainfill.ingest.audit.reader import AuditReader
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.protocol import CommitRequest
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.rpc.other_log_hashes import is_log_of_block
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log

logger = logging.getLogger(__name__)

MAX_ATTEMPTS = 8
MAX_VERIFIED_HASHES = 65_536


class _PendingRecord(NamedTuple):
    request: CommitRequest
    accept: Callable[[CommitRequest], None]
    reject: Callable[[str], None]


class RecordVerifier:
    def __init__(self, state: ChainState, client: ChainClient, guard: NetworkGuard) -> None:
        self._state = state
        self._clients = [client.select_endpoint(index, 0) for index in range(len(client.chain.endpoints))]
        self._guard = guard
        self._verified_hashes: set[bytes] = set()
        self._queue: asyncio.Queue[_PendingRecord] = asyncio.Queue()

    def submit_record(
        self, request: CommitRequest, accept: Callable[[CommitRequest], None], reject: Callable[[str], None]
    ) -> None:
        self._guard.call_when_verified(
            partial(self._queue.put_nowait, _PendingRecord(request, accept, reject))
        )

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
        reason = None if is_discarded else await self._find_mismatch(highest.unverified_blocks, hashes)
        if reason is not None:
            logger.warning("Chain %s fetches blocks again: %s", highest.chain, reason)
        # The hash of a log must not be compared with that of a header on such a chain.
        has_other_hashes = any(client.has_other_log_hashes for client in self._clients)
        for request, accept, reject in records:
            log_hash = b"" if has_other_hashes else request.record.last_block_hash
            number = request.record.last_block
            block_hash = log_hash or hashes.get(number) or self._state.get_block_hash(number) or b""
            if reason is None:
                accept(replace(request, record=replace(request.record, last_block_hash=block_hash)))
            else:
                reject(reason)

    async def _find_mismatch(
        self, blocks: Sequence[ReferenceLog], hashes: dict[int, bytes | None]
    ) -> str | None:
        """Also fill in the missing `hashes` that an endpoint serves along with a verified one."""
        state = self._state
        if len(self._verified_hashes) > MAX_VERIFIED_HASHES:
            self._verified_hashes.clear()
        pending = [
            block
            for block in blocks
            if block.block_hash not in self._verified_hashes
            and block.block_hash != state.header_chain.get_hash(block.block_number)
        ]
        for _ in range(MAX_ATTEMPTS):
            for endpoint_index, client in enumerate(self._clients):
                missing = [number for number, block_hash in hashes.items() if block_hash is None]
                if not ((pending or missing) and self._guard.is_endpoint_verified(endpoint_index)):
                    continue
                expected = {(block.block_number, block.block_hash) for block in pending}
                expected = expected or {(state.blocks[0].number, state.blocks[0].hash)}
                served = await _fetch_hashes(client, {*missing, *dict(expected)})
                if expected & served.items():
                    hashes.update({number: served.get(number) for number in missing})
                verdicts = await asyncio.gather(
                    *(_verify_block(client, block, served.get(block.block_number)) for block in pending)
                )
                if False in verdicts:
                    number = pending[verdicts.index(False)].block_number
                    return f"a response had block {number} of another network or branch"
                pairs = list(zip(pending, verdicts, strict=True))
                self._verified_hashes.update(block.block_hash for block, verdict in pairs if verdict)
                pending = [block for block, verdict in pairs if not verdict]
            if not pending:
                return None
            await asyncio.sleep(RETRY_SECONDS)
            is_verified = asyncio.Event()
            self._guard.call_when_verified(is_verified.set)
            await is_verified.wait()
        return f"no endpoint confirms the hash of block {pending[0].block_number}"


async def _fetch_hashes(client: EndpointClient, numbers: set[int]) -> dict[int, bytes]:
    """Unlike `get_headers`, this spends no calls on finding out why a header is missing."""
    samples = await AuditReader(client, UNFILTERED).read_headers(sorted(numbers))
    return {sample.header.number: sample.header.hash for sample in samples}


async def _verify_block(
    client: EndpointClient, block: ReferenceLog, header_hash: bytes | None
) -> bool | None:
    """Return whether the endpoint has `block`, or None if it shows no hash at that height."""
    if header_hash == block.block_hash:
        return True
    if not block.address:
        return None if header_hash is None else False
    if header_hash is not None:
        is_same_block = await is_log_of_block(client, block, header_hash)
        client.has_other_log_hashes |= is_same_block
        return is_same_block
    # Some nodes serve old logs but not their headers.
    log_filter = build_reference_filter(block).apply_workaround(client.limits.audit.workaround)
    [result] = await client.call([log_filter.build_range_call(block.block_number, block.block_number)])
    return (result.logs is not None and has_reference_log(result.logs, block)) or None
