import pickle
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from chainfill.model.logs import ConflictingLogsError, CorruptColumnsError, LogBatch
from chainfill.model.logs.columns import COLUMN_NAMES
from chainfill.model.matching import Children
from tests.model.logs.builders import Log, build_batch, generate_log


def get_key(log):
    return log.block_number, log.transaction_index, log.log_index


@pytest.fixture
def logs():
    random = Random(1)
    return sorted((replace(generate_log(random), log_index=index << 24) for index in range(200)), key=get_key)


@pytest.mark.parametrize("rows", [[], [0], [199, 3, 3, 0], [-1], range(200)])
def test_take_returns_the_rows_in_the_given_order(logs, rows):
    assert build_batch(logs).take(rows) == build_batch([logs[row] for row in rows])


def test_take_refuses_a_row_out_of_range(logs):
    with pytest.raises(IndexError):
        build_batch(logs).take([200])


@pytest.mark.parametrize(("start", "stop"), [(0, 200), (5, 17), (17, 5), (190, 500), (200, 200), (0, 0)])
def test_slice_agrees_with_list_slicing(logs, start, stop):
    assert build_batch(logs).slice(start, stop) == build_batch(logs[start:stop])


def test_slice_blocks_includes_both_ends(logs):
    expected = [log for log in logs if 2 <= log.block_number <= 5]
    assert {2, 5} <= {log.block_number for log in expected}
    assert build_batch(logs).slice_blocks(2, 5) == build_batch(expected)


def test_concatenate_inverts_slice(logs):
    batch = build_batch(logs)
    parts = [batch.slice(0, 7), LogBatch.empty(), batch.slice(7, 150), batch.slice(150, 200)]
    assert LogBatch.concatenate(parts) == batch
    assert LogBatch.concatenate([]) == build_batch([])


@pytest.mark.parametrize("masks", [[0], [1 << 63], [0, 5, 0, 1 << 63]])
def test_select_keeps_the_rows_with_a_mask(logs, masks):
    source_mask = np.resize(np.array(masks, np.uint64), len(logs))
    expected = [replace(log, source_mask=mask) for log, mask in zip(logs, source_mask, strict=True) if mask]
    assert build_batch(logs).select(source_mask) == build_batch(expected)


def test_sort_unique_does_not_copy_a_sorted_batch(logs):
    batch = build_batch(logs)
    assert batch.sort_unique() is batch


def test_sort_unique_sorts_and_merges_copies(logs):
    rows = [replace(log, source_mask=1, block_timestamp=0) for log in logs]
    rows += [replace(log, source_mask=mask) for log in logs for mask in (2, 1 << 63)]
    Random(2).shuffle(rows)
    expected = [replace(log, source_mask=1 << 63 | 3) for log in logs]
    assert build_batch(rows).sort_unique() == build_batch(expected)


def test_sort_unique_keeps_logs_whose_index_restarts_in_each_transaction():
    logs = [Log(1, 0, 0), Log(1, 0, 0xFFFFFFFF), Log(1, 1, 0), Log(1, 0xFFFFFFFF, 0), Log(2, 0, 0)]
    assert build_batch(logs[::-1]).sort_unique() == build_batch(logs)


@pytest.mark.parametrize(
    ("change", "column"),
    [
        ({"block_hash": b"\1" * 32}, "block_hash"),
        ({"transaction_hash": b"\1" * 32}, "transaction_hash"),
        ({"address": b"\1" * 20}, "address"),
        ({"topics": ()}, "topic_count"),
        ({"topics": (b"\1" * 32,)}, "topics"),
        ({"data": b"ab\0"}, "data"),
        ({"data": b"xb"}, "data"),
    ],
)
def test_sort_unique_names_the_conflict(change, column):
    log = Log(7, 8, 9, topics=(bytes(32),), data=b"ab")
    earlier = Log(1, data=b"abc")
    with pytest.raises(ConflictingLogsError, match=f"block_number 7, .* log_index 9 differ in {column}$"):
        build_batch([earlier, earlier, log, replace(log, **change)]).sort_unique()


@pytest.mark.parametrize("row_count", [0, 1, 197])
def test_bytes_round_trip(logs, row_count):
    batch = build_batch([replace(log, source_mask=1 << 63) for log in logs]).slice(3, 3 + row_count)
    assert LogBatch.from_bytes(batch.to_bytes()) == batch


def test_from_bytes_detects_every_changed_byte_and_truncation(logs):
    data = build_batch(logs[:2]).to_bytes()
    for index in range(len(data)):
        for damaged in (data[:index], data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]):
            with pytest.raises(CorruptColumnsError):
                LogBatch.from_bytes(damaged)


def test_from_bytes_refuses_other_content():
    with pytest.raises(CorruptColumnsError, match="tag"):
        LogBatch.from_bytes(Children.empty().to_bytes())


@pytest.mark.parametrize("batch_count", [0, 1, 2, 3, 7, 64])
@pytest.mark.parametrize("is_sorted", [True, False])
def test_merge_returns_each_log_of_any_batch_once(logs, batch_count, is_sorted):
    random = Random(batch_count)
    logs = [replace(log, transaction_index=random.choice([0, 1, 2**31, 2**32 - 1])) for log in logs]
    logs = [replace(log, source_mask=random.randrange(3)) for log in logs]
    parts = [random.sample(logs, random.randrange(60)) for _ in range(batch_count)]
    batches = [build_batch(sorted(part, key=get_key) if is_sorted else part) for part in parts]
    expected = sorted({get_key(log): log for part in parts for log in part}.values(), key=get_key)
    assert LogBatch.merge(batches) == build_batch(expected)
    matched = [log for log in expected if log.source_mask]
    assert LogBatch.merge(batches, drops_unmatched=True) == build_batch(matched)


def test_take_refuses_columns_of_inconsistent_sizes(logs):
    batch = build_batch(logs)
    with pytest.raises(ValueError, match="inconsistent sizes"):
        replace(batch, source_mask=batch.source_mask[:10]).take([50])


def test_lazy_merge_gives_the_rows_of_an_eager_one(logs, monkeypatch):
    monkeypatch.setattr("chainfill.model.logs.batch.MIN_LAZY_ROW_COUNT", 1)
    logs = [replace(log, source_mask=index % 5) for index, log in enumerate(logs)]
    expected = sorted((log for log in logs if log.source_mask), key=get_key)
    merged = LogBatch.merge([build_batch(logs[start::3]) for start in range(3)], drops_unmatched=True)
    assert merged.materialize() is not merged
    part = merged.slice(7, 40)
    assert part.materialize() == part == LogBatch.from_bytes(part.to_bytes()) == build_batch(expected[7:40])
    assert part.take([-1, 2]) == build_batch([expected[39], expected[9]])
    with pytest.raises(IndexError):
        part.take([33])


def test_views_of_views_keep_their_rows_and_masks(logs):
    masks = np.arange(1, 51, dtype=np.uint64)
    view = build_batch(logs).copy().slice(10, 60).with_source_mask(masks).slice(5, 20)
    expected = build_batch([replace(log, source_mask=index) for index, log in enumerate(logs[15:30], 6)])
    assert view.copy().to_bytes() == view.to_bytes() == expected.to_bytes()
    assert pickle.loads(pickle.dumps(view)) == expected


@pytest.mark.parametrize("name", [name for name in COLUMN_NAMES if name != "data_offsets"])
def test_batches_that_differ_in_one_column_are_not_equal(logs, name):
    batch = build_batch(logs)
    changed = batch.copy()
    assert changed == batch
    getattr(changed, name).reshape(-1)[-1] ^= 1
    assert changed != batch
