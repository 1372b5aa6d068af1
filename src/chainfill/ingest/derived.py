"""What the fetchers of transaction fields and of contract calls have in common."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol

import pyarrow as pa

from chainfill.metastore.derived import DerivedTimeline, Timelines, TimelineSpec
from chainfill.model.logs import LogBatch

PrefixCommitter = Callable[[int, pa.Table], Awaitable[None]]


class FetchRequest(NamedTuple):
    logs: LogBatch
    """Not empty, in ascending order: all logs of its sources, or of its call's event, in some blocks."""
    priority: int
    """For the permits."""
    timeline: DerivedTimeline
    """If it is ordered, it is complete below `logs`. Its rows from their first block on must be ignored."""
    reusable_timelines: Timelines | None
    """All of the chain, as of the same state as `logs`. None if stored rows may be wrong."""
    spec: TimelineSpec
    commit_prefix: PrefixCommitter | None = None
    """Takes a last block and the rows through it, which the result then omits. It may raise."""


class RowFetcher(Protocol):
    async def fetch_rows(self, request: FetchRequest) -> pa.Table:
        """Return the rows, sorted by the int64 column `block_number`. The leader may still discard them.

        An `RpcError` is the timeline's stall reason. The request is repeated with fewer blocks.
        """
