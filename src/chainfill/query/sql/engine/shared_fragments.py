"""A fragment over several inputs whose rows arrive interleaved, most of them with narrow columns."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import pyarrow as pa

from chainfill.query.readers.frames import Buffer
from chainfill.query.sql.engine.batches import read_batches
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.fragments import QueryFragment
from chainfill.query.sql.narrow_frames import ADDRESS_SCHEMA, ADDRESS_TAG, TAG

MAX_QUEUED_BYTES = 48 << 20
"""Of the other inputs, while DuckDB reads one. More of them end its run."""


@dataclass
class SharedFragment:
    """Its result is that of each part, run on any division of the part's rows."""

    parts: dict[int, QueryFragment]
    """By tag. Where the output of one differs from `output_schema`, it has ids."""
    output_schema: pa.Schema
    compresses_result: bool = True

    def apply_frames(self, database: Database, frames: Iterable[Buffer]) -> Iterator[pa.RecordBatch]:
        queues = _Queues({tag: part.input_schema for tag, part in self.parts.items()}, iter(frames))
        while (tag := queues.choose_tag()) is not None:
            results = list(self.parts[tag].apply(database, batches := queues.take_batches(tag)))
            deque(batches, maxlen=0)  # A plan that needs no row leaves them unread.
            for result in results:
                columns = [
                    column if column.type == field.type else queues.get_addresses().take(column)
                    for column, field in zip(result.columns, self.output_schema, strict=True)
                ]
                yield pa.RecordBatch.from_arrays(columns, schema=self.output_schema)


class _Queues:
    def __init__(self, schemas: dict[int, pa.Schema], frames: Iterator[Buffer]) -> None:
        self._schemas = schemas | {ADDRESS_TAG: ADDRESS_SCHEMA}
        self._frames = frames
        self._queues: dict[int, deque[Buffer]] = defaultdict(deque)
        self._sizes: dict[int, int] = defaultdict(int)
        self._addresses = [pa.array([], pa.string())]

    def get_addresses(self) -> pa.Array:
        if len(self._addresses) > 1:
            self._addresses = [pa.concat_arrays(self._addresses)]
        return self._addresses[0]

    def choose_tag(self) -> int | None:
        """Return that of the longest queue, or None after the last row."""
        while not any(self._sizes.values()):
            if not self._receive_frame():
                return None
        return max(self._sizes, key=self._sizes.__getitem__)

    def take_batches(self, tag: int) -> Iterator[pa.RecordBatch]:
        queue = self._queues[tag]
        while queue or (sum(self._sizes.values()) < MAX_QUEUED_BYTES and self._receive_frame()):
            if queue:
                self._sizes[tag] -= len(frame := queue.popleft())
                yield from read_batches([frame], self._schemas[tag])

    def _receive_frame(self) -> bool:
        if (header := next(self._frames, None)) is None:
            return False
        (tag,), frame = TAG.unpack(header), next(self._frames)
        if tag == ADDRESS_TAG:
            self._addresses += [batch[0].cast(pa.string()) for batch in read_batches([frame], ADDRESS_SCHEMA)]
        else:
            self._queues[tag].append(frame)
            self._sizes[tag] += len(frame)
        return True
