"""Decides when the blocks that only the ends of responses have confirmed are complete. No I/O and no clock.

An endpoint may end every range at a fixed block, such as a shard boundary, and then all confirmations that
start below it are cut alike. Only a later log in the same response shows that it was not cut. So:

- Such blocks within one query's width below a log are complete once an *anchor query* has returned that log.
  It starts at or below them. A cut response lacks the log, and so does the `[]` of a backend that lags.
- They therefore wait until the proof has reached the next log, or has passed that width without one.
- At the end of a task, *look-ahead queries* search for that log. They start above the task, or at the head
  in the last quarter of the blocks, and their empty responses count only beside a passed upper check.

See journal/anchored-gaps.md.
"""

from collections.abc import Iterator
from itertools import groupby

from chainfill.ingest.sources.get_logs.log_buffer import LogBuffer
from chainfill.ingest.sources.get_logs.query_bounds import QueryBounds
from chainfill.ingest.sources.get_logs.range_proof import EmptyInterval, RangeProof
from chainfill.ingest.sources.get_logs.range_response import MIN_PADDED_BLOCKS, RangeQuery, RangeResponse
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.endpoints.permits import EndpointLimits


class GapAnchors:
    def __init__(self, bounds: QueryBounds, sizer: RangeSizer, buffer: LogBuffer, proof: RangeProof) -> None:
        self._bounds = bounds
        self._sizer = sizer
        self._buffer = buffer
        self._proof = proof
        self._empty_count = 0
        """The look-ahead queries that have shown no log."""

    def plan_anchor_queries(self, limits: EndpointLimits, block_limit: int) -> list[RangeQuery]:
        queries = []
        for log_block, claims in self._iterate_gaps():
            if log_block is None or (log_block > self._proof.next_block and not self._is_at_task_end):
                break
            width = min(_get_width(claims), block_limit, limits.max_range or MAX_BLOCK)
            # An endpoint may add the logs of a range's last block to a cut response.
            is_padded = limits.has_sent_unrequested_logs or log_block < limits.lowest_head
            last_block = log_block + (is_padded and width >= MIN_PADDED_BLOCKS)
            first_block = max(claims[0].start // 2, last_block - width + 1)
            queries.append(self._bounds.clip_query(first_block, last_block, log_block, limits))
        return queries

    def plan_look_ahead(self, limits: EndpointLimits, block_limit: int) -> RangeQuery | None:
        """Call if no anchor query is due."""
        if not (self._is_at_task_end and (claims := self._proof.unanchored_claims)):
            return None
        task_end, width = self._bounds.task.get_last_block(), _get_width(claims)
        width = min(width, block_limit, limits.max_range or MAX_BLOCK)
        block_count = min(width, task_end + 1 - claims[0].start // 2)
        # Without a range cap, a query of the full width may reach far into dense blocks.
        margin = min(width - 1, limits.max_range or max(block_count, self._sizer.get_margin()))
        last_block = min(self._bounds.extend_task_end(limits, margin), limits.max_block or MAX_BLOCK)
        first_block = min(task_end + 1, last_block - block_count // 4)
        return self._bounds.clip_query(first_block, last_block, min(task_end + 1, last_block), limits)

    def record_anchor_response(self, response: RangeResponse) -> None:
        """Call after the proof has seen it."""
        anchor_block = self._buffer.find_first_block(response.query.first_block)
        self._proof.unanchored_claims = [
            claim
            for log_block, claims in self._iterate_gaps()
            if log_block != anchor_block or anchor_block not in response.blocks
            for claim in claims
        ]

    def record_empty_look_ahead(self, required_count: int) -> None:
        self._empty_count += 1
        if self._empty_count >= required_count:
            self._empty_count = 0
            self._proof.unanchored_claims = [
                claim for log_block, claims in self._iterate_gaps() if log_block for claim in claims
            ]

    def release_distant_blocks(self) -> None:
        """No query can hold them and the next log."""
        next_block, task_end = self._proof.next_block, self._bounds.task.get_last_block()
        kept: list[EmptyInterval] = []
        for log_block, claims in self._iterate_gaps():
            is_known = log_block is not None and (log_block <= next_block or self._is_at_task_end)
            upper_block = log_block if log_block and is_known else min(next_block, task_end + 1)
            oversized = (number + 1 for number in self._bounds.oversized_blocks if number <= upper_block)
            lowest_block = max([upper_block - _get_width(claims) + 1, *oversized])
            kept += (claim for claim in claims if claim.end // 2 > lowest_block)
        self._proof.unanchored_claims = kept

    @property
    def _is_at_task_end(self) -> bool:
        return self._proof.next_block > self._bounds.task.get_last_block()

    def _iterate_gaps(self) -> Iterator[tuple[int | None, list[EmptyInterval]]]:
        """Yield the unanchored claims by the block of the next known log."""
        claims = self._proof.unanchored_claims
        for log_block, group in groupby(claims, lambda claim: self._buffer.find_first_block(claim.end // 2)):
            yield log_block, list(group)


def _get_width(claims: list[EmptyInterval]) -> int:
    return max(claim.response.query.block_count for claim in claims)
