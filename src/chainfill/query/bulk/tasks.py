"""What a reader process is asked to scan, and what it returns."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.query.bulk.frames import Buffer
from chainfill.query.filters import EventFilter
from chainfill.query.planning.catalog import find_overlap
from chainfill.query.positions import Position, ScanRange
from chainfill.storage.timestamp_reader import list_time_bounds


class SizedBatch(Protocol):
    @property
    def nbytes(self) -> int: ...


Batch = TypeVar("Batch", bound=SizedBatch)


class Encoder(ABC, Generic[Batch]):
    """Turns the logs of a partition into bytes. It is pickled."""

    partition_bytes: ClassVar[int] = 16 << 20
    """The target for the size of a partition's batches."""

    @abstractmethod
    def convert_logs(self, logs: LogBatch, finalized_block: int) -> Batch: ...

    @abstractmethod
    def serialize_batches(self, batches: Sequence[Batch]) -> Sequence[Buffer]: ...

    def encode_logs(self, logs: LogBatch, finalized_block: int) -> Sequence[Buffer]:
        return self.serialize_batches([self.convert_logs(logs, finalized_block)])


class ScanTask(NamedTuple):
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
    definition = _remove_addresses(snapshot.definition)
    return replace(
        snapshot,
        definition=definition,
        partitions=partitions,
        row_counts={},
        rollbacks=(),
    )


def _remove_addresses(definition: ChainDefinition) -> ChainDefinition:
    sources = tuple(msgspec.structs.replace(item, addresses=()) for item in definition.sources)
    divided = definition.divided and _remove_addresses(definition.divided)
    return msgspec.structs.replace(definition, sources=sources, divided=divided)
