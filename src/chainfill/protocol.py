"""The messages between workers and coordinators, and the WebSocket channel that carries them.

`chain` is a `ChainDefinition.key`, except in permits and call reports, which use the name.
"""

import asyncio
import itertools
import time
from collections.abc import Hashable
from enum import StrEnum
from typing import Generic, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct

from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.sources.portal.messages import PortalAccess, PortalContradiction, PortalReport
from chainfill.ingest.transactions.responses import FieldValue, Transaction
from chainfill.metastore.log_history import INITIAL_ENTRY, EntryId
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.operations import ChildSetChange, FetchContext, RecordDifference
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.derived import CallDefinition, TransactionField
from chainfill.model.config.model import ChainConfig, ChainDefinition
from chainfill.model.logs.batch import PackedLogs
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.permits import CallReport, EndpointLimits, ExchangeReport, Permit, PermitRequest
from chainfill.rpc.endpoints.report_merging import is_mergeable, merge_reports
from chainfill.rpc.execution_errors import ExecutionError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task

WORKER_PATH = "/v1/worker"
STORE_ID_HEADER = "Chainfill-Store-Id"
"""The epochs, tasks and children of a worker that outlived a restore belong to another log."""
MIN_IDLE_SECONDS = 0.75
"""Any message shows that its sender is alive, so a heartbeat is due only after an idle time."""
MAX_HEARTBEATS_PER_SECOND = 400
MIN_BATCH_SECONDS = 0.03
MAX_BATCH_SECONDS = 2.0
MAX_BATCHES_PER_SECOND = 1000
MIN_PREFETCH_LIFETIME_SECONDS = 1.0
MAX_PREFETCH_LIFETIME_SECONDS = 8.0
BATCHES_PER_PREFETCH_LIFETIME = 8
MAX_MESSAGE_BYTES = 256 << 20

AwaitedBlocks = dict[str, list[tuple[RecordKind, int]]]
"""By chain, the first missing block of each timeline. A record that starts there is saved early."""


class Task(Struct, frozen=True):
    """A lease on a range of finalized blocks. Bit i of each mask is source i of the definition."""

    id: str
    chain: str
    definition_version: str
    branch_epoch: int
    first_block: int
    last_block: int
    event_mask: int = 0
    """Sources whose events the task saves."""
    child_mask: int = 0
    """Sources whose children the task discovers."""
    pending_discovery_mask: int = 0
    """Sources whose children are not known yet: their logs wait for the frontier after the fetch."""
    head_block: int = 0
    hint: bytes | None = None
    replaces: tuple[ManifestEntry, ...] = ()
    """The task yields one record in place of these: it fetches one again, or merges several."""
    keeps_block_counts: bool = False
    """The merged record has unfinalized blocks, so a rollback must be able to clip it."""
    inputs: tuple[ManifestEntry, ...] | None = None
    """Stored records that hold all of the task's rows, which it copies instead of fetching them."""
    fetch_epoch: int = 0
    saved_mask: int = 0
    """Sources that have stored events in the task's blocks, which it must not fetch again."""
    settled_logs: dict[int, PackedLogs] = {}
    """By block number. They replace what the provider returns for a block whose saved rows were wrong."""
    portal: PortalAccess | None = None
    """Set if the task reads from the chain's portal."""
    repaired_blocks: tuple[int, int] | None = None
    """A repair fetches only these, and copies the rows of its other blocks. None stands for all."""
    is_for_pending_config: bool = False
    """The active config needs none of its blocks, so its calls yield to that config's."""

    @property
    def is_merge(self) -> bool:
        return not (self.event_mask or self.child_mask)

    @property
    def is_repair(self) -> bool:
        return bool(self.replaces) and not self.is_merge


class VerificationMethod(StrEnum):
    """The values are stored in the names of the passes."""

    RECHECK = "recheck"
    """Range queries."""
    BLOCK_CHECK = "check"
    """Each block's header and receipts."""
    REPAIR = "repair"
    """Only the blocks that are marked as wrong."""


