"""Reads a stack: layers that cover all blocks through some block, oldest first.

The functions raise `DamagedLayerError`.
"""

import hashlib
import heapq
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.errors import InvalidRequestError
from chainfill.query.views.keys import END_KEY, KeyFilter
from chainfill.query.views.layers import Layer, Page
from chainfill.query.views.messages import BLOCK_COLUMN, KEY_COLUMN

MAX_SCANNED_PAGES = 2048
"""Of one layer, for a page of a filter that needs a scan."""
MAX_SKIPPED_ROWS = 50_000
"""For one page: rows that newer ones replace, and groups that HAVING excludes."""
MAX_PAGE_BYTES = 16 << 20
MAX_BOUND_BYTES = 1024
"""A cursor has to fit into a URL, and a key may have a `string` argument of any length."""

ShortBound = bytes | tuple[bytes, bytes]
"""A bound, or the first bytes and the digest of a long one."""


class RowPage(NamedTuple):
    rows: list[bytes]
    """JSON objects."""
    bound: bytes | None
    """The next page has the keys from it on, or in descending order those below it. None at the end."""


def shorten_bound(bound: bytes) -> ShortBound:
    return bound if len(bound) <= MAX_BOUND_BYTES else (bound[:MAX_BOUND_BYTES], _compute_digest(bound))


def expand_bound(stack: Sequence[Layer], bound: ShortBound) -> bytes:
    """A long bound is a key of the stack, or the value right above one."""
    if isinstance(bound, bytes):
        return bound
    prefix, digest = bound
    for batch in scan_rows(stack, prefix, names=[BLOCK_COLUMN]):
        keys = [key for key in batch[KEY_COLUMN].to_pylist() if key.startswith(prefix)]
        for candidate in (key + suffix for key in keys for suffix in (b"", b"\0")):
            if _compute_digest(candidate) == digest:
                return bytes(candidate)
        if len(keys) < len(batch):
            break
    raise InvalidRequestError("cursor names a group that the view does not have. Start again without it.")


def _compute_digest(bound: bytes) -> bytes:
    return hashlib.sha256(bound).digest()[:16]


def read_page(
    stack: Sequence[Layer], key_filter: KeyFilter, limit: int, descending: bool, bound: bytes | None
) -> RowPage:
    rows: list[bytes] = []
    skipped_count = byte_count = 0
    for prefix in key_filter.prefixes[:: -1 if descending else 1]:
        start_key, stop_key = prefix, prefix + END_KEY
        if bound is not None:
            start_key, stop_key = (
                (start_key, min(stop_key, bound)) if descending else (max(start_key, bound), stop_key)
            )
        scan_bound = _limit_scan(stack, start_key, stop_key, descending) if key_filter.pattern else None
        if scan_bound is not None:
            start_key, stop_key = (scan_bound, stop_key) if descending else (start_key, scan_bound)
        previous_key = None
        for key, _, page, index in _merge_rows(stack, start_key, stop_key, key_filter.pattern, descending):
            if key == previous_key:
                skipped_count += 1
                continue
            previous_key, row = key, page.rows[index]
            is_full = len(rows) == limit or byte_count > MAX_PAGE_BYTES
            if (row and is_full) or skipped_count > MAX_SKIPPED_ROWS:
                return RowPage(rows, key + b"\0" if descending else key)
            if row:
                rows.append(row)
            skipped_count, byte_count = skipped_count + (not row), byte_count + len(row)
        if scan_bound is not None:
            return RowPage(rows, scan_bound)
    return RowPage(rows, None)


def _limit_scan(stack: Sequence[Layer], start_key: bytes, stop_key: bytes, descending: bool) -> bytes | None:
    """Return the key at which a scan reaches `MAX_SCANNED_PAGES` in some layer, if it does."""
    bounds = [
        layer.first_keys[pages[-MAX_SCANNED_PAGES if descending else MAX_SCANNED_PAGES]]
        for layer in stack
        if len(pages := layer.find_pages(start_key, stop_key)) > MAX_SCANNED_PAGES
    ]
    if (bound := (max if descending else min)(bounds, default=None)) is None:
        return None
    # The next page's stack may have only the keys that match its filter, and then can't expand this one.
    return bound[:MAX_BOUND_BYTES] if bound[:MAX_BOUND_BYTES] > start_key else bound


