"""Chooses the narrow columns of a fragment's inputs, and joins their scans into shared ones."""

import pickle
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field

import duckdb
import msgspec
import pyarrow as pa

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.datasets import TableDataset
from chainfill.query.sql.engine.distribution import narrow_checks
from chainfill.query.sql.engine.fragments import QueryFragment
from chainfill.query.sql.engine.shared_fragments import SharedFragment
from chainfill.query.sql.engine.syntax import Node, Parser
from chainfill.query.sql.identifiers import quote_identifier
from chainfill.query.sql.messages import MAX_SHARED_INPUTS, Encoding, NarrowInput, Scan
from chainfill.query.sql.narrow_frames import NARROW_TYPES, get_tag

MAX_SUMMED_BITS = 103
MAX_BITS = 125
"""Larger values keep their BIGNUM. These make an overflow, which repeats a task, unlikely."""
_SQL_TYPES: dict[Encoding, str] = {"id": narrow_checks.ID_TYPE, "int128": "HUGEINT"}

Columns = frozenset[tuple[str, Encoding]]


@dataclass
class _Narrowing:
    query: str
    output_schema: pa.Schema
    columns: Columns = field(default_factory=frozenset)
    max_bits: int = MAX_BITS


class Narrower:
    def __init__(self, connection: duckdb.DuckDBPyConnection, inputs: Mapping[str, TableDataset]) -> None:
        """`connection` has a table for each of `inputs`."""
        self._connection = connection
        self._inputs = inputs
        self._types = {name: list(map(str, connection.sql(f"FROM {name}").types)) for name in inputs}

    def share_scans(
        self, scans: Mapping[str, Scan], fragments: Mapping[str, QueryFragment], query: str
    ) -> list[Scan]:
        """`query` equals that of all `fragments`, but leaves each BIGNUM to DuckDB."""
        groups: dict[object, list[str]] = defaultdict(list)
        for name, scan in scans.items():
            if self._inputs[name].table.encodings:
                bounds = (
                    sorted(item.items())
                    for item in (scan.conditions.lower_bounds, scan.conditions.upper_bounds)
                )
                groups[scan.chain, *map(tuple, bounds)].append(name)
        result = [scan for name, scan in scans.items() if not self._inputs[name].table.encodings]
        if groups:
            candidates = frozenset(
                item
                for name, scan in scans.items()
                for item in self._inputs[name].table.encodings
                if item[0] in scan.columns
            )
            narrowing = self._choose_narrowing(next(iter(fragments.values())), query, candidates)
            for names in groups.values():
                for start in range(0, len(names), MAX_SHARED_INPUTS):
                    shared = {name: scans[name] for name in names[start : start + MAX_SHARED_INPUTS]}
                    result.append(self._join_scans(shared, fragments, narrowing))
        return result

    def _choose_narrowing(self, fragment: QueryFragment, query: str, candidates: Columns) -> _Narrowing:
        plain = _Narrowing(fragment.query, fragment.output_schema)
        if not candidates or (plan := self._bind_plan(query, frozenset())) is None:
            return plain
        integers = frozenset(item for item in candidates if item[1] == "int128")
        narrow_plan = self._bind_plan(query, integers) if integers else None
        if not (narrow_plan and narrow_checks.are_integers_equivalent(plan, narrow_plan)):
            integers = frozenset()
        ids = self._choose_ids(query, plan, frozenset(item for item in candidates if item[1] == "id"))
        query, columns = query if integers else fragment.query, integers | ids
        with suppress(duckdb.Error):
            types = map(str, self._connection.sql(self._add_inputs(query, columns)).types)
            items, fields = [], []
            for item, type_name in zip(fragment.output_schema, types, strict=True):
                name = quote_identifier(item.name)
                is_bignum = getattr(item.type, "type_name", "") == "bignum"
                items.append(f"{name}::BIGNUM AS {name}" if is_bignum else name)
                is_id = ids and type_name == narrow_checks.ID_TYPE
                fields.append(item.with_type(NARROW_TYPES["id"]) if is_id else item)
            max_bits = MAX_SUMMED_BITS if narrow_checks.has_wide_sum(plan) else MAX_BITS
            return _Narrowing(
                f"SELECT {', '.join(items)} FROM ({query})", pa.schema(fields), columns, max_bits
            )
        return plain

    def _choose_ids(self, query: str, plan: Node, candidates: Columns) -> Columns:
        def is_equivalent(columns: Columns) -> bool:
            narrow_plan = self._bind_plan(query, columns)
            return narrow_plan is not None and narrow_checks.are_ids_equivalent(plan, narrow_plan)

        if not candidates or is_equivalent(candidates):
            return candidates
        chosen: Columns = frozenset()
        for item in sorted(candidates) if len(candidates) > 1 else ():
            chosen |= {item} if is_equivalent(chosen | {item}) else set()
        return chosen

    def _bind_plan(self, query: str, columns: Columns) -> Node | None:
        with suppress(InvalidRequestError, duckdb.Error):
            return Parser(self._connection).bind_query(self._add_inputs(query, columns))
        return None

    def _add_inputs(self, query: str, columns: Columns) -> str:
        """Define each input by a row of nulls, since an Arrow scan has no JSON plan."""
        definitions = []
        for name, dataset in self._inputs.items():
            types = {key: _SQL_TYPES[item] for key, item in self._select_encodings(name, columns).items()}
            items = [
                f"NULL::{types.get(column, type_name)} AS {quote_identifier(column)}"
                for column, type_name in zip(dataset.schema.names, self._types[name], strict=True)
            ]
            definitions.append(f"{name} AS (SELECT {', '.join(items)})")
        return f"WITH {', '.join(definitions)} FROM ({query})"

    def _select_encodings(self, input_name: str, columns: Columns) -> dict[str, Encoding]:
        return dict(columns.intersection(self._inputs[input_name].table.encodings))

    def _join_scans(
        self, scans: Mapping[str, Scan], fragments: Mapping[str, QueryFragment], narrowing: _Narrowing
    ) -> Scan:
        schemas = {}
        for name, dataset in self._inputs.items():
            types = {
                column: NARROW_TYPES[item]
                for column, item in self._select_encodings(name, narrowing.columns).items()
            }
            schemas[name] = pa.schema(
                item.with_type(types.get(item.name, item.type)) for item in dataset.schema
            )
        parts, requests = {}, []
        for index, (name, scan) in enumerate(scans.items()):
            input_schema = pa.schema(map(schemas[name].field, scan.columns))
            parts[get_tag(index, is_narrow=False)] = plain = fragments[name]
            parts[get_tag(index, is_narrow=True)] = QueryFragment(
                input_schema, narrowing.output_schema, narrowing.query, name, schemas, compresses_result=False
            )
            encodings = self._select_encodings(name, narrowing.columns)
            encodings = {column: encodings[column] for column in scan.columns if column in encodings}
            requests.append(
                NarrowInput(scan.table, scan.columns, scan.conditions.values, encodings, narrowing.max_bits)
            )
        has_shared_values = all(request.values == scan.conditions.values for request in requests)
        return Scan(
            scan.chain,
            scan.table,
            list(dict.fromkeys(column for request in requests for column in request.columns)),
            scan.conditions if has_shared_values else msgspec.structs.replace(scan.conditions, values={}),
            pickle.dumps(SharedFragment(parts, plain.output_schema)),
            "any",
            inputs=requests,
        )
