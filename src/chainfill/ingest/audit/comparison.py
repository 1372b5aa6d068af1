"""One sample: logs from the second routes, and their comparison with a query."""

import math
import random
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.audit.diagnosis import (
    TRIAL_ATTEMPT_COUNT,
    diagnose_intermittent_omission,
    diagnose_omission,
)
from chainfill.ingest.audit.reader import WINDOW_LOG_COUNT, AuditReader, SampledHeader, Window, unite_logs
from chainfill.ingest.audit.sampling import (
    EPOCH_MULTIPLE,
    SURPRISING_GAP_SPACINGS,
    Query,
    build_filter_for_logs,
    choose_reference_logs,
    draw_window,
    find_widest_gap,
    list_suspect_blocks,
)
from chainfill.ingest.audit.verdicts import BlockReading, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import FilterShape, Omission
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, match_topics
from chainfill.rpc.validation import drop_unrequested_logs

NARROW_WINDOW_LOG_COUNT = 3
REFERENCE_EVENT_COUNT = 8
SMALL_SAMPLE_LOG_COUNT = 128
MIN_UNRELATED_LOG_COUNT = 32


@dataclass
class Sample:
    blocks: range
    logs: LogBatch
    """Logs that exist in `blocks`. There may be more."""
    readings: list[tuple[SampledHeader, BlockReading]]

    async def add_block(self, reader: AuditReader, sampled: SampledHeader) -> None:
        reading = await reader.read_block(sampled, self.logs)
        self.readings.append((sampled, reading))
        self.logs = unite_logs(self.logs, reading.logs)

    async def add_random_block(self, reader: AuditReader) -> None:
        """Read the header and the receipts of a block, and prefer one that seems to lack a log."""
        suspects, log_blocks = list_suspect_blocks(self.logs), set(self.logs.block_number.tolist())
        number = random.choice(suspects or sorted(log_blocks) or self.blocks)
        # A block that lacks no log shows whether the chain's blooms are exact.
        controls = (
            sorted(log_blocks.difference(suspects))[:1] if suspects and not reader.has_exact_blooms else []
        )
        headers = await reader.read_headers([number, *controls])
        reader.select_unexplained(headers, self.logs)
        for sampled in headers:
            if sampled.header.number == number and sampled.header.has_transactions:
                await self.add_block(reader, sampled)

    async def add_logs_by_hash(self, reader: AuditReader) -> None:
        """Read a block with logs by its hash, and prefer one that may start an epoch."""
        if hashes := dict(
            zip(self.logs.block_number.tolist(), map(bytes, self.logs.block_hash), strict=True)
        ):
            number = max(hashes, key=lambda number: math.gcd(number, EPOCH_MULTIPLE))
            logs = await reader.read_by_hash(number, hashes[number])
            self.logs = unite_logs(self.logs, logs)

    @property
    def is_sparse(self) -> bool:
        return 2 * len(set(self.logs.block_number.tolist())) < len(self.blocks)


async def read_checked_window(
    reader: AuditReader, log_filter: LogFilter, blocks: range, known_logs: LogBatch | None
) -> Window:
    """Repeat an empty response that `known_logs` refute. A wider window may share the audited fault."""
    blocks, logs = await reader.read_window(log_filter, blocks)
    query = Query(log_filter, blocks)
    if logs is not None and not logs and known_logs and query.select_logs(known_logs):
        logs, _ = await fetch_nonempty_logs(reader, query)
    return Window(blocks, logs)


async def read_sample(
    reader: AuditReader,
    log_filter: LogFilter,
    blocks: range,
    log_density: float,
    bounds: range = range(0),
    known_logs: LogBatch | None = None,
) -> Sample:
    """`log_density` is the logs per block that `log_filter` is expected to have.

    If `blocks` have far fewer, more of `bounds` is read.
    """
    blocks, logs = await read_checked_window(reader, log_filter, blocks, known_logs)
    if logs is None:
        return Sample(blocks, LogBatch.empty(), [])
    shortfall = 4 if len(logs) < len(blocks) else 32
    if shortfall * len(logs) < len(blocks) * log_density and len(bounds) > 2 * len(blocks):
        width = min(reader.get_window_width((len(logs) + 1) / len(blocks)), len(bounds))
        start = min(blocks.start, bounds.stop - int(width))
        if width > 2 * len(blocks):
            wider = await reader.read_window(log_filter, range(start, start + int(width)))
            is_consistent = wider.logs is not None and (bool(wider.logs) or not logs)
            return Sample(wider.blocks if is_consistent else blocks, unite_logs(logs, wider.logs or logs), [])
    gap = find_widest_gap(logs.block_number, blocks)
    log_density = max(log_density, len(logs) / (len(blocks) - len(gap) + 1) if len(logs) > 2 else 0)
    if 2 * len(gap) > len(blocks) and len(gap) * log_density > SURPRISING_GAP_SPACINGS:
        # The start or the width of the window may be the very cause of the gap.
        narrow = draw_window(gap[1:] or gap, NARROW_WINDOW_LOG_COUNT / log_density)
        logs = unite_logs(logs, (await reader.read_window(log_filter, narrow)).logs or LogBatch.empty())
    return Sample(blocks, logs, [])


