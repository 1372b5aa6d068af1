"""Checks the responses whose log count may equal a hidden cap. No I/O and no clock.

Such a *suspect* response may lack logs of any block. Its query is repeated without the last block that had
logs. A cap would fill that response up to the same count, whereas a complete one has fewer logs.
If that count is round too, it may be another backend's cap, so the query is narrowed a second time.

A response with the stated cap's count is no suspect if a refusal has just suggested its range: the endpoint
has then counted that no more logs exist. Some endpoints only estimate that range, and another backend may cut
the response. So this holds only after several suggested ranges were served, and until one is refused.

See journal/bug-cap-that-drops-inner-logs.md.
"""

import math
from dataclasses import dataclass

from chainfill.ingest.sources.get_logs.range_response import MIN_PADDED_BLOCKS, RangeQuery, RangeResponse
from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.validation import is_near_count

MIN_SERVED_HINT_COUNT = 4
CONSTANT_RATE_TOLERANCE = 0.05


@dataclass
class HintHistory:
    """Of all filters of one task, since each of many may draw only a few refusals."""

    served_count: int = 0
    has_refusal: bool = False


class CapCheck:
    def __init__(self, hints: HintHistory) -> None:
        self._hints = hints
        self._suspect: RangeResponse | None = None
        """The last suspect response."""
        self._has_larger_suspect = False
        """`_suspect` agrees with the previous one, so two caps would be needed to cut both."""
        self._query: RangeQuery | None = None
        """The narrower query, until a forward response is usable or a block is read whole."""
        self.is_due = False
        """The narrower query has not been sent."""
        self._avoided_block_count = 0
        """At a constant log rate, every range of this width has the same suspect count."""
        self._constant_rate = 0.0
        self._hint: tuple[RangeQuery, int] | None = None
        """The range that the last refusal has suggested, and the cap that it has stated."""

    def is_corroborated(self, response: RangeResponse, known_count: int, limits: EndpointLimits) -> bool:
        """`known_count` counts the logs that all responses, including `response`, have in its blocks."""
        if len(response.blocks) != known_count:
            return False
        has_round_count = any(map(is_round_count, (known_count, response.raw_log_count)))
        return (self._fills_hint(response) and limits.truncation_count is None) or (
            self._agrees_with_suspect(response) and (self._has_larger_suspect or not has_round_count)
        )

    def _fills_hint(self, response: RangeResponse) -> bool:
        if self._hint is None or self._hints.has_refusal or self._hints.served_count < MIN_SERVED_HINT_COUNT:
            return False
        return self._is_within_hint(response.query) and (
            len(response.blocks) == response.raw_log_count == self._hint[1]
        )

    def _is_within_hint(self, query: RangeQuery) -> bool:
        if self._hint is None:
            return False
        hinted, _ = self._hint
        return hinted.first_block <= query.first_block and query.last_block <= hinted.last_block

    def _agrees_with_suspect(self, response: RangeResponse) -> bool:
        if (suspect := self._suspect) is None:
            return False
        query = response.query
        start, stop = suspect.blocks.searchsorted((query.first_block, query.last_block + 1)).tolist()
        return (
            suspect.query.first_block <= query.first_block <= query.last_block <= suspect.query.last_block
            and stop - start == len(response.blocks)
            and is_near_count(len(response.blocks), len(suspect.blocks))
            and response.raw_log_count < suspect.raw_log_count
        )

    def record_suspect(self, response: RangeResponse, forward_block: int) -> bool:
        """Return whether a narrower query is due. It must reach `forward_block`."""
        is_second_suspect = self._agrees_with_suspect(response) and not self._has_larger_suspect
        query, previous, self._suspect = response.query, self._suspect, response
        self._has_larger_suspect = is_second_suspect
        has_same_count = previous is not None and len(previous.blocks) == len(response.blocks)
        if self._query is not None and (query == self._query or has_same_count) and not is_second_suspect:
            return False
        if previous is not None and has_same_count and previous.query.block_count == query.block_count:
            self._avoided_block_count = query.block_count
            self._constant_rate = len(response.blocks) / query.block_count
        last_block = response.blocks.item(-1) - 1
        if last_block < max(forward_block, response.blocks.item(0)):
            return False
        first_block = query.first_block
        if not query.is_padded and (margin_count := int(response.blocks.searchsorted(forward_block))):
            # The last log of the margin below a task suffices to join the proof.
            first_block = max(first_block, response.blocks.item(margin_count - 1) - 1)
        self._query, self.is_due = RangeQuery(first_block, last_block, query.is_padded), True
        return True

    def take_query(self) -> RangeQuery | None:
        is_due, self.is_due = self.is_due, False
        return self._query if is_due else None

    def record_failure(self, query: RangeQuery, failure: Failure) -> None:
        if failure.outcome is Outcome.RATE_LIMITED:
            self.is_due |= query == self._query
        elif failure.outcome is Outcome.TOO_MANY_RESULTS:
            self._hints.has_refusal |= self._is_within_hint(query)
            self._hints.served_count += self._hint is not None
            self._hint = None
            if (last_block := query.get_suggested_end(failure)) is not None and failure.stated_limit:
                self._hint = RangeQuery(query.first_block, last_block), failure.stated_limit

    def record_usable_response(self) -> None:
        if not self.is_due:
            self._query = None

    def record_log_rate(self, log_rate: float) -> None:
        """Two equal counts may be chance, which must not narrow all later ranges."""
        if not math.isclose(log_rate, self._constant_rate, rel_tol=CONSTANT_RATE_TOLERANCE):
            self._avoided_block_count = 0

    def adjust_block_count(self, block_count: int) -> int:
        """Return the width for a forward query of at most `block_count` blocks."""
        return block_count - (block_count == self._avoided_block_count > MIN_PADDED_BLOCKS)
