"""Withholds the confirmation of the stored branch while a node shows another one. No I/O and no clock.

Neither height nor growth shows which of two branches is right: a reorg may be shorter and then idle, while a
node that lags still grows along the abandoned blocks. So a head on another branch disputes the tip until

- no node shows it any more,
- the stored branch grows `MAX_LAG_SECONDS` later, when a lagging node would have seen that reorg, or
- it is on a branch that a node was seen to leave for the stored one, and nothing suggests a return.

See journal/bug-lagging-node-outvotes-shorter-reorg.md.
"""

import math
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NamedTuple

from chainfill.coordinator.head.commands import Observation, ProbeBlock, Steps
from chainfill.coordinator.head.head_history import HeadHistory, ShownHead
from chainfill.coordinator.head.parent_links import MAX_FETCHED_DISTANCE, ParentLinks
from chainfill.coordinator.head.rival_heads import CONTEST_SECONDS, PROBE_INTERVAL_SECONDS
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, RecordKind
from chainfill.rpc.headers import BlockHeader

MAX_LAG_SECONDS = 30.0

HashLookup = Callable[[int], bytes | None]


class Dispute(NamedTuple):
    endpoint_index: int
    head: BlockHeader


class _Rollback(NamedTuple):
    ancestor_block: int
    time: float
    is_witnessed: bool
    """The endpoint that caused it had been on the removed branch, with no backend below that."""


