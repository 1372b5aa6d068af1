"""Decides which proven blocks are also read with `eth_getLogs`. No I/O and no clock.

Only that method shows logs outside the root, and the numbering in which the backfill saves a block. Any chain
that is not known may have such logs, so all of its blocks are read. On the others a sample is.
"""

MIN_COMPARISON_COUNT = 8
STEPS_PER_SAMPLE = 64


class QuerySampling:
    def __init__(self, is_known_chain: bool) -> None:
        self.is_known_chain = is_known_chain
        self.has_other_numbering = False
        self._comparison_count = self._step_count = 0

    @property
    def has_same_numbering(self) -> bool:
        return self._comparison_count >= MIN_COMPARISON_COUNT and not self.has_other_numbering

    def take_sample(self) -> bool:
        """Count a step, and return whether it is queried."""
        self._step_count += 1
        is_early = self._step_count <= STEPS_PER_SAMPLE and not self.has_same_numbering
        return not self.is_known_chain or is_early or self._step_count % STEPS_PER_SAMPLE == 0

    def record_comparison(self, is_numbered_alike: bool) -> None:
        self._comparison_count += 1
        self.has_other_numbering |= not is_numbered_alike
