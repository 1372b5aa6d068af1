"""Writes the pages of one timeline within their limits, and reads those of a merge. It commits nothing."""

from collections.abc import Sequence

import pyarrow as pa

from chainfill.coordinator.derived.planning import MergeSearch, split_rows
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import TimelineSpec, get_timeline
from chainfill.metastore.manifest import DerivedPage, InlineBlob
from chainfill.metastore.object_keys import build_object_key
from chainfill.storage import BlobStore
from chainfill.storage.derived_pages import DerivedReader, write_pages
from chainfill.storage.record_builder import create_id

MAX_INLINE_PAGE_COUNT = 64


class PageStore:
    def __init__(
        self, state: ChainState, spec: TimelineSpec, blobs: BlobStore, reader: DerivedReader
    ) -> None:
        self.merges = MergeSearch()
        self._state = state
        self._spec = spec
        self._blobs = blobs
        self._reader = reader
        self._max_inline_count = MAX_INLINE_PAGE_COUNT
        """An upper bound of the timeline's inline pages, since a count visits all pages."""

    async def write_rows(
        self, ranges: Sequence[tuple[int, int]], rows: pa.Table | None
    ) -> tuple[DerivedPage, ...]:
        if self._max_inline_count >= MAX_INLINE_PAGE_COUNT:
            self._max_inline_count = _count_inline_pages(get_timeline(self._state.derived, self._spec).pages)
        objects, pages = self._state.objects, list[DerivedPage]()
        for part_ranges, part in split_rows(ranges, rows):
            key = build_object_key(objects.namespace, objects.generation, create_id(), "derived")
            may_inline = self._max_inline_count < MAX_INLINE_PAGE_COUNT
            pages += (written := await write_pages(self._blobs, key, part_ranges, part, may_inline))
            self._max_inline_count += _count_inline_pages(written)
        return tuple(pages)

    async def read_merged_pages(self, pages: Sequence[DerivedPage]) -> list[pa.Table] | None:
        """Return None once a page proves larger than the search has assumed. No metadata have that size."""
        tables = []
        for page in (item for item in pages if item.blob is not None):
            tables.append(await self._reader.read_page(page, includes_checksums=True))
            if self.merges.record_size(page, tables[-1].nbytes):
                return None
        return tables

    def record_merge(self, replaced_pages: Sequence[DerivedPage]) -> None:
        self.merges.forget_pages(replaced_pages)
        self._max_inline_count -= _count_inline_pages(replaced_pages)


def _count_inline_pages(pages: Sequence[DerivedPage]) -> int:
    return sum(isinstance(page.blob, InlineBlob) for page in pages)
