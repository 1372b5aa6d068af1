"""Decides which endpoint to follow when their heads differ. No I/O and no clock.

An endpoint that has stopped advancing can neither confirm a branch nor force a rollback against one
that advances. Among those that advance, the higher head wins.
"""

from collections import deque
from dataclasses import dataclass, field

from chainfill.rpc.client import BlockHeader

ADVANCE_TOLERANCE_SECONDS = 2.0
"""Healthy endpoints show a block at slightly different times."""


@dataclass
class EndpointView:
    head: BlockHeader | None = None
    has_been_polled: bool = False
    advance_time: float = float("-inf")
    conflict_time: float | None = None
    """Since when the endpoint has shown another hash at a stored height in every poll."""
    seen_hashes: deque[bytes] = field(default_factory=lambda: deque(maxlen=64))

    def observe(self, head: BlockHeader | None, is_outdated: bool, now: float) -> None:
        """An endpoint that only catches up with outdated blocks does not advance, however fast it is."""
        self.has_been_polled = True
        if head is None:
            return
        # A load balancer that alternates between two stuck backends does not advance.
        if head.hash not in self.seen_hashes:
            self.seen_hashes.append(head.hash)
            if self.head is not None and not is_outdated:
                self.advance_time = now
        self.head = head

    def is_stale_relative_to(self, other: "EndpointView") -> bool:
        if self.head is None or other.head is None or other.head.hash == self.head.hash:
            return False
        if other.advance_time > self.advance_time + ADVANCE_TOLERANCE_SECONDS:
            return True
        if self.advance_time > other.advance_time + ADVANCE_TOLERANCE_SECONDS:
            return False
        return (other.head.number, other.advance_time) > (self.head.number, self.advance_time)
