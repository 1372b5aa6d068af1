"""Admits a chain's portal for its missing blocks, and withdraws it when it fails or proves wrong.

See journal/portal-source.md.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable

import msgspec

from chainfill.coordinator.portal.planner import MIN_BLOCK_COUNT, PortalPlanner
from chainfill.ingest.sources.portal.admission import examine_portal, explain_unused_portal, retry_request
from chainfill.ingest.sources.portal.client import PortalClient, PortalError
from chainfill.ingest.sources.portal.messages import PortalAccess, PortalContradiction, PortalCounts
from chainfill.ingest.sources.portal.samples import ContradictionError, SampleReader
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.election import Leadership
from chainfill.metastore.operations import Assure, InvalidateSources, Operation
from chainfill.metastore.portal_state import PortalState, read_portal_state, save_portal_state
from chainfill.metastore.progress import PortalProgress, PortalUse
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.config.model import MAX_BLOCK, Endpoint
from chainfill.protocol import CommitRequest, TaskStatus
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats

logger = logging.getLogger(__name__)

TICK_SECONDS = 0.1
IDLE_TICK_SECONDS = 2.0
EXAMINATION_TIMEOUT_SECONDS = 120.0
MAX_AWAITED_SECONDS = 8.0
FAILURE_RETRY_SECONDS = 30.0
CONTRADICTION_RETRY_SECONDS = 600.0
MAX_RETRY_DOUBLINGS = 5


class PortalDriver:
    def __init__(
        self,
        client: ChainClient,
        replica: ChainReplica,
        leadership: Leadership,
        permits: LocalPermitSource,
        planner: PortalPlanner,
    ) -> None:
        self.trust = EndpointOmissionStats()
        """Has the suspect blocks until `SuspectRanges` has committed them."""
        self._client = client
        self._definition = client.chain.definition
        self._portal = client.chain.portal or None
        self._state = replica.state
        self._store = replica.store
        self._leadership = leadership
        self._permits = permits
        self._planner = planner
        planner.is_awaited = self._portal is not None
        self._saved = PortalState()
        self._served_blocks = BlockSet()
        self._suspect_block: int | None = None
        self._counts = PortalCounts()
        self._use: PortalUse = "idle"
        self._warning: str | None = None
        self._retry_time = -math.inf
        self._failure_count = self._contradiction_count = 0

    async def load_state(self) -> None:
        """Call before workers connect. A portal that is no longer configured may have served blocks."""
        self._saved = await read_portal_state(self._store, self._definition.key)
        self._served_blocks, self._suspect_block = (
            BlockSet(self._saved.served_ranges),
            self._saved.suspect_block,
        )
        self._check_wrong_blocks()

    async def run(self) -> None:
        while self._portal is not None or self._saved.served_ranges:
            is_starting = self._portal is not None and self._state.backfill_end_block is None
            try:
                with contextlib.suppress(MetadataUnavailableError):
                    await self._update_use()
            finally:
                self._release_endpoints()
            self._planner.is_awaited = is_starting and self._use == "idle" and not self._planner.blocks
            await asyncio.sleep(TICK_SECONDS if is_starting else IDLE_TICK_SECONDS)

    def submit_record(
        self, accept: Callable[[CommitRequest], None], reject: Callable[[str], None], request: CommitRequest
    ) -> None:
        """A record that was on its way during a contradiction might escape the repair."""
        if self._served_blocks.list_gaps(request.record.first_block, request.record.last_block):
            reject("the portal has been rejected")
        else:
            accept(request)

    def record_status(self, previous: TaskStatus, status: TaskStatus) -> None:
        if status.portal is None:
            return
        self._counts.add_counts(status.portal.counts)
        if previous.portal is not None:
            self._counts.add_counts(previous.portal.counts, -1)
        if status.next_block > previous.next_block:
            self._planner.record_progress()

    def record_contradiction(self, contradiction: PortalContradiction) -> None:
        """The task that has found it may be one of an earlier leader."""
        if self._use != "rejected":
            self._reject_portal(contradiction)

    def record_task_failure(self, status: TaskStatus, error: str) -> None:
        if self._use != "rejected" and self._planner.record_failure(status):
            self._record_failure(error)

    def handle_commit(self, operation: Operation) -> None:
        if isinstance(operation, Assure):
            self._check_wrong_blocks()
        elif isinstance(operation, InvalidateSources):
            number = operation.change.block_number
            if self._served_blocks.overlaps(number, number):
                self._reject_portal(PortalContradiction(number, f"the children of block {number} were wrong"))

    def get_progress(self, stream_count: int) -> PortalProgress | None:
        if self._portal is None:
            return None
        return PortalProgress(
            self._portal.label,
            "streaming" if stream_count else self._use,
            self._warning and f"{self._portal.label}: {self._warning}",
            stream_count,
            list(self._planner.blocks),
            **msgspec.structs.asdict(self._counts),
        )

    def _check_wrong_blocks(self) -> None:
        for first_block, last_block in self._served_blocks:
            if (number := self._state.assurance.find_wrong_block(first_block, last_block)) is not None:
                self._reject_portal(
                    PortalContradiction(number, f"the verification found block {number} wrong")
                )
                return

    def _withdraw_blocks(self) -> None:
        """All that the portal has served is fetched again, with the watermark below it meanwhile."""
        self._planner.clear_blocks()
        for blocks in self._served_blocks:
            self.trust.admission.record_query(blocks, is_outdated=True)
        self._served_blocks = BlockSet()

    def _reject_portal(self, contradiction: PortalContradiction) -> None:
        self._withdraw_blocks()
        self._use, self._suspect_block = "rejected", contradiction.block_number
        self._set_warning(f"{contradiction.reason}, so the endpoints fetch its blocks")
        self._postpone_examination(CONTRADICTION_RETRY_SECONDS, self._contradiction_count)
        self._contradiction_count += 1

    def _record_failure(self, error: str) -> None:
        self._use = "failing"
        self._set_warning(f"{error}. The endpoints fetch the blocks that it does not serve")
        if time.monotonic() >= self._retry_time:  # The tasks of one outage count once.
            self._postpone_examination(FAILURE_RETRY_SECONDS, self._failure_count)
            self._failure_count += 1

    def _postpone_examination(self, seconds: float, repeat_count: int) -> None:
        self._retry_time = time.monotonic() + seconds * 2 ** min(repeat_count, MAX_RETRY_DOUBLINGS)

    def _set_warning(self, warning: str) -> None:
        if warning != self._warning and self._portal is not None:
            logger.warning("The portal of chain %s: %s", self._definition.name, warning)
        self._warning = warning

    async def _save_state(self) -> bool:
        """Withdrawn blocks stay in the stored state until the commit log has them as suspect."""
        pending = self.trust.admission.suspect_blocks
        ranges = BlockSet([*self._served_blocks, *([pending] if pending else [])])
        state = PortalState(tuple(ranges), self._suspect_block)
        if state != self._saved and await save_portal_state(
            self._store, self._leadership, self._definition.key, state
        ):
            self._saved = state
        return state == self._saved

    async def _update_use(self) -> None:
        profile = self._permits.get_profile(self._definition.name)
        if self._use != "unused" and (reason := explain_unused_portal(self._definition, profile)):
            if profile is not None and profile.has_logs_outside_root:
                self._withdraw_blocks()
            self._use = "unused"
            self._set_warning(f"it is not used, since {reason}")
        if self._use == "failing" and not self._list_missing_ranges(range(MAX_BLOCK)):
            self._use, self._warning = "idle", None  # The endpoints have fetched what it did not serve.
        is_due = await self._save_state() and self._use != "unused" and time.monotonic() >= self._retry_time
        if is_due and self._portal is not None and self._list_missing_ranges(range(MAX_BLOCK)):
            self._planner.is_awaited = self._warning is None
            timer = asyncio.get_running_loop().call_later(MAX_AWAITED_SECONDS, self._release_endpoints)
            try:
                await self._try_admission(self._portal)
            finally:
                timer.cancel()

    def _release_endpoints(self) -> None:
        self._planner.is_awaited = False

    def _list_missing_ranges(self, available: range) -> list[tuple[int, int]]:
        """Return the unsaved blocks that the portal does not have yet, if they are many."""
        state = self._state
        if not state.definitions or state.backfill_end_block is None:
            return []
        definition = state.definitions[-1]
        end_block = MAX_BLOCK if definition.end_block is None else definition.end_block
        last_block = min(available.stop - 1, state.backfill_end_block, end_block)
        ranges = [
            gap
            for first, last in state.coverage.find_missing_blocks(definition)
            if max(first, available.start) <= min(last, last_block)
            for gap in self._planner.blocks.list_gaps(max(first, available.start), min(last, last_block))
        ]
        return ranges if sum(last - first + 1 for first, last in ranges) >= MIN_BLOCK_COUNT else []

    async def _try_admission(self, portal: Endpoint) -> None:
        contradiction_count, self._use = self._contradiction_count, "examining"
        try:
            async with (
                asyncio.timeout(EXAMINATION_TIMEOUT_SECONDS),
                PortalClient(portal, self._counts) as client,
            ):
                available = await retry_request(client.fetch_available_blocks)
                if not self._list_missing_ranges(range(MAX_BLOCK)):
                    self._use = "idle"  # The endpoints have been faster.
                    return
                if not (ranges := self._list_missing_ranges(available)):
                    raise PortalError(f"it has only blocks {available.start} to {available.stop - 1}")
                blocks, name = range(ranges[0][0], ranges[-1][1] + 1), self._definition.name
                endpoint_indexes = self._permits.list_endpoints_with_range(name, blocks[0], blocks[-1])
                if not endpoint_indexes:
                    raise PortalError(f"no endpoint has block {blocks.start}, to compare it")
                samples = SampleReader(self._client, endpoint_indexes, self._counts)
                suspect_block = self._suspect_block if self._suspect_block in available else None
                await examine_portal(
                    client, samples, self._state.definitions[-1].sources, blocks, suspect_block
                )
        except ContradictionError as error:
            self._reject_portal(error.contradiction)
            return
        except (PortalError, TimeoutError) as error:
            if contradiction_count == self._contradiction_count:
                self._record_failure(str(error) or "its samples have timed out")
            return
        if contradiction_count == self._contradiction_count:
            for first_block, last_block in ranges:
                self._served_blocks.add(first_block, last_block)
        if await self._save_state() and contradiction_count == self._contradiction_count:
            logger.info("Chain %s reads blocks %d to %d from its portal", name, blocks[0], blocks[-1])
            self._use, self._warning = "idle", None
            indexes = tuple(endpoint_indexes)
            access = PortalAccess(portal, indexes, samples.max_range, samples.has_untimed_endpoint)
            self._planner.add_blocks(access, ranges)