class BranchDisputes:
    def __init__(self, state: ChainState, endpoint_count: int) -> None:
        self._links = ParentLinks()
        self.histories = [HeadHistory(state, self._links) for _ in range(endpoint_count)]
        self.growth_time = -math.inf
        """When a poll has last shown a higher head of the stored branch than the polls before it."""
        self._state = state
        self._highest_block = math.inf
        self._rollbacks: dict[bytes, _Rollback] = {}
        """By hash of each block that this term has removed."""
        self._deep_fork_times = [-math.inf] * endpoint_count

    def record_head(self, endpoint_index: int, head: BlockHeader, start_time: float, now: float) -> None:
        self.histories[endpoint_index].record_head(head, start_time, now)

    def record_headers(self, headers: Sequence[BlockHeader]) -> None:
        """Their parent hashes show the branch of a head above the tip."""
        for header in headers:
            self._links.add_header(header)

    def record_linked_head(self, head: BlockHeader, now: float) -> None:
        """Record that `head` continues the stored branch."""
        if head.number > self._highest_block:
            self.growth_time = now
        if head.number > self._highest_block or self._highest_block == math.inf:
            self._highest_block = head.number

    def is_newer_than_higher_block(self, head: BlockHeader) -> bool:
        """Compare `head` with the polled heads and the newest rows. Timestamps rarely decrease."""
        state = self._state
        records = state.get_records(RecordKind.EVENTS, (state.backfill_end_block or 0) + 1)
        timestamps = [item.last_timestamp for item in records if item.first_block > head.number]
        return 0 < max(timestamps, default=0) < head.timestamp or any(
            entry.head.number > head.number
            and entry.head.timestamp < head.timestamp
            and entry.head.hash == state.header_chain.get_hash(entry.head.number)
            for history in self.histories
            for entry in history.entries.values()
        )

    def record_deep_fork(self, endpoint_index: int, now: float) -> None:
        """Leave the endpoint's heads to `DeepConflicts`, since they may be those of another network."""
        self._deep_fork_times[endpoint_index] = now

    def clear_deep_forks(self) -> None:
        self._deep_fork_times = [-math.inf] * len(self.histories)

    def record_abandoned_ancestor(self, endpoint_index: int, head: BlockHeader, block_hash: bytes) -> None:
        if entry := self.histories[endpoint_index].entries.get(head.hash):
            entry.abandoned_ancestor = block_hash

    def record_rollback(
        self, observation: Observation, ancestor_block: int, hashes: set[bytes], has_grown: bool
    ) -> None:
        """`hashes` are those of the removed blocks. With `has_grown`, the new branch grew beside them."""
        entries = self.histories[observation.endpoint_index].entries.values()
        first_time = min((entry.first_time for entry in entries if entry.head.hash in hashes), default=None)
        is_witnessed = first_time is not None and not any(
            entry.head.number <= ancestor_block and entry.last_time >= first_time for entry in entries
        )
        rollback = _Rollback(ancestor_block, observation.monotonic_time, is_witnessed)
        rollbacks = self._rollbacks | dict.fromkeys(hashes, rollback)
        retained_hashes = self._state.header_chain.abandoned_hashes
        self._rollbacks = {value: rollbacks[value] for value in retained_hashes if value in rollbacks}
        self._highest_block = math.inf
        head_time = next((entry.first_time for entry in entries if entry.head == observation.head), -math.inf)
        if has_grown:
            self.growth_time = max(self.growth_time, head_time)
        for history in self.histories:
            for entry in history.entries.values():
                if entry.head.hash in hashes:
                    entry.conflict_time = entry.arrival_time if has_grown else math.inf

    def find_dispute(
        self, observation: Observation, new_headers: Sequence[BlockHeader], has_broken_links: bool
    ) -> Steps[Dispute | None]:
        """Return a head that disputes the stored branch with `new_headers` appended."""
        now, hashes = observation.monotonic_time, {header.number: header.hash for header in new_headers}
        last_block = self._state.blocks[-1].number + len(new_headers)

        def get_hash(number: int) -> bytes | None:
            return hashes.get(number) or self._state.get_block_hash(number)

        def has_conflict(head: BlockHeader) -> bool:
            if not (self._state.finalized_block or 0) < head.number <= last_block + MAX_FETCHED_DISTANCE:
                return False
            block = self._links.follow_links(head, head.number if has_broken_links else last_block)
            return get_hash(block.number) not in (None, block.hash)

        for index, history in enumerate(self.histories):
            rivals = [entry for entry in history.entries.values() if has_conflict(entry.head)]
            disputing = []
            for rival in reversed(rivals):
                rival.conflict_time = min(rival.conflict_time, now)
                if (
                    self._is_unresolved(index, rival)
                    and self._may_be_current(history, rival, get_hash)
                    and not self._is_left(index, rival, rivals, get_hash)
                ):
                    disputing.append(rival)
            if disputing and (yield from self._is_served(observation, index, disputing)):
                return Dispute(index, disputing[0].head)
        return None

    def _is_unresolved(self, endpoint_index: int, rival: ShownHead) -> bool:
        return (
            rival.served_time is not None
            and self.growth_time <= rival.conflict_time + MAX_LAG_SECONDS
            and rival.first_time >= self._deep_fork_times[endpoint_index] + CONTEST_SECONDS
        )

    def _list_fork_blocks(self, head: BlockHeader, get_hash: HashLookup) -> list[BlockId]:
        """Return `head` and those of its known ancestors that the stored branch lacks."""
        ancestors = self._links.iterate_ancestors(head)
        return list(takewhile(lambda block: block.hash != get_hash(block.number), ancestors))

    def _may_be_current(self, history: HeadHistory, rival: ShownHead, get_hash: HashLookup) -> bool:
        """Tell whether the later heads of the endpoint may come from another backend than `rival`."""
        if not rival.is_replaced or history.is_gateway(rival.last_time) or rival.recession_time < math.inf:
            return True
        if rival.head.hash in self._state.header_chain.abandoned_hashes:
            return False  # A rollback to an earlier branch has probed for other backends.
        if rival.is_unordered:
            return True
        # The first evidence of a second backend is a head of a branch that the endpoint had left.
        first_block = self._list_fork_blocks(rival.head, get_hash)[-1].number
        heads = (entry.head for entry in history.entries.values() if entry.first_time < rival.first_time)
        return any(head.number >= first_block and head.hash == get_hash(head.number) for head in heads)

    def _is_left(
        self, endpoint_index: int, rival: ShownHead, rivals: list[ShownHead], get_hash: HashLookup
    ) -> bool:
        """Tell whether the chain has evidently gone from the branch of `rival` to the stored one."""
        state, history = self._state, self.histories[endpoint_index]
        abandoned = set(state.header_chain.abandoned_hashes)
        hashes = [block.hash for block in self._list_fork_blocks(rival.head, get_hash)]
        block_hash = next(
            (value for value in (*hashes, rival.abandoned_ancestor) if value in abandoned), None
        )
        if block_hash is None:
            return False
        rollback = self._rollbacks.get(block_hash)
        # After a rollback of an earlier term, the endpoint may have followed it and then returned.
        if rollback is None or not rollback.is_witnessed:
            return False
        ancestor_block = rollback.ancestor_block
        if history.is_gateway(rival.last_time):
            # The order of its responses is not that of the branches, so no backend may remain on this one.
            is_gone = all(entry.last_time <= rollback.time for entry in rivals)
            is_return = get_hash(ancestor_block + 1) in abandoned
            return is_gone and not is_return
        # A node that has been on the stored branch has left it in turn.
        heads = (entry.head for entry in history.entries.values())
        return not any(head.number > ancestor_block and head.hash == get_hash(head.number) for head in heads)

    def _is_served(
        self, observation: Observation, endpoint_index: int, rivals: list[ShownHead]
    ) -> Steps[bool]:
        """Tell whether a node may still have one of `rivals`, which start with the most recently shown."""
        now, last, history = observation.monotonic_time, rivals[0], self.histories[endpoint_index]
        served_time = max(-math.inf if rival.served_time is None else rival.served_time for rival in rivals)
        recent = [item for item in rivals if now - (item.served_time or 0) < CONTEST_SECONDS]
        probe_count = self._count_early_probes(observation, history, recent, served_time) if recent else 1
        if not (last.is_replaced and probe_count):
            return True
        if endpoint_index != observation.endpoint_index:
            # Only the endpoint's own polls wait for its probes.
            return now - served_time < MAX_LAG_SECONDS and history.is_gateway(now)
        for _ in range(probe_count):
            is_found = yield ProbeBlock(BlockId(last.head.number, last.head.hash), is_thorough=True)
            if is_found is not False:
                break
        last.is_probed |= not is_found
        if is_found is None and recent:
            return True
        if is_found:
            last.served_time = history.gateway_time = now
        for rival in rivals:
            if rival.served_time is not None and rival.served_time <= served_time:
                rival.served_time = None
        return any(rival.served_time is not None for rival in rivals)

    def _count_early_probes(
        self, observation: Observation, history: HeadHistory, rivals: list[ShownHead], served_time: float
    ) -> int:
        """Return how many thorough probes may replace the wait of `CONTEST_SECONDS`, or 0 if none may."""
        now, head = observation.monotonic_time, observation.head
        assert head is not None
        if any(rival.is_probed or rival.head.hash not in self._rollbacks for rival in rivals):
            return 0
        if not history.is_gateway(now) and all(rival.recession_time < math.inf for rival in rivals):
            return 1  # A single node has unwound them.
        is_outgrown = all(self._is_mined_before(rival.head, head) for rival in rivals)
        # The second one has as many requests as the polls of that wait.
        return 2 if is_outgrown and now - served_time >= PROBE_INTERVAL_SECONDS else 0

    def _is_mined_before(self, rival: BlockHeader, head: BlockHeader) -> bool:
        """Timestamps that are equal at one height may follow from the block numbers, and prove nothing."""
        stored = self._links.get_header(
            BlockId(rival.number, self._state.get_block_hash(rival.number) or b"")
        )
        has_own_timestamp = stored is not None and stored.timestamp != rival.timestamp
        return has_own_timestamp and rival.number < head.number and rival.timestamp < head.timestamp
