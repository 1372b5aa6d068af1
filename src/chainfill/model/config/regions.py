"""Set arithmetic on logs that are given as contracts x events x blocks."""

from collections.abc import Hashable, Iterable
from typing import Generic, NamedTuple, TypeVar

from chainfill.model.config.fingerprints import EventKey

Contract = TypeVar("Contract", bound=Hashable)


class Region(NamedTuple, Generic[Contract]):
    contracts: frozenset[Contract]
    events: frozenset[EventKey]
    first_block: int
    last_block: int

    @property
    def is_empty(self) -> bool:
        return not self.contracts or not self.events or self.first_block > self.last_block

    def contains(self, other: "Region[Contract]") -> bool:
        return other.is_empty or (
            self.first_block <= other.first_block <= other.last_block <= self.last_block
            and other.events <= self.events
            and other.contracts <= self.contracts
        )

    def overlaps(self, other: "Region[Contract]") -> bool:
        return (
            max(self.first_block, other.first_block) <= min(self.last_block, other.last_block)
            and not self.events.isdisjoint(other.events)
            and not self.contracts.isdisjoint(other.contracts)
        )


def subtract_regions(region: Region[Contract], removed: Iterable[Region[Contract]]) -> list[Region[Contract]]:
    """Return the difference as disjoint regions, none of them empty."""
    remainder = [] if region.is_empty else [region]
    for other in _merge_regions(removed):
        remainder = [piece for item in remainder for piece in _subtract_region(item, other)]
    return _merge_regions(remainder)


def _merge_regions(regions: Iterable[Region[Contract]]) -> list[Region[Contract]]:
    """Join the regions that differ only in `contracts`."""
    contracts: dict[tuple[frozenset[EventKey], int, int], set[Contract]] = {}
    for item in regions:
        contracts.setdefault(item[1:], set()).update(item.contracts)
    return [Region(frozenset(value), *key) for key, value in contracts.items()]


def _subtract_region(region: Region[Contract], removed: Region[Contract]) -> list[Region[Contract]]:
    if not region.overlaps(removed):
        return [region]
    common = Region(
        region.contracts & removed.contracts,
        region.events & removed.events,
        max(region.first_block, removed.first_block),
        min(region.last_block, removed.last_block),
    )
    pieces = [
        region._replace(contracts=region.contracts - common.contracts),
        region._replace(contracts=common.contracts, last_block=common.first_block - 1),
        region._replace(contracts=common.contracts, first_block=common.last_block + 1),
        common._replace(events=region.events - common.events),
    ]
    return [piece for piece in pieces if not piece.is_empty]
