"""A view as a SQL table."""

import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.model.config.model import ChainDefinition
from chainfill.query.derived_tables.interface import DerivedTable, TableContext
from chainfill.query.errors import UnavailableError
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.sql.messages import Scan, TableSchema
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.views.definitions import View, list_views
from chainfill.query.views.keys import END_KEY, build_key_filter
from chainfill.query.views.layer_output import read_schema
from chainfill.query.views.layers import DamagedLayerError
from chainfill.query.views.maintained_view import Stack
from chainfill.query.views.messages import ROW_COLUMN, ViewPlan
from chainfill.query.views.stack_reads import scan_rows
from chainfill.runtime.fairness.accounts import run_in_thread

PARTITION_BYTES = 4 << 20

PlanLoader = Callable[[str, View], Awaitable[ViewPlan]]
"""Takes the name of the chain."""


@dataclass(frozen=True)
class ViewTable(DerivedTable):
    view: View
    load_plan: PlanLoader = field(compare=False)

    @property
    def source_names(self) -> tuple[str, ...] | None:
        return self.view.source_names

    async def load_schema(self, readers: ReaderClient) -> TableSchema:
        plan = await self.load_plan(self.chain, self.view)
        stored = read_schema(plan.layer_schema)
        schema = pa.schema(stored.field(column.stored_name).with_name(column.name) for column in plan.columns)
        text_fields = tuple(item for column in plan.columns for item in column.text_fields)
        content = schema.serialize().to_pybytes()
        return TableSchema(
            self.chain, self.name, content, text_fields, is_event_table=False, has_chain_name=False
        )

    async def stream_rows(self, context: TableContext, scan: Scan) -> PartitionStream:
        maintained = await context.views.open_view(self.view)
        maintained.read_time = time.monotonic()
        texts = {column.name for column in maintained.plan.key_columns if column.type == "VARCHAR"}
        values = {name: items for name, items in scan.conditions.values.items() if name in texts}
        stack = await maintained.load_stack(context.snapshot, context.last_block, values)
        partitions = _encode_partitions(maintained.plan, stack, scan.columns, values)
        try:
            while buffers := await run_in_thread(next, partitions, None):
                yield buffers
        except DamagedLayerError as error:
            maintained.clear_cache()
            raise UnavailableError(f"A file of view {self.name} was damaged. Retry.") from error


def list_view_tables(definition: ChainDefinition, load_plan: PlanLoader) -> list[ViewTable]:
    return [
        ViewTable(definition.name, name, view, load_plan) for name, view in list_views(definition).items()
    ]


def _encode_partitions(
    plan: ViewPlan, stack: Stack, column_names: list[str], values: dict[str, list[str]]
) -> Iterator[list[Buffer]]:
    stored_names = {column.name: column.stored_name for column in plan.columns}
    names = [stored_names[name] for name in column_names]
    buffers: list[Buffer] = []
    for prefix in build_key_filter(plan.key_columns, values).prefixes:
        for batch in scan_rows(stack, prefix, prefix + END_KEY, [*dict.fromkeys(names), ROW_COLUMN]):
            is_included = pc.not_equal(batch[ROW_COLUMN], "")
            rows = batch.select(names)
            rows = rows if is_included.false_count == 0 else rows.filter(is_included)
            buffers.append(view_buffer(rows.serialize()))
            if sum(map(len, buffers)) >= PARTITION_BYTES:
                yield buffers
                buffers = []
    if buffers:
        yield buffers
