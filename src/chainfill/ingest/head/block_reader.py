"""The logs of consecutive new blocks from one endpoint, with the evidence that they are complete.

Rules:

- The receipts of each block whose bloom may match are verified. A `Mismatch` is never served.
- The logs of a proven block are those of its receipts. One `eth_getLogs` call for all blocks can only add
  logs of other transactions, show a stale bloom, and decide the numbering, so that it is the backfill's.
  It is left out if the chain is known to have no such logs, and none of its other purposes applies.
- A header from a subscription lists no transactions. The full one is read unless the root proves the block.
- Where receipts are absent, incomplete or too slow, `eth_getLogs` has to prove the blocks by itself.

See journal/proving-new-blocks.md.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs

from chainfill.ingest.blocks.block_logs import is_filter_allowed, renumber_receipt_logs
from chainfill.ingest.blocks.block_query import check_block_hash_support, has_omitted_logs, has_system_logs
from chainfill.ingest.blocks.range_evidence import may_have_logs
from chainfill.ingest.head.empty_responses import EmptyResponses
from chainfill.ingest.head.evidence import UNREAD, BlockEvidence, EvidenceReader, get_transaction_keys
from chainfill.ingest.head.log_queries import CheckedQueries, QueriedLogs
from chainfill.ingest.head.plain_queries import query_blocks
from chainfill.ingest.head.receipt_pace import ReceiptPace
from chainfill.ingest.head.unproven_blocks import ADVICE, UnprovenBlocks
from chainfill.ingest.head.waiting_rules import MAX_TRACKED_BLOCKS, Defect, WaitingRules
from chainfill.ingest.sources.receipts.reader import get_profile, split_by_size
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.model.logs.content import have_equal_rows
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RejectedLogsError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import find_renumbered, match_any_hash, match_logs, merge_responses
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.tasks import discard_task
from chainfill.verification.blocks import can_exclude, is_empty_block
from chainfill.verification.profiles import is_known_chain
from chainfill.verification.verdicts import Consistent, Mismatch, Proven

ROOT_ADVICE = ". If the chain itself has changed its roots, set receipts_root = false"
RECEIPTS_PER_PART = 3_000
"""Their logs fit one `eth_getLogs` response under the usual cap of 10,000."""
MAX_CONCURRENT_PARTS = 8
PROBATION_QUERY_COUNT = 32
"""A development network may have the id of a known chain, and logs outside its root."""
PROGRESS_CHECK_SECONDS = 0.1
OPTIONAL_QUERY_SECONDS = 1.5
"""For how long, beyond two round trips, proven blocks wait for `eth_getLogs`."""


@dataclass(frozen=True)
class HeadRequest:
    headers: Sequence[BlockHeader]
    log_filter: LogFilter
    required_level: AssuranceLevel = AssuranceLevel.FETCHED
    finalized_block: int = -1
    max_log_count: float = math.inf
    waits_for_receipts: bool = False
    """However slowly they arrive. No new block waits for this read."""


@dataclass
class HeadLogs:
    logs: LogBatch
    """Sorted, and with timestamps."""
    unproven_reason: str | None = None
    """None if all blocks are proven."""
    needs_recheck: bool = False
    """Also for proven blocks, if `eth_getLogs` may yet gain logs outside their root."""
    defective_blocks: list[int] = field(default_factory=list)
    """They have a rare `Defect`, so they may gain logs long after their recheck."""
    needed_receipts: bool = False
    """Otherwise the headers have ruled out all matching logs."""
    lacks_receipts: bool = False
    """A block that may have logs has no complete receipts."""
    needs_sample: bool = False
    """No response of `eth_getLogs` has shown that the last block has no logs outside its root."""

    @property
    def level(self) -> AssuranceLevel:
        return AssuranceLevel.FETCHED if self.unproven_reason else AssuranceLevel.PROVEN

    @staticmethod
    def concatenate(parts: Sequence["HeadLogs"]) -> "HeadLogs":
        return HeadLogs(
            LogBatch.concatenate([part.logs for part in parts]),
            next(filter(None, (part.unproven_reason for part in parts)), None),
            any(part.needs_recheck for part in parts),
            [number for part in parts for number in part.defective_blocks],
            any(part.needed_receipts for part in parts),
            any(part.lacks_receipts for part in parts),
            any(part.needs_sample for part in parts),
        )


@dataclass
class _Read:
    request: HeadRequest
    profile: ChainProfile
    start_time: float = field(default_factory=time.monotonic)
    blocks: dict[int, BlockEvidence] = field(default_factory=dict)
    """Those that may have logs, by number."""
    queried: QueriedLogs | None = None
    has_failed_query: bool = False
    has_skipped_query: bool = False
    is_slow: bool = False
    early_blocks: list[BlockHeader] = field(default_factory=list)
    """Nothing vouches for them unless they were read long enough after they were shown."""

    def add_blocks(self, headers: Sequence[BlockHeader]) -> list[BlockEvidence]:
        added = {item.number: BlockEvidence(item) for item in headers if item.number not in self.blocks}
        self.blocks = dict(sorted((self.blocks | added).items()))
        return list(added.values())


class BlockReader:
    def __init__(self, client: EndpointClient) -> None:
        self.rules = WaitingRules()
        self._client = client
        self._evidence = EvidenceReader(client)
        self._unproven = UnprovenBlocks(client, self._evidence, self.rules)
        self._queries = CheckedQueries(client)
        self._pace = ReceiptPace()
        self._part_slots = asyncio.Semaphore(MAX_CONCURRENT_PARTS)
        self._empty_responses = EmptyResponses()
        self._has_compared_numbering = False
        self._query_count = 0
        self._has_read_logs = False
        self._has_other_numbering = False
        """The receipts and `eth_getLogs` have numbered a block differently."""
        self._mismatches: dict[bytes, str] = {}
        """By block hash. Only verified receipts replace those that have contradicted a header."""
        self._lists_transactions = True
        """False if the endpoint's full headers have no list either."""
        self._has_receipts = True
        """As of the last block that needed them."""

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
        if len(headers) == 1 or not self._has_receipts or self._pace.is_suspended(time.monotonic()):
            return [request]
        read = _Read(request, profile)
        sizes = [(item.transaction_count or 0) * self._may_have_logs(item, read) for item in headers]
        return [replace(request, headers=headers[part]) for part in split_by_size(sizes, RECEIPTS_PER_PART)]

    async def _read_part_in_turn(self, request: HeadRequest, profile: ChainProfile) -> HeadLogs:
        async with self._part_slots:
            return await self._read_part(request, profile)

    async def _read_part(self, request: HeadRequest, profile: ChainProfile) -> HeadLogs:
        client, now = self._client, time.monotonic()
        if profile.receipt_encoding is None or client.has_system_logs or not self._has_receipts:
            request = await self._complete_headers(request)
        read = _Read(request, profile)
        await self._gather_evidence(read)
        if _explain_unproven(read) and (completed := await self._complete_headers(request)) is not request:
            read = _Read(completed, profile)
            await self._gather_evidence(read)
        result, early = await self._judge_blocks(read)
        headers = read.request.headers
        early = [header for header in early if not self._unproven.is_settled(header)]
        if early and (read_time := self.rules.get_second_read_time(early[-1].number, now)) > now:
            await asyncio.sleep(read_time - time.monotonic())
            span = headers[early[0].number - headers[0].number : early[-1].number - headers[0].number + 1]
            await self._gather_evidence(read := _Read(replace(request, headers=span), profile))
            second, _ = await self._judge_blocks(read)
            result.logs = merge_responses(result.logs, second.logs)
        timestamps = np.array([header.timestamp for header in headers], np.int64)
        block_timestamp = timestamps[result.logs.block_number - headers[0].number]
        if not np.array_equal(block_timestamp, result.logs.block_timestamp):
            result.logs = replace(result.logs, block_timestamp=block_timestamp)
        return result

    async def _complete_headers(self, request: HeadRequest) -> HeadRequest:
        """Return `request` itself unless it has headers without their transactions. Raises `RpcError`."""
        hashes = [
            item.hash for item in request.headers if item.transaction_count is None and not item.is_skipped
        ]
        if not (hashes and self._lists_transactions):
            return request
        found = {item.hash: item for item in await self._client.get_headers_by_hash(hashes) if item}
        if not found.keys() >= set(hashes):
            raise self._client.build_error(f"it does not have block {request.headers[-1].number} yet")
        self._lists_transactions = any(item.transaction_count is not None for item in found.values())
        headers = [item if item.is_skipped else found.get(item.hash, item) for item in request.headers]
        return replace(request, headers=headers)

    async def _gather_evidence(self, read: _Read) -> None:
        request = read.request
        may_degrade = request.required_level < AssuranceLevel.PROVEN and not request.waits_for_receipts
        read.is_slow = may_degrade and self._pace.is_suspended(read.start_time)
        candidates = read.add_blocks([item for item in request.headers if self._may_have_logs(item, read)])
        if read.is_slow:
            last_read = (self._evidence.read_log_index(item, request.log_filter) for item in candidates[-1:])
            await asyncio.gather(self._query_with_checks(read), *last_read)
        else:
            read.has_skipped_query = self._may_skip_query(read)
            await self._read_receipts_and_logs(read, candidates, may_degrade)
            self._has_read_logs |= any(block.logs for block in candidates)
            if read.has_skipped_query and (_explain_unproven(read) or not self._may_skip_query(read)):
                read.has_skipped_query = False
                await self._query_logs(read, None)
            await self._repeat_short_query(read)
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

    async def _judge_blocks(self, read: _Read) -> tuple[HeadLogs, list[BlockHeader]]:
        """Also return the blocks that need a second read if they are new."""
        self._check_verdicts(read)
        if any(not block.is_complete for block in read.blocks.values()):
            await self._query_with_checks(read)
            await self._check_unproven_blocks(read)
            self._check_verdicts(read)
        read.early_blocks += (block.header for block in read.blocks.values() if _is_unvouched(block, read))
        return await self._build_result(read), sorted(read.early_blocks, key=lambda header: header.number)

    def _may_skip_query(self, read: _Read) -> bool:
        """Tell whether proven receipts would leave nothing for `eth_getLogs` to show."""
        client, request = self._client, read.request
        is_numbered = self._has_compared_numbering or not self._has_read_logs
        return (
            is_known_chain(client.definition.chain_id)
            and read.profile.receipt_encoding is not None
            and self._has_receipts
            and is_numbered
            and self._query_count >= PROBATION_QUERY_COUNT
            and not (self._has_other_numbering or client.has_system_logs or request.waits_for_receipts)
            and all(item.number in read.blocks or is_empty_block(item) for item in request.headers)
        )

    def _may_have_logs(self, header: BlockHeader, read: _Read) -> bool:
        """Tell whether the block's receipts may have a matching log."""
        profile, log_filter = read.profile, read.request.log_filter
        if profile.receipt_encoding is not None:
            return not can_exclude(header, log_filter, structs.replace(profile, has_logs_outside_root=False))
        is_doubtful = profile.has_deferred_blooms or profile.has_inexact_blooms
        return header.has_transactions and may_have_logs(
            header, log_filter, is_doubtful or has_omitted_logs(self._client)
        )

    async def _read_receipts_and_logs(
        self, read: _Read, candidates: list[BlockEvidence], may_degrade: bool
    ) -> None:
        request, client = read.request, self._client
        receipts = asyncio.create_task(self._evidence.read_receipts(candidates, request.log_filter))
        try:
            if not read.has_skipped_query:
                await self._query_logs(read, receipts)
            ready_time = max(time.monotonic(), read.start_time + client.latency)
            deadline = self._pace.compute_deadline(request.headers, read.start_time, ready_time)
            while candidates and not read.is_slow:
                if not receipts.done():
                    await asyncio.wait([receipts], timeout=PROGRESS_CHECK_SECONDS)
                _check_log_count(request, sum(len(block.logs) for block in candidates))
                if may_degrade:
                    self._pace.record_progress(deadline, receipts.done(), time.monotonic())
                if receipts.done():
                    self._has_receipts = any(block.has_receipts for block in candidates)
                    return receipts.result()
                read.is_slow = may_degrade and self._pace.is_suspended(time.monotonic())
        finally:
            discard_task(receipts)

    async def _query_logs(self, read: _Read, receipts: asyncio.Task[None] | None) -> None:
        """Send `eth_getLogs` where the receipts may lack logs. Raises `RpcError`."""
        client, request, profile = self._client, read.request, read.profile
        needs_checks = client.has_system_logs or not self._has_receipts
        is_optional = profile.receipt_encoding is not None and not self._has_other_numbering
        if needs_checks or client.limits.admission.workaround.reads_blocks:
            return await self._query_with_checks(read)
        if request.log_filter.addresses is None and not is_filter_allowed(client, UNFILTERED):
            return None
        query = asyncio.create_task(self._query_without_checks(request))
        try:
            if is_optional:
                if receipts is not None:
                    await asyncio.wait([query, receipts], return_when=asyncio.FIRST_COMPLETED)
                if not query.done():
                    await asyncio.wait([query], timeout=OPTIONAL_QUERY_SECONDS + 2 * client.latency)
            logs = await query if query.done() or not is_optional else None
        finally:
            discard_task(query)
        if logs is None and is_optional:
            read.has_failed_query = True
        elif logs is None:
            await self._query_with_checks(read)
        else:
            read.queried = QueriedLogs(logs, is_checked=False)
            self._query_count += 1
        return None

    async def _repeat_short_query(self, read: _Read) -> None:
        """Replace an unchecked response that may lack logs outside the receipts. Raises `RpcError`."""
        client, request, queried = self._client, read.request, read.queried
        if queried is None or queried.is_checked:
            return
        witness_block = max((number for number, block in read.blocks.items() if block.logs), default=-1)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(OPTIONAL_QUERY_SECONDS + 4 * client.latency):
                for repeat_count in itertools.count():
                    last_block = int(queried.logs.block_number.max(initial=-1))
                    if client.has_system_logs or not self._empty_responses.needs_repeat(
                        last_block, witness_block, repeat_count, has_omitted_logs(client)
                    ):
                        break
                    queried.logs = await self._query_without_checks(request) or queried.logs
        # A concurrent read may have found the first such log.
        client.has_system_logs |= has_system_logs(queried.logs, request.headers)
        if client.has_system_logs:
            await self._query_with_checks(read)
        else:
            read.has_failed_query = self._empty_responses.is_in_doubt and not queried.logs

    async def _query_without_checks(self, request: HeadRequest) -> LogBatch | None:
        with contextlib.suppress(RpcError):
            await check_block_hash_support(self._client)
            return await query_blocks(self._client, request.headers, request.log_filter)
        return None

    async def _query_with_checks(self, read: _Read) -> None:
        client, request = self._client, read.request
        while read.queried is None or not read.queried.is_checked:
            findings = client.limits.admission.workaround, client.has_system_logs
            queried = await self._queries.fetch_logs(
                request.headers, request.log_filter, request.max_log_count
            )
            client.has_system_logs |= has_system_logs(queried.logs, request.headers)
            if findings == (client.limits.admission.workaround, client.has_system_logs):
                read.queried, read.has_failed_query = queried, False

    def _check_verdicts(self, read: _Read) -> None:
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
        if read.request.required_level is AssuranceLevel.PROVEN and (reason := _explain_unproven(read)):
            raise RejectedLogsError(f'{label}: required_assurance is "proven", but {reason}. {ADVICE}')

    async def _check_unproven_blocks(self, read: _Read) -> None:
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

    async def _build_result(self, read: _Read) -> HeadLogs:
        blocks, client = read.blocks.values(), self._client
        batches = [block.logs for block in blocks]
        byte_count = sum(batch.nbytes for batch in batches)
        reason = _explain_unproven(read)
        may_gain_logs = read.has_failed_query and not is_known_chain(client.definition.chain_id)
        if read.queried is None:
            logs = await run_kernels(byte_count, LogBatch.concatenate, batches)
        elif await run_kernels(byte_count, _is_concatenation, read.queried.logs, batches):
            logs = read.queried.logs
            self._has_compared_numbering |= bool(logs)
        else:
            logs = LogBatch.concatenate(batches)
            queried = self._drop_disproved_logs(read, read.queried.logs, logs)
            matches = match_any_hash(logs, queried)
            is_partial = bool((matches < 0).any())
            if logs and not is_partial:
                self._has_compared_numbering = True
                self._has_other_numbering |= bool(len(find_renumbered(logs, queried, matches)))
            may_gain_logs |= is_partial
            logs = merge_responses(queried, logs)
            if is_partial and (reason or self._has_other_numbering or not self._has_compared_numbering):
                logs = await self._renumber_added_logs(read.request, queried, logs)
        may_gain_logs |= client.has_system_logs
        defective = [block.header.number for block in blocks if self._unproven.is_rare(block.defect)]
        lacks_receipts = not all(block.is_complete for block in blocks if block.header.has_transactions)
        needed_receipts = any(block.header.has_transactions for block in blocks)
        last_block, queried_logs = read.request.headers[-1].number, read.queried
        is_witnessed = queried_logs and (
            queried_logs.is_checked or queried_logs.logs.slice_blocks(last_block, last_block)
        )
        needs_sample = not is_witnessed
        needs_recheck = may_gain_logs or reason is not None
        return HeadLogs(logs, reason, needs_recheck, defective, needed_receipts, lacks_receipts, needs_sample)

    def _drop_disproved_logs(self, read: _Read, queried: LogBatch, receipt_logs: LogBatch) -> LogBatch:
        """A root has all logs of its transactions. Any other log of its block shows logs outside the root."""
        is_kept = np.ones(len(queried), np.bool_)
        has_content = match_any_hash(queried, receipt_logs) >= 0
        for row in np.flatnonzero(match_logs(queried, receipt_logs) < 0).tolist():
            block = read.blocks.get(queried.block_number.item(row))
            if block is not None and isinstance(block.verdict, Proven):
                # The receipt of a system transaction may lack its logs, and no root shows that.
                keys = block.transaction_keys if read.profile.has_logs_outside_root else block.receipt_keys
                is_covered = has_content[row] or get_transaction_keys(queried)[row] in keys
                is_kept[row] = not is_covered
                if is_kept[row] and not read.profile.has_logs_outside_root:
                    read.profile = structs.replace(read.profile, has_logs_outside_root=True)
                    self._client.has_system_logs = True
                    self._client.report(profile=read.profile)
        return queried if is_kept.all() else queried.take(is_kept)

    async def _renumber_added_logs(
        self, request: HeadRequest, queried: LogBatch, merged: LogBatch
    ) -> LogBatch:
        async def renumber_block(header: BlockHeader) -> LogBatch:
            logs = merged.slice_blocks(header.number, header.number)
            if len(logs) > len(queried.slice_blocks(header.number, header.number)):
                with contextlib.suppress(RpcError):
                    renumbered = await renumber_receipt_logs(self._client, header, request.log_filter, logs)
                    return renumbered if len(renumbered) == len(logs) else logs
            return logs

        return LogBatch.concatenate(await asyncio.gather(*map(renumber_block, request.headers)))


