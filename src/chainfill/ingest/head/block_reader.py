"""The logs of consecutive new blocks from one endpoint, with the evidence that they are complete.

Rules:

- The receipts of each block whose bloom may match are verified. A `Mismatch` is never served.
- The logs of a proven block are those of its receipts, and those that `BlockQueries` finds outside its root.
- An announced header only starts the calls early. Every verdict rests on the full header.
- Where receipts are absent, incomplete or too slow, `eth_getLogs` has to prove the blocks by itself.

See journal/proving-new-blocks.md.
"""

import asyncio
import math
import time
from dataclasses import replace

import numpy as np
from msgspec import structs

from chainfill.ingest.blocks.block_query import has_omitted_logs
from chainfill.ingest.blocks.range_evidence import may_have_logs
from chainfill.ingest.blocks.receipts_reader import get_profile, split_by_size
from chainfill.ingest.head.announcements import (
    adopt_full_headers,
    fetch_full_headers,
    has_same_commitments,
    predict_header,
)
from chainfill.ingest.head.block_queries import BlockQueries
from chainfill.ingest.head.evidence import UNREAD, BlockEvidence, EvidenceReader
from chainfill.ingest.head.reads import BlockRead, HeadLogs, HeadRequest
from chainfill.ingest.head.receipt_pace import MIN_DELAY_SECONDS, PROOF_WAIT_SECONDS, ReceiptPace
from chainfill.ingest.head.unproven_blocks import ADVICE, UnprovenBlocks
from chainfill.ingest.head.waiting_rules import MAX_TRACKED_BLOCKS, Defect, WaitingRules
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RejectedLogsError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import LogFilter
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.tasks import discard_task
from chainfill.verification.blocks import can_exclude
from chainfill.verification.profiles import get_known_profile
from chainfill.verification.verdicts import Consistent, Mismatch

ROOT_ADVICE = ". If the chain itself has changed its roots, set receipts_root = false"
RECEIPTS_PER_PART = 3_000
"""Their logs fit one `eth_getLogs` response under the usual cap of 10,000."""
MAX_CONCURRENT_PARTS = 8
PROGRESS_CHECK_SECONDS = 0.1


