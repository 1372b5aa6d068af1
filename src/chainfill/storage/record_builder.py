"""Collects consecutive block ranges into one record and saves its blobs."""

import secrets

from chainfill.metastore.manifest import Blob, BlockId, InlineBlob, ManifestEntry, RecordKind
from chainfill.metastore.object_keys import build_object_key
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children, Matcher
from chainfill.storage import BlobStore, EncodedSegment, SegmentWriter
from chainfill.storage.format.layout import ROW_GROUP_ROWS
from chainfill.storage.row_summary import (
    ContentDigest,
    RowCounter,
    compute_child_digests,
    find_timestamp_bounds,
)

MAX_INLINE_BYTES = 8 << 10
"""For the blobs of finalized records."""
INLINE_COMPRESSION_RATIO = 6
"""Columns up to this many times the inline limit are kept as they are, since they may compress to fit."""


def create_id() -> str:
    return secrets.token_hex(8)


def list_fingerprints(definition: ChainDefinition, source_mask: int) -> tuple[str, ...]:
    """Return the `sources` of a record whose rows carry the definition's source bits."""
    sources = enumerate(definition.sources[: source_mask.bit_length()])
    return tuple(source.fingerprint if source_mask >> index & 1 else "" for index, source in sources)


def select_rows(
    matcher: Matcher, kind: RecordKind, source_mask: int, logs: LogBatch
) -> tuple[LogBatch, Children | None]:
    """Return the rows and the children that a record of `kind` and `source_mask` takes from `logs`."""
    if kind is RecordKind.EVENTS:
        return logs.select(matcher.match(logs, source_mask)), None
    row_masks, children = matcher.find_children(logs, source_mask)
    return logs.select(row_masks), children


class RecordBuilder:
    def __init__(
        self,
        kind: RecordKind,
        sources: tuple[str, ...],
        first_block: int,
        max_inline_bytes: int,
        has_block_counts: bool = False,
    ) -> None:
        self.first_block = first_block
        self.last_block = first_block - 1
        self.last_block_hash: bytes | None = None
        self.row_count = 0
        self.last_known_block: BlockId | None = None
        """The highest block whose hash is known. No row lies above it."""
        self._kind = kind
        self._sources = sources
        self._max_inline_bytes = max_inline_bytes
        self._has_block_counts = has_block_counts
        self._batches: list[LogBatch] = []
        self._batch_bytes = 0
        self._writer: SegmentWriter | None = None
        self._encoded: InlineBlob | EncodedSegment | None = None
        self._children: list[Children] = []
        self._counter = RowCounter(has_block_counts)
        self._digest = ContentDigest()
        self._timestamps = (0, 0)

    @property
    def nbytes(self) -> int:
        """The memory held."""
        if self._encoded is not None:
            return len(self._encoded.data)
        return self._batch_bytes if self._writer is None else self._writer.nbytes

    def append(
        self, logs: LogBatch, last_block: int, last_block_hash: bytes | None, children: Children | None = None
    ) -> None:
        """Add all rows of the blocks from the previous `last_block` + 1 through this one."""
        self.last_block, self.last_block_hash = last_block, last_block_hash
        if last_block_hash is not None:
            self.last_known_block = BlockId(last_block, last_block_hash)
        elif len(logs):
            self.last_known_block = BlockId(int(logs.block_number[-1]), logs.block_hash[-1].tobytes())
        if children is not None and len(children):
            self._children.append(children)
        # Each row group is summarized and encoded while it is in the CPU's cache.
        row_count = len(logs)
        part_count = max(1, round(row_count / ROW_GROUP_ROWS)) if row_count else 0
        for index in range(part_count):
            part = logs.slice(row_count * index // part_count, row_count * (index + 1) // part_count)
            self._add_rows(part.materialize())

    def _add_rows(self, logs: LogBatch) -> None:
        lowest, highest = find_timestamp_bounds(logs.descriptor)
        first_timestamp = min(lowest, self._timestamps[0]) if self.row_count else lowest
        self._timestamps = (first_timestamp, max(self._timestamps[1], highest))
        self.row_count += len(logs)
        self._counter.add_rows(logs)
        self._digest.add_rows(logs)
        self._batches.append(logs)
        self._batch_bytes += logs.nbytes
        if self._writer is not None or self._batch_bytes > INLINE_COMPRESSION_RATIO * self._max_inline_bytes:
            self._write_batches()

    def finish(self) -> None:
        """Encode the rows, which frees the write buffers."""
        if self._writer is None and self._batches:
            data = LogBatch.concatenate(self._batches).to_bytes()
            if len(data) <= self._max_inline_bytes:
                self._encoded = InlineBlob(data)
            else:
                self._write_batches()
        if self._writer is not None:
            self._encoded = self._writer.finish()
        self._writer, self._batches = None, []

    async def save(self, blobs: BlobStore, namespace: str, generation: int) -> ManifestEntry:
        """Return the finished record once its objects are durable. Each attempt uses new keys."""
        assert self.last_block_hash is not None
        record_id = create_id()
        logs: Blob | None
        if isinstance(self._encoded, EncodedSegment):
            key = build_object_key(namespace, generation, record_id, "parquet")
            logs = await blobs.put_segment(key, self._encoded)
        else:
            logs = self._encoded
        children: Blob | None = None
        child_digests: tuple[int, ...] = ()
        if self._children:
            announcements = Children.concatenate(self._children)
            children = InlineBlob(announcements.to_bytes())
            if len(children.data) > self._max_inline_bytes:
                key = build_object_key(namespace, generation, record_id, "children")
                children = await blobs.put_bytes(key, children.data)
                child_digests = compute_child_digests(announcements, len(self._sources))
        return ManifestEntry(
            id=record_id,
            kind=self._kind,
            first_block=self.first_block,
            last_block=self.last_block,
            last_block_hash=self.last_block_hash,
            sources=self._sources,
            logs=logs,
            children=children,
            row_counts=self._counter.list_counts(self.last_block),
            content_digest=self._digest.compute_digest(),
            child_digests=child_digests,
            has_block_counts=self._has_block_counts,
            first_timestamp=self._timestamps[0],
            last_timestamp=self._timestamps[1],
        )

    def _write_batches(self) -> None:
        if self._writer is None:
            self._writer = SegmentWriter()
        for batch in self._batches:
            self._writer.append(batch)
        self._batches = []
