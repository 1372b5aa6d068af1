"""Row groups and index keys of stored blobs, with memory caches of what is costly to derive."""

from collections import OrderedDict
from collections.abc import Hashable, Sequence
from functools import partial
from typing import Generic, TypeGuard, TypeVar

from chainfill.logs import LogBatch
from chainfill.metadata.records import Blob, InlineBlob, ObjectBlob
from chainfill.segments.blob_store import BlobStore, get_footer_part
from chainfill.segments.decoder import RowDecoder
from chainfill.segments.dictionary import DictionaryPages
from chainfill.segments.keys import KeyLists, SegmentIndex
from chainfill.segments.layout import Footer, Part, RowGroup
from chainfill.segments.whole_segment import slice_parts
from chainfill.segments.writer import SegmentWriter

Value = TypeVar("Value")

FOOTER_CACHE_BYTES = 64 << 20
KEY_CACHE_BYTES = 64 << 20
CONVERTED_CACHE_BYTES = 64 << 20
DICTIONARY_CACHE_BYTES = 64 << 20
PARTIAL_DICTIONARY_COUNT = 32
_ENTRY_OVERHEAD_BYTES = 512


class LruCache(Generic[Value]):
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._size = 0
        self._entries: OrderedDict[Hashable, tuple[Value, int]] = OrderedDict()

    def get(self, key: Hashable) -> Value | None:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        return entry[0]

    def put(self, key: Hashable, value: Value, size: int) -> Value:
        if key not in self._entries:
            self._entries[key] = value, size + _ENTRY_OVERHEAD_BYTES
            self._size += size + _ENTRY_OVERHEAD_BYTES
        while self._size > self._capacity and len(self._entries) > 1:
            self._size -= self._entries.popitem(last=False)[1][1]
        return value

    def remove(self, key: Hashable) -> None:
        self._size -= self._entries.pop(key, (None, 0))[1]


class Segment:
    """An open segment. One that was converted from an inline blob is held in memory."""

    __slots__ = ("blob", "content", "footer")

    def __init__(self, blob: ObjectBlob, footer: Footer, content: bytes | None = None) -> None:
        self.blob = blob
        self.footer = footer
        self.content = content


def is_segment(blob: Blob | None) -> TypeGuard[ObjectBlob]:
    return isinstance(blob, ObjectBlob) and blob.footer_size > 0


class SegmentReader:
    """Presents every blob of logs as a segment, so that queries have one way to read rows."""

    def __init__(self, blobs: BlobStore) -> None:
        self.blobs = blobs
        self._segments: LruCache[Segment] = LruCache(FOOTER_CACHE_BYTES)
        self._converted_segments: LruCache[Segment] = LruCache(CONVERTED_CACHE_BYTES)
        self._key_lists: LruCache[KeyLists] = LruCache(KEY_CACHE_BYTES)
        self._complete_dictionaries: LruCache[DictionaryPages] = LruCache(DICTIONARY_CACHE_BYTES)
        self._partial_dictionaries: LruCache[DictionaryPages] = LruCache(
            PARTIAL_DICTIONARY_COUNT * _ENTRY_OVERHEAD_BYTES
        )

    def open_local_segment(self, blob: Blob) -> Segment | None:
        """Return the segment unless that needs a download."""
        if isinstance(blob, InlineBlob):
            return self._converted_segments.get(blob) or self._convert_logs(blob, blob.data)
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

    def read_local_parts(self, segment: Segment, parts: Sequence[Part | RowGroup]) -> list[bytes] | None:
        if segment.content is not None:
            return slice_parts(segment.content, parts)
        return self.blobs.read_local_parts(segment.blob, parts)

    async def read_parts(self, segment: Segment, parts: Sequence[Part | RowGroup]) -> list[bytes]:
        if segment.content is not None:
            return slice_parts(segment.content, parts)
        return await self.blobs.read_parts(segment.blob, parts)

    async def prefetch_row_groups(self, segment: Segment, groups: Sequence[RowGroup]) -> list[bytes]:
        """Return the row groups. Their dictionaries are brought into the disk cache at the same time."""
        footer = segment.footer
        dictionaries = [
            footer.get_dictionary(index)
            for index in {group.dictionary_index for group in groups}
            # A dictionary is downloaded whole, so one page tells whether it is cached.
            if self.read_local_parts(segment, footer.get_pages(index, [0])) is None
        ]
        return (await self.read_parts(segment, [*groups, *dictionaries]))[: len(groups)]

    async def decode_row_group(
        self,
        decoder: RowDecoder,
        segment: Segment,
        group: RowGroup,
        encoded: bytes,
        expected_rows: int,
        blocks: tuple[int, int],
    ) -> int:
        """Add the rows of `group` within the inclusive `blocks` to `decoder`, and return their number."""
        key = segment, group.dictionary_index
        pages = self._complete_dictionaries.get(key) or self._partial_dictionaries.get(key)
        if pages is None:
            pages = DictionaryPages(
                segment.footer, group.dictionary_index, partial(self.read_local_parts, segment)
            )
            self._partial_dictionaries.put(key, pages, 0)
        was_complete = pages.is_complete
        first_block = blocks[0] if blocks[0] > group.first_block else -1
        last_block = blocks[1] if blocks[1] < group.last_block else -1
        while (
            row_count := decoder.add_row_group(encoded, pages, expected_rows, first_block, last_block)
        ) is None:
            pages.set_content((await self.read_parts(segment, [pages.part]))[0])
        if pages.is_complete and not was_complete:
            self._partial_dictionaries.remove(key)
            self._complete_dictionaries.put(key, pages, pages.part.size)
        return row_count

    async def read_keys(self, blob: Blob) -> KeyLists:
        if key_lists := self._key_lists.get(blob):
            return key_lists
        segment = await self.open_segment(blob)
        footer = segment.footer
        (data,) = await self.read_parts(segment, [footer.index])
        key_lists = SegmentIndex(data, footer.row_group_count, footer.key_count).decode_keys()
        return self._key_lists.put(blob, key_lists, key_lists.keys.nbytes)

    def _add_segment(self, blob: ObjectBlob, footer: bytes) -> Segment:
        return self._segments.put(blob, Segment(blob, Footer(blob.key, footer)), len(footer))

    def _convert_logs(self, blob: Blob, data: bytes) -> Segment:
        writer = SegmentWriter()
        writer.append(LogBatch.from_bytes(data))
        encoded = writer.finish()
        footer = Footer("inline", encoded.data[-encoded.footer_size :])
        segment = Segment(ObjectBlob("inline", len(encoded.data), 0), footer, encoded.data)
        return self._converted_segments.put(blob, segment, len(data) + len(encoded.data))
