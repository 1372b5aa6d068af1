"""The table `children`: the contracts that the factories have created."""

from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from chainfill.metastore.manifest import ObjectBlob
from chainfill.model.abi.columns import build_hex_array
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.query.children import ChildFilter, ChildPage, build_child_filter
from chainfill.query.derived_tables.interface import DerivedTable, TableContext
from chainfill.query.filters import InvalidFilterError
from chainfill.query.positions import ScanRange
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql.messages import Conditions, Scan, TableSchema
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.sql.tables import ChainTable, create_chain_table

PAGE_ROWS = 4096
_EVENT_COLUMNS = {
    "parent": "address",
    "parent_source": "source",
    "creation_block": "block_number",
    **{name: name for name in ("block_timestamp", "transaction_index", "log_index", "block_hash")},
    **{name: name for name in ("transaction_hash", "event", "args", "finalized")},
}
"""The creation event's column in `events`, by its name here."""
COLUMN_NAMES = ("address", "source", *_EVENT_COLUMNS)


@dataclass(frozen=True)
class ChildrenTable(DerivedTable):
    events: ChainTable

    @property
    def source_names(self) -> None:
        return None

    async def load_schema(self, readers: ReaderClient) -> TableSchema:
        return await readers.run_task(_SchemaTask(self))

    async def stream_rows(self, context: TableContext, scan: Scan) -> PartitionStream:
        snapshot, conditions = context.snapshot, scan.conditions
        child_filter = _build_filter(snapshot.definition, conditions)
        scan_range = ScanRange(
            max(conditions.lower_bounds.get("creation_block", 0), 0),
            min(conditions.upper_bounds.get("creation_block", context.last_block), context.last_block),
        )
        finalized_block = -1 if snapshot.finalized_block is None else snapshot.finalized_block
        while scan_range.first_block <= scan_range.last_block:
            page = await context.child_lister.read_page(
                snapshot, child_filter, scan_range, PAGE_ROWS, context.child_index
            )
            if len(page.logs):
                yield [await context.readers.run_task(_PageTask(self, scan.columns, page, finalized_block))]
            if page.resume is None:
                return
            scan_range = scan_range._replace(after=page.resume)

    def build_batch(self, column_names: list[str], page: ChildPage, finalized_block: int) -> pa.RecordBatch:
        names = [_EVENT_COLUMNS[name] for name in column_names if name in _EVENT_COLUMNS]
        events = self.events.create_decoder(names).build_batch(page.logs, finalized_block)
        starts = 20 * np.arange(len(page.address))
        source_names = pa.array([name for name, _ in self.events.sources], pa.string())
        columns = {
            "address": build_hex_array(page.address, starts, np.full(len(starts), 20)),
            "source": source_names.take(page.source_index),
        }
        arrays = [columns[name] if name in columns else events[_EVENT_COLUMNS[name]] for name in column_names]
        return pa.RecordBatch.from_arrays(arrays, column_names)


def create_children_table(definition: ChainDefinition) -> ChildrenTable:
    return ChildrenTable(definition.name, "children", create_chain_table(definition))


def _build_filter(definition: ChainDefinition, conditions: Conditions) -> ChildFilter:
    # An invalid value matches no row, which the engine finds out as well.
    with suppress(InvalidFilterError):
        return build_child_filter(
            definition,
            sources=conditions.values.get("source", ()),
            parents=conditions.values.get("parent", ()),
            addresses=conditions.values.get("address", ()),
        )
    return build_child_filter(definition)


class _SchemaTask(NamedTuple):
    """These tasks need the decoder's kernels, which an API process does not load."""

    table: ChildrenTable

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> TableSchema:
        table = self.table
        page = ChildPage(LogBatch.empty(), np.empty((0, 20), np.uint8), np.empty(0, np.uint8), None)
        content = table.build_batch(list(COLUMN_NAMES), page, -1).schema.serialize().to_pybytes()
        text_fields = tuple(table.events.list_text_fields())
        return TableSchema(table.chain, table.name, content, text_fields, is_event_table=False)


class _PageTask(NamedTuple):
    table: ChildrenTable
    column_names: list[str]
    page: ChildPage
    finalized_block: int

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> Buffer:
        batch = self.table.build_batch(self.column_names, self.page, self.finalized_block)
        return view_buffer(batch.serialize())
