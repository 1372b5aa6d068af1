import io
import json
import struct
from itertools import pairwise
from random import Random

import duckdb
import numpy as np
import pyarrow.parquet
import pytest

from chainfill.model.logs import LogBatch
from chainfill.rpc.parser.responses import parse_response
from chainfill.storage import ObjectStoreError, SegmentWriter
from chainfill.storage.format import layout
from chainfill.storage.format.index_keys import Clause, is_indexed_in_data
from chainfill.storage.format.segment_index import SegmentIndex, mark_row_groups
from tests.model.logs.builders import Log, build_batch
from tests.storage.builders import decode_segment, encode_segment, generate_sorted_logs, list_row_groups


def unpack_word(packed, offset, dictionary):
    """Return a word and the offset after it. Follows docs/storage-format.md, not the decoder."""
    header, start = packed[offset], offset + 1
    if header == 0xFF:
        return find_word(packed[start : start + 3], dictionary), start + 3
    if header < 0x80:
        stop = start + header // 8
        return (bytes([header % 8]) + packed[start:stop]).rjust(32, b"\0"), stop
    value = packed[start : start + header % 32 + 1]
    words = [value.rjust(32, b"\0"), value.rjust(32, b"\xff"), value.ljust(32, b"\0"), value]
    return words[header // 32 - 4], start + len(value)


def find_word(reference, dictionary):
    page_number, offset = struct.unpack("<BH", reference)
    (page_start,) = struct.unpack_from("<I", dictionary, 4 * page_number)
    return unpack_word(dictionary, page_start + offset, None)[0]


def convert_parquet_rows(rows):
    logs = []
    fields = {}
    dictionary = None
    for row in rows:
        dictionary = row.pop("dictionary") or dictionary
        topics = [row.pop(f"topic{index}") for index in range(4)]
        row["topics"] = tuple(find_word(topic, dictionary) for topic in topics if topic is not None)
        row["address"] = find_word(row["address"], dictionary)[12:]
        packed, offset, row["data"] = row.pop("packed_data"), 0, b""
        while offset < len(packed):
            word, offset = unpack_word(packed, offset, dictionary)
            row["data"] += word
        row["source_mask"] %= 1 << 64
        fields |= {name: value for name, value in row.items() if value is not None}
        logs.append(Log(**fields))
    return logs


@pytest.mark.parametrize("count", [0, 1, 2, 31, 33, 129, 130, 1535, 1536, 3071, 3072, 9000])
def test_round_trip_for_any_division_into_batches(count):
    random = Random(count)
    logs = build_batch(generate_sorted_logs(random, count))
    for cut_count in (0, 1, 3, 40):
        cuts = [0, *sorted(random.randint(0, count) for _ in range(cut_count)), count]
        segment = encode_segment(*(logs.slice(*bounds) for bounds in pairwise(cuts)))
        assert segment.row_count == count
        assert decode_segment(segment) == logs
        assert decode_segment(segment, descending=True) == logs.take(np.arange(count)[::-1])


@pytest.mark.parametrize("count", [0, 1, 2, 33, 130, 700, 5000])
def test_parquet_libraries_read_the_same_rows(count, tmp_path):
    logs = generate_sorted_logs(Random(count), count)
    segment = encode_segment(build_batch(logs))
    assert convert_parquet_rows(pyarrow.parquet.read_table(io.BytesIO(segment.data)).to_pylist()) == logs
    (tmp_path / "segment.parquet").write_bytes(segment.data)
    relation = duckdb.connect().read_parquet(str(tmp_path / "segment.parquet"))
    rows = [dict(zip(relation.columns, row, strict=True)) for row in relation.fetchall()]
    assert convert_parquet_rows(rows) == logs


def test_round_trip_of_recorded_logs(real_data_directory):
    for name in ("eth-13000000-13000001-all", "eth-3999990-4000000-all", "eth-deposit-contract"):
        exchange = json.loads((real_data_directory / "logs" / f"{name}.json").read_text())[0]
        logs = parse_response(json.dumps(exchange["response"]).encode())[0].logs.sort_unique()
        assert len(logs) > 100
        assert decode_segment(encode_segment(logs)) == logs


def test_large_data_limits_the_row_group():
    random = Random(1)
    sizes = [300_000] * 7 + [3_000_001, 0]
    logs = build_batch(
        [Log(log_index=index, data=random.randbytes(size)) for index, size in enumerate(sizes)]
    )
    segment = encode_segment(logs)
    assert decode_segment(segment) == logs
    assert len(list_row_groups(segment)) == 5


def test_rows_in_which_nothing_repeats_fit_the_buffers():
    random = Random(2)
    logs = [
        Log(
            block_number=index << 50 | random.getrandbits(50),
            block_timestamp=random.getrandbits(63),
            transaction_index=random.getrandbits(32),
            log_index=random.getrandbits(32),
            address=random.randbytes(20),
            topics=tuple(random.randbytes(32) for _ in range(4)),
            data=random.randbytes(32 * 10),
            block_hash=random.randbytes(32),
            transaction_hash=random.randbytes(32),
            source_mask=random.getrandbits(64),
        )
        for index in range(layout.MAX_ROW_GROUP_ROWS - 1)
    ]
    assert decode_segment(encode_segment(build_batch(logs))) == build_batch(logs)


@pytest.mark.parametrize("topic_size", [32, 12], ids=["too many values", "one page overflows"])
def test_full_dictionary_is_followed_by_another(topic_size):
    random = Random(topic_size)
    logs = [
        Log(
            log_index=index,
            topics=tuple(random.randbytes(topic_size).ljust(32, b"\0") for _ in range(4)),
            data=random.randbytes(32 * 12 * (topic_size == 32)),
        )
        for index in range(11_000)
    ]
    segment = encode_segment(build_batch(logs))
    assert layout.Footer("test", segment.data[-segment.footer_size :]).dictionary_count > 1
    assert decode_segment(segment) == build_batch(logs)
    assert convert_parquet_rows(pyarrow.parquet.read_table(io.BytesIO(segment.data)).to_pylist()) == logs


@pytest.mark.parametrize("seed", range(6))
def test_index_and_row_selection_find_every_value(seed):
    random = Random(seed)
    logs = generate_sorted_logs(random, 4500)
    segment = encode_segment(build_batch(logs))
    footer = layout.Footer("test", segment.data[-segment.footer_size :])
    index = segment.data[footer.index.offset :][: footer.index.size]
    postings = SegmentIndex(index, footer.row_group_count, footer.key_count).decode_postings()

    def list_values(log):
        words = [log.data[32 * position :][:32] for position in range(len(log.data) // 32)]
        return [
            (layout.ADDRESS, log.address),
            (layout.TRANSACTION_HASH, log.transaction_hash),
            *enumerate(log.topics, layout.TOPIC0),
            *(
                (layout.PACKED_DATA, word)
                for word in words[: layout.INDEXED_DATA_WORDS]
                if is_indexed_in_data(word)
            ),
        ]

    def get_identity(column, value):
        return column, value[-20:] if column >= layout.TOPIC0 else value

    identities = [{get_identity(*entry) for entry in list_values(log)} for log in logs]
    for log in random.sample(logs, 6):
        for entry in list_values(log):
            clause = Clause.from_values([entry])
            expected = [
                other
                for other, values in zip(logs, identities, strict=True)
                if get_identity(*entry) in values
            ]
            assert decode_segment(segment, [clause]) == build_batch(expected)
            position = log.block_number, log.transaction_index, log.log_index
            groups = map(
                footer.get_row_group,
                np.flatnonzero(mark_row_groups(postings, footer.row_group_count, [clause])),
            )
            assert any(group.first_position <= position <= group.last_position for group in groups)
    absent = Clause.from_values([(layout.TRANSACTION_HASH, random.randbytes(32))])
    assert not any(mark_row_groups(postings, footer.row_group_count, [absent]))


@pytest.mark.parametrize("batch_sizes", [[4000], [2000, 2000], [1999, 2001]])
def test_unsorted_or_repeated_rows_are_refused(batch_sizes):
    logs = build_batch([Log(log_index=index) for index in [*range(2000), *range(1999, 3999)]])
    with pytest.raises(ValueError, match=r"sorted|does not follow"):
        encode_segment(*(logs.slice(*bounds) for bounds in pairwise(np.cumsum([0, *batch_sizes]))))


def test_writer_keeps_no_reference_to_its_input():
    logs = build_batch(generate_sorted_logs(Random(3), 100))
    expected = LogBatch.from_bytes(logs.to_bytes())
    writer = SegmentWriter()
    writer.append(logs)
    logs.address[:] = 0
    logs.data[:] = 0
    assert decode_segment(writer.finish()) == expected


def test_other_format_version_is_refused():
    segment = encode_segment()
    with pytest.raises(ObjectStoreError, match="format version 2"):
        layout.Footer("test", b"\2" + segment.data[-segment.footer_size + 1 :])
