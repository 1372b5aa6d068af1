"""What a reader process is asked to scan, and what it returns."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import replace
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, TypeVar

from chainfill.metastore.derived import get_timeline, get_transaction_spec
from chainfill.metastore.manifest import ObjectBlob, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.errors import MissingTimestampsError
from chainfill.query.filters import EventFilter, remove_addresses
from chainfill.query.positions import Position, ScanRange, get_position
from chainfill.query.readers.frames import Buffer
from chainfill.query.scan.scanner import Scanner
from chainfill.query.segments.catalog import find_overlap
from chainfill.query.transactions.scans import scan_events
from chainfill.storage.reader import is_segment
from chainfill.storage.timestamp_reader import list_time_bounds

MAX_ENCODED_DATA_BYTES = 4 << 20
"""Of the logs that are encoded at once. The result can be eight times as large, and is copied."""
MAX_OVERSIZE_FACTOR = 2
"""A partition ends early at this multiple of the encoder's `partition_bytes`."""


class SizedBatch(Protocol):
    @property
    def nbytes(self) -> int: ...


Batch = TypeVar("Batch", bound=SizedBatch)
Result_co = TypeVar("Result_co", covariant=True)


class HolderTask(Protocol[Result_co]):
    """Work for a reader process. The task and its result are pickled, and it may run more than once."""

    def list_blobs(self) -> Sequence[ObjectBlob]:
        """Return the segments that it reads, which decide where it runs."""

    async def run(self, scanner: Scanner) -> Result_co: ...


class Encoder(ABC, Generic[Batch]):
    """Turns the logs of a partition into bytes. It is pickled."""

    partition_bytes: ClassVar[int] = 16 << 20
    """The target for the size of a partition's batches."""

    @property
    def needs_transactions(self) -> bool:
        """Whether the logs are joined to their transaction fields, if their chain has any."""
        return False

    @abstractmethod
    def convert_logs(self, logs: LogBatch, finalized_block: int) -> Batch: ...

    @abstractmethod
    def serialize_batches(self, batches: Sequence[Batch]) -> Sequence[Buffer]: ...

    def encode_logs(self, logs: LogBatch, finalized_block: int) -> Sequence[Buffer]:
        return self.serialize_batches([self.convert_logs(logs, finalized_block)])


class ScanTask(NamedTuple):
    """A `HolderTask` that encodes the matching rows of a range, or a first part of them."""

    snapshot: Snapshot
    event_filter: EventFilter
    scan_range: ScanRange
    encoder: Encoder[Any]

    @property
    def finalized_block(self) -> int:
        return -1 if self.snapshot.finalized_block is None else self.snapshot.finalized_block

    def narrow_range(self, scan_range: ScanRange) -> "ScanTask":
        snapshot = narrow_snapshot(self.snapshot, scan_range.first_block, scan_range.last_block)
        times = list_time_bounds(self.event_filter.from_time, self.event_filter.to_time)
        timeline = snapshot.timestamps.slice_blocks(scan_range.first_block, scan_range.last_block, times)
        snapshot = replace(snapshot, timestamps=timeline)
        event_filter = replace(self.event_filter, definition=snapshot.definition)
        return ScanTask(snapshot, event_filter, scan_range, self.encoder)

    def select_ranges(self, ranges: list[ScanRange]) -> "ScanGroup":
        """`ranges` ascend."""
        task = self.narrow_range(ranges[0]._replace(last_block=ranges[-1].last_block))
        partitions = {}
        for key, records in task.snapshot.partitions.items():
            if indexes := {index for part in ranges for index in find_overlap(records, *part[:2])}:
                partitions[key] = tuple(records[index] for index in sorted(indexes))
        return ScanGroup(task._replace(snapshot=replace(task.snapshot, partitions=partitions)), ranges)

    def list_blobs(self) -> list[ObjectBlob]:
        records = self.snapshot.get_records(RecordKind.EVENTS, *self.scan_range.narrow_blocks()[:2])
        return [record.logs for record in records if is_segment(record.logs)]

    def read_batches(self, scanner: Scanner) -> AsyncGenerator[LogBatch]:
        return scan_events(
            scanner,
            self.snapshot,
            self.event_filter,
            self.scan_range,
            MAX_ENCODED_DATA_BYTES,
            self.encoder.needs_transactions,
        )

    async def run(self, scanner: Scanner) -> "Partition":
        encoder = self.encoder
        batches = []
        byte_count = 0
        positions: tuple[Position, Position] | None = None
        is_complete = False
        try:
            async with aclosing(self.read_batches(scanner)) as scan:
                async for logs in scan:
                    batches.append(encoder.convert_logs(logs, self.finalized_block))
                    byte_count += batches[-1].nbytes
                    first_position = positions[0] if positions else get_position(logs, 0)
                    positions = first_position, get_position(logs, len(logs) - 1)
                    if byte_count >= MAX_OVERSIZE_FACTOR * encoder.partition_bytes:
                        break
                else:
                    is_complete = True
        except MissingTimestampsError:
            if positions is None:
                raise
        remainder = None
        if positions is not None and not is_complete:
            remainder = self.scan_range._replace(after=positions[1]).narrow_blocks()
        return Partition(encoder.serialize_batches(batches), positions, byte_count, remainder)


class ScanGroup(NamedTuple):
    """Some ranges of a scan, in a form that is small to send."""

    task: ScanTask
    """Its snapshot has only the records of `ranges`, so it must not run by itself."""
    ranges: list[ScanRange]

    def list_tasks(self) -> list[ScanTask]:
        return list(map(self.task.narrow_range, self.ranges))


class Partition(NamedTuple):
    buffers: Sequence[Buffer]
    positions: tuple[Position, Position] | None
    """Of its first and last log, in the scan's order."""
    batch_bytes: int = 0
    remainder: ScanRange | None = None
    """What the reader left unread, because the partition had grown too large."""


def narrow_snapshot(snapshot: Snapshot, first_block: int, last_block: int) -> Snapshot:
    """Keep only what a scan of these blocks needs, since the result is sent to another process."""
    partitions = {
        key: records[overlap.start : overlap.stop]
        for key, records in snapshot.partitions.items()
        if key[0] is RecordKind.EVENTS and (overlap := find_overlap(records, first_block, last_block))
    }
    definition = remove_addresses(snapshot.definition)
    derived = {}
    if spec := get_transaction_spec(snapshot.definition):
        derived[spec.key] = get_timeline(snapshot.derived, spec).slice_blocks(first_block, last_block)
    return replace(
        snapshot,
        definition=definition,
        partitions=partitions,
        row_counts={},
        rollbacks=(),
        derived=derived,
    )
