"""The parts of a query that run on the nodes that read the segments."""

import pickle
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Protocol

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.sql.engine.batches import BatchDataset, filter_batches, read_batches
from chainfill.query.sql.engine.database import Database

RESULT_BATCH_ROWS = 16_384
MAX_MEMORY_MIB = 128
BATCHES_PER_MEMORY_CHECK = 8


class Fragment(Protocol):
    compresses_result: bool

    def apply_frames(self, database: Database, frames: Iterable[Buffer]) -> Iterable[pa.RecordBatch]: ...


class _TableFragment(ABC):
    """Its frames have the rows of one table."""

    input_schema: pa.Schema

    @abstractmethod
    def apply(self, database: Database, batches: Iterable[pa.RecordBatch]) -> Iterable[pa.RecordBatch]: ...

    def apply_frames(self, database: Database, frames: Iterable[Buffer]) -> Iterable[pa.RecordBatch]:
        return self.apply(database, read_batches(frames, self.input_schema))


@dataclass
class FilterFragment(_TableFragment):
    """Keeps the `columns` of the rows that satisfy a predicate that DuckDB has pushed into a scan."""

    input_schema: pa.Schema
    columns: list[str]
    predicate: pc.Expression
    compresses_result: bool = False

    def apply(self, database: Database, batches: Iterable[pa.RecordBatch]) -> Iterable[pa.RecordBatch]:
        return filter_batches(batches, self.columns, self.predicate)


@dataclass
class QueryFragment(_TableFragment):
    """Runs `query` with the rows as the table `input_name`. Its other tables are empty.

    When DuckDB's memory is high, the table ends, and the query runs again with the remaining rows.
    """

    input_schema: pa.Schema
    output_schema: pa.Schema
    query: str
    input_name: str
    table_schemas: dict[str, pa.Schema]
    compresses_result: bool

    def apply(self, database: Database, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        def read_rows(
            name: str, columns: list[str], predicate: pc.Expression | None
        ) -> Iterable[pa.RecordBatch]:
            # A second scan of the stream would miss rows, so `pop` makes it an error.
            return filter_batches(unread.pop(), columns, predicate) if name == self.input_name else ()

        def take_batches() -> Iterator[pa.RecordBatch]:
            for count, batch in enumerate(remaining, 1):
                yield batch
                if count % BATCHES_PER_MEMORY_CHECK == 0 and database.measure_memory() > max_bytes:
                    unread.append(take_batches())
                    return

        connection, remaining, unread = database.connection, iter(batches), [take_batches()]
        max_bytes = min(MAX_MEMORY_MIB, database.limits.memory_mib // 4) << 20
        try:
            for name, schema in self.table_schemas.items():
                connection.register(name, BatchDataset(schema, partial(read_rows, name)))
            while unread:
                stream = unread[-1]
                rows: pa.Table = connection.sql(self.query).to_arrow_table(RESULT_BATCH_ROWS)
                if stream in unread:
                    return  # The plan has no scan of the table.
                if rows.schema != self.output_schema:
                    raise InvalidRequestError(f"A fragment returned {rows.schema}, not {self.output_schema}.")
                yield from rows.to_batches()
        finally:
            for name in self.table_schemas:
                connection.unregister(name)


def run_fragment(database: Database, pickled_fragment: Buffer, frames: Iterable[Buffer]) -> list[Buffer]:
    """The pickle comes from an engine, which is as confined as this process."""
    fragment: Fragment = pickle.loads(pickled_fragment)
    batches = filter(len, fragment.apply_frames(database, frames))
    if (first_batch := next(batches, None)) is None:
        return []
    sink = pa.BufferOutputStream()
    codec = pa.Codec("zstd", 1) if fragment.compresses_result else None
    options = pa.ipc.IpcWriteOptions(compression=codec, use_threads=False)
    with pa.ipc.new_stream(sink, first_batch.schema, options=options) as writer:
        for batch in chain([first_batch], batches):
            writer.write_batch(batch)
    return [view_buffer(sink.getvalue())]
