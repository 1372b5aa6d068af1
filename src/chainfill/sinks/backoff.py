"""Decides when a sink retries a failing table, and how large its transactions are. No I/O and no clock."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

FIRST_DELAY_SECONDS = 0.5
MAX_DELAY_SECONDS = 10.0
MIN_TRANSACTION_SECONDS = 0.1
MAX_TRANSACTION_SECONDS = 3600.0
MAX_BLOCK_COUNT = 1 << 62
DURATION_GROWTH = 1.05
"""For each commit. The limit returns to a duration that failed after 23 commits."""


class TransactionLimit(NamedTuple):
    seconds: float = MAX_TRANSACTION_SECONDS
    block_count: int = MAX_BLOCK_COUNT
    """`seconds` applies only between batches of rows, and one batch or one `DELETE` may take longer."""


@dataclass(slots=True)
class _TableState:
    limit: TransactionLimit = TransactionLimit()  # noqa: RUF009 (immutable)
    is_interrupted: bool = False
    """Whether its last transaction was aborted."""
    delay: float = 0.0
    retry_time: float | None = None
    """Set while the table is isolated."""


class TableBackoff:
    """An *isolated* table is written only in transactions of its own, so its failures stop no other."""

    def __init__(self) -> None:
        self._states: dict[str, _TableState] = {}

    def record_block(self, name: str, now: float) -> None:
        """Isolate a table on which a statement has failed."""
        state = self._states.setdefault(name, _TableState())
        state.delay = min(max(2 * state.delay, FIRST_DELAY_SECONDS), MAX_DELAY_SECONDS)
        state.retry_time = now + state.delay

    def record_interruption(
        self, names: Iterable[str], seconds: float, block_count: int | None, now: float
    ) -> None:
        """Shrink the transactions of `names` after one was aborted, and isolate them if that recurs.

        A pooler's or a watchdog's timeout looks like any lost connection, so the cause does not matter.
        """
        for name in names:
            state = self._states.setdefault(name, _TableState())
            if block_count is not None:
                state.limit = TransactionLimit(
                    max(seconds / 3, MIN_TRANSACTION_SECONDS), max(block_count // 4, 1)
                )
            if state.is_interrupted:
                self.record_block(name, now)
            state.is_interrupted = True

    def record_commit(self, names: Iterable[str], seconds: float) -> None:
        for name in names:
            if (state := self._states.get(name)) is not None:
                max_seconds, block_count = state.limit
                limit = TransactionLimit(
                    min(max_seconds * DURATION_GROWTH, MAX_TRANSACTION_SECONDS),
                    min(2 * block_count, MAX_BLOCK_COUNT) if seconds < max_seconds else block_count,
                )
                self._states[name] = _TableState(limit)

    def get_limit(self, names: Iterable[str]) -> TransactionLimit:
        limits = [TransactionLimit(), *(self._states[name].limit for name in names if name in self._states)]
        return TransactionLimit(
            min(item.seconds for item in limits), min(item.block_count for item in limits)
        )

    def list_isolated_tables(self) -> set[str]:
        return {name for name, state in self._states.items() if state.retry_time is not None}

    def has_interrupted_table(self) -> bool:
        return any(state.is_interrupted for state in self._states.values())

    def list_due_tables(self, names: Iterable[str], now: float) -> list[str]:
        """Return those of `names` that may be tried. One that is making progress comes last."""
        states = {name: self._states.get(name, _TableState()) for name in sorted(names)}
        times = {name: now if item.retry_time is None else item.retry_time for name, item in states.items()}
        return sorted((name for name in times if times[name] <= now), key=times.__getitem__)
