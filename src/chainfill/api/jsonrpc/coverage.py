"""Decides whether the config stores every log that a node would return for an `eth_getLogs` filter."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import zip_longest

import numpy as np

from chainfill.metastore.coverage import BlockSet
from chainfill.model.abi.model import Event
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.logs import MAX_TOPIC_COUNT
from chainfill.model.matching import ChildSet
from chainfill.query.errors import InvalidRequestError


class UncoveredFilterError(InvalidRequestError):
    """A node could have matching logs that the index does not."""

    code = "uncovered_filter"


class MissingTopicsError(UncoveredFilterError):
    """The filter admits any event."""


class UnknownChildError(UncoveredFilterError):
    """The filter would be covered if a factory had created its address."""


class LateChildError(UncoveredFilterError):
    """The filter is covered if none of `children` has existed before its block."""

    def __init__(self, message: str, **details: int) -> None:
        super().__init__(message, **details)
        self.children: set[tuple[bytes, int]] = set()
        self.last_block = MAX_BLOCK
        """The last covered block in that case."""
        self.is_undecided = False
        """The leader has not answered in time."""


@dataclass(frozen=True)
class RpcFilter:
    addresses: Sequence[bytes]
    """Empty means any."""
    topics: Sequence[Sequence[bytes]]
    """Per position; empty means any. As in geth, a log needs a topic at each position."""


def _covers_topics(event: Event, topic0: bytes, log_filter: RpcFilter) -> bool:
    """Tell whether the source of `event` keeps its logs for all arguments that `log_filter` admits."""
    lists = zip_longest(event.argument_filter, log_filter.topics[1:], fillvalue=())
    return (
        event.topic0 == topic0
        and not event.anonymous
        and all(not kept or (requested and set(requested) <= set(kept)) for kept, requested in lists)
    )


def _list_wildcard_blocks(
    definition: ChainDefinition, topic0: bytes, log_filter: RpcFilter
) -> list[tuple[int, int]]:
    """A wildcard source also matches on the topic count, so each count that the filter admits needs one."""
    gaps = []
    for topic_count in range(len(log_filter.topics), MAX_TOPIC_COUNT + 1):
        gaps += BlockSet(
            (source.start_block, source.end_block)
            for source in definition.sources
            if source.matches_any_address
            for event in source.events
            if event.topic_count == topic_count and _covers_topics(event, topic0, log_filter)
        ).list_gaps(0, MAX_BLOCK)
    return BlockSet(gaps).list_gaps(0, MAX_BLOCK)


def _find_source_starts(
    source: Source, addresses: Sequence[bytes], child_sets: Mapping[str, ChildSet]
) -> dict[bytes, int]:
    """Return the block from which `source` matches each of `addresses` that it matches at all."""
    starts = {}
    if source.fingerprint in child_sets and addresses:
        column = np.frombuffer(bytearray(b"".join(addresses)), np.uint8).reshape(-1, 20)
        blocks = child_sets[source.fingerprint].get_creation_blocks(column).tolist()
        starts = {
            address: max(block, source.start_block)
            for address, block in zip(addresses, blocks, strict=True)
            if block >= 0
        }
    return starts | dict.fromkeys(set(addresses).intersection(source.addresses), source.start_block)


def check_topics(log_filter: RpcFilter) -> None:
    if not log_filter.topics or not log_filter.topics[0]:
        raise MissingTopicsError(
            "Only the declared events are indexed, so topics[0] must list the event signature hashes. "
            "In viem, pass eventName, event or events."
        )


def _declares_topic(source: Source, topic0: bytes, log_filter: RpcFilter) -> bool:
    return any(_covers_topics(event, topic0, log_filter) for event in source.events)


def _describe_excluded_arguments(definition: ChainDefinition, topic0: bytes, log_filter: RpcFilter) -> str:
    for source in definition.sources:
        for event in source.events:
            if (
                event.topic0 == topic0
                and event.argument_filter
                and not _covers_topics(event, topic0, log_filter)
            ):
                positions = (
                    f"topics[{index}]" for index, kept in enumerate(event.argument_filter, 1) if kept
                )
                return (
                    f" Source {source.name} has it only for its `filter`, so {' and '.join(positions)} "
                    "must list values of that filter."
                )
    return ""


def can_cover(definition: ChainDefinition, log_filter: RpcFilter) -> bool:
    """Tell whether `definition` covers the filter from some block on, or would for unknown children."""
    try:
        check_coverage(definition, {}, log_filter, MAX_BLOCK)
    except UncoveredFilterError as error:
        return isinstance(error, UnknownChildError)
    return True


def check_coverage(
    definition: ChainDefinition, child_sets: Mapping[str, ChildSet], log_filter: RpcFilter, first_block: int
) -> int:
    """Return the block through which the filter is covered from `first_block` on."""
    check_topics(log_filter)
    addresses = log_filter.addresses
    source_starts = [_find_source_starts(item, addresses, child_sets) for item in definition.sources]
    child_starts = [
        starts for source, starts in zip(definition.sources, source_starts, strict=True) if source.factories
    ]
    late_error: LateChildError | None = None
    last_block = MAX_BLOCK
    for topic0 in dict.fromkeys(log_filter.topics[0]):
        wildcard_blocks = _list_wildcard_blocks(definition, topic0, log_filter)
        declaring_starts = [
            (starts, source.end_block)
            for source, starts in zip(definition.sources, source_starts, strict=True)
            if _declares_topic(source, topic0, log_filter)
        ]
        for address in addresses or [b""]:
            blocks = BlockSet(
                wildcard_blocks
                + [(starts[address], end) for starts, end in declaring_starts if address in starts]
            )
            start_block = blocks.find_first_present(first_block)
            last_block = min(last_block, blocks.find_first_missing(start_block) - 1)
            if start_block == first_block:
                continue
            emitter = f"address 0x{address.hex()}" if address else "every address and topic count"
            if blocks and start_block > MAX_BLOCK:
                end_block = list(blocks)[-1][1]
                raise UncoveredFilterError(
                    f"Topic 0x{topic0.hex()} is indexed for {emitter} only through block {end_block}.",
                    last_covered_block=end_block,
                )
            if not blocks:
                factories = any(
                    item.factories and _declares_topic(item, topic0, log_filter)
                    for item in definition.sources
                )
                error_type = UnknownChildError if address and factories else UncoveredFilterError
                raise error_type(
                    f"The config does not index topic 0x{topic0.hex()} for {emitter}."
                    + _describe_excluded_arguments(definition, topic0, log_filter)
                )
            message = (
                f"Topic 0x{topic0.hex()} is indexed for {emitter} from block {start_block}, "
                f"and fromBlock is {first_block}."
            )
            if start_block not in (starts.get(address) for starts in child_starts):
                raise UncoveredFilterError(message, first_covered_block=start_block)
            late_error = late_error or LateChildError(message, first_covered_block=start_block)
            late_error.children.add((address, start_block))
    if late_error is not None:
        late_error.last_block = last_block
        raise late_error
    return last_block
