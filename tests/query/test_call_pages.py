"""The rows of a calls table are read in bounded memory, whatever the size of its pages."""

import random

import pyarrow as pa
import pytest

from chainfill.metastore.manifest import DerivedPage, ObjectBlob
from chainfill.model.abi.call_rows import CALL_SCHEMA
from chainfill.query.derived_tables import call_pages
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.derived_pages import write_pages
from chainfill.storage.object_store.factory import open_object_store


def test_partition_has_limited_bytes():
    pages = [DerivedPage(index, index, ObjectBlob(str(index), 3 << 20, 0), 100) for index in range(100)]

    partitions = list(call_pages.group_pages(pages))

    assert [page for partition in partitions for page in partition] == pages
    assert max(sum(page.blob.size for page in partition) for partition in partitions) == 9 << 20


@pytest.mark.parametrize("has_equal_outputs", [False, True])
async def test_large_page_is_read_in_small_batches(tmp_path, has_equal_outputs):
    blobs = BlobStore(open_object_store(DirectoryLocation(tmp_path / "objects")), tmp_path / "cache", 1 << 26)
    rows = [
        {
            "block_number": index // 7,
            "key": index.to_bytes(20),
            "output": random.Random(0 if has_equal_outputs else index).randbytes(10_000),
            "error": None,
        }
        for index in range(3500)
    ]
    ranges = [(3, 99), (110, 110), (200, 480)]
    pages = await write_pages(blobs, "page", ranges, pa.Table.from_pylist(rows, CALL_SCHEMA), False)

    batches = [batch async for batch in call_pages.read_stored_rows(blobs, pages)]

    expected = [row for row in rows if any(first <= row["block_number"] <= last for first, last in ranges)]
    assert pa.Table.from_batches(batches).to_pylist() == expected
    assert max(batch.nbytes for batch in batches) < 2 * call_pages.BATCH_BYTES
