"""What the leader is doing, published each second for status pages. No answer depends on it."""

from typing import Any

import msgspec
from msgspec import Struct

from chainfill.metastore.store import MetadataStore

PROGRESS_KEY = "progress"
LOST_NODE_SECONDS = 3600.0
"""After this long without workers, a node is taken for removed."""


class VerificationProgress(Struct, frozen=True):
    task_count: int = 0
    rechecked_blocks: list[int | None] = []
    checked_blocks: list[int | None] = []
    """By endpoint, the block through which its recheck and its block check have nothing left to do."""
    warning: str | None = None


class ChainProgress(Struct, frozen=True):
    in_flight_ranges: list[tuple[int, int]]
    """Blocks whose events are leased to a worker."""
    task_count: int
    events_per_second: float
    estimated_seconds_left: float | None
    endpoints: list[dict[str, Any]]
    """`EndpointStatus` of each endpoint, as plain values."""
    saved_fraction: float | None = None
    """Of the backfill's work. None if there is none, or it is not measured yet."""
    assurance_warning: str | None = None
    """Why the newest blocks were saved without a proof."""
    verification: VerificationProgress = VerificationProgress()


class Progress(Struct, frozen=True):
    leader: str
    term: int
    unix_time: float
    worker_counts: dict[str, int]
    """Connected workers by node."""
    chains: dict[str, ChainProgress]
    """By chain name."""
    failure_reasons: dict[str, str] = {}
    """By chain key. A chain that has failed on the leader may be unable to commit a stall reason."""
    lost_worker_nodes: dict[str, float] = {}
    """The Unix time at which each last had a connected worker."""
    topic_counts: dict[str, dict[int, int]] = {}
    """`TopicCounts.masks` by chain key. Each leader continues those of the previous one."""


def find_lost_worker_nodes(previous: Progress | None, worker_counts: dict[str, int]) -> dict[str, float]:
    if previous is None:
        return {}
    last_times = previous.lost_worker_nodes | dict.fromkeys(previous.worker_counts, previous.unix_time)
    return {
        node: unix_time
        for node, unix_time in last_times.items()
        if node not in worker_counts and previous.unix_time - unix_time < LOST_NODE_SECONDS
    }


async def get_progress(store: MetadataStore) -> Progress | None:
    value = await store.get(PROGRESS_KEY)
    return None if value is None else msgspec.msgpack.decode(value, type=Progress)
