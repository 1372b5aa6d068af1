"""Checks and commits the reports of one chain's verification tasks."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

from chainfill.coordinator.committer import CommitCallback, Committer
from chainfill.coordinator.maintenance.verification.levels import MAX_RANGE_COUNT
from chainfill.coordinator.maintenance.verification.planner import (
    VerificationLease,
    VerificationLoad,
    VerificationPlanner,
)
from chainfill.coordinator.maintenance.verification.warnings import build_warning, explain_stall
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.operations import Operation
from chainfill.metastore.progress import VerificationProgress
from chainfill.model.config.model import ChainConfig
from chainfill.protocol import VerificationReport
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.storage.record_builder import create_id

logger = logging.getLogger(__name__)

PROMOTION_SECONDS = 1.0
IDLE_SECONDS = 5.0
"""Between promotions, and between updates of the progress, while the planner has no work."""
MAX_PROMOTION_ENTRY_COUNT = 8
"""In a row, while each is full."""
MAX_BATCH_REPORT_COUNT = 100
"""Their operations fit one log entry, with any number of sources."""
BATCH_INTERVAL_SECONDS_PER_TASK = 0.0004
"""The promotions after each batch visit the blocks of every running task."""

FindMismatch = Callable[[Sequence[ReferenceLog], bool], Awaitable[str | None]]


class _CheckedReport(NamedTuple):
    lease: VerificationLease
    report: VerificationReport
    callback: CommitCallback


def _is_confirmation(report: VerificationReport) -> bool:
    """Tell whether `report` has few operations, none of which can void another report."""
    has_findings = (
        report.wrong_blocks or report.repaired_blocks or report.disputed_blocks or report.undecided_blocks
    )
    return not (has_findings or report.unconfirmed_ranges) and len(report.proven_ranges) <= 1


class VerificationDriver:
    def __init__(
        self,
        chain: ChainConfig,
        state: ChainState,
        committer: Committer,
        permits: LocalPermitSource,
        find_mismatch: FindMismatch,
        has_other_work: Callable[[], bool],
    ) -> None:
        self._name = chain.definition.name
        self.planner = VerificationPlanner(
            state,
            chain.endpoints,
            partial(permits.list_endpoints_with_range, self._name),
            create_id,
            bool(chain.portal),
        )
        self._endpoints = chain.endpoints
        self._state = state
        self._committer = committer
        self._permits = permits
        self._find_mismatch = find_mismatch
        self._has_other_work = has_other_work
        self._idle_progress: tuple[float, VerificationProgress] | None = None
        """With the time at which it expires."""
        self._reports: asyncio.Queue[tuple[VerificationReport, CommitCallback]] = asyncio.Queue()
        self._confirmations: asyncio.Queue[_CheckedReport] = asyncio.Queue()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._promote_blocks())
            group.create_task(self._commit_confirmations())
            while True:
                group.create_task(self._check_report(*await self._reports.get()))

    def observe_load(self, worker_count: int) -> None:
        permits, name = self._permits, self._name
        load = VerificationLoad(
            self._has_other_work(),
            permits.has_spare_rate(name),
            worker_count,
            permits.describe_endpoints(name),
            partial(permits.get_response_age, name),
            partial(permits.get_failure_age, name),
        )
        self.planner.observe_load(load, permits.read_lease_clock())

    def submit_report(self, report: VerificationReport, callback: CommitCallback) -> None:
        """Call `callback` with None once the report is committed, or with the reason of its rejection."""
        self._reports.put_nowait((report, callback))

    def get_stall_reason(self) -> str | None:
        return explain_stall(self._state, self.planner, self._endpoints)

    def get_progress(self) -> VerificationProgress:
        planner, now = self.planner, time.monotonic()
        if self._idle_progress is not None and now < self._idle_progress[0] and planner.is_idle:
            return self._idle_progress[1]
        progress = VerificationProgress(
            len(planner.leases),
            list(map(planner.get_compared_block, planner.rechecks)),
            list(map(planner.get_compared_block, planner.block_checks)),
            build_warning(self._state, planner, self._endpoints),
        )
        self._idle_progress = (now + IDLE_SECONDS, progress) if planner.is_idle else None
        return progress

    async def _promote_blocks(self) -> None:
        """Also without a report, since the level may stop waiting for a silent endpoint."""
        while True:
            await asyncio.sleep(IDLE_SECONDS if self.planner.is_idle else PROMOTION_SECONDS)
            await self._commit_promotions()

    async def _commit_promotions(self) -> None:
        operations: list[Operation] = []

        def decide_operations() -> list[Operation]:
            operations[:] = self.planner.decide_promotions()
            return operations

        for _ in range(MAX_PROMOTION_ENTRY_COUNT):
            if not await self._committer.commit(decide_operations) or len(operations) < MAX_RANGE_COUNT:
                break

    async def _check_report(self, report: VerificationReport, callback: CommitCallback) -> None:
        if (lease := self.planner.leases.get(report.task_id)) is None:
            callback("the task has lost its lease")
            return
        references = [block.reference for block in report.wrong_blocks]
        is_urgent = bool(references) or not lease.task.is_background
        if (report.compared_blocks or references) and (
            reason := await self._find_mismatch(references, is_urgent)
        ):
            callback(reason)
        elif _is_confirmation(report):
            self._confirmations.put_nowait(_CheckedReport(lease, report, callback))
        else:
            await self._commit_reports([_CheckedReport(lease, report, callback)])

    async def _commit_confirmations(self) -> None:
        """They share log entries, since a thousand tasks send hundreds a second."""
        queue = self._confirmations
        while True:
            batch = [await queue.get()]
            batch += [queue.get_nowait() for _ in range(min(queue.qsize(), MAX_BATCH_REPORT_COUNT - 1))]
            await self._commit_reports(batch)
            if len(batch) < MAX_BATCH_REPORT_COUNT:
                await asyncio.sleep(len(self.planner.leases) * BATCH_INTERVAL_SECONDS_PER_TASK)

    async def _commit_reports(self, batch: list[_CheckedReport]) -> None:
        planner = self.planner
        decisions: list[list[Operation] | None] = []

        def decide_operations() -> list[Operation]:
            decisions.extend(planner.decide_operations(lease, report) for lease, report, _ in batch)
            return [operation for decision in decisions for operation in decision or ()]

        is_rejected = not await self._committer.commit(decide_operations) and any(decisions)
        if is_rejected and len(batch) > 1:
            for item in batch:
                await self._commit_reports([item])
            return
        accepted = []
        for item, decision in zip(batch, decisions, strict=True):
            if is_rejected or decision is None:
                item.lease.is_void = True
                item.callback("the blocks have changed since they were compared")
            else:
                planner.record_report(item.lease, item.report)
                self._idle_progress = None
                self._log_report(item.report)
                accepted.append(item)
        if any(item.report.compared_blocks for item in accepted):
            await self._commit_promotions()
        for item in accepted:
            item.callback(None)

    def _log_report(self, report: VerificationReport) -> None:
        if numbers := sorted(block.reference.block_number for block in report.wrong_blocks):
            logger.warning(
                "Repairing %d wrong blocks of chain %s, from block %d", len(numbers), self._name, numbers[0]
            )
        for number, reason in sorted(report.undecided_blocks.items())[:1]:
            logger.error("Block %d of chain %s may be wrong: %s", number, self._name, reason)
