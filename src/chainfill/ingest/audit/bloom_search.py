"""Searches a stratum of a sparse chain for blooms that show logs which the endpoint does not serve.

On a dense chain, omitted logs share their blocks with served ones, so any block shows them. On a sparse
chain most headers have an empty bloom, and the sample size must grow with the spacing of the logs.
"""

import asyncio
import math
import random
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from chainfill.ingest.audit.comparison import Sample
from chainfill.ingest.audit.reader import AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import EDGE_SPACINGS, SURPRISING_GAP_SPACINGS, count_edge_headers
from chainfill.ingest.audit.verdicts import BlockReading
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import UNFILTERED, LogFilter

DENSE_SPACING = 2
"""A chain is sparse if its blocks with logs are further apart than this on average."""
EXPECTED_BLOOM_COUNT = 24
"""Far more than a uniform loss needs, since only some of the absent contracts may have existed."""
MAX_HEADER_COUNT = 512
STRATUM_DIVISOR = 3
HEADER_BATCH_SIZE = 64
MAX_SUSPECT_COUNT = 4


class BloomSearch(NamedTuple):
    blocks: range
    sample: Sample
    """A window in `blocks`, whose logs need not be read again."""
    header_count: int
    bloom_count: int
    """The search ends early once this many blooms that match a source have been compared."""


def is_sparse(sample: Sample) -> bool:
    return DENSE_SPACING * _count_log_blocks(sample) < len(sample.blocks)


def plan_bloom_searches(strata: Sequence[range], samples: Sequence[Sample]) -> list[BloomSearch]:
    """`samples` has one window for each of `strata`, and then one of the newest blocks.

    Pruning removes the oldest blocks first, so each stratum gets fewer headers than the one before.
    """
    regions, newest = list(zip(strata, samples, strict=False)), samples[-1]
    # A log index that has stopped growing leaves such a suffix.
    suffix = range(int(newest.logs.block_number.max(initial=newest.blocks.start)) + 1, newest.blocks.stop)
    spacing = (len(newest.blocks) - len(suffix)) / max(1, _count_log_blocks(newest))
    if len(suffix) > SURPRISING_GAP_SPACINGS * spacing:
        regions.append((suffix, Sample(suffix, LogBatch.empty(), [])))
    searches = []
    for index, (blocks, sample) in enumerate(regions):
        spacing = _estimate_absent_spacing(sample, samples) if is_sparse(sample) else math.inf
        if spacing > min(MAX_HEADER_COUNT, len(sample.blocks) / EDGE_SPACINGS):
            continue  # The headers would probably show none of these logs, or `sample` lacks them by chance.
        if sample.logs:
            # The whole chain may have been less active in this stratum.
            spacing = max(spacing, len(sample.blocks) / _count_log_blocks(sample))
        share = STRATUM_DIVISOR**-index
        count = share * min(EXPECTED_BLOOM_COUNT * (spacing - DENSE_SPACING), MAX_HEADER_COUNT)
        if not sample.logs:
            count = max(count, count_edge_headers(spacing, MAX_HEADER_COUNT))
        bloom_count = math.ceil(share * EXPECTED_BLOOM_COUNT) if sample.logs else EXPECTED_BLOOM_COUNT
        searches.append(BloomSearch(blocks, sample, min(int(count), len(blocks)), bloom_count))
    return searches


def _estimate_absent_spacing(sample: Sample, samples: Sequence[Sample]) -> float:
    """Return the spacing of the contracts that have logs in `samples`, but none in `sample`.

    Such a contract was either inactive or is omitted.
    """
    served_addresses = set(map(bytes, sample.logs.address))
    absent_count = block_count = 0
    for other in samples:
        is_absent = np.array([bytes(address) not in served_addresses for address in other.logs.address], bool)
        if is_absent.any():
            absent_count += len(np.unique(other.logs.block_number[is_absent]))
            block_count += len(other.blocks)
    return block_count / absent_count if absent_count else math.inf


def _count_log_blocks(sample: Sample) -> int:
    return len(np.unique(sample.logs.block_number))


async def find_unexplained_blooms(reader: AuditReader, search: BloomSearch) -> list[SampledHeader]:
    """Read random headers, and return some whose blooms may show omitted logs of a source."""
    sample = search.sample
    sources = reader.client.definition.sources
    log_filter = LogFilter(tuple({event.topic0 for source in sources for event in source.events}), None)

    async def is_unexplained(sampled: SampledHeader) -> bool:
        number = sampled.header.number
        logs = (
            sample.logs.take(sample.logs.block_number == number)
            if number in sample.blocks
            else (await reader.read_window(UNFILTERED, range(number, number + 1))).logs
        )
        if logs is None:
            return False
        reading = BlockReading(sampled.header, logs, is_whole=False)
        reader.has_exact_blooms |= reading.has_exact_bloom
        return reading.has_unexplained_bloom(reader.has_exact_blooms)

    numbers = random.sample(search.blocks, search.header_count)
    suspects: list[SampledHeader] = []
    bloom_count = 0
    while numbers and bloom_count < search.bloom_count and len(suspects) < MAX_SUSPECT_COUNT:
        headers = [
            sampled
            for sampled in await reader.read_headers(numbers[:HEADER_BATCH_SIZE])
            if (bloom := sampled.header.logs_bloom) and log_filter.may_match_bloom(bloom)
        ]
        bloom_count += len(headers)
        del numbers[:HEADER_BATCH_SIZE]
        suspects += compress(headers, await asyncio.gather(*map(is_unexplained, headers)))
    return suspects[:MAX_SUSPECT_COUNT]
