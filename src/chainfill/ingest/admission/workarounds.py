"""Tests a query against witnesses, and finds the way around an omission that repeats.

The ways are a fixed list: narrower ranges, shorter lists, fewer conditions, and reads of single blocks.
"""

import asyncio
import dataclasses
import logging
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from chainfill.ingest.admission.reader import REPEAT_COUNT, WitnessReader, bisect_boundary
from chainfill.ingest.admission.witnesses import (
    Query,
    avoid_other_sources,
    build_witness_filter,
    choose_witness_events,
    select_rarest_event,
)
from chainfill.ingest.blocks.old_forks import read_header
from chainfill.ingest.blocks.other_log_hashes import is_log_of_header
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import is_conclusive
from chainfill.rpc.endpoints.findings import FilterShape, Finding, ReferenceLog, Workaround
from chainfill.rpc.endpoints.observations import NonemptyResponses, Omission
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.headers import BlockHeader, build_header_call
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log, has_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP, is_possibly_truncated, is_suspicious_count

logger = logging.getLogger(__name__)

QUICK_TRIAL_COUNT = 3
RATE_TRIAL_COUNT = 32
"""A backend that gets a quarter of the calls answers none of these in 1 of 10,000 tests."""
CONCURRENT_TRIAL_COUNT = 4
MIN_FAILURE_COUNT = 3
EXPECTED_FAILURE_COUNT = 12
"""A query passes once it has had the trials in which the faulty one fails this often."""
RECENT_BLOCK_COUNT = 2_048
"""A log index may trail the finalized headers by this much without being faulty."""
MAX_REPEATED_LOG_COUNT = 500
MAX_REPEATED_FOREIGN_LOG_COUNT = 100
"""Of other sources, whose own tasks have tested them."""
LARGE_LOG_COUNT = 5_000
MAX_LARGE_FAILURE_COUNT = 3
"""Large responses take seconds, so a query that has only had this many failures is not sent again."""

_SIZE_REFUSALS = Outcome.TOO_MANY_RESULTS, Outcome.RANGE_TOO_WIDE, Outcome.TOO_MANY_ADDRESSES
_Trial = Callable[[], Awaitable[bool | None]]


async def check_shape(
    reader: WitnessReader,
    query: Query,
    shape: FilterShape,
    witnesses: LogBatch,
    response_count: int = 1,
    may_wait: bool = True,
    choose_events: Callable[[LogBatch, Query], LogBatch] = choose_witness_events,
) -> Finding | bool:
    """Send `query` with the counts of `shape`, changed so that it must return `witnesses`.

    Return whether it has done so, or the fault. Each of `response_count` responses may be another backend's.
    """
    witnesses = Query(LogFilter(None, None), query.blocks).select_logs(witnesses)
    plain_result: Finding | bool = False
    if shape.argument_mask:
        # A few values match too few witnesses to show a fault of some blocks, so rare events come first.
        plain_shape = replace(shape, argument_count=0, argument_mask=0)
        plain_query = query._replace(log_filter=LogFilter((bytes(32),), query.log_filter.addresses))
        plain_result = await check_shape(
            reader, plain_query, plain_shape, witnesses, response_count, may_wait, choose_events
        )
    min_topic_count = min(1, shape.topic_count) + shape.argument_mask.bit_length()
    witnesses = witnesses.take(witnesses.topic_count >= min_topic_count)
    if not witnesses or reader.admission.workaround.reads_blocks or isinstance(plain_result, Finding):
        return plain_result
    events = choose_events(avoid_other_sources(witnesses, query.log_filter, reader.source_filter), query)
    query = Query(build_witness_filter(shape, events), query.blocks)
    witnesses, has_passed, empty_count = query.select_logs(witnesses), False, 0
    responses, repeat_count = [await reader.send_query(query)], response_count - 1
    if responses[0].failure is not None and responses[0].failure.outcome in _SIZE_REFUSALS:
        return False
    while responses:
        if (logs := responses.pop().logs) is None:
            pass
        elif missing := reader.find_missing_logs(witnesses, logs):
            if len(logs) >= LARGE_LOG_COUNT:  # The search repeats queries for one event many times.
                missing = select_rarest_event(missing, logs, query.log_filter)
            is_examined = not logs and empty_count > 0
            if not is_examined and (
                finding := await find_workaround(reader, query, witnesses, missing, may_wait=may_wait)
            ):
                return finding
            if logs:
                return False
            # A response that is empty by chance shows no fault of other logs.
            empty_count += 1
            repeat_count = max(
                repeat_count, not (responses or has_passed) and empty_count < QUICK_TRIAL_COUNT
            )
        else:
            reader.client.report(NonemptyResponses())
            has_passed = True
            foreign_count = (reader.source_filter.match(logs) & ~reader.log_filter.match(logs)).sum()
            is_large = len(logs) > MAX_REPEATED_LOG_COUNT or foreign_count > MAX_REPEATED_FOREIGN_LOG_COUNT
            if is_large and not reader.client.limits.has_omitted_logs:
                repeat_count = 0
        # A batch would go to one backend.
        responses += await asyncio.gather(*(reader.send_query(query) for _ in range(repeat_count)))
        repeat_count = 0
    return has_passed


