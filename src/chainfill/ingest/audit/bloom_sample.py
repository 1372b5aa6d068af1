"""Compares random headers of old windows with their logs, where log indexes cannot show an omission.

Some chains have blooms with bits that no log explains, so those count only if the newest blocks have far
fewer. See journal/bug-pruning-without-index-gaps.md.
"""

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass, field

from chainfill.ingest.audit.comparison import Sample
from chainfill.ingest.audit.reader import REGION_BLOCK_COUNT, AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import STRATUM_COUNT
from chainfill.ingest.audit.verdicts import MIN_INCOMPLETE_COUNT, Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import UNFILTERED

SAMPLED_HEADER_COUNT = 256
MAX_READ_BLOCK_COUNT = 32
MAX_SCANNED_BLOCK_COUNT = 4_096
MAX_SCANNED_LOG_COUNT = 8_192
SIGNIFICANCE_LEVEL = 1e-3


@dataclass
class _BloomComparison:
    block_count: int = 0
    bloom_count: int = 0
    read_count: int = 0
    incomplete: list[SampledHeader] = field(default_factory=list)
    """No route explains their blooms."""
    recovered: list[SampledHeader] = field(default_factory=list)
    """Another route has the logs that their window lacks."""

    async def add_blocks(self, reader: AuditReader, numbers: Sequence[int], logs: LogBatch) -> None:
        headers = [sampled for sampled in await reader.read_headers(numbers) if sampled.header.logs_bloom]
        unexplained = {sampled.header.number for sampled in reader.select_unexplained(headers, logs)}
        for sampled in headers:
            if self.read_count >= MAX_READ_BLOCK_COUNT:
                numbers = numbers[: numbers.index(sampled.header.number)]
                break
            self.bloom_count += 1
            if sampled.header.number in unexplained:
                self.read_count += 1
                reading = await reader.read_block(sampled, logs)
                if reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED):
                    self.incomplete.append(sampled)
                elif find_missing_logs(reading.logs, logs):
                    self.recovered.append(sampled)
        self.block_count += len(numbers)


async def sample_blooms(reader: AuditReader, samples: Sequence[Sample], blocks: range) -> list[SampledHeader]:
    """Return blocks that lack logs. `samples` are unfiltered windows of `blocks`, the oldest first."""
    samples = [sample for sample in samples[:-1] if sample.logs and not _has_index_evidence(reader, sample)]
    if not (samples and reader.has_blooms):
        return []
    comparison = _BloomComparison()
    logs = LogBatch.concatenate([sample.logs for sample in samples])
    await comparison.add_blocks(reader, _draw_blocks([sample.blocks for sample in samples]), logs)
    if not comparison.incomplete:
        return comparison.recovered

    # Pruning affects all blocks below the highest suspect, and the newest blocks last.
    newest_blocks = blocks[-min(MAX_SCANNED_BLOCK_COUNT, math.ceil(len(blocks) / STRATUM_COUNT)) :]
    stop = max(sampled.header.number for sampled in comparison.incomplete) + 1
    old_blocks = range(max(blocks.start, stop - MAX_SCANNED_BLOCK_COUNT), newest_blocks.start)
    old = await _scan_blocks(reader, old_blocks[:MAX_SCANNED_BLOCK_COUNT])
    if len(old.incomplete) < MIN_INCOMPLETE_COUNT:
        return comparison.recovered
    newest = await _scan_blocks(reader, newest_blocks[::-1])
    return old.incomplete if _compute_p_value(old, newest) <= SIGNIFICANCE_LEVEL else comparison.recovered


def _has_index_evidence(reader: AuditReader, sample: Sample) -> bool:
    """Whether an omitted log of `sample` would probably have left a gap in the log indexes."""
    first_log_blocks = sample.logs.block_number[sample.logs.log_index == 0].tolist()
    is_numbered_by_block = len(set(first_log_blocks)) == len(first_log_blocks)
    return reader.has_consecutive_indexes and is_numbered_by_block and not sample.is_sparse


def _draw_blocks(windows: Sequence[range]) -> list[int]:
    """The oldest window gets half of the sample. It is pruned first, but may precede most contracts."""
    oldest, *others = windows
    numbers: set[int] = set()
    for window in others:
        numbers.update(random.sample(window, min(len(window), SAMPLED_HEADER_COUNT // 2 // len(others))))
    return sorted(numbers.union(random.sample(oldest, min(len(oldest), SAMPLED_HEADER_COUNT - len(numbers)))))


async def _scan_blocks(reader: AuditReader, blocks: range) -> _BloomComparison:
    """Compare `blocks`, which may be descending, until a limit is reached."""
    comparison, log_count, block_count, width = _BloomComparison(), 0, 0, 1
    while blocks and comparison.read_count < MAX_READ_BLOCK_COUNT and log_count < MAX_SCANNED_LOG_COUNT:
        window = await reader.read_window(UNFILTERED, blocks[:width][:: blocks.step], blocks.step < 0)
        if window.logs is None:
            window = window._replace(blocks=blocks[:REGION_BLOCK_COUNT])
        await comparison.add_blocks(reader, window.blocks, logs := window.logs or LogBatch.empty())
        blocks = blocks[len(window.blocks) :]
        log_count, block_count = log_count + len(logs), block_count + len(window.blocks)
        width = math.ceil(min(reader.get_window_width((log_count + 1) / block_count), REGION_BLOCK_COUNT))
    return comparison


def _compute_p_value(old: _BloomComparison, newest: _BloomComparison) -> float:
    """Return the probability that `old` has this many of the incomplete blocks by chance.

    It is the lower of those per bloom and per block, so that a lack of blooms in `newest` refutes nothing.
    """
    share = min(
        old.bloom_count / (old.bloom_count + newest.bloom_count),
        old.block_count / (old.block_count + newest.block_count),
    )
    total = len(old.incomplete) + len(newest.incomplete)
    return sum(
        math.comb(total, count) * share**count * (1 - share) ** (total - count)
        for count in range(len(old.incomplete), total + 1)
    )
