"""Recognizes pruned headers by the persistence of an error instead of its text. No I/O and no clock."""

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
    count: int = 0


class HeaderRefusals:
    """Belongs to one endpoint."""

    def __init__(self) -> None:
        self._refusals: dict[int, _Refusals] = {}
        """By block number, since that header was last served."""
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
            refusals = self._refusals[number] = _Refusals(head_time, signature)
        refusals.count += 1
        if refusals.count >= MIN_REFUSAL_COUNT and head_time - refusals.first_time >= MIN_REFUSAL_SECONDS:
            self._pruned_signatures.add(signature)
        return signature in self._pruned_signatures

    def record_headers(self, numbers: Iterable[int]) -> None:
        """A header that is served after its refusal shows that the error is transient."""
        for number in numbers:
            if (refusals := self._refusals.pop(number, None)) is not None:
                signature = refusals.signature
                self._pruned_signatures.discard(signature)
                self._refusals = {
                    block: item for block, item in self._refusals.items() if item.signature != signature
                }
