"""Confirms that a suspect block is pruned, and finds the block from which an endpoint serves logs."""

import math
from collections.abc import Sequence

from chainfill.ingest.audit.comparison import Sample, read_sample
from chainfill.ingest.audit.diagnosis import TRIAL_ATTEMPT_COUNT
from chainfill.ingest.audit.reader import (
    REGION_BLOCK_COUNT,
    AuditReader,
    SampledHeader,
    build_bloom_omission,
    unite_logs,
)
from chainfill.ingest.audit.sampling import EDGE_SPACINGS, SURPRISING_GAP_SPACINGS, find_gapped_blocks
from chainfill.ingest.audit.verdicts import MIN_INCOMPLETE_COUNT, Verdict, find_pruned_block
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import Omission
from chainfill.rpc.log_filter import UNFILTERED

MAX_PREFIX_HEADER_COUNT = 4_096
GAPPED_BLOCK_COUNT = 8
MAX_CONTROL_BLOCK_COUNT = 8
BISECTION_STEPS = 12
MAX_WINDOWS_PER_STEP = 16


async def find_pruning(
    reader: AuditReader, samples: Sequence[Sample], blocks: range, prefix: range
) -> Omission | None:
    """Judge the blocks that `samples` have read. `prefix` is the part of `blocks` below all served logs."""
    await _complete_gap_evidence(reader, samples)
    for sample in samples:
        if omission := await _judge_sample(reader, sample, blocks, prefix):
            return omission
    for sample in samples:
        if any(reader.has_index_gap(reading) for _, reading in sample.readings):
            return await _judge_gapped_blocks(reader, sample, blocks)
    return None


async def _complete_gap_evidence(reader: AuditReader, samples: Sequence[Sample]) -> None:
    """A skipped log index counts only with the header of its block, and if another bloom has been exact."""
    if not reader.has_consecutive_indexes:
        return
    gapped = [sample for sample in samples if find_gapped_blocks(sample.logs, sample.logs.log_index)]
    for sample in gapped:
        for _ in range(TRIAL_ATTEMPT_COUNT):
            if not sample.readings:
                await sample.add_random_block(reader)
    if not any(reading.header.logs_bloom for sample in gapped for _, reading in sample.readings):
        return
    # A block that lacks its last log has no gap either. The newest blocks are the last to be pruned.
    logs = LogBatch.concatenate([sample.logs for sample in samples])
    controls = set(logs.block_number.tolist()) - find_gapped_blocks(logs, logs.log_index)
    for number in sorted(controls)[::-1][:MAX_CONTROL_BLOCK_COUNT]:
        if not reader.has_exact_blooms:
            reader.select_unexplained(await reader.read_headers([number]), logs)


async def _judge_gapped_blocks(reader: AuditReader, sample: Sample, blocks: range) -> Omission | None:
    """Judge the blocks in and above `sample` that skip a log index. They may be far apart."""
    logs, width = sample.logs, len(sample.blocks)
    for start in range(sample.blocks.stop, blocks.stop, width)[:MAX_WINDOWS_PER_STEP]:
        if len(find_gapped_blocks(logs, logs.log_index)) >= GAPPED_BLOCK_COUNT:
            break
        window = await reader.read_window(UNFILTERED, range(start, blocks.stop)[:width])
        logs = unite_logs(logs, window.logs or LogBatch.empty())
    numbers = sorted(find_gapped_blocks(logs, logs.log_index))[:GAPPED_BLOCK_COUNT]
    return await _judge_blocks(reader, await reader.read_headers(numbers), logs)


async def _judge_blocks(
    reader: AuditReader, headers: Sequence[SampledHeader], logs: LogBatch
) -> Omission | None:
    verdicts = []
    for sampled in headers:
        verdicts.append((sampled.header.number, await reader.judge_repeatedly(sampled, logs)))
        if (number := find_pruned_block(verdicts)) is not None:
            return build_bloom_omission(number)
    return None


async def _judge_sample(reader: AuditReader, sample: Sample, blocks: range, prefix: range) -> Omission | None:
    verdicts = []
    for sampled, reading in sample.readings:
        number, verdict = sampled.header.number, reader.judge_block(reading)
        if verdict is Verdict.LACKS_RECEIPTS and not reader.client.has_served_receipts:
            continue
        if verdict not in (Verdict.COMPLETE, Verdict.UNKNOWN):
            verdict = await reader.judge_repeatedly(sampled, reading.logs)
        if verdict in (Verdict.COMPLETE, Verdict.UNKNOWN):
            continue
        if verdict is Verdict.LACKS_RECEIPTS and number in prefix and not reading.logs:
            return Omission(number, f"it has neither logs nor receipts for block {number}")
        verdicts.append((number, verdict))
        if omission := await reader.search_region(number, blocks):
            return omission
        if (pruned_block := find_pruned_block(verdicts)) is not None:
            return build_bloom_omission(pruned_block)
        if verdict is Verdict.INCOMPLETE and number in prefix:
            lower = await _find_blooms(reader, range(prefix.start, number))
            return await _judge_blocks(reader, [sampled, *lower], LogBatch.empty())
    return None


async def _find_blooms(reader: AuditReader, blocks: range) -> list[SampledHeader]:
    """Return the highest headers that have a bloom. A sparse chain has too few in one region."""
    blocks = blocks[::-1][:MAX_PREFIX_HEADER_COUNT]
    found: list[SampledHeader] = []
    while blocks and len(found) < MIN_INCOMPLETE_COUNT - 1:
        found += [
            sampled
            for sampled in await reader.read_headers(blocks[:REGION_BLOCK_COUNT])
            if sampled.header.logs_bloom
        ]
        blocks = blocks[REGION_BLOCK_COUNT:]
    return found[:MIN_INCOMPLETE_COUNT]


async def find_history_start(reader: AuditReader, blocks: range, log_density: float) -> int:
    """Return a block from which the endpoint has shown its logs. The first of `blocks` is pruned."""
    lower = blocks.start
    history_start = upper = blocks.stop
    width = max(1, int(min(reader.get_window_width(log_density), 2 * EDGE_SPACINGS / log_density)))
    window_count = min(math.ceil(SURPRISING_GAP_SPACINGS / log_density / width), MAX_WINDOWS_PER_STEP)
    for _ in range(BISECTION_STEPS):
        if (middle := (lower + upper) // 2) <= lower:
            break
        # An empty window raises the result for good, so it must not be empty by chance.
        for start in range(middle, history_start, width)[:window_count]:
            sample = await read_sample(reader, UNFILTERED, range(start, history_start)[:width], log_density)
            if sample.logs:
                break
        await sample.add_random_block(reader)
        verdicts = {reader.judge_block(reading) for _, reading in sample.readings}
        if sample.logs and verdicts <= {Verdict.COMPLETE}:
            upper, history_start = middle, int(sample.logs.block_number.min())
        else:
            lower = middle
    return history_start
