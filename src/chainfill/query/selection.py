"""What a query names, and the definition that can answer it."""

import contextlib
from collections.abc import Callable, Collection, Sequence
from typing import Generic, TypeVar

import xxhash

from chainfill.model.config.model import ChainDefinition
from chainfill.query.filters import InvalidFilterError, parse_hex_values

FilterT = TypeVar("FilterT")


class Selection(Generic[FilterT]):
    """What a query names, which decides whether the active or the pending definition answers it."""

    def __init__(
        self,
        build_filter: Callable[[ChainDefinition], FilterT],
        source_names: Collection[str] = (),
        addresses: Sequence[str] = (),
    ) -> None:
        """`build_filter` raises `InvalidFilterError` if the definition lacks something that is named."""
        self.source_names = source_names
        self._addresses = addresses
        self._build_filter = build_filter
        self._filters: dict[str, FilterT] = {}

    def get_filter(self, definition: ChainDefinition) -> FilterT:
        if definition.version not in self._filters:
            self._filters[definition.version] = self._build_filter(definition)
        return self._filters[definition.version]

    def get_source_digest(self, definition: ChainDefinition) -> int:
        """Return a digest that is equal for definitions under which the query matches the same logs."""
        fingerprints = {
            source.fingerprint
            for source in definition.sources
            if not self.source_names or source.name in self.source_names
        }
        return xxhash.xxh32_intdigest("".join(sorted(fingerprints)).encode())

    def choose_definition(self, active: ChainDefinition, pending: ChainDefinition | None) -> ChainDefinition:
        if pending is not None:
            unchanged = {(source.name, source.fingerprint) for source in active.sources}
            changed = {
                item.name for item in pending.sources if (item.name, item.fingerprint) not in unchanged
            }
            if changed.isdisjoint(self.source_names):
                with contextlib.suppress(InvalidFilterError):
                    self.get_filter(active)
                    if self._find_declared_addresses(pending) <= self._find_declared_addresses(active):
                        return active
        definition = pending or active
        self.get_filter(definition)
        return definition

    def _find_declared_addresses(self, definition: ChainDefinition) -> set[bytes]:
        """Return the query's addresses that `definition` lists. A newly listed one names a changed source."""
        addresses = parse_hex_values("address", self._addresses, 20)
        values = set(addresses.values if addresses else ())
        return {
            item for source in definition.sources if values for item in values.intersection(source.addresses)
        }
