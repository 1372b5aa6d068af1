"""The tables of one query in its database."""

from collections import defaultdict

import duckdb

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.batches import BatchDataset
from chainfill.query.sql.engine.database import CATALOG, UNION_SCHEMA, Database
from chainfill.query.sql.engine.datasets import TableDataset
from chainfill.query.sql.engine.syntax import (
    Node,
    create_subquery,
    find_common_table,
    find_nodes,
    walk_scopes,
)
from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import References

TABLE_LIST_QUERY = f"""
    SELECT table_schema AS chain, table_name AS name FROM information_schema.tables
    WHERE table_catalog = '{CATALOG}' AND table_schema <> '{UNION_SCHEMA}' AND table_name <> 'children'
    ORDER BY ALL"""
"""Without `children`: clients take each listed table but `events` for one that a sink copies."""
_CATALOG_NAMES = frozenset({CATALOG, "temp", "system"})


class Catalog:
    def __init__(self, database: Database, api: ApiClient, references: References) -> None:
        tables = api.describe_tables(references)
        self._database = database
        self._connection = database.connection
        self._api = api
        self._placeholder_names: list[str] = []
        self._references = references
        self._chain_names = {table.chain.lower() for table in tables}
        self.datasets = [
            TableDataset(table, f"_chainfill_table_{index}_", api) for index, table in enumerate(tables)
        ]
        self.text_fields = {dataset.internal_name: dataset.table.text_fields for dataset in self.datasets}

    @property
    def reads_rows(self) -> bool:
        return bool(self.datasets) and self._references.reads_rows

    def find_datasets(self, table: Node) -> list[TableDataset]:
        return [
            dataset
            for dataset in self.datasets
            if table["table_name"].lower() == dataset.table.name.lower()
            and table["schema_name"].lower() in ("", dataset.table.chain.lower())
        ]

    def qualify_ambiguous_tables(self, tree: Node) -> bool:
        """Add the catalog where a chain has the name of one. Return whether `tree` has changed."""
        tables = [
            table
            for table in find_nodes(tree, "BASE_TABLE")
            if table["schema_name"].lower() in _CATALOG_NAMES & self._chain_names
            and not table["catalog_name"]
        ]
        for table in tables:
            table["catalog_name"] = CATALOG
            table["qualified_name"]["path"].insert(0, CATALOG)
        return bool(tables)

    def create_placeholders(self) -> None:
        """Create the views that the query names over empty tables, since an Arrow scan has no JSON plan."""
        self._database.cleanups.callback(self._drop_placeholders)
        for dataset in self.datasets:
            self._read_no_rows(dataset).create(dataset.internal_name)
            self._placeholder_names.append(dataset.internal_name)
        self._create_views()

    def inline_tables(self, tree: Node) -> bool:
        """Replace each table by the query of its view. Return False if the query needs the views."""
        if self._may_exclude_tables or self._references.reads_catalog or find_nodes(tree, "SHOW_REF"):
            return False
        nodes = walk_scopes(tree, {})
        tables = [
            node
            for node, scope in nodes
            if node.get("type") == "BASE_TABLE" and not find_common_table(node, scope)
        ]
        for table in tables:
            if (
                not (datasets := self.find_datasets(table))
                or table["catalog_name"]
                or table["sample"]
                or table["at_clause"]
            ):
                return False
            union = self._database.parser.parse_select(
                format_union({item.internal_name: item for item in datasets})
            )
            subquery = create_subquery(
                union, table["alias"] or table["table_name"], table["column_name_alias"]
            )
            table.clear()
            table.update(subquery)
        return True

    def create_tables(self, query: str) -> None:
        """Follows `register_datasets` in place of both steps with placeholders, if no plan is needed."""
        self._create_views()
        if self._may_exclude_tables:
            self.replace_placeholders(query)

    @property
    def _may_exclude_tables(self) -> bool:
        return self._references.may_exclude_chains and len(self._chain_names) > 1

    def _create_views(self) -> None:
        references, statements, drops = self._references, [], []
        views: dict[tuple[str, str], list[TableDataset]] = defaultdict(list)
        for dataset in self.datasets:
            chain, name = dataset.table.chain, dataset.table.name.lower()
            qualifiers = {qualifier for qualifier, other_name in references.tables if other_name == name}
            if references.reads_catalog or chain.lower() in qualifiers:
                statements.append(f"CREATE SCHEMA IF NOT EXISTS {CATALOG}.{quote_identifier(chain)}")
                views[chain, name].append(dataset)
            if references.reads_catalog or qualifiers - {chain.lower()}:
                views[UNION_SCHEMA, name].append(dataset)
        for (schema, _), members in views.items():
            name = f"{CATALOG}.{quote_identifier(schema)}.{quote_identifier(members[0].table.name)}"
            union = format_union({member.internal_name: member for member in members})
            statements.append(f"CREATE VIEW {name} AS {union}")
            drops.append(f"DROP VIEW IF EXISTS {name}")
        if statements:
            self._database.cleanups.callback(self._connection.execute, "; ".join(drops))
            self._connection.execute("; ".join(dict.fromkeys(statements)))

    def replace_placeholders(self, query: str) -> None:
        self._drop_placeholders()
        if self._may_exclude_tables:
            self._mark_excluded_tables(query)
        self.register_datasets()

    def register_datasets(self) -> None:
        for dataset in self.datasets:
            self._connection.register(dataset.internal_name, dataset)

    def _drop_placeholders(self) -> None:
        while self._placeholder_names:
            self._connection.execute(f"DROP TABLE {self._placeholder_names.pop()}")

    def _mark_excluded_tables(self, query: str) -> None:
        """Find the scans that the optimizer removes. A plan does not name an Arrow scan, so a filter does."""
        for dataset in self.datasets:
            name = dataset.internal_name
            self._connection.register(name, self._read_no_rows(dataset).filter(f"error('{name}')"))
        plan = self._connection.execute(
            f"EXPLAIN (FORMAT json) FROM query({quote_string(query)})"
        ).fetchall()[0][1]
        for dataset in self.datasets:
            dataset.is_excluded = dataset.internal_name not in plan
        self._api.pin_chains([dataset.table.chain for dataset in self.datasets if not dataset.is_excluded])

    def _read_no_rows(self, dataset: TableDataset) -> duckdb.DuckDBPyRelation:
        return self._connection.from_arrow(BatchDataset(dataset.schema, lambda *_: ()))


def format_union(datasets: dict[str, TableDataset]) -> str:
    """Return a query for all rows of the relations that are named by the keys.

    `chain` is a constant, so the optimizer removes the scans that a predicate on it excludes.
    """
    selects = []
    for name, dataset in datasets.items():
        chain = f"{quote_string(dataset.table.chain)} AS chain"
        if "chain" not in map(str.lower, dataset.schema.names):
            selects.append(f"SELECT *, {chain} FROM {name}")
        elif dataset.table.has_chain_name:
            selects.append(f"SELECT * REPLACE ({chain}) FROM {name}")
        else:
            selects.append(f"FROM {name}")
    return " UNION ALL BY NAME ".join(selects)
