"""Runs one leased verification task: compares, reports, and repairs the blocks that it has found wrong."""

import asyncio
from collections.abc import Callable

from chainfill.metastore.coverage import get_child_source_mask, get_gate_mask
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.operations import FetchContext
from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.model.logs import LogBatch
from chainfill.protocol import CommitRequest, VerificationMethod, VerificationTask
from chainfill.rpc.endpoint_client import PAUSE_MESSAGE, EndpointClient
from chainfill.rpc.endpoints.observations import ObservedContradiction
from chainfill.rpc.endpoints.permits import CallPurpose, PermitRequest, build_release_report
from chainfill.rpc.endpoints.scoped_permits import ScopedPermitSource
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.request_context import RequestContext
from chainfill.storage.record_comparison import compare_records
from chainfill.storage.record_content import read_block_rows
from chainfill.verification.comparison import has_other_timestamp, have_same_logs
from chainfill.verification.settlement import Reading, Undecided
from chainfill.worker.chain_view import ChainView
from chainfill.worker.tasks.runner import TaskError, WorkerResources
from chainfill.worker.tasks.verification.block_check import BlockCheck
from chainfill.worker.tasks.verification.block_repair import build_repaired_record
from chainfill.worker.tasks.verification.findings import Findings
from chainfill.worker.tasks.verification.history_search import find_history_start
from chainfill.worker.tasks.verification.pruned_sources import PrunedSourceCheck
from chainfill.worker.tasks.verification.range_reader import RangeReader
from chainfill.worker.tasks.verification.recheck import Recheck
from chainfill.worker.tasks.verification.settler import EARLIER_READ, BlockSettler
from chainfill.worker.tasks.verification.stored_rows import Partition, StoredRows

BACKGROUND_REPORT_SECONDS = 5.0
"""Each report costs a call to each endpoint, with which the leader checks their network."""
REPAIR_DELAY_SECONDS = 2.0
"""After its first finding a task goes on for this long, so that one rewrite repairs several blocks."""
YIELD_SECONDS = 0.25
LEADER_INDEX = -1
"""Stands for the endpoint of the settled logs that the leader has kept."""
_PURPOSES = {
    VerificationMethod.RECHECK: CallPurpose.RECHECK,
    VerificationMethod.BLOCK_CHECK: CallPurpose.PROOF,
    VerificationMethod.REPAIR: CallPurpose.REPAIR,
}


