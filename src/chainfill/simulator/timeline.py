"""The head and the branches of a chain as a pure function of time and of a list of actions.

Every node folds the same actions in the same order, so nodes agree without any message.
"""

import heapq
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.simulator.settings import Action, ChainSettings, CreationPolicy

STUCK_BRANCH = (1 << 19) - 1
"""The private branch of an endpoint with `stuck_fork`."""
ORPHAN_BRANCH = STUCK_BRANCH - 1
"""The branch of the `removed` logs that an endpoint with `removed_share` adds."""
OTHER_NETWORK_BRANCH = STUCK_BRANCH - 2
"""Every block of an endpoint with `other_network`."""
STUCK_FORK_DEPTH = 20


class Segment(NamedTuple):
    """Blocks that were produced on one branch, up to the next segment."""

    first_block: int
    branch: int
    last_replaced_block: int = -1
    creations: CreationPolicy = "keep"
    """Applies to the children whose creation block is at most `last_replaced_block`."""


Ancestry = tuple[Segment, ...]


@dataclass(frozen=True)
class Reorg:
    time: float
    ancestor_block: int
    depth: int
    old_branch: int
    old_head: int
    new_branch: int
    new_head: int


def _fork_ancestry(ancestry: Ancestry, segment: Segment) -> Ancestry:
    return (*(item for item in ancestry if item.first_block < segment.first_block), segment)


class _RandomReorg(Action, frozen=True):
    """Skipped while the chain is paused, and never deeper than the unfinalized blocks."""


def _draw_reorgs(seed: int, settings: ChainSettings) -> Iterator[Action]:
    generator = random.Random(seed)
    time = 0.0
    while settings.reorg_interval:
        time += settings.reorg_interval * generator.uniform(0.25, 1.75)
        depth = round(settings.max_reorg_depth ** generator.random())
        length = depth + generator.getrandbits(1)
        yield _RandomReorg("reorg", time, depth=depth, length=length, creations="random")


def _get_due_time(action: Action) -> float:
    return action.time + action.delay


class Timeline:
    """Times are seconds after the genesis time."""

    def __init__(self, seed: int, settings: ChainSettings, actions: Iterable[Action] = ()) -> None:
        self._settings = settings
        planned = sorted([*settings.script, *actions], key=_get_due_time)
        self._actions = heapq.merge(planned, _draw_reorgs(seed, settings), key=_get_due_time)
        self._next_action = next(self._actions, None)
        self._tick = 0
        self._highest_head = settings.block_count
        self.paused = False
        self.branch = 0
        self.reorgs: list[Reorg] = []
        trunk = (Segment(0, 0),)
        stuck = Segment(
            max(settings.block_count - STUCK_FORK_DEPTH + 1, 1), STUCK_BRANCH, settings.block_count, "drop"
        )
        self.ancestries = {0: trunk, STUCK_BRANCH: _fork_ancestry(trunk, stuck)}
        self.heads = dict.fromkeys(self.ancestries, settings.block_count)
        """By branch; for an abandoned one, the highest block that it reached."""

    @property
    def head(self) -> int:
        return self.heads[self.branch]

    @property
    def finalized_block(self) -> int:
        """A reorg to a shorter branch lowers it only as far as the new head forces."""
        return max(min(self._highest_head - self._settings.finality_depth, self.head), 0)

    def advance(self, time: float) -> None:
        while self._next_action is not None and _get_due_time(self._next_action) <= time:
            self._produce_blocks(_get_due_time(self._next_action))
            self._apply_action(self._next_action)
            self._next_action = next(self._actions, None)
        self._produce_blocks(time)

    def _produce_blocks(self, time: float) -> None:
        tick = int(time / self._settings.block_time) if self._settings.block_time else 0
        if tick > self._tick:
            if not self.paused:
                self._set_head(self.head + tick - self._tick)
            self._tick = tick

    def _set_head(self, head: int) -> None:
        self.heads[self.branch] = head
        self._highest_head = max(self._highest_head, head)

    def _apply_action(self, action: Action) -> None:
        if action.action == "mine":
            self._set_head(self.head + action.blocks)
        elif action.action in ("pause", "resume"):
            self.paused = action.action == "pause"
        elif action.action == "reorg":
            self._fork(action)
        elif self.reorgs:
            last = self.reorgs[-1]
            head = last.ancestor_block + action.length if action.length else self.head + 1
            self._switch_branch(action, last.ancestor_block, last.old_branch, max(head, last.old_head))

    def _fork(self, action: Action) -> None:
        max_depth = self.head
        if isinstance(action, _RandomReorg):
            max_depth = 0 if self.paused else self.head - self.finalized_block
        depth = min(action.depth, max_depth)
        if depth:
            ancestor = self.head - depth
            branch = len(self.ancestries) - 1
            segment = Segment(ancestor + 1, branch, self.head, action.creations)
            self.ancestries[branch] = _fork_ancestry(self.ancestries[self.branch], segment)
            self._switch_branch(action, ancestor, branch, ancestor + (action.length or depth + 1))

    def _switch_branch(self, action: Action, ancestor: int, branch: int, head: int) -> None:
        self.reorgs.append(
            Reorg(_get_due_time(action), ancestor, self.head - ancestor, self.branch, self.head, branch, head)
        )
        self.branch = branch
        self._set_head(head)
