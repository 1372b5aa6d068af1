"""Checks and commits the reports of one chain's verification tasks."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from chainfill.coordinator.committer import CommitCallback, Committer
from chainfill.coordinator.maintenance.verification.planner import VerificationLoad, VerificationPlanner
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

FindMismatch = Callable[[Sequence[ReferenceLog], bool], Awaitable[str | None]]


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
            state, chain.endpoints, partial(permits.list_endpoints_with_range, self._name), create_id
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

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._promote_blocks())
            while True:
                group.create_task(self._handle_report(*await self._reports.get()))

    def observe_load(self, worker_count: int) -> None:
        permits, name = self._permits, self._name
        load = VerificationLoad(
            self._has_other_work(),
            permits.has_spare_rate(name),
            worker_count,
            permits.describe_endpoints(name),
        )
        self.planner.observe_load(load, time.monotonic())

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
        """Also without a report, since the level may stop waiting for a weak endpoint."""
        while True:
            await asyncio.sleep(IDLE_SECONDS if self.planner.is_idle else PROMOTION_SECONDS)
            await self._committer.commit(self.planner.decide_promotions)

    async def _handle_report(self, report: VerificationReport, callback: CommitCallback) -> None:
        callback(await self._commit_report(report))

    async def _commit_report(self, report: VerificationReport) -> str | None:
        planner = self.planner
        if (lease := planner.leases.get(report.task_id)) is None:
            return "the task has lost its lease"
        references = [block.reference for block in report.wrong_blocks]
        is_urgent = bool(references) or not lease.task.is_background
        if (report.compared_blocks or references) and (
            reason := await self._find_mismatch(references, is_urgent)
        ):
            return reason
        decision: list[Operation] | None = []

        def decide_operations() -> list[Operation]:
            nonlocal decision
            decision = planner.decide_operations(lease, report)
            return decision or []

        if not await self._committer.commit(decide_operations) and decision != []:
            lease.is_void = True
            return "the blocks have changed since they were compared"
        planner.record_report(lease, report)
        self._idle_progress = None
        self._log_report(report)
        if report.compared_blocks:
            await self._committer.commit(planner.decide_promotions)
        return None

    def _log_report(self, report: VerificationReport) -> None:
        if numbers := sorted(block.reference.block_number for block in report.wrong_blocks):
            logger.warning(
                "Repairing %d wrong blocks of chain %s, from block %d", len(numbers), self._name, numbers[0]
            )
        for number, reason in sorted(report.undecided_blocks.items())[:1]:
            logger.error("Block %d of chain %s may be wrong: %s", number, self._name, reason)
