"""The parts of a query that run on the nodes that read the segments."""

import pickle
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Protocol

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import acero

from chainfill.query.bulk.frames import Buffer, view_buffer
from chainfill.query.sql.engine.database import Database


class Fragment(Protocol):
    input_schema: pa.Schema

    def apply(self, database: Database, batches: Iterable[pa.RecordBatch]) -> Iterable[pa.RecordBatch]: ...


@dataclass
class FilterFragment:
    """Keeps the `columns` of the rows that satisfy a predicate that DuckDB has pushed into a scan."""

    input_schema: pa.Schema
    columns: list[str]
    predicate: pc.Expression

    def apply(self, database: Database, batches: Iterable[pa.RecordBatch]) -> Iterable[pa.RecordBatch]:
        # `Table.filter` would use a thread pool, whose hand-overs cost more than a small partition.
        rows = acero.TableSourceNodeOptions(pa.Table.from_batches(batches, self.input_schema))
        source = acero.Declaration("table_source", rows)
        plan = acero.Declaration("filter", acero.FilterNodeOptions(self.predicate), [source])
        return list(plan.to_table(use_threads=False).select(self.columns).to_batches())


def read_batches(frames: Iterable[Buffer], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for frame in frames:
        for message in pa.ipc.MessageReader.open_stream(pa.py_buffer(frame)):
            yield pa.ipc.read_record_batch(message, schema)


def run_fragment(database: Database, pickled_fragment: Buffer, frames: Iterable[Buffer]) -> list[Buffer]:
    """The pickle comes from an engine, which is as confined as this process."""
    fragment: Fragment = pickle.loads(pickled_fragment)
    batches = fragment.apply(database, read_batches(frames, fragment.input_schema))
    return [view_buffer(batch.serialize()) for batch in batches if len(batch)]
