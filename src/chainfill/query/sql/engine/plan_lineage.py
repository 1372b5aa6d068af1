"""Finds where the value of each column reference in a bound plan comes from. No I/O.

A reference is an index into the columns of its operator's input, so this follows DuckDB's column layout.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from chainfill.query.sql.engine.syntax import Node, walk_nodes

Column = tuple[Node, ...]
"""The expressions and table columns whose values it can have."""

_REFERENCE_TYPES = ("BOUND_REF", "BOUND_COLUMN_REF")
_SET_OPERATIONS = ("LOGICAL_UNION", "LOGICAL_EXCEPT", "LOGICAL_INTERSECT", "LOGICAL_RECURSIVE_CTE")
_CTE_DEFINITIONS = ("LOGICAL_MATERIALIZED_CTE", "LOGICAL_RECURSIVE_CTE")


class PlanLineage:
    def __init__(self, plan: Node) -> None:
        self.operand_lists: list[Column] = []
        """The values that an operator compares without an expression, as a join does."""
        self.matched_columns: list[Column] = []
        """Those of `operand_lists` that INTERSECT or EXCEPT compares."""
        self._origins: dict[int, Column] = {}
        self._common_tables: dict[int, list[Column]] = {}
        self._previous_columns: list[Column] = []
        self.results = _join_columns(chain.from_iterable(map(self._list_columns, plan["plans"])))

    def get_origins(self, expression: Node) -> Column:
        """Return nothing unless it is a reference. A table's column is a node of type TABLE_COLUMN."""
        return self._origins.get(id(expression), ())

    def _list_columns(self, operator: Node) -> list[Column]:
        inputs: list[list[Column]] = []
        for child in operator["children"]:
            inputs.append(self._list_columns(child))
            self._previous_columns += inputs[-1]
            if operator["type"] in _CTE_DEFINITIONS and len(inputs) == 1:
                self._common_tables[operator["table_index"]] = inputs[0]
        columns = list(chain.from_iterable(inputs))
        self._link_references([value for name, value in operator.items() if name != "children"], columns)
        for condition in operator.get("conditions", ()):
            if condition.get("right"):
                self._link_references(condition["right"], inputs[1])
                self.operand_lists.append((condition["left"], condition["right"]))
        expressions = [(expression,) for expression in operator.get("expressions", ())]
        match operator["type"]:
            case "LOGICAL_GET":
                return _list_scanned_columns(operator, columns)
            case "LOGICAL_PROJECTION":
                return list(expressions)
            case "LOGICAL_AGGREGATE_AND_GROUP_BY":
                return [*((group,) for group in operator["groups"]), *expressions]
            case "LOGICAL_WINDOW" | "LOGICAL_UNNEST":
                return [*columns, *expressions]
            case "LOGICAL_EXPRESSION_GET":
                return list(zip(*operator["expressions"], strict=True))
            case "LOGICAL_CTE_REF":
                return self._common_tables.get(operator["cte_index"], [])
            case "LOGICAL_MATERIALIZED_CTE":
                return inputs[1]
            case "LOGICAL_DUMMY_SCAN":
                return [()]
            case "LOGICAL_CHUNK_GET":
                return [()] * len(operator["chunk_types"])
            case "LOGICAL_DELIM_GET":  # Some columns of an enclosing join's first input.
                return [_join_columns(self._previous_columns)] * len(operator["chunk_types"])
            case kind if kind in _SET_OPERATIONS:
                merged = list(map(_join_columns, zip(*inputs, strict=False)))
                if not (kind == "LOGICAL_UNION" and operator["setop_all"]):
                    self.operand_lists += merged
                if kind in ("LOGICAL_EXCEPT", "LOGICAL_INTERSECT"):
                    self.matched_columns += merged
                return merged
        if "join_type" in operator:
            return _list_joined_columns(operator, *inputs)
        return _select_columns(columns, operator.get("projection_map") or operator.get("projections"))

    def _link_references(self, tree: object, columns: Sequence[Column]) -> None:
        """A node comes before those within it, so the body of a lambda is linked again with its own input."""
        calls = []
        for node in walk_nodes(tree):
            if node.get("type") in _REFERENCE_TYPES:
                self._origins[id(node)] = _get_column(columns, node.get("index"))
            elif any(child.get("type") == "LAMBDA" for child in _list_children(node)):
                calls.append(node)
        for call in calls:
            arguments = tuple(child for child in call["children"] if child["type"] != "LAMBDA")
            bodies = [call.get("function_data"), *(child.get("lambda_expr") for child in call["children"])]
            self._link_references(bodies, [arguments])


def _list_children(node: Node) -> list[Node]:
    return list(node.get("children", ())) if "expression_class" in node else []


def _join_columns(columns: Iterable[Column]) -> Column:
    return tuple({id(node): node for column in columns for node in column}.values())


def _get_column(columns: Sequence[Column], index: int | None) -> Column:
    """If `index` is not resolved, the value can be that of any column."""
    return columns[index] if index is not None and index < len(columns) else _join_columns(columns)


def _select_columns(columns: list[Column], indexes: Sequence[int] | None) -> list[Column]:
    return [_get_column(columns, index) for index in indexes] if indexes else columns


def _list_joined_columns(join: Node, left: list[Column], right: list[Column]) -> list[Column]:
    left = _select_columns(left, join["left_projection_map"])
    right = _select_columns(right, join["right_projection_map"])
    match join["join_type"]:
        case "SEMI" | "ANTI":
            return left
        case "RIGHT_SEMI" | "RIGHT_ANTI":
            return right
        case "MARK":
            return [*left, ()]
    return left + right


def _list_scanned_columns(scan: Node, inputs: list[Column]) -> list[Column]:
    """Each column of a table function can have the value of any of its arguments, or be parsed from it."""
    indexes = [item["index"] for item in scan["column_indexes"]] or [len(scan["names"])]
    if table := (scan.get("function_data") or {}).get("table"):
        names = dict(enumerate(scan["names"]))
        return [
            ({"type": "TABLE_COLUMN", "table": table, "name": names.get(index, "")},) for index in indexes
        ]
    arguments = (
        *_create_constants(scan.get("parameters", ())),
        *chain(*inputs[: len(scan["input_table_types"])]),
    )
    if scan["qname"]["path"][-1].startswith("json_"):
        call = {"type": "TABLE_FUNCTION", "qname": scan["qname"], "children": list(arguments)}
        arguments = (call | {"return_type": {"id": "VARCHAR", "type_info": None}},)
    return [*[arguments] * len(indexes), *(_get_column(inputs, index) for index in scan["projected_input"])]


def _create_constants(values: Iterable[Node]) -> Iterator[Node]:
    for value in values:
        yield {"type": "VALUE_CONSTANT", "value": value, "query_location": -1, "query_location_length": 0}
