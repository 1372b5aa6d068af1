"""Finds out which feature of a query makes an endpoint omit a log, by changing one feature at a time."""

import asyncio
import logging
import random
import time
from functools import partial

from chainfill.ingest.audit import index_lag, omission_rates
from chainfill.ingest.audit.bisection import bisect_boundary
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import Query, build_filter_for_logs, is_beyond_logs
from chainfill.ingest.audit.verdicts import find_missing_logs
from chainfill.ingest.blocks.other_log_hashes import is_log_of_header
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import Omission, ReferenceLog, Workaround
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP, is_suspicious_count

logger = logging.getLogger(__name__)

TRIAL_ATTEMPT_COUNT = 4
MAX_COMPARISON_COUNT = 240
ACCEPTED_SCORE, REJECTED_SCORE, ORIGINAL_PASS_PENALTY = 20, -9, 3
"""A sequential test. A variant that passes no more often than the original reaches 20 in 1 of 200,000."""
VARIANT_TEST_COUNT = 4
"""A variant that omits the log in only a tenth of its responses often passes one comparison of rates."""
LAG_POLL_SECONDS = 0.5
MAX_REPEATED_LOG_COUNT = 2_000
"""A diagnosis sends its query about 60 times, so one with more logs is first tried with a narrower filter."""


async def diagnose_omission(
    reader: AuditReader,
    query: Query,
    reference: LogBatch,
    missing: LogBatch,
    is_proven: bool,
    awaits_index: bool = False,
) -> Omission | None:
    """Explain why `query` lacks the `missing` logs of `reference`. Return None if that does not repeat.

    `is_proven` tells that a completeness proof has accepted the response, so no hidden cap explains it.
    With `awaits_index`, an omission that a trailing log index explains must outlast `MAX_LAG_SECONDS`.
    """
    log, expected = _select_omitted_log(reference, missing)
    block = int(log.block_number[0])
    async with reader.diagnosis_lock:
        if reader.has_found_omission:
            return None
        had_logs = not is_proven and len(missing) < len(reference)
        is_recent = block > reader.client.limits.audit.audited_through - index_lag.MAX_RECENT_BLOCKS
        lag_deadline = time.monotonic() + (index_lag.MAX_LAG_SECONDS if awaits_index and is_recent else 0)
        omission = None
        if reader.max_log_count > MAX_REPEATED_LOG_COUNT:
            omission = await _diagnose_range(reader, query.blocks, log, expected)
        diagnosis = _Diagnosis(reader, query, log, expected)
        omission = omission or await diagnosis.find_omission(is_proven, had_logs, lag_deadline)
        if omission is None or (diagnosis.has_varying_responses and not diagnosis.has_inner_omission):
            omission = await _RateDiagnosis(reader, query, log, expected).find_backend_fault() or omission
        return _record_omission(reader, omission)


async def diagnose_intermittent_omission(
    reader: AuditReader, query: Query, reference: LogBatch
) -> Omission | None:
    """Explain why some responses to `query` are empty, although it matches the logs of `reference`."""
    async with reader.diagnosis_lock:
        if reader.has_found_omission:
            return None
        diagnosis = _RateDiagnosis(reader, query, *_select_omitted_log(reference, reference))
        return _record_omission(reader, await diagnosis.find_backend_fault())


def _select_omitted_log(reference: LogBatch, missing: LogBatch) -> tuple[LogBatch, LogBatch]:
    """Return one of `missing`, and the logs of `reference` with its block and event."""
    row = len(missing) // 2
    log = missing.slice(row, row + 1)
    block = int(log.block_number[0])
    query = Query(build_reference_filter(build_reference_log(log, 0)), range(block, block + 1))
    return log, query.select_logs(reference)


def _record_omission(reader: AuditReader, omission: Omission | None) -> Omission | None:
    if omission is not None:
        reader.has_found_omission = True
        label = reader.client.endpoint.label
        logger.warning("%s: %s. Workaround: %s", label, omission.reason, omission.workaround or "none")
    return omission


async def _diagnose_range(
    reader: AuditReader, blocks: range, log: LogBatch, expected: LogBatch
) -> Omission | None:
    """Return a fault of the range `blocks` that also affects a query for only the event of `log`."""
    log_filter = build_reference_filter(build_reference_log(log, 0)).apply_workaround(reader.workaround)
    diagnosis = _Diagnosis(reader, Query(log_filter, blocks), log, expected)
    omission = await diagnosis.find_omission(is_proven=False, had_logs=False, lag_deadline=0.0)
    workaround = omission and omission.workaround
    return omission if workaround and (workaround.max_range or workaround.boundaries) else None


