"""Size, encoding time and read time of a segment, on one core.

    python benchmarks/segment_format.py [--profile full] [--alternatives] [--responses FILE ...]

`--alternatives` adds Parquet as pyarrow writes it with zstd, in several layouts and without indexes.
`--responses` measures sizes on recorded eth_getLogs responses instead, one segment per file.
Exits with status 1 if the simulator's data misses a target.
"""

import argparse
import io
import json
import secrets
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from simulated_logs import SimulatedLogs

from chainfill.model.logs import LogBatch
from chainfill.rpc.parser.responses import parse_response
from chainfill.storage import EncodedSegment, SegmentWriter
from chainfill.storage.format import layout, whole_segment
from chainfill.storage.format.decoder import RowDecoder
from chainfill.storage.format.index_keys import Clause

ENCODE_TARGET_NS = 400
SIZE_TARGET_BYTES = 60
SEGMENT_ROWS = 256 * 1024
RESPONSE_ROWS = 9_000
REPEATS = 7
SAMPLED_CHUNKS = 40


def measure_seconds(function: Callable[[], object]) -> float:
    """Return the median CPU time."""
    durations = []
    for _ in range(REPEATS):
        start = time.process_time()
        function()
        durations.append(time.process_time() - start)
    return float(np.median(durations))


def encode_segment(batches: Sequence[LogBatch]) -> EncodedSegment:
    writer = SegmentWriter()
    for batch in batches:
        writer.append(batch)
    return writer.finish()


def decode_segment(segment: EncodedSegment, clauses: Sequence[Clause] = ()) -> Iterator[LogBatch]:
    layout.compute_checksum(segment.data)
    return whole_segment.decode_segment("benchmark", segment.data, segment.footer_size, RowDecoder(clauses))


def print_column_sizes(segment: EncodedSegment) -> None:
    metadata = pq.read_metadata(io.BytesIO(segment.data))
    groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    sizes = {
        name: sum(group.column(index).total_compressed_size for group in groups)
        for index, name in enumerate(metadata.schema.names)
    }
    sizes["index"] = layout.Footer("benchmark", segment.data[-segment.footer_size :]).index.size
    sizes["metadata"] = len(segment.data) - sum(sizes.values())
    print("  " + ", ".join(f"{name} {size / segment.row_count:.1f}" for name, size in sizes.items()))


