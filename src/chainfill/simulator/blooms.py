"""The `logsBloom` of headers and receipts."""

from collections.abc import Iterable
from functools import cache, lru_cache, reduce
from operator import or_

from eth_hash.auto import keccak

from chainfill.simulator.catalog import EVENTS
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import compute_columns
from chainfill.simulator.generator import FACTORY_COUNT, FIRST_CHILD, Rows
from chainfill.simulator.sampling import is_sampled
from chainfill.simulator.settings import ProviderSettings

BLOOM_BITS = 2048
ZERO_BLOOM = "0x" + "00" * 256
FULL_BLOOM = "0x" + "ff" * 256
"""A valid bloom filter for any logs, since a filter may have false positives."""


@lru_cache(maxsize=1 << 16)
def _compute_value_bits(value: bytes) -> int:
    digest = keccak(value)
    return reduce(or_, (1 << int.from_bytes(digest[start : start + 2]) % BLOOM_BITS for start in (0, 2, 4)))


def _compute_bits(values: Iterable[bytes]) -> int:
    return reduce(or_, map(_compute_value_bits, values), 0)


def _compute_log_bits(chain: Chain, rows: Rows) -> int:
    logs = compute_columns(chain.seed, rows)
    values = set(map(bytes, logs.address))
    for topics, topic_count in zip(logs.topics, logs.topic_count, strict=True):
        values.update(map(bytes, topics[:topic_count]))
    return _compute_bits(values)


@cache
def _compute_spurious_bits(chain: Chain) -> int:
    """The bits of every event, of the factories and of the busiest pool."""
    addresses = [chain.format_address(contract) for contract in (*range(FACTORY_COUNT), FIRST_CHILD)]
    return _compute_bits([*(bytes.fromhex(text[2:]) for text in addresses), *(item.topic for item in EVENTS)])


def has_spurious_bloom(chain: Chain, provider: ProviderSettings, block: int) -> bool:
    return is_sampled(chain.seed, "spurious bloom", block, provider.spurious_bloom_share)


def format_bloom(chain: Chain, provider: ProviderSettings, rows: Rows, extra_bits: int = 0) -> str:
    if provider.zero_bloom or not (len(rows) or extra_bits):
        return ZERO_BLOOM
    if len(rows) and not provider.real_blooms:
        return FULL_BLOOM
    return f"0x{_compute_log_bits(chain, rows) | extra_bits:0{BLOOM_BITS // 4}x}"


def format_header_bloom(chain: Chain, provider: ProviderSettings, block: int, rows: Rows) -> str:
    if is_sampled(chain.seed, "zero bloom", block, provider.zero_bloom_share):
        return ZERO_BLOOM
    if is_sampled(chain.seed, "full bloom", block, provider.full_bloom_share):
        return FULL_BLOOM
    extra_bits = _compute_spurious_bits(chain) if has_spurious_bloom(chain, provider, block) else 0
    return format_bloom(chain, provider, rows, extra_bits)
