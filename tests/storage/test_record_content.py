"""Reading single rows of a record."""

import random

import numpy as np
import pytest

from chainfill.metastore.manifest import RecordKind
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.record_builder import RecordBuilder
from chainfill.storage.record_content import read_first_rows, read_last_rows
from tests.model.logs.builders import Log, build_batch


@pytest.mark.parametrize("last_block", [9, 30_000])
async def test_first_and_last_rows_are_those_of_the_requested_blocks(tmp_path, last_block):
    generator = random.Random(1)
    blobs = BlobStore(open_object_store(DirectoryLocation(tmp_path / "objects")), tmp_path / "cache", 1 << 20)
    hashes = {number: generator.randbytes(32) for number in range(3, last_block, 3)}
    logs = [
        Log(
            number,
            log_index=index,
            block_hash=block_hash,
            address=generator.randbytes(20),
            data=b"x" * (600_000 if number == 3 and not index else 32),
        )
        for number, block_hash in hashes.items()
        for index in range(2_000 if number == 300 else 5)
    ]
    builder = RecordBuilder(RecordKind.EVENTS, ("source",), 1, 8_192)
    builder.append(build_batch(logs).select(np.ones(len(logs), np.uint64)), last_block, bytes(32))
    builder.finish()
    record = await builder.save(blobs, "chain", 0)
    numbers = sorted({0, 3, 300, last_block - 3, last_block, *generator.choices(range(last_block), k=500)})

    batches = await read_first_rows(blobs, record, numbers)

    found = [(rows.block_number.tolist(), rows.block_hash.tobytes()) for rows in batches]
    assert found == [([number], hashes[number]) for number in numbers if number in hashes]
    for number in {*numbers[:3], *numbers[::20], 300, 301, last_block + 5}:
        rows = await read_last_rows(blobs, record, range(number + 1))
        assert rows.block_number[-1:].tolist() == [block for block in hashes if block <= number][-1:]
        assert not await read_last_rows(blobs, record, range(3 * number + 1, 3 * number + 3))
