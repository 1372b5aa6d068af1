"""The complete logs of consecutive blocks with known headers, from `eth_getLogs` and its checks."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from chainfill.ingest.blocks.block_logs import fetch_whole_block, is_filter_allowed
from chainfill.ingest.blocks.block_query import (
    MissingLogsError,
    check_block_hash_support,
    fetch_receipt_logs,
    has_hash,
    has_omitted_logs,
)
from chainfill.ingest.blocks.range_evidence import (
    find_unproven_blocks,
    has_other_branch,
    list_outer_blocks,
    may_have_logs,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.rpc.endpoints.observations import NonemptyResponses, Omission, Truncation
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.validation import (
    MIN_HIDDEN_CAP,
    drop_unrequested_logs,
    is_near_count,
    is_possibly_truncated,
    is_sequential,
    may_equal_cap,
    sort_logs,
)

CONCURRENT_REQUEST_COUNT = 32
RESULT_CAP_SHARE = 0.5
"""Of the result cap that a range aims at. The rest is for blocks with more logs than the average."""
MAX_UNFILTERED_BLOCKS = 16
MAX_UNFILTERED_LOGS = 2_000
"""The size of the unfiltered sample that supplies a sentinel."""
DENSITY_WEIGHT = 0.15
CALLS_PER_SENTINEL_CHECK = 2
RESPONSES_PER_CAP_CHECK = 32
MAX_CAP_CHECK_CREDIT = 8
"""A hidden cap may begin at any count. Where most responses are large, the recheck covers the others."""


@dataclass
class QueriedLogs:
    logs: LogBatch
    is_checked: bool = True
    indexed_blocks: set[int] = field(default_factory=set)
    """The response that had the logs of such a block also had a later log."""
    empty_blocks: list[int] = field(default_factory=list)
    """They have transactions but no bloom, and the endpoint has neither logs nor receipts for them."""


@dataclass
class _Request:
    log_filter: LogFilter
    remaining_log_count: float
    indexed_blocks: set[int] = field(default_factory=set)
    empty_blocks: list[int] = field(default_factory=list)


class _RangeResult(NamedTuple):
    logs: LogBatch
    unproven_blocks: set[int]
    highest_log_block: int
    """Of the response, or of a wider one that agrees with it. -1 if they have no log."""


class _Response(NamedTuple):
    logs: LogBatch
    is_sequential: bool = False
    has_last_header: bool = False
    """The same batch has shown the header of the range's last block."""


class _RangeTooLargeError(Exception):
    """The endpoint has refused a range, or has omitted some of its logs."""


