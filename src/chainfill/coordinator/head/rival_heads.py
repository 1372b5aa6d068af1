"""Tells whether a poll may come from a stopped backend behind a URL with several. No I/O and no clock.

Such a poll agrees with the stored blocks as long as the follower has not stored those of the other backends.
A *rival* is a head that polls have lately shown, and that is not known to be on the branch of this poll. It

- is at least as high as this poll's head, or
- is on another branch, and has made the follower abandon this one, or
- is on another branch and not far lower, and is newer or contests the tip.

A poll with a rival stores and confirms nothing, until its branch has grown or the rival has disappeared.
A backend that lags grows too, also along abandoned blocks. So after growth the poll stores its blocks, but
confirms them only if each rival descends from its head, or is evidently that of a stopped backend.
"""

import contextlib
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.coordinator.head.block_search import relink_headers
from chainfill.coordinator.head.commands import Observation, ProbeBlock, Steps
from chainfill.coordinator.head.parent_links import ParentLinks
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.metastore.preconditions.branch import is_deep_reorg
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

CONTEST_SECONDS = 10.0
"""How long a head on another branch contests the tip after a poll has shown it."""
PROBE_INTERVAL_SECONDS = 1.5
MIN_LAG_BLOCKS = 32
LAG_SECONDS = 60.0
"""How long a backend counts as far behind after a poll has shown that."""
MAX_POLLED_HEADS = 256


@dataclass
class _PolledHead:
    head: BlockHeader
    endpoint_index: int
    first_time: float
    last_time: float = -math.inf
    is_recurring: bool = False
    """A poll has shown it again after another head, as only several backends make it do."""
    lag_time: float = -math.inf
    """When a poll has last shown it far below another recent head."""
    served_time: float | None = None
    """When a poll or a probe has last found it. None after a probe that has not."""
    continues_abandoned_branch: bool = False


class Rival(NamedTuple):
    head: BlockHeader
    allows_append: bool
    """The poll may store its blocks, but not confirm them."""