def measure_segment(logs: LogBatch) -> float:
    batches = [logs.slice(start, start + RESPONSE_ROWS) for start in range(0, len(logs), RESPONSE_ROWS)]
    segment = encode_segment(batches)
    assert LogBatch.concatenate(list(decode_segment(segment))) == logs
    size = len(segment.data) / len(logs)
    encode_ns = (
        measure_seconds(lambda: layout.compute_checksum(encode_segment(batches).data)) / len(logs) * 1e9
    )
    decode_ns = measure_seconds(lambda: sum(map(len, decode_segment(segment)))) / len(logs) * 1e9
    # One row per row group, selected by its transaction: what a scattered lookup reads.
    rows = range(layout.ROW_GROUP_ROWS // 2, len(logs), layout.ROW_GROUP_ROWS)
    group_count = layout.Footer("benchmark", segment.data[-segment.footer_size :]).row_group_count
    clause = Clause.from_values(
        (layout.TRANSACTION_HASH, logs.transaction_hash[row].tobytes()) for row in rows
    )
    lookup_us = measure_seconds(lambda: list(decode_segment(segment, [clause]))) / group_count * 1e6
    print_result("segment, with indexes", size, encode_ns, decode_ns, lookup_us)
    print_column_sizes(segment)
    return encode_ns


def print_result(name: str, size: float, encode_ns: float, decode_ns: float, lookup_us: float) -> None:
    print(
        f"{name:42} {size:6.1f} bytes/log  encode {encode_ns:5.0f} ns/log  "
        f"decode {decode_ns:4.0f} ns/log  one row {lookup_us:6.0f} us"
    )


def convert_bytes(column: Any, is_null: Any = None) -> Any:
    validity = None if is_null is None else pa.py_buffer(np.packbits(~is_null, bitorder="little"))
    buffers = [validity, pa.py_buffer(np.ascontiguousarray(column))]
    return pa.Array.from_buffers(pa.binary(column.shape[1]), len(column), buffers)


def convert_to_table(logs: LogBatch, has_word_columns: bool) -> Any:
    integer_names = ("block_number", "block_timestamp", "transaction_index", "log_index", "source_mask")
    columns = {name: getattr(logs, name) for name in integer_names}
    columns |= {
        name: convert_bytes(getattr(logs, name)) for name in ("block_hash", "transaction_hash", "address")
    }
    for position in range(4):
        columns[f"topic{position}"] = convert_bytes(logs.topics[:, position], logs.topic_count <= position)
    if has_word_columns:
        words, starts = logs.data.reshape(-1, 32), logs.data_offsets // 32
        for position in range(np.diff(starts).max()):
            rows = starts[:-1] + position
            columns[f"word{position}"] = convert_bytes(
                words.take(rows, axis=0, mode="clip"), rows >= starts[1:]
            )
    else:
        buffers = [None, pa.py_buffer(logs.data_offsets), pa.py_buffer(logs.data)]
        columns["data"] = pa.Array.from_buffers(pa.large_binary(), len(logs), buffers)
    return pa.table(columns)


def encode_with_pyarrow(logs: LogBatch, row_group_rows: int, order: str, has_word_columns: bool) -> Any:
    if order != "block":
        key = logs.address if order == "address" else logs.topics[:, 0]
        logs = logs.take(np.argsort(key[:, :8].copy().view(np.uint64)[:, 0], kind="stable"))
    output = pa.BufferOutputStream()
    pq.write_table(
        convert_to_table(logs, has_word_columns),
        output,
        row_group_size=row_group_rows,
        compression="zstd",
        compression_level=1,
        use_dictionary=["address", "topic0", "topic1", "topic2", "topic3", "source_mask", "block_hash"],
        write_statistics=False,
    )
    return output.getvalue()


def measure_alternative(logs: LogBatch, row_group_rows: int, order: str, has_word_columns: bool) -> None:
    options = row_group_rows, order, has_word_columns
    data = encode_with_pyarrow(logs, *options)
    encode_seconds = measure_seconds(lambda: encode_with_pyarrow(logs, *options))
    file = pq.ParquetFile(pa.BufferReader(data))
    indexes = range(file.num_row_groups)
    decode_seconds = measure_seconds(
        lambda: [file.read_row_group(index, use_threads=False) for index in indexes]
    )
    print_result(
        f"zstd, {row_group_rows} rows, {order} order, {'word columns' if has_word_columns else 'raw data'}",
        len(data) / len(logs),
        encode_seconds / len(logs) * 1e9,
        decode_seconds / len(logs) * 1e9,
        decode_seconds / len(indexes) * 1e6,
    )


def read_segment_rows(source: SimulatedLogs, first_block: int, last_block: int) -> LogBatch:
    batches: list[LogBatch] = []
    for batch in source.iterate_batches(first_block, last_block):
        batches.append(batch)
        if sum(map(len, batches)) >= SEGMENT_ROWS:
            break
    return LogBatch.concatenate(batches).slice(0, SEGMENT_ROWS)


def estimate_chain_size(source: SimulatedLogs) -> float:
    """Return bytes per event, from the first segments of evenly spaced chunks, weighted by density."""
    sizes, densities = [], []
    chunk_size = source.definition.chunk_size
    for first_block in range(0, source.last_block, max(chunk_size, source.last_block // SAMPLED_CHUNKS)):
        if len(
            logs := read_segment_rows(source, first_block, min(first_block + chunk_size, source.last_block))
        ):
            block_count = logs.block_number[-1] - first_block + 1 if len(logs) == SEGMENT_ROWS else chunk_size
            sizes.append(len(encode_segment([logs]).data) / len(logs))
            densities.append(len(logs) / block_count)
    return float(np.average(sizes, weights=densities))


def read_recorded_logs(path: Path) -> LogBatch:
    """Accepts a JSON-RPC response, a batch of them, or a list of {request, response}."""
    document = json.loads(path.read_text())
    responses = [
        entry.get("response", entry) for entry in (document if isinstance(document, list) else [document])
    ]
    replies = parse_response(json.dumps(responses).encode())
    logs = LogBatch.concatenate([reply.logs for reply in replies if reply.logs is not None]).sort_unique()
    return replace(logs, source_mask=np.ones(len(logs), np.uint64))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30))
    parser.add_argument("--profile", default="full")
    parser.add_argument("--alternatives", action="store_true")
    parser.add_argument("--responses", type=Path, nargs="+", default=[])
    arguments = parser.parse_args()
    for path in arguments.responses:
        logs = read_recorded_logs(path)
        segment = encode_segment([logs])
        assert LogBatch.concatenate(list(decode_segment(segment))) == logs
        zstd_size = len(encode_with_pyarrow(logs, len(logs), "block", False))
        print(
            f"{path.name}: {len(logs)} logs, segment {len(segment.data) / len(logs):.1f} bytes/log, "
            f"zstd without indexes {zstd_size / len(logs):.1f}"
        )
        print_column_sizes(segment)
    if arguments.responses:
        return 0

    source = SimulatedLogs(arguments.seed, arguments.profile)
    logs = read_segment_rows(source, source.last_block // 2, source.last_block)
    print(f"seed {arguments.seed}: {len(logs)} logs in {len(np.unique(logs.block_number))} blocks")
    encode_ns = measure_segment(logs)
    size = estimate_chain_size(source)
    print(f"whole chain, estimated from a sample of its chunks: {size:.1f} bytes/log")
    if arguments.alternatives:
        for options in [
            (2048, "block", False),
            (16_384, "block", False),
            (2048, "address", False),
            (16_384, "address", False),
            (16_384, "block", True),
            (16_384, "event", True),
        ]:
            measure_alternative(logs, *options)
    return int(size > SIZE_TARGET_BYTES or encode_ns > ENCODE_TARGET_NS)


if __name__ == "__main__":
    sys.exit(main())