async def check_query_shape(
    reader: AuditReader,
    query: Query,
    shape: FilterShape,
    reference: LogBatch,
    prefers_own: bool = False,
    response_count: int = 1,
) -> Omission | bool:
    """Send `query` with the counts of `shape`, changed so that it must return logs of `reference`.

    Return whether it has done so, or why it does not. `response_count` responses or refusals are compared,
    since each may come from another backend.
    """
    reference = drop_unrequested_logs(reference, UNFILTERED, query.blocks[0], query.blocks[-1])
    candidates = _drop_stored_events(reader, query.log_filter, reference)
    if not candidates and reference and not (prefers_own or reader.client.limits.audit.covers(query.shape)):
        # A new shape must be tested even so, but needs the whole range only if its width is new.
        candidates = reference
        if any(len(query.blocks) <= other.block_count for other in reader.client.limits.audit.shapes):
            block = int(reference.block_number.max())
            query = query._replace(
                blocks=range(max(query.blocks.start, block - 1), min(query.blocks.stop, block + 2))
            )
            candidates = reference.take(reference.block_number == block)
    if not candidates:
        return False
    logs = choose_reference_logs(
        candidates,
        query,
        REFERENCE_EVENT_COUNT * (1 if len(candidates) > SMALL_SAMPLE_LOG_COUNT else 4),
        prefers_own,
    )
    log_filter = build_filter_for_logs(query.log_filter, logs, shape.address_count, shape.topic_count)
    query = Query(log_filter, query.blocks)
    reference = query.select_logs(reference)
    has_passed = False
    for _ in range(response_count):
        served, empty_count = await fetch_nonempty_logs(reader, query)
        if served is not None:
            missing = reader.drop_malformed_logs(find_missing_logs(reference, served))
            # A task that gets a log without topics reads its block from the receipts.
            if missing := reader.drop_topicless_logs(missing):
                return await _diagnose_response(reader, query, reference, served, missing) or has_passed
            reader.client.report(reference_log_count=int(not empty_count))
            has_passed = True
        if empty_count and reference:
            return await diagnose_intermittent_omission(reader, query, reference) or has_passed
        is_large = served is not None and _match_declared_events(reader, served).sum() > WINDOW_LOG_COUNT
        if is_large and not reader.client.limits.has_omitted_logs:
            break  # Each repetition would fetch many stored events again.
    return has_passed


def _match_declared_events(reader: AuditReader, logs: LogBatch) -> NDArray[np.bool_]:
    topics = [event.topic0 for source in reader.client.definition.sources for event in source.events]
    return match_topics(logs, topics)


async def _diagnose_response(
    reader: AuditReader, query: Query, reference: LogBatch, served: LogBatch, missing: LogBatch
) -> Omission | None:
    if inner := drop_unrequested_logs(served, query.log_filter, query.blocks[0] + 1, query.blocks[-1] - 1):
        blocks = inner.block_number.item(0) + 1, inner.block_number.item(-1) - 1
        if skipped := drop_unrequested_logs(missing, UNFILTERED, *blocks):
            reader.has_inner_omission |= not reader.may_be_capped(query, served, skipped.block_number.item(0))
            missing = skipped
    return await diagnose_omission(reader, query, reference, missing, is_proven=False)


def _drop_stored_events(reader: AuditReader, log_filter: LogFilter, logs: LogBatch) -> LogBatch:
    """The events of other sources and parts may be stored, and a wide range would fetch them all again."""
    is_own, is_declared = log_filter.match(logs), _match_declared_events(reader, logs)
    candidates = logs.take(is_own | ~is_declared)
    if not (stored := logs.take(is_declared & ~is_own)):
        return candidates
    # A filter returns each of its topics for each of its addresses, so it must not list their contracts.
    contracts = LogFilter(None, np.unique(stored.address, axis=0))
    unrelated = candidates.take(log_filter.match(candidates) | ~contracts.match(candidates))
    return unrelated if len(unrelated) >= MIN_UNRELATED_LOG_COUNT else candidates


async def fetch_nonempty_logs(reader: AuditReader, query: Query) -> tuple[LogBatch | None, int]:
    """Return the logs of a `query` that is known to have some, and the count of empty responses.

    A response that is empty by chance does not show which logs a persistent fault omits.
    """
    for empty_count in range(TRIAL_ATTEMPT_COUNT):
        if (logs := (await reader.send_query(query)).logs) is None or logs:
            return logs, empty_count
    return logs, TRIAL_ATTEMPT_COUNT
