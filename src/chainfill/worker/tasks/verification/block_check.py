"""Compares each block of a task with its receipts, and with a query by hash, which may show system logs."""

import asyncio
import time
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.ingest.blocks.block_readings import query_by_hash, query_by_range
from chainfill.ingest.blocks.old_forks import FORK_REASON, ForkSearch, read_header
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile
from chainfill.model.logs import LogBatch
from chainfill.protocol import VerificationTask
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import build_head_filter
from chainfill.rpc.request_context import wait_before_retry
from chainfill.verification.blocks import can_exclude
from chainfill.verification.comparison import compare_hashes, find_renumbered_blocks, has_other_timestamp
from chainfill.verification.settlement import Reading, Undecided
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable, Verdict
from chainfill.worker.tasks.runner import TaskError
from chainfill.worker.tasks.verification.findings import Findings
from chainfill.worker.tasks.verification.pruned_sources import PrunedSourceCheck
from chainfill.worker.tasks.verification.settler import EARLIER_READ, unite_logs
from chainfill.worker.tasks.verification.stored_rows import StoredRows, list_block_hashes

BLOCKS_PER_CALL_RATE = 0.1
"""A window then takes the calls of about a quarter of a second."""
MAX_WINDOW_BLOCK_COUNT = 64
MAX_WINDOW_ROW_COUNT = 32_768
"""A window holds each log about four times: stored, decoded, from receipts and from a query."""
ATTEMPT_COUNT = 3
_BLOOM_EXCLUDES = Unavailable("no receiptsRoot of the chain has been reproduced")


class _CheckedBlock(NamedTuple):
    header: BlockHeader
    verdict: Verdict
    receipt_logs: LogBatch
    queried_logs: LogBatch | None = None

    @property
    def is_answered(self) -> bool:
        return isinstance(self.verdict, Proven | Consistent) or self.queried_logs is not None


