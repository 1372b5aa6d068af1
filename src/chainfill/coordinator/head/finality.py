"""Chooses between the `finalized` tag and a depth. No I/O and no clock."""

from typing import NamedTuple

from chainfill.rpc.client import BlockHeader

DEFAULT_FINALITY_DEPTH = 256
FINALITY_TAG_GRACE_SECONDS = 600.0
"""A tag that has worked may fail for this long before the depth, which may be too shallow, replaces it."""
MIN_FINALITY_TAG_FAILURES = 4
"""A transient error looks like an unsupported tag, and finality can't be taken back."""


class FinalityCheck(NamedTuple):
    header: BlockHeader | None
    """Of the `finalized` tag. None if the tag failed, or if `finality_depth` replaces it."""


class FinalizedBlock(NamedTuple):
    number: int
    hash: bytes | None
    """None if the block follows from a depth."""


class FinalityResolver:
    def __init__(self) -> None:
        self._tag_time = float("-inf")
        self._failure_count = 0

    def resolve_block(
        self, check: FinalityCheck, head_block: int, depth: int | None, now: float
    ) -> FinalizedBlock | None:
        if depth is None:
            if check.header is not None:
                self._tag_time, self._failure_count = now, 0
                return FinalizedBlock(check.header.number, check.header.hash)
            self._failure_count += 1
            if (
                self._failure_count < MIN_FINALITY_TAG_FAILURES
                or now - self._tag_time < FINALITY_TAG_GRACE_SECONDS
            ):
                return None
            depth = DEFAULT_FINALITY_DEPTH
        return FinalizedBlock(max(0, head_block - depth), None)
