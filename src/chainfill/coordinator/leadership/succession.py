"""Separates the terms of a chain, so that no second has the calls of two. No I/O and no clock."""

import math
from typing import NamedTuple

from chainfill.coordinator.leadership.election import ClusterView
from chainfill.rpc.endpoints.call_window import WINDOW_SECONDS


class _Move(NamedTuple):
    revision: int
    """Of the first table in which this member has seen it."""
    deadline: float
    """By then each lease that precedes that table has ended."""


class Succession:
    def __init__(self, own_name: str, now: float) -> None:
        self._own_name = own_name
        self._start_time = now
        self._view = ClusterView()
        self._moves: dict[str, _Move] = {}
        """By chain key, those to this member whose previous leader may still grant permits."""
        self._end_times: dict[str, float] = {}
        """By chain key, the latest time at which an earlier term may have granted a permit."""

    def observe_view(self, view: ClusterView, now: float) -> None:
        previous, self._view = self._view.table, view
        peers = [member for member in view.members if member.name != self._own_name]
        for key, assignment in view.table.chains.items() if view.table is not previous else ():
            if assignment.name != self._own_name or (earlier := previous.chains.get(key)) in (
                None,
                assignment,
            ):
                continue
            if earlier is not None and earlier.name == self._own_name:  # Of an earlier process.
                self._end_times.setdefault(key, self._start_time)
            else:
                lease_seconds = max((member.lease_seconds for member in peers), default=0.0)
                self._moves[key] = _Move(view.table.revision, now + lease_seconds)
        for key, move in list(self._moves.items()):
            if now >= move.deadline or all(peer.status.table_revision >= move.revision for peer in peers):
                del self._moves[key]
                self._end_times[key] = now

    def record_term_end(self, chain_key: str, now: float) -> None:
        self._end_times[chain_key] = now

    def allows_start(self, chain_key: str, now: float) -> bool:
        """Tell whether a new term may use the whole configured rate of the chain's endpoints."""
        end_time = self._end_times.get(chain_key, -math.inf)
        return chain_key not in self._moves and now >= end_time + WINDOW_SECONDS
