"""What a verification task has found and not reported yet."""

import asyncio
from collections import deque
from collections.abc import Mapping, Sequence

from chainfill.metastore.coverage import BlockSet
from chainfill.protocol import VerificationReport, VerificationTask, WrongBlock
from chainfill.rpc.endpoints.findings import Contradiction
from chainfill.storage.record_builder import create_id
from chainfill.verification.numbering import SYSTEMATIC_BLOCK_COUNT, has_own_numbering
from chainfill.verification.settlement import Reading, Undecided
from chainfill.worker.tasks.verification.settler import BlockSettler, Outcome

MAX_CONCURRENT_SETTLEMENTS = 8


class Findings:
    def __init__(self, task: VerificationTask, settler: BlockSettler) -> None:
        self.settler = settler
        self.next_block = task.first_block
        """The pass has compared all blocks below it, or has started to settle them."""
        self.proven = BlockSet()
        self.unconfirmed = BlockSet()
        self.wrong_blocks: dict[int, WrongBlock] = {}
        self.contradictions: dict[int, Contradiction] = {}
        """By endpoint index."""
        self.has_fault = asyncio.Event()
        """A block is wrong, or an endpoint is contradicted."""
        self.report = VerificationReport(create_id(), task.id)
        self._task = task
        self._first_unreported_block = task.first_block
        self._open_blocks: list[int] = []
        self._renumbered_blocks: deque[int] = deque()
        self._numbered_count = self._renumbered_count = self._kept_count = 0
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_SETTLEMENTS)

    async def settle_blocks(self, shown: Mapping[int, Sequence[Reading]]) -> list[Outcome | Undecided]:
        """`shown` has, by block number, the earlier reads. Call it before `next_block` passes them."""
        self._open_blocks += shown
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._settle_block(*item)) for item in shown.items()]
        return [task.result() for task in tasks]

    def record_numbering(self, block_count: int, renumbered_blocks: Sequence[int]) -> None:
        """`block_count` blocks with events were compared. Call it before `next_block` passes them."""
        self._numbered_count += block_count
        self._renumbered_count += len(renumbered_blocks)
        self._renumbered_blocks += renumbered_blocks
        self.settler.has_other_numbering = has_own_numbering(self._renumbered_count, self._numbered_count)

    async def settle_renumbered_blocks(self) -> None:
        """Once the stored numbering has prevailed over the endpoint's own, only shared blocks are settled."""
        pending = self._renumbered_blocks
        while pending:
            numbers = [pending.popleft() for _ in range(min(len(pending), MAX_CONCURRENT_SETTLEMENTS))]
            self._open_blocks += numbers
            is_tolerated = self.settler.has_other_numbering and self._kept_count >= SYSTEMATIC_BLOCK_COUNT
            shared = [
                item for item in numbers if not is_tolerated or await self.settler.is_shared_block(item)
            ]
            async with asyncio.TaskGroup() as group:
                for number in shared:
                    group.create_task(self._settle_numbering(number))
            for number in numbers:
                self._open_blocks.remove(number)

    def record_unproven_reason(self, reason: str) -> None:
        self.report.unproven_reason = self.report.unproven_reason or reason

    def add_contradiction(self, endpoint_index: int, contradiction: Contradiction) -> None:
        """The highest one is kept, since an endpoint without a way around serves only the blocks above it."""
        known = self.contradictions.get(endpoint_index, contradiction)
        self.contradictions[endpoint_index] = max(known, contradiction, key=lambda item: item.block_number)
        self.has_fault.set()

    def refuse_blocks(self, numbers: range, reason: str) -> None:
        """They may have been reported as proven already."""
        for number in numbers:
            self.report.undecided_blocks[number], self.report.disputed_blocks[number] = reason, 1
        self.proven.remove(numbers[0], numbers[-1])
        self.unconfirmed.add(numbers[0], numbers[-1])
        self.has_fault.set()

    def take_report(self) -> VerificationReport:
        """The blocks from the first wrong one on are compared again after its repair."""
        report, self.report = self.report, VerificationReport(create_id(), self._task.id)
        next_block = min([self.next_block, *self._open_blocks, *self._renumbered_blocks, *self.wrong_blocks])
        blocks = self._first_unreported_block, next_block - 1
        if blocks[0] <= blocks[1]:
            self._first_unreported_block = blocks[1] + 1
            report.compared_blocks = blocks
            report.proven_ranges = _take_ranges(self.proven, *blocks)
            report.unconfirmed_ranges = _take_ranges(self.unconfirmed, *blocks)
        return report

    async def _settle_numbering(self, number: int) -> None:
        """The block's logs are confirmed already, so reads that decide nothing leave it as it is."""
        async with self._slots:
            outcome = await self.settler.settle_block(number)
        if isinstance(outcome, Outcome) and outcome.wrong_block is not None:
            self._add_wrong_block(outcome.wrong_block)
        else:
            self._kept_count += 1

    def _add_wrong_block(self, block: WrongBlock) -> None:
        self.wrong_blocks[block.reference.block_number] = block
        self.report.wrong_blocks.append(block)
        self.has_fault.set()

    async def _settle_block(self, number: int, shown: Sequence[Reading]) -> Outcome | Undecided:
        async with self._slots:
            outcome = await self.settler.settle_block(number, shown)
        self._open_blocks.remove(number)
        if isinstance(outcome, Undecided):
            self.report.undecided_blocks[number] = outcome.reason
            if outcome.endpoint_count:
                self.report.disputed_blocks[number] = outcome.endpoint_count
            self.unconfirmed.add(number, number)
            return outcome
        for index, contradiction in outcome.contradictions.items():
            self.add_contradiction(index, contradiction)
        if outcome.wrong_block is not None:
            self._add_wrong_block(outcome.wrong_block)
        elif outcome.settled.is_proven:
            self.proven.add(number, number)
        else:
            self.record_unproven_reason("no endpoint serves receipts that prove all of its logs")
            if not outcome.is_confirmed:
                self.unconfirmed.add(number, number)
        return outcome


def _take_ranges(blocks: BlockSet, first_block: int, last_block: int) -> list[tuple[int, int]]:
    ranges = BlockSet(blocks.list_gaps(first_block, last_block)).list_gaps(first_block, last_block)
    blocks.remove(first_block, last_block)
    return ranges
