"""Decides which block is finalized, and through which block workers fetch ranges. No I/O and no clock.

Rules:

- A configured `finality_depth` decides alone.
- Once the `finalized` tag has worked, the log says so, and a depth never replaces it.
- With neither, nothing is finalized. Only a store that an earlier release has finalized by the default depth
  goes on with it, while every endpoint keeps rejecting the tag as an invalid parameter. A failed call, null
  and "block not found" are no evidence: a node that knows the tag sends those too.
- Where finality is unknown or stuck, workers still fetch all but the newest blocks, which stay unfinalized.
"""

from typing import NamedTuple

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import MAX_UNFINALIZED_BLOCKS
from chainfill.metastore.manifest import FinalityMode
from chainfill.metastore.preconditions.branch import may_use_default_depth
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH
from chainfill.rpc.headers import BlockHeader

MIN_FAILED_CHECKS = 4
"""One backend behind a URL may lack the tag, and finality can't be taken back."""


class FinalityCheck(NamedTuple):
    header: BlockHeader | None
    """Of the `finalized` tag. None if the tag failed, or if `finality_depth` replaces it."""
    is_unsupported: bool = False


class FinalizedBlock(NamedTuple):
    number: int
    hash: bytes | None
    """None if the block follows from a depth."""
    mode: FinalityMode


class Finality(NamedTuple):
    finalized: FinalizedBlock | None
    backfill_end_block: int


class FinalityResolver:
    def __init__(self, state: ChainState, endpoint_count: int) -> None:
        self._state = state
        self._rejection_counts = [0] * endpoint_count
        self._tags: dict[int, BlockHeader] = {}
        """By endpoint, its last finalized block."""
        self._failure_count = 0
        self._header_above_head: BlockHeader | None = None

    def is_undecided(self, endpoint_index: int) -> bool:
        """Whether a few more checks of this endpoint may start finality by depth."""
        count = self._rejection_counts[endpoint_index]
        return may_use_default_depth(self._state) and 0 < count < MIN_FAILED_CHECKS

    def record_check(self, endpoint_index: int, check: FinalityCheck) -> None:
        counts = self._rejection_counts
        counts[endpoint_index] = counts[endpoint_index] + 1 if check.is_unsupported else 0
        if check.header is not None:
            self._tags[endpoint_index] = check.header

    def list_new_tags(self, head_block: int) -> list[BlockHeader]:
        """Return the blocks through `head_block` that only an endpoint has finalized, the highest first."""
        tags = (
            tag
            for tag in self._tags.values()
            if (self._state.finalized_block or 0) < tag.number <= head_block
        )
        return sorted(tags, key=lambda tag: tag.number, reverse=True)

    def resolve_finality(self, check: FinalityCheck, head_block: int) -> Finality | None:
        """Return None while the first checks fail, since the next one may place the backfill's end better."""
        finalized = self._find_finalized_block(check, head_block)
        self._failure_count += finalized is None
        number = max(finalized.number if finalized else -1, self._state.finalized_block or -1)
        if number < 0 and self._failure_count < MIN_FAILED_CHECKS:
            return None
        if number < 0 or (head_block - number > MAX_UNFINALIZED_BLOCKS and self._get_depth() is None):
            number = max(0, head_block - DEFAULT_FINALITY_DEPTH)
        # No source needs the blocks below its start, and a node may not have them.
        start_block = min(source.start_block for item in self._state.definitions for source in item.sources)
        return Finality(finalized, max(number, min(start_block, head_block - DEFAULT_FINALITY_DEPTH)))

    def _find_finalized_block(self, check: FinalityCheck, head_block: int) -> FinalizedBlock | None:
        if (depth := self._get_depth()) is not None:
            return FinalizedBlock(max(0, head_block - depth), None, FinalityMode.CONFIGURED_DEPTH)
        if (header := check.header) is not None:
            if header.number > head_block:
                # The head is the older of the two, and may be on an abandoned branch.
                earlier = self._header_above_head or header
                self._header_above_head = earlier if earlier.number > head_block else header
                header = earlier
            is_reached = header.number <= head_block
            return FinalizedBlock(header.number, header.hash, FinalityMode.TAG) if is_reached else None
        if not may_use_default_depth(self._state) or min(self._rejection_counts) < MIN_FAILED_CHECKS:
            return None
        return FinalizedBlock(max(0, head_block - DEFAULT_FINALITY_DEPTH), None, FinalityMode.DEFAULT_DEPTH)

    def _get_depth(self) -> int | None:
        return self._state.definitions[-1].finality_depth
