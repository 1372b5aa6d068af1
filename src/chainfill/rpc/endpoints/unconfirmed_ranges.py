"""The block ranges whose proof assumes that an endpoint never omits logs. No I/O and no clock."""

from bisect import insort
from collections.abc import Iterable

MAX_RANGE_COUNT = 64
GENERATION_ANSWER_COUNT = 10_000
"""A range is forgotten after one to two times this many further answers with logs and no omission."""

BlockRange = tuple[int, int]
"""First and last block, inclusive."""


class UnconfirmedRanges:
    def __init__(self, ranges: Iterable[BlockRange] = ()) -> None:
        self._current = sorted(ranges)
        self._previous: list[BlockRange] = []
        self._answer_count = 0

    def list_ranges(self) -> list[BlockRange]:
        return self._previous + self._current

    def add_range(self, blocks: BlockRange) -> None:
        """Merge the nearest ranges while they touch or number more than `MAX_RANGE_COUNT`."""
        ranges = self._current
        insort(ranges, blocks)
        while len(ranges) > 1:
            distance, index = min((ranges[i][0] - ranges[i - 1][1], i) for i in range(1, len(ranges)))
            if distance > 1 and len(ranges) <= MAX_RANGE_COUNT:
                break
            (first_block, last_block), (_, next_last_block) = ranges[index - 1], ranges.pop(index)
            ranges[index - 1] = first_block, max(last_block, next_last_block)

    def discard_range(self, blocks: BlockRange) -> None:
        for ranges in self._previous, self._current:
            if blocks in ranges:
                ranges.remove(blocks)

    def record_clean_answers(self, answer_count: int) -> None:
        self._answer_count += answer_count
        if self._answer_count >= GENERATION_ANSWER_COUNT:
            self._previous, self._current, self._answer_count = self._current, [], 0