class VerificationTask(Struct, frozen=True):
    """A lease to compare saved blocks with one endpoint. It ends with its worker's connection."""

    id: str
    chain: str
    definition_version: str
    branch_epoch: int
    fetch_epoch: int
    method: VerificationMethod
    endpoint_index: int
    first_block: int
    last_block: int
    event_mask: int
    child_mask: int
    records: tuple[ManifestEntry, ...]
    """All of the definition's sources that have some of the blocks."""
    limits: dict[int, EndpointLimits]
    """By index, of the endpoints that may settle a difference."""
    is_background: bool
    calls_per_second: float | None = None
    is_rate_weighted: bool = False
    """`calls_per_second` counts each call by the weight of its method."""
    settled_logs: dict[int, PackedLogs | None] = {}
    """By the number of each block that is marked as wrong. None if an earlier leader had them."""
    marked_run_ends: tuple[int, ...] = ()
    """The last block of each run of marked blocks. The next block's parent hash shows if it is a fork."""
    disputed_blocks: dict[int, int] = {}
    """As in the report. Without a proof, fewer endpoints cannot settle them."""
    excess_rates: dict[str, tuple[float, float, float, bool]] = {}
    """See `FilterGroup.key`."""
    earliest_records: tuple[ManifestEntry, ...] = ()
    """Those with the first event of each source."""
    pruned_blocks: dict[str, list[int]] = {}
    """By source fingerprint, the last blocks whose logs only their blooms have shown."""
    report_seconds: float = 1.0
    """Between the reports of a task that is not in the background."""
    has_excluded_endpoint: bool = False
    """`limits` lacks an endpoint that may have the blocks, and so may have caused their marks."""
    confirms_timestamps: bool = False
    """The recheck compares a stored timestamp with its header if the endpoint's logs have none."""
    searches_history: bool = False
    """The recheck first finds out whether its endpoint has pruned blocks since the backfill."""
    is_repair_pending: bool = False
    """An operator's repair may have removed a log from some of `records`, and not yet from the others."""
    is_for_pending_config: bool = False
    """As in `Task`."""

    @property
    def last_record_block(self) -> int:
        """A repair needs the children through it."""
        return max([self.last_block, *(record.last_block for record in self.records)])


class WrongBlock(Struct, frozen=True):
    reference: ReferenceLog
    """`logs` are those of the stored branch if this block is."""
    logs: PackedLogs


class VerificationReport(Struct, tag=18):
    """What a verification task has found since its last report. The leader answers with a `CommitResult`."""

    id: str
    task_id: str
    call_weight: float = 0.0
    """Of the block check's calls."""
    compared_blocks: tuple[int, int] | None = None
    """Their stored rows are confirmed, except in `unconfirmed_ranges`."""
    proven_ranges: list[tuple[int, int]] = []
    unconfirmed_ranges: list[tuple[int, int]] = []
    unproven_reason: str | None = None
    """Why the first block that the block check has not proven is not."""
    undecided_blocks: dict[int, str] = {}
    """With the reason."""
    disputed_blocks: dict[int, int] = {}
    """Those of them that have two versions, each with the number of endpoints that have answered."""
    wrong_blocks: list[WrongBlock] = []
    history_start: int = 0
    """The result of `VerificationTask.searches_history`."""
    repaired_blocks: list[int] = []
    """They were marked as wrong, and all of their records now have the settled logs."""
    excess_rates: dict[str, tuple[float, float, float, bool]] = {}
    task_row_count: int = 0
    """The rows that later tasks should have, so that their filters end in few partial responses."""
    pruned_blocks: dict[str, list[int]] = {}
    implausible_gaps: list[tuple[float, int, int]] = []
    """See `ImplausibleGap`."""


