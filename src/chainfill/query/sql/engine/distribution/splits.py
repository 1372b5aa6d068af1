"""Divides one SELECT over a `Source` into a fragment and a SELECT over the fragment's results.

A fragment has all columns of the source, and is the original SELECT with more outputs. So both parts
resolve aliases, ordinals and GROUP BY ALL as the original does, and DuckDB prunes what neither needs.

| SELECT | The fragment's rows |
|---|---|
| Aggregates or DISTINCT | Any one row of each group, with the partial aggregates |
| LIMIT | The first rows |
| Another with WHERE | Those that satisfy it |
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace

from chainfill.query.sql.engine.distribution.aggregates import (
    SplitAggregate,
    get_partial_name,
    ignores_duplicates,
    split_aggregate,
)
from chainfill.query.sql.engine.distribution.row_functions import is_row_expression, is_row_node
from chainfill.query.sql.engine.distribution.sources import has_grouping
from chainfill.query.sql.engine.predicates import BLOCK_ORDERED_TYPES
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    copy_tree,
    create_column,
    find_nodes,
    list_arguments,
    list_free_columns,
    replace_node,
    walk_nodes,
)
from chainfill.query.sql.messages import ScanOrder

MAX_PUSHED_LIMIT = 1_000_000


@dataclass
class Split:
    fragment: Node
    outputs: dict[str, str]
    """The fragment's column for each one that `remainder` reads."""
    remainder: Node
    order: ScanOrder
    limit: int | None = None
    sort_column: str | None = None
    """The column of the source that is the first sort key, with its nulls last."""
    is_descending: bool = False
    merge: Node | None = None
    """Like `fragment`, but its source has the results of several runs of `fragment`."""

    def remove_unused_aggregates(self, alias: str) -> Node:
        """Return `fragment` with a mere count in place of each aggregate of the original SELECT.

        `alias` is that of the source.
        """
        fragment, column_names = copy_tree(self.fragment), set(map(str.lower, self.outputs))
        removed_names: set[str] = set()
        for item in fragment["select_list"] if self.merge else ():
            if item["alias"] not in self.outputs.values() and (
                not is_row_expression(item, column_names)
                or removed_names & _list_column_names(item, alias, column_names)
            ):
                removed_names |= {item["alias"].lower()} - column_names
                replace_node(item, fragment["having"]["left"])
        return fragment


