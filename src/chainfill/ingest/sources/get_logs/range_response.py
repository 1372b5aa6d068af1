"""The response to one range query, and which of its logs are certainly consecutive. No I/O and no clock."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.failures import Failure
from chainfill.rpc.validation import (
    MAX_UNREQUESTED_LOG_COUNT,
    MIN_HIDDEN_CAP,
    has_outlying_tail,
    is_possibly_truncated,
    is_suspicious_count,
    may_equal_cap,
)

MIN_PADDED_BLOCKS = 4


class RangeQuery(NamedTuple):
    first_block: int
    last_block: int
    is_padded: bool = False
    """Its first block lies below the log that it has to repeat."""

    @property
    def block_count(self) -> int:
        return self.last_block - self.first_block + 1

    def get_suggested_end(self, failure: Failure) -> int | None:
        """Return the last block of the narrower range that `failure` suggests."""
        hint = failure.suggested_range
        return hint[1] if hint and hint[0] == self.first_block <= hint[1] < self.last_block else None


class RangeResponse(NamedTuple):
    query: RangeQuery
    blocks: NDArray[np.int64]
    """The sorted block numbers of the requested logs, each log once."""
    raw_log_count: int
    is_sequential: bool
    has_unrequested_logs: bool
    """This response or an earlier one of the endpoint had logs that were not requested."""
    is_corroborated: bool = False
    """A larger response has the same logs in these blocks, and one cap can't have cut both."""

    def list_runs(self, first_block_log_count: int) -> list[range]:
        """Return three runs of rows. An endpoint may have added the first and the last to a cut response.

        `first_block_log_count` logs are known in the query's first block. A response with fewer was cut.
        """
        query, blocks = self.query, self.blocks
        start, stop = blocks.searchsorted((query.first_block + 1, query.last_block)).tolist()
        # An endpoint's first added logs may all match the filter, and be all that it sends for a range.
        has_only_ends = 0 < start == stop < len(blocks) and query.block_count > 2
        has_added_logs = self.has_unrequested_logs or has_only_ends
        if len(blocks) - stop > MAX_UNREQUESTED_LOG_COUNT or (self.is_sequential and not has_added_logs):
            stop = len(blocks)
        if not (
            query.is_padded
            or start < first_block_log_count
            or (has_added_logs and start <= MAX_UNREQUESTED_LOG_COUNT)
            or self._may_lack_logs_after(start)
        ):
            start = 0
        return [range(start), range(start, max(start, stop)), range(max(start, stop), len(blocks))]

    def may_be_truncated(self, limits: EndpointLimits) -> bool:
        blocks = self.blocks
        # A new cap shows when the next request resumes at the cut, unless one block has more logs than that.
        is_single_block = len(blocks) >= MIN_HIDDEN_CAP and blocks[0] == blocks[-1]
        is_suspect = any(is_possibly_truncated(count, limits) for count in (len(blocks), self.raw_log_count))
        return len(blocks) > 0 and (is_single_block or is_suspect or self.is_arbitrary_subset(limits))

    def is_arbitrary_subset(self, limits: EndpointLimits) -> bool:
        """Whether a hidden cap may have dropped logs from any block of the response."""
        log_count = len(self.blocks)
        if self.is_sequential:
            # An endpoint may apply its cap in another order, such as by address, and sort afterwards.
            return not self.is_corroborated and any(
                may_equal_cap(count, limits) for count in (log_count, self.raw_log_count) if log_count
            )
        if (
            limits.truncation_count is not None
            and log_count >= limits.truncation_count - MAX_UNREQUESTED_LOG_COUNT > 0
        ):
            return True
        margin = max(0.02, MAX_UNREQUESTED_LOG_COUNT / max(limits.max_log_count, 1))
        return (
            is_possibly_truncated(log_count, limits, margin)
            or is_suspicious_count(self.raw_log_count, limits)
            or has_outlying_tail(self.blocks)
        )

    def _may_lack_logs_after(self, first_count: int) -> bool:
        """Whether the endpoint may have cut the start, and added the first block's `first_count` logs."""
        # Without a block between the first and the last, a cut shows in the count of one of the two.
        if not first_count or self.query.block_count <= 2:
            return False
        return self.query.block_count >= MIN_PADDED_BLOCKS or len(self.blocks) - first_count >= MIN_HIDDEN_CAP
