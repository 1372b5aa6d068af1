"""Keeps a table over several chains from mixing the transaction fields of two configs.

Each chain switches to a new config by itself, once it has fetched the new fields. Until all have, a field is
*unsettled*. A scan that reads one is refused, and every other query is answered.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace

from chainfill.api.sql_catalog import AnyTable
from chainfill.metastore.config_changes import find_changed_fields
from chainfill.model.config.derived import TRANSACTION_FIELDS, TransactionField
from chainfill.model.config.model import ChainDefinition
from chainfill.model.transactions.columns import COLUMN_FIELDS
from chainfill.query.derived_tables.view_table import ViewTable
from chainfill.query.errors import UnavailableError
from chainfill.query.sql.tables import Table


class UnionFields:
    def __init__(
        self,
        definitions: Mapping[str, ChainDefinition],
        configured_definitions: Mapping[str, ChainDefinition],
        union_tables: Sequence[AnyTable],
    ) -> None:
        """`definitions` answer the query. They and `configured_definitions` are by chain name."""
        self._definitions = definitions
        self._configured_definitions = configured_definitions
        self._unions: dict[str, dict[str, AnyTable]] = {}
        """By the table's name in lower case, and then by chain name."""
        for table in union_tables:
            self._unions.setdefault(table.name.lower(), {})[table.chain] = table

    def extend_table(self, table: AnyTable) -> AnyTable:
        """Add the unsettled columns of the other chains. The union would fill them with nulls unnoticed."""
        if not isinstance(table, Table) or not (unsettled_fields := self._find_unsettled_fields(table)):
            return table
        members = [item for item in self._unions[table.name.lower()].values() if isinstance(item, Table)]
        union_fields = {name for item in members for name in item.transaction_fields}
        fields = {*table.transaction_fields, *(union_fields & unsettled_fields)}
        if any(
            COLUMN_FIELDS.get(name) in fields - {*table.transaction_fields} for name in table.column_names
        ):
            raise _create_error(table, unsettled_fields)  # An argument has the name of an added column.
        return replace(table, transaction_fields=tuple(sorted(fields, key=TRANSACTION_FIELDS.index)))

    async def check_scan(self, table: AnyTable, column_names: Collection[str]) -> None:
        """Raise `UnavailableError` if the scan reads an unsettled field."""
        if not (unsettled_fields := self._find_unsettled_fields(table)):
            return
        if isinstance(table, ViewTable):
            column_names = (await table.load_plan(table.chain, table.view)).input_columns
        read_fields = {COLUMN_FIELDS[name] for name in column_names if name in COLUMN_FIELDS}
        if fields := unsettled_fields & read_fields:
            raise _create_error(table, fields)

    def _find_unsettled_fields(self, table: AnyTable) -> set[TransactionField]:
        members = self._unions.get(table.name.lower(), {})
        if len(members) < 2 or not isinstance(table, Table | ViewTable):
            return set()
        others = [self._definitions[chain] for chain in members if chain != table.chain]
        # The definition of a chain that has switched shows nothing about the sources of only this one.
        if any(item.version == self._configured_definitions[item.name].version for item in others):
            others.append(self._configured_definitions[table.chain])
        return {
            name
            for other in others
            for source_name, names in find_changed_fields(self._definitions[table.chain], other).items()
            if table.source_names is None or source_name in table.source_names
            for name in names
        }


def _create_error(table: AnyTable, fields: Collection[TransactionField]) -> UnavailableError:
    return UnavailableError(
        f"transaction_{min(fields)} of {table.name} differs between the chains until they all have the new "
        "config. Name the chain of each table, or retry then."
    )
