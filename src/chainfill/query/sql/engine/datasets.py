"""Tables as datasets that DuckDB can read. Their rows come from the API process."""

import pickle
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.fragments import FilterFragment, read_batches
from chainfill.query.sql.engine.predicates import find_conditions
from chainfill.query.sql.messages import Scan, TableSchema


@dataclass
class BatchScanner:
    """What DuckDB needs of a `pyarrow.dataset.Scanner`."""

    schema: pa.Schema
    batches: Iterator[pa.RecordBatch]

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, self.batches)


class TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB calls `scanner` once per scan, with the columns and the predicate that the query needs."""

    def __init__(self, table: TableSchema, internal_name: str, api: ApiClient) -> None:
        self.table = table
        self.internal_name = internal_name
        self._api = api
        self._schema = pa.ipc.read_schema(pa.py_buffer(table.arrow_schema))

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(
        self, columns: Sequence[str] | None = None, filter: pc.Expression | None = None
    ) -> BatchScanner:
        """The rows are in block order."""
        columns = list(columns or self.schema.names)
        request = Scan(self.table.chain, self.table.name, columns, find_conditions(str(filter)))
        if filter is not None:
            needed_names = {*columns, *re.findall(r"[\w$]+", str(filter))}
            request.columns = [name for name in self.schema.names if name in needed_names]
            request.fragment = pickle.dumps(FilterFragment(self._select(request.columns), columns, filter))
        schema = self._select(columns)
        return BatchScanner(schema, read_batches(self._api.read_scan(request), schema))

    def _select(self, columns: Sequence[str]) -> pa.Schema:
        return pa.schema(map(self.schema.field, columns))
