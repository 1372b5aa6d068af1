"""Prepares the operations that cut records at a block. The rows below it are counted, and kept."""

import dataclasses
import time
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, ManifestEntry, ObjectBlob
from chainfill.metastore.operations import (
    ChildSetChange,
    InvalidateSources,
    Reorg,
    find_straddling_records,
    list_unclippable_records,
)
from chainfill.metastore.source_dependencies import find_invalidated_fingerprints
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.record_builder import create_id
from chainfill.storage.record_content import read_record_rows
from chainfill.storage.row_summary import RowCounter


async def prepare_invalidation(
    state: ChainState,
    blobs: BlobStore,
    fetch_block_hash: Callable[[int], Awaitable[bytes]],
    change: ChildSetChange,
    branch_epoch: int,
) -> InvalidateSources:
    """Raises `RpcError`, and `ObjectStoreError` while a record is neither readable nor lost."""
    fingerprints = find_invalidated_fingerprints(state, change.fingerprint)
    last_block = change.block_number - 1
    prefixes: tuple[ManifestEntry, ...] = ()
    if records := find_straddling_records(state, fingerprints, change.block_number):
        last_hash = state.get_block_hash(last_block) or await fetch_block_hash(last_block)
        prefixes, lost_records = await _build_prefixes(blobs, records, BlockId(last_block, last_hash))
        if lost_records:
            # Their repair would need the corrected child set, so they are discarded whole.
            change = replace(change, block_number=min(record.first_block for record in lost_records))
            return await prepare_invalidation(state, blobs, fetch_block_hash, change, branch_epoch)
    return InvalidateSources(change, branch_epoch, fingerprints, prefixes, time.time())


async def add_reorg_prefixes(state: ChainState, blobs: BlobStore, reorg: Reorg) -> Reorg:
    """Only a reorg below finality reads objects. A lost record is discarded whole.

    Raises `RpcError`, which ends the follower's step, while a record is neither readable nor lost.
    """
    records = list_unclippable_records(state, reorg.ancestor.number)
    try:
        prefixes, lost_records = await _build_prefixes(blobs, records, reorg.ancestor)
    except ObjectStoreError as error:
        raise RpcError(f"the rollback to block {reorg.ancestor.number} waits for {error}") from error
    lost_ids = frozenset(record.id for record in lost_records)
    return dataclasses.replace(reorg, prefixes=prefixes, lost_record_ids=lost_ids)


async def _build_prefixes(
    blobs: BlobStore, records: Iterable[ManifestEntry], last_block: BlockId
) -> tuple[tuple[ManifestEntry, ...], tuple[ManifestEntry, ...]]:
    """Return the prefixes of the readable records, and the lost records. Raises `ObjectStoreError`."""
    prefixes, lost_records, errors = [], [], []
    for record in records:
        try:
            prefixes.append(await _build_prefix(blobs, record, last_block))
        except ObjectStoreError as error:
            assert isinstance(record.logs, ObjectBlob)
            if blobs.damage.watch_object(record.logs) is ObjectCondition.LOST:
                lost_records.append(record)
            else:
                errors.append(error)  # Raised last, so that all objects are watched at the same time.
    if errors:
        raise errors[0]
    return tuple(prefixes), tuple(lost_records)


async def _build_prefix(blobs: BlobStore, record: ManifestEntry, last_block: BlockId) -> ManifestEntry:
    prefix = replace(record.clip_blocks(last_block), id=create_id())
    if record.has_block_counts:
        return prefix
    counter = RowCounter(has_block_counts=False)
    async for rows in read_record_rows(blobs, prefix):
        counter.add_rows(rows)
    prefix = replace(prefix, row_counts=counter.list_counts(last_block.number))
    return replace(prefix, void_row_count=record.void_row_count + record.row_count - prefix.row_count)