class Splitter:
    def __init__(self, parser: Parser, select: Node, alias: str, column_names: Sequence[str]) -> None:
        """`alias` and `column_names` are those of the source."""
        self._parser = parser
        self._select = select
        self._alias = alias
        self._columns = {name.lower(): name for name in column_names}
        self._modifiers = {modifier["type"]: modifier for modifier in select["modifiers"]}

    def list_splits(self) -> Iterator[Split]:
        """Yield the candidates, best first. One may still fail to bind."""
        if self._select["sample"] or not is_row_expression(self._select["where_clause"], self._columns):
            return
        for create_split in (self._split_extreme, self.split_groups, self._split_limit, self._split_filter):
            if split := create_split():
                yield split

    def _split_extreme(self) -> Split | None:
        """If the only aggregate is the first or the last block, one row determines it."""
        select = self._select
        clauses = [select["select_list"], select["modifiers"], select["qualify"]]
        calls = [node for node in walk_nodes(clauses) if not is_row_node(node, self._columns)]
        if (
            len(calls) != 1
            or calls[0]["class"] != "FUNCTION"
            or (name := calls[0].get("function_name")) not in ("min", "max")
            or has_grouping(select)
        ):
            return None
        arguments = list_arguments(calls[0])
        column = self._find_column(arguments[0]) if len(arguments) == 1 else None
        if column not in BLOCK_ORDERED_TYPES or calls[0]["filter"] or calls[0]["schema"]:
            return None
        first_row = self._parser.parse_select(
            f"SELECT 1 ORDER BY {column} {'DESC' * (name == 'max')} LIMIT 1"
        )
        first_row["where_clause"] = select["where_clause"]
        split = Splitter(self._parser, first_row, self._alias, list(self._columns.values()))._split_limit()
        return split and replace(split, remainder=select | {"where_clause": None})

    def split_groups(self) -> Split | None:
        select, parser = self._select, self._parser
        clauses = {name: select[name] for name in ("select_list", "having", "qualify", "modifiers")}
        keys = select["group_expressions"]
        if self._reads_whole_rows([clauses, keys]) or not is_row_expression(keys, self._columns):
            return None
        if (aggregates := self._replace_aggregates(clauses := copy_tree(clauses))) is None:
            return None
        split_aggregates, distinct_keys = aggregates
        partials = [partial for aggregate in split_aggregates for partial in aggregate.partials]
        if select["aggregate_handling"] == "FORCE_AGGREGATES":
            # DuckDB adds the columns in HAVING to GROUP BY ALL, and does not group mere constants.
            aliases = {item["alias"].lower() for item in select["select_list"]}
            key_names = self._list_names(clauses["having"]) - (aliases - self._columns.keys())
            key_names -= set(map(get_partial_name, range(len(partials))))
            if key_names or not (partials or self._columns.keys() & self._list_names(select["select_list"])):
                return None
        fragment: Node = select | {"modifiers": [], "qualify": None}
        if not (partials or distinct_keys or has_grouping(select)):
            is_distinct = self._modifiers.get("DISTINCT_MODIFIER", {}).get("distinct_on_targets") == []
            if not is_distinct or find_nodes(clauses, "WINDOW"):
                return None
            fragment["aggregate_handling"] = "FORCE_AGGREGATES"
        for item, original in zip(clauses["select_list"], select["select_list"], strict=True):
            if not item["alias"] and item != original:
                item["alias"] = parser.format_expression(original)
        names = [*self._columns.values(), *map(get_partial_name, range(len(partials)))]
        key_columns = self._list_key_columns(fragment)
        row = [
            column if name in key_columns else parser.parse_expression("first($1)", column)
            for name, column in zip(self._columns.values(), self._list_source_columns(), strict=True)
        ]
        is_grouped_by_all = fragment["aggregate_handling"] == "FORCE_AGGREGATES"
        if not is_grouped_by_all:
            keys = [*keys, *distinct_keys]
            fragment |= {"group_expressions": keys, "group_sets": [list(range(len(keys)))] if keys else []}
        fragment["having"] = parser.parse_expression("count(*) > 0")
        merge: Node = fragment | {"select_list": clauses["select_list"], "where_clause": None}
        combiners = [combiner for aggregate in split_aggregates for combiner in aggregate.combiners]
        for node, values in ((fragment, partials), (merge, combiners)):
            outputs = _add_outputs(node, names, [*row, *values])
            node["select_list"] += distinct_keys if is_grouped_by_all else []
        return Split(fragment, outputs, select | clauses | {"where_clause": None}, "any", merge=merge)

    def _replace_aggregates(self, tree: Node) -> tuple[list[SplitAggregate], list[Node]] | None:
        """Return the aggregates and the further group keys, or None if a call cannot be split."""
        aggregates: list[SplitAggregate] = []
        distinct_keys: list[Node] = []
        pending: list[object] = [tree]
        while pending:
            if isinstance(node := pending.pop(), list):
                pending += node
            elif not isinstance(node, dict):
                continue
            elif is_row_node(node, self._columns) or node["class"] == "WINDOW":
                pending += node.values()
            elif node["class"] != "FUNCTION" or not is_row_expression(list(node.values()), self._columns):
                return None
            elif ignores_duplicates(node):
                # A bare constant in GROUP BY would be an ordinal.
                for operand in filter(None, [*list_arguments(node), node["filter"]]):
                    distinct_keys.append(self._parser.parse_expression("coalesce($1)", operand))
            elif aggregate := split_aggregate(
                self._parser, node, sum(len(item.partials) for item in aggregates)
            ):
                aggregates.append(aggregate)
                replace_node(node, aggregate.merge)
            else:
                return None
        return aggregates, distinct_keys

    def _split_limit(self) -> Split | None:
        select, modifiers = self._select, self._modifiers
        if [*modifiers] not in (["LIMIT_MODIFIER"], ["ORDER_MODIFIER", "LIMIT_MODIFIER"]):
            return None
        bounds = [bound for name in ("limit", "offset") if (bound := modifiers["LIMIT_MODIFIER"][name])]
        counts = [count for count in map(_get_integer, bounds) if count is not None]
        if (
            len(modifiers) < len(select["modifiers"])
            or modifiers["LIMIT_MODIFIER"]["limit"] is None
            or modifiers["LIMIT_MODIFIER"]["limit_type"] != "ROW_COUNT"
            or len(counts) < len(bounds)
            or not 0 < (limit := sum(counts)) <= MAX_PUSHED_LIMIT
            or has_grouping(select)
            or not is_row_expression(
                [select["select_list"], select["modifiers"], select["qualify"]], self._columns
            )
        ):
            return None
        pushed_limit = {"limit": self._parser.parse_expression(str(limit)), "offset": None}
        fragment = select | {"modifiers": [*select["modifiers"][:-1], select["modifiers"][-1] | pushed_limit]}
        outputs = _add_outputs(fragment, list(self._columns.values()), self._list_source_columns())
        split = Split(fragment, outputs, select | {"where_clause": None}, "ascending", limit)
        if "ORDER_MODIFIER" in modifiers:
            order = modifiers["ORDER_MODIFIER"]["orders"][0]
            split.order, split.is_descending = "any", order["type"] == "DESCENDING"
            if "FIRST" not in order["null_order"]:
                split.sort_column = self._find_sort_column(order["expression"])
        return split

    def _split_filter(self) -> Split | None:
        select = self._select
        if select["where_clause"] is None:
            return None
        fragment: Node = self._parser.parse_select("FROM source") | {
            "where_clause": select["where_clause"],
            "select_list": [],
        }
        outputs = _add_outputs(fragment, list(self._columns.values()), self._list_source_columns())
        return Split(fragment, outputs, select | {"where_clause": None}, "ascending")

    def _list_key_columns(self, select: Node) -> list[str | None]:
        items = select["select_list"]
        if select["aggregate_handling"] != "FORCE_AGGREGATES":
            ordinals = [(_get_integer(key), key) for key in select["group_expressions"]]
            items = [items[ordinal - 1] if ordinal else key for ordinal, key in ordinals]
        return list(map(self._find_column, items))

    def _list_names(self, tree: object) -> set[str]:
        return _list_column_names(tree, self._alias, self._columns)

    def _list_source_columns(self) -> list[Node]:
        return [create_column(self._alias, name) for name in self._columns.values()]

    def _reads_whole_rows(self, tree: object) -> bool:
        """Such an expression would see the partial aggregates as further columns."""
        names = self._list_names(tree)
        orders = [
            order["expression"]
            for modifier in find_nodes(tree, "ORDER_MODIFIER")
            for order in modifier["orders"]
        ]
        order_by_all_ids = {id(item) for item in orders if item.get("columns") and item["expr"] is None}
        has_star = any(id(star) not in order_by_all_ids for star in find_nodes(tree, "STAR"))
        return has_star or self._alias.lower() in names - self._columns.keys()

    def _find_sort_column(self, key: Node) -> str | None:
        items = self._select["select_list"]
        stars = find_nodes(items, "STAR")
        if any(
            star not in items
            or star["relation_name"].lower() not in ("", self._alias.lower())
            or star["replace_list"]
            or star["rename_list"]
            or star["columns"]
            for star in stars
        ):
            return None
        if (ordinal := _get_integer(key)) is not None and not stars:
            key = items[ordinal - 1]
        elif len(names := key.get("column_names", ())) == 1:
            matches = [item for item in items if _get_output_name(item).lower() == names[0].lower()]
            if len(matches) + bool(stars and matches) > 1:
                return None
            key = matches[0] if matches else key
        return self._find_column(key)

    def _find_column(self, expression: Node) -> str | None:
        *qualifiers, name = [part.lower() for part in expression.get("column_names", [""])]
        return self._columns.get(name) if qualifiers in ([], [self._alias.lower()]) else None


def _add_outputs(select: Node, names: Sequence[str], expressions: Sequence[Node]) -> dict[str, str]:
    """Their aliases hide no name that the other clauses use."""
    aliases = {name: f"_chainfill_output_{index}" for index, name in enumerate(names)}
    outputs = [
        expression | {"alias": alias} for expression, alias in zip(expressions, aliases.values(), strict=True)
    ]
    select["select_list"] = [*select["select_list"], *outputs]
    return aliases


def _list_column_names(tree: object, alias: str, source_names: Collection[str]) -> set[str]:
    """Return the columns and aliases that `tree` reads, without the source's `alias` and without fields."""
    names = set()
    for column in list_free_columns(tree):
        first, second, *_ = *map(str.lower, column["column_names"]), ""
        names.add(second if first == alias.lower() and second in source_names else first)
    return names


def _get_output_name(item: Node) -> str:
    return str(item["alias"] or item.get("column_names", [""])[-1])


def _get_integer(expression: Node) -> int | None:
    literal = expression.get("literal", {})
    return int(literal["text"]) if literal.get("kind") == "INTEGER" else None
