"""Computes the new state of the groups that a block range touches."""

from collections.abc import Callable, Iterable
from functools import partial

import msgspec
import pyarrow as pa

from chainfill.query.bulk.frames import Buffer
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, read_batches
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.messages import Call, Output, ReadScan
from chainfill.query.views.engine.planner import RESULTS_TABLE, plan_view
from chainfill.query.views.messages import LayerRequest, LayerResult, PlanRequest, ViewPlan

BATCH_ROWS = 16_384


def decode_request(content: Buffer) -> PlanRequest | LayerRequest:
    request: PlanRequest | LayerRequest = msgspec.msgpack.decode(content, type=PlanRequest | LayerRequest)
    return request


def answer_request(
    database: Database, request: PlanRequest | LayerRequest, call: Callable[[Call], Buffer]
) -> ViewPlan | LayerResult:
    if isinstance(request, PlanRequest):
        return plan_view(database, request)
    with database.open_session():
        _build_layer(database, request, call)
    return LayerResult()


def _aggregate_rows(database: Database, plan: ViewPlan, rows: dict[str, bytes]) -> list[pa.RecordBatch]:
    for item in plan.direct_inputs:
        schema, batches = pa.ipc.read_schema(pa.py_buffer(item.schema)), []
        if item.scan is not None:
            batches = list(read_batches([rows[item.name]], pa.schema(map(schema.field, item.scan.columns))))
        database.connection.register(item.name, BatchDataset(schema, partial(filter_batches, batches)))
    return list(database.connection.sql(plan.direct_query).to_arrow_table().to_batches())


def _build_layer(database: Database, request: LayerRequest, call: Callable[[Call], Buffer]) -> None:
    plan, connection = request.plan, database.connection
    schema = pa.ipc.read_schema(pa.py_buffer(plan.state_schema))
    results: Iterable[pa.RecordBatch] = read_batches(iter(partial(call, ReadScan(0)), b""), schema)
    if request.direct_rows is not None:
        results = _aggregate_rows(database, plan, request.direct_rows)
    connection.register(RESULTS_TABLE, BatchDataset(schema, partial(filter_batches, results)))
    with connection.cursor() as merger:
        for batch in connection.sql(plan.layer_query).to_arrow_reader(BATCH_ROWS):
            if previous := call(Output(batch.serialize().to_pybytes())):
                states = [batch.select(schema.names), *read_batches([previous], schema)]
                merger.register(RESULTS_TABLE, pa.Table.from_batches(states, schema))
                merged = pa.concat_batches(merger.sql(plan.layer_query).to_arrow_table().to_batches())
                call(Output(merged.serialize().to_pybytes()))
