"""The keys that an ordered timeline of calls already has."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from chainfill.metastore.derived import DerivedTimeline
from chainfill.metastore.manifest import DerivedPage
from chainfill.storage.derived_pages import DerivedReader


class KnownKeys:
    """Caches by page, so a rollback or a repair leaves nothing to invalidate."""

    def __init__(self, reader: DerivedReader) -> None:
        self._reader = reader
        self._sorted_keys: dict[DerivedPage, NDArray[np.bytes_]] = {}

    async def list_sorted_keys(
        self, timeline: DerivedTimeline, last_block: int, key_size: int
    ) -> list[NDArray[np.bytes_]]:
        """Return those of each page through `last_block`."""
        pages = [
            page if page.last_block <= last_block else replace(page, last_block=last_block)
            for page in timeline.get_pages(0, last_block)
            if page.blob is not None
        ]
        cached, sorted_keys = self._sorted_keys, {}
        for page in pages:
            if page not in cached:
                column = (await self._reader.read_page(page))["key"]
                cached[page] = np.sort(np.array(column.to_pylist(), f"S{key_size}"))
            sorted_keys[page] = cached[page]
        self._sorted_keys = sorted_keys
        return list(sorted_keys.values())


def find_new_keys(keys: NDArray[np.void], sorted_keys: Sequence[NDArray[np.bytes_]]) -> NDArray[np.int64]:
    """Return the ascending indexes of the `keys` that none of `sorted_keys` has."""
    texts = keys.view(f"S{keys.itemsize}")
    indexes = texts.argsort()
    texts = texts[indexes]
    for known in filter(len, sorted_keys):
        is_new = known.take(known.searchsorted(texts), mode="clip") != texts
        indexes, texts = indexes[is_new], texts[is_new]
    return np.sort(indexes)
