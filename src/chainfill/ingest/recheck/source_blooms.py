"""Tells whether a header's bloom shows a log of a source. No I/O and no clock."""

from chainfill.model.config.model import Source
from chainfill.model.matching import ChildSet
from chainfill.rpc.headers import BLOOM_BYTES, BlockHeader
from chainfill.rpc.log_filter import build_event_filter, compute_bloom_bits

MAX_BLOOM_ADDRESS_COUNT = 1_000
MAX_FALSE_MATCH_PROBABILITY = 1e-7


def has_source_bloom(header: BlockHeader, known_bits: int, source: Source, children: ChildSet | None) -> bool:
    """Whether the bloom has an event and an address of `source`, by no chance and not within `known_bits`."""
    bloom, addresses = int.from_bytes(header.logs_bloom or b""), list(source.addresses)
    if children is not None and children.count_children(header.number) <= MAX_BLOOM_ADDRESS_COUNT:
        addresses += map(bytes, children.get_addresses(header.number))
    topics = [
        event.topic0
        for event in source.events
        if not event.anonymous
        and build_event_filter([event], None).may_match_bloom(bloom.to_bytes(BLOOM_BYTES))
    ]
    probability, unexplained_bits = 1.0, 0
    for values in (topics,) if source.matches_any_address else (topics, addresses[:MAX_BLOOM_ADDRESS_COUNT]):
        if not (matches := [bits for bits in map(compute_bloom_bits, values) if not bits & ~bloom]):
            return False
        probability *= len(values) * (bloom.bit_count() / (8 * BLOOM_BYTES)) ** 3
        unexplained_bits = max(bits & ~known_bits for bits in matches)
    return bool(unexplained_bits) and probability <= MAX_FALSE_MATCH_PROBABILITY
