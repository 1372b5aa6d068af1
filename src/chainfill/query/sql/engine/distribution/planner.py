"""Replaces the FROM clause of each SELECT that can be split by the results of its fragment."""

import duckdb
import pyarrow as pa

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.batches import BatchDataset
from chainfill.query.sql.engine.catalog import Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.aggregates import divide_wide_sum, is_costly_call
from chainfill.query.sql.engine.distribution.constants import ConstantEvaluator, list_declared_names
from chainfill.query.sql.engine.distribution.fragment_scans import SOURCE_NAME, FragmentReader, ScanPlanner
from chainfill.query.sql.engine.distribution.row_functions import is_row_expression, load_row_functions
from chainfill.query.sql.engine.distribution.sources import find_source, is_row_query
from chainfill.query.sql.engine.distribution.splits import Split, Splitter
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    Scope,
    copy_tree,
    create_table,
    get_root,
    replace_node,
    walk_nodes,
    walk_scopes,
)


def distribute_query(database: Database, catalog: Catalog, api: ApiClient, tree: Node) -> bool:
    """Edit `tree`, and register what it then reads. Return whether it has changed."""
    load_row_functions(database.connection)
    original = copy_tree(tree)
    names = list_declared_names(tree, (dataset.schema for dataset in catalog.datasets))
    _Planner(database, catalog, api, names).split_selects(get_root(tree))
    return tree != original


class _Planner:
    def __init__(
        self, database: Database, catalog: Catalog, api: ApiClient, declared_names: set[str]
    ) -> None:
        self._declared_names = declared_names
        self._database = database
        self._catalog = catalog
        self._api = api
        self._fragment_count = 0

    def split_selects(self, root: Node) -> None:
        """The outermost comes first, so that its fragment includes the inner ones."""
        for node, scope in walk_scopes(root, {}):
            if node.get("where_clause"):
                ConstantEvaluator(
                    self._database, scope, self._declared_names, self.split_selects
                ).edit_predicate(node["where_clause"])
        for node, scope in walk_scopes(root, {}):
            if node.get("type") == "SELECT_NODE":
                self._split_select(node, scope, is_root=node is root)

    def _split_select(self, select: Node, scope: Scope, is_root: bool) -> None:
        connection, parser = self._database.connection, self._database.parser
        if (source := find_source(parser, self._catalog, select["from_table"], scope)) is None:
            return
        # DuckDB pushes the predicates of a join through such a subquery, down to the indexes.
        if (
            not is_root
            and is_row_query(select)
            and is_row_expression(select["select_list"], source.input_columns)
        ):
            return
        scans = ScanPlanner(self._database.cleanups.enter_context(connection.cursor()), source)
        try:
            column_names = scans.connection.sql(source.query).columns
        except duckdb.Error:
            return  # It is correlated with an enclosing query.
        for split in Splitter(parser, select, source.alias, column_names).list_splits():
            if reader := open_fragment(parser, self._api, scans, split):
                self._fragment_count += 1
                name = f"_chainfill_fragment_{self._fragment_count}"
                connection.register(name, BatchDataset(reader.schema, reader.read_rows))
                select |= split.remainder | {"from_table": create_table(name, source.alias)}
                return


def open_fragment(parser: Parser, api: ApiClient, scans: ScanPlanner, split: Split) -> FragmentReader | None:
    """Return None if the fragment does not bind by itself, or if Arrow would change one of its types."""
    clauses = {"from_table": create_table(SOURCE_NAME, scans.source.alias), "cte_map": {"map": []}}
    try:
        reader = FragmentReader(api, scans, split, parser.format_select(split.fragment | clauses))
        received_types = scans.connection.from_arrow(pa.Table.from_batches([], reader.schema)).types
    except duckdb.Error:
        return None
    if split.merge is not None:
        reader.narrow_query = parser.format_select(
            split.remove_unused_aggregates(scans.source.alias) | clauses
        )
    types = dict(zip(split.outputs.values(), map(str, reader.types), strict=True))
    sums = [item for item in split.fragment["select_list"] if item.get("function_name") == "sum"]
    # The division repeats the argument, which costs more than it saves if that has a product.
    sums = [call for call in sums if not any(map(is_costly_call, walk_nodes(call)))]
    if wide_sums := [call for call in sums if types.get(call["alias"]) == "BIGNUM"]:
        for call in wide_sums:
            replace_node(call, divide_wide_sum(parser, call))
        reader.fragment_query = parser.format_select(split.fragment | clauses)
    if split.merge is not None:
        reader.merge_query = parser.format_select(split.merge | clauses)
    type_pairs = zip(map(str, reader.types), map(str, received_types), strict=True)
    return reader if all(sent in (received, "AGGREGATE_STATE") for sent, received in type_pairs) else None