def _check_log_count(request: HeadRequest, log_count: int) -> None:
    if log_count > request.max_log_count:
        raise RpcError(f"the blocks up to {request.headers[-1].number} have too many logs for a step")


def _is_concatenation(logs: LogBatch, batches: Sequence[LogBatch]) -> bool:
    """Tell whether `logs` has just the rows of `batches`, at the same positions. Timestamps may differ."""
    start = 0
    for batch in filter(None, batches):
        part, start = logs.slice(start, start + len(batch)), start + len(batch)
        if not have_equal_rows(part, batch):
            return False
    return start == len(logs)


def _is_unvouched(block: BlockEvidence, read: _Read) -> bool:
    """Tell whether the block has transactions but no log, and neither a root nor a bloom confirms that."""
    verdict, header = block.verdict, block.header
    is_unconfirmed = isinstance(verdict, Consistent) and not verdict.is_bloom_confirmed
    return is_unconfirmed and header.has_transactions and not block.log_count


def _explain_unproven(read: _Read) -> str | None:
    for number, block in read.blocks.items():
        if not isinstance(block.verdict, Proven):
            return f"block {number} is not proven: {block.verdict.reason}"
    if read.profile.receipt_encoding is None:
        return "no receiptsRoot of the chain has been reproduced"
    return None
