"""Computes the new state of the groups that a block range touches.

DuckDB cannot spill the state of every aggregate. So an input that is too large for one query becomes several
sorted runs, which the client stores and returns by key range.
"""

from collections.abc import Callable, Iterator
from functools import partial

import duckdb
import msgspec
import pyarrow as pa

from chainfill.query.readers.frames import Buffer
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, read_batches
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.error_messages import format_error
from chainfill.query.sql.identifiers import quote_identifier
from chainfill.query.views.engine.planner import RESULTS_TABLE, plan_view
from chainfill.query.views.messages import (
    KEY_COLUMN,
    EngineCall,
    LayerRequest,
    LayerResult,
    OutputError,
    PlanRequest,
    ReadResults,
    ReadRuns,
    ReadStates,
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
        try:
            _LayerBuilder(database, request, call).build_layer(request.direct_rows)
        except OutputError as error:
            return LayerResult(str(error))
    return LayerResult()


class _LayerBuilder:
    def __init__(self, database: Database, request: LayerRequest, call: CallFunction) -> None:
        self._connection = database.connection
        self._plan = plan = request.plan
        self._has_previous_state = request.has_previous_state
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

    def _list_states(self, states: list[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """Yield only keys and states. DuckDB skips the other columns, which may fail on a partial state."""
        columns = ", ".join(map(quote_identifier, [KEY_COLUMN, *self._schema.names]))
        return self._merge_states(f"SELECT {columns} FROM ({self._plan.layer_query}) ORDER BY 1", states)

    def _compute_rows(self, states: list[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """`states` has the whole history of its groups."""
        try:
            yield from self._merge_states(self._plan.layer_query, states)
        except duckdb.FatalException:
            raise
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            raise OutputError(format_error(error)) from None

    def _write_run(self, index: int, states: list[pa.RecordBatch]) -> None:
        for batch in self._list_states(states):
            self._call(WriteRun(index, batch.serialize().to_pybytes()))

    def _write_groups(self, states: list[pa.RecordBatch]) -> None:
        """`states` has all that the block range adds to its groups."""
        parts = (
            map(self._add_previous_state, self._list_states(states)) if self._has_previous_state else [states]
        )
        for part in parts:
            for batch in self._compute_rows(part):
                self._call(WriteGroups(batch.serialize().to_pybytes()))

    def _add_previous_state(self, batch: pa.RecordBatch) -> list[pa.RecordBatch]:
        previous = self._call(ReadStates(batch[KEY_COLUMN].to_pylist()))
        return [batch.select(self._schema.names), *read_batches([previous] if previous else [], self._schema)]