class VerificationRunner:
    def __init__(
        self,
        task: VerificationTask,
        view: ChainView,
        endpoints: tuple[Endpoint, ...],
        resources: WorkerResources,
        must_yield: Callable[[], bool],
    ) -> None:
        """`must_yield` tells whether the worker's other tasks lack CPU time or memory."""
        self.task = task
        self._view = view
        self._resources = resources
        self._must_yield = must_yield
        self._chain = ChainConfig(view.definitions[task.definition_version], endpoints)
        self._matcher = view.children.create_matcher(self._chain.definition)
        self._permits = ScopedPermitSource(
            resources.link,
            _PURPOSES[task.method],
            task.is_background,
            is_for_pending_config=task.is_for_pending_config,
        )
        self._all_rows = StoredRows(resources.blobs, self._matcher, task.records)
        repair_permits = ScopedPermitSource(resources.link, CallPurpose.REPAIR)
        self._clients = {index: self._create_client(repair_permits, index) for index in task.limits}
        self._findings = Findings(task, BlockSettler(task, self._all_rows, self._clients))

    async def run(self) -> None:
        task, definition = self.task, self._chain.definition
        await self._view.wait_for_frontier(definition, get_child_source_mask(definition), task.last_block)
        with InvalidLogScope(definition.sources, self._matcher.child_sets).activate():
            comparison = asyncio.create_task(self._compare_blocks())
            try:
                await self._report_progress(comparison)
            finally:
                comparison.cancel()
                await asyncio.wait([comparison])
        await self._send_report()
        for index, contradiction in self._findings.contradictions.items():
            self._clients[index].report(ObservedContradiction(contradiction))
        await self._repair_blocks()
        if not comparison.cancelled():
            comparison.result()

    def _create_client(self, permits: ScopedPermitSource, index: int) -> EndpointClient:
        client = EndpointClient(self._chain, self._resources.transport, permits, index, self.task.first_block)
        client.limits = self.task.limits[index]
        return client

    async def _compare_blocks(self) -> None:
        task, blobs, findings = self.task, self._resources.blobs, self._findings
        stored = StoredRows(blobs, self._matcher, task.records, task.event_mask, task.child_mask)
        client = self._create_client(self._permits, task.endpoint_index)
        if task.searches_history:
            [log_filter, *_] = findings.settler.build_filters(client, task.last_block)
            findings.report.history_start = await find_history_start(client, task, stored, log_filter)
            if findings.report.history_start > task.first_block:
                return
        if task.method is VerificationMethod.REPAIR:
            await self._settle_marked_blocks()
        # Range queries that are known to omit logs would confirm an omission.
        elif task.method is VerificationMethod.BLOCK_CHECK or client.limits.admission.workaround.reads_blocks:
            pruned_sources = PrunedSourceCheck(task, blobs, self._matcher, findings, client)
            await BlockCheck(task, stored, findings, client, pruned_sources).run()
        else:
            with self._resources.recheck_budget.reserve_rows(task) as part:
                stored = StoredRows(blobs, self._matcher, part.records, task.event_mask, task.child_mask)
                await Recheck(part, stored, findings, RangeReader(self._open_exchange, client)).run()

    async def _settle_marked_blocks(self) -> None:
        shown = {
            number: [Reading(LEADER_INDEX, LogBatch.unpack(*logs), EARLIER_READ)] if logs else []
            for number, logs in self.task.settled_logs.items()
        }
        await asyncio.gather(*map(self._findings.settler.exclude_fork, self.task.marked_run_ends))
        errors = []
        for number, outcome in zip(shown, await self._findings.settle_blocks(shown), strict=True):
            if isinstance(outcome, Undecided):
                errors.append(outcome.reason)
            elif outcome.wrong_block is None:
                self._findings.report.repaired_blocks.append(number)
        if errors:
            raise TaskError(errors[0])

    async def _open_exchange(self, priority: int, call_count: int) -> RequestContext:
        task, chain = self.task, self._chain
        while task.is_background and self._must_yield():
            await asyncio.sleep(YIELD_SECONDS)
        permit = await self._permits.acquire(
            PermitRequest(chain.definition.name, priority, call_count, task.endpoint_index)
        )
        if permit.pause_seconds:
            self._permits.report(build_release_report(chain.definition.name, permit))
            raise TaskError(PAUSE_MESSAGE)
        endpoint = chain.endpoints[task.endpoint_index]
        return RequestContext(chain.definition, endpoint, permit, self._resources.transport, self._permits)

    async def _report_progress(self, comparison: asyncio.Task[None]) -> None:
        """Return once `comparison` has ended, or shortly after it has found a fault."""
        interval = BACKGROUND_REPORT_SECONDS if self.task.is_background else self.task.report_seconds
        fault = asyncio.create_task(self._findings.has_fault.wait())
        try:
            while not (comparison.done() or fault.done()):
                await asyncio.wait([comparison, fault], timeout=interval, return_when=asyncio.FIRST_COMPLETED)
                if not comparison.done():
                    await self._send_report()
        finally:
            fault.cancel()
        if self.task.method is VerificationMethod.REPAIR:
            await asyncio.wait([comparison])
        await asyncio.wait([comparison], timeout=REPAIR_DELAY_SECONDS)

    async def _send_report(self) -> None:
        if (reason := await self._resources.link.send_report(self._findings.take_report())) is not None:
            raise TaskError(f"its report was rejected: {reason}")

    async def _repair_blocks(self) -> None:
        """Children come last, since a change of them discards what depends on them."""
        settled = {
            number: LogBatch.unpack(*block.logs)
            for number, block in sorted(self._findings.wrong_blocks.items())
        }
        for partition in sorted(self._all_rows.partitions, key=lambda item: item.kind) if settled else ():
            for record in partition.records:
                own = {
                    key: logs
                    for key, logs in settled.items()
                    if record.first_block <= key <= record.last_block
                }
                if own and await self._repair_record(partition, record, own):
                    return  # The blocks stay marked until the dependent sources have been fetched again.
        if settled:
            self._findings.report.repaired_blocks += settled
            await self._send_report()

    async def _repair_record(
        self, partition: Partition, stored: ManifestEntry, settled: dict[int, LogBatch]
    ) -> bool:
        """Return whether the record's children have changed."""
        task, view, blobs = self.task, self._view, self._resources.blobs
        for number, logs in settled.items():
            rows = partition.select_stored_rows(
                await read_block_rows(blobs, stored, range(number, number + 1))
            )
            expected = partition.select_expected_rows(self._matcher, logs)
            if (
                not have_same_logs(rows, expected)
                or (rows.log_index != expected.log_index).any()
                or (rows.transaction_index != expected.transaction_index).any()
                or (rows.transaction_hash != expected.transaction_hash).any()
                or (rows.block_hash != expected.block_hash).any()
                or has_other_timestamp(rows, expected.block_timestamp.max(initial=0))
            ):
                break
        else:
            return False
        await view.wait_for_frontier(
            self._chain.definition,
            get_gate_mask(self._chain.definition, stored.kind, partition.source_mask),
            stored.last_block,
        )
        builder = await build_repaired_record(blobs, self._matcher, partition, stored, settled)
        record = await builder.save(blobs, view.object_namespace, view.object_generation)
        difference = await compare_records(blobs, stored, record)
        context = FetchContext(
            task.definition_version, task.branch_epoch, record.last_block, task.fetch_epoch
        )
        request = CommitRequest(
            task.chain, task.id, context, record, (stored.id,), difference, settled_blocks=tuple(settled)
        )
        if (reason := await self._resources.link.request_commit(request)) is not None:
            raise TaskError(f"the repair of block {min(settled)} was rejected: {reason}")
        return difference.child_set_change is not None