class BlockReader:
    def __init__(self, client: EndpointClient, has_other_endpoints: bool) -> None:
        self.rules = WaitingRules()
        self._client = client
        self._evidence = EvidenceReader(client)
        self._unproven = UnprovenBlocks(client, self._evidence, self.rules)
        self._queries = BlockQueries(client)
        self._pace = ReceiptPace(PROOF_WAIT_SECONDS if has_other_endpoints else MIN_DELAY_SECONDS)
        self._part_slots = asyncio.Semaphore(MAX_CONCURRENT_PARTS)
        self._mismatches: dict[bytes, str] = {}
        """By block hash. Only verified receipts replace those that have contradicted a header."""

    async def fetch_logs(self, request: HeadRequest) -> HeadLogs:
        """Raises `RpcError`."""
        client, headers = self._client, request.headers
        profile, now = await get_profile(client), time.monotonic()
        workaround = client.limits.admission.workaround
        # The logs that real nodes omit under a condition are those of system transactions.
        client.has_system_logs |= (
            profile.has_logs_outside_root or workaround.drops_addresses or workaround.drops_topics
        )
        self.rules.record_head(max(client.limits.lowest_head, headers[-1].number), now)
        self._pace.record_head(max(client.limits.lowest_head, headers[-1].number), now)
        parts = self._split_request(request, profile)
        if len(parts) == 1:
            return await self._read_part(request, profile)
        tasks = [asyncio.create_task(self._read_part_in_turn(part, profile)) for part in parts]
        try:
            results, byte_count, log_count = [], 0, 0
            for task in tasks:
                results.append(result := await task)
                byte_count, log_count = byte_count + result.logs.nbytes, log_count + len(result.logs)
                _check_log_count(request, log_count)
            return await run_kernels(byte_count, HeadLogs.concatenate, results)
        finally:
            for task in tasks:
                discard_task(task)

    def _split_request(self, request: HeadRequest, profile: ChainProfile) -> list[HeadRequest]:
        """Each part is reduced to its matching logs by itself, which bounds the memory of the evidence."""
        headers = request.headers
        if len(headers) == 1 or not self._queries.has_receipts or self._pace.is_suspended(time.monotonic()):
            return [request]
        read = BlockRead(request, profile)
        sizes = [(item.transaction_count or 0) * self._may_have_logs(item, read) for item in headers]
        return [replace(request, headers=headers[part]) for part in split_by_size(sizes, RECEIPTS_PER_PART)]

    async def _read_part_in_turn(self, request: HeadRequest, profile: ChainProfile) -> HeadLogs:
        async with self._part_slots:
            return await self._read_part(request, profile)

    async def _read_part(self, request: HeadRequest, profile: ChainProfile) -> HeadLogs:
        now = time.monotonic()
        if any(header.is_announced for header in request.headers):
            read = await self._gather_announced_evidence(request, profile)
        else:
            await self._gather_evidence(read := BlockRead(request, profile))
        result, early = await self._judge_blocks(read)
        headers = read.request.headers
        early = [header for header in early if not self._unproven.is_settled(header)]
        if early and (read_time := self.rules.get_second_read_time(early[-1].number, now)) > now:
            await asyncio.sleep(read_time - time.monotonic())
            span = headers[early[0].number - headers[0].number : early[-1].number - headers[0].number + 1]
            await self._gather_evidence(read := BlockRead(replace(request, headers=span), profile))
            second, _ = await self._judge_blocks(read)
            result.logs = merge_responses(result.logs, second.logs)
        timestamps = np.array([header.timestamp for header in headers], np.int64)
        block_timestamp = timestamps[result.logs.block_number - headers[0].number]
        if not np.array_equal(block_timestamp, result.logs.block_timestamp):
            result.logs = replace(result.logs, block_timestamp=block_timestamp)
        return result

    async def _gather_announced_evidence(self, request: HeadRequest, profile: ChainProfile) -> BlockRead:
        """Where a root may prove the blocks, their receipts are requested beside their full headers."""
        client, hints = self._client, list(map(predict_header, request.headers))
        read, early_task = BlockRead(replace(request, headers=hints), profile), None
        if profile.receipt_encoding is not None and self._queries.has_receipts and not client.has_system_logs:
            early_task = asyncio.create_task(self._gather_evidence(read))
        try:
            request = replace(request, headers=await fetch_full_headers(client, request.headers))
            if early_task and all(map(has_same_commitments, hints, request.headers)):
                await early_task
                if adopt_full_headers(read, request):
                    return read
        finally:
            if early_task:
                discard_task(early_task)
        await self._gather_evidence(read := BlockRead(request, profile))
        return read

    async def _gather_evidence(self, read: BlockRead) -> None:
        request = read.request
        may_degrade = request.required_level < AssuranceLevel.PROVEN and not request.waits_for_receipts
        read.is_slow = may_degrade and (request.skips_receipts or self._pace.is_suspended(read.start_time))
        candidates = read.add_blocks([item for item in request.headers if self._may_have_logs(item, read)])
        if read.is_slow:
            last_read = (self._evidence.read_log_index(item, request.log_filter) for item in candidates[-1:])
            await asyncio.gather(self._queries.query_with_checks(read), *last_read)
        else:
            await self._read_receipts_and_logs(read, candidates, may_degrade)
            await self._queries.repeat_short_query(read)
        if read.queried is not None:
            # A block may have logs although its bloom rules them out.
            logs, empty_blocks = read.queried.logs, read.queried.empty_blocks
            excluded = [item for item in request.headers if item.number not in read.blocks]
            added = read.add_blocks(
                [
                    item
                    for item in excluded
                    if item.number in empty_blocks or logs.slice_blocks(item.number, item.number)
                ]
            )
            if added and not read.is_slow:
                await self._evidence.read_receipts(added, request.log_filter)

    async def _judge_blocks(self, read: BlockRead) -> tuple[HeadLogs, list[BlockHeader]]:
        """Also return the blocks that need a second read if they are new."""
        self._check_verdicts(read)
        if any(not block.is_complete for block in read.blocks.values()):
            await self._queries.query_with_checks(read)
            await self._check_unproven_blocks(read)
            self._check_verdicts(read)
        read.early_blocks += (block.header for block in read.blocks.values() if _is_unvouched(block, read))
        return await self._build_result(read), sorted(read.early_blocks, key=lambda header: header.number)

    def _may_have_logs(self, header: BlockHeader, read: BlockRead) -> bool:
        """Tell whether the block's receipts may have a matching log."""
        profile, log_filter = read.profile, read.request.log_filter
        if profile.receipt_encoding is not None:
            return not can_exclude(header, log_filter, structs.replace(profile, has_logs_outside_root=False))
        is_doubtful = profile.has_deferred_blooms or profile.has_inexact_blooms
        return header.has_transactions and may_have_logs(
            header, log_filter, is_doubtful or has_omitted_logs(self._client)
        )

    async def _read_receipts_and_logs(
        self, read: BlockRead, candidates: list[BlockEvidence], may_degrade: bool
    ) -> None:
        request, client = read.request, self._client
        receipts = asyncio.create_task(self._evidence.read_receipts(candidates, request.log_filter))
        try:
            await self._queries.query_logs(read, receipts)
            ready_time = max(time.monotonic(), read.start_time + client.latency)
            deadline = self._pace.compute_deadline(request.headers, read.start_time, ready_time)
            while candidates and not read.is_slow:
                if not receipts.done():
                    await asyncio.wait([receipts], timeout=PROGRESS_CHECK_SECONDS)
                _check_log_count(request, sum(len(block.logs) for block in candidates))
                if may_degrade:
                    self._pace.record_progress(deadline, receipts.done(), time.monotonic())
                if receipts.done():
                    self._queries.has_receipts = any(block.has_receipts for block in candidates)
                    return receipts.result()
                read.is_slow = may_degrade and self._pace.is_suspended(time.monotonic())
        finally:
            discard_task(receipts)

    def _check_verdicts(self, read: BlockRead) -> None:
        """Raise the failure of the lowest block that no other evidence can save."""
        for block in read.blocks.values():
            if isinstance(block.verdict, Mismatch):
                self._mismatches[block.header.hash] = block.verdict.reason
            elif block.is_complete:
                self._mismatches.pop(block.header.hash, None)
                self._unproven.record_complete_block(block.header)
        while len(self._mismatches) > MAX_TRACKED_BLOCKS:
            self._mismatches.popitem()
        label = self._client.endpoint.label
        advice = ADVICE + ROOT_ADVICE * (read.profile.receipt_encoding is not None)
        for header in read.request.headers:
            if reason := self._mismatches.get(header.hash):
                raise RejectedLogsError(
                    f"{label}: block {header.number} is not served, since {reason}. {advice}"
                )
        if read.request.required_level is AssuranceLevel.PROVEN and (reason := read.explain_unproven()):
            raise RejectedLogsError(f'{label}: required_assurance is "proven", but {reason}. {ADVICE}')

    async def _check_unproven_blocks(self, read: BlockRead) -> None:
        request, queried = read.request, read.queried
        assert queried is not None

        async def check_block(block: BlockEvidence) -> None:
            header = block.header
            if block.verdict is UNREAD and header.number in queried.indexed_blocks:
                return
            if not block.is_index_visible:
                await self._evidence.read_log_index(block, request.log_filter)
            if block.verdict is UNREAD and not await self._needs_checks_after_race(block, request.log_filter):
                return
            if header.number in queried.empty_blocks and not block.log_count and not block.is_complete:
                block.defect = Defect.NO_CONTENT
            is_unproven = not (block.is_complete or isinstance(block.verdict, Mismatch))
            if is_unproven and await self._unproven.check_block(
                block, request.log_filter, request.finalized_block
            ):
                read.early_blocks.append(header)

        blocks = [
            item for item in read.blocks.values() if not item.is_complete and item.header.has_transactions
        ]
        for result in await asyncio.gather(*map(check_block, blocks), return_exceptions=True):
            if result is not None:
                raise result

    async def _needs_checks_after_race(self, block: BlockEvidence, log_filter: LogFilter) -> bool:
        """Wait for slow receipts, or for a later log if that comes first. Return whether it was receipts."""
        if block.has_last_transaction and block.defect is None:
            return False
        other = BlockEvidence(block.header)
        tasks: list[asyncio.Task[object]] = [
            asyncio.create_task(self._evidence.read_receipts([other], log_filter))
        ]
        if block.defect is None:
            tasks.append(asyncio.create_task(self._unproven.wait_for_later_log(block, log_filter, math.inf)))
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            min(done, key=tasks.index).result()
        finally:
            for task in tasks:
                discard_task(task)
        if other.has_receipts:
            vars(block).update(vars(other))
        block.verdict = other.verdict
        return other.verdict is not UNREAD

    def _needs_peer_read(self, read: BlockRead, logs: LogBatch) -> bool:
        """The endpoint is believed until it omits a log, or adds one that the chain is not known to have."""
        client = self._client
        is_known = get_known_profile(client.definition.chain_id).has_logs_outside_root
        has_outside_log = len(logs) > sum(len(block.logs) for block in read.blocks.values())
        return (
            client.has_peers
            and read.profile.has_logs_outside_root
            and read.request.required_level is AssuranceLevel.RECHECKED
            and (client.limits.has_omitted_logs or (has_outside_log and not is_known))
        )

    async def _build_result(self, read: BlockRead) -> HeadLogs:
        blocks, reason = read.blocks.values(), read.explain_unproven()
        logs, may_gain_logs = await self._queries.merge_logs(read)
        defective = [block.header.number for block in blocks if self._unproven.is_rare(block.defect)]
        lacks_receipts = not all(block.is_complete for block in blocks if block.header.has_transactions)
        needed_receipts = any(block.header.has_transactions for block in blocks)
        needs_sample = _ends_without_log(read)
        needs_recheck = may_gain_logs or reason is not None
        flags = needed_receipts, lacks_receipts, needs_sample, read.is_slow, read.has_failed_query
        return HeadLogs(logs, reason, needs_recheck, defective, *flags, self._needs_peer_read(read, logs))


def _check_log_count(request: HeadRequest, log_count: int) -> None:
    if log_count > request.max_log_count and len(request.headers) > 1:
        raise RpcError(f"the blocks up to {request.headers[-1].number} have too many logs for a step")


def _ends_without_log(read: BlockRead) -> bool:
    """Tell whether the last block is beyond the end of an unchecked response, whose backend may lag."""
    queried, number = read.queried, read.request.headers[-1].number
    return queried is not None and not (queried.is_checked or queried.logs.slice_blocks(number, number))


def _is_unvouched(block: BlockEvidence, read: BlockRead) -> bool:
    """Tell whether the block has transactions but no log, and neither a root nor a bloom confirms that."""
    verdict, header = block.verdict, block.header
    is_unconfirmed = isinstance(verdict, Consistent) and not verdict.is_bloom_confirmed
    return is_unconfirmed and header.has_transactions and not block.log_count
