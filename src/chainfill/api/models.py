"""The JSON bodies of the API. The OpenAPI description is generated from them."""

from typing import Any

from msgspec import UNSET, Struct, UnsetType

from chainfill.metastore.manifest import ChangeReason
from chainfill.metastore.progress import PortalProgress, PortalUse
from chainfill.query.snapshots import IndexingState
from chainfill.view_feed import ViewColumn


class RollbackSummary(Struct):
    branch_epoch: int
    ancestor_block: int
    depth: int
    reason: str
    unix_time: float


class ViewStatus(Struct):
    name: str
    built_block: int | None
    """This node has the view through it, and computes later blocks when they are read."""
    error: str | None


class ChainStatus(Struct):
    chain: str
    chain_id: int
    state: IndexingState
    stall_reason: str | None
    head_block: int | None
    discovery_frontier: int | None
    timestamp_frontier: int | None
    transaction_frontier: int | None
    call_frontier: int | None
    derived_stall_reason: str | None
    derived_warning: str | None
    watermark: int | None
    watermark_hash: str | None
    finalized_block: int | None
    rechecked_block: int | None
    proven_block: int | None
    branch_epoch: int
    rollback_count: int
    event_count: int | None
    child_count: int | None
    replication_factor: int
    start_block: int
    end_block: int | None
    saved_event_count: int
    saved_fraction: float
    events_per_second: float | None
    estimated_seconds_left: float | None
    config_version: str | None
    pending_config_version: str | None
    last_error: str | None
    last_error_time: float | None
    finality_warning: str | None
    assurance_warning: str | None
    config_warning: str | None
    verification_warning: str | None
    repaired_block_count: int
    source_warnings: list[str] = []
    portal_state: PortalUse | None = None
    portal_warning: str | None = None
    views: list[ViewStatus] = []


class ChainList(Struct):
    chains: list[ChainStatus]


class Argument(Struct):
    name: str
    type: str
    indexed: bool
    components: list["Argument"] | UnsetType = UNSET


class EventDeclaration(Struct):
    name: str
    signature: str
    topic0: str | None
    table: str
    arguments: list[Argument]
    filter: dict[str, list[str]] | UnsetType = UNSET
    """The indexed topics that the source keeps, by parameter name."""


class Factory(Struct):
    source: str
    event: str
    parameter: str


class SourceStatus(Struct):
    name: str
    pending: bool
    addresses: list[str] | str
    factories: list[Factory]
    events: list[EventDeclaration]
    transaction_fields: list[str]
    start_block: int
    end_block: int | None
    watermark: int | None
    discovery_frontier: int | None
    saved_event_count: int


class SourceList(Struct):
    sources: list[SourceStatus]
    config_version: str


class ViewDescription(Struct):
    name: str
    table: str
    sql: str
    columns: list[ViewColumn]


class ViewList(Struct):
    views: list[ViewDescription]
    config_version: str


class ViewPage(Struct):
    rows: list[dict[str, Any]]
    next_cursor: str | None
    to_block: int
    watermark: int | None
    finalized_block: int | None
    config_version: str


class ChainActivity(Struct):
    """Block ranges are inclusive."""

    saved_ranges: list[tuple[int, int]]
    in_flight_ranges: list[tuple[int, int]]
    rollbacks: list[RollbackSummary]
    endpoints: list[dict[str, Any]]
    calls_by_purpose: dict[str, int]
    weight_by_purpose: dict[str, float]
    """In `eth_getLogs` calls."""
    portal: PortalProgress | None = None


class ReplicaHealth(Struct):
    role: str
    address: str
    healthy: bool
    node: str | None
    reachable: bool
    """Its process answers. Without a quorum of etcd, no replica can be shown to be healthy."""


class ChainLeader(Struct):
    node: str
    term: int


class ClusterStatus(Struct):
    """`leader` leads the most chains, and `term` is the highest one of any chain."""

    node: str
    leader: str | None
    term: int | None
    worker_counts: dict[str, int]
    replicas: list[ReplicaHealth]
    under_replicated_segment_count: int
    lost_worker_nodes: dict[str, float] = {}
    chain_leaders: dict[str, ChainLeader] = {}


class Overview(Struct):
    """`activities` are in the order of `chains`."""

    chains: list[ChainStatus]
    activities: list[ChainActivity]
    cluster: ClusterStatus


class LogFields(Struct, kw_only=True):
    block_number: int
    block_hash: str
    block_timestamp: int | None
    transaction_index: int
    transaction_hash: str
    log_index: int
    address: str
    source: str
    event: str | None
    args: dict[str, Any] | None
    finalized: bool
    decode_error: str | UnsetType = UNSET
    topics: list[str] | UnsetType = UNSET
    data: str | UnsetType = UNSET


class EventObject(LogFields, kw_only=True):
    """Integers in `args` and `transaction` are decimal strings."""

    transaction: dict[str, str | None] | UnsetType = UNSET
    """The source's `transaction_fields`."""


class ChildObject(LogFields, kw_only=True):
    """`address` and `source` are the child's. The other log fields are those of its creation event."""

    parent: str
    parent_source: str
    creation_block: int


class PageFields(Struct):
    next_cursor: str | None
    poll_cursor: str | None
    to_block: int
    watermark: int
    finalized_block: int | None
    config_version: str


class EventPage(PageFields):
    events: list[EventObject]


class ChildPage(PageFields):
    children: list[ChildObject]


class ErrorFields(Struct):
    code: str
    message: str
    watermark: int | UnsetType | None = UNSET
    finalized_block: int | UnsetType | None = UNSET
    ancestor_block: int | UnsetType = UNSET
    reason: ChangeReason | UnsetType = UNSET
    resume_cursor: str | UnsetType | None = UNSET


class ErrorBody(Struct):
    error: ErrorFields
