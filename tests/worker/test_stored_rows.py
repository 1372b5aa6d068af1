"""The stored rows of a verification task."""

from types import SimpleNamespace

from chainfill.metastore.manifest import ManifestEntry, RecordKind, RowCount
from chainfill.worker.tasks.verification.stored_rows import StoredRows


def build_record(source, first_block, last_block, row_count):
    return ManifestEntry(
        id=f"{source}{first_block}",
        kind=RecordKind.EVENTS,
        first_block=first_block,
        last_block=last_block,
        last_block_hash=b"",
        sources=(source,),
        row_counts=(RowCount(last_block, 1, row_count),),
    )


def test_rows_of_a_block_are_estimated_from_the_densest_record_of_each_partition():
    definition = SimpleNamespace(sources=[SimpleNamespace(fingerprint=name) for name in "ab"])
    records = [
        build_record("a", 0, 99, 10),
        build_record("b", 0, 199, 400),
        build_record("a", 100, 109, 50_000),
    ]
    stored = StoredRows(None, SimpleNamespace(definition=definition), records)
    windows = range(100), range(90, 101), range(200, 264)
    assert list(map(stored.estimate_block_rows, windows)) == [3, 5_003, 1]