class TaskStatus(Struct, frozen=True, tag=0):
    task_id: str
    next_block: int
    last_block: int
    """Falls when the task is split."""
    remaining_calls: float = 0.0
    waiting_bytes: int = 0
    """Fetched logs that wait for a frontier."""
    calls_per_block: float = 0.0
    calls_per_task: float = 1.0
    hint: bytes | None = None
    discovery_gain: float = 0.0
    """Calls per block that are saved when the children are known in advance."""
    row_count: int = 0
    """Fetched by the task so far."""
    scanned_block: int = -1
    """The task has asked for all logs through this block, though their completeness may be unproven."""
    topic_counts: dict[int, int] = {}
    """The worker's `TopicCounts.masks` for the chain."""
    portal: PortalReport | None = None
    call_count: int = 0
    """Granted to the task's range queries and their checks so far."""

    @property
    def is_fetching(self) -> bool:
        return self.next_block <= self.last_block


class LoadedChildren(Struct, frozen=True):
    branch_epoch: int
    frontiers: dict[str, int]
    """By source fingerprint."""


class Hello(Struct, frozen=True, tag=1):
    name: str
    node: str


class JoinChain(Struct, frozen=True, tag=40):
    """Answers `LeadChain`. The leader ignores the worker's other messages about a chain before it."""

    chain: str
    run_id: int
    tasks: list[Task] = []
    """Still running under an earlier connection or leader."""
    loaded_children: LoadedChildren | None = None
    last_entry: EntryId | None = None
    """That of the last `ChainUpdate` or `AssignTask`."""
    join_id: int = 0


class Heartbeat(Struct, frozen=True, tag=2):
    capacity: int
    """How many tasks the worker can fetch at once."""
    error: str | None
    """Why the worker can't save segments."""
    activity_seconds: dict[str, float] = {}
    """Totals since the worker's start, by `Activity`."""
    held_chains: frozenset[str] = frozenset()
    """It has tasks, open requests or unsaved findings of these, so each new leader offers them at once."""


class CommitRequest(Struct, frozen=True, tag=3):
    """A record whose objects are durable, with the evidence that the leader checks."""

    chain: str
    task_id: str
    context: FetchContext
    record: ManifestEntry
    replaces: tuple[str, ...] = ()
    difference: RecordDifference | None = None
    """Set by a repair."""
    unverified_blocks: tuple[ReferenceLog, ...] = ()
    """The record is from the stored branch if these are. See `HashLinks`."""
    settled_blocks: tuple[int, ...] = ()
    """See `Repair`."""
    level: AssuranceLevel = AssuranceLevel.FETCHED
    is_from_portal: bool = False


class TaskFinished(Struct, frozen=True, tag=4):
    task_id: str
    error: str | None = None


class LateChild(Struct, frozen=True, tag=5):
    """A data fetch saw a creation event that discovery had missed."""

    chain: str
    branch_epoch: int
    change: ChildSetChange
    fetch_epoch: int = 0


class RejectPortal(Struct, frozen=True, tag=60):
    """An endpoint has contradicted the portal. The worker repeats it to the next leader."""

    chain: str
    contradiction: PortalContradiction


class ChainFailed(Struct, frozen=True, tag=30):
    """After an unexpected exception, the worker starts no task of `chain` for `retry_seconds`."""

    chain: str
    reason: str
    retry_seconds: float


class AcquirePermit(Struct, frozen=True, tag=6):
    request_id: int
    request: PermitRequest


class CancelPermit(Struct, frozen=True, tag=7):
    request_id: int


class ReportCall(Struct, frozen=True, tag=8):
    report: CallReport


class LeadChain(Struct, frozen=True, tag=41):
    """The coordinator leads the chain, and has a task for the worker or has found it in `held_chains`."""

    chain: str
    name: str
    term: int
    run_id: int
    """Unique among the offers of one connection."""
    endpoint_labels: tuple[str, ...]
    """Permits name endpoints by index, so the worker must have the same ones."""


class AcceptJoin(Struct, frozen=True, tag=42):
    """The leader's earlier messages about the chain are void."""

    chain: str
    join_id: int


class ReleaseChain(Struct, frozen=True, tag=43):
    chain: str


class ChainUpdate(Struct, frozen=True, tag=9):
    chain: str
    definitions: list[ChainDefinition]
    """Only those that this connection has not carried yet."""
    branch_epoch: int
    ancestor_block: int | None
    """The lowest ancestor since the epoch that the worker last knew."""
    object_namespace: str
    object_generation: int
    child_records: list[ManifestEntry]
    last_entry: EntryId = INITIAL_ENTRY


