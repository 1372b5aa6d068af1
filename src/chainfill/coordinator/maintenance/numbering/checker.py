"""Before a config switch, gives the added rows and the stored ones of each block one numbering.

Endpoints differ in `logIndex` and `transactionIndex`, and the endpoint of a stored row may be gone. So for
each pair of overlapping records, one response must reproduce the indexes of a sample from both. Only the
records for which none does are fetched again.
"""

import asyncio
import logging
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from chainfill.coordinator.maintenance.numbering.samples import (
    RecordPair,
    Sample,
    Verdict,
    choose_samples,
    compare_sample,
    list_record_pairs,
    plan_windows,
)
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.preconditions.sources import check_activation
from chainfill.metastore.repair_requests import RepairRequest, submit_repair_request
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.permits import CallPurpose
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.record_content import read_block_rows, read_record_rows

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.1
IDLE_POLL_SECONDS = 2.0
"""A pending config usually starts a new term, which does not wait for this."""
RETRY_SECONDS = 1.0
CALL_TIMEOUT_SECONDS = 30.0
CALL_ATTEMPT_COUNT = 3
CONCURRENT_PAIR_COUNT = 8
MAX_REPAIR_COUNT = 3
"""Each record is repaired by itself, so endpoints that differ can mix the numberings again."""


def _build_filter(batches: list[LogBatch]) -> LogFilter:
    topics = tuple({logs.topics[0, 0].tobytes() for logs in batches})
    addresses = pack_addresses({logs.address[0].tobytes() for logs in batches})
    return LogFilter(topics if all(logs.topic_count[0] for logs in batches) else None, addresses)


async def _query_sample(client: EndpointClient, sample: Sample) -> LogBatch | None:
    by_block: dict[int, list[LogBatch]] = {}
    for logs in sample:
        by_block.setdefault(logs.block_number.item(0), []).append(logs)
    calls = [_build_filter(batches).build_range_call(number, number) for number, batches in by_block.items()]
    responses = [item.logs for item in await client.call(calls, is_conclusive) if item.logs]
    if len(responses) < len(calls):
        return None
    logs = LogBatch.concatenate(responses)
    return logs.take(np.lexsort((logs.log_index, logs.transaction_index, logs.block_number)))


