"""Reads a fragment's results from all parts of its input tables."""

import pickle
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from functools import partial
from threading import Lock

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, list_needed_columns, read_batches
from chainfill.query.sql.engine.distribution.narrowing import Narrower
from chainfill.query.sql.engine.distribution.sources import Source
from chainfill.query.sql.engine.distribution.splits import Split
from chainfill.query.sql.engine.fragments import QueryFragment
from chainfill.query.sql.engine.predicates import BLOCK_ORDERED_TYPES, find_conditions, format_conditions
from chainfill.query.sql.identifiers import quote_identifier
from chainfill.query.sql.messages import Scan, ScanOrder

SOURCE_NAME = "_chainfill_source"


class ScanPlanner:
    """Runs queries over empty inputs, to learn the columns and the predicate of each scan."""

    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        """`connection` is not the one of the query, which calls this while it runs."""
        self.connection = connection
        self.source = source
        self._lock = Lock()
        self._scans: dict[str, Scan] = {}
        for name, dataset in source.inputs.items():
            connection.register(name, BatchDataset(dataset.schema, partial(self._record_scan, name)))

    def plan_scans(self, query: str) -> dict[str, Scan]:
        """An input that cannot contribute a row has no scan."""
        with self._lock:
            self._scans = {}
            self.connection.execute(query).fetchall()
            return {name: self._scans[name] for name in self.source.inputs if name in self._scans}

    def share_scans(
        self, scans: dict[str, Scan], fragments: dict[str, QueryFragment], query: str
    ) -> list[Scan]:
        with self._lock:
            return Narrower(self.connection, self.source.inputs).share_scans(scans, fragments, query)

    def _record_scan(
        self, name: str, columns: list[str], predicate: pc.Expression | None
    ) -> Iterable[pa.RecordBatch]:
        self._scans[name] = self.source.inputs[name].plan_scan(columns, predicate)
        return ()


