"""Searches old blooms for pruned declared contracts, where the endpoint allows no unfiltered window."""

import math
import random
from collections import defaultdict

from chainfill.ingest.audit.block_check import MAX_FALSE_MATCH_PROBABILITY, estimate_false_matches
from chainfill.ingest.audit.reader import (
    CONFIRMATION_COUNT,
    REGION_BLOCK_COUNT,
    AuditReader,
    SampledHeader,
    build_bloom_omission,
)
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import MIN_INCOMPLETE_COUNT
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import Omission
from chainfill.rpc.log_filter import LogFilter, compute_bloom_bits, pack_addresses

MAX_FALSE_MATCH_COUNT = 0.1
"""A bloom that is expected to match more of the addresses by chance is no evidence."""


async def find_pruned_contract(reader: AuditReader, addresses: set[bytes], blocks: range) -> Omission | None:
    """Return a block whose bloom has one of `addresses`, but neither its logs nor receipts are served."""
    if not addresses:
        return None
    address_bits = {address: compute_bloom_bits(address) for address in addresses}
    matches: defaultdict[bytes, list[SampledHeader]] = defaultdict(list)
    expected_count = 0.0
    numbers = sorted(random.sample(blocks, min(len(blocks), REGION_BLOCK_COUNT)))
    for sampled in await reader.read_headers(numbers):
        bloom = int.from_bytes(sampled.header.logs_bloom or b"")
        if bloom and estimate_false_matches(bloom, len(addresses)) <= MAX_FALSE_MATCH_COUNT:
            expected_count += estimate_false_matches(bloom, 1)
            for address, bits in address_bits.items():
                if bits & bloom == bits:
                    matches[address].append(sampled)
    for address, headers in matches.items():
        probability = len(addresses) * expected_count ** len(headers) / math.factorial(len(headers))
        if len(headers) < MIN_INCOMPLETE_COUNT or probability > MAX_FALSE_MATCH_PROBABILITY:
            continue
        for sampled in headers[:MIN_INCOMPLETE_COUNT]:
            if not await _is_pruned(reader, address, sampled):
                break
        else:
            return build_bloom_omission(sampled.header.number)
    return None


async def _is_pruned(reader: AuditReader, address: bytes, sampled: SampledHeader) -> bool:
    number = sampled.header.number
    query = Query(LogFilter(None, pack_addresses([address])), range(number, number + 1))
    for _ in range(CONFIRMATION_COUNT):  # Backends may differ.
        result = await reader.send_query(query)
        if result.logs is None or result.logs or result.invalid_log_count:
            return False
        reading = await reader.read_block(sampled, LogBatch.empty())
        if query.select_logs(reading.logs) or not (
            reading.lacks_block_receipts or reading.lacks_transaction_receipt
        ):
            return False
    return True