class AssignTask(Struct, frozen=True, tag=10):
    task: Task
    last_entry: EntryId = INITIAL_ENTRY


class AssignVerification(Struct, frozen=True, tag=19):
    task: VerificationTask


class CancelTask(Struct, frozen=True, tag=11):
    task_id: str


class SplitTask(Struct, frozen=True, tag=12):
    task_id: str
    is_forced: bool = False
    """Split the task however few calls it expects to have left."""


class CommitResult(Struct, frozen=True, tag=13):
    record_id: str
    rejection_reason: str | None


class GrantPermit(Struct, frozen=True, tag=14):
    request_id: int
    permit: Permit


class CoordinatorState(Struct, frozen=True):
    """A worker reads the metadata store only if this shows that its own copies are outdated."""

    table_revision: int = 0
    config_digest: bytes = b""
    """No later `LeadChain` is of a newer config."""
    can_save: bool = True
    """Its writes to the metadata store succeed, so it saves the workers' findings."""


class LeaderHeartbeat(Struct, frozen=True, tag=15):
    awaited_blocks: AwaitedBlocks
    worker_count: int
    probed_chains: tuple[str, ...] = ()
    """Names of the chains whose endpoints the worker should call, to show whether its node reaches them."""
    state: CoordinatorState = CoordinatorState()


class ShedTasks(Struct, frozen=True, tag=16):
    """Other workers have no task, so a saturated one should stop up to `count` of its own early."""

    chain: str
    count: int


class RevokePrefetchedPermits(Struct, frozen=True, tag=17):
    """The limits in the worker's prefetched permits are outdated."""

    chain: str


class ExecuteCalls(Struct, frozen=True, tag=50):
    """The worker answers with `CallOutputs`, until it leaves the chain."""

    chain: str
    task_id: str
    call: CallDefinition
    requests: list[CallRequest]
    priority: int


class FetchTransactions(Struct, frozen=True, tag=53):
    """The worker answers with `CallOutputs` that have one output, an encoded `FetchedTransactions`."""

    chain: str
    task_id: str
    fields: tuple[TransactionField, ...]
    transactions: list[Transaction]
    priority: int


class FetchedTransactions(Struct, frozen=True):
    values: list[dict[TransactionField, FieldValue]]
    """Of each transaction. Some are incomplete if there is an `error`."""
    error: str | None


class CallOutputs(Struct, frozen=True, tag=51):
    """Of the task's next requests. An `error` ends the task."""

    chain: str
    task_id: str
    outputs: list[bytes | ExecutionError]
    error: str | None = None


class CancelCalls(Struct, frozen=True, tag=52):
    chain: str
    task_id: str


def list_endpoint_labels(chain: ChainConfig) -> tuple[str, ...]:
    """They are the same on every node, whichever URLs that has for the endpoints."""
    return tuple(endpoint.stored_label or "" for endpoint in chain.endpoints)


def get_leader_idle_seconds(worker_count: int) -> float:
    """Return the time after which an idle leader sends a heartbeat. The workers' timeouts grow with it."""
    return MIN_IDLE_SECONDS + worker_count / MAX_HEARTBEATS_PER_SECOND


def get_worker_idle_seconds(worker_count: int) -> float:
    """Return the time after which an idle worker sends a heartbeat. It is constant up to 500 workers."""
    return max(MIN_IDLE_SECONDS, get_batch_seconds(worker_count))


def get_batch_seconds(worker_count: int) -> float:
    """Return how long a worker holds back a message that is not urgent.

    It grows faster than `worker_count`, since the urgent messages of a larger cluster leave less time.
    """
    seconds = worker_count / MAX_BATCHES_PER_SECOND
    return min(max(MIN_BATCH_SECONDS, seconds * (1 + seconds)), MAX_BATCH_SECONDS)


