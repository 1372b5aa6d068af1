"""What the backfill pipeline needs from a way to read logs."""

from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from chainfill.model.assurance import AssuranceLevel
from chainfill.model.logs import LogBatch


@dataclass(slots=True)
class FetchedRange:
    logs: LogBatch
    first_block: int
    last_block: int
    last_block_hash: bytes | None
    level: AssuranceLevel = AssuranceLevel.FETCHED


class CostHint(Protocol):
    """A `msgspec` struct, which the scheduler passes to the tasks on neighbouring blocks."""

    calls_per_block: float
    calls_per_task: float


class LogSource(Protocol):
    """The logs of one task's finalized blocks, as adjacent ranges that are sorted and complete."""

    last_block: int
    """It may fall during the iteration. The scheduler gives the blocks above it to another task."""
    discovery_gain: float
    """The calls per block that are saved when the children are known in advance."""
    needs_split: bool
    """Whether the children of the upper half make the lower half more expensive."""

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        """Iterate once, under `contextlib.aclosing`. It retries until cancelled."""

    @property
    def remaining_calls(self) -> float: ...

    @property
    def scanned_block(self) -> int:
        """The last block that has been requested, whether or not it is proven complete."""

    @property
    def hint(self) -> CostHint: ...

    @property
    def has_measured(self) -> bool:
        """Whether `hint` describes this task's blocks, and tells their matches from false positives."""

    def record_matches(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        """`masks` has the matches of `logs`, now that their children are known."""

    def split(self, is_forced: bool = False) -> tuple[int, int] | None:
        """Give up the upper half of the unfetched blocks, if `is_forced` or that is worth the extra calls."""