class BlockCheck:
    def __init__(
        self,
        task: VerificationTask,
        stored: StoredRows,
        findings: Findings,
        client: EndpointClient,
        pruned_sources: PrunedSourceCheck,
    ) -> None:
        self._task = task
        self._stored = stored
        self._findings = findings
        self._client = client
        self._pruned_sources = pruned_sources
        self._bloom_filter = build_head_filter(client.sources)
        self._forks = ForkSearch(client)
        self._last_headers: list[BlockHeader] = []

    async def run(self) -> None:
        """Raises `TaskError` if the endpoint serves none of the blocks at present."""
        task, findings, client = self._task, self._findings, self._client
        rate, size = task.calls_per_second, MAX_WINDOW_BLOCK_COUNT
        size = size if rate is None else min(size, 1 + int(BLOCKS_PER_CALL_RATE * rate))
        while window := range(findings.next_block, task.last_block + 1)[:size]:
            window = window[: max(1, MAX_WINDOW_ROW_COUNT // self._stored.estimate_block_rows(window))]
            start_time, call_count, weight = time.monotonic(), client.call_count, client.call_weight
            await self._check_window(window)
            findings.next_block = window.stop
            call_count, weight = max(1, client.call_count - call_count), client.call_weight - weight
            findings.report.call_weight += weight
            cost = weight if task.is_rate_weighted else call_count
            await asyncio.sleep(max(0.0, start_time + cost / rate - time.monotonic()) if rate else 0)

    async def _check_window(self, window: range) -> None:
        blocks: dict[int, _CheckedBlock] = {}
        for attempt in range(ATTEMPT_COUNT):
            numbers = [number for number in window if number not in blocks or not blocks[number].is_answered]
            if numbers:
                await wait_before_retry(4 * attempt)
                blocks |= {block.header.number: block for block in await self._read_blocks(numbers)}
        if self._client.has_skipped_calls or (
            sum(block.is_answered for block in blocks.values()) < len(window) and not await self._has_head()
        ):
            raise TaskError(f"it does not serve block {window.start} at present")
        partitions, shown = await self._stored.read_rows(window), {}
        self._findings.settler.has_header_timestamps |= any(
            block.header.timestamp in rows.slice_blocks(number, number).block_timestamp
            for number, block in blocks.items()
            for rows in partitions
        )
        for number in window:
            stored = [rows.slice_blocks(number, number) for rows in partitions]
            if (block := blocks.get(number)) is None:
                self._record_unproven_block(number, "its header is not served", is_confirmed=False)
            elif (readings := self._compare_block(block, stored)) is not None:
                shown[number] = readings
        for number, outcome in zip(shown, await self._findings.settle_blocks(shown), strict=True):
            if isinstance(outcome, Undecided) and isinstance(blocks[number].verdict, Mismatch):
                self._refuse_unserved_log(
                    blocks[number], [rows.slice_blocks(number, number) for rows in partitions]
                )
        await self._findings.settle_renumbered_blocks()
        await self._check_links([blocks[number].header for number in window if number in blocks], window)
        for number, block in blocks.items():
            if (
                isinstance(block.verdict, Unavailable)
                and block.verdict is not _BLOOM_EXCLUDES
                and number not in shown
            ):
                stored = [rows.slice_blocks(number, number) for rows in partitions]
                await self._pruned_sources.check_block(
                    block.header, block.receipt_logs, block.queried_logs, stored
                )

    async def _check_links(self, headers: list[BlockHeader], window: range) -> None:
        headers = self._last_headers + headers
        self._last_headers = headers[-1:]
        if window[-1] == self._task.last_block:
            headers += filter(None, [await read_header(self._client, window.stop)])
        try:
            numbers = await self._forks.find_fork(headers)
        except RpcError as error:
            raise TaskError(str(error)) from error
        if numbers:
            self._findings.refuse_blocks(numbers, FORK_REASON)

    def _refuse_unserved_log(self, block: _CheckedBlock, stored: list[LogBatch]) -> None:
        """The root shows that the block's receipts are wrong, and the bloom that a source is affected."""
        if self._pruned_sources.list_unserved_sources(block.header, [block.receipt_logs, *stored]):
            self._findings.report.disputed_blocks.setdefault(block.header.number, 1)
            self._findings.has_fault.set()

    async def _has_head(self) -> bool:
        try:
            return await self._client.get_tagged_header("latest") is not None
        except RpcError:
            return False

    async def _read_headers(self, numbers: Sequence[int]) -> list[BlockHeader]:
        try:
            headers = await self._client.get_headers(numbers, raises_if_pruned=False)
        except RpcError:
            # An error for one block must not hide the others.
            headers = [await read_header(self._client, number) for number in numbers if len(numbers) > 1]
        return [header for header in headers if header is not None]

    async def _read_blocks(self, numbers: Sequence[int]) -> list[_CheckedBlock]:
        client = self._client
        if not (headers := await self._read_headers(numbers)):
            return []
        profile, blocks = await get_profile(client), {}
        filters = self._findings.settler.build_filters(client, numbers[-1])
        can_query = not (client.limits.requires_address and any(item.addresses is None for item in filters))
        for header in headers:
            if header.is_skipped or can_exclude(header, self._bloom_filter, profile):
                is_rooted = profile.receipt_encoding is not None
                verdict = Proven() if is_rooted else Consistent(False)
                blocks[header.number] = _CheckedBlock(header, verdict, LogBatch.empty())
            elif profile.receipt_encoding is None and can_query and not self._may_match(header):
                blocks[header.number] = _CheckedBlock(header, _BLOOM_EXCLUDES, LogBatch.empty())
        for item in await fetch_verified_blocks(
            client, [item for item in headers if item.number not in blocks]
        ):
            blocks[item.header.number] = _CheckedBlock(item.header, item.verdict, item.logs)
        has_logs_outside_root = (await get_profile(client)).has_logs_outside_root
        queried = [
            header for header in headers if not header.is_skipped and (can_query or has_logs_outside_root)
        ]
        for header, result in zip(queried, await query_by_hash(client, filters, queried), strict=True):
            block = blocks[header.number]
            if result is None and (has_logs_outside_root or not isinstance(block.verdict, Proven)):
                result = await query_by_range(client, filters, header.number)
            if result is not None:
                blocks[header.number] = block._replace(queried_logs=result.logs)
            elif has_logs_outside_root:
                blocks[header.number] = block._replace(verdict=Unavailable("its eth_getLogs fails"))
        return list(blocks.values())

    def _may_match(self, header: BlockHeader) -> bool:
        bloom = header.logs_bloom
        return header.has_transactions if bloom is None else self._bloom_filter.may_match_bloom(bloom)

    def _compare_block(self, block: _CheckedBlock, stored: list[LogBatch]) -> list[Reading] | None:
        """Return its reads if the block has to be settled. Only the root or the bloom refutes a log."""
        verdict, stored_hashes = block.verdict, self._stored.hash_partitions(stored)
        reads = [block.receipt_logs, *([] if block.queried_logs is None else [block.queried_logs])]
        read_hashes = [
            self._stored.hash_partitions(self._stored.select_expected_rows(logs)) for logs in reads
        ]
        differences = [compare_hashes(stored_hashes, hashes) for hashes in read_hashes]
        is_confirmed = not all(map(any, differences[0 if isinstance(verdict, Proven | Consistent) else 1 :]))
        if not is_confirmed and isinstance(verdict, Consistent):
            # Only the query may show the system logs, and only the receipts some others.
            united = self._stored.hash_partitions(self._stored.select_expected_rows(unite_logs(reads)))
            is_confirmed = not any(compare_hashes(stored_hashes, united))
        if isinstance(verdict, Mismatch):
            return []
        has_bloom_evidence = verdict is _BLOOM_EXCLUDES or (
            isinstance(verdict, Consistent) and verdict.is_bloom_confirmed
        )
        if (
            any(item.extra_blocks for item in differences)
            or (isinstance(verdict, Proven) and any(differences[0]))
            or (has_bloom_evidence and any(stored) and not is_confirmed)
            or any(has_other_timestamp(rows, block.header.timestamp) for rows in stored)
            or not {block.header.hash, *list_block_hashes(reads)}.issuperset(list_block_hashes(stored))
        ):
            return [Reading(self._task.endpoint_index, logs, EARLIER_READ) for logs in reads if logs]
        if any(stored):
            # This also stands for the endpoint's recheck, so the numbering of its query counts.
            self._findings.record_numbering(1, find_renumbered_blocks(stored_hashes, read_hashes[-1]))
        if isinstance(verdict, Proven):
            self._findings.proven.add(block.header.number, block.header.number)
        else:
            self._record_unproven_block(block.header.number, verdict.reason, is_confirmed)
        return None

    def _record_unproven_block(self, number: int, reason: str, is_confirmed: bool) -> None:
        self._findings.record_unproven_reason(reason)
        if not is_confirmed:
            self._findings.unconfirmed.add(number, number)
