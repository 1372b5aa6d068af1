"""The address and topic conditions of `eth_getLogs`."""

import math
import struct
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from typing import Any

import msgspec
import numpy as np
from eth_hash.auto import keccak
from numpy.typing import NDArray

from chainfill.model.abi.model import ArgumentFilter, Event
from chainfill.model.config.model import MAX_BLOCK, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching.address_table import AddressTable, build_fixed_table, describe_table
from chainfill.model.matching.arguments import match_arguments, trim_arguments, unite_arguments
from chainfill.model.matching.kernels import WORK_LENGTH, match_filter
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoints.findings import Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits

MAX_BLOOM_CHECKED_ADDRESSES = 64
MAX_BLOOM_CHECKED_ARGUMENTS = 256


@dataclass(frozen=True, eq=False)
class LogFilter:
    """None matches anything. Neither field may be empty: clients disagree on what `[]` means."""

    topics: tuple[bytes, ...] | None
    """Alternatives for the first topic."""
    addresses: NDArray[np.uint8] | None
    arguments: ArgumentFilter = ()
    """Empty unless there are `topics`."""

    @property
    def argument_count(self) -> int:
        """The length of the longest list in `arguments`."""
        return max(map(len, self.arguments), default=0)

    @property
    def address_count(self) -> int:
        return 0 if self.addresses is None else len(self.addresses)

    @cached_property
    def checksum(self) -> int:
        return zlib.crc32(msgspec.json.encode(self._conditions))

    def build_range_call(self, first_block: int, last_block: int) -> Call:
        return Call(
            "eth_getLogs", ({"fromBlock": hex(first_block), "toBlock": hex(last_block), **self._conditions},)
        )

    def build_block_call(self, block_hash: bytes) -> Call:
        return Call("eth_getLogs", ({"blockHash": f"0x{block_hash.hex()}", **self._conditions},))

    def match(self, logs: LogBatch) -> NDArray[np.bool_]:
        """Return which rows satisfy the filter. Providers also send logs that don't."""
        return self.match_range(logs, 0, MAX_BLOCK + 1)[0]

    def match_range(self, logs: LogBatch, first_block: int, last_block: int) -> tuple[NDArray[np.bool_], int]:
        """Like `match`, for a range of blocks. Also returns the number of those rows.

        The first 8 bytes of a topic tell hashes apart. The matcher decides what is stored.
        """
        is_match, work = np.empty(len(logs), np.bool_), np.empty(WORK_LENGTH, np.int64)
        addresses = b"" if self.addresses is None else self._address_table[1]
        count = match_filter(
            logs.descriptor, first_block, last_block, self._topic_prefixes, addresses, work, is_match
        )
        if self.arguments and count:
            rows = match_arguments(logs, np.flatnonzero(is_match), self.arguments)
            is_match[:], count = False, len(rows)
            is_match[rows] = True
        return is_match, count

    def may_match_bloom(self, bloom: bytes) -> bool:
        if self.topics is not None and not any(_is_in_bloom(topic, bloom) for topic in self.topics):
            return False
        for values in self.arguments:
            if 0 < len(values) <= MAX_BLOOM_CHECKED_ARGUMENTS and not any(
                _is_in_bloom(item, bloom) for item in values
            ):
                return False
        if self.addresses is None or len(self.addresses) > MAX_BLOOM_CHECKED_ADDRESSES:
            return True
        return any(_is_in_bloom(address.tobytes(), bloom) for address in self.addresses)

    def apply_workaround(self, workaround: Workaround) -> "LogFilter":
        """Return the filter to send in a range query. The response may then have logs that don't match."""
        topics = None if workaround.drops_topics else self.topics
        addresses = None if workaround.drops_addresses else self.addresses
        arguments = () if workaround.drops_topics or workaround.drops_arguments else self.arguments
        is_same = topics is self.topics and addresses is self.addresses and arguments == self.arguments
        return self if is_same else LogFilter(topics, addresses, arguments)

    def exceeds(self, limits: EndpointLimits) -> bool:
        topic_count = max(len(self.topics or ()), self.argument_count)
        return self.address_count > limits.max_addresses or topic_count > limits.max_topics

    def partition(self, limits: EndpointLimits) -> list["LogFilter"]:
        """Return disjoint filters within `limits` that together match the logs of this one.

        They match others too if `arguments` has several long lists.
        """
        if not self.exceeds(limits):
            return [self]
        list_count = math.ceil(self.address_count / limits.max_addresses)
        return [
            LogFilter(topics, addresses, arguments)
            for arguments in partition_arguments(self.arguments, limits)
            for topics in (partition_topics(self.topics, limits) if self.topics else [None])
            for addresses in (
                [None] if self.addresses is None else np.array_split(self.addresses, list_count)
            )
        ]

    def split(self) -> list["LogFilter"]:
        """Return two filters that together equal this one, or none if there are no such filters."""
        if self.addresses is not None and len(self.addresses) > 1:
            return [replace(self, addresses=half) for half in np.array_split(self.addresses, 2)]
        if self.topics is not None and len(self.topics) > 1:
            return [replace(self, topics=self.topics[start::2]) for start in (0, 1)]
        for index, values in enumerate(self.arguments):
            if len(values) > 1:
                before, after = self.arguments[:index], self.arguments[index + 1 :]
                return [replace(self, arguments=(*before, values[start::2], *after)) for start in (0, 1)]
        return []

    @cached_property
    def _conditions(self) -> dict[str, Any]:
        conditions: dict[str, Any] = {}
        if self.addresses is not None:
            digits = self.addresses.tobytes().hex(",", 20).replace(",", '","0x')
            conditions["address"] = msgspec.Raw(f'["0x{digits}"]'.encode())
        if self.topics is not None:
            lists = self.topics, *self.arguments
            conditions["topics"] = [[f"0x{topic.hex()}" for topic in values] or None for values in lists]
        return conditions

    @cached_property
    def _topic_prefixes(self) -> bytes:
        prefixes = sorted(int.from_bytes(topic[:8], "little", signed=True) for topic in self.topics or ())
        return struct.pack(f"{len(prefixes)}q", *prefixes)

    @cached_property
    def _address_table(self) -> tuple[AddressTable, bytes]:
        """With its descriptor."""
        assert self.addresses is not None
        table = build_fixed_table(self.addresses, np.zeros(len(self.addresses), np.int64))
        return table, describe_table(table)


