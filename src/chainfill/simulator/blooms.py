"""The `logsBloom` of headers and receipts."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import EVENTS
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import LogColumns
from chainfill.simulator.generator import FACTORY_COUNT, FIRST_CHILD
from chainfill.simulator.keccak import compute_keccak
from chainfill.simulator.primitives import derive_key, get_address, kernel, load_little_endian_word
from chainfill.simulator.sampling import is_sampled
from chainfill.simulator.settings import ProviderSettings

BLOOM_BYTES = 256
ZERO_BLOOM = "0x" + "00" * 256
FULL_BLOOM = "0x" + "ff" * 256
"""A valid bloom filter for any logs, since a filter may have false positives."""


_CACHE_SLOT_COUNT = 1 << 16
_bit_cache = np.zeros((_CACHE_SLOT_COUNT, 2), np.int64)
"""The fingerprints of recent values, and the first 8 bytes of their hashes."""


@kernel
def _add_value(bloom: NDArray[np.uint8], value: NDArray[np.uint8], bit_cache: NDArray[np.int64]) -> None:
    fingerprint = len(value)
    for offset in range(0, len(value), 8):
        word = load_little_endian_word(get_address(value) + min(offset, len(value) - 8))
        fingerprint = derive_key(fingerprint ^ word, 1)
    slot = fingerprint & _CACHE_SLOT_COUNT - 1
    if bit_cache[slot, 0] != fingerprint:
        bit_cache[slot, 0], bit_cache[slot, 1] = fingerprint, compute_keccak(value).view(np.int64)[0]
    for shift in (0, 16, 32):
        pair = bit_cache[slot, 1] >> shift
        bit = (pair << 8 | pair >> 8 & 0xFF) & 8 * BLOOM_BYTES - 1
        bloom[BLOOM_BYTES - 1 - bit // 8] |= 1 << bit % 8


@kernel
def _compute_blooms(
    logs: LogColumns, offsets: NDArray[np.int64], bit_cache: NDArray[np.int64]
) -> NDArray[np.uint8]:
    blooms = np.zeros((len(offsets) - 1, BLOOM_BYTES), np.uint8)
    for index in range(len(blooms)):
        for row in range(offsets[index], offsets[index + 1]):
            _add_value(blooms[index], logs.address[row], bit_cache)
            for topic in range(logs.topic_count[row]):
                _add_value(blooms[index], logs.topics[row, topic], bit_cache)
    return blooms


def compute_blooms(logs: LogColumns, offsets: NDArray[np.int64]) -> NDArray[np.uint8]:
    """Return a bloom for the rows between each pair of `offsets`."""
    return _compute_blooms(logs, offsets, _bit_cache)


@cache
def _compute_spurious_bloom(chain: Chain) -> NDArray[np.uint8]:
    """The bits of every event, of the factories and of the busiest pool."""
    addresses = [chain.format_address(contract) for contract in (*range(FACTORY_COUNT), FIRST_CHILD)]
    bloom = np.zeros(BLOOM_BYTES, np.uint8)
    for value in (*(bytes.fromhex(text[2:]) for text in addresses), *(item.topic for item in EVENTS)):
        _add_value(bloom, np.frombuffer(bytearray(value), np.uint8), _bit_cache)
    return bloom


def has_spurious_bloom(chain: Chain, provider: ProviderSettings, block: int) -> bool:
    return is_sampled(chain.seed, "spurious bloom", block, provider.spurious_bloom_share)


def format_header_bloom(chain: Chain, provider: ProviderSettings, block: int, logs: LogColumns) -> str:
    if is_sampled(chain.seed, "zero bloom", block, provider.zero_bloom_share):
        return ZERO_BLOOM
    if is_sampled(chain.seed, "full bloom", block, provider.full_bloom_share):
        return FULL_BLOOM
    is_spurious = has_spurious_bloom(chain, provider, block)
    if provider.zero_bloom or not (len(logs.address) or is_spurious):
        return ZERO_BLOOM
    if len(logs.address) and not provider.real_blooms:
        return FULL_BLOOM
    [bloom] = compute_blooms(logs, np.array([0, len(logs.address)]))
    return "0x" + bytes(bloom | _compute_spurious_bloom(chain) if is_spurious else bloom).hex()
