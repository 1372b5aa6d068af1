"""Loads the kernels of the read path, which would otherwise delay the first query."""

import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np

from chainfill.model import abi
from chainfill.model.config.model import ChainDefinition, FactoryRule, Source
from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import ROW_COLUMNS
from chainfill.model.matching import ChildSet, Matcher
from chainfill.model.matching.sealed_children import warm_up_sealed_children
from chainfill.query.filters import build_event_filter
from chainfill.query.segments.row_filter import filter_logs
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import FOOTER_HEADER, SEGMENT_FORMAT_VERSION
from chainfill.storage.format.segment_index import SegmentIndex, mark_row_groups
from chainfill.storage.format.whole_segment import decode_segment
from chainfill.storage.key_runs.entries import list_page_entries
from chainfill.storage.key_runs.runs import MemoryRun
from chainfill.storage.key_runs.search import KeyQuery, search_runs
from chainfill.storage.shard_index.manifest import sum_digests
from chainfill.storage.shard_index.runs import Run, write_merged_run, write_new_run
from chainfill.storage.shard_index.search import IndexQuery, PartitionIndex, encode_pieces

Steps = tuple[Callable[[], None], ...]
"""Functions that call different kernels, so that they can compile in parallel. The slowest come first."""


def build_zero_log() -> LogBatch:
    columns = {name: np.zeros((1, *shape), dtype) for name, (dtype, shape) in ROW_COLUMNS.items()}
    return LogBatch(**columns, data_offsets=np.zeros(2, np.int64), data=np.zeros(0, np.uint8))  # type: ignore[arg-type]


def warm_up_decoding() -> None:
    empty_segment = FOOTER_HEADER.pack(SEGMENT_FORMAT_VERSION, *[0] * 6)
    list(decode_segment("warm-up", empty_segment, len(empty_segment)))


def _warm_up_rendering() -> None:
    abi.EventRenderer([]).render_json(LogBatch.empty(), -1, b",")


def _warm_up_filters() -> None:
    event = abi.parse_signature("event Logged() anonymous")
    source = Source("source", "source", (event,), (), True, 0, (), 0)
    logs = build_zero_log().with_source_mask(np.ones(1, np.uint64))
    filter_logs(logs, build_event_filter(ChainDefinition("warm-up", 1, "", (source,)), events=[event.name]))


def _warm_up_indexes() -> None:
    clause = Clause.from_source_mask(1)
    index = SegmentIndex.encode([clause.keys])
    mark_row_groups(index.decode_postings(), 1, [clause])
    index.probe([clause])


def _warm_up_shard_indexes() -> None:
    keys, zeros = Clause.from_source_mask(1).keys, np.zeros(1, np.int64)
    with tempfile.TemporaryDirectory() as name:
        run = Run(Path(name), write_new_run(Path(name), [SegmentIndex.encode([keys])]))
        write_merged_run(Path(name), [(run, np.zeros(1, np.int32))], 1)
    query = IndexQuery(0, keys.tobytes(), encode_pieces(zeros, sum_digests(zeros), range(1), False), False, 1)
    PartitionIndex(np.array([[0, 0, run.info.id, 0, 1]]), {run.info.id: run}).search(query)


def _warm_up_key_runs() -> None:
    run = MemoryRun([build_zero_log()])
    search_runs(run.encode_extent(0, 0), KeyQuery(0, 0, b"", 0, 0, 0, False, None, 1))
    list_page_entries(np.zeros(0, np.uint8), 0, range(0), b"")


def warm_up_merging() -> None:
    logs = LogBatch.concatenate([build_zero_log()] * 2).sort_unique()
    assert LogBatch.from_bytes(logs.to_bytes()) == logs.take([0])


def warm_up_matching() -> None:
    event = abi.parse_signature("event Created(address indexed child) anonymous")
    factory = Source("factory", "factory", (event,), (bytes(20),), False, 0, (), 0)
    child = Source("child", "child", (event,), (), False, 0, (FactoryRule(0, event, (0,)),), 1)
    logs, child_set = build_zero_log(), ChildSet()
    logs.topic_count[0] = logs.block_number[0] = 1
    child_set.add(logs.address, logs.block_number)
    matcher = Matcher(ChainDefinition("warm-up", 1, "", (factory, child)), {child.fingerprint: child_set})
    matcher.match(logs, 0b11)
    child_set.get_creation_blocks(logs.address)
    child_set.truncate(0)
    matcher.find_children(logs, 0b10)


WARM_UP_STEPS: Steps = (
    warm_up_decoding,
    _warm_up_rendering,
    _warm_up_filters,
    _warm_up_key_runs,
    _warm_up_shard_indexes,
    _warm_up_indexes,
    warm_up_merging,
    warm_up_matching,
    warm_up_sealed_children,
)


def warm_up() -> None:
    for step in WARM_UP_STEPS:
        step()
