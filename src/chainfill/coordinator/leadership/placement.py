"""Decides which coordinator leads each chain. No I/O and no clock.

Every coordinator runs these rules on its own observations, and a compare-and-swap picks one result.
Timers decide only when a chain moves. Safety comes from the chain's fence.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.metastore.coordinators import Assignment, LeaderTable, Member
from chainfill.metastore.election import TAKEOVER_SECONDS

MIN_SILENT_ROUNDS = 4
"""A member is silent only once the observer has completed this many heartbeats since its last one.

So an outage or a slow phase of the store, which delays all heartbeats, moves nothing.
"""
TAKEOVER_WRITE_COUNT = 8
MAX_TAKEOVER_SECONDS = 6.0
"""After slow writes, a failover of the store takes each client a different and longer time."""
BASE_LOAD = 0.02
"""Added to each indexed chain's share of a core, so that idle chains are spread by their number."""
RETURN_DELAY_SECONDS = 10.0
"""A member that has failed before gets other members' chains only after this time."""
MAX_MOVED_SHARE = 0.6
"""Of the difference between two members. A heavier chain would only swap their roles."""
BALANCE_RULES = ((5.0, 0.75, 0.25), (30.0, 0.0, 0.2))
"""Chains leave a member that for this long has had this load, and this much more than another member."""
MIN_COMPETING_LOAD = 0.25
"""Two chains that are catching up are separated only if each has this load."""
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 5.0, 640.0
"""Each move doubles the time for which load does not move a chain again. A term of the maximum resets it."""
MAX_MOVE_COUNT = 100
"""Their fence keys must fit into one transaction."""


class ChainGroup(NamedTuple):
    """Chains that need the same leader."""

    keys: tuple[str, ...]
    is_indexed: bool = True


@dataclass
class _Observation:
    member: Member
    change_time: float
    balance_time: float
    """From when it gets other members' chains."""
    silent_round_count: int = 0
    has_changed: bool = False
    """Without that, the record may be of a process that died long ago."""


class _Tenure(NamedTuple):
    term: int
    start_time: float
    backoff_seconds: float = MIN_BACKOFF_SECONDS