class NumberingChecker:
    def __init__(self, replica: ChainReplica, blobs: BlobStore, client: ChainClient) -> None:
        self._replica = replica
        self._state = replica.state
        self._blobs = blobs
        self._client = client
        self._verdicts: dict[tuple[str, str], Verdict] = {}
        self._repair_count = 0
        self.stall_reason: str | None = None

    def _is_accepted(self, pair: RecordPair) -> bool:
        verdict = self._verdicts.get(pair.key)
        return verdict is Verdict.ALIKE or (
            verdict is Verdict.MIXED and self._repair_count >= MAX_REPAIR_COUNT
        )

    def allows_activation(self) -> bool:
        return check_activation(self._state) is None and all(
            map(self._is_accepted, list_record_pairs(self._state))
        )

    async def _read_window(self, record: ManifestEntry, blocks: range) -> LogBatch:
        logs, pending = await read_block_rows(self._blobs, record, blocks), self._state.pending_definition
        used = {part.fingerprint for part in pending.sources} if pending else set()
        mask = sum(1 << bit for bit, fingerprint in enumerate(record.sources) if fingerprint in used)
        return logs.take(logs.source_mask & np.uint64(mask) != 0)

    async def _read_samples(self, pair: RecordPair, added_blocks: NDArray[np.int64]) -> list[Sample]:
        first_block, last_block = pair.blocks
        blocks = added_blocks[(added_blocks >= first_block) & (added_blocks <= last_block)]
        windows, is_exhaustive = plan_windows(blocks, max(pair, key=_get_density))
        batches = [
            LogBatch.concatenate([await self._read_window(record, window) for window in windows])
            for record in pair
        ]
        return choose_samples(batches[0], batches[1], is_exhaustive)

    async def _compare_sample(self, sample: Sample) -> Verdict:
        """Raises `RpcError` if no endpoint answers at all."""
        verdicts: list[Verdict] = []
        is_reachable = False
        for index in [*range(len(self._client.chain.endpoints))] * CALL_ATTEMPT_COUNT:
            client = self._client.select_endpoint(index, sample.added.block_number.item(0))
            client.purpose = CallPurpose.RECHECK
            with suppress(RpcError, TimeoutError):
                async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                    if (response := await _query_sample(client, sample)) is None:
                        is_reachable |= await client.get_tagged_header("latest") is not None
                        continue
                is_reachable = True
                if (verdict := compare_sample(sample, response)) is Verdict.ALIKE:
                    return verdict
                verdicts += filter(None, [verdict])
        if not is_reachable:
            raise RpcError("no endpoint answers")
        return max(verdicts, default=Verdict.ALIKE)

    async def _check_pairs(self, pairs: list[RecordPair], slots: asyncio.Semaphore) -> None:
        """All have the same added record. A pair stays unchecked after a failure that may pass."""
        async with slots:
            try:
                batches = read_record_rows(self._blobs, pairs[0].added)
                blocks = np.unique(
                    np.concatenate([[-1], *[np.unique(logs.block_number) async for logs in batches]])
                )
                for pair in pairs:
                    verdicts = [
                        await self._compare_sample(item) for item in await self._read_samples(pair, blocks)
                    ]
                    self._verdicts[pair.key] = max(verdicts, default=Verdict.ALIKE)
            except (MissingObjectError, CorruptObjectError) as error:
                await self._replica.report_corrupt_object(error.key)
                await asyncio.sleep(RETRY_SECONDS)
            except (ObjectStoreError, RpcError):
                await asyncio.sleep(RETRY_SECONDS)

    async def _repair_blocks(self, blocks: BlockSet) -> None:
        store, chain_key = self._replica.store, self._replica.chain_key
        requests = [RepairRequest(chain_key, None, *item) for item in blocks]
        for request in requests:
            logger.warning(
                "The sources of chain %s have different log numberings in blocks %d to %d",
                chain_key,
                request.first_block,
                request.last_block,
            )
            await submit_repair_request(store, request)
        for request in requests:
            while await store.get(request.key) is not None:
                await asyncio.sleep(POLL_SECONDS)
        self._repair_count += 1

    async def _run_step(self) -> None:
        pairs = [pair for pair in list_record_pairs(self._state) if not self._is_accepted(pair)]
        unchecked: dict[str, list[RecordPair]] = {}
        for pair in (item for item in pairs if item.key not in self._verdicts):
            unchecked.setdefault(pair.added.id, []).append(pair)
        if unchecked:
            slots = asyncio.Semaphore(CONCURRENT_PAIR_COUNT)
            await asyncio.gather(*(self._check_pairs(items, slots) for items in unchecked.values()))
        elif pairs and self._repair_count < MAX_REPAIR_COUNT:
            await self._repair_blocks(BlockSet(pair.blocks for pair in pairs))
        else:
            self.stall_reason = _describe_stall(*pairs[0].blocks) if pairs else None

    async def run(self) -> None:
        while True:
            if self._state.pending_definition is None:
                self._verdicts, self._repair_count, self.stall_reason = {}, 0, None
                await asyncio.sleep(IDLE_POLL_SECONDS)
            elif check_activation(self._state) is None:
                with suppress(MetadataUnavailableError):
                    await self._run_step()
            await asyncio.sleep(POLL_SECONDS)


def _get_density(record: ManifestEntry) -> float:
    return record.row_count / (record.last_block - record.first_block + 1)


def _describe_stall(first_block: int, last_block: int) -> str:
    return (
        f"the pending config would serve logs of blocks {first_block} to {last_block} out of order, "
        "since they were numbered differently; keep in rpc_urls only endpoints that number logs alike"
    )
