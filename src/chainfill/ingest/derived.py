"""What the fetchers of transaction fields and of contract calls have in common."""

import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.metastore.derived import DerivedTimeline, TimelineSpec
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.rows import find_rows
from chainfill.storage import ObjectStoreError
from chainfill.storage.derived_pages import CHECKSUM_FIELD, DerivedReader, remove_checksums

PrefixCommitter = Callable[[int, pa.Table], Awaitable[None]]

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class RowOrigin(NamedTuple):
    """Another timeline, whose rows replace requests."""

    timeline: DerivedTimeline
    shared_source_mask: int = 0
    """See `compute_shared_source_mask`. A row without a checksum applies only to the logs of these."""
    scan_logs: Callable[[int, int], AsyncGenerator[LogBatch]] | None = None
    """Yields for a block range the logs to which queries join these rows. None if no config does."""

    async def read_rows(self, reader: DerivedReader, logs: LogBatch) -> pa.Table | None:
        """Return the readable rows in the blocks of `logs`, with their checksums."""
        tables = []
        for page in self.timeline.get_pages(logs.block_number.item(0), logs.block_number.item(-1)):
            if page.blob is not None:
                # The page stays stored until an endpoint has replaced it, or a later attempt has read it.
                with contextlib.suppress(ObjectStoreError):
                    tables.append(await reader.read_page(page, includes_checksums=True))
        return pa.concat_tables(tables) if any(tables) else None

    def match_rows(
        self, rows: pa.Table, logs: LogBatch, checksums: NDArray[np.uint32], is_unique: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Tell whether each of `rows` was fetched for the log with the same index, which has `checksums`.

        `is_unique` tells whether the row's position alone identifies it.
        """
        column = rows[CHECKSUM_FIELD.name]
        bounds = np.array(self.timeline.changed_ranges, np.int64).reshape(-1, 2) + np.array([0, 1])
        is_unchanged = bounds.ravel().searchsorted(logs.block_number, "right") % 2 == 0
        is_shared = logs.source_mask & np.uint64(self.shared_source_mask) != 0
        has_checksum: NDArray[np.bool_] = column.is_valid().to_numpy()
        is_equal: NDArray[np.bool_] = column.fill_null(0).to_numpy() == checksums
        return np.where(has_checksum, is_equal, is_unique & is_unchanged & is_shared)


class FetchRequest(NamedTuple):
    logs: LogBatch
    """Not empty, in ascending order: all logs of its sources, or of its call's event, in some blocks."""
    priority: int
    """For the permits."""
    timeline: DerivedTimeline
    """If it is ordered, it is complete below `logs`. Its rows from their first block on must be ignored."""
    origins: Sequence[RowOrigin] | None
    """As of the same state as `logs`, the preferred one first. None if stored rows may be wrong."""
    spec: TimelineSpec
    commit_prefix: PrefixCommitter | None = None
    """Takes a last block and the rows through it, which the result then omits. It may raise."""
    is_at_head: bool = False
    """A portal may not have these blocks yet."""


class RowFetcher(Protocol):
    async def fetch_rows(self, request: FetchRequest) -> pa.Table:
        """Return the rows, sorted by the int64 column `block_number`. The last column is `CHECKSUM_FIELD`.

        An `RpcError` is the timeline's stall reason. The request is repeated with fewer blocks.
        """


def compute_input_checksums(*hash_columns: NDArray[np.uint8]) -> NDArray[np.uint32]:
    """Return a checksum of each row's 32-byte hashes. It is stored, so the function must never change."""
    checksums = np.zeros(len(hash_columns[0]), np.uint64)
    for words in np.hstack(hash_columns).view("<u8").T:
        checksums = (checksums ^ words) * _MULTIPLIER
        checksums ^= checksums >> np.uint64(32)
    return checksums.astype(np.uint32)


async def fill_missing_checksums(rows: pa.Table, scan: AsyncGenerator[LogBatch], is_call: bool) -> pa.Table:
    """Compute those of format 4 rows from the logs of `scan`, for which the rows were fetched."""
    column, blocks = rows[CHECKSUM_FIELD.name], rows["block_number"].to_numpy()
    checksums, is_missing = column.fill_null(0).to_numpy().copy(), column.is_null().to_numpy().copy()
    async with contextlib.aclosing(scan):
        async for logs in scan:
            if is_call:
                row_indexes = np.flatnonzero(np.isin(blocks, logs.block_number))
                hashes = [logs.block_hash[logs.block_number.searchsorted(blocks[row_indexes])]]
            else:
                selected = np.flatnonzero((row_indexes := find_rows(rows, logs)) >= 0)
                row_indexes = row_indexes[selected]
                hashes = [logs.block_hash[selected], logs.transaction_hash[selected]]
            is_new = is_missing[row_indexes]
            checksums[row_indexes[is_new]] = compute_input_checksums(*hashes)[is_new]
            is_missing[row_indexes] = False
    return remove_checksums(rows).append_column(CHECKSUM_FIELD, pa.array(checksums, mask=is_missing))