class CheckedQueries:
    """Reads from one endpoint. What a range query leaves unproven is read block by block."""

    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._slots = asyncio.Semaphore(CONCURRENT_REQUEST_COUNT)
        self._densities: dict[int, float] = {}
        """Moving averages of the logs per block, by filter checksum."""
        self._cut_counts: set[int] = set()
        self._last_block = 0
        self._max_log_count = 0
        self._peak_blocks: dict[int, int] = {}
        """By log count that no later response has exceeded, the first block of the first such response."""
        self._cap_check_credit: float = MAX_CAP_CHECK_CREDIT

    async def fetch_logs(
        self, headers: Sequence[BlockHeader], log_filter: LogFilter, max_log_count: float
    ) -> QueriedLogs:
        """Return the sorted logs of consecutive `headers`. Raises `RpcError`."""
        await check_block_hash_support(self._client)
        self._last_block = max(self._last_block, headers[-1].number)
        # On a chain with at most one block in each poll, every response can be checked.
        self._cap_check_credit += len(headers) == 1
        request = _Request(log_filter, max_log_count if len(headers) > 1 else math.inf)
        logs = await self._fetch_ranges(headers, request, len(headers))
        return QueriedLogs(logs, True, request.indexed_blocks, request.empty_blocks)

    async def _fetch_ranges(
        self, headers: Sequence[BlockHeader], request: _Request, max_size: int
    ) -> LogBatch:
        limits = self._client.limits
        max_results = min(limits.max_results, limits.truncation_count or limits.max_results)
        density = self._densities.get(request.log_filter.checksum)
        size = min(
            max_size,
            limits.max_range or max_size,
            RESULT_CAP_SHARE * max_results / density if density else max_size,
        )
        size = math.ceil(len(headers) / math.ceil(len(headers) / max(1, int(size))))
        ranges = [headers[start : start + size] for start in range(0, len(headers), size)]
        return LogBatch.concatenate(await self._fetch_concurrently(ranges, request))

    async def _fetch_concurrently(
        self, ranges: Sequence[Sequence[BlockHeader]], request: _Request
    ) -> list[LogBatch]:
        """Retry the ranges that fail while others succeed, or a lagging backend would fail every step."""
        batches: dict[int, LogBatch] = {}
        while pending := [index for index in range(len(ranges)) if index not in batches][
            :CONCURRENT_REQUEST_COUNT
        ]:
            results = await asyncio.gather(
                *(self._fetch_range(ranges[index], request) for index in pending), return_exceptions=True
            )
            has_progressed = any(isinstance(result, LogBatch) for result in results)
            for index, result in zip(pending, results, strict=True):
                if isinstance(result, LogBatch):
                    batches[index] = result
                elif not (has_progressed and isinstance(result, RpcError)):
                    raise result
        return [batches[index] for index in range(len(ranges))]

    async def _fetch_range(self, headers: Sequence[BlockHeader], request: _Request) -> LogBatch:
        log_filter = request.log_filter
        if request.remaining_log_count < 0:
            raise RpcError(f"the blocks up to {headers[-1].number} have too many logs for one step")
        if len(headers) == 1:
            try:
                async with self._slots:
                    logs = await self._fetch_block(headers[0], log_filter)
            except MissingLogsError as error:
                if error.is_proven:
                    raise
                logs = LogBatch.empty()
                request.empty_blocks.append(headers[0].number)
            request.remaining_log_count -= len(logs)
            self._record_density(log_filter, len(logs))
            return logs
        queries = self._choose_filters(log_filter)
        try:
            results = [await self._query_range(headers, query) for query in queries]
        except _RangeTooLargeError:
            self._densities[log_filter.checksum] = self._client.limits.max_results / len(headers)
            return await self._fetch_ranges(headers, request, len(headers) // 2)
        logs = sort_logs(*(result.logs for result in results))
        logs = drop_unrequested_logs(logs, log_filter, headers[0].number, headers[-1].number)
        unproven = [
            [header]
            for header in headers
            if not results or any(header.number in result.unproven_blocks for result in results)
        ]
        if unproven:
            block_logs = LogBatch.concatenate(await self._fetch_concurrently(unproven, request))
            is_unproven = np.isin(logs.block_number, [header.number for [header] in unproven])
            block_logs = merge_responses(block_logs, logs.take(is_unproven))
            if len(block_logs) > is_unproven.sum() and len(results) == 1 and results[0].logs:
                self._report_truncation(len(results[0].logs), headers[0].number)
            logs = sort_logs(logs.take(~is_unproven), block_logs)
        highest_log_block = min((result.highest_log_block for result in results), default=-1)
        request.indexed_blocks.update(range(headers[0].number, highest_log_block))
        request.remaining_log_count -= len(logs)
        self._record_density(log_filter, len(logs) / len(headers))
        return logs

    async def _fetch_block(self, header: BlockHeader, log_filter: LogFilter) -> LogBatch:
        client = self._client
        logs = await fetch_whole_block(client, header, log_filter)
        if not self._take_cap_check(len(logs), header.number):
            return logs
        if is_filter_allowed(client, log_filter) and await self._is_below_cap([header], log_filter, logs):
            return logs
        complete = await fetch_whole_block(client, header, log_filter, MIN_HIDDEN_CAP)
        if len(complete) > len(logs):
            self._report_truncation(len(logs), header.number)
        return merge_responses(complete, logs)

    def _record_density(self, log_filter: LogFilter, density: float) -> None:
        previous = self._densities.get(log_filter.checksum, density)
        self._densities[log_filter.checksum] = previous + DENSITY_WEIGHT * (density - previous)

    def _choose_filters(self, log_filter: LogFilter) -> list[LogFilter]:
        """Return the filters of the range queries, or none if the endpoint answers no such query."""
        limits = self._client.limits
        workaround = limits.admission.workaround
        query = log_filter.apply_workaround(workaround)
        if workaround.reads_blocks or (limits.requires_address and query.addresses is None):
            return []
        if not query.exceeds(limits):
            return [query]
        # Each partition leaves room for a sentinel.
        return query.partition(
            msgspec.structs.replace(limits, max_addresses=max(1, limits.max_addresses - 1))
        )

    async def _query_range(self, headers: Sequence[BlockHeader], query: LogFilter) -> _RangeResult:
        workaround = self._client.limits.admission.workaround
        has_omitted = has_omitted_logs(self._client) or workaround.drops_addresses or workaround.drops_topics
        has_omitted |= self._client.has_system_logs
        candidates = {header.number for header in headers if may_have_logs(header, query, has_omitted)}
        logs, is_in_order, has_last_header = await self._request_logs(
            headers, query, headers[0].number, checks_last_header=headers[-1].number not in candidates
        )
        if logs:
            self._client.known_transaction_hash = logs.transaction_hash[0].tobytes()
        unproven = {header.number for header in headers}
        highest_log_block = int(logs.block_number.max(initial=-1))
        if is_in_order:
            unproven = find_unproven_blocks(headers, query, logs, candidates, has_last_header)
        outer = list_outer_blocks(headers, logs)
        if self._needs_cap_check(len(logs), headers[0].number) and not await self._is_below_cap(
            headers, query, logs
        ):
            unproven |= outer
            if len(unproven) < len(headers) and not await self._has_whole_inner_blocks(headers, query, logs):
                unproven = {header.number for header in headers}
            return _RangeResult(logs, unproven, highest_log_block)
        # A long run without logs is confirmed even if blooms rule them out, since system logs are in none.
        is_worthwhile = len(unproven) > CALLS_PER_SENTINEL_CHECK or len(outer) > MAX_UNFILTERED_BLOCKS
        if is_worthwhile:
            proven_block = await self._confirm_by_sentinel(headers, query, logs)
            unproven = {number for number in unproven if number > proven_block}
            highest_log_block = max(highest_log_block, proven_block)
        return _RangeResult(logs, unproven, highest_log_block)

    async def _request_logs(
        self,
        headers: Sequence[BlockHeader],
        query: LogFilter,
        first_block: int,
        checks_last_header: bool = False,
    ) -> _Response:
        """Return the sorted logs from `first_block` through `headers`, or none if they are unusable."""
        client, last = self._client, headers[-1]
        calls = [query.build_range_call(first_block, last.number)]
        *checks, result = await client.call([build_header_call(last.number)] * checks_last_header + calls)
        if result.failure and result.failure.outcome in (Outcome.TOO_MANY_RESULTS, Outcome.RANGE_TOO_WIDE):
            raise _RangeTooLargeError
        received = result.logs or LogBatch.empty()
        logs = drop_unrequested_logs(received, query, first_block, last.number)
        is_usable = len(logs) == len(received) and not client.limits.has_sent_unrequested_logs
        if result.logs is not None and is_usable and not has_other_branch(logs, headers):
            has_last_header = any(has_hash(check.value, "hash", last) for check in checks)
            with contextlib.suppress(InvalidResponseError):
                return _Response(sort_logs(logs), is_sequential(logs, logs, client.limits), has_last_header)
        return _Response(LogBatch.empty())

    async def _request_superset(
        self, headers: Sequence[BlockHeader], query: LogFilter, first_block: int
    ) -> LogBatch:
        try:
            return (await self._request_logs(headers, query, first_block)).logs
        except _RangeTooLargeError:
            return LogBatch.empty()

    def _needs_cap_check(self, log_count: int, first_block: int) -> bool:
        limits = self._client.limits
        limits = msgspec.structs.replace(limits, max_log_count=max(limits.max_log_count, self._max_log_count))
        # Only an endpoint that is known to cut responses may cut them at varying counts.
        is_faulty = self._cut_counts or limits.truncation_count or has_omitted_logs(self._client)
        is_suspect = log_count in self._cut_counts or is_possibly_truncated(log_count, limits, margin=0)
        is_suspect |= bool(is_faulty) and is_possibly_truncated(log_count, limits)
        return self._take_cap_check(log_count, first_block) or is_suspect

    def _take_cap_check(self, log_count: int, first_block: int) -> bool:
        """Record a response, and return whether the credit allows to check it for a new hidden cap."""
        credit = min(self._cap_check_credit + 1 / RESPONSES_PER_CAP_CHECK, MAX_CAP_CHECK_CREDIT)
        # The last credit is reserved for a count that recurs and has not been exceeded.
        is_due = log_count >= MIN_HIDDEN_CAP and credit >= (1 if log_count in self._peak_blocks else 2)
        self._cap_check_credit = credit - is_due
        if log_count >= MIN_HIDDEN_CAP:
            self._record_log_count(log_count)
            self._peak_blocks.setdefault(log_count, first_block)
        return is_due

    def _record_log_count(self, log_count: int) -> None:
        self._peak_blocks = {count: block for count, block in self._peak_blocks.items() if count >= log_count}
        self._max_log_count = max(self._max_log_count, log_count)
        if log_count:
            self._client.report(NonemptyResponses())

    async def _is_below_cap(self, headers: Sequence[BlockHeader], query: LogFilter, logs: LogBatch) -> bool:
        """Tell whether a range that starts earlier has more logs, and no others in these blocks."""
        limits, first_block = self._client.limits, headers[0].number
        extra_count = min(
            max(len(headers), MAX_UNFILTERED_BLOCKS),
            (limits.max_range or math.inf) - len(headers),
            len(headers) * (0.9 * limits.max_results / len(logs) - 1),
            first_block,
        )
        if extra_count < 1:
            return False
        wider = await self._request_superset(headers, query, first_block - int(extra_count))
        if not len(wider) > len(wider.slice_blocks(first_block, headers[-1].number)) == len(logs):
            return False
        self._record_log_count(len(wider))
        return True

    async def _has_whole_inner_blocks(
        self, headers: Sequence[BlockHeader], query: LogFilter, logs: LogBatch
    ) -> bool:
        """Tell whether a query of the inner blocks has the same logs. A cap by address cuts any block."""
        outer = list_outer_blocks(headers, logs)
        inner = [header for header in headers if header.number not in outer]
        expected = logs.slice_blocks(inner[0].number, inner[-1].number)
        is_suspect = may_equal_cap(len(expected), self._client.limits)
        if not expected or (is_suspect and not is_near_count(len(expected), len(logs))):
            return False
        if len(await self._request_superset(inner, query, inner[0].number)) != len(expected):
            return False
        if not is_round_count(len(expected)):
            return True
        # The count may be another backend's cap, which cuts neither of two smaller parts to the same logs.
        split_index = expected.block_number.item(-1) - inner[0].number
        for part in inner[:split_index], inner[split_index:]:
            log_count = len(expected.slice_blocks(part[0].number, part[-1].number)) if part else 0
            if not log_count or len(await self._request_superset(part, query, part[0].number)) != log_count:
                return False
        return True

    def _report_truncation(self, log_count: int, checked_block: int) -> None:
        """A cap of `log_count` has cut a response, and so all since the last larger one with that count.

        The response from `checked_block` has been completed already.
        """
        first_block = self._peak_blocks.pop(log_count, None)
        if first_block is not None and first_block != checked_block:
            self._client.report(Truncation(log_count))
            if log_count not in self._cut_counts:
                self._client.report(Omission((first_block, self._last_block)))
        self._cut_counts.add(max(log_count, MIN_HIDDEN_CAP))

    async def _confirm_by_sentinel(
        self, headers: Sequence[BlockHeader], query: LogFilter, logs: LogBatch
    ) -> int:
        """Ask again, also for a rare log of the last blocks. Return the last proven block, or -1."""
        sample = await self._fetch_sample(headers)
        sample = sample.take((sample.topic_count > 0) & ~query.match(sample))
        if not sample:
            return -1
        keys = [row.tobytes() for row in (sample.topics[:, 0] if query.addresses is None else sample.address)]
        counts, block_number = Counter(keys), int(sample.block_number[-1])
        row = min(
            np.flatnonzero(sample.block_number == block_number).tolist(), key=lambda row: counts[keys[row]]
        )
        extended = _extend_filter(query, sample.slice(row, row + 1))
        if extended.exceeds(self._client.limits):
            return -1
        wider = await self._request_superset(headers, extended, headers[0].number)
        is_own = query.match(wider)
        if is_own.sum() > len(logs):
            self._client.has_omitted_block_logs = True
            raise _RangeTooLargeError
        is_confirmed = is_own.sum() == len(logs) and block_number in wider.block_number[~is_own]
        return block_number if is_confirmed else -1

    async def _fetch_sample(self, headers: Sequence[BlockHeader]) -> LogBatch:
        if self._client.limits.requires_address:
            return await fetch_receipt_logs(self._client, headers[-1]) or LogBatch.empty()
        density = max(1, self._densities.get(UNFILTERED.checksum, 0))
        max_count = min(MAX_UNFILTERED_BLOCKS, self._client.limits.max_range or MAX_UNFILTERED_BLOCKS)
        headers = headers[-min(max_count, math.ceil(MAX_UNFILTERED_LOGS / density)) :]
        try:
            sample = (await self._request_logs(headers, UNFILTERED, headers[0].number)).logs
        except _RangeTooLargeError:
            return await self._fetch_sample(headers[-1:]) if len(headers) > 1 else LogBatch.empty()
        self._densities[UNFILTERED.checksum] = len(sample) / len(headers)
        return sample


def _extend_filter(log_filter: LogFilter, logs: LogBatch) -> LogFilter:
    """Return a filter that also matches `logs`, each of which must have a topic."""
    topics, addresses = log_filter.topics, log_filter.addresses
    return LogFilter(
        topics and tuple(sorted({*topics, *map(bytes, logs.topics[:, 0])})),
        None if addresses is None else np.unique(np.vstack([addresses, logs.address]), axis=0),
    )
