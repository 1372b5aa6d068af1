"""The digests of a record's children decide whether a lost object had those that were fetched again."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.repair.child_digests import maintain_child_digests
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AddRecord, BlockId, RecordKind
from chainfill.model.matching import Children
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.record_builder import RecordBuilder
from chainfill.storage.record_comparison import LOST_CHILDREN_DESCRIPTION, compare_records
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import Log, build_batch

STORED_ROWS = [(1, 10, 0), (1, 11, 1), (2, 12, 1), (8, 13, 1)]


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(open_object_store(DirectoryLocation(tmp_path)), tmp_path / "cache", 0)


async def save_record(blobs, sources, rows, last_block=9):
    """Each row has a child's block, the bytes of its address, and its source's index."""
    blocks, addresses, indexes = np.array(rows).T
    children = Children(
        addresses.astype(np.uint8).repeat(20).reshape(-1, 20), blocks, indexes.astype(np.uint8)
    )
    builder = RecordBuilder(RecordKind.CHILDREN, sources, 0, max_inline_bytes=0, has_block_counts=True)
    builder.append(
        build_batch([Log(block_number=1, source_mask=2 ** len(sources) - 1)]), last_block, b"", children
    )
    builder.finish()
    return await builder.save(blobs, "chain", 0)


async def compare_with_lost_record(blobs, directory, stored, fetched):
    for blob in stored.object_blobs:
        (directory / blob.key).unlink(missing_ok=True)
    change = (await compare_records(blobs, stored, fetched)).child_set_change
    return change and change.description


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ([(1, 11, 0), (2, 12, 0), (8, 13, 0)], None),
        ([(2, 12, 0), (1, 11, 0), (8, 13, 0)], None),
        ([(1, 11, 0), (2, 99, 0), (8, 13, 0)], LOST_CHILDREN_DESCRIPTION),
        ([(1, 11, 0), (3, 12, 0), (8, 13, 0)], LOST_CHILDREN_DESCRIPTION),
        ([(1, 11, 0), (2, 12, 0)], LOST_CHILDREN_DESCRIPTION),
    ],
)
async def test_lost_children_are_compared_for_each_source(blobs, tmp_path, rows, expected):
    stored = await save_record(blobs, ("removed", "kept"), STORED_ROWS)
    fetched = await save_record(blobs, ("kept",), rows)

    assert await compare_with_lost_record(blobs, tmp_path, stored, fetched) == expected


@pytest.mark.parametrize("last_block", [9, 5], ids=["earlier release", "clipped"])
async def test_record_without_digests_gets_them(blobs, tmp_path, last_block):
    record = await save_record(blobs, ("removed", "kept"), STORED_ROWS)
    record = replace(record, child_digests=()) if last_block == 9 else record.clip_blocks(BlockId(5, b""))
    (state := ChainState()).apply(1, [AddRecord(record)])

    async def commit(decide):
        state.apply(state.sequence + 1, decide())

    async def has_committed():
        return state.sequence > 1

    task = asyncio.create_task(maintain_child_digests(state, SimpleNamespace(commit=commit), blobs))
    await wait_until_async(has_committed, "the digests")
    task.cancel()

    rows = [(block, address, 0) for block, address, index in STORED_ROWS if index and block <= last_block]
    fetched = await save_record(blobs, ("kept",), rows, last_block)
    assert await compare_with_lost_record(blobs, tmp_path, state.records[record.id], fetched) is None
    assert state.objects.blobs.keys() == {blob.key for blob in record.object_blobs}
