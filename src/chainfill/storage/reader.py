"""Row groups and index keys of stored blobs, with memory caches of what is costly to derive."""

from collections.abc import Sequence
from typing import TypeGuard
from weakref import WeakKeyDictionary

from chainfill.metastore.manifest import Blob, InlineBlob, ObjectBlob
from chainfill.model.logs import LogBatch
from chainfill.storage.blob_store import BlobStore, get_footer_part
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import Footer, Part, RowGroup
from chainfill.storage.format.segment_index import Postings, SegmentIndex
from chainfill.storage.format.whole_segment import slice_parts
from chainfill.storage.format.writer import SegmentWriter

FOOTER_CACHE_BYTES = 64 << 20
CONVERTED_CACHE_BYTES = 64 << 20
DICTIONARY_CACHE_BYTES = 64 << 20


class Segment:
    """An open segment. One that was converted from an inline blob is held in memory."""

    __slots__ = ("blob", "content", "footer", "page_read_count", "postings")

    def __init__(self, blob: ObjectBlob, footer: Footer, content: bytes | None = None) -> None:
        self.blob = blob
        self.footer = footer
        self.content = content
        self.page_read_count = 0
        self.postings: Postings | None = None
        """Of a converted segment, once they are decoded."""


def is_segment(blob: Blob | None) -> TypeGuard[ObjectBlob]:
    return isinstance(blob, ObjectBlob) and blob.footer_size > 0


class SegmentReader:
    """Presents every blob of logs as a segment, so that queries have one way to read rows."""

    def __init__(self, blobs: BlobStore) -> None:
        self.blobs = blobs
        self._segments: LruCache[Segment] = LruCache(FOOTER_CACHE_BYTES)
        self._converted_segments: LruCache[Segment] = LruCache(CONVERTED_CACHE_BYTES)
        self._inline_segments: WeakKeyDictionary[InlineBlob, Segment] = WeakKeyDictionary()
        """An entry is freed with its manifest entry, which a compaction or a reorg soon removes."""
        self._dictionaries: LruCache[bytes] = LruCache(DICTIONARY_CACHE_BYTES)
        self._last_probe: tuple[Segment, list[bytes], bytes] | None = None
        """A long scan asks again for each of its batches."""

    def open_local_segment(self, blob: Blob) -> Segment | None:
        """Return the segment unless that needs a download."""
        if isinstance(blob, InlineBlob):
            return self._inline_segments.get(blob) or self._convert_logs(blob, blob.data)
        if not blob.footer_size:
            return self._converted_segments.get(blob)
        segment = self._segments.get(blob)
        if segment is None and (parts := self.blobs.read_local_parts(blob, [get_footer_part(blob)])):
            return self._add_segment(blob, parts[0])
        return segment

    async def open_segment(self, blob: Blob) -> Segment:
        if segment := self.open_local_segment(blob):
            return segment
        if is_segment(blob):
            return self._add_segment(blob, await self.blobs.read_part(blob, get_footer_part(blob)))
        return self._convert_logs(blob, await self.blobs.read_bytes(blob))

    async def read_parts(self, segment: Segment, parts: Sequence[Part | RowGroup]) -> list[bytes]:
        if segment.content is not None:
            return slice_parts(segment.content, parts)
        return await self.blobs.read_parts(segment.blob, parts)

    async def prefetch_row_groups(self, segment: Segment, groups: Sequence[RowGroup]) -> list[bytes]:
        """Return the row groups. Their dictionaries are brought into the disk cache at the same time."""
        indexes = {group.dictionary_index for group in groups}
        missing = [
            segment.footer.get_dictionary(index)
            for index in indexes
            if not self.get_dictionary(segment, index)
        ]
        return (await self.read_parts(segment, [*groups, *missing]))[: len(groups)]

    def get_dictionary(self, segment: Segment, index: int) -> bytes:
        """Return the segment's dictionary number `index` if it is in memory, or else no bytes."""
        if segment.content is not None:
            return slice_parts(segment.content, [segment.footer.get_dictionary(index)])[0]
        return self._dictionaries.get((segment, index)) or b""

    async def read_dictionary(self, segment: Segment, index: int) -> bytes:
        segment.page_read_count = 0
        (content,) = await self.read_parts(segment, [segment.footer.get_dictionary(index)])
        return self._dictionaries.put((segment, index), content, len(content))

    def prefetch_local_index(self, blob: Blob) -> bool:
        """Start reading the index and the footer into the page cache. False if they may need a download."""
        if not is_segment(blob):
            return True
        if not self.blobs.objects.get_local_path(blob.key):
            return False
        self.blobs.prefetch_local_range(blob, blob.index_offset, blob.size - blob.index_offset)
        return True

    async def probe_index(self, blob: Blob, clauses: Sequence[Clause]) -> bytes:
        """Return a byte per row group, which is 1 if it has a key of every clause."""
        if not clauses:
            return b"\1" * (await self.open_segment(blob)).footer.row_group_count
        segment = await self.open_segment(blob)
        keys = [clause.keys.tobytes() for clause in clauses]
        if self._last_probe is None or self._last_probe[:2] != (segment, keys):
            self._last_probe = segment, keys, (await self.read_index(segment)).probe(clauses)
        return self._last_probe[2]

    async def read_postings(self, blob: Blob) -> tuple[Postings, int]:
        """Return the postings of a small blob's index, and its number of row groups."""
        segment = await self.open_segment(blob)
        if segment.postings is None:
            segment.postings = (await self.read_index(segment)).decode_postings()
        return segment.postings, segment.footer.row_group_count

    async def read_index(self, segment: Segment) -> SegmentIndex:
        footer = segment.footer
        (data,) = await self.read_parts(segment, [footer.index])
        return SegmentIndex(data, footer.row_group_count, footer.key_count)

    def _add_segment(self, blob: ObjectBlob, footer: bytes) -> Segment:
        return self._segments.put(blob, Segment(blob, Footer(blob.key, footer)), len(footer))

    def _convert_logs(self, blob: Blob, data: bytes) -> Segment:
        writer = SegmentWriter()
        writer.append(LogBatch.from_bytes(data))
        encoded = writer.finish()
        footer = Footer("inline", encoded.data[-encoded.footer_size :])
        segment = Segment(ObjectBlob("inline", len(encoded.data), 0), footer, encoded.data)
        if isinstance(blob, InlineBlob):
            return self._inline_segments.setdefault(blob, segment)
        return self._converted_segments.put(blob, segment, len(data) + len(encoded.data))