class _Diagnosis:
    def __init__(self, reader: AuditReader, query: Query, log: LogBatch, expected: LogBatch) -> None:
        self._reader = reader
        self._query = query
        self._log = log
        self._expected = expected
        self._block = int(log.block_number[0])
        self._is_intermittent = False
        """Only some backends have the fault, so a query works only if it does so every time."""
        self._log_count = 0
        self._may_be_capped = False
        """Both are of the largest response, since backends may omit the same log for different reasons."""
        self._faulty_log_count = 0
        """The most that the original query has returned without the omitted log."""
        self._has_refusal = False
        """A call for the original query has failed."""
        self.has_inner_omission = self._has_later_log = False
        """Both are of the responses to the original query that lacked the log."""
        self._depends_on_query = False
        """A variant has passed significantly more often than the original query."""

    @property
    def has_varying_responses(self) -> bool:
        return self._is_intermittent or self._has_refusal

    async def find_omission(self, is_proven: bool, had_logs: bool, lag_deadline: float) -> Omission | None:
        """`had_logs` tells that the query has returned other logs."""
        query, block = self._query, self._block
        for _ in range(CONFIRMATION_COUNT):  # Some backends may lag.
            if samples := await self._reader.read_headers([block]):
                break
        log = build_reference_log(self._log, 0)
        if samples and not await is_log_of_header(self._reader.client, log, samples[0].header):
            return None
        if not await self._is_reproducible(is_proven):
            return None
        had_logs |= self._log_count > 0
        may_be_capped = not is_proven and self._may_be_capped
        narrow = range(max(query.blocks.start, block - 1), min(query.blocks.stop, block + 2))
        workaround: Workaround | None
        is_served = self._is_served if may_be_capped else self._is_confirmed_variant
        if await is_served(Query(query.log_filter, narrow)):
            if may_be_capped:
                return None
            workaround = await self._restrict_range()
        elif not is_proven and self._may_be_capped:
            return None
        elif (workaround := await self._change_filter(narrow)) is None:
            if not samples or (self._is_intermittent and not self.has_inner_omission):
                return None
            workaround = await self._read_block(samples[0])
        # Without the header, only a variant that passes shows that the log is of the backend's own branch.
        if not (samples or self._depends_on_query) or await self._wait_for_index(lag_deadline):
            return None
        # An outage that has ended or begun during the search would pass for a fault of the original query.
        self._log_count = 0
        may_be_outage = had_logs and (workaround is None or workaround.reads_blocks)
        if not await self._is_reproducible(is_proven) or (may_be_outage and not self._log_count):
            return None
        reason = self._describe_omission()
        log = build_reference_log(self._log, 0, len(self._expected))
        if workaround is not None and workaround.first_block > 1:
            return Omission(workaround.first_block - 1, reason, log)  # Those blocks exist, but are pruned.
        lowest = self._reader.client.limits.lowest_reference_log
        if workaround is None and lowest is not None and lowest.block_number < block:
            block = MAX_BLOCK - 1  # It is not pruned there, so it may lack logs of any block.
        return Omission(block, reason, log, workaround)

    def _describe_omission(self) -> str:
        log_filter, blocks = self._query
        return (
            f"eth_getLogs with {log_filter.address_count} addresses and"
            f" {len(log_filter.topics or ())} topics for blocks {blocks[0]}-{blocks[-1]}"
            f" omits a log of 0x{bytes(self._log.address[0]).hex()} in block {self._block}"
        )

    async def _read_block(self, sampled: SampledHeader) -> Workaround | None:
        """Return a workaround if the receipts or the hash of the block show the omitted log."""
        reading = await self._reader.read_block(sampled, LogBatch.empty(), reads_all=True)
        if find_missing_logs(self._expected, reading.logs) or reading.lacks_block_receipts:
            return None
        if not find_missing_logs(self._expected, reading.receipt_logs or LogBatch.empty()):
            return Workaround(reads_blocks=True)
        logs = await self._reader.read_by_hash(self._block, sampled.header.hash, self._query.log_filter)
        is_filter_faulty = bool(find_missing_logs(self._expected, logs))
        return Workaround(reads_blocks=True, drops_addresses=is_filter_faulty, drops_topics=is_filter_faulty)

    async def _is_reproducible(self, is_proven: bool) -> bool:
        """A response with logs on both sides of the omitted one is neither empty by chance nor cut."""
        pass_count = omission_count = inner_omission_count = 0
        for _ in range(CONFIRMATION_COUNT):
            if self._reader.is_outdated:
                return False
            if (logs := await self._fetch_logs(self._query)) is None:
                continue
            if not self._reader.drop_malformed_logs(self._log):
                return False
            if not find_missing_logs(self._expected, logs):
                if not is_proven:
                    return False
                pass_count += 1
                continue
            omission_count += 1
            self._faulty_log_count = max(self._faulty_log_count, len(logs))
            blocks = logs.block_number
            inner_omission_count += bool((blocks < self._block).any() and (blocks > self._block).any())
            self._has_later_log |= bool((blocks >= self._block).any())
        self._is_intermittent |= pass_count > 0
        self.has_inner_omission |= inner_omission_count > 0
        return bool(inner_omission_count) or (omission_count > CONFIRMATION_COUNT // 2 and not pass_count)

    async def _send_query(self, query: Query) -> LogBatch | None:
        if (stall := self._reader.stall) is not None:
            cause = f"a response omits a log of block {self._block}, and the audit is searching for the cause"
            blocks = self._query.blocks
            stall.record_failure(self._reader.client.endpoint, blocks[0], blocks[-1], cause)
        logs = (await self._reader.send_query(query)).logs
        self._has_refusal |= logs is None and query is self._query
        return logs

    async def _fetch_logs(self, query: Query) -> LogBatch | None:
        logs = await self._send_query(query)
        if logs and len(logs) >= self._log_count:
            self._log_count = len(logs)
            self._may_be_capped = self._reader.may_be_capped(query, logs, self._block)
        return logs

    def _is_cut_by_cap(self, logs: LogBatch, block: int) -> bool:
        """Tell whether a hidden cap explains why `logs` lack `block`. The fault leaves far fewer logs."""
        is_at_cap = is_suspicious_count(len(logs), self._reader.client.limits)
        return is_at_cap and len(logs) > 2 * self._faulty_log_count and is_beyond_logs(block, logs)

    async def _is_served(self, query: Query, accepts_cap: bool = False) -> bool:
        has_passed = self._may_be_capped = False
        self._log_count = 0
        is_unreliable = self._is_intermittent or self._reader.client.limits.has_omitted_logs
        for _ in range(CONFIRMATION_COUNT if is_unreliable else TRIAL_ATTEMPT_COUNT):
            if (logs := await self._fetch_logs(query)) is not None:
                has_passed = not find_missing_logs(self._expected, logs)
                has_passed |= accepts_cap and self._is_cut_by_cap(logs, self._block)
                if has_passed != self._is_intermittent:
                    break
        return has_passed

    async def _is_confirmed_variant(self, variant: Query) -> bool:
        """Unlike `_is_served`, rule out that `variant` has only reached another backend than the original."""
        if not await self._is_served(variant):
            return False
        if self._is_intermittent or self._depends_on_query:
            return True
        score = 0
        for _ in range(MAX_COMPARISON_COUNT):
            # In a fixed order, a round-robin balancer could send each query to its own backend.
            for is_original in random.sample((True, False), 2):
                if await self._has_expected_logs(self._query if is_original else variant):
                    score += -ORIGINAL_PASS_PENALTY if is_original else 1
                    self._is_intermittent |= is_original
            self._depends_on_query = score >= ACCEPTED_SCORE
            if self._depends_on_query or score <= REJECTED_SCORE:
                break
        # If the original has never passed, its fault is persistent, whether or not `variant` is reliable.
        return self._depends_on_query or not self._is_intermittent or await self._is_served(variant)

    async def _wait_for_index(self, lag_deadline: float) -> bool:
        """Return whether the original query passes by `lag_deadline`, if a trailing index may explain it."""
        while not (self._depends_on_query or self._has_later_log) and time.monotonic() < lag_deadline:
            if await self._has_expected_logs(self._query):
                return True
            await asyncio.sleep(LAG_POLL_SECONDS)
        return False

    async def _has_expected_logs(self, query: Query) -> bool:
        logs = await self._send_query(query)
        return logs is not None and not find_missing_logs(self._expected, logs)

    async def _change_filter(self, blocks: range) -> Workaround | None:
        log_filter = self._query.log_filter
        address_count, topic_count = log_filter.address_count, len(log_filter.topics or ())

        async def accepts_counts(addresses: int, topics: int) -> bool:
            # A node may read only the first or only the last values of a list.
            for is_last in (True, False):
                smaller = build_filter_for_logs(log_filter, self._log, addresses, topics, is_last)
                if not await self._is_confirmed_variant(Query(smaller, blocks)):
                    return False
            return True

        if max(address_count, topic_count) > 1 and await accepts_counts(1, 1):
            if await accepts_counts(address_count, topic_count):
                # The cause is not the lengths of the lists, but the other logs that they match.
                one_address = LogFilter(log_filter.topics, self._log.address if address_count else None)
                is_served = await self._is_served(Query(one_address, blocks))
                return Workaround(max_addresses=1) if is_served else Workaround(max_topics=1)
            if await accepts_counts(1, topic_count):
                count = await bisect_boundary(
                    1, address_count, lambda count: accepts_counts(count, topic_count)
                )
                return Workaround(max_addresses=count)
            return Workaround(
                max_topics=await bisect_boundary(1, topic_count, lambda count: accepts_counts(1, count))
            )
        for workaround in (
            Workaround(drops_topics=True),
            Workaround(drops_addresses=True),
            Workaround(drops_topics=True, drops_addresses=True),
        ):
            wider = log_filter.apply_workaround(workaround)
            if wider is not log_filter and await self._is_confirmed_variant(Query(wider, blocks)):
                return workaround
        if not address_count and await self._is_confirmed_variant(
            Query(LogFilter(log_filter.topics, self._log.address), blocks)
        ):
            return Workaround(requires_address=True)
        return None

    async def _restrict_range(self) -> Workaround:
        log_filter, blocks, block = self._query.log_filter, self._query.blocks, self._block
        # A faulty endpoint may add logs of the last block to a cut response.
        stop = min(block + 1 + self._reader.client.limits.has_omitted_logs, blocks.stop)

        async def accepts_range(start: int, stop: int) -> bool:
            # Otherwise the search would find the width that reaches the cap, which differs at each block.
            return await self._is_served(Query(log_filter, range(start, stop)), accepts_cap=True)

        async def accepts_start(first_block: int) -> bool:
            return await accepts_range(first_block, stop)

        async def accepts_end(last_block: int) -> bool:
            return await accepts_range(blocks.start, last_block + 1)

        if await accepts_start(blocks.start):
            last_block = await bisect_boundary(block, blocks[-1], accepts_end)
            # A node that searches only the last blocks of a range fails wherever the range starts.
            counts_from_start = await accepts_range(block, last_block + 2)
            if not counts_from_start and block > blocks.start and await self._serves_earlier_logs(last_block):
                return Workaround(boundaries=(last_block + 1,))
            return Workaround(max_range=last_block + 1 - (blocks.start if counts_from_start else block))
        first_block = await bisect_boundary(block, blocks.start, accepts_start)
        block_count = block + 1 - first_block
        # A fault of wide ranges may hit only some logs, so the same log is tried first.
        is_extensible = first_block > 1 and stop <= self._reader.client.limits.lowest_head
        if is_extensible and not await accepts_range(first_block, stop + 1):
            return Workaround(max_range=block_count)
        if first_block == 1 or await self._serves_wider_range(first_block, stop - first_block):
            lower = await self._reader.read_window(log_filter, range(blocks.start, first_block))
            if lower.logs or await self._serves_logs_below(first_block):
                return Workaround(boundaries=(first_block,))
            return Workaround(first_block=first_block)
        return Workaround(max_range=block_count)

    async def _serves_logs_below(self, stop: int) -> bool:
        """The query may start so close to `stop` that its own lower blocks have no log."""
        if not (blocks := range(1, stop)[-len(self._query.blocks) :]):
            return False
        for _ in range(self._count_evidence_attempts()):
            window, logs = await self._reader.read_window(self._query.log_filter, blocks, keeps_end=True)
            # A pruned node may still add the logs of a range's first and last block.
            if logs is not None and any(number in window[1:-1] for number in logs.block_number.tolist()):
                return True
        return False

    def _count_evidence_attempts(self) -> int:
        """A response may lack logs at random. But a repetition could also reach a sound backend."""
        return 1 if self._is_intermittent else CONFIRMATION_COUNT

    async def _serves_earlier_logs(self, last_block: int) -> bool:
        """Tell a boundary after `last_block` from a limit on a log's distance from the end of a range."""
        earlier = range(1, last_block + 1)[-2 * len(self._query.blocks) :]
        for _ in range(self._count_evidence_attempts()):
            logs = (await self._reader.read_window(self._query.log_filter, earlier, keeps_end=True)).logs
            if logs and logs.block_number[0] < self._block:
                return True
        return await self._serves_lowest_log(last_block)

    async def _serves_lowest_log(self, last_block: int) -> bool:
        known = self._reader.client.limits.lowest_reference_log
        return (
            known is not None
            and known.block_number < self._block
            and await self._has_log(
                known, range(known.block_number, known.block_number + last_block + 2 - self._block)
            )
        )

    async def _serves_wider_range(self, first_block: int, block_count: int) -> bool:
        """Tell a limit on the start of a range from one on its width, with a log of a later block."""
        known = self._reader.client.limits.highest_reference_log
        if known is None or known.block_number - block_count < (
            first_block if known.block_number >= first_block else 1
        ):
            return False
        blocks = range(known.block_number - block_count, known.block_number + 1)
        return await self._has_log(known, blocks)

    async def _has_log(self, known: ReferenceLog, blocks: range) -> bool:
        number = known.block_number
        for _ in range(self._count_evidence_attempts()):
            logs = await self._fetch_logs(Query(build_reference_filter(known), blocks))
            if logs is not None and (number in logs.block_number or self._is_cut_by_cap(logs, number)):
                return True
        return False


class _RateDiagnosis(_Diagnosis):
    """Judges each variant by its share of omissions, since any single response may be a sound backend's."""

    async def find_backend_fault(self) -> Omission | None:
        reader, block, (log_filter, blocks) = self._reader, self._block, self._query
        if self._reader.is_outdated or not reader.drop_malformed_logs(self._log):
            return None
        log = build_reference_log(self._log, 0, len(self._expected))
        controls = omission_rates.list_proof_controls(reader, log, blocks[-1])
        has_passed = await omission_rates.compare_with_controls(
            self._send_original_query, controls, omission_rates.FAULT_SCORE
        )
        if has_passed is not False:
            return None
        narrow = range(max(blocks.start, block - 1), min(blocks.stop, block + 2))
        workaround: Workaround | None
        is_filter_served = partial(self._is_confirmed_variant, Query(log_filter, narrow), accepts_cap=True)
        if not (await is_filter_served() or await is_filter_served()):  # One test may fail by chance.
            workaround = await self._change_filter(narrow)
        elif narrow == blocks:
            workaround = None
        elif (workaround := await self._restrict_range()).first_block:
            # Other backends may have lower logs.
            workaround = Workaround(boundaries=(workaround.first_block,))
        if self._reader.is_outdated:
            return None
        if workaround is None or reader.workaround.combine(workaround) == reader.workaround:
            reader.client.report(omission_count=1)
            reader.has_inner_omission = True
            return None
        return Omission(block, f"{self._describe_omission()} in some responses", log, workaround)

    async def _send_original_query(self) -> bool | None:
        """A response with more logs may be capped, and no proof takes it for a confirmation of a gap."""
        if (logs := await self._send_query(self._query)) is None:
            return None
        return len(logs) >= MIN_HIDDEN_CAP or self._block in logs.block_number

    async def _send_variant(self, query: Query, block: int, accepts_cap: bool) -> bool | None:
        if (logs := await self._send_query(query)) is None:
            return None
        return block in logs.block_number or (accepts_cap and self._is_cut_by_cap(logs, block))

    async def _compare_variant(self, query: Query, log: ReferenceLog, accepts_cap: bool) -> bool:
        if self._reader.is_outdated:
            return True  # This ends the search without further calls, and its result is discarded.
        trial = partial(self._send_variant, query, log.block_number, accepts_cap)
        controls = [omission_rates.build_log_control(self._reader, log)]
        return bool(await omission_rates.compare_with_controls(trial, controls, omission_rates.VARIANT_SCORE))

    async def _is_served(self, query: Query, accepts_cap: bool = False) -> bool:
        return await self._compare_variant(query, build_reference_log(self._log, 0), accepts_cap)

    async def _is_confirmed_variant(self, variant: Query, accepts_cap: bool = False) -> bool:
        """A chance pass of a shorter list gives too high a limit, which the next audit lowers.

        One of the whole filter would give a workaround of the wrong kind, which is never removed.
        """
        has_whole_filter = variant._replace(blocks=self._query.blocks).shape == self._query.shape
        for _ in range(VARIANT_TEST_COUNT if has_whole_filter else 1):
            if not await self._is_served(variant, accepts_cap):
                return False
        return True

    async def _has_log(self, known: ReferenceLog, blocks: range) -> bool:
        query = Query(build_reference_filter(known).apply_workaround(self._reader.workaround), blocks)
        return await self._compare_variant(query, known, accepts_cap=True)

    async def _serves_earlier_logs(self, last_block: int) -> bool:
        return await self._serves_lowest_log(last_block)
