"""Streams of Arrow record batches, and their use as tables."""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
from pyarrow import acero

from chainfill.query.readers.frames import Buffer

ReadFunction = Callable[[list[str], pc.Expression | None], Iterable[pa.RecordBatch]]
"""Returns the given columns of exactly the rows that satisfy the predicate."""


@dataclass
class _Scanner:
    schema: pa.Schema
    batches: Iterable[pa.RecordBatch]

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, self.batches)


class BatchDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB calls `scanner` once per scan, with the columns and the predicate that the query needs."""

    def __init__(self, schema: pa.Schema, read_rows: ReadFunction) -> None:
        self._schema = schema
        self._read_rows = read_rows

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: Sequence[str] | None = None, filter: pc.Expression | None = None) -> _Scanner:
        columns = list(columns or self._schema.names)
        return _Scanner(pa.schema(map(self._schema.field, columns)), self._read_rows(columns, filter))


def list_needed_columns(
    schema: pa.Schema, columns: Sequence[str], predicate: pc.Expression | None
) -> list[str]:
    names = {*columns, *re.findall(r"[\w$]+", text := str(predicate))}
    return [name for name in schema.names if name in names or (not name.isidentifier() and name in text)]


def filter_batches(
    batches: Iterable[pa.RecordBatch], columns: Sequence[str], predicate: pc.Expression | None
) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        if predicate is None:
            yield batch.select(columns)
            continue
        # `RecordBatch.filter` would use a thread pool, whose hand-overs cost more than a batch.
        source = acero.Declaration(
            "table_source", acero.TableSourceNodeOptions(pa.Table.from_batches([batch]))
        )
        plan = acero.Declaration("filter", acero.FilterNodeOptions(predicate), [source])
        yield from plan.to_table(use_threads=False).select(columns).to_batches()


def read_batches(frames: Iterable[Buffer], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for frame in frames:
        for message in pa.ipc.MessageReader.open_stream(pa.py_buffer(frame)):
            if message.type != "schema":
                yield pa.ipc.read_record_batch(message, schema)
