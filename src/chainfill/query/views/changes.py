"""The groups that a copy of a view needs. The functions raise `DamagedLayerError`."""

from collections.abc import Iterable, Sequence

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.views.layers import Layer
from chainfill.query.views.messages import BLOCK_COLUMN, KEY_COLUMN, ROW_COLUMN
from chainfill.query.views.stack_reads import MAX_PAGE_BYTES, find_rows, scan_rows
from chainfill.view_feed import ViewGroup

MAX_GROUPS = 20_000
MAX_SCANNED_ROWS = 2_000_000


def read_changed_groups(
    stack: Sequence[Layer], after_block: int, start_key: bytes
) -> tuple[list[ViewGroup], bytes | None]:
    """Return at least those that a block after `after_block` has touched, and the next page's `start_key`."""
    layers = [layer for layer in stack if layer.last_block > after_block]
    groups: list[ViewGroup] = []
    scanned_count = byte_count = 0
    for batch in scan_rows(layers, start_key, names=[BLOCK_COLUMN, ROW_COLUMN]):
        if len(groups) >= MAX_GROUPS or scanned_count >= MAX_SCANNED_ROWS or byte_count >= MAX_PAGE_BYTES:
            return groups, batch[KEY_COLUMN][0].as_py()
        changed = batch.filter(pc.greater(batch[BLOCK_COLUMN], after_block))
        groups += _list_groups([changed])
        scanned_count, byte_count = scanned_count + len(batch), byte_count + changed.nbytes
    return groups, None


def read_groups(stack: Sequence[Layer], keys: Iterable[bytes]) -> list[ViewGroup]:
    """A key that no event has is left out."""
    return _list_groups(find_rows(stack, sorted(set(keys))))


def _list_groups(batches: Iterable[pa.RecordBatch]) -> list[ViewGroup]:
    return [
        ViewGroup(key, block_number, msgspec.Raw(row or "null"))
        for batch in batches
        for key, block_number, row in zip(
            *(batch[name].to_pylist() for name in (KEY_COLUMN, BLOCK_COLUMN, ROW_COLUMN)), strict=True
        )
    ]
