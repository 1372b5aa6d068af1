"""Notices a new hidden cap on single blocks: the same log count recurs, and none exceeds it in between."""


class PeakCounts:
    def __init__(self) -> None:
        self._blocks_by_count: dict[int, int] = {}
        """The counts that no later response has exceeded."""

    def record_count(self, block_number: int, log_count: int) -> int | None:
        """Return an earlier block with `log_count` logs, unless a response since then had more."""
        earlier_block = self._blocks_by_count.get(log_count)
        self._blocks_by_count = {
            count: block for count, block in self._blocks_by_count.items() if count > log_count
        } | {log_count: block_number}
        return None if earlier_block == block_number else earlier_block

    def discard_count(self, log_count: int) -> None:
        """Its block was read by another route too, so a cap cannot have cut it."""
        self._blocks_by_count.pop(log_count, None)
