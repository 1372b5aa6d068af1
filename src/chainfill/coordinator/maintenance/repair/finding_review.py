"""Ends the findings that have outlasted their fault, about blocks and about endpoints.

Rules:

- An operator's repair overrules all that verification has read of its blocks before.
- An endpoint's own probe ends a finding once the omitted log is served. A false log never is. So a finding
  also ends if no endpoint shows its log, its endpoint has the block, and the store lacks the log, the root
  refutes it, or an operator's repair of the block is pending. The endpoint is then admitted anew.
"""

import asyncio
import contextlib
import logging
import time
from functools import partial

from msgspec import UNSET

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.coordinator.maintenance.verification.planner import VerificationPlanner
from chainfill.ingest.admission.witnesses import unite_logs
from chainfill.ingest.blocks.block_readings import BlockRoutes, list_readings, read_routes
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import DiscardFetches, MarkWrongBlocks, RecordKind
from chainfill.metastore.operations import Operation
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, ReferenceLog
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import CallPurpose
from chainfill.rpc.endpoints.state import FINDING_LIFETIME, HISTORY_PROBE_INTERVAL
from chainfill.rpc.errors import RpcError
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.record_content import read_block_rows
from chainfill.verification.settlement import Reading, drop_refuted_logs, has_exact_receipts
from chainfill.verification.verdicts import Proven

logger = logging.getLogger(__name__)

READ_COUNT = 8
"""Only some of the backends behind a URL may show a log."""
REVIEW_TIMEOUT_SECONDS = 120.0


