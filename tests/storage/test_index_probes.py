import contextlib
from random import Random

from chainfill.storage import BlobStore
from chainfill.storage.format import layout
from chainfill.storage.index.keys import Clause
from chainfill.storage.index.segment_index import mark_row_groups
from chainfill.storage.reader import SegmentReader
from tests.model.logs.builders import build_batch
from tests.storage.builders import encode_segment, generate_sorted_logs
from tests.storage.storage_nodes import StorageCluster


async def test_holder_returns_the_bitmap_of_an_intact_index_only(tmp_path):
    logs = generate_sorted_logs(Random(1), 10_000)
    clauses = [Clause.from_values([(layout.TRANSACTION_HASH, logs[5000].transaction_hash)])]
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await cluster.start_nodes("abc")
        blobs = BlobStore(cluster.objects, tmp_path / "writer", None)
        blob = await blobs.put_segment("chain.0/0/a.parquet", encode_segment(build_batch(logs)))
        local_reader = SegmentReader(blobs)
        expected = bytes(mark_row_groups(*await local_reader.read_postings(blob), clauses))
        assert set(expected) == {0, 1}
        assert await local_reader.probe_remote_index(blob, clauses) is None

        reader = SegmentReader(BlobStore(cluster.objects, tmp_path / "reader", None))
        for name in "abc":
            assert await reader.probe_remote_index(blob, clauses) == expected
            content = bytearray((path := tmp_path / name / blob.key).read_bytes())
            content[blob.index_offset + 20] ^= 1
            path.write_bytes(content)
        assert await reader.probe_remote_index(blob, clauses) is None
