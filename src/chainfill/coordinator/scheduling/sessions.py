"""The leader's side of one worker's connection."""

import itertools
import math
import time
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from chainfill.coordinator.scheduling.permit_server import PermitServer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import slice_partition
from chainfill.model.config.model import MAX_BLOCK
from chainfill.protocol import (
    ChainUpdate,
    Channel,
    CoordinatorState,
    Hello,
    JoinChain,
    LeaderHeartbeat,
    LoadedChildren,
    WorkerMessage,
    get_leader_idle_seconds,
)
from chainfill.rpc.endpoints.local_permits import LocalPermitSource

WORKER_COUNT_TOLERANCE = 0.1


class UnknownEntryError(Exception):
    """A worker has state from a log entry that is lost, or that a later leader has written."""


@dataclass
class _KnownState:
    """What the worker has been sent about one chain."""

    branch_epoch: int = 0
    object_namespace: str = ""
    object_generation: int = -1
    versions: set[str] = field(default_factory=set)
    frontiers: dict[str, int] = field(default_factory=dict)
    complete_block: int = -1
    """The lowest frontier of the sources of `versions`."""


class WorkerSession:
    def __init__(self, hello: Hello, channel: Channel[WorkerMessage], permits: LocalPermitSource) -> None:
        self.name = hello.name
        self.node = hello.node
        self.channel = channel
        self.permits = PermitServer(permits, self.node, channel.send)
        self.capacity = 0
        """Tasks per chain, so that a chain whose provider hangs can't occupy the others' slots."""
        self.error: str | None = None
        self.error_time = 0.0
        self.held_chains: frozenset[str] = frozenset()
        """As of its last `Heartbeat`."""
        self.offered_chains: set[str] = set()
        self.offer_ids = itertools.count()
        self.task_chains: dict[str, str] = {}
        self.fetching_tasks: defaultdict[str, set[str]] = defaultdict(set)
        """By chain. A task that only waits for a frontier or a commit takes no slot."""
        self.verification_chains: dict[str, str] = {}
        """Like `task_chains`, for the verification tasks."""
        self._known_worker_count = 0
        self._known_coordinator_state = CoordinatorState()
        self._known: dict[str, _KnownState] = {}
        """Of the chains that it has joined."""
        self._activity_seconds: dict[str, float] | None = None

    @property
    def task_count(self) -> int:
        return len(self.task_chains) + len(self.verification_chains)

    @property
    def can_fetch(self) -> bool:
        return self.capacity > 0 and not self.error

    def list_tasks(self, chain_key: str) -> list[str]:
        return [task_id for task_id, key in self.task_chains.items() if key == chain_key]

    def list_verification_tasks(self, chain_key: str) -> list[str]:
        return [task_id for task_id, key in self.verification_chains.items() if key == chain_key]

    def advance_activities(self, totals: dict[str, float]) -> dict[str, float]:
        """Return the growth of `totals` since the last call. The first ones precede this session."""
        previous = totals if self._activity_seconds is None else self._activity_seconds
        self._activity_seconds = totals
        return {activity: seconds - previous.get(activity, 0) for activity, seconds in totals.items()}

    def join_chain(self, join: JoinChain, state: ChainState) -> None:
        """Raise unless `state` has the entry from which the worker has brought its tasks and children."""
        if (entry := join.last_entry) is not None and not state.has_entry(entry):
            raise UnknownEntryError(f"Worker {self.name} has state from the unknown entry {entry.sequence}")
        loaded = join.loaded_children or LoadedChildren(0, {})
        self._known[join.chain] = _KnownState(loaded.branch_epoch, frontiers=loaded.frontiers)

    def leave_chain(self, chain_key: str, chain_name: str) -> None:
        self.permits.cancel_chain(chain_name)
        self.fetching_tasks.pop(chain_key, None)
        self._known.pop(chain_key, None)
        for chain_keys in self.task_chains, self.verification_chains:
            for task_id in [task_id for task_id, key in chain_keys.items() if key == chain_key]:
                del chain_keys[task_id]

    def set_error(self, error: str | None) -> None:
        if self.error is None:
            self.error_time = time.monotonic()
        self.error = error

    def count_idle_slots(self, chain: str) -> int:
        return 0 if self.error else self.capacity - len(self.fetching_tasks.get(chain, ()))

    def needs_heartbeat(self, heartbeat: LeaderHeartbeat, now: float) -> bool:
        """The worker's intervals follow `worker_count`, so a busy worker must learn of a change too."""
        return (
            now - self.channel.send_time > get_leader_idle_seconds(heartbeat.worker_count)
            or heartbeat.state != self._known_coordinator_state
            or not math.isclose(
                heartbeat.worker_count, self._known_worker_count, rel_tol=WORKER_COUNT_TOLERANCE
            )
        )

    def send_heartbeat(self, heartbeat: LeaderHeartbeat) -> None:
        self._known_worker_count, self._known_coordinator_state = heartbeat.worker_count, heartbeat.state
        self.channel.send(heartbeat)

    def send_update(self, chain: str, state: ChainState, last_block: int) -> int:
        """Send what the worker lacks for a task that ends at `last_block`. Return the number of records."""
        if (known := self._known.get(chain)) is None:
            return 0  # It gets all with its first task, once it has joined.
        definitions = [item for item in state.definitions if item.version not in known.versions]
        has_changed = (
            bool(definitions)
            or known.branch_epoch != state.branch_epoch
            or known.object_namespace != state.objects.namespace
            or known.object_generation != state.object_generation
        )
        if not has_changed and last_block <= known.complete_block:
            return 0
        ancestor = state.get_ancestor(known.branch_epoch)
        if ancestor is not None:
            known.frontiers = {key: min(end, ancestor) for key, end in known.frontiers.items()}
        # Records above a gap open no gate yet, so each frontier says what has been sent.
        ranges = {
            source.fingerprint: (
                known.frontiers.get(source.fingerprint, source.discovery_start_block - 1) + 1,
                min(last_block, state.coverage.get_prefix_end(RecordKind.CHILDREN, source)),
            )
            for definition in state.definitions
            for source in definition.sources
            if source.factories
        }
        known.complete_block = min(
            (max(first - 1, last) for first, last in ranges.values()), default=MAX_BLOCK
        )
        ranges = {key: (first, last) for key, (first, last) in ranges.items() if first <= last}
        records: list[ManifestEntry] = []
        for (kind, sources), partition in state.partitions.items():
            needed = [ranges[key] for key in sources if key in ranges] if kind is RecordKind.CHILDREN else []
            if needed:
                firsts, lasts = zip(*needed, strict=True)
                records += (
                    msgspec.structs.replace(record, logs=None, row_counts=())  # Only `children` is read.
                    for record in slice_partition(partition, min(firsts), max(lasts))
                )
        known.frontiers.update((key, last) for key, (_, last) in ranges.items())
        if records or has_changed:
            self.channel.send(
                ChainUpdate(
                    chain,
                    definitions,
                    state.branch_epoch,
                    ancestor,
                    state.objects.namespace,
                    state.object_generation,
                    records,
                    state.last_entry,
                )
            )
            known.object_namespace = state.objects.namespace
            known.branch_epoch, known.object_generation = state.branch_epoch, state.object_generation
            known.versions.update(definition.version for definition in definitions)
        return len(records)
