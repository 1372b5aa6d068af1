"""The views of a chain's definition, with the tables that they read."""

from dataclasses import dataclass
from functools import cached_property

import msgspec
import xxhash

from chainfill.metastore.config_changes import map_source_fields
from chainfill.model.config.derived import TransactionField, ViewDefinition
from chainfill.model.config.model import ChainDefinition
from chainfill.query.sql.tables import Table, create_chain_table, list_tables

RESULT_VERSION = 2
"""Raise it when the same SQL comes to give other rows, so that copies are loaded again."""


@dataclass(frozen=True)
class View:
    name: str
    sql: str
    tables: tuple[Table, ...]
    source_fields: tuple[tuple[TransactionField, ...], ...] = ()
    """The transaction fields of each source, if it reads a table that has only their union."""

    @cached_property
    def digest(self) -> str:
        """Of all that decides its rows, given the same logs."""
        return xxhash.xxh3_64_hexdigest(
            msgspec.msgpack.encode([RESULT_VERSION, self.sql, self.tables, self.source_fields])
        )

    @cached_property
    def source_names(self) -> tuple[str, ...] | None:
        """None for all."""
        lists = [table.source_names for table in self.tables]
        return None if None in lists else tuple(sorted({name for names in lists for name in names or ()}))


def list_event_tables(definition: ChainDefinition) -> dict[str, Table]:
    """Return those that a view can read, by name in lower case."""
    return {table.name.lower(): table for table in (*list_tables(definition), create_chain_table(definition))}


def list_views(definition: ChainDefinition) -> dict[str, View]:
    if not definition.views:
        return {}
    tables = list_event_tables(definition)

    def create_view(item: ViewDefinition) -> View:
        view_tables = tuple(tables[name] for name in item.table_names)
        has_union = any(table.source_names is None and table.transaction_fields for table in view_tables)
        source_fields = tuple(map_source_fields(definition).values()) if has_union else ()
        return View(item.name, item.sql, view_tables, source_fields)

    return {item.name: create_view(item) for item in definition.views}
