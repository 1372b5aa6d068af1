"""A repair reports exactly the rows that it changes, also when the stored object is lost."""

import dataclasses
import random

import numpy as np
import pytest

from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.record_builder import RecordBuilder
from chainfill.storage.record_comparison import compare_records
from tests.model.logs.builders import Log, build_batch

LAST_BLOCK = 20_000
TOPIC = b"\x07" * 32
ADDRESSES = {"even": b"\x02" * 20, "odd": b"\x01" * 20}
LOGS = [
    Log(number, address=ADDRESSES["odd" if number % 2 else "even"], topics=(TOPIC,), data=b"%d" % number)
    for number in range(1, LAST_BLOCK + 1)
]


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(open_object_store(DirectoryLocation(tmp_path / "objects")), tmp_path / "cache", 1 << 20)


async def save_record(blobs, logs, sources=("even", "odd"), batch_size=3_000):
    builder = RecordBuilder(RecordKind.EVENTS, sources, 1, 0)
    for start in range(0, len(logs), batch_size):
        rows = logs[start : start + batch_size]
        masks = [1 << [ADDRESSES[name] for name in sources].index(log.address) for log in rows]
        builder.append(build_batch(rows).select(np.array(masks, np.uint64)), LAST_BLOCK, bytes(32))
    builder.finish()
    return await builder.save(blobs, "chain", 0)


@pytest.mark.parametrize("fault", ["omitted", "false", "altered"])
@pytest.mark.parametrize("index", [0, random.Random(1).randrange(LAST_BLOCK), LAST_BLOCK - 1])
async def test_change_names_the_source_block_and_contract_of_the_row(blobs, fault, index):
    log = LOGS[index]
    altered = [dataclasses.replace(log, data=b"other")] if fault == "altered" else []
    versions = [[*LOGS[:index], *altered, *LOGS[index + 1 :]], LOGS][:: -1 if fault == "false" else 1]
    stored = await save_record(blobs, versions[0])
    fetched = await save_record(blobs, versions[1], ("odd", "even"), batch_size=7_001)

    difference = await compare_records(blobs, stored, fetched)

    values = map(frozenset, (["odd" if index % 2 == 0 else "even"], [log.address], [TOPIC]))
    assert difference.changes == (Change(ChangeReason.REPAIR, index, index + 1, *values, RecordKind.EVENTS),)


async def test_equal_rows_in_another_layout_are_no_change(blobs):
    fetched = await save_record(blobs, LOGS, ("odd", "even"), batch_size=7_001)
    assert (await compare_records(blobs, await save_record(blobs, LOGS), fetched)).changes == ()


async def test_lost_object_is_compared_by_its_digest(blobs):
    stored = await save_record(blobs, LOGS)
    await blobs.objects.delete([stored.logs.key])
    equal = await save_record(blobs, LOGS, batch_size=7_001)
    altered = await save_record(blobs, [*LOGS[:-1], dataclasses.replace(LOGS[-1], data=b"other")])

    assert equal.logs.checksum != stored.logs.checksum
    assert (await compare_records(blobs, stored, equal)).changes == ()
    [change] = (await compare_records(blobs, stored, altered)).changes
    assert (change.ancestor_block, change.last_block, change.sources) == (0, LAST_BLOCK, {"even", "odd"})
