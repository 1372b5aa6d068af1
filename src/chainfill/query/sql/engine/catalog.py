"""The event tables of one query in its database."""

from collections import defaultdict
from collections.abc import Sequence

import pyarrow as pa

from chainfill.query.sql.engine.database import CATALOG, UNION_SCHEMA, Database
from chainfill.query.sql.engine.datasets import TableDataset
from chainfill.query.sql.engine.syntax import Node, find_nodes
from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import References

TABLE_LIST_QUERY = f"""
    SELECT table_schema AS chain, table_name AS name FROM information_schema.tables
    WHERE table_catalog = '{CATALOG}' AND table_schema <> '{UNION_SCHEMA}' ORDER BY ALL"""
_CATALOG_NAMES = frozenset({CATALOG, "temp", "system"})


def qualify_ambiguous_tables(tree: Node, datasets: Sequence[TableDataset]) -> bool:
    """Add the catalog where a chain has the name of one. Return whether `tree` has changed."""
    names = _CATALOG_NAMES & {dataset.table.chain.lower() for dataset in datasets}
    tables = [
        table
        for table in find_nodes(tree, "BASE_TABLE")
        if table["schema_name"].lower() in names and not table["catalog_name"]
    ]
    for table in tables:
        table["catalog_name"] = CATALOG
        table["qualified_name"]["path"].insert(0, CATALOG)
    return bool(tables)


def create_placeholders(database: Database, datasets: Sequence[TableDataset], references: References) -> None:
    """Create the views that the query names over empty tables, since an Arrow scan has no JSON plan."""
    connection, statements = database.connection, []
    views: dict[tuple[str, str], list[TableDataset]] = defaultdict(list)
    for dataset in datasets:
        connection.from_arrow(pa.Table.from_batches([], dataset.schema)).create(dataset.internal_name)
        chain, name = dataset.table.chain, dataset.table.name.lower()
        qualifiers = {qualifier for qualifier, other_name in references.tables if other_name == name}
        if references.reads_catalog or chain.lower() in qualifiers:
            statements.append(f"CREATE SCHEMA IF NOT EXISTS {CATALOG}.{quote_identifier(chain)}")
            views[chain, name].append(dataset)
        if references.reads_catalog or qualifiers - {chain.lower()}:
            views[UNION_SCHEMA, name].append(dataset)
    for (schema, _), members in views.items():
        name = f"{CATALOG}.{quote_identifier(schema)}.{quote_identifier(members[0].table.name)}"
        statements.append(
            f"CREATE VIEW {name} AS {format_union({item.internal_name: item for item in members})}"
        )
    if statements:
        connection.execute("; ".join(dict.fromkeys(statements)))


def replace_placeholders(database: Database, datasets: Sequence[TableDataset]) -> None:
    for dataset in datasets:
        database.connection.execute(f"DROP TABLE {dataset.internal_name}")
        database.connection.register(dataset.internal_name, dataset)


def format_union(datasets: dict[str, TableDataset]) -> str:
    """Return a query for all rows of the relations that are named by the keys.

    `chain` is a constant, so the optimizer removes the scans that a predicate on it excludes.
    """
    return " UNION ALL BY NAME ".join(
        f"SELECT * REPLACE ({quote_string(dataset.table.chain)} AS chain) FROM {name}"
        for name, dataset in datasets.items()
    )
