"""Loads the kernels of the read path, which would otherwise delay the first query."""

import io
import tempfile
from pathlib import Path

import numpy as np

from chainfill.logs import LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.query.index_runs import Run, RunLocation, RunProber, write_merged_run, write_run
from chainfill.segments import SegmentWriter
from chainfill.segments.keys import Clause
from chainfill.segments.layout import Footer
from chainfill.segments.segment_index import SegmentIndex, mark_row_groups
from chainfill.segments.whole_segment import decode_segment, slice_parts


def build_zero_log() -> LogBatch:
    columns = {name: np.zeros((1, *shape), dtype) for name, (dtype, shape) in ROW_COLUMNS.items()}
    return LogBatch(**columns, data_offsets=np.zeros(2, np.int64), data=np.zeros(0, np.uint8))  # type: ignore[arg-type]


def warm_up() -> None:
    writer = SegmentWriter()
    writer.append(build_zero_log())
    segment = writer.finish()
    (logs,) = decode_segment("warm-up", segment.data, segment.footer_size)
    LogBatch.concatenate([logs, logs]).sort_unique()
    footer = Footer("warm-up", segment.data[-segment.footer_size :])
    index = SegmentIndex(slice_parts(segment.data, [footer.index])[0], 1, footer.key_count)
    clause = Clause.from_source_mask(1)
    mark_row_groups(index.decode_postings(), 1, [clause])
    with tempfile.NamedTemporaryFile() as file:
        write_run(file.file, {0: index})
        file.flush()
        run = Run(Path(file.name))
        RunProber([RunLocation(run, 0, 1)]).mark_row_groups(clause.keys, bytearray(1))
        write_merged_run(io.BytesIO(), [run], [0])