class Placement:
    def __init__(self, own_name: str) -> None:
        self._own_name = own_name
        self._observations: dict[str, _Observation] = {}
        self._failed_names: set[str] = set()
        self._balanced_members: set[tuple[str, int]] = set()
        self._loads: dict[str, float] = {}
        """By chain key, as its leader has last reported it."""
        self._write_seconds = deque([0.0] * 16, maxlen=16)
        self._term = 0
        self._now = -math.inf
        self._tenures: dict[str, _Tenure] = {}
        """By chain key."""
        self._imbalance_times: dict[tuple[str, float], float] = {}
        """By member name and the seconds of a rule, since when the member has met that rule."""

    def observe_members(self, members: Iterable[Member], now: float, write_seconds: float = 0.0) -> None:
        """Call after each own heartbeat, which took `write_seconds`, with a later read of all members."""
        self._write_seconds.append(write_seconds)
        previous, self._observations, self._now = self._observations, {}, now
        for member in members:
            known = previous.get(member.name)
            if known is None or known.member.incarnation != member.incarnation:
                has_failed = member.name in self._failed_names or bool(known and known.has_changed)
                known = _Observation(member, now, now + has_failed * RETURN_DELAY_SECONDS)
                known.has_changed = member.name == self._own_name
            elif known.member.heartbeat_count == member.heartbeat_count:
                known.silent_round_count += 1
            else:
                known = _Observation(member, now, known.balance_time, has_changed=True)
            self._observations[member.name] = known
            self._loads |= member.status.chain_loads
        self._failed_names |= {
            name for name, item in previous.items() if item.has_changed and name not in self._observations
        }

    def get_takeover_seconds(self) -> float:
        slow_seconds = sorted(self._write_seconds)[-3]  # The failover of a fast store delays only one or two.
        return min(max(TAKEOVER_SECONDS, TAKEOVER_WRITE_COUNT * slow_seconds), MAX_TAKEOVER_SECONDS)

    def list_silent_members(self) -> list[str]:
        timeout = self.get_takeover_seconds()
        return [
            name
            for name, item in self._observations.items()
            if item.silent_round_count >= MIN_SILENT_ROUNDS
            and self._now - item.change_time >= max(timeout, item.member.lease_seconds)
        ]

    def decide_table(self, table: LeaderTable, groups: Sequence[ChainGroup], min_term: int) -> LeaderTable:
        """Return `table` itself if nothing has to change."""
        if table.term != self._term:
            self._record_moves(table)
        silent = self.list_silent_members()
        members = {name: item.member for name, item in self._observations.items() if name not in silent}
        leaders = {group: self._find_leader(table, group, members) for group in groups}
        handovers = self._place_groups(leaders, members)
        self._balance_groups(leaders, members)
        term = max(table.term, min_term) + 1
        moves = [
            (key, Assignment(name, members[name].node, members[name].incarnation, term, group in handovers))
            for group, name in leaders.items()
            for key in group.keys
            if name is not None and not _is_assigned(table.chains.get(key), members[name])
        ]
        urls = {name: member.url for name, member in members.items()}
        if not moves and urls == table.urls:
            return table
        chains = table.chains | dict(moves[:MAX_MOVE_COUNT])
        return LeaderTable(table.revision + 1, term if moves else table.term, urls, chains)

    def _record_moves(self, table: LeaderTable) -> None:
        self._term, self._imbalance_times = table.term, {}
        for key, assignment in table.chains.items():
            tenure = self._tenures.setdefault(key, _Tenure(assignment.term, self._now))
            if tenure.term != assignment.term:
                seconds, backoff_seconds = self._now - tenure.start_time, tenure.backoff_seconds
                if seconds >= MAX_BACKOFF_SECONDS:
                    backoff_seconds = MIN_BACKOFF_SECONDS
                if seconds >= MIN_BACKOFF_SECONDS:  # At a start, the members arrive one after another.
                    backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
                self._tenures[key] = _Tenure(assignment.term, self._now, backoff_seconds)

    def _find_leader(
        self, table: LeaderTable, group: ChainGroup, members: Mapping[str, Member]
    ) -> str | None:
        """Return the running member that has been given a chain of `group` most recently."""
        assignments = (table.chains[key] for key in group.keys if key in table.chains)
        running = (item for item in assignments if _is_assigned(item, members.get(item.name)))
        return newest.name if (newest := max(running, key=lambda item: item.term, default=None)) else None

    def _get_load(self, group: ChainGroup) -> float:
        return sum(BASE_LOAD + self._loads.get(key, 0.0) for key in group.keys) if group.is_indexed else 0.0

    def _sum_loads(self, leaders: Mapping[ChainGroup, str | None], names: Iterable[str]) -> dict[str, float]:
        loads = dict.fromkeys(names, 0.0)
        for group, name in leaders.items():
            if name is not None:
                loads[name] += self._get_load(group)
        return loads

    def _list_candidates(self, members: Mapping[str, Member]) -> list[str]:
        """Return the members that are known to run."""
        observations = ((name, self._observations[name]) for name in members)
        return [
            name
            for name, item in observations
            if item.has_changed and item.silent_round_count < MIN_SILENT_ROUNDS and not item.member.is_blocked
        ]

    def _place_groups(
        self, leaders: dict[ChainGroup, str | None], members: Mapping[str, Member]
    ) -> set[ChainGroup]:
        """Move the groups that have no working leader. Return those that their leaders have handed over."""
        candidates, handovers = self._list_candidates(members), set()
        loads = self._sum_loads(leaders, members)
        for group in sorted(leaders, key=self._get_load, reverse=True):
            choices = candidates
            if (name := leaders[group]) is not None and not members[name].is_blocked:
                peers = {peer for key in group.keys for peer in members[name].status.handovers.get(key, ())}
                if choices := [peer for peer in candidates if peer in peers]:
                    handovers.add(group)
            if choices:
                leaders[group] = chosen = _choose_member(choices, members, loads)
                loads[chosen] += self._get_load(group)
        return handovers

    def _list_movable_groups(
        self, leaders: Mapping[ChainGroup, str | None], members: Mapping[str, Member], has_new_member: bool
    ) -> list[ChainGroup]:
        """A move makes a chain repeat its admission and its verification tasks, and link its head again.

        So a chain that is catching up stays, unless it competes with a heavier one. A new member gets a share
        of all but the heaviest, since at a start the first member has all chains and none has caught up.
        """
        groups, pinned_names = [], set()
        for group in sorted(leaders, key=self._get_load, reverse=True):
            if (name := leaders[group]) is None or not (load := self._get_load(group)):
                continue
            is_catching_up = not members[name].status.backfilling_chains.isdisjoint(group.keys)
            if is_catching_up and name not in pinned_names:
                pinned_names.add(name)
            elif has_new_member or not (
                self._is_backing_off(group) or (is_catching_up and load < MIN_COMPETING_LOAD)
            ):
                groups.append(group)
        return groups

    def _is_backing_off(self, group: ChainGroup) -> bool:
        tenures = (self._tenures[key] for key in group.keys if key in self._tenures)
        return any(self._now < item.start_time + item.backoff_seconds for item in tenures)

    def _find_overloaded_members(self, loads: Mapping[str, float], min_load: float) -> set[str]:
        """The imbalance must last, since the start of a term or of a pass is only a peak."""
        self._imbalance_times = {
            (name, seconds): self._imbalance_times.get((name, seconds), self._now)
            for name, member_load in loads.items()
            for seconds, load, difference in BALANCE_RULES
            if member_load >= load and member_load - min_load >= difference
        }
        return {
            name for (name, seconds), time in self._imbalance_times.items() if self._now - time >= seconds
        }

    def _balance_groups(self, leaders: dict[ChainGroup, str | None], members: Mapping[str, Member]) -> None:
        targets = [
            name
            for name in self._list_candidates(members)
            if members[name].status.is_ready
            and not members[name].status.is_impaired
            and self._now >= self._observations[name].balance_time
        ]
        loads = self._sum_loads(leaders, members)
        sources = self._find_overloaded_members(loads, min(map(loads.__getitem__, targets), default=math.inf))
        identities = {(name, members[name].incarnation) for name in targets}
        if has_new_member := not identities <= self._balanced_members:
            self._balanced_members |= identities
            sources = set(members)
        if not sources or self._own_name not in leaders.values():
            return  # A member that has just started knows neither its own failures nor the chains' backoffs.
        groups = self._list_movable_groups(leaders, members, has_new_member)
        while groups:
            target = _choose_member(targets, members, loads)
            gains = {}
            for group in groups:
                if (name := leaders[group]) is not None and name in sources:
                    load, difference = self._get_load(group), loads[name] - loads[target]
                    if load <= MAX_MOVED_SHARE * difference:
                        gains[group, name] = load * (difference - load)
            if not gains:
                return
            group, source = max(gains, key=gains.__getitem__)
            leaders[group] = target
            loads[source] -= self._get_load(group)
            loads[target] += self._get_load(group)


def _is_assigned(assignment: Assignment | None, member: Member | None) -> bool:
    return (
        assignment is not None
        and member is not None
        and (assignment.name, assignment.incarnation) == (member.name, member.incarnation)
    )


def _choose_member(names: Collection[str], members: Mapping[str, Member], loads: Mapping[str, float]) -> str:
    """Among equal processes, that of the least loaded machine wins."""
    node_loads: Counter[str] = Counter()
    for name, load in loads.items():
        node_loads[members[name].node] += round(load * 1000)

    def get_rank(name: str) -> tuple[bool, bool, float, int, str]:
        status = members[name].status
        return not status.is_ready, status.is_impaired, loads[name], node_loads[members[name].node], name

    return min(names, key=get_rank)