UNFILTERED = LogFilter(None, None)


def build_head_filter(sources: Sequence[Source]) -> LogFilter:
    """Build a filter for a superset of what `sources` can match, whatever their children are."""
    events = [event for source in sources for event in source.events]
    if any(source.factories or source.matches_any_address for source in sources):
        return build_event_filter(events, None)
    return build_event_filter(
        events, pack_addresses({item for source in sources for item in source.addresses})
    )


def build_event_filter(events: Sequence[Event], addresses: NDArray[np.uint8] | None) -> LogFilter:
    """Build the narrowest filter that matches all logs of `events` at `addresses`."""
    arguments = unite_arguments({event.argument_filter for event in events})
    return LogFilter(collect_topics(events), addresses, arguments)


def unite_filters(filters: Sequence[LogFilter]) -> LogFilter:
    """Build a filter for a superset of what any of `filters` matches."""
    topics = [item.topics for item in filters if item.topics is not None]
    addresses = [item.addresses for item in filters if item.addresses is not None]
    return LogFilter(
        tuple(sorted(set().union(*topics))) if 0 < len(topics) == len(filters) else None,
        np.concatenate(addresses) if 0 < len(addresses) == len(filters) else None,
        unite_arguments({item.arguments for item in filters}),
    )


def collect_topics(events: Iterable[Event]) -> tuple[bytes, ...] | None:
    """Return the first topics of `events`, or None if one of them is anonymous."""
    events = list(events)
    if any(event.anonymous for event in events):
        return None
    return tuple(sorted({event.topic0 for event in events}))


def partition_topics(topics: tuple[bytes, ...], limits: EndpointLimits) -> list[tuple[bytes, ...]]:
    set_count = math.ceil(len(topics) / limits.max_topics)
    return [topics[start::set_count] for start in range(set_count)]


def partition_arguments(arguments: ArgumentFilter, limits: EndpointLimits) -> list[ArgumentFilter]:
    """Divide the shortest list that exceeds `limits`. Drop the longer ones, whose parts would multiply."""
    long_lists = [
        (len(values), index) for index, values in enumerate(arguments) if len(values) > limits.max_topics
    ]
    if not long_lists:
        return [arguments]
    lists = [() if len(values) > limits.max_topics else values for values in arguments]
    _, index = min(long_lists)
    return [
        trim_arguments([*lists[:index], part, *lists[index + 1 :]])
        for part in partition_topics(arguments[index], limits)
    ]


def pack_addresses(addresses: Iterable[bytes]) -> NDArray[np.uint8]:
    return np.frombuffer(bytearray().join(sorted(addresses)), np.uint8).reshape(-1, 20)


def compute_logs_bloom(logs: LogBatch) -> int:
    """Return the bloom of all addresses and topics of `logs`, as a big-endian integer."""
    topics = logs.topics[np.arange(logs.topics.shape[1]) < logs.topic_count[:, None]]
    bits = 0
    for value in {*map(bytes, logs.address), *map(bytes, topics)}:
        bits |= compute_bloom_bits(value)
    return bits


@lru_cache(maxsize=4_096)
def compute_bloom_bits(value: bytes) -> int:
    """Return the bloom of one address or topic, as a big-endian integer."""
    digest = keccak(value)
    return sum({1 << (int.from_bytes(digest[offset : offset + 2]) & 2047) for offset in (0, 2, 4)})


def _is_in_bloom(value: bytes, bloom: bytes) -> bool:
    return not compute_bloom_bits(value) & ~int.from_bytes(bloom)
