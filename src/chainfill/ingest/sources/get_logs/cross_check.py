"""Compares the ranges of an endpoint that has not earned trust yet with those of another endpoint.

No range proof holds against an endpoint that omits a log between two others. See journal/cross-check.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

from chainfill.ingest.admission.history import admit_endpoint
from chainfill.ingest.admission.ranges import ServedQuery
from chainfill.ingest.admission.witnesses import Query, draw_window, list_log_blocks
from chainfill.ingest.blocks.block_readings import list_readings, read_routes
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.omission_stats import MIN_CONFIRMATIONS_AFTER_OMISSION
from chainfill.rpc.endpoints.permits import CallPurpose, EndpointLimits
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.invalid_logs import try_ignore_logs
from chainfill.rpc.log_comparison import find_renumbered, match_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import sort_logs
from chainfill.verification.comparison import have_same_logs
from chainfill.verification.settlement import Reading, Settled, Undecided, settle_block, subtract_shown_logs
from chainfill.verification.verdicts import Unavailable

PERMIT_TIMEOUT_SECONDS = 10.0
"""The second endpoint may still be in its admission."""
QUERY_TIMEOUT_SECONDS = 4.0
SETTLEMENT_TIMEOUT_SECONDS = 20.0
PAUSE_SECONDS = 60.0
"""After a timeout, so that a slow second endpoint does not set the pace of the first."""
MAX_UPHELD_BLOCK_COUNT = 3
"""If this many differences of a range are the second endpoint's fault, the others are not examined."""


class Correction(NamedTuple):
    served_query: ServedQuery
    block_number: int
    logs: LogBatch
    """All logs of the filter in the block."""
    endpoint_index: int
    """Of the endpoint that has numbered `logs`."""


class UndecidedBlockError(Exception):
    """Two endpoints have different logs for one transaction."""


def is_on_probation(limits: EndpointLimits) -> bool:
    """Whether the endpoint's responses so far leave room for omissions in over 3% of them."""
    return limits.is_new or (
        limits.has_omitted_logs and limits.required_confirmations > MIN_CONFIRMATIONS_AFTER_OMISSION
    )


def apply_corrections(logs: LogBatch, corrections: Sequence[Correction]) -> LogBatch:
    """Return the sorted `logs`, with the blocks of `corrections` replaced."""
    for _, number, block_logs, _ in corrections:
        logs = sort_logs(logs.take(logs.block_number != number), block_logs)
    return logs


