"""What a query names, and the definition that can answer it."""

from collections.abc import Callable, Collection, Sequence
from typing import Generic, TypeVar

import xxhash

from chainfill.metastore.change_feed import Scope
from chainfill.metastore.config_changes import FILTERABLE_FIELDS
from chainfill.metastore.coverage import select_sources
from chainfill.metastore.manifest import Change, RecordKind
from chainfill.model.config.derived import TRANSACTION_FIELDS, TransactionField
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.children import ChildFilter
from chainfill.query.filters import (
    ALL_SOURCES,
    EventFilter,
    InvalidFilterError,
    build_event_filter,
    parse_hex_values,
)
from chainfill.query.transactions.senders import SenderFilter

FilterT = TypeVar("FilterT")


class Selection(Generic[FilterT]):
    """What a query names, which decides whether the active or the pending definition answers it."""

    def __init__(
        self,
        build_filter: Callable[[ChainDefinition], FilterT],
        source_names: Collection[str] = (),
        addresses: Sequence[str] = (),
        kind: RecordKind = RecordKind.EVENTS,
        possible_names: Collection[str] = (),
    ) -> None:
        """`build_filter` raises `InvalidFilterError` if the definition lacks something that is named.

        Each of `possible_names` may name a source, an event or an argument, but restricts no rows.
        """
        self._possible_names = possible_names
        self.source_names = source_names
        self.kind = kind
        self.config_changes: dict[tuple[str, tuple[str, str]], list[Change]] = {}
        """By old version and new `cache_key`, the changes that were narrowed to the rows of a cursor."""
        self.lost_epoch: int | None = None
        """A cursor's epoch that the log had not reached after a synchronization."""
        self.prefers_cursor_definition = False
        """Even if a newer one has the same rows, since the response has named its config version."""
        self.prefers_active_definition = False
        """Even if a pending one changes its rows, since it belongs to a copy of the active one's tables."""
        self.max_tagged_block = MAX_BLOCK
        """Bounds the block of a tag once a read waits for fetched values, which may always trail the head."""
        self._addresses = addresses
        self._build_filter = build_filter
        self._filters: dict[tuple[str, str], FilterT] = {}

    def copy_for_new_request(self) -> "Selection[FilterT]":
        """Return the same query without the state that one request has accumulated."""
        return Selection(
            self._build_filter, self.source_names, self._addresses, self.kind, self._possible_names
        )

    def get_filter(self, definition: ChainDefinition) -> FilterT:
        if (key := definition.cache_key) not in self._filters:
            self._filters[key] = self._build_filter(definition)
        return self._filters[key]

    def is_valid_for(self, definition: ChainDefinition) -> bool:
        """Tell whether `definition` has all that the query names."""
        try:
            self.get_filter(definition)
        except InvalidFilterError:
            return False
        return True

    def get_log_filter(self, definition: ChainDefinition) -> EventFilter:
        """Return a filter for a superset of the stored rows that the query reads."""
        match self.get_filter(definition):
            case (EventFilter() as log_filter) | ChildFilter(log_filter=log_filter):
                return log_filter
            case _:
                names = [source.name for source in definition.sources if source.name in self.source_names]
                return build_event_filter(definition, sources=names)

    def list_read_fields(
        self, definition: ChainDefinition, includes_output: bool
    ) -> tuple[TransactionField, ...]:
        """Return the transaction fields that select its events, and with `includes_output` those they show.

        The fields of a view are part of its digest instead.
        """
        query_filter = self.get_filter(definition)
        if includes_output and isinstance(query_filter, EventFilter):
            return TRANSACTION_FIELDS
        return FILTERABLE_FIELDS if isinstance(query_filter, SenderFilter) else ()

    def get_scope(self, *definitions: ChainDefinition) -> Scope:
        """Return a superset of the rows that the query reads under any of `definitions`."""
        filters = list(map(self.get_log_filter, definitions))
        sources = frozenset(
            part.fingerprint
            for item in filters
            for source in select_sources(item.definition, item.source_mask)
            for part in (source, *item.definition.list_parts(source))
        )
        events = [
            test.event
            for item in filters
            for tests in (item.event_tests or {}).values()
            for test in tests.values()
        ]
        has_topics = events and not any(event.anonymous for event in events)
        addresses = filters[0].addresses
        return Scope(
            sources=None if any(item.source_mask == ALL_SOURCES for item in filters) else sources,
            addresses=frozenset(addresses.values) if addresses else None,
            topics=frozenset(event.topic0 for event in events) if has_topics else None,
            kind=self.kind,
        )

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
            if (
                changed.isdisjoint((*self.source_names, *self._possible_names))
                and self._find_declared_names(pending) <= self._find_declared_names(active)
                and self.is_valid_for(active)
                and self._find_declared_addresses(pending) <= self._find_declared_addresses(active)
            ):
                return active
        definition = pending or active
        self.get_filter(definition)
        return definition

    def find_declared_items(self, definition: ChainDefinition) -> set[str]:
        """Return the query's addresses, and those of `possible_names`, that `definition` declares."""
        sources = {source.name for source in definition.sources}.intersection(self._possible_names)
        addresses = {f"0x{address.hex()}" for address in self._find_declared_addresses(definition)}
        return sources | addresses | self._find_declared_names(definition)

    def _find_declared_names(self, definition: ChainDefinition) -> set[str]:
        """Return those of `possible_names` that are an event or an argument of `definition`."""
        events = [event for source in definition.sources if self._possible_names for event in source.events]
        names = {event.name for event in events} | {
            item.name for event in events for item in event.parameters
        }
        return names.intersection(self._possible_names)

    def _find_declared_addresses(self, definition: ChainDefinition) -> set[bytes]:
        """Return the query's addresses that `definition` lists. A newly listed one names a changed source."""
        addresses = parse_hex_values("address", self._addresses, 20)
        values = set(addresses.values if addresses else ())
        return {
            item for source in definition.sources if values for item in values.intersection(source.addresses)
        }
