"""Verifies that the block hashes on which a fetched record depends are those of the stored branch.

The blocks are requested after `NetworkGuard` has seen the stored branch again. So a response of another
network passes only if the endpoint is rerouted a second time, exactly for that request.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from chainfill.coordinator.head.network_guard import NetworkGuard
from chainfill.coordinator.head.network_state import RETRY_SECONDS
from chainfill.metastore.chain_state import ChainState
from chainfill.protocol import CommitRequest
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log

logger = logging.getLogger(__name__)

MAX_ATTEMPTS = 8
LOG_QUERY_COUNT = 4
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
                for task_records in records_by_task.values():
                    group.create_task(self._verify_records(task_records))

    async def _verify_records(self, records: list[_PendingRecord]) -> None:
        """The blocks of a task's highest record stand for those of its other `records`."""
        request = max((record.request for record in records), key=lambda request: request.record.last_block)
        is_discarded = request.context.fetch_epoch not in (None, self._state.fetch_epoch)
        reason = None if is_discarded else await self._find_mismatch(request.unverified_blocks)
        if reason is not None:
            logger.warning("Chain %s fetches blocks again: %s", request.chain, reason)
        for record in records:
            if reason is None:
                record.accept(self._drop_log_hash(record.request))
            else:
                record.reject(reason)

    def _drop_log_hash(self, request: CommitRequest) -> CommitRequest:
        """A record's last hash may be that of a log, and must not be compared with a header's then."""
        if not any(client.has_other_log_hashes for client in self._clients):
            return request
        return replace(request, record=replace(request.record, last_block_hash=b""))

    async def _find_mismatch(self, blocks: Sequence[ReferenceLog]) -> str | None:
        if len(self._verified_hashes) > MAX_VERIFIED_HASHES:
            self._verified_hashes.clear()
        pending = [
            block
            for block in blocks
            if block.block_hash not in self._verified_hashes
            and block.block_hash != self._state.header_chain.get_hash(block.block_number)
        ]
        for _ in range(MAX_ATTEMPTS):
            for endpoint_index, client in enumerate(self._clients):
                if not (pending and self._guard.is_endpoint_verified(endpoint_index)):
                    continue
                verdicts = await _verify_blocks(client, pending)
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


async def _verify_blocks(client: EndpointClient, blocks: list[ReferenceLog]) -> list[bool | None]:
    """Return for each block whether the endpoint has its hash, or None if it shows no hash at all."""
    hashes: dict[int, bytes] = {}
    with contextlib.suppress(RpcError):
        numbers = sorted({block.block_number for block in blocks})
        headers = await client.get_headers(numbers, raises_if_pruned=False)
        hashes = {header.number: header.hash for header in filter(None, headers)}
    return await asyncio.gather(
        *(_verify_block(client, block, hashes.get(block.block_number)) for block in blocks)
    )


async def _verify_block(
    client: EndpointClient, block: ReferenceLog, header_hash: bytes | None
) -> bool | None:
    if header_hash == block.block_hash:
        return True
    if block.address:
        # Some nodes serve no old headers, and on some chains no log has its header's hash.
        log_filter = build_reference_filter(block).apply_workaround(client.limits.audit.workaround)
        call = log_filter.build_range_call(block.block_number, block.block_number)
        match_count = 0
        for _ in range(LOG_QUERY_COUNT):
            [result] = await client.call([call])
            match_count += result.logs is not None and has_reference_log(result.logs, block)
            if match_count == (1 if header_hash is None else LOG_QUERY_COUNT):
                client.has_other_log_hashes |= header_hash is not None
                return True
    return None if header_hash is None else False
