"""The `logsBloom` of headers and receipts."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import EVENTS
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import LogColumns, compute_columns
from chainfill.simulator.generator import FACTORY_COUNT, FIRST_CHILD, Rows
from chainfill.simulator.keccak import compute_keccak
from chainfill.simulator.primitives import kernel
from chainfill.simulator.sampling import is_sampled
from chainfill.simulator.settings import ProviderSettings

BLOOM_BYTES = 256
ZERO_BLOOM = "0x" + "00" * 256
FULL_BLOOM = "0x" + "ff" * 256
"""A valid bloom filter for any logs, since a filter may have false positives."""


@kernel
def _add_value(bloom: NDArray[np.uint8], value: NDArray[np.uint8]) -> None:
    digest = compute_keccak(value)
    for start in (0, 2, 4):
        bit = (np.int64(digest[start]) << 8 | np.int64(digest[start + 1])) % (8 * BLOOM_BYTES)
        bloom[BLOOM_BYTES - 1 - bit // 8] |= 1 << bit % 8


@kernel
def compute_bloom(logs: LogColumns, start: int, stop: int) -> NDArray[np.uint8]:
    """Of the rows from `start` to `stop`."""
    bloom = np.zeros(BLOOM_BYTES, np.uint8)
    for row in range(start, stop):
        _add_value(bloom, logs.address[row])
        for topic in range(logs.topic_count[row]):
            _add_value(bloom, logs.topics[row, topic])
    return bloom


@cache
def _compute_spurious_bloom(chain: Chain) -> NDArray[np.uint8]:
    """The bits of every event, of the factories and of the busiest pool."""
    addresses = [chain.format_address(contract) for contract in (*range(FACTORY_COUNT), FIRST_CHILD)]
    bloom = np.zeros(BLOOM_BYTES, np.uint8)
    for value in (*(bytes.fromhex(text[2:]) for text in addresses), *(item.topic for item in EVENTS)):
        _add_value(bloom, np.frombuffer(bytearray(value), np.uint8))
    return bloom


def has_spurious_bloom(chain: Chain, provider: ProviderSettings, block: int) -> bool:
    return is_sampled(chain.seed, "spurious bloom", block, provider.spurious_bloom_share)


def format_header_bloom(chain: Chain, provider: ProviderSettings, block: int, rows: Rows) -> str:
    if is_sampled(chain.seed, "zero bloom", block, provider.zero_bloom_share):
        return ZERO_BLOOM
    if is_sampled(chain.seed, "full bloom", block, provider.full_bloom_share):
        return FULL_BLOOM
    is_spurious = has_spurious_bloom(chain, provider, block)
    if provider.zero_bloom or not (len(rows) or is_spurious):
        return ZERO_BLOOM
    if len(rows) and not provider.real_blooms:
        return FULL_BLOOM
    bloom = compute_bloom(compute_columns(chain.seed, rows), 0, len(rows))
    return "0x" + (bloom | _compute_spurious_bloom(chain) if is_spurious else bloom).tobytes().hex()
