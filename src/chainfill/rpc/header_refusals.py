"""Recognizes pruned headers by the persistence of an error instead of its text. No I/O and no clock."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

MIN_REFUSAL_COUNT = 8
MIN_REFUSAL_SECONDS = 5.0
MIN_PRUNED_DEPTH = 64
MAX_TRACKED_BLOCKS = 1_024


@dataclass
class _Refusals:
    first_time: float
    signature: int
    highest_block: int
    count: int = 0

    def record_refusal(self, number: int, head_time: float) -> bool:
        """Return whether the refusals are persistent."""
        self.count, self.highest_block = self.count + 1, max(self.highest_block, number)
        return self.count >= MIN_REFUSAL_COUNT and head_time - self.first_time >= MIN_REFUSAL_SECONDS


class HeaderRefusals:
    """Belongs to one endpoint."""

    def __init__(self) -> None:
        self._refusals: dict[int, _Refusals] = {}
        """By block number, since that header was last served."""
        self._series: _Refusals | None = None
        """Of blocks below `_lowest_served_block`, since a caller's number may follow the head."""
        self._lowest_served_block = math.inf
        """Since the start of `_series`."""
        self._pruned_signatures: set[int] = set()
        """Of the errors with which a block has been refused persistently."""

    def record_refusal(self, number: int, signature: int, head_block: int, head_time: float) -> bool:
        """Return whether the header counts as pruned. `head_time` is that of the response with the head.

        The duration is measured by `head_time`, so it does not grow during an outage.
        """
        if number > head_block - MIN_PRUNED_DEPTH:
            return False
        refusals = self._refusals.get(number)
        if refusals is None or refusals.signature != signature:
            if len(self._refusals) >= MAX_TRACKED_BLOCKS:
                return signature in self._pruned_signatures
            refusals = self._refusals[number] = _Refusals(head_time, signature, number)
        if (
            self._series is None
            or self._series.signature != signature
            or max(number, self._series.highest_block) >= self._lowest_served_block
        ):
            self._series, self._lowest_served_block = _Refusals(head_time, signature, number), math.inf
        if refusals.record_refusal(number, head_time) | self._series.record_refusal(number, head_time):
            self._pruned_signatures.add(signature)
        return signature in self._pruned_signatures

    def record_headers(self, numbers: Iterable[int]) -> None:
        """A header that is served after its refusal shows that the error is transient."""
        for number in numbers:
            if number > 0:  # A pruned node keeps the genesis block.
                self._lowest_served_block = min(self._lowest_served_block, number)
            if (refusals := self._refusals.pop(number, None)) is not None:
                signature = refusals.signature
                self._pruned_signatures.discard(signature)
                self._refusals = {
                    block: item for block, item in self._refusals.items() if item.signature != signature
                }