class CrossCheck:
    """Belongs to the stream of one filter."""

    def __init__(self, client: ChainClient, log_filter: LogFilter) -> None:
        self.has_mixed_numbering = False
        self._client = client
        self._log_filter = log_filter
        self._resume_times: dict[int, float] = {}
        """By the index of the endpoint whose ranges are checked."""
        self._is_undecided = False
        """The retries of an undecided block must not count as the end of a probation."""

    async def find_corrections(
        self, blocks: range, logs: LogBatch, queries: Sequence[ServedQuery]
    ) -> list[Correction]:
        """`logs` are those of `blocks`, and came from `queries`. Raises `UndecidedBlockError`."""
        corrections: list[Correction] = []
        indexes = {entry.endpoint_index for entry in queries} if len(self._client.chain.endpoints) > 1 else ()
        for index in filter(self._needs_check, indexes):
            own_queries = [entry for entry in queries if entry.endpoint_index == index]
            if not (ranges := list(_iterate_distinct_ranges(own_queries, blocks))):
                continue
            try:
                if (other_index := await self._choose_other_endpoint(index, blocks)) is not None:
                    shown = Reading(other_index, await self._repeat_queries(other_index, ranges))
                    corrected = apply_corrections(logs, corrections)
                    corrections += await self._settle_differences(corrected, own_queries, shown)
            except TimeoutError:
                self._resume_times[index] = time.monotonic() + PAUSE_SECONDS
        return corrections

    def _needs_check(self, endpoint_index: int) -> bool:
        is_paused = time.monotonic() < self._resume_times.get(endpoint_index, -math.inf)
        return not is_paused and (self._is_undecided or is_on_probation(self._client.limits[endpoint_index]))

    async def _choose_other_endpoint(self, endpoint_index: int, blocks: range) -> int | None:
        """The pool grants the avoided endpoint only if no other is healthy and has `blocks`."""
        request = self._client.build_request(blocks[0], blocks[-1], 1, 1 << endpoint_index)
        request.is_topic_scan = self._log_filter.addresses is None
        probe = partial(admit_endpoint, log_filter=self._log_filter)
        async with asyncio.timeout(PERMIT_TIMEOUT_SECONDS):
            with await self._client.open_exchange(request, probe) as context:
                other_index = context.permit.endpoint_index
        return None if other_index == endpoint_index else other_index

    async def _repeat_queries(self, endpoint_index: int, ranges: Sequence[range]) -> LogBatch:
        """Return the logs that the endpoint shows, for one call per range. They need not be all."""
        client, logs = self._select_endpoint(endpoint_index, ranges[0].start), LogBatch.empty()
        limits = client.limits
        sent_filter = self._log_filter.apply_workaround(limits.admission.workaround).partition(limits)[0]
        windows = [draw_window(blocks, limits.max_range or len(blocks)) for blocks in ranges]
        step = max(1, min(limits.max_batch_size, limits.max_addresses // (sent_filter.address_count + 64)))
        for batch in (windows[start : start + step] for start in range(0, len(windows), step)):
            calls = [sent_filter.build_range_call(blocks[0], blocks[-1]) for blocks in batch]
            async with asyncio.timeout(QUERY_TIMEOUT_SECONDS):
                results = await client.call(calls, is_conclusive)
            for blocks, result in zip(batch, results, strict=True):
                with contextlib.suppress(InvalidResponseError):
                    query = Query(self._log_filter, blocks)
                    logs = sort_logs(logs, query.select_logs(result.logs or LogBatch.empty()))
        return logs

    async def _settle_differences(
        self, logs: LogBatch, queries: Sequence[ServedQuery], shown: Reading
    ) -> list[Correction]:
        self.has_mixed_numbering |= len(find_renumbered(shown.logs, logs, match_logs(shown.logs, logs))) > 0
        corrections, upheld_count = [], 0
        for number in list_log_blocks(subtract_shown_logs(shown.logs, logs)):
            query = next(entry for entry in queries if number in entry.query.blocks)
            served = Reading(query.endpoint_index, logs.slice_blocks(number, number))
            other = shown._replace(logs=shown.logs.slice_blocks(number, number))
            async with asyncio.timeout(SETTLEMENT_TIMEOUT_SECONDS):
                settled = await self._settle_block(number, served, other)
            if isinstance(settled, Undecided):
                if _differ_in_unneeded_logs(served.logs, other.logs):
                    continue
                self._is_undecided = True
                self._client.report(query.endpoint_index, Omission())
                raise UndecidedBlockError(f"block {number} differs on another endpoint: {settled.reason}")
            if settled is not None and not have_same_logs(settled.logs, served.logs):
                corrections.append(Correction(query, number, settled.logs, shown.endpoint_index))
            elif (upheld_count := upheld_count + 1) >= MAX_UPHELD_BLOCK_COUNT:
                break
        return corrections

    async def _settle_block(self, number: int, served: Reading, shown: Reading) -> Settled | Undecided | None:
        """Return None if the endpoints are on different branches, which is the leader's to decide."""
        indexes = served.endpoint_index, shown.endpoint_index
        clients = [self._select_endpoint(index, number) for index in indexes]
        routes = await asyncio.gather(
            *(read_routes(client, self._log_filter.partition(client.limits), number) for client in clients)
        )
        headers = [item.header for item in routes if item.header]
        log_hash = shown.logs.block_hash[0]
        identities = {(header.hash, header.receipts_root) for header in headers}
        if len(identities) > 1 or (served.logs.block_hash != log_hash).any():
            return None
        query, readings = Query(self._log_filter, range(number, number + 1)), [shown]
        for index, item in zip(indexes, routes, strict=True):
            readings += (
                reading._replace(logs=query.select_logs(reading.logs))
                for reading in list_readings(index, item)
                if not isinstance(reading.verdict, Unavailable)
            )
        return settle_block(
            served.logs,
            [item for item in readings if (item.logs.block_hash == log_hash).all()],
            next(iter(headers), None),
            any(client.limits.profile and client.limits.profile.has_logs_outside_root for client in clients),
        )

    def _select_endpoint(self, endpoint_index: int, priority: int) -> EndpointClient:
        client = self._client.select_endpoint(endpoint_index, priority)
        client.purpose = CallPurpose.ADMISSION
        return client


def _differ_in_unneeded_logs(logs: LogBatch, other: LogBatch) -> bool:
    """A scan also returns the logs of unrelated contracts."""
    return all(try_ignore_logs(subtract_shown_logs(*pair)) for pair in ((logs, other), (other, logs)))


def _iterate_distinct_ranges(queries: Sequence[ServedQuery], blocks: range) -> Iterator[range]:
    """Yield disjoint parts of the ranges of `queries` that together cover all of theirs in `blocks`."""
    next_block = blocks.start
    for queried in sorted(
        (entry.query.blocks for entry in queries), key=lambda item: (item.start, -item.stop)
    ):
        if part := range(max(queried.start, next_block), min(queried.stop, blocks.stop)):
            next_block = part.stop
            yield part
