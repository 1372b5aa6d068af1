import os
from types import SimpleNamespace

import psutil
import pytest

from chainfill.storage.cache.readahead import CHUNK_BYTES, READS_BEFORE_READAHEAD, Readahead


@pytest.mark.parametrize(
    ("read_count", "free_bytes", "expected_chunks"),
    [(READS_BEFORE_READAHEAD - 1, 90, []), (20, 90, [2, 1, 0]), (20, 5, [])],
)
def test_busy_segment_is_read_ahead_once_if_memory_is_unused(
    tmp_path, monkeypatch, read_count, free_bytes, expected_chunks
):
    (path := tmp_path / "segment").write_bytes(bytes(2 * CHUNK_BYTES + 1))
    chunks, readahead = [], Readahead()
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(total=100, free=free_bytes))
    monkeypatch.setattr(os, "posix_fadvise", lambda _, offset, *rest: chunks.append(offset // CHUNK_BYTES))
    for _ in range(read_count):
        readahead.record_read(str(path))
    readahead._executor.shutdown()
    assert chunks == expected_chunks