class RivalHeads:
    def __init__(self, state: ChainState) -> None:
        self._state = state
        self._entries: dict[tuple[int, bytes], _PolledHead] = {}
        """By endpoint index and hash, the most recently polled one last."""
        self._time = -math.inf
        """Of the last poll."""
        self._last_hashes: dict[int, bytes] = {}
        """By endpoint index, of its last head."""
        self._links = ParentLinks()

    def record_heads(self, index: int, heads: Iterable[BlockHeader], now: float) -> None:
        """`index` is that of the endpoint."""
        for head in heads:
            entry = self._entries.pop((index, head.hash), None) or _PolledHead(head, index, now)
            entry.is_recurring |= entry.last_time > -math.inf and self._last_hashes[index] != head.hash
            self._last_hashes[index] = head.hash
            self._links.add_header(head)
            self._entries[index, head.hash], entry.last_time, entry.served_time = entry, now, now
            if len(self._entries) > MAX_POLLED_HEADS:
                del self._entries[next(iter(self._entries))]
        recent = self._list_recent(index, now)
        highest_block, self._time = max((entry.head.number for entry in recent), default=0), now
        for entry in recent:
            if entry.last_time == now and is_far_below(entry.head, highest_block):
                entry.lag_time = now

    def record_abandoned_ancestor(self, endpoint_index: int, head: BlockHeader) -> None:
        """Record that the polled `head` descends from a block that a rollback has removed."""
        self._entries[endpoint_index, head.hash].continues_abandoned_branch = True

    def _list_recent(
        self, endpoint_index: int, now: float, seconds: float = CONTEST_SECONDS
    ) -> list[_PolledHead]:
        return [
            entry
            for entry in self._entries.values()
            if entry.endpoint_index == endpoint_index and now - entry.last_time < seconds
        ]

    def is_outdated(self, endpoint_index: int, head: BlockHeader) -> bool:
        """Tell whether the endpoint showed `head` before the tip, or a catch-up aims at a higher head."""
        own, tip = self._entries[endpoint_index, head.hash], self._state.blocks[-1]
        return any(
            (entry.head.hash == tip.hash and own.first_time < entry.first_time)
            or tip.number < head.number < entry.head.number
            for entry in self._list_recent(endpoint_index, own.last_time)
        )

    def get_stopped_block(self, max_block: int) -> int:
        """Return the highest head through `max_block` of a backend that is far behind, or -1."""
        heads = (entry.head for entry in self._entries.values() if entry.lag_time > self._time - LAG_SECONDS)
        return max((head.number for head in heads if head.number <= max_block), default=-1)

    def relink_headers(
        self, observation: Observation, numbers: range, headers: list[BlockHeader | None]
    ) -> Steps[list[BlockHeader | None]]:
        """Return `headers`, without those of a backend that keeps showing another head than this poll."""
        head, now = observation.head, observation.monotonic_time
        assert head is not None
        stopped_blocks = [
            entry.head.number
            for entry in self._list_recent(observation.endpoint_index, now)
            if entry.is_recurring
            and entry.head.hash not in (head.hash, self._state.get_block_hash(entry.head.number))
        ]
        if not numbers or max(stopped_blocks, default=-1) < numbers[0]:
            return headers
        return (yield from relink_headers(headers, numbers, head, max(stopped_blocks)))

    def find_rival(
        self,
        observation: Observation,
        new_headers: Sequence[BlockHeader],
        get_contest: Callable[[BlockHeader], bool | None],
    ) -> Steps[Rival | None]:
        """`get_contest` tells whether a head contests the tip, or returns None if that is undecided."""
        assert observation.head is not None
        own = self._entries[observation.endpoint_index, observation.head.hash]
        rivals, blocking_rivals = self._list_rivals(own, new_headers, get_contest)
        for rival in reversed(blocking_rivals):
            if (yield from _is_served(rival, own)):
                return Rival(rival.head, allows_append=False)
        head = self._find_abandoned_rival(own) or (yield from self._find_later_branch(own, rivals))
        return None if head is None else Rival(head, allows_append=True)

    def _find_abandoned_rival(self, own: _PolledHead) -> BlockHeader | None:
        """Return a lower, abandoned head that polls still show, unless the branch of `own` has grown there.

        The rollback may have gone to the longer branch of a stopped backend.
        """
        state = self._state
        for rival in self._list_recent(own.endpoint_index, own.last_time):
            blocks = range(rival.head.number, own.head.number)
            is_shown = bool(blocks) and rival.last_time >= own.first_time
            if is_shown and rival.head.hash in state.header_chain.abandoned_hashes:
                heads = (entry.head for entry in self._entries.values() if entry.head.number in blocks)
                has_grown = any(
                    head.hash in (own.head.parent_hash, state.get_block_hash(head.number)) for head in heads
                )
                if not (has_grown or is_deep_reorg(state, rival.head.number - 1)):
                    return rival.head
        return None

    def _find_later_branch(self, own: _PolledHead, rivals: list[_PolledHead]) -> Steps[BlockHeader | None]:
        """Return a head of `rivals` that may come from a reorg which the backend of `own` has yet to see."""
        head, now = own.head, own.last_time
        # Behind a gateway, every probe may have reached the backend of `own`.
        has_several_backends = any(
            entry.is_recurring for entry in self._list_recent(own.endpoint_index, now, LAG_SECONDS)
        )
        new_rivals = _list_new_rivals(rivals, now) if has_several_backends else []
        rivals = [
            rival
            for rival in rivals
            if (rival.head.timestamp, rival.head.number) >= (head.timestamp, head.number)
            and (rival.served_time is not None or (has_several_backends and rival.head.number > head.number))
        ]
        # A backend that has stopped shows only one head.
        if len(rivals) == 1 and rivals[0].continues_abandoned_branch:
            rivals = []
        for rival in [*reversed(rivals), *new_rivals]:
            if self._links.is_ancestor(head, rival.head):
                continue
            if now - rival.last_time < CONTEST_SECONDS or (yield from _is_served(rival, own)):
                with contextlib.suppress(RpcError):
                    yield from self._links.fetch_links(rival.head, head.number)
                if not self._links.is_ancestor(head, rival.head):
                    return rival.head
        return None

    def _list_rivals(
        self,
        own: _PolledHead,
        new_headers: Sequence[BlockHeader],
        get_contest: Callable[[BlockHeader], bool | None],
    ) -> tuple[list[_PolledHead], list[_PolledHead]]:
        """Return all rivals, and those since which the branch of `own` has not grown."""
        state, head = self._state, own.head
        hashes = {header.number: header.hash for header in (*new_headers, head)}
        abandoned = {value: index for index, value in enumerate(state.header_chain.abandoned_hashes)}
        return_index = abandoned.get(new_headers[0].hash, -1) if new_headers else -1
        own.continues_abandoned_branch |= return_index >= 0
        rivals, older_rivals, ancestor_time = [], [], -math.inf
        for entry in self._entries.values():
            other, is_same_endpoint = entry.head, entry.endpoint_index == own.endpoint_index
            if other.hash == head.hash or other.parent_hash == head.hash:
                continue
            expected_hash = hashes.get(other.number) or state.get_block_hash(other.number)
            is_contesting = get_contest(other)
            if other.hash == expected_hash or (other.number < head.number and expected_hash is None):
                ancestor_time = max(ancestor_time, entry.last_time if is_same_endpoint else -math.inf)
            elif is_contesting is False:
                continue
            elif return_index >= 0:
                rivals += [entry] if abandoned.get(other.hash, -1) < return_index else []
            elif is_same_endpoint and other.hash not in abandoned and not is_far_below(other, head.number):
                is_newer = entry.first_time >= own.first_time
                if is_contesting or is_newer or other.number >= head.number:
                    rivals.append(entry)
                else:
                    older_rivals.append(entry)
        rivals = [rival for rival in rivals if not is_deep_reorg(state, rival.head.number - 1)]
        # A backend that has shown an ancestor since the first rival appeared has not stopped before that.
        has_grown = any(rival.first_time < ancestor_time for rival in rivals if rival.served_time is not None)
        # A backend that lags also grows, along the abandoned blocks, so a return must reach the rival.
        max_block = head.number if return_index >= 0 else math.inf
        older_rivals = [rival for rival in older_rivals if not is_deep_reorg(state, rival.head.number - 1)]
        return older_rivals + rivals, [
            rival
            for rival in rivals
            if not has_grown or rival.first_time >= own.first_time or rival.head.number > max_block
        ]