def get_prefetch_lifetime(worker_count: int) -> float:
    """Return the seconds for which a worker may use prefetched permits that are not revoked."""
    seconds = BATCHES_PER_PREFETCH_LIFETIME * get_batch_seconds(worker_count)
    return min(max(MIN_PREFETCH_LIFETIME_SECONDS, seconds), MAX_PREFETCH_LIFETIME_SECONDS)


WorkerMessage = (
    Hello
    | JoinChain
    | Heartbeat
    | TaskStatus
    | CommitRequest
    | VerificationReport
    | TaskFinished
    | ChainFailed
    | LateChild
    | RejectPortal
    | AcquirePermit
    | CancelPermit
    | ReportCall
    | CallOutputs
)
LeaderMessage = (
    LeaderHeartbeat
    | LeadChain
    | AcceptJoin
    | ReleaseChain
    | ChainUpdate
    | AssignTask
    | AssignVerification
    | CancelTask
    | SplitTask
    | CommitResult
    | GrantPermit
    | ShedTasks
    | RevokePrefetchedPermits
    | ExecuteCalls
    | FetchTransactions
    | CancelCalls
)

WORKER_DECODER = msgspec.msgpack.Decoder(list[WorkerMessage])
LEADER_DECODER = msgspec.msgpack.Decoder(list[LeaderMessage])

Incoming = TypeVar("Incoming")


class Channel(Generic[Incoming]):
    """Ordered messages over a WebSocket. `send` never blocks, and adjacent messages share a frame."""

    def __init__(
        self,
        socket: web.WebSocketResponse | aiohttp.ClientWebSocketResponse,
        decoder: msgspec.msgpack.Decoder[list[Incoming]],
    ) -> None:
        self._socket = socket
        self._decoder = decoder
        self.receive_time = self.send_time = time.monotonic()
        self._outbox: dict[Hashable, Struct] = {}
        self._message_numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._has_output = asyncio.Event()
        self._writer = spawn_task(self._write_messages(), FaultBoundary("A connection's writer"))

    def send(self, message: Struct) -> None:
        self._enqueue_message(message)
        self._has_output.set()

    def send_later(self, message: Struct, delay: float) -> None:
        """Send with the next other message, or after `delay`. A frame costs more than its content."""
        self._enqueue_message(message)
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(delay, self._has_output.set)

    def attach(self, message: Struct) -> None:
        """Send with the next other message, however late that is."""
        self._enqueue_message(message)

    async def receive(self) -> list[Incoming]:
        """Raise ConnectionError at the end. The caller watches `receive_time` for silence."""
        frame = await self._socket.receive()
        self.receive_time = time.monotonic()
        if frame.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionResetError("the connection was closed")
        return self._decoder.decode(frame.data)

    def close(self) -> None:
        self._writer.cancel()

    def _enqueue_message(self, message: Struct) -> None:
        """A status supersedes the unsent one of its task, and a routine report joins that of its prefetch."""
        key: Hashable
        match message:
            case TaskStatus(key):
                self._outbox.pop(key, None)
            case ReportCall(ExchangeReport() as report) if is_mergeable(report):
                key = report.permit_id, report.outcome
                # It keeps the earlier position, so it still precedes the commit requests of its blocks.
                if isinstance(earlier := self._outbox.get(key), ReportCall):
                    assert isinstance(earlier.report, ExchangeReport)
                    message = ReportCall(merge_reports(earlier.report, report))
            case _:
                key = next(self._message_numbers)
        self._outbox[key] = message

    def _take_frame(self) -> bytes:
        frame = msgspec.msgpack.encode(list(self._outbox.values()))
        self._outbox.clear()
        return frame

    async def _write_messages(self) -> None:
        try:
            while await self._has_output.wait():
                self._has_output.clear()
                if self._timer is not None:
                    self._timer.cancel()
                    self._timer = None
                self.send_time = time.monotonic()
                await self._socket.send_bytes(self._take_frame())
        except (ConnectionError, RuntimeError):  # uvloop raises the latter on a closed socket.
            pass  # `receive` reports it.
        except Exception:
            await self._socket.close()  # Both sides then connect again.
            raise
