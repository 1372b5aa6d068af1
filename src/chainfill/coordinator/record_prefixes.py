"""Prepares the operations that cut records at a block. The rows below it are counted, and kept."""

import contextlib
import dataclasses
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, ManifestEntry
from chainfill.metastore.operations import (
    ChildSetChange,
    InvalidateSources,
    Reorg,
    find_straddling_records,
    list_unclippable_records,
)
from chainfill.metastore.source_dependencies import find_dependent_fingerprints
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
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
    fingerprints = frozenset(find_dependent_fingerprints(state, [change.fingerprint]))
    last_block, prefixes = change.block_number - 1, []
    last_hash = state.get_block_hash(last_block)
    for record in find_straddling_records(state, fingerprints, change.block_number):
        last_hash = last_hash or await fetch_block_hash(last_block)
        try:
            prefixes.append(await _build_prefix(blobs, record, BlockId(last_block, last_hash)))
        except (MissingObjectError, CorruptObjectError):
            # Its repair would need the corrected child set, so the lost record is discarded whole.
            change = replace(change, block_number=record.first_block)
            return await prepare_invalidation(state, blobs, fetch_block_hash, change, branch_epoch)
    return InvalidateSources(change, branch_epoch, fingerprints, tuple(prefixes), time.time())


async def add_reorg_prefixes(state: ChainState, blobs: BlobStore, reorg: Reorg) -> Reorg:
    """Only a reorg below finality reads objects. A record that can't be read is discarded whole."""
    prefixes = []
    for record in list_unclippable_records(state, reorg.ancestor.number):
        with contextlib.suppress(ObjectStoreError):
            prefixes.append(await _build_prefix(blobs, record, reorg.ancestor))
    return dataclasses.replace(reorg, prefixes=tuple(prefixes))


async def _build_prefix(blobs: BlobStore, record: ManifestEntry, last_block: BlockId) -> ManifestEntry:
    prefix = replace(record.clip_blocks(last_block), id=create_id())
    if record.has_block_counts:
        return prefix
    counter = RowCounter(has_block_counts=False)
    async for rows in read_record_rows(blobs, prefix):
        counter.add_rows(rows)
    prefix = replace(prefix, row_counts=counter.list_counts(last_block.number))
    return replace(prefix, void_row_count=record.void_row_count + record.row_count - prefix.row_count)
