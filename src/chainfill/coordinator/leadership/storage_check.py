"""Finds a coordinator that cannot use the object store while a peer can."""

import asyncio
from collections.abc import Callable, Mapping

from chainfill.storage import ObjectStore

CHECK_INTERVAL_SECONDS = 2.0
OVERLAP_CHECK_COUNT = 3
"""The start and the end of an outage of the store itself differ by at most one check between members."""


class StorageChecker:
    def __init__(self, objects: ObjectStore) -> None:
        self.streak = 0
        """The number of consecutive checks that have succeeded, or the negated number that have failed."""
        self._objects = objects
        self._start_streaks: dict[str, tuple[int, int]] = {}
        """By peer name, `streak` and the peer's streak when they were first seen to differ in sign."""

    async def run(self, has_peers: Callable[[], bool]) -> None:
        while True:
            await asyncio.gather(self._check_storage(has_peers()), asyncio.sleep(CHECK_INTERVAL_SECONDS))

    async def _check_storage(self, has_peers: bool) -> None:
        if not has_peers:
            self.streak = 0
        elif await self._objects.find_access_error() is None:
            self.streak = max(self.streak, 0) + 1
        else:
            self.streak = min(self.streak, 0) - 1

    def find_successors(self, peer_streaks: Mapping[str, int]) -> tuple[str, ...]:
        """Return the peers whose checks have kept succeeding while the own ones kept failing.

        Call it at least once for each check.
        """
        self._start_streaks = {
            name: self._start_streaks.get(name, (self.streak, streak))
            for name, streak in peer_streaks.items()
            if self.streak < 0 < streak
        }
        return tuple(
            name
            for name, (own_start, peer_start) in self._start_streaks.items()
            if min(own_start - self.streak, peer_streaks[name] - peer_start) >= OVERLAP_CHECK_COUNT
        )
