"""Decides which block is finalized, and through which block workers fetch ranges. No I/O and no clock.

Rules:

- A configured `finality_depth` decides alone.
- Otherwise only the `finalized` tag does. With neither, nothing is finalized, since no default depth is safe.
- Where finality is unknown or stuck, workers still fetch all but the newest blocks, which stay unfinalized.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import MAX_UNFINALIZED_BLOCKS
from chainfill.metastore.manifest import FinalityMode
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH
from chainfill.rpc.headers import BlockHeader

MIN_FAILED_CHECKS = 4
"""One backend behind a URL may lack the tag."""
MAX_TAG_COUNT = 4


class FinalizedBlock(NamedTuple):
    number: int
    hash: bytes | None
    """None if the block follows from a depth."""
    mode: FinalityMode


class Finality(NamedTuple):
    finalized: FinalizedBlock | None
    backfill_end_block: int
    time: float
    """When the check ended."""


class FinalityResolver:
    def __init__(self, state: ChainState, endpoint_count: int) -> None:
        self.is_due = False
        """A check has ended since finality was last committed."""
        self.is_requested = False
        """The last check is too old to tell which blocks go to the workers."""
        self._state = state
        self._tags: list[list[tuple[BlockHeader, float]]] = [[] for _ in range(endpoint_count)]
        """By endpoint, with their times. The newest may be above the head until a later poll."""
        self._failure_count = 0

    def request_check(self, forgets_tags: bool = False) -> None:
        self.is_requested = True
        if forgets_tags:
            self._tags = [[] for _ in self._tags]

    def record_check(self, endpoint_index: int, header: BlockHeader | None, now: float) -> None:
        """`header` is None if the `finalized` tag has failed, or if `finality_depth` replaces it."""
        tags = self._tags[endpoint_index]
        self.is_due, self.is_requested = True, False
        self._failure_count += header is None
        if header is not None and (not tags or tags[-1][0] != header):
            kept = [tag for tag in tags if (self._state.finalized_block or 0) < tag[0].number < header.number]
            tags[:] = [*kept[:MAX_TAG_COUNT], (header, now)]

    def resolve_finality(self, endpoint_indexes: Iterable[int], head_block: int) -> Finality | None:
        """Return None while the first checks fail, since the next one may place the backfill's end better."""
        get_hash = self._state.header_chain.get_hash
        tags = (
            (header, time)
            for index in endpoint_indexes
            for header, time in self._tags[index]
            if header.number <= head_block and get_hash(header.number) in (None, header.hash)
        )
        header, time = max(tags, key=lambda tag: tag[0].number, default=(None, -math.inf))
        finalized = self._find_finalized_block(header, head_block)
        number = max(finalized.number if finalized else -1, self._state.finalized_block or -1)
        if number < 0 and self._failure_count < MIN_FAILED_CHECKS:
            return None
        if number < 0 or (head_block - number > MAX_UNFINALIZED_BLOCKS and self._get_depth() is None):
            number = max(0, head_block - DEFAULT_FINALITY_DEPTH)
        # No source needs the blocks below its start, and a node may not have them.
        start_block = min(source.start_block for item in self._state.definitions for source in item.sources)
        return Finality(finalized, max(number, min(start_block, head_block - DEFAULT_FINALITY_DEPTH)), time)

    def _find_finalized_block(self, header: BlockHeader | None, head_block: int) -> FinalizedBlock | None:
        if (depth := self._get_depth()) is not None:
            return FinalizedBlock(max(0, head_block - depth), None, FinalityMode.CONFIGURED_DEPTH)
        if header is not None:
            return FinalizedBlock(header.number, header.hash, FinalityMode.TAG)
        return None

    def _get_depth(self) -> int | None:
        return self._state.definitions[-1].finality_depth
