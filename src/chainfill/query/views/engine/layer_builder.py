"""Computes the new state of the groups that a block range touches.

DuckDB cannot spill the state of every aggregate. So an input that is too large for one query becomes several
sorted runs, which the client stores and returns by key range.
"""

from collections.abc import Callable, Iterator
from functools import partial

import msgspec
import pyarrow as pa

from chainfill.query.readers.frames import Buffer
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, read_batches
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.identifiers import quote_identifier
from chainfill.query.views.engine.planner import RESULTS_TABLE, plan_view
from chainfill.query.views.messages import (
    KEY_COLUMN,
    EngineCall,
    LayerRequest,
    LayerResult,
    PlanRequest,
    ReadResults,
    ReadRuns,
    ViewPlan,
    WriteGroups,
    WriteRun,
)

BATCH_ROWS = 16_384
MEMORY_FACTOR = 32
"""A query gets this fraction of the memory limit as input. Its hash tables and JSON take far more."""

CallFunction = Callable[[EngineCall], Buffer]


def decode_request(content: Buffer) -> PlanRequest | LayerRequest:
    request: PlanRequest | LayerRequest = msgspec.msgpack.decode(content, type=PlanRequest | LayerRequest)
    return request


def answer_request(
    database: Database, request: PlanRequest | LayerRequest, call: CallFunction
) -> ViewPlan | LayerResult:
    if isinstance(request, PlanRequest):
        return plan_view(database, request)
    with database.open_session():
        _LayerBuilder(database, request.plan, call).build_layer(request.direct_rows)
    return LayerResult()


class _LayerBuilder:
    def __init__(self, database: Database, plan: ViewPlan, call: CallFunction) -> None:
        self._connection = database.connection
        self._plan = plan
        self._call = call
        self._schema = pa.ipc.read_schema(pa.py_buffer(plan.state_schema))
        self._max_input_bytes = (database.limits.memory_mib << 20) // MEMORY_FACTOR

    def build_layer(self, direct_rows: dict[str, bytes] | None) -> None:
        if direct_rows is not None:
            self._write_groups(self._aggregate_rows(direct_rows))
            return
        states: list[pa.RecordBatch] = []
        byte_count = run_count = 0
        for batch in read_batches(iter(partial(self._call, ReadResults()), b""), self._schema):
            if byte_count >= self._max_input_bytes:
                self._write_run(run_count, states)
                states, byte_count, run_count = [], 0, run_count + 1
            states.append(batch)
            byte_count += batch.nbytes
        if not run_count:
            self._write_groups(states)
            return
        self._write_run(run_count, states)
        states.clear()
        for content in iter(partial(self._call, ReadRuns(self._max_input_bytes)), b""):
            self._write_groups(list(read_batches([content], self._schema)))

    def _aggregate_rows(self, rows: dict[str, bytes]) -> list[pa.RecordBatch]:
        for item in self._plan.direct_inputs:
            schema, batches = pa.ipc.read_schema(pa.py_buffer(item.schema)), []
            if item.scan is not None:
                scan_schema = pa.schema(map(schema.field, item.scan.columns))
                batches = list(read_batches([rows[item.name]], scan_schema))
            self._connection.register(item.name, BatchDataset(schema, partial(filter_batches, batches)))
        return list(self._connection.sql(self._plan.direct_query).to_arrow_table().to_batches())

    def _merge_states(self, query: str, states: list[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        with self._connection.cursor() as cursor:
            cursor.register(RESULTS_TABLE, BatchDataset(self._schema, partial(filter_batches, states)))
            yield from cursor.sql(query).to_arrow_reader(BATCH_ROWS)

    def _write_run(self, index: int, states: list[pa.RecordBatch]) -> None:
        columns = ", ".join(map(quote_identifier, [KEY_COLUMN, *self._schema.names]))
        for batch in self._merge_states(
            f"SELECT {columns} FROM ({self._plan.layer_query}) ORDER BY 1", states
        ):
            self._call(WriteRun(index, batch.serialize().to_pybytes()))

    def _write_groups(self, states: list[pa.RecordBatch]) -> None:
        """`states` has all that the block range adds to its groups."""
        query = self._plan.layer_query
        for batch in self._merge_states(query, states):
            if previous := self._call(WriteGroups(batch.serialize().to_pybytes(), is_merged=False)):
                both = [batch.select(self._schema.names), *read_batches([previous], self._schema)]
                merged = pa.concat_batches(list(self._merge_states(query, both)))
                self._call(WriteGroups(merged.serialize().to_pybytes(), is_merged=True))