def _merge_rows(
    stack: Sequence[Layer], start_key: bytes, stop_key: bytes, pattern: str | None, descending: bool
) -> Iterator[tuple[bytes, int, Page, int]]:
    """Yield the key, a rank, the page and the index of each row. Of equal keys, the newest comes first."""

    def iterate_rows(rank: int, layer: Layer, pages: range) -> Iterator[tuple[bytes, int, Page, int]]:
        for page in map(layer.get_page if pattern is None else layer.read_page, pages[::step]):
            keys = page.keys
            start = bisect_left(keys, start_key)
            if start == len(keys) or keys[start] >= stop_key:
                continue
            is_single = start + 1 == len(keys) or keys[start + 1] >= stop_key
            indexes: Sequence[int] = range(
                start, start + 1 if is_single else bisect_left(keys, stop_key, start)
            )
            if pattern is not None:
                matches = pc.match_substring_regex(page.batch[KEY_COLUMN][start : indexes[-1] + 1], pattern)
                indexes = [start + index for index in pc.indices_nonzero(matches).to_pylist()]
            for index in indexes[::step]:
                yield keys[index], rank, page, index

    step = -1 if descending else 1
    streams = [
        iterate_rows(-step * age, layer, pages)
        for age, layer in enumerate(stack)
        if (pages := layer.find_pages(start_key, stop_key))
    ]
    return heapq.merge(*streams, reverse=descending)


def find_rows(stack: Sequence[Layer], keys: Sequence[bytes]) -> list[pa.RecordBatch]:
    """Return the newest row of each of `keys` that the stack has, in any order. `keys` ascend."""
    batches = []
    for layer in reversed(stack):
        found_keys: set[bytes] = set()
        for page_number, page_keys in groupby(keys, partial(bisect_right, layer.first_keys)):
            page = layer.get_page(page_number - 1) if page_number else None
            if page and (indexes := page.select_keys(list(page_keys))):
                batch = page.batch.slice(indexes[0], 1) if len(indexes) == 1 else page.batch.take(indexes)
                found_keys.update(batch[KEY_COLUMN].to_pylist())
                batches.append(batch)
        if not (keys := [key for key in keys if key not in found_keys] if found_keys else keys):
            break
    return batches


def scan_rows(
    stack: Sequence[Layer], start_key: bytes = b"", stop_key: bytes = END_KEY, names: Sequence[str] = ()
) -> Iterator[pa.RecordBatch]:
    """Yield the newest row of each key in the range, in key order. `names` selects columns beside the key."""
    current_pages: dict[Layer, tuple[int, Page]] = {}
    while start_key < stop_key:
        layers = [(layer, pages) for layer in stack if (pages := layer.find_pages(start_key, stop_key))]
        # Each step reads one page of each layer.
        bound = min([stop_key, *(layer.first_keys[pages[1]] for layer, pages in layers if len(pages) > 1)])
        slices = []
        for layer, pages in reversed(layers):
            if layer not in current_pages or current_pages[layer][0] != pages[0]:
                current_pages[layer] = pages[0], (layer.read_page if pages[1:] else layer.get_page)(pages[0])
            page = current_pages[layer][1]
            start, stop = bisect_left(page.keys, start_key), bisect_left(page.keys, bound)
            if start < stop:
                slices.append((page.batch.select([KEY_COLUMN, *names]) if names else page.batch)[start:stop])
        if slices:
            yield slices[0] if len(slices) == 1 else _keep_first_rows(pa.concat_batches(slices))
        start_key = bound


def _keep_first_rows(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Sort by key, and keep the first row of each."""
    order = pc.sort_indices(batch[KEY_COLUMN])
    keys = batch[KEY_COLUMN].take(order)
    is_first = pa.concat_arrays([pa.array([True]), pc.not_equal(keys[1:], keys[:-1])])
    return batch.take(order.filter(is_first))
