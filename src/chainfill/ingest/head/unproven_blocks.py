"""Applies the `WaitingRules` to the blocks whose receipts are absent or incomplete.

It reads other blocks to tell a node that is still indexing from a trait of the endpoint or of the chain.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Hashable, Sequence

from chainfill.ingest.blocks.block_query import MissingLogsError
from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.ingest.head.evidence import BlockEvidence, EvidenceReader
from chainfill.ingest.head.log_index import fetch_indexed_logs
from chainfill.ingest.head.waiting_rules import Defect, WaitingRules, has_defect_expired
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import UNFILTERED, LogFilter

ADVICE = "If that lasts, add another endpoint to rpc_urls"
SETTLED_DEPTH = 256
"""A node is assumed to have indexed the blocks this far below its head."""
SAMPLE_BLOCK_COUNT = 8
CONTROL_DISTANCES = (range(64, 65), range(1, 33), range(33, 257, 7))
CONTROL_SECONDS = 2.0
LATER_SAMPLE_SECONDS = 1.0
EXAMPLE_SECONDS = 10.0
"""For how long each kind of sample stays valid."""
LATER_LOG_TIMEOUT = 3.0
"""A step waits this long for a later log, since a failure would shrink the next steps."""
LATER_LOG_POLL_SECONDS = 0.5


class UnprovenBlocks:
    """Of one endpoint."""

    def __init__(self, client: EndpointClient, evidence: EvidenceReader, rules: WaitingRules) -> None:
        self._client = client
        self._evidence = evidence
        self._rules = rules
        self._last_complete: BlockHeader | None = None
        self._older_control: BlockHeader | None = None
        self._indexed_block = -1
        self._examples: dict[Defect, BlockHeader] = {}
        """For each defect, a block that was served with it."""
        self._common_defects: set[Defect] = set()
        self._answers: dict[Hashable, tuple[float, bool]] = {}
        self._sample_lock = asyncio.Lock()
        self._index_lock = asyncio.Lock()
        """One request at a time, since the rate may be exhausted."""

    def record_complete_block(self, header: BlockHeader) -> None:
        if header.has_transactions:
            self._last_complete = header
            self._indexed_block = max(self._indexed_block, header.number)
            self._answers.pop(Defect.NO_RECEIPTS.name, None)

    async def check_block(self, block: BlockEvidence, log_filter: LogFilter, finalized_block: int) -> bool:
        """Raise `MissingLogsError` if the block has to wait. Return whether it needs a second read."""
        header = block.header
        if block.defect is None and not block.has_receipts and await self._serves_receipts(header):
            block.defect = Defect.NO_RECEIPTS
        if block.defect is not None:
            await self._check_defect(block, block.defect, header.number <= finalized_block)
            return True
        if block.has_last_transaction:
            self._rules.record_indexed_block(header, block.log_count)
            return False
        if block.has_receipts or not (block.is_index_visible or self._last_complete):
            return not block.log_count
        waited_seconds = self._rules.record_wait(header, block.log_count, time.monotonic())
        is_required = self._rules.needs_later_log(waited_seconds) and not self.is_settled(header)
        timeout = LATER_LOG_TIMEOUT if is_required and not waited_seconds else 0
        if await self.wait_for_later_log(block, log_filter, timeout):
            return False
        if is_required:
            raise self._build_refusal(header, "neither receipts nor a later log show that it is indexed")
        return True

    async def wait_for_later_log(self, block: BlockEvidence, log_filter: LogFilter, timeout: float) -> bool:
        """Return whether a response has shown the end of the block, and add its logs."""
        deadline = time.monotonic() + timeout
        while True:
            async with self._index_lock:
                logs = await fetch_indexed_logs(self._client, block.header, log_filter)
            if logs is not None:
                self._rules.record_indexed_block(block.header, len(logs))
                block.logs = merge_responses(logs.take(log_filter.match(logs)), block.logs)
                return True
            if time.monotonic() >= deadline:
                return False
            await asyncio.sleep(LATER_LOG_POLL_SECONDS)

    def is_rare(self, defect: Defect | None) -> bool:
        return defect is not None and defect not in self._common_defects

    async def _check_defect(self, block: BlockEvidence, defect: Defect, is_finalized: bool) -> None:
        header = block.header
        is_rooted = (await get_profile(self._client)).receipt_encoding and header.receipts_root
        if defect is Defect.PARTIAL and block.has_receipts and is_rooted:
            raise self._build_refusal(header, defect.value)  # The root has what the receipts lack.
        waited_seconds = self._rules.record_wait(header, block.log_count, time.monotonic())
        has_example = await self._ask(defect, EXAMPLE_SECONDS, lambda: self._find_example(defect, header))
        if has_example and defect in self._common_defects:
            return
        is_finalized |= self.is_settled(header)
        has_example &= is_finalized or defect is not Defect.NO_CONTENT
        has_expired = has_example or has_defect_expired(defect, waited_seconds, is_finalized)
        if not (has_expired and await self._has_later_block(header.number)):
            raise self._build_refusal(header, defect.value)
        if self._examples.setdefault(defect, header) is header:
            self._answers[defect] = time.monotonic(), True

    def is_settled(self, header: BlockHeader) -> bool:
        return header.number <= self._client.limits.lowest_head - SETTLED_DEPTH

    def _build_refusal(self, header: BlockHeader, cause: str) -> MissingLogsError:
        label = self._client.endpoint.label
        return MissingLogsError(f"{label}: block {header.number} may lack logs, since {cause}. {ADVICE}")

    async def _ask(self, key: Hashable, max_age: float, find_answer: Callable[[], Awaitable[bool]]) -> bool:
        """The blocks of a step, and the steps of the next `max_age` seconds, share an answer."""
        async with self._sample_lock:
            answer_time, answer = self._answers.get(key, (-math.inf, False))
            if time.monotonic() >= answer_time + max_age:
                answer = await find_answer()
                self._answers[key] = time.monotonic(), answer
            return answer

    async def _serves_receipts(self, header: BlockHeader) -> bool:
        """Tell whether other blocks have receipts, so that those of `header` only trail it."""

        async def has_receipts(control: BlockHeader | None) -> bool:
            blocks = [] if control is None or control.hash == header.hash else [BlockEvidence(control)]
            await self._evidence.read_receipts(blocks, UNFILTERED)
            return any(block.has_receipts for block in blocks)

        async def read_controls() -> bool:
            if await has_receipts(self._last_complete):
                return True
            older = self._older_control
            if older is None or older.number < header.number - 2 * SETTLED_DEPTH:
                self._older_control = await self._find_older_header(header) or header
            return await has_receipts(self._older_control)

        return await self._ask(Defect.NO_RECEIPTS.name, CONTROL_SECONDS, read_controls)

    async def _find_older_header(self, header: BlockHeader) -> BlockHeader | None:
        known_log = self._client.limits.highest_reference_log
        known_distances = [header.number - known_log.block_number] if known_log else []
        for distances in CONTROL_DISTANCES[0], known_distances, *CONTROL_DISTANCES[1:]:
            numbers = sorted(header.number - item for item in distances if 0 < item < header.number)
            if headers := await self._fetch_active_headers(numbers):
                return min(headers, key=lambda item: item.logs_bloom is None)
        return None

    async def _find_example(self, defect: Defect, header: BlockHeader) -> bool:
        """Tell whether an earlier block still has `defect`, or a settled one has it too."""
        if (example := self._examples.get(defect)) is not None:
            [block] = await self._evidence.read_blocks([example], UNFILTERED)
            if block.is_indexed and (block.has_receipts or defect is not Defect.NO_RECEIPTS):
                del self._examples[defect]
                self._common_defects.discard(defect)
        # A pruned node has no receipts of settled blocks, which says nothing about new ones.
        if defect is Defect.PARTIAL and defect not in self._common_defects:
            head = await self._client.get_tagged_header("latest")
            first_block = max(1, (head or header).number - SETTLED_DEPTH)
            for block in await self._read_sample(range(first_block, header.number)):
                if block.defect is defect and block.log_count:
                    self._examples[defect] = block.header
                    self._common_defects.add(defect)
        return defect in self._examples

    async def _has_later_block(self, number: int) -> bool:
        """Tell whether a block above `number` is indexed. A node indexes blocks in order."""

        async def read_later_blocks() -> bool:
            head = await self._client.get_tagged_header("latest")
            for block in await self._read_sample(range(number + 1, head.number + 1 if head else 0)):
                if block.is_indexed:
                    self._indexed_block = max(self._indexed_block, block.header.number)
            return True

        if self._indexed_block <= number:
            await self._ask("later blocks", LATER_SAMPLE_SECONDS, read_later_blocks)
        return self._indexed_block > number

    async def _read_sample(self, numbers: range) -> list[BlockEvidence]:
        """Read the first blocks with transactions."""
        headers = await self._fetch_active_headers(numbers[: 4 * SAMPLE_BLOCK_COUNT])
        return await self._evidence.read_blocks(headers[:SAMPLE_BLOCK_COUNT], UNFILTERED)

    async def _fetch_active_headers(self, numbers: Sequence[int]) -> list[BlockHeader]:
        found = await self._client.get_headers(numbers, raises_if_pruned=False) if numbers else []
        return [header for header in found if header and header.has_transactions]
