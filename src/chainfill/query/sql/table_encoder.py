"""Turns logs into the Arrow IPC messages of a table's columns."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from functools import cached_property

import pyarrow as pa

from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import list_column_names
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.tasks import Encoder, ScanTask
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql.tables import Decoder, Table

MIN_BATCH_ROWS = 4096
MAX_JOINED_BATCHES = 8
MAX_JOINED_DATA_BYTES = 1 << 20


@dataclass
class TableEncoder(Encoder[pa.RecordBatch]):
    """Writes an Arrow IPC message per batch."""

    table: Table
    columns: list[str]

    @property
    def needs_transactions(self) -> bool:
        return any(name in self.columns for name in list_column_names(self.table.transaction_fields))

    @cached_property
    def _decoder(self) -> Decoder:
        return self.table.create_decoder(self.columns)

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        return self._decoder.build_batch(logs, finalized_block)

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        return [view_buffer(batch.serialize()) for batch in batches if len(batch)]


async def encode_scans(scanner: Scanner, scans: Sequence[ScanTask]) -> AsyncGenerator[Buffer]:
    """Yield the rows of `scans`, which differ only in their ranges, with small batches joined."""
    pending: list[LogBatch] = []
    for scan in scans:
        async with aclosing(scan.read_batches(scanner)) as batches:
            async for logs in batches:
                pending.append(logs)
                # A batch of few rows holds the buffers of a full one.
                if (
                    sum(map(len, pending)) >= MIN_BATCH_ROWS
                    or len(pending) == MAX_JOINED_BATCHES
                    or sum(batch.data_size for batch in pending) >= MAX_JOINED_DATA_BYTES
                ):
                    for buffer in scan.encoder.encode_logs(
                        LogBatch.concatenate(pending), scan.finalized_block
                    ):
                        yield buffer
                    pending = []
    if pending:
        for buffer in scan.encoder.encode_logs(LogBatch.concatenate(pending), scan.finalized_block):
            yield buffer
