"""Stores what an engine computes for one layer. The methods block, and raise `OSError`."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.views.keys import END_KEY
from chainfill.query.views.layers import Layer, LayerWriter
from chainfill.query.views.messages import (
    BLOCK_COLUMN,
    KEY_COLUMN,
    ReadRuns,
    ReadStates,
    ViewPlan,
    WriteGroups,
    WriteRun,
)
from chainfill.query.views.stack_reads import find_rows


def read_schema(content: bytes) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(content))


def _read_batch(content: bytes, schema: pa.Schema) -> pa.RecordBatch:
    batch = pa.ipc.read_record_batch(pa.py_buffer(content), schema)
    batch.validate(full=True)
    return batch


class LayerOutput:
    def __init__(self, plan: ViewPlan, stack: Sequence[Layer], writer: LayerWriter) -> None:
        self._schema = read_schema(plan.layer_schema)
        self._state_names = read_schema(plan.state_schema).names
        self._run_schema = pa.schema(map(self._schema.field, [KEY_COLUMN, *self._state_names]))
        self._stack = stack
        self._writer = writer
        self._run_writer: LayerWriter | None = None
        self._runs: list[Layer] = []
        self._key_ranges: Iterator[list[Buffer]] | None = None

    def answer_call(self, call: ReadStates | WriteGroups | WriteRun | ReadRuns) -> Sequence[Buffer]:
        match call:
            case ReadStates():
                if rows := find_rows(self._stack, call.keys):
                    return [view_buffer(pa.concat_batches(rows).select(self._state_names).serialize())]
                return []
            case WriteGroups():
                batch = _read_batch(call.content, self._schema)
                blocks = pa.array(np.full(len(batch), self._writer.footer.cursor.covered_block))
                self._writer.append_rows(batch.append_column(BLOCK_COLUMN, blocks))
                return []
            case WriteRun():
                if call.index > len(self._runs):
                    self._finish_run()
                footer = replace(self._writer.footer, plan_digest="", row_count=0, pages=[])
                self._run_writer = self._run_writer or LayerWriter(self._writer.path.parent, footer)
                self._run_writer.append_rows(_read_batch(call.content, self._run_schema))
                return []
            case ReadRuns():
                self._finish_run()
                self._key_ranges = self._key_ranges or self._read_key_ranges(call.max_bytes)
                return next(self._key_ranges, [])

    def close(self) -> None:
        if self._run_writer is not None:
            self._run_writer.discard_file()

    def _finish_run(self) -> None:
        if self._run_writer is not None:
            self._run_writer.finish_file()
            self._runs.append(Layer(self._run_writer.path, self._run_schema))
            self._run_writer.path.unlink()
            self._run_writer = None

    def _read_key_ranges(self, max_bytes: int) -> Iterator[list[Buffer]]:
        """Yield the states of all runs for ascending ranges of keys, each of about `max_bytes`."""
        start_key, byte_count = b"", 0
        for key, size in sorted(
            (page.first_key, page.size) for run in self._runs for page in run.footer.pages
        ):
            if byte_count >= max_bytes and (buffers := self._read_states(start_key, key)):
                yield buffers
                start_key, byte_count = key, 0
            byte_count += size
        yield self._read_states(start_key, END_KEY)

    def _read_states(self, start_key: bytes, stop_key: bytes) -> list[Buffer]:
        batches = (
            page.batch[bisect_left(page.keys, start_key) : bisect_left(page.keys, stop_key)]
            for run in self._runs
            for page in map(run.read_page, run.find_pages(start_key, stop_key))
        )
        return [view_buffer(batch.select(self._state_names).serialize()) for batch in batches if len(batch)]