async def find_workaround(
    reader: WitnessReader,
    query: Query,
    witnesses: LogBatch,
    missing: LogBatch,
    is_proven: bool = False,
    may_wait: bool = True,
) -> Finding | None:
    """Return the fault for which `query` lacks the `missing` ones of `witnesses`, if it repeats.

    With `is_proven`, the range proof has accepted the response, so that no hidden cap explains it.
    With `may_wait`, an outage or a trailing log index is left to end by itself.
    """
    log = build_reference_log(missing, row := int(missing.block_number.argsort()[len(missing) // 2]))
    arguments = tuple((topic,) for topic in missing.get_topics(row)[1 : 1 + len(query.log_filter.arguments)])
    log_filter = dataclasses.replace(build_reference_filter(log), arguments=arguments)
    expected = Query(log_filter, range(log.block_number, log.block_number + 1)).select_logs(witnesses)
    finding = await _Search(reader, query, expected, is_proven).find_fault(may_wait)
    if finding is None or reader.is_outdated:
        return None
    label = reader.client.endpoint.label
    logger.warning("%s: %s. Workaround: %s", label, finding.reason, finding.workaround or "none")
    return finding


async def has_ceased(reader: WitnessReader, query: Query, expected: LogBatch, allows_noise: bool) -> bool:
    """Tell whether `query` returns the `expected` logs: always, or with `allows_noise` often."""
    return await _Search(reader, query, expected, is_proven=False).has_ceased(allows_noise)


async def request_known_log(reader: WitnessReader, log: ReferenceLog) -> bool | None:
    """Send the query of the range proof's checks. Return None for a refusal."""
    limits, number = reader.client.limits, log.block_number
    # A pruned node may still add the logs of a range's first block.
    blocks = range(number - (number > limits.lowest_block), number + 1 + (number < limits.lowest_head))
    blocks = limits.admission.workaround.clip_range(blocks[-(limits.max_range or len(blocks)) :], number)
    log_filter = build_reference_filter(log).apply_workaround(limits.admission.workaround)
    logs = (
        await reader.send_query(Query(log_filter, blocks if number in blocks else range(number, number + 1)))
    ).logs
    return None if logs is None else has_reference_log(logs, log)


async def serves_known_log(reader: WitnessReader, log: ReferenceLog | None) -> bool:
    for _ in range(REPEAT_COUNT if log else 0):
        if log and await request_known_log(reader, log):
            return True
    return False


def _find_span(query: Query, logs: LogBatch) -> tuple[int, int]:
    """Return the first and last block of `logs`. An endpoint may add the range's first to a cut response."""
    numbers = logs.block_number[logs.block_number > query.blocks.start]
    return (numbers.item(0), numbers.item(-1)) if len(numbers) else (query.blocks.start, query.blocks.start)


class _Search:
    def __init__(self, reader: WitnessReader, query: Query, expected: LogBatch, is_proven: bool) -> None:
        """`expected` are the logs of one event in one block."""
        self._reader = reader
        self._query = query
        self._expected = expected
        self._is_proven = is_proven
        self._log = build_reference_log(expected, 0, len(expected))
        number = self._block = self._log.block_number
        self._narrow_blocks = range(max(query.blocks.start, number - 1), min(query.blocks.stop, number + 2))
        self._is_intermittent = False
        """Only some backends have the fault, so a query has to pass nearly every time."""
        self._trial_count = RATE_TRIAL_COUNT
        self._allowed_failure_count = 0
        """Of `_trial_count` responses, as many as any query loses at random."""
        self._log_counts: dict[range, int] = {}
        """By range, of the nonempty responses that lacked the log."""
        self._large_failure_counts: Counter[tuple[range, int]] = Counter()
        """By range and filter checksum."""
        self._has_large_responses = False
        self._has_inner_omission = self._has_later_log = False
        """Both are of the responses that lacked the log. No range proof notices the first."""

    async def find_fault(self, may_wait: bool) -> Finding | None:
        reader, header = self._reader, await self._reader.read_known_header(self._block)
        if header is not None and not await is_log_of_header(reader.client, self._log, header):
            reader.void_blocks.add(self._block)
            return None
        # The other logs of the filter only make the responses large, unless they cause the fault.
        original = self._query
        self._query = self._build_query(original.shape, original.blocks)
        if not await self._is_reproducible():
            self._query = original
            if not self._is_proven or not await self._is_reproducible():
                return None
        if self._is_intermittent and header is not None and await self._has_two_hashes(header):
            reader.void_blocks.add(self._block)
            return None
        if (workaround := await self._change_query()) is None:
            if header is None or not await self._needs_last_resort(may_wait):
                return None
            # In an outage every other query fails too, and single blocks would then be read for good.
            if may_wait and await self._is_in_outage():
                return None
            workaround = await self._change_query()
        # An outage that has ended during the search would pass for a fault of the query.
        if not await self._is_reproducible():
            return None
        (log_filter, blocks), shape = self._query, self._query.shape
        reason = (
            f"eth_getLogs with {shape.address_count} addresses and {shape.topic_count} topics for blocks"
            f" {blocks[0]}-{blocks[-1]} omits a log of 0x{self._log.address.hex()} in block {self._block}"
        )
        finding = Finding(self._block, reason, self._log, workaround, shape=shape, first_block=blocks.start)
        finding = replace(finding, is_intermittent=self._is_intermittent)
        if header is not None and workaround is not None and workaround.changes_filter:
            await reader.detect_outside_logs(header, self._expected)
        if workaround is not None or header is None:
            return finding
        if (workaround := await reader.find_block_route(header, self._expected, log_filter)) is not None:
            return replace(finding, workaround=workaround, is_last_resort=True)
        if await reader.refutes_logs(header, self._expected):
            reader.void_blocks.add(self._block)
            reader.has_false_witness = True
            return None
        return replace(finding, history_start=MAX_BLOCK, is_last_resort=True)

    async def _has_two_hashes(self, header: BlockHeader) -> bool:
        """A backend on another branch lacks the log, but omits nothing."""
        # A batch would go to one backend.
        reads = (read_header(self._reader.client, header.number) for _ in range(RATE_TRIAL_COUNT))
        return any(other is not None and other.hash != header.hash for other in await asyncio.gather(*reads))

    async def has_ceased(self, allows_noise: bool) -> bool:
        results: Counter[bool | None] = Counter()
        while results.total() < RATE_TRIAL_COUNT:
            results[await self._send_query(self._query)] += 1
            is_persistent = results[False] >= REPEAT_COUNT and not results[True]
            if is_persistent or (results[False] and (self._has_inner_omission or not allows_noise)):
                return False
        return results[True] >= RATE_TRIAL_COUNT / 4

    def _build_query(self, shape: FilterShape, blocks: range, is_last: bool = True) -> Query:
        return Query(build_witness_filter(shape, self._expected, is_last), blocks)

    async def _send_query(self, query: Query) -> bool | None:
        """Return whether the response has the expected logs. None stands for a refusal or a possible cap."""
        reader, number = self._reader, self._block
        if reader.is_outdated:
            return None
        reader.report_progress(
            number, "it has omitted a log of this block, and other queries are being tested"
        )
        key = query.blocks, query.log_filter.checksum
        if self._large_failure_counts[key] >= MAX_LARGE_FAILURE_COUNT and not self._is_intermittent:
            return False
        if (logs := (await reader.send_query(query)).logs) is None:
            return None
        if not logs and self._has_inner_omission:
            # The range proof copes with empty responses. They hide no fault of a query that has other logs.
            other = await self._request_nonempty_logs(query)
            logs = other if other and len(other) > len(self._expected) else logs
        self._has_large_responses |= len(logs) > MAX_REPEATED_LOG_COUNT
        if not reader.find_missing_logs(self._expected, logs):
            self._large_failure_counts[key] = -MAX_BLOCK
            return True
        if len(logs) >= MIN_HIDDEN_CAP and await self._may_be_capped(query, logs):
            return None
        self._large_failure_counts[key] += len(logs) >= LARGE_LOG_COUNT
        if logs:
            self._log_counts[query.blocks] = len(logs)
            first_block, last_block = _find_span(query, logs)
            self._has_inner_omission |= first_block < number < last_block
            self._has_later_log |= bool(logs.block_number[-1] > number)
        return False

    async def _request_nonempty_logs(self, query: Query) -> LogBatch | None:
        """Repeat an empty response, if the endpoint is known to send some by chance."""
        for _ in range(REPEAT_COUNT if self._reader.client.limits.has_omitted_logs else 1):
            if (logs := (await self._reader.send_query(query)).logs) is None or logs:
                break
        return logs

    async def _may_be_capped(self, query: Query, logs: LogBatch) -> bool:
        """No cap has cut a smaller response, so resume as the range proof would."""
        blocks, number = query.blocks, self._block
        limits = replace(self._reader.client.limits, max_log_count=self._reader.max_log_count)
        first_block, last_block = _find_span(query, logs)
        if is_inner := first_block < number < last_block:
            if self._is_proven or not is_possibly_truncated(len(logs), limits):
                return is_suspicious_count(len(logs), limits)
            blocks = range((blocks.start + number) // 2, (number + blocks.stop) // 2 + 1)
        else:
            blocks = (
                range(last_block, blocks.stop)
                if number >= last_block
                else range(blocks.start, first_block + 1)
            )
        narrower = Query(query.log_filter, blocks)
        if (other := await self._request_nonempty_logs(narrower)) is None:
            return True
        first_block, last_block = _find_span(narrower, other)
        # A backend that lacks an end of the range shows nothing about a cap of inner logs.
        is_inconclusive = is_inner and not first_block < number < last_block
        return (
            is_inconclusive
            or len(other) >= len(logs)
            or not self._reader.find_missing_logs(self._expected, other)
        )

    async def _run_trials(
        self,
        trials: list[_Trial],
        count: int,
        is_decided: Callable[[list[Counter[bool | None]]], bool] = lambda _: False,
    ) -> list[Counter[bool | None]]:
        results: list[Counter[bool | None]] = [Counter() for _ in trials]
        while (remaining := count - results[0].total()) > 0 and not is_decided(results):
            indexes = [*range(len(trials))] * min(remaining, self._get_round_count(results[0]))
            # In a fixed order, a round-robin balancer could send each query to its own backend.
            random.shuffle(indexes)
            outcomes = await asyncio.gather(*(trials[index]() for index in indexes))
            for index, outcome in zip(indexes, outcomes, strict=True):
                results[index][outcome] += 1
        return results

    def _get_round_count(self, results: Counter[bool | None]) -> int:
        """Return how many trials of one query run at once. The first shows whether responses are large."""
        return 1 if self._has_large_responses or not results else CONCURRENT_TRIAL_COUNT

    def _is_noise(self, results: list[Counter[bool | None]]) -> bool:
        """Tell whether the query passes at times, and a control fails about as often."""
        own, *controls = results
        noise = max((item[False] for item in controls if item[True]), default=0)
        return (
            not self._has_inner_omission and own[True] > 1 and noise >= max(MIN_FAILURE_COUNT, own[False] / 2)
        )

    async def _is_reproducible(self) -> bool:
        """Random omissions that the range proof's checks share are left to that proof."""
        send_query, limits = partial(self._send_query, self._query), self._reader.client.limits
        [results] = await self._run_trials([send_query], REPEAT_COUNT)
        if results[False] == REPEAT_COUNT and not self._is_intermittent:
            return True
        if not results[False] and not (self._is_proven or self._is_intermittent):
            return False
        logs = {self._log, limits.lowest_reference_log, limits.highest_reference_log}
        controls: list[_Trial] = [partial(request_known_log, self._reader, log) for log in logs if log]
        if not any(log and log.block_number >= self._query.blocks[-1] for log in logs):
            controls.append(self._request_last_header)
        results, *control_results = await self._run_trials(
            [send_query, *controls], RATE_TRIAL_COUNT, self._is_noise
        )
        # A control that always fails has a persistent fault of its own.
        noise = max((item[False] for item in control_results if item[True]), default=0)
        self._is_intermittent = results[False] < RATE_TRIAL_COUNT
        self._allowed_failure_count = (
            0 if self._has_inner_omission else min(2 * noise, (noise + results[False]) // 2)
        )
        if not noise:
            growth = EXPECTED_FAILURE_COUNT / max(MIN_FAILURE_COUNT, results[False])
            self._trial_count = max(self._trial_count, int(growth * RATE_TRIAL_COUNT))
        if results[False] >= MIN_FAILURE_COUNT * (1 + noise) or (results[False] and self._has_inner_omission):
            return True
        is_persistent = not self._is_intermittent and noise < RATE_TRIAL_COUNT * 3 / 4
        if results[False] and not is_persistent:
            self._reader.client.report(Omission())
        return is_persistent

    async def _request_last_header(self) -> bool | None:
        """A backend that lags may answer `[]` for a whole range whose last block it lacks."""
        call = build_header_call(self._query.blocks[-1])
        [result] = await self._reader.client.call([call], is_conclusive)
        return None if result.failure is not None else result.value is not None

    async def _is_served(self, query: Query, accepts_refusal: bool = False) -> bool:
        results: Counter[bool | None] = Counter()
        if self._is_intermittent:
            [results] = await self._run_trials(
                [partial(self._send_query, query)],
                self._trial_count,
                lambda counts: counts[0][False] > self._allowed_failure_count,
            )
            return results[False] <= self._allowed_failure_count and (results[True] > 0 or accepts_refusal)
        # A rare healthy backend lets any query pass, and any response may be empty at random.
        max_failure_count = REPEAT_COUNT if self._reader.client.limits.has_omitted_logs else REPEAT_COUNT // 2
        while results[False] < max_failure_count and results[None] < QUICK_TRIAL_COUNT:
            results[await self._send_query(query)] += 1
            if results[True] >= (QUICK_TRIAL_COUNT if results[False] else 2):
                return True
        return accepts_refusal and not results[False]

    async def _is_confirmed(self, query: Query) -> bool:
        """Unlike `_is_served`, rule out that `query` has only reached a rare healthy backend."""
        if not await self._is_served(query) or self._is_intermittent:
            return self._is_intermittent and await self._is_served(query)
        trials: list[_Trial] = [partial(self._send_query, item) for item in (query, self._query)]
        results, original = await self._run_trials(trials, 2 * REPEAT_COUNT)
        return results[True] >= REPEAT_COUNT / 2 * (1 + original[True])

    async def _change_query(self) -> Workaround | None:
        log_filter, shape, blocks = self._query.log_filter, self._query.shape, self._narrow_blocks
        if blocks != self._query.blocks and await self._is_confirmed(Query(log_filter, blocks)):
            workaround = await self._narrow_range()
            log_count, range_count = (
                Counter(self._log_counts.values()).most_common(1)[0] if self._log_counts else (0, 0)
            )
            is_cap = log_count >= MIN_HIDDEN_CAP and range_count == len(self._log_counts) >= MIN_FAILURE_COUNT
            return Workaround(hidden_cap=log_count) if is_cap and self._has_inner_omission else workaround
        limit_names = {
            "address_count": "max_addresses",
            "topic_count": "max_topics",
            "argument_count": "max_topics",
        }
        for name, limit_name in limit_names.items():

            async def accepts_count(count: int, name: str = name) -> bool:
                # A node may read only the first or only the last values of a list.
                queries = (
                    self._build_query(replace(shape, **{name: count}), blocks, end) for end in (True, False)
                )
                return all([await self._is_served(query) for query in queries])

            shortest = self._build_query(replace(shape, **{name: 1}), blocks)
            if (count := getattr(shape, name)) > 1 and await self._is_confirmed(shortest):
                # If the list's length is not the cause, the other logs that it matches are.
                count = 1 if await accepts_count(count) else await bisect_boundary(1, count, accepts_count)
                return replace(Workaround(), **{limit_name: count})
        for workaround in (
            Workaround(drops_arguments=True),
            Workaround(drops_addresses=True),
            Workaround(drops_topics=True),
            Workaround(drops_addresses=True, drops_topics=True),
        ):
            wider = log_filter.apply_workaround(workaround)
            if wider is not log_filter and await self._is_confirmed(Query(wider, blocks)):
                return workaround
        listed = Query(dataclasses.replace(log_filter, addresses=self._expected.address[:1]), blocks)
        is_scan_forced = self._reader.admission.workaround.drops_addresses
        if not (shape.address_count or is_scan_forced) and await self._is_confirmed(listed):
            return Workaround(requires_address=True)
        return None

    async def _narrow_range(self) -> Workaround:
        """Find the widest range that passes. It ends at a limit on the width, or at a shard's boundary."""
        (log_filter, blocks), narrow = self._query, self._narrow_blocks

        async def accepts_range(start: int, stop: int) -> bool:
            return await self._is_served(Query(log_filter, range(start, stop)), accepts_refusal=True)

        if not await accepts_range(blocks.start, narrow.stop):
            edge = await bisect_boundary(
                narrow.start, blocks.start, lambda start: accepts_range(start, narrow.stop)
            )
            width, ends_at_log = narrow.stop - edge, True
            wider = edge, narrow.stop + 1
        elif not await accepts_range(narrow.start, blocks.stop):
            edge = await bisect_boundary(
                narrow.stop, blocks.stop, lambda stop: accepts_range(narrow.start, stop)
            )
            width, ends_at_log = edge - narrow.start, False
            wider = narrow.start - 1, edge
        else:
            edge = await bisect_boundary(
                narrow.start, blocks.start, lambda start: accepts_range(start, blocks.stop)
            )
            return Workaround(max_range=blocks.stop - edge)
        # A control may fail for another cause, and no `max_range` keeps a query from crossing a shard's
        # boundary. So the controls only decide whether the width is limited too.
        split = Workaround(boundaries=(edge,))
        if self._has_inner_omission:  # A shard has all logs on one side of its boundary.
            return replace(split, max_range=width)
        # A fault of wide ranges may spare other logs, so the same log is tried first.
        limits = self._reader.client.limits
        if (
            limits.lowest_block <= wider[0]
            and wider[1] <= limits.lowest_head + 1
            and not await accepts_range(*wider)
        ):
            return replace(split, max_range=width)
        if await self._is_boundary(width, edge, ends_at_log):
            return split
        if (has_passed := await self._serves_width(width, edge, ends_at_log)) is None:
            return replace(split, max_range=width)
        # A limit on the distance from one end of the range spares the log's neighbours in `narrow`.
        return split if has_passed else replace(split, max_range=max(1, width - 1))

    async def _is_boundary(self, width: int, edge: int, ends_at_log: bool) -> bool:
        """Tell whether a range of at most half of `width` loses a log once it crosses `edge`."""
        reader = self._reader
        size = min(width // 2, reader.get_window_width(reader.admission.log_density, MIN_HIDDEN_CAP))
        if not size:
            return False
        window = range(edge, edge + size) if ends_at_log else range(edge - size, edge)
        if not (logs := (await reader.read_window(window, keeps_end=not ends_at_log)).logs):
            return False
        search = self._derive_search(logs.slice(len(logs) // 2, len(logs) // 2 + 1))
        wider = range(window.start - ends_at_log, window.stop + (not ends_at_log))
        queries = [search._build_query(self._query.shape, blocks) for blocks in (window, wider)]
        return await search._is_served(queries[0]) and not await search._is_served(queries[1], True)

    async def _serves_width(self, width: int, edge: int, ends_at_log: bool) -> bool | None:
        """Tell whether a wider range than `width` that avoids `edge` returns another log at that end."""
        limits = self._reader.client.limits
        for log in filter(None, (limits.highest_reference_log, limits.lowest_reference_log)):
            first_block = log.block_number - width - 1 if ends_at_log else log.block_number
            blocks = range(first_block, first_block + width + 2)
            is_allowed = limits.lowest_block <= blocks.start and blocks.stop <= limits.lowest_head + 1
            if not is_allowed or edge in blocks[1:]:
                continue
            numbers = range(log.block_number, log.block_number + 1)
            log_filter = build_reference_filter(log).apply_workaround(limits.admission.workaround)
            if logs := (await self._reader.send_query(Query(log_filter, numbers))).logs:
                search = self._derive_search(logs.slice(0, 1))
                return await search._is_served(search._build_query(self._query.shape, blocks))
        return None

    def _derive_search(self, expected: LogBatch) -> "_Search":
        search = _Search(self._reader, self._query, expected, self._is_proven)
        search._is_intermittent, search._trial_count = self._is_intermittent, self._trial_count
        search._allowed_failure_count = self._allowed_failure_count
        return search

    async def _is_in_outage(self) -> bool:
        """Tell whether the endpoint has returned logs before, and returns none at present."""
        reader, lowest = self._reader, self._reader.client.limits.lowest_reference_log
        return lowest is not None and not (
            await serves_known_log(reader, lowest) or await reader.find_later_log(self._block)
        )

    async def _needs_last_resort(self, may_wait: bool) -> bool:
        reader = self._reader
        if self._has_inner_omission or not may_wait:
            return True
        if self._is_intermittent:
            reader.client.report(Omission())
            return False
        # Without a later log the index may only trail, and a minute's wait costs less than single blocks.
        return bool(self._has_later_log or await reader.find_later_log(self._block))
