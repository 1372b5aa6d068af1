"""The reads with which one endpoint's heads are tied to the stored branch. All raise `RpcError`."""

import asyncio
import time
from collections.abc import Coroutine, Sequence
from typing import Any, TypeVar

from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.ingest.head.plain_queries import query_range
from chainfill.ingest.head.running_time import get_running_time
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import MAX_DEPTH_BELOW_FINALITY
from chainfill.metastore.manifest import BlockId, ObjectBlob, RecordKind
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.runtime.tasks import discard_task
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.record_content import read_last_rows

ANCHOR_RETRY_DELAYS = (0.5, 1.0, 2.0, 4.0)
"""A gateway may answer `latest` from a node that is seconds ahead of those that serve blocks by number."""
HANG_SECONDS = 3.0

Result = TypeVar("Result")


class EndpointReader:
    def __init__(
        self,
        state: ChainState,
        client: ChainClient,
        source: HeadSource,
        sources: Sequence[HeadSource],
        blobs: BlobStore,
        children: ChildIndex,
    ) -> None:
        self._state, self._chain_client, self._source, self._sources = state, client, source, sources
        self._blobs, self._children = blobs, children
        self._client = client.get_head_client(source.endpoint_index)

    @property
    def latency(self) -> float:
        return self._client.latency

    async def _wait_unless_hanging(self, read: Coroutine[Any, Any, Result]) -> Result:
        """A step of the follower moves to another endpoint if this one answers no call."""
        if len(self._chain_client.chain.endpoints) == 1:
            return await read
        task, start_time = asyncio.create_task(read), get_running_time()
        try:
            while not (await asyncio.wait([task], timeout=HANG_SECONDS / 4))[0]:
                seconds = min(get_running_time() - start_time, time.monotonic() - self._client.response_time)
                others = (
                    item for item in self._sources if item.endpoint_index != self._source.endpoint_index
                )
                # Each timeout raises the latency.
                max_seconds = HANG_SECONDS + 3 * self.latency * (not self._source.is_silent)
                if seconds > max_seconds and not all(item.is_silent for item in others):
                    self._source.is_silent = True
                    raise self._client.build_error(f"it has answered no call for {seconds:.0f} s")
            return task.result()
        finally:
            discard_task(task)

    async def fetch_headers(self, numbers: Sequence[int]) -> list[BlockHeader | None]:
        return await self._wait_unless_hanging(self._client.get_headers(numbers, False)) if numbers else []

    async def fetch_headers_by_hash(self, hashes: Sequence[bytes]) -> list[BlockHeader | None]:
        return await self._client.get_headers_by_hash(hashes)

    async def fetch_branch_hashes(self, numbers: Sequence[int], head: BlockHeader) -> dict[int, bytes]:
        """Return the hashes that a backend with `head` serves, without the skipped and the pruned ones."""
        anchor, index = Anchor(head.number, head.hash), self._source.endpoint_index
        for delay in (*ANCHOR_RETRY_DELAYS, None):
            read = self._chain_client.fetch_anchored_hashes(numbers, anchor, index)
            if (hashes := await self._wait_unless_hanging(read)) is not None:
                return hashes
            if delay is None:
                break
            await asyncio.sleep(delay)
            [served], last = await self.fetch_headers([head.number]), self._source.last_head
            shown = served or (last and last.header)
            if shown and shown.number <= head.number and shown.hash != head.hash:
                break
        raise self._client.build_error(f"its head, block {head.number}, has changed")

    async def has_replaced_rows(self, block: BlockId | None, last_block: int) -> bool:
        """Tell whether the endpoint differs from the stored `block`, or from the rows above it."""
        blocks = range(block.number + 1 if block else 0, last_block + 1)
        row = await self._read_last_row(blocks)
        if block := BlockId(row.block_number, row.block_hash) if row else block:
            [header] = await self.fetch_headers([block.number])
            if header is None:
                raise self._client.build_error(f"block {block.number} is not available")
            if header.hash != block.hash and not (row and await self._is_row_of_header(row, header.hash)):
                return True
            blocks = range(block.number + 1, blocks.stop)
        definition = self._state.definition
        watermark = (definition and self._state.get_watermark(definition)) or -1
        if not (definition and (blocks := range(blocks.start, min(blocks.stop, watermark + 1)))):
            return False
        with InvalidLogScope(definition.sources, {}).activate():
            log_filter = build_head_filter(definition.sources)
            logs = await query_range(self._client, blocks[-MAX_DEPTH_BELOW_FINALITY:], log_filter)
        source_mask = (1 << len(definition.sources)) - 1
        return bool(self._children.create_matcher(definition).match(logs, source_mask).any())

    async def find_last_shared_row(self, blocks: range, head: BlockHeader) -> BlockId | None:
        """Return the highest of `blocks` whose stored events have the hash that the branch of `head` has."""
        shared = None
        while blocks:
            lower, upper = blocks[: (len(blocks) + 1) // 2], blocks[(len(blocks) + 1) // 2 :]
            row = await self._read_last_row(lower, is_for_rollback=True)
            hashes = await self._fetch_row_hash(row.block_number, head) if row else {}
            if row is None or hashes == {}:  # A pruned header lies below the new branch.
                blocks = upper
            elif hashes and hashes[row.block_number] == row.block_hash:
                shared, blocks = BlockId(row.block_number, row.block_hash), upper
            else:
                blocks = range(lower.start, row.block_number)
        return shared

    async def _fetch_row_hash(self, number: int, head: BlockHeader) -> dict[int, bytes] | None:
        """Return None if the endpoint has `head`, but only a backend without it serves block `number`."""
        anchor, index = Anchor(head.number, head.hash), self._source.endpoint_index
        read = self._chain_client.fetch_anchored_hashes([number], anchor, index)
        if (hashes := await self._wait_unless_hanging(read)) is None:
            await self.fetch_branch_hashes([], head)
        return hashes

    async def _read_last_row(self, blocks: range, is_for_rollback: bool = False) -> ReferenceLog | None:
        """Return a log of the highest of `blocks` that has a stored event.

        A rollback discards the unverified and the lost records, so their logs don't count for it.
        """
        excluded_ids = self._state.unverified_records if is_for_rollback else {}
        row, records = None, self._state.get_records(RecordKind.EVENTS, blocks.start, blocks.stop - 1)
        records = [record for record in records if record.id not in excluded_ids]
        for record in sorted(records, key=lambda record: record.last_block, reverse=True):
            if not blocks or record.last_block < blocks.start:
                break
            try:
                if record.row_count and (rows := await read_last_rows(self._blobs, record, blocks)):
                    row = build_reference_log(rows, len(rows) - 1)
                    blocks = range(row.block_number + 1, blocks.stop)
            except ObjectStoreError as error:
                if not is_for_rollback:
                    raise RpcError(f"the object store failed: {error!r}") from error
                assert isinstance(record.logs, ObjectBlob)
                if self._blobs.damage.watch_object(record.logs) is not ObjectCondition.LOST:
                    raise RpcError(f"the rollback waits for {error}") from error
        return row

    async def _is_row_of_header(self, row: ReferenceLog, header_hash: bytes) -> bool:
        """On some chains no log has the hash of its header, so the hash of `row` refutes none."""
        client, profile = self._client, self._client.limits.profile
        if client.has_other_log_hashes or (profile is not None and profile.has_other_log_hashes):
            return True
        return await is_log_of_block(client, row, header_hash)
