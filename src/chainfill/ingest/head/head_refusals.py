"""Decides whether incomplete evidence shows a node that is still indexing, or a trait of the chain.

Some chains have transactions without receipts, or bloom bits of reverted transactions. A block with such a
defect is saved only if settled blocks have the defect too, or if the node has verifiably indexed a later
block. The latter also takes a timeout, unless an earlier example has kept the defect.

See journal/bug-expired-head-refusal.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from chainfill.ingest.blocks.block_query import MissingLogsError
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

NO_RECEIPTS = "its receipts are not available"
SETTLED_DEPTH = 256
"""A node is assumed to have indexed the blocks this far below its head."""
SAMPLE_BLOCK_COUNT = 8
RECHECK_SECONDS = 10.0
LATER_SAMPLE_SECONDS = 1.0
MAX_REFUSED_BLOCKS = 10_000
MAX_PENDING_BLOCKS = 1_000
MAX_RECHECK_SECONDS = 3_600.0


class BlockEvidence(NamedTuple):
    logs: LogBatch
    """Unfiltered."""
    is_verified: bool = False
    defect: str | None = None
    timeout: float = 0.0
    """The block is refused for at least this many seconds, unless settled blocks have its `defect` too."""
    is_index_visible: bool = False
    """The block has logs but no receipts, and unfiltered queries can show where the log index ends."""


@dataclass
class _Example:
    header: BlockHeader
    log_count: int
    last_block: int
    """The highest that was saved with its defect."""
    is_common: bool = False
    """Settled blocks have the defect, so it delays no block."""
    check_time: float = field(default_factory=time.monotonic)


@dataclass
class _PendingBlock:
    """It was saved with a rare defect, and is read again at doubling intervals until it is complete."""

    header: BlockHeader
    log_count: int
    interval: float
    check_time: float = field(default_factory=time.monotonic)


class HeadRefusals:
    def __init__(
        self, client: EndpointClient, read_evidence: Callable[[BlockHeader], Awaitable[BlockEvidence]]
    ) -> None:
        self._client = client
        self._read_evidence = read_evidence
        self._refusal_times: dict[bytes, float] = {}
        """By block hash, the first refusal."""
        self._examples: dict[str, _Example] = {}
        """By defect."""
        self._pending_blocks: dict[bytes, _PendingBlock] = {}
        """By block hash, oldest first."""
        self._search_times: dict[tuple[str, bool], float] = {}
        """By defect, and by whether the block had outlasted its timeout."""
        self._verified_block = -1
        self._later_sample_time = -math.inf

    def record_verified_block(self, number: int) -> None:
        self._verified_block = max(self._verified_block, number)
        if example := self._examples.get(NO_RECEIPTS):
            example.is_common = False

    async def check_defect(self, header: BlockHeader, evidence: BlockEvidence, defect: str) -> None:
        """Raise `MissingLogsError` unless the block may be saved with the `defect` of `evidence`."""
        example = self._examples.get(defect)
        if example is None or not example.is_common:
            has_expired = self._has_timeout_expired(header, evidence.timeout)
            own = _Example(header, len(evidence.logs), header.number)
            common = await self._find_common_example(own, defect, has_expired)
            if not (common or ((has_expired or example) and await self._has_later_block(header.number))):
                raise self._build_refusal(header, defect)
            example = self._examples.setdefault(defect, common or own)
            example.is_common |= common is not None
            if not example.is_common and example.header.hash != header.hash:
                pending = _PendingBlock(header, len(evidence.logs), RECHECK_SECONDS)
                self._pending_blocks.setdefault(header.hash, pending)
                if len(self._pending_blocks) > MAX_PENDING_BLOCKS:
                    del self._pending_blocks[next(iter(self._pending_blocks))]
        example.last_block = max(example.last_block, header.number)

    def has_refused(self, header: BlockHeader) -> bool:
        return header.hash in self._refusal_times

    def check_timeout(self, header: BlockHeader, timeout: float) -> None:
        """Raise `MissingLogsError` for `timeout` seconds, if nothing shows that a new block is indexed."""
        is_settled = header.number <= self._client.limits.lowest_head - SETTLED_DEPTH
        if not (is_settled or self._has_timeout_expired(header, timeout)):
            raise self._build_refusal(header, "neither receipts nor a later log show that it is indexed")

    def _has_timeout_expired(self, header: BlockHeader, timeout: float) -> bool:
        if len(self._refusal_times) > MAX_REFUSED_BLOCKS:
            self._refusal_times.clear()
        now = time.monotonic()
        return now - self._refusal_times.setdefault(header.hash, now) >= timeout

    def _build_refusal(self, header: BlockHeader, cause: str) -> MissingLogsError:
        label = self._client.endpoint.label
        return MissingLogsError(f"{label}: block {header.number} may lack logs, since {cause}")

    def start_due_checks(self) -> None:
        for defect, example in self._examples.items():
            if time.monotonic() >= example.check_time + RECHECK_SECONDS:
                example.check_time = math.inf
                self._client.start_task(self._recheck_example(defect, example))
        for block in self._pending_blocks.values():
            if time.monotonic() >= block.check_time + block.interval:
                block.check_time = math.inf
                self._client.start_task(self._recheck_pending_block(block))

    async def _recheck_pending_block(self, block: _PendingBlock) -> None:
        number = block.header.number
        if await self._recheck_block(block.header, block.log_count, number):
            self._pending_blocks.pop(block.header.hash, None)
        block.check_time, block.interval = time.monotonic(), min(2 * block.interval, MAX_RECHECK_SECONDS)

    async def _recheck_example(self, defect: str, example: _Example) -> None:
        if await self._recheck_block(example.header, example.log_count, example.last_block):
            del self._examples[defect]
        example.check_time = time.monotonic()

    async def _recheck_block(self, saved: BlockHeader, log_count: int, last_block: int) -> bool:
        """Return whether it is complete or abandoned. New logs make all through `last_block` suspect."""
        with contextlib.suppress(RpcError):
            [header] = await self._client.get_headers([saved.number])
            if header is not None and header.hash != saved.hash:
                return True
            if header is not None and (evidence := await self._read_evidence(header)).defect is None:
                if len(evidence.logs) > log_count:
                    self._client.report(omission_count=1, unconfirmed_blocks=(saved.number, last_block))
                return True
        return False

    async def _find_common_example(self, own: _Example, defect: str, has_expired: bool) -> _Example | None:
        now = time.monotonic()
        is_due = now >= self._search_times.get((defect, has_expired), -math.inf) + RECHECK_SECONDS
        # A pruned node has no receipts of settled blocks, which says nothing about new ones.
        if not is_due or (defect == NO_RECEIPTS and not has_expired):
            return None
        self._search_times[defect, has_expired] = now
        if (head := await self._client.get_tagged_header("latest")) is None:
            return None
        settled = await self._read_sample(max(1, head.number - SETTLED_DEPTH), own.header.number - 1)
        for header, evidence in settled:
            if evidence.defect == defect != NO_RECEIPTS and evidence.logs:
                return _Example(header, len(evidence.logs), own.last_block, is_common=True)
        return own if has_expired and all(evidence.defect for _, evidence in settled) else None

    async def _has_later_block(self, number: int) -> bool:
        """Tell whether a block above `number` is complete. A node indexes blocks in order."""
        now = time.monotonic()
        if self._verified_block <= number and now >= self._later_sample_time + LATER_SAMPLE_SECONDS:
            self._later_sample_time = now
            head = await self._client.get_tagged_header("latest")
            for header, evidence in await self._read_sample(number + 1, head.number if head else number):
                if evidence.defect is None:
                    self.record_verified_block(header.number)
        return self._verified_block > number

    async def _read_sample(self, first_block: int, max_block: int) -> list[tuple[BlockHeader, BlockEvidence]]:
        """Read the first blocks with transactions."""
        numbers = range(first_block, max_block + 1)[: 4 * SAMPLE_BLOCK_COUNT]
        found = await self._client.get_headers(numbers, raises_if_pruned=False) if numbers else []
        headers = [header for header in found if header and header.has_transactions][:SAMPLE_BLOCK_COUNT]
        return list(zip(headers, await asyncio.gather(*map(self._read_evidence, headers)), strict=True))