class FragmentReader:
    def __init__(self, api: ApiClient, planner: ScanPlanner, split: Split, fragment_query: str) -> None:
        """Raises `duckdb.Error` if the fragment does not bind."""
        self._api = api
        self._planner = planner
        self._split = split
        self.fragment_query = fragment_query
        self.narrow_query = fragment_query
        """Has the same outputs, and is the one to which narrow columns are given."""
        self.merge_query: str | None = None
        query = self._format_query(list(split.outputs), "true")
        result = planner.connection.sql(f"{query} LIMIT 0")
        self.types = result.types
        rows: pa.Table = result.to_arrow_table()
        self.schema: pa.Schema = rows.schema

    def read_rows(self, columns: list[str], predicate: pc.Expression | None) -> Iterable[pa.RecordBatch]:
        """DuckDB pushes a predicate here only if it could filter the source by it, so the fragment does."""
        names = list_needed_columns(self.schema, columns, predicate)
        batches = self._read_inputs(names, format_conditions(find_conditions(self.schema, predicate)))
        return filter_batches(batches, columns, predicate)

    def plan_group_scans(self, columns: Sequence[str], condition: str = "true") -> list[Scan]:
        """Return the scans that yield `columns` of the fragment's results, in any order."""
        query = self._format_query(columns, condition, self.narrow_query)
        scans = self._planner.share_scans(*self._plan_fragments(columns, condition, "any"), query)
        for scan in scans:
            scan.merge_fragment = self._create_merge_fragment(columns)
        return scans

    def plan_whole_scans(self, columns: Sequence[str], condition: str) -> tuple[str, dict[str, Scan]]:
        """Return a query for `columns` of the fragment's results over all inputs, and the scans of those."""
        query = self._format_query(columns, condition, self.narrow_query)
        return query, self._planner.plan_scans(query)

    def _read_inputs(self, columns: Sequence[str], condition: str) -> Iterator[pa.RecordBatch]:
        split, key = self._split, self._split.sort_column
        if key is None or self.schema.field(key).type != BLOCK_ORDERED_TYPES.get(key):
            if split.order == "any":
                scans = self.plan_group_scans(columns, condition)
                yield from read_batches(self._api.read_scans(scans), self._select_schema(columns))
            else:
                for scan in self._plan_scans(columns, condition, split.order).values():
                    yield from self._read_scan(scan, columns, split.limit)
            return
        # Any `limit` rows bound the key of the first ones, and those at one end of the chain do so closely.
        order: ScanOrder = "descending" if split.is_descending else "ascending"
        for name, key_scan in self._plan_scans([key], condition, order).items():
            if keys := [batch[key] for batch in self._read_scan(key_scan, [key], split.limit)]:
                bound = self._format_bound(key, pa.concat_arrays(keys))
                if bounded_scan := self._plan_scans(columns, f"{condition} AND {bound}", order).get(name):
                    yield from self._read_scan(bounded_scan, columns, None)

    def _select_schema(self, columns: Sequence[str]) -> pa.Schema:
        return pa.schema(map(self.schema.field, columns))

    def _format_bound(self, key: str, values: pa.Array) -> str:
        if values.null_count:
            return "true"
        operator, order = (">=", "descending") if self._split.is_descending else ("<=", "ascending")
        value = values.cast(pa.int64()).sort(order)[: self._split.limit][-1].as_py()
        return f"{key} {operator} {value if values.type == pa.int64() else f'make_timestamp({value})'}"

    def _format_query(self, columns: Sequence[str], condition: str, query: str | None = None) -> str:
        source = f"FROM ({self._planner.source.query}) WHERE {condition}"
        return self._select_outputs(query or self.fragment_query, source, columns)

    def _select_outputs(self, query: str, source: str, columns: Sequence[str]) -> str:
        outputs = ", ".join(f"{self._split.outputs[name]} AS {quote_identifier(name)}" for name in columns)
        select = f"SELECT {outputs} FROM ({query})"
        return f"WITH {SOURCE_NAME} AS NOT MATERIALIZED ({source}) {select}"

    def _create_merge_fragment(self, columns: Sequence[str]) -> bytes | None:
        """The columns that the query does not read are not sent, so they are null."""
        if self.merge_query is None:
            return None
        items = [
            f"CASE WHEN {name in columns} THEN {quote_identifier(name)} END AS {quote_identifier(name)}"
            for name in self.schema.names
        ]
        query = self._select_outputs(self.merge_query, f"SELECT {', '.join(items)} FROM results", columns)
        schema = self._select_schema(columns)
        return pickle.dumps(QueryFragment(schema, schema, query, "results", {"results": self.schema}, True))

    def _plan_scans(self, columns: Sequence[str], condition: str, order: ScanOrder) -> dict[str, Scan]:
        return self._plan_fragments(columns, condition, order)[0]

    def _plan_fragments(
        self, columns: Sequence[str], condition: str, order: ScanOrder
    ) -> tuple[dict[str, Scan], dict[str, QueryFragment]]:
        inputs, query = self._planner.source.inputs, self._format_query(columns, condition)
        schemas = {name: dataset.schema for name, dataset in inputs.items()}
        scans = {
            name: scan
            for name, scan in self._planner.plan_scans(query).items()
            if not inputs[name].is_excluded
        }
        fragments = {}
        for name, scan in scans.items():
            input_schema = pa.schema(map(schemas[name].field, scan.columns))
            fragments[name] = QueryFragment(
                input_schema,
                self._select_schema(columns),
                query,
                name,
                schemas,
                compresses_result=order == "any",
            )
            scan.fragment, scan.order = pickle.dumps(fragments[name]), order
        return scans, fragments

    def _read_scan(
        self, scan: Scan, columns: Sequence[str], min_rows: int | None
    ) -> Iterator[pa.RecordBatch]:
        """Stop after `min_rows`, if that is given."""
        row_count = 0
        with closing(self._api.read_scan(scan)) as frames:
            for batch in read_batches(frames, self._select_schema(columns)):
                yield batch
                row_count += len(batch)
                if min_rows is not None and row_count >= min_rows:
                    return
