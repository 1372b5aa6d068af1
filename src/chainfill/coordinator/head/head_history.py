"""The heads that one endpoint has shown, and whether they can come from one node. No I/O and no clock."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.coordinator.head.parent_links import ParentLinks
from chainfill.metastore.chain_state import ChainState
from chainfill.rpc.headers import BlockHeader

MAX_SHOWN_HEADS = 256
GATEWAY_EVIDENCE_SECONDS = 60.0


@dataclass
class ShownHead:
    head: BlockHeader
    first_time: float
    last_time: float
    """Of the first and the last response with `head`."""
    arrival_time: float
    """When a node has last been seen to move to `head`."""
    is_replaced: bool = False
    """A request that started after `last_time` has shown another head."""
    served_time: float | None = None
    """When a response or a probe has last found it. None after a probe that has not."""
    conflict_time: float = math.inf
    """Since when it is known to be on another branch than the stored one."""
    abandoned_ancestor: bytes = b""
    """The hash of a removed block from which it descends."""
    is_unordered: bool = False
    """Only reports have shown it, which may be late, or from a backend that the leader does not reach."""
    recession_time: float = math.inf
    """When the endpoint first went back from `head` to one of its ancestors."""
    has_recurred: bool = False
    is_probed: bool = False
    """Probes have not found it. If it is still shown, they miss its backend."""


class _Recession(NamedTuple):
    """The endpoint went back to an ancestor: a node unwinds for a reorg, or a backend lags."""

    head: BlockHeader
    ancestor_block: int
    time: float


class HeadHistory:
    def __init__(self, state: ChainState, links: ParentLinks) -> None:
        self.entries: dict[bytes, ShownHead] = {}
        """By hash, the most recently shown one last."""
        self.gateway_time = -math.inf
        """Of the last evidence of several backends."""
        self._state = state
        self._links = links
        self._recurrence_time = -math.inf
        self._recession: _Recession | None = None

    def record_head(self, head: BlockHeader, start_time: float, now: float) -> None:
        """Requests overlap, so only responses through `start_time` are known to precede this one."""
        self._links.add_header(head)
        entry = self.entries.pop(head.hash, None) or ShownHead(head, now, now, now)
        previous = [other for other in self.entries.values() if not other.is_replaced]
        if entry.recession_time <= start_time or any(map(self._continues_receded_branch, [*previous, entry])):
            self.gateway_time, self._recession, entry.recession_time = now, None, math.inf
        is_recession = False
        for other in previous:
            other.is_replaced = other.last_time <= start_time
            if other.first_time <= start_time and self._is_ancestor(head, other.head):
                is_recession, other.recession_time = True, min(other.recession_time, now)
                self._recession = _Recession(other.head, head.number, now)
        if entry.is_replaced:
            if entry.has_recurred or not is_recession:
                # One recurrence is a reorg back to an earlier branch.
                if now - self._recurrence_time < GATEWAY_EVIDENCE_SECONDS:
                    self.gateway_time = now
                self._recurrence_time = now
            entry.has_recurred = True
            if not self.is_gateway(now):
                entry.arrival_time, entry.conflict_time = now, math.inf
        entry.last_time, entry.served_time, entry.is_replaced = now, now, False
        entry.is_unordered = False
        self._add_entry(entry)

    def record_reported_head(self, head: BlockHeader, now: float) -> None:
        """Record the response to another client. It replaces no head, since its time is unknown."""
        if entry := self.entries.get(head.hash):
            entry.served_time = now
        elif head.hash != self._state.get_block_hash(head.number):
            self._links.add_header(head)
            self._add_entry(ShownHead(head, now, now, now, served_time=now, is_unordered=True))

    def _add_entry(self, entry: ShownHead) -> None:
        self.entries[entry.head.hash] = entry
        if len(self.entries) > MAX_SHOWN_HEADS:
            del self.entries[next(iter(self.entries))]

    def is_gateway(self, time: float) -> bool:
        """Tell whether the endpoint may have had several backends at `time`."""
        return time - self.gateway_time < GATEWAY_EVIDENCE_SECONDS

    def has_receded(self, head: BlockHeader) -> bool:
        """Tell whether the endpoint's last head is another block than `head`, and no higher one."""
        last = next(reversed(self.entries.values()), None)
        return last is not None and last.head.hash != head.hash and last.head.number <= head.number

    def _continues_receded_branch(self, entry: ShownHead) -> bool:
        """A node that unwinds goes on with another branch, but the backends of a gateway with the same."""
        recession, head = self._recession, entry.head
        if recession is None or entry.first_time <= recession.time or head.number <= recession.ancestor_block:
            return False
        if entry.first_time > recession.time + GATEWAY_EVIDENCE_SECONDS:
            return False
        is_stored = self._state.get_block_hash(head.number) == head.hash
        return self._links.is_ancestor(recession.head, head) or (
            is_stored and self._may_be_on_stored_branch(recession.head)
        )

    def _is_ancestor(self, ancestor: BlockHeader, head: BlockHeader) -> bool:
        if ancestor.number >= head.number:
            return False
        is_stored = self._state.get_block_hash(ancestor.number) == ancestor.hash
        return (is_stored and self._may_be_on_stored_branch(head)) or self._links.is_ancestor(ancestor, head)

    def _may_be_on_stored_branch(self, head: BlockHeader) -> bool:
        """A head above the tip counts as a descendant of the stored blocks, unless its links deny it."""
        block = self._links.follow_links(head, self._state.blocks[-1].number)
        is_abandoned = head.hash in self._state.header_chain.abandoned_hashes
        return self._state.get_block_hash(head.number) == head.hash or (
            not is_abandoned and self._state.get_block_hash(block.number) in (None, block.hash)
        )
