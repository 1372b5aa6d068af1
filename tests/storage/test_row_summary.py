from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import xxhash

from chainfill.model.logs.columns import ROW_COLUMNS
from chainfill.storage.row_summary import ContentDigest, RowCounter
from tests.model.logs.builders import build_batch
from tests.storage.builders import generate_sorted_logs


def test_digest_hashes_each_column_whatever_the_batches():
    """Stored records have this digest, so its definition must not change."""
    logs = build_batch(generate_sorted_logs(Random(1), 2500))
    columns = [*(getattr(logs, name) for name in ROW_COLUMNS), np.diff(logs.data_offsets), logs.data]
    expected = xxhash.xxh3_64_intdigest(
        b"".join(xxhash.xxh3_64_digest(column.tobytes()) for column in columns)
    )
    digest = ContentDigest()
    for start, stop in (0, 1), (1, 1300), (1300, 2500):
        digest.add_rows(logs.slice(start, stop))
    assert digest.compute_digest() == expected


def test_rows_are_counted_by_mask():
    masks = [1, 1 << 63, 1, 4, 1, 5, 4, 1 << 63]
    logs = build_batch(
        [
            replace(log, source_mask=mask)
            for log, mask in zip(generate_sorted_logs(Random(2), 8), masks, strict=True)
        ]
    )
    counter = RowCounter(has_block_counts=False)
    counter.add_rows(logs.slice(0, 4))
    counter.add_rows(logs.slice(4, 8))
    assert {entry.source_mask: entry.count for entry in counter.list_counts(9)} == Counter(masks)
