"""Decides which endpoint to follow when their heads differ. No I/O and no clock.

An endpoint that has stopped advancing can neither confirm a branch nor force a rollback against one
that advances. Among those that advance, the higher head wins.
"""

from collections import deque
from dataclasses import dataclass, field

from chainfill.rpc.client import BlockHeader

ADVANCE_TOLERANCE_SECONDS = 2.0
"""Healthy endpoints show a block at slightly different times."""
STOPPED_SECONDS = 30.0
"""An endpoint that shows no new block while another advances for this long has stopped."""
AGREEMENT_SECONDS = 15.0
"""Longer than any poll interval of a healthy endpoint."""


@dataclass
class EndpointView:
    label: str
    head: BlockHeader | None = None
    first_head_time: float = float("inf")
    last_head_time: float = float("-inf")
    has_been_polled: bool = False
    advance_time: float = float("-inf")
    conflict_time: float | None = None
    """Since when the endpoint has shown another hash at a stored height in every poll."""
    agreement_time: float = float("-inf")
    """When it last showed a stored hash at or above the finalized block."""
    rejection_reason: str | None = None
    """Why its history is not followed. It may be that of another network."""
    rival_head: BlockHeader | None = None
    """The head because of which its last poll has confirmed nothing."""
    dispute_reason: str | None = None
    """Names the head on another branch because of which its last poll has confirmed nothing."""
    is_suspended: bool = False
    """It has failed to serve its blocks, so its higher head does not keep the others from serving theirs."""
    new_head_times: deque[float] = field(default_factory=lambda: deque([float("-inf")] * 2, maxlen=2))
    """When it showed its last two new heads, outdated or not."""
    seen_hashes: deque[bytes] = field(default_factory=lambda: deque(maxlen=64))

    def observe(self, head: BlockHeader | None, is_outdated: bool, now: float) -> None:
        """An endpoint that only catches up with outdated blocks does not advance, however fast it is."""
        self.has_been_polled = True
        if head is None:
            return
        self.first_head_time, self.last_head_time = min(self.first_head_time, now), now
        # A load balancer that alternates between two stuck backends does not advance.
        if head.hash in self.seen_hashes:
            self.seen_hashes.remove(head.hash)
        else:
            self.new_head_times.append(now)
            if self.head is not None and not is_outdated:
                self.advance_time = now
        self.seen_hashes.append(head.hash)
        self.head = head

    @property
    def has_advanced(self) -> bool:
        return self.advance_time > float("-inf")

    @property
    def has_agreed(self) -> bool:
        return self.agreement_time > float("-inf")

    def has_stored_blocks(self, now: float) -> bool:
        return self.conflict_time is None and now - self.agreement_time <= AGREEMENT_SECONDS

    def has_later_block(self, other: "EndpointView", first_tip: int) -> bool:
        """Whether it has advanced, or has begun to answer after `other` with a head above `first_tip`."""
        is_late = self.first_head_time > other.first_head_time + ADVANCE_TOLERANCE_SECONDS
        return self.has_advanced or (is_late and self.head is not None and self.head.number > first_tip)

    def can_replace(self, other: "EndpointView") -> bool:
        """Whether this endpoint is on the stored branch, and has shown a block while `other` showed two."""
        is_moving = self.new_head_times[-1] >= other.new_head_times[0] - ADVANCE_TOLERANCE_SECONDS
        return is_moving and self.head is not None and self.conflict_time is None

    def has_stopped(self, other: "EndpointView") -> bool:
        return other.advance_time > max(self.advance_time, self.first_head_time) + STOPPED_SECONDS

    def contradicts(self, forked: "EndpointView", now: float) -> bool:
        """Whether this endpoint is healthy and has stored blocks that `forked` has replaced."""
        assert forked.conflict_time is not None
        if not self.has_stored_blocks(now):
            return False
        return now - forked.conflict_time < STOPPED_SECONDS or not self.has_stopped(forked)

    def is_stale_relative_to(self, other: "EndpointView") -> bool:
        if other.rejection_reason is not None:
            return False
        if self.head is None or other.head is None or other.head.hash == self.head.hash:
            return False
        if other.advance_time > self.advance_time + ADVANCE_TOLERANCE_SECONDS:
            return True
        if other.is_suspended or self.advance_time > other.advance_time + ADVANCE_TOLERANCE_SECONDS:
            return False
        return (other.head.number, other.advance_time) > (self.head.number, self.advance_time)
