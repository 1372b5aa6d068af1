"""Which rounds of the `Linker` are due. No I/O and no clock."""

import math
from collections import Counter
from dataclasses import dataclass

from chainfill.coordinator.head.follower import HeadFollower
from chainfill.coordinator.head.fork_choice import Candidate
from chainfill.coordinator.head.link_verifier import FIRST_BREAK_SECONDS
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId

MAX_ROUND_COUNT = 8
"""For each endpoint, only the newest heads are linked."""
HEDGE_SECONDS = 1.0
"""After this time, another endpoint repeats a round that is still running."""
MIN_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 2.0
COMPARISON_SECONDS = 3.0
"""Between two comparisons of an endpoint's heads that are below the stored hashes."""
STUCK_FAILURE_COUNT = 4
MIN_EXTENSION_BLOCKS = 32
_LOW_HEAD = BlockId(-1, b"")


@dataclass
class LinkRound:
    """The attempts of one endpoint at one block."""

    item: Candidate
    first_time: float
    last_block: int = 0
    is_appending: bool = False
    """Both from `HeadFollower.plan_links`."""
    start_time: float = -math.inf
    is_running: bool = False
    attempt_count: int = 0
    failure_count: int = 0
    retry_time: float = -math.inf
    has_mismatch: bool = False
    """A header was served, but does not link."""

    @property
    def is_unavailable(self) -> bool:
        is_lasting = self.failure_count > 1 and self.start_time - self.first_time >= FIRST_BREAK_SECONDS
        return is_lasting and not self.has_mismatch


class LinkPlanner:
    def __init__(self, state: ChainState, follower: HeadFollower) -> None:
        self.doubts_shortcut = False
        """A step has failed, so the shortcut may lead to the blocks of a backend on a fork."""
        self._state, self._follower = state, follower
        self._rounds: dict[tuple[int, BlockId | None], LinkRound] = {}
        """By endpoint index and missing block. None stands for the links above the tip, below a shortcut."""
        self._tip = state.tip

    def start_rounds(self, lookahead_count: int, now: float) -> list[LinkRound]:
        follower, choice, started = self._follower, self._follower.choice, []
        if self._tip != self._state.tip:
            self._tip, follower.is_stuck = self._state.tip, False
        items = sorted(choice.unlinked, key=lambda item: item.head.last_time, reverse=True)
        items += [item for item in choice.line if item.branch.gap and not item.head.source.is_silent]
        keys: dict[tuple[int, BlockId | None], Candidate] = {}
        for item in items:
            block = item.branch.missing or (None if item.branch.ancestor else _LOW_HEAD)
            if not item.head.is_assumed:
                keys.setdefault((item.head.source.endpoint_index, block), item)
        self._rounds = {
            key: value
            for key, value in self._rounds.items()
            if key in keys or value.is_running or now < value.retry_time
        }
        counts = Counter[int]()
        for key, item in keys.items():
            counts[key[0]] += key[1] is not None
            link_round = self._rounds.setdefault(key, LinkRound(item, now))
            is_shared = key[1] != _LOW_HEAD and any(
                other.is_running and other_key[1] == key[1] and now - other.start_time < HEDGE_SECONDS
                for other_key, other in self._rounds.items()
            )
            if link_round.is_running or is_shared or now < link_round.retry_time:
                continue
            if key[1] is None and item.branch.gap != choice.line[0].branch.gap:
                continue
            if key[1] == _LOW_HEAD and item.head.last_time <= link_round.start_time:
                continue
            if (key[1] and counts[key[0]] > MAX_ROUND_COUNT) or not (
                plan := follower.plan_links(item.head, lookahead_count)
            ):
                continue
            # In a catch-up the needed block rises with each append, and each shortcut costs a request.
            is_rising = plan[1] and plan[0] == self._state.blocks[-1].number + lookahead_count
            if key[1] is None:
                if (
                    plan[0] <= item.branch.linked_block + MIN_EXTENSION_BLOCKS * is_rising
                    and not self.doubts_shortcut
                ):
                    continue
                self.doubts_shortcut = False
            link_round.item, (link_round.last_block, link_round.is_appending) = item, plan
            link_round.start_time, link_round.is_running = now, True
            started.append(link_round)
        return started

    def finish_round(self, link_round: LinkRound, has_failed: bool, now: float) -> None:
        source, branch = link_round.item.head.source, link_round.item.branch
        link_round.is_running = False
        link_round.failure_count = (link_round.failure_count + 1) * has_failed
        source.link_failure_time = min(source.link_failure_time, now) if has_failed else math.inf
        # A success that leaves the same block missing must not be repeated at once either.
        link_round.attempt_count = (
            link_round.attempt_count + 1 if branch.missing else link_round.failure_count
        )
        delay = min(MIN_RETRY_SECONDS * 1.5 ** min(link_round.attempt_count, 16), MAX_RETRY_SECONDS)
        delay *= has_failed or link_round.attempt_count > 2
        is_low = branch.missing is None and branch.ancestor is None
        if is_low and not has_failed:
            source.compared_time = link_round.start_time
        link_round.retry_time = now + (COMPARISON_SECONDS if is_low else delay)
        if branch.missing is None and not is_low:
            is_at_tip = branch.linked_block == self._state.blocks[-1].number or not link_round.is_appending
            self._follower.is_stuck = is_at_tip and link_round.failure_count >= STUCK_FAILURE_COUNT
