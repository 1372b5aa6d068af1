"""A table as a dataset that DuckDB can read. Its rows come from the API process."""

import pickle
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, list_needed_columns, read_batches
from chainfill.query.sql.engine.fragments import FilterFragment
from chainfill.query.sql.engine.predicates import find_conditions
from chainfill.query.sql.messages import Scan, TableSchema


class TableDataset(BatchDataset):
    def __init__(self, table: TableSchema, internal_name: str, api: ApiClient) -> None:
        super().__init__(pa.ipc.read_schema(pa.py_buffer(table.arrow_schema)), self._read_table)
        self.table = table
        self.internal_name = internal_name
        self.is_excluded = False
        """No row of it can affect the query's result."""
        self._api = api

    def plan_scan(self, columns: list[str], predicate: pc.Expression | None) -> Scan:
        names = columns if predicate is None else list_needed_columns(self.schema, columns, predicate)
        return Scan(self.table.chain, self.table.name, names, find_conditions(self.schema, predicate))

    def _read_table(self, columns: list[str], predicate: pc.Expression | None) -> Iterable[pa.RecordBatch]:
        scan = self.plan_scan(columns, predicate)
        input_schema = pa.schema(map(self.schema.field, scan.columns))
        if self._api.prefers_direct_scans or not self.table.is_event_table:
            read_frames = self._api.read_direct_scan if self.table.is_event_table else self._api.read_scan
            return filter_batches(read_batches(read_frames(scan), input_schema), columns, predicate)
        if predicate is not None:
            scan.fragment = pickle.dumps(FilterFragment(input_schema, columns, predicate))
        return read_batches(self._api.read_scan(scan), pa.schema(map(self.schema.field, columns)))
