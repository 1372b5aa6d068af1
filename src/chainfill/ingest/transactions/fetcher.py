"""Builds the rows of a transaction timeline, from what is known already and else from the endpoints."""

import contextlib
from collections.abc import Sequence
from itertools import groupby
from operator import attrgetter

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.ingest.derived import FetchRequest, RowOrigin, compute_input_checksums, fill_missing_checksums
from chainfill.ingest.transactions.downloader import Downloader
from chainfill.ingest.transactions.portal import PortalTransactions
from chainfill.ingest.transactions.responses import Transaction, read_block_receipts, read_receipt
from chainfill.ingest.transactions.routes import list_methods
from chainfill.metastore.manifest import TimelineIdentity
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.rows import build_schema, find_rows
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.storage import ObjectStoreError
from chainfill.storage.derived_pages import CHECKSUM_FIELD, DerivedReader

MAX_UNSAVED_COUNT = 100_000


class TransactionFetcher:
    def __init__(
        self, client: ChainClient, identity: TimelineIdentity, reader: DerivedReader, download: Downloader
    ) -> None:
        self._client = client
        self._identity = identity
        self._fields = identity.transaction_fields
        self._reader = reader
        self._download = download
        self._portal = (
            PortalTransactions(client.chain.portal, self._fields, download) if client.chain.portal else None
        )
        self._unsaved: dict[tuple[str, str], Transaction] = {}
        """Those of failed fetches, with the values received so far, by block hash and transaction hash."""

    async def fetch_rows(self, request: FetchRequest) -> pa.Table:
        logs, is_continued = _select_first_logs(request.logs)
        hashes = zip(_format_hashes(logs.block_hash), _format_hashes(logs.transaction_hash), strict=True)
        keys = list(hashes)
        if request.origins is None:  # An earlier attempt may have copied stored values.
            for key in keys:
                self._unsaved.pop(key, None)
        failed = [self._unsaved[key] for key in keys if key in self._unsaved]
        transactions = [
            self._unsaved.pop(key) if key in self._unsaved else Transaction(number, *key)
            for number, key in zip(logs.block_number.tolist(), keys, strict=True)
        ]
        for transaction in transactions:
            if transaction.has_system_hash:
                transaction.values = dict.fromkeys(self._fields)
        checksums = compute_input_checksums(logs.block_hash, logs.transaction_hash)
        if request.origins is not None:
            is_unique = ~is_continued & ~np.append(is_continued[1:], False)
            for origin in request.origins:
                await self._copy_stored_values(origin, logs, checksums, is_unique, transactions)
            self._read_recent_receipts(transactions)
            if self._portal is not None and not request.is_at_head:
                await self._portal.add_values(logs, transactions, request.priority)
        try:
            # One transaction tells whether a stall lasts, at the cost of a few calls for each retry.
            probes = [item for item in failed if list_methods(item, self._fields)][:1]
            await self._download(probes, self._fields, request.priority)
            await self._download(transactions, self._fields, request.priority)
        except RpcError:
            if len(self._unsaved) > MAX_UNSAVED_COUNT:
                self._unsaved.clear()
            self._unsaved.update(((item.block_hash, item.hash), item) for item in transactions)
            raise
        positions = logs.block_number, logs.transaction_index, logs.log_index * is_continued
        values = ([item.values[name] for item in transactions] for name in self._fields)
        return pa.table([*positions, *values, checksums], build_schema(self._fields).append(CHECKSUM_FIELD))

    async def _copy_stored_values(
        self,
        origin: RowOrigin,
        logs: LogBatch,
        checksums: NDArray[np.uint32],
        is_unique: NDArray[np.bool_],
        transactions: list[Transaction],
    ) -> None:
        """`is_unique` tells whether a log's transaction index has only one hash."""
        if (rows := await origin.read_rows(self._reader, logs)) is None:
            return
        if not (logs.source_mask & np.uint64(origin.shared_source_mask)).all():
            rows = await _add_missing_checksums(origin, rows, logs)
        indexes = find_rows(rows, logs)
        is_divided = np.append(rows["log_index"].to_numpy(), 0) > 0
        is_unique = is_unique & ~is_divided[indexes] & ~is_divided[indexes + 1]
        if origin.timeline.identity == self._identity:
            # A repair may have renumbered them. A checksum is too short to identify those of new sources.
            moved_indexes = _find_checksums(rows, logs, checksums)
            indexes = np.where(moved_indexes >= 0, moved_indexes, indexes)
        rows = rows.take(indexes.clip(0))
        known = np.flatnonzero((indexes >= 0) & origin.match_rows(rows, logs, checksums, is_unique))
        for name in set(self._fields) & set(rows.column_names):
            for index, value in zip(known.tolist(), rows[name].take(known).to_pylist(), strict=True):
                transactions[index].values.setdefault(name, value)

    def _read_recent_receipts(self, transactions: Sequence[Transaction]) -> None:
        receipts, chain_name = self._client.transport.recent_receipts, self._client.chain.definition.name
        for block_hash, items in groupby(transactions, attrgetter("block_hash")):
            if (text := receipts.take_result(chain_name, block_hash)) is not None:
                read_block_receipts(text, list(items))
            else:
                for transaction in items:
                    if (receipt := receipts.take_result(chain_name, transaction.hash)) is not None:
                        read_receipt(receipt, transaction)


async def _add_missing_checksums(origin: RowOrigin, rows: pa.Table, logs: LogBatch) -> pa.Table:
    """Compute the checksums of format 4 rows in the blocks of `logs`, from their own stored logs."""
    if origin.scan_logs is not None and rows[CHECKSUM_FIELD.name].null_count:
        scan = origin.scan_logs(logs.block_number.item(0), logs.block_number.item(-1))
        with contextlib.suppress(ObjectStoreError):  # An endpoint may still serve the fields.
            return await fill_missing_checksums(rows, scan, is_call=False)
    return rows


def _find_checksums(rows: pa.Table, logs: LogBatch, checksums: NDArray[np.uint32]) -> NDArray[np.int64]:
    """Return for each log the index of the only row of its block that has its checksum, or -1."""
    indexes: dict[tuple[int, int | None], int] = {}
    stored_keys = zip(rows["block_number"].to_pylist(), rows[CHECKSUM_FIELD.name].to_pylist(), strict=True)
    for index, key in enumerate(stored_keys):
        indexes[key] = -1 if key in indexes else index
    keys = zip(logs.block_number.tolist(), checksums.tolist(), strict=True)
    return np.array([indexes.get(key, -1) for key in keys], np.int64)


def _select_first_logs(logs: LogBatch) -> tuple[LogBatch, NDArray[np.bool_]]:
    """Return the first log of each transaction, and whether the previous transaction has the same index."""
    has_same_index = np.append(
        False, (np.diff(logs.block_number) == 0) & (np.diff(logs.transaction_index) == 0)
    )
    has_same_hash = np.append(False, (logs.transaction_hash[1:] == logs.transaction_hash[:-1]).all(axis=1))
    is_first = ~(has_same_index & has_same_hash)
    return logs.take(is_first), has_same_index[is_first]


def _format_hashes(column: NDArray[np.uint8]) -> list[str]:
    text = column.tobytes().hex()
    return [f"0x{text[start : start + 64]}" for start in range(0, len(text), 64)]
