"""The snapshot layer that every interface reads through.

Rules:

- A range is pinned to one snapshot, and only when it lies at or below that snapshot's watermark.
- A block is sent only if no rollback has cut it off since it was pinned, and it is finalized or a
  provider confirmed it within the freshness bound. `confirm` checks both, and is the last await
  before the bytes are written.
- A cursor whose earlier pages covered an abandoned block is refused.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple, TypeVar

from chainfill.metastore.manifest import ReportHead
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS, ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import ChainDefinition
from chainfill.query.cursors import Cursor, encode_cursor
from chainfill.query.errors import (
    IncompleteRangeError,
    InvalidRequestError,
    RefusalError,
    ReorgError,
    StaleHeadError,
    UnavailableError,
)
from chainfill.query.filters import InvalidFilterError
from chainfill.query.positions import Position, ScanRange, get_block_end
from chainfill.query.selection import FilterT, Selection
from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError

DEFAULT_TIMEOUT_SECONDS = 2.0
MAX_READ_ATTEMPTS = 3
"""A read that a rollback overtakes starts again on the new branch."""
LIVE_STALL_SECONDS = 12.0
BACKFILL_STALL_SECONDS = 30.0
"""A chain without a head report for this long is stalled. Reports are rarer during a backfill."""
MAX_LIVE_LAG_BLOCKS = 256
"""A chain that was live a moment ago stays live while it refetches this many blocks after a reorg."""

BlockTag = Literal["latest", "watermark", "finalized"]
IndexingState = Literal["backfilling", "live", "stalled", "complete"]
ResultT = TypeVar("ResultT")


class Anchor(NamedTuple):
    """Requests with the same anchor read the same branch through `block_number`, or are refused."""

    branch_epoch: int
    block_number: int


@dataclass(frozen=True)
class RangeRequest:
    first_block: int = 0
    to_block: int | BlockTag = "latest"
    descending: bool = False
    cursor: Cursor | None = None
    timeout: float = DEFAULT_TIMEOUT_SECONDS
    anchor: Anchor | None = None
    start_time: float = field(default_factory=time.monotonic)

    @property
    def deadline(self) -> float:
        return self.start_time + self.timeout


@dataclass(frozen=True)
class PinnedRange:
    snapshot: Snapshot
    scan_range: ScanRange

    @property
    def last_block(self) -> int:
        return self.scan_range.last_block

    @property
    def finalized_block(self) -> int:
        """The highest block whose events are labeled finalized, or -1."""
        return -1 if self.snapshot.finalized_block is None else self.snapshot.finalized_block

    def create_cursor(
        self,
        query_digest: int,
        selection: Selection[FilterT],
        after: Position,
        *,
        follows_chain: bool = False,
    ) -> Cursor:
        definition = self.snapshot.definition
        return Cursor(
            query_digest=query_digest,
            config_version=definition.version,
            source_digest=selection.get_source_digest(definition),
            branch_epoch=self.snapshot.branch_epoch,
            covered_block=self.last_block if self.scan_range.descending else after.block_number,
            first_block=self.scan_range.first_block,
            last_block=None if follows_chain else self.last_block,
            after=after,
        )


class ChainReader:
    """Pins ranges of one chain to snapshots, and waits or refuses when it cannot."""

    def __init__(self, replica: ChainReplica, configured_definition: ChainDefinition) -> None:
        self.replica = replica
        self.configured_definition = configured_definition
        """From the cluster's config. The leader commits it to the chain's log a moment later."""
        self._definitions: dict[str, ChainDefinition] = {}
        self._head_reports: deque[ReportHead] = deque(maxlen=32)
        self._report_time = time.monotonic()
        self._live_time = float("-inf")
        self._was_ready = False

    @property
    def has_current_config(self) -> bool:
        return self.replica.has_seen(self.configured_definition)

    @property
    def is_ready(self) -> bool:
        """False after a start with a config that the leader has not loaded: the stored one may be wrong."""
        return self._was_ready or self.has_current_config

    def configure(self, definition: ChainDefinition) -> None:
        """Follow a live config change, during which the previous definition keeps answering."""
        self._was_ready, self.configured_definition = self.is_ready, definition

    async def run(self) -> None:
        """Follow the commit log until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.replica.run())
            while True:
                self._observe_state()
                await self.replica.wait_for_change(1.0)

    def _observe_state(self) -> None:
        state = self.replica.state
        self._definitions.update((definition.version, definition) for definition in state.query_definitions)
        if state.head_report is not None and state.head_report not in self._head_reports:
            self._head_reports.append(state.head_report)
            self._report_time = time.monotonic()
        if state.definition and self._find_reached_head(state.get_watermark(state.definition)) is not None:
            self._live_time = time.monotonic()

    def get_active_snapshot(self) -> Snapshot | None:
        state = self.replica.state
        return None if state.query_definition is None else state.get_snapshot(state.query_definition)

    def get_indexing_state(self) -> tuple[IndexingState, str | None]:
        """Return the state and the stall reason."""
        self._observe_state()
        state, now = self.replica.state, time.monotonic()
        watermark = state.get_watermark(state.definition) if state.definition else None
        is_settled = self.has_current_config and state.pending_definition is None and watermark is not None
        if is_settled and state.definition is not None and watermark == state.definition.end_block:
            return "complete", None
        if state.stall_reason is not None:
            return "stalled", state.stall_reason
        report = state.head_report
        is_near_head = report is not None and report.head_block - (watermark or 0) <= MAX_LIVE_LAG_BLOCKS
        silent_seconds = now - self._report_time
        if silent_seconds > (LIVE_STALL_SECONDS if is_near_head else BACKFILL_STALL_SECONDS):
            is_cut_off = self.replica.get_read_age() > MAX_REPORT_AGE_SECONDS
            cause = "the metadata store is unreachable" if is_cut_off else "no leader or provider answers"
            return "stalled", f"No head was reported for {silent_seconds:.0f} seconds: {cause}."
        was_live = now - self._live_time <= LIVE_STALL_SECONDS
        return "live" if is_settled and is_near_head and was_live else "backfilling", None

    def select_definition(self, selection: Selection[FilterT]) -> ChainDefinition:
        """Return the definition that answers `selection` now."""
        state = self.replica.state
        if state.query_definition is not None and self.is_ready:
            try:
                return selection.choose_definition(state.query_definition, state.pending_query_definition)
            except InvalidFilterError:
                if self.has_current_config:
                    raise
        selection.get_filter(self.configured_definition)
        if self.replica.get_read_age() > MAX_REPORT_AGE_SECONDS:
            raise UnavailableError("The metadata store cannot be reached.")
        raise IncompleteRangeError(
            f"The leader has not loaded config version {self.configured_definition.version} yet.",
            watermark=None,
        )

    def get_confirmed_block(self, snapshot: Snapshot) -> int | None:
        """Return the highest block of a current snapshot that may be sent now."""
        confirmation = self.replica.state.confirmation
        if snapshot.watermark is not None and confirmation and confirmation.confirmed_block is not None:
            block_number = min(snapshot.watermark, confirmation.confirmed_block)
            if self.replica.is_confirmed(block_number):
                return max(block_number, snapshot.finalized_block or 0)
        return snapshot.finalized_block

    def _find_reached_head(self, watermark: int | None) -> int | None:
        """Return the newest fresh head at or below `watermark`.

        The report of a new block precedes its logs. Meanwhile the report before it is still fresh,
        so queries for `latest` do not queue up at every block.
        """
        for report in (self.replica.state.head_report, *reversed(self._head_reports)):
            if report is None or self.replica.get_report_age(report) >= MAX_REPORT_AGE_SECONDS:
                break
            if watermark is not None and report.head_block <= watermark:
                return report.head_block
        return None

    def _resolve_latest(self, snapshot: Snapshot) -> int:
        watermark = snapshot.watermark
        if watermark is not None and watermark == snapshot.definition.end_block:
            return watermark
        head_block = self._find_reached_head(watermark)
        if head_block is not None:
            return max(head_block, self.get_confirmed_block(snapshot) or 0)
        report = self.replica.state.head_report
        if report is not None and watermark is not None and report.head_block <= watermark:
            raise self._create_stale_error("to_block=latest needs a head")
        head_text = "" if report is None else f" of {report.head_block}"
        raise IncompleteRangeError(
            f"to_block=latest is not indexed yet: the watermark is at block {watermark or 0}{head_text}. "
            "Ask for to_block=watermark to read what is complete so far.",
            watermark=watermark,
        )

    def resolve_to_block(self, snapshot: Snapshot, request: RangeRequest) -> int:
        to_block, watermark = request.to_block, snapshot.watermark
        cursor = request.cursor
        if cursor is not None and cursor.last_block is not None:
            if isinstance(to_block, int):
                to_block = min(to_block, cursor.last_block) if request.descending else to_block
            elif not self.replica.state.is_abandoned(cursor.branch_epoch, cursor.last_block):
                to_block = cursor.last_block
        if to_block == "latest":
            return self._resolve_latest(snapshot)
        if isinstance(to_block, str):
            block_number = watermark if to_block == "watermark" else snapshot.finalized_block
            if block_number is None:
                raise IncompleteRangeError("No block is indexed yet.", watermark=watermark)
            return block_number
        if watermark is None or to_block > watermark:
            end_block = snapshot.definition.end_block
            is_past_end = end_block is not None and to_block > end_block
            end_text = f" Indexing stops at end_block {end_block}." if is_past_end else ""
            raise IncompleteRangeError(
                f"to_block={to_block} is above the watermark.{end_text} "
                "Ask for to_block=watermark to read what is complete so far.",
                watermark=watermark,
            )
        return to_block

    def _create_stale_error(self, subject: str) -> StaleHeadError:
        snapshot = self.get_active_snapshot()
        return StaleHeadError(
            f"{subject} that a provider confirmed within the last 5 seconds, and there is none. "
            "Retry, or ask for to_block=finalized.",
            finalized_block=snapshot.finalized_block if snapshot else None,
        )

    def check_epoch(self, branch_epoch: int) -> None:
        if branch_epoch > self.replica.state.branch_epoch:
            raise UnavailableError(f"This server has not reached branch epoch {branch_epoch}.")

    def _check_cursor(self, cursor: Cursor, is_resumable: bool) -> None:
        """The refusal's cursor names the current epoch, so a second, deeper reorg is refused too."""
        self.check_epoch(cursor.branch_epoch)
        state = self.replica.state
        ancestor_block = state.get_ancestor(cursor.branch_epoch)
        if ancestor_block is not None and ancestor_block < cursor.covered_block:
            resumed = cursor.move(get_block_end(ancestor_block), state.branch_epoch)
            raise ReorgError(ancestor_block, encode_cursor(resumed) if is_resumable else None)

    def _check_branch(self, branch_epoch: int, block_number: int) -> None:
        ancestor_block = self.replica.state.get_ancestor(branch_epoch)
        if ancestor_block is not None and ancestor_block < block_number:
            raise ReorgError(ancestor_block)

    def check_block(self, snapshot: Snapshot, block_number: int) -> None:
        """Raise unless this block of `snapshot` may be sent now."""
        self._check_branch(snapshot.branch_epoch, block_number)
        if not self.replica.is_confirmed(block_number):
            raise self._create_stale_error(f"Block {block_number} is not finalized. It needs a branch")

    def _select_cursor_definition(self, cursor: Cursor, selection: Selection[FilterT]) -> ChainDefinition:
        """Keep the pages of one range under the sources of its first page, also after a config switch."""
        definition = self.select_definition(selection)
        if cursor.last_block is None or cursor.source_digest == selection.get_source_digest(definition):
            return definition
        if cursor.config_version not in self._definitions:
            raise InvalidRequestError(
                f"cursor belongs to config version {cursor.config_version}, whose sources have changed. "
                "Read again without it."
            )
        return self._definitions[cursor.config_version]

    def _try_pin(self, request: RangeRequest, selection: Selection[FilterT]) -> PinnedRange:
        if request.anchor is not None:
            self.check_epoch(request.anchor.branch_epoch)
            self._check_branch(*request.anchor)
        cursor = request.cursor
        if cursor is None:
            definition = self.select_definition(selection)
        else:
            definition = self._select_cursor_definition(cursor, selection)
            self._check_cursor(
                cursor, not request.descending and definition in self.replica.state.query_definitions
            )
        snapshot = self.replica.state.get_snapshot(definition)
        last_block = self.resolve_to_block(snapshot, request)
        self.check_block(snapshot, last_block)
        first_block = request.first_block if cursor is None else max(request.first_block, cursor.first_block)
        after = None if cursor is None else cursor.position
        return PinnedRange(snapshot, ScanRange(first_block, last_block, request.descending, after))

    async def wait_until_accepted(self, attempt: Callable[[], ResultT], deadline: float) -> ResultT:
        """Call `attempt` after each commit until it raises no temporary refusal, or `deadline` passes."""
        while True:
            try:
                return attempt()
            except RefusalError as error:
                remaining_seconds = deadline - time.monotonic()
                if error.http_status != UnavailableError.http_status or remaining_seconds <= 0:
                    raise
            await self.replica.wait_for_change(remaining_seconds)

    async def pin(self, request: RangeRequest, selection: Selection[FilterT]) -> PinnedRange:
        """Wait until the range is complete and confirmed, and return it with its snapshot."""
        return await self.wait_until_accepted(lambda: self._try_pin(request, selection), request.deadline)

    async def confirm(self, snapshot: Snapshot, block_number: int, deadline: float) -> None:
        """Wait until this block of `snapshot` may be sent. The caller must send it without awaiting."""
        await self.wait_until_accepted(lambda: self.check_block(snapshot, block_number), deadline)

    @contextlib.asynccontextmanager
    async def guard_reads(self) -> AsyncIterator[None]:
        """Turn object store failures into refusals, and report damaged objects for repair."""
        try:
            yield
        except (MissingObjectError, CorruptObjectError) as error:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1.0):
                    await self.replica.report_corrupt_object(error.key)
            raise UnavailableError(f"{error} Its blocks will be fetched again.") from error
        except ObjectStoreError as error:
            raise UnavailableError("The object store cannot be reached.") from error

    async def read(
        self,
        request: RangeRequest,
        selection: Selection[FilterT],
        read_range: Callable[[PinnedRange], Awaitable[ResultT]],
    ) -> ResultT:
        """Pin the range, read it, and return the result only if it may be sent now."""
        for _ in range(MAX_READ_ATTEMPTS):
            pinned = await self.pin(request, selection)
            async with self.guard_reads():
                result = await read_range(pinned)
            with contextlib.suppress(ReorgError):
                await self.confirm(pinned.snapshot, pinned.last_block, request.deadline)
                return result
            # A slow read may have used up the timeout, and the new branch needs a moment.
            request = replace(request, start_time=time.monotonic())
        raise StaleHeadError(f"The branch changed during each of {MAX_READ_ATTEMPTS} attempts to read it.")
