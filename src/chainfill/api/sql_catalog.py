"""Finds the tables that a query names, and their schemas."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence

from chainfill.api.context import Chain
from chainfill.model.config.model import ChainDefinition
from chainfill.query.derived_tables.call_table import CallTable, list_call_tables
from chainfill.query.derived_tables.children_table import create_children_table
from chainfill.query.derived_tables.interface import DerivedTable
from chainfill.query.derived_tables.view_table import PlanLoader, ViewTable, list_view_tables
from chainfill.query.errors import UnavailableError
from chainfill.query.filters import InvalidFilterError
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.selection import Selection
from chainfill.query.sql.identifiers import qualify_table_name
from chainfill.query.sql.messages import References, TableSchema
from chainfill.query.sql.tables import EventTable, Table, create_chain_table, list_tables
from chainfill.query.sql.tasks import SchemaTask
from chainfill.storage.cache.lru import LruCache

_DEFAULT_QUALIFIERS = frozenset({"", "memory", "all chains"})
"""DuckDB resolves a table with one of these like one without a qualifier."""
_WHOLE_CHAIN_NAMES = frozenset({"events", "children"})

AnyTable = Table | DerivedTable
TableSelection = Selection[dict[str, AnyTable]]
"""Its filter has the named tables of a definition, by name."""


def list_all_tables(definition: ChainDefinition) -> list[AnyTable]:
    return [
        *list_tables(definition),
        create_chain_table(definition),
        create_children_table(definition),
        *list_call_tables(definition),
    ]


class SqlCatalog:
    def __init__(self, readers: ReaderClient, load_plan: PlanLoader) -> None:
        self._load_plan = load_plan
        self._readers = readers
        self._tables = LruCache[dict[str, AnyTable]]()
        self._schemas = LruCache[TableSchema]()

    def select_tables(self, chains: Iterable[Chain], references: References) -> dict[Chain, TableSelection]:
        chains_by_name = {chain.name.lower(): chain for chain in chains}
        selections = {}
        for chain_name, chain in chains_by_name.items():
            names = {
                name
                for qualifier, name in references.tables
                if qualifier == chain_name or qualifier in _DEFAULT_QUALIFIERS - chains_by_name.keys()
            }
            reader = chain.reader
            # Tables of the configured definition override those of one that is being replaced.
            tables = {
                name: table
                for definition in (*reader.replica.state.query_definitions, reader.configured_definition)
                for name, table in self.get_tables(definition).items()
                if references.reads_catalog or name.lower() in names
            }
            if tables:
                selections[chain] = self._create_selection(tables, references)
        return selections

    def check_unions(
        self,
        selections: Mapping[Chain, TableSelection],
        definitions: Mapping[Chain, ChainDefinition],
        references: References,
        chains: Collection[Chain],
    ) -> None:
        """Raise `UnavailableError` if a table over several chains would mix two configs.

        `definitions` has the one that answers each of `selections`. `chains` are all that the query sees.
        """
        names = list_union_names(references, chains)
        if not references.reads_rows:
            return
        first_tables: dict[str, EventTable] = {}
        first_views: dict[str, ViewTable] = {}
        first_calls: dict[str, CallTable] = {}
        for chain, selection in selections.items():
            for table in selection.get_filter(definitions[chain]).values():
                if isinstance(table, EventTable) and table.name.lower() in names:
                    first = first_tables.setdefault(table.name.lower(), table)
                    if (first.source, first.event) != (table.source, table.event):
                        raise UnavailableError(
                            f"{first.qualified_name} and {table.qualified_name} have different events until "
                            "both chains have the new config. Name the chain of each table, or retry then."
                        )
                elif isinstance(table, ViewTable) and table.name.lower() in names:
                    first_view = first_views.setdefault(table.name.lower(), table).view
                    if first_view.sql != table.view.sql:
                        raise UnavailableError(
                            f"View {table.name} differs between the chains until they all have the new "
                            "config. Name its chain, or retry then."
                        )
                elif isinstance(table, CallTable) and table.name.lower() in names:
                    first_call = first_calls.setdefault(table.name.lower(), table)
                    if first_call.declaration != table.declaration:
                        raise UnavailableError(
                            f"calls.{table.name} differs between the chains until they all have the new "
                            "config. Name its chain, or retry then."
                        )

    def check_removed_names(
        self,
        chain: Chain,
        definition: ChainDefinition,
        selection: TableSelection,
        references: References,
        chains: Collection[Chain],
    ) -> None:
        """Raise `UnavailableError` if a table over several `chains` reads a name that `chain` is to drop.

        Any other chain may have gained or dropped the name already, which its definition does not show.
        """
        configured = chain.reader.configured_definition
        if len(chains) == 1 or definition.version == configured.version:
            return
        names = list_union_names(references, chains)

        def find_names(definition: ChainDefinition) -> set[str]:
            tables = names.intersection(map(str.lower, self.get_tables(definition)))
            return tables | (
                selection.find_declared_items(definition) if names & _WHOLE_CHAIN_NAMES else set()
            )

        if removed_names := find_names(definition) - find_names(configured):
            raise UnavailableError(
                f"Chain {chain.name} has {min(removed_names)!r} under only one of two configs, and other "
                "chains may use the other config. Name the chain of each table, or retry after the switch."
            )

    def get_tables(self, definition: ChainDefinition) -> dict[str, AnyTable]:
        key = definition.name, definition.version
        if (by_name := self._tables.get(key)) is None:
            tables = [*list_all_tables(definition), *list_view_tables(definition, self._load_plan)]
            by_name = self._tables.put(key, {table.name: table for table in tables})
        return by_name

    async def load_schemas(self, tables: Sequence[AnyTable]) -> list[TableSchema]:
        schemas = {table: schema for table in tables if (schema := self._schemas.get(table)) is not None}
        for table in tables:
            if isinstance(table, DerivedTable) and table not in schemas:
                schemas[table] = self._schemas.put(table, await table.load_schema(self._readers))
        if new_tables := [item for item in tables if isinstance(item, Table) and item not in schemas]:
            new_schemas = await self._readers.run_task(SchemaTask(new_tables))
            for table, schema in zip(new_tables, new_schemas, strict=True):
                schemas[table] = self._schemas.put(table, schema)
        return [schemas[table] for table in tables]

    def _create_selection(self, tables: dict[str, AnyTable], references: References) -> TableSelection:
        is_listing = references.reads_catalog

        def find_tables(definition: ChainDefinition) -> dict[str, AnyTable]:
            known_tables = self.get_tables(definition)
            for name, table in tables.items():
                if name not in known_tables and not is_listing:
                    qualified_name = qualify_table_name(table.chain, name)
                    raise InvalidFilterError(f"The config no longer has the table {qualified_name}.")
            return {name: known_tables[name] for name in tables if name in known_tables}

        source_lists = [table.source_names for table in tables.values()]
        if is_listing:
            return Selection(find_tables)
        if None not in source_lists:
            return Selection(find_tables, {name for names in source_lists for name in names or ()})
        # Constants are what names a source in a chain's `events`. A JSON path has several names.
        names = references.texts.union(*(re.findall(r"\w+", text) for text in references.texts))
        addresses = [name for name in names if re.fullmatch("0x[0-9a-fA-F]{40}", name)]
        return Selection(find_tables, addresses=addresses, possible_names=names)


def list_union_names(references: References, chains: Collection[Chain]) -> set[str]:
    """Return the names of the tables that the query does not qualify with one of `chains`."""
    qualifiers = _DEFAULT_QUALIFIERS - {chain.name.lower() for chain in chains}
    return {name for qualifier, name in references.tables if qualifier in qualifiers}
