"""What the leaders are doing, published each second for status pages. No answer depends on it."""

from collections import Counter
from collections.abc import Mapping
from typing import Any, Literal

import msgspec
from msgspec import Struct

from chainfill.metastore.coordinators import TABLE_KEY, LeaderTable, decode_table
from chainfill.metastore.store import MetadataStore, get_key_range, get_prefix_range

PROGRESS_KEY = "progress"
"""Up to format 3, that of the only leader. Its `topic_counts` are continued."""
PROGRESS_PREFIX = PROGRESS_KEY + "/"
"""Followed by the name of a coordinator process."""
LOST_NODE_SECONDS = 3600.0
"""After this long without workers, a node is taken for removed."""


class VerificationProgress(Struct, frozen=True):
    task_count: int = 0
    rechecked_blocks: list[int | None] = []
    checked_blocks: list[int | None] = []
    """By endpoint, the block through which its recheck and its block check have nothing left to do."""
    warning: str | None = None


PortalUse = Literal["idle", "examining", "streaming", "failing", "rejected", "unused"]


class PortalProgress(Struct, frozen=True):
    label: str
    state: PortalUse
    warning: str | None
    stream_count: int
    assigned_ranges: list[tuple[int, int]]
    request_count: int
    refused_count: int
    error_count: int
    byte_count: int
    log_count: int
    sample_count: int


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
    portal: PortalProgress | None = None
    derived_stall_reason: str | None = None
    saved_event_count: int = 0
    task_failure: tuple[float, str] | None = None
    """The Unix time and the reason of the last exception of an optional task in this term."""


class ChainTerm(Struct, frozen=True, array_like=True):
    name: str | None
    """None for a chain that is no longer configured."""
    node: str
    term: int


class Progress(Struct, frozen=True):
    """Of one coordinator, or merged from those of all."""

    leader: str
    """If merged, the node of the process that leads the most chains."""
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
    terms: dict[str, ChainTerm] = {}
    """By chain key."""
    worker_seconds: dict[str, float] = {}
    """The time of all workers that had tasks, by what they did or waited for."""


_decoder = msgspec.msgpack.Decoder(Progress)


def find_lost_worker_nodes(previous: Progress | None, worker_counts: dict[str, int]) -> dict[str, float]:
    if previous is None:
        return {}
    last_times = previous.lost_worker_nodes | dict.fromkeys(previous.worker_counts, previous.unix_time)
    return {
        node: unix_time
        for node, unix_time in last_times.items()
        if node not in worker_counts and previous.unix_time - unix_time < LOST_NODE_SECONDS
    }


def merge_progress(records: Mapping[str, Progress], table: LeaderTable) -> Progress:
    """`records` is by process name. Until a chain's leader has published, the last one counts."""
    ranks: dict[str, tuple[bool, int, str]] = {}
    topic_counts: dict[str, dict[int, int]] = {}
    for name, record in records.items():
        for key, item in record.terms.items():
            if (assignment := table.chains.get(key)) is not None and item.term <= assignment.term:
                rank = (assignment.name, assignment.term) == (name, item.term), item.term, name
                ranks[key] = max(rank, ranks.get(key, rank))
        for key, masks in record.topic_counts.items():
            merged = topic_counts.setdefault(key, {})
            merged.update({topic: mask | merged.get(topic, 0) for topic, mask in masks.items()})
    owners = {key: name for key, (_, _, name) in sorted(ranks.items())}
    terms = {key: records[name].terms[key] for key, name in owners.items()}
    indexed = [(key, item.name, records[owners[key]]) for key, item in terms.items() if item.name is not None]
    if not indexed:
        newest = max(records.values(), key=lambda record: record.unix_time)
        return msgspec.structs.replace(newest, topic_counts=topic_counts)
    ((main_name, _),) = Counter(owners[key] for key, _, _ in indexed).most_common(1)
    return msgspec.structs.replace(
        records[main_name],
        term=max(item.term for item in terms.values()),
        chains={name: record.chains[name] for _, name, record in indexed if name in record.chains},
        failure_reasons={
            key: record.failure_reasons[key] for key, _, record in indexed if key in record.failure_reasons
        },
        topic_counts=topic_counts,
        terms=terms,
    )


async def get_progress(store: MetadataStore) -> Progress | None:
    """Return the merged progress of all coordinators."""
    items, tables = await store.get_ranges(
        [(PROGRESS_KEY, get_prefix_range(PROGRESS_PREFIX)[1], 0), (*get_key_range(TABLE_KEY), 0)]
    )
    records = {key.removeprefix(PROGRESS_PREFIX): _decoder.decode(value) for key, value in items}
    return merge_progress(records, decode_table(dict(tables).get(TABLE_KEY))) if records else None
