"""Recognizes a FROM clause that only filters, projects and concatenates event tables.

Such a clause gives the same rows whether it is applied to all events or to each part of them in turn.
"""

from dataclasses import dataclass, field

from chainfill.query.sql.engine.catalog import Catalog, format_union
from chainfill.query.sql.engine.datasets import TableDataset
from chainfill.query.sql.engine.distribution.row_functions import is_row_expression
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    Scope,
    create_subquery,
    extend_scope,
    find_common_table,
)


@dataclass
class Source:
    """A FROM clause that needs nothing else of its query."""

    alias: str
    query: str = ""
    inputs: dict[str, TableDataset] = field(default_factory=dict)
    """By the name in `query`. Each occurs there once."""

    @property
    def input_columns(self) -> set[str]:
        return {name.lower() for dataset in self.inputs.values() for name in dataset.schema.names}


class _UnsupportedSourceError(Exception):
    pass


def find_source(parser: Parser, catalog: Catalog, table: Node, scope: Scope) -> Source | None:
    def inline_table(table: Node, scope: Scope) -> Node:
        if table["type"] not in ("BASE_TABLE", "SUBQUERY") or table["sample"] or table.get("at_clause"):
            raise _UnsupportedSourceError
        if table["type"] == "SUBQUERY":
            node = inline_query(table["subquery"]["node"], scope)
        elif common_table := find_common_table(table, scope):
            definition = common_table.definition
            if "query_node" not in definition:
                raise _UnsupportedSourceError
            node = inline_query(definition["query_node"], common_table.scope)
            if definition["aliases"]:
                node = select_all(create_subquery(node, table["table_name"], definition["aliases"]))
        elif (datasets := catalog.find_datasets(table)) and all(
            dataset.table.is_event_table for dataset in datasets
        ):
            inputs = {
                f"_chainfill_input_{index}": item for index, item in enumerate(datasets, len(source.inputs))
            }
            source.inputs |= inputs
            node = parser.parse_select(format_union(inputs))
        else:
            raise _UnsupportedSourceError
        return create_subquery(node, _get_alias(table), table["column_name_alias"])

    def inline_query(node: Node, scope: Scope) -> Node:
        scope = extend_scope(scope, node)
        node = node | {"cte_map": {"map": []}}
        if not is_row_query(node):
            raise _UnsupportedSourceError
        if node["type"] == "SELECT_NODE":
            return node | {"from_table": inline_table(node["from_table"], scope)}
        return node | {"children": [inline_query(child, scope) for child in node["children"]]}

    def select_all(table: Node) -> Node:
        return parser.parse_select("FROM source") | {"from_table": table}

    source = Source(_get_alias(table))
    try:
        node = select_all(inline_table(table, scope))
    except _UnsupportedSourceError:
        return None
    if not is_row_expression(node, source.input_columns):
        return None
    source.query = parser.format_select(node)
    return source


def is_row_query(node: Node) -> bool:
    """Tell whether it has no clause that combines or orders rows. Its expressions are not checked."""
    if node["modifiers"]:
        return False
    if node["type"] == "SET_OPERATION_NODE":
        return bool(node["setop_all"]) and node["setop_type"] in ("UNION", "UNION_BY_NAME")
    return node["type"] == "SELECT_NODE" and not (has_grouping(node) or node["sample"] or node["qualify"])


def has_grouping(select: Node) -> bool:
    return bool(
        select["group_sets"] or select["having"] or select["aggregate_handling"] != "STANDARD_HANDLING"
    )


def _get_alias(table: Node) -> str:
    return str(table["alias"] or table.get("table_name", "unnamed_subquery"))