class FindingReview:
    def __init__(
        self,
        state: ChainState,
        committer: Committer,
        tracker: RepairTracker,
        planner: VerificationPlanner,
        client: ChainClient,
        permits: LocalPermitSource,
        blobs: BlobStore,
    ) -> None:
        self._state = state
        self._committer = committer
        self._tracker = tracker
        self._planner = planner
        self._client = client
        self._permits = permits
        self._blobs = blobs
        self._name = client.chain.definition.name
        self._has_new_command = asyncio.Event()
        self._overruled_findings: set[tuple[int, Finding]] = set()
        """With their endpoint's index. An operator's repair of their block has begun since their review."""
        tracker.on_command = self._overrule_findings
        planner.wrong_blocks.is_repair_pending = tracker.has_pending_command

    async def run(self) -> None:
        reviewed: set[tuple[int, Finding]] = set()
        renewal_time = time.monotonic() + FINDING_LIFETIME
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_new_command.wait(), HISTORY_PROBE_INTERVAL)
            self._has_new_command.clear()
            if time.monotonic() >= renewal_time:
                reviewed, renewal_time = set(), time.monotonic() + FINDING_LIFETIME
                self._planner.wrong_blocks.allow_next_repair()
            overruled, self._overruled_findings = self._overruled_findings, set()
            for index, finding, log in self._list_findings():
                is_overruled = (index, finding) in overruled or self._tracker.has_pending_command(
                    log.block_number, log.block_number
                )
                if is_overruled or self._state.stall_reason or (index, finding) not in reviewed:
                    reviewed.add((index, finding))
                    await self._review_finding(index, finding, log, is_overruled)

    def _list_findings(self) -> list[tuple[int, Finding, ReferenceLog]]:
        return [
            (index, finding, finding.log)
            for index, stats in enumerate(self._permits.list_trust_states(self._name))
            for finding in stats.admission.current.findings
            if finding.log is not None
        ]

    def _overrule_findings(self, first_block: int, last_block: int) -> None:
        self._planner.wrong_blocks.forget_blocks(first_block, last_block)
        for lease in self._planner.leases.values():
            lease.is_void = True
        self._overruled_findings.update(
            (index, finding)
            for index, finding, log in self._list_findings()
            if first_block <= log.block_number <= last_block
        )
        self._has_new_command.set()

    async def _review_finding(
        self, index: int, finding: Finding, log: ReferenceLog, is_overruled: bool
    ) -> None:
        clients = []
        for key, status in enumerate(self._permits.describe_endpoints(self._name)):
            clients.append(client := self._client.select_endpoint(key, log.block_number))
            client.limits, client.purpose = status.limits, CallPurpose.ADMISSION
        with contextlib.suppress(TimeoutError, RpcError, ObjectStoreError):
            async with asyncio.timeout(REVIEW_TIMEOUT_SECONDS):
                stored = [] if is_overruled else await self._read_stored_logs(log)
                if not await self._is_false_log(clients, index, log, stored, is_overruled):
                    return
            if not is_overruled:
                self._planner.wrong_blocks.forget_blocks(log.block_number, log.block_number)
            if any(len(rows) >= log.log_count for rows in stored):
                await self._committer.commit(partial(self._decide_mark, log.block_number))
            if finding.history_start:  # A task that waits for the endpoint may have the log as a witness.
                await self._committer.commit(lambda: [DiscardFetches()])
            label = clients[index].endpoint.label
            logger.warning("%s is admitted anew, since this rested on a false log: %s", label, finding.reason)
            clients[index].report(AdmissionReport(expired_findings=(finding,)))

    def _decide_mark(self, number: int) -> list[Operation]:
        """Verification may have passed the block while its false log was served."""
        fingerprints = {source.fingerprint for item in self._state.definitions for source in item.sources}
        is_stored = self._state.get_records(RecordKind.EVENTS, number, number)
        return [MarkWrongBlocks(tuple(sorted(fingerprints)), (number,))] if is_stored else []

    async def _read_stored_logs(self, log: ReferenceLog) -> list[LogBatch]:
        """Return, for each record of its block, the rows with the address and the topic of `log`."""
        number = log.block_number
        records = [item for kind in RecordKind for item in self._state.get_records(kind, number, number)]
        batches = [await read_block_rows(self._blobs, item, range(number, number + 1)) for item in records]
        return [rows.take(build_reference_filter(log).match(rows)) for rows in batches]

    async def _is_false_log(
        self,
        clients: list[EndpointClient],
        index: int,
        log: ReferenceLog,
        stored: list[LogBatch],
        is_overruled: bool,
    ) -> bool:
        number, own = log.block_number, clients[index]
        others = [item for item in clients if item is not own and not _is_pruned(item, number)]
        for _ in range(READ_COUNT):
            for client in others:
                if await _read_absence(client, log) is None:
                    return False
            if (routes := await _read_absence(own, log)) is None or not (
                _has_block(own, routes, number)
                if is_overruled
                else self._is_refuted(own, routes, log, stored)
            ):
                return False
        return True

    def _is_refuted(
        self, client: EndpointClient, routes: BlockRoutes, log: ReferenceLog, stored: list[LogBatch]
    ) -> bool:
        """Tell whether the endpoint has the whole block, and `stored` has no `log` that may be true."""
        state, number, header = self._state, log.block_number, routes.header
        readings = _select_readings(routes, log)
        if header is None or (header.has_transactions and not any(map(has_exact_receipts, readings))):
            return False
        has_outside_logs = bool(client.limits.profile and client.limits.profile.has_logs_outside_root)
        is_saved = all(number <= (state.get_saved_block(item) or -1) for item in state.definitions)
        # Without a root, the profile rarely learns that the chain has system logs.
        may_be_outside = has_outside_logs or not any(isinstance(item.verdict, Proven) for item in readings)
        if may_be_outside and (not is_saved or state.assurance.has_wrong_block(number, number)):
            return False  # It may be a system log that is yet to be stored.
        kept = (drop_refuted_logs(rows, readings, has_outside_logs)[0] for rows in stored)
        return all(len(rows) < log.log_count for rows in kept)


async def _read_absence(client: EndpointClient, log: ReferenceLog) -> BlockRoutes | None:
    """Return the routes of the block of `log`, or None unless they answer and together lack it."""
    routes = await read_routes(client, [build_reference_filter(log)], log.block_number)
    if routes.header is None or routes.by_range is None or routes.by_range.may_be_truncated:
        return None
    # Only a query may show the system logs, and only the receipts some others.
    shown = unite_logs(*(item.logs for item in _select_readings(routes, log)))
    return None if len(shown) >= log.log_count else routes


def _select_readings(routes: BlockRoutes, log: ReferenceLog) -> list[Reading]:
    log_filter = build_reference_filter(log)
    return [
        item._replace(logs=item.logs.take(log_filter.match(item.logs))) for item in list_readings(0, routes)
    ]


def _is_pruned(client: EndpointClient, number: int) -> bool:
    """An endpoint that is excluded for an omitted log still has the block."""
    findings = client.limits.admission.findings
    return any(item.log is None and item.history_start > number for item in findings)


def _has_block(client: EndpointClient, routes: BlockRoutes, number: int) -> bool:
    vouched_block = client.endpoint.history_start_block
    is_vouched = vouched_block is not UNSET and vouched_block <= number
    return is_vouched or (routes.receipts is not None and routes.receipts.is_complete)
