"""Translates the source masks of a partition's rows to the bit order of a definition."""

from collections.abc import Sequence

import numpy as np

from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch


class SourceMap:
    def __init__(self, fingerprints: Sequence[str], definition: ChainDefinition) -> None:
        self._pairs = [
            (fingerprints.index(part.fingerprint), index)
            for index, source in enumerate(definition.sources)
            for part in definition.list_parts(source)
            if part.fingerprint in fingerprints
        ]
        self._keeps_bits = all(bit == index for bit, index in self._pairs)
        self.source_mask = sum({1 << index for _, index in self._pairs})
        """The sources of the definition that the partition covers."""
        self.stored_mask = sum({1 << bit for bit, _ in self._pairs})

    def get_stored_mask(self, source_mask: int) -> int:
        if source_mask & self.source_mask == self.source_mask:
            return self.stored_mask
        return sum({1 << bit for bit, index in self._pairs if source_mask >> index & 1})

    def translate(self, logs: LogBatch) -> LogBatch:
        """Change `logs` in place, and return it."""
        masks = logs.source_mask
        if self._keeps_bits:
            masks &= self.stored_mask
        else:
            masks[:] = np.bitwise_or.reduce([(masks >> bit & 1) << index for bit, index in self._pairs])
        return logs