def is_far_below(head: BlockHeader, block_number: int) -> bool:
    return head.number + MIN_LAG_BLOCKS <= block_number


def _list_new_rivals(rivals: list[_PolledHead], now: float) -> list[_PolledHead]:
    """Return those whose backend may still grow. The head of a shorter reorg is lower, and may be older."""
    times = sorted(rival.first_time for rival in rivals if now - rival.first_time < LAG_SECONDS)
    if len(times) < 2:
        return [
            rival
            for rival in rivals
            if now - rival.first_time < CONTEST_SECONDS and not rival.continues_abandoned_branch
        ]
    max_age = 2 * max(CONTEST_SECONDS, times[-1] - times[-2])
    return [rival for rival in rivals if now - rival.first_time < max_age]


def _is_served(rival: _PolledHead, own: _PolledHead) -> Steps[bool]:
    """Tell whether a backend still has `rival`. A reorg to the branch of `own` may have replaced it."""
    if rival.served_time is None:
        return False
    now = own.last_time
    if rival.endpoint_index != own.endpoint_index:
        return now - rival.served_time < CONTEST_SECONDS
    # Polls that alternate need no probe, which a gateway may send to the stopped backend every time.
    if rival.last_time >= own.first_time and now - rival.last_time < CONTEST_SECONDS:
        return True
    if rival.served_time < own.first_time or now - rival.served_time >= PROBE_INTERVAL_SECONDS:
        is_found = yield ProbeBlock(BlockId(rival.head.number, rival.head.hash), is_thorough=True)
        rival.served_time = now if is_found else None
    return rival.served_time is not None
