"""Loads the kernels of the read path, which would otherwise delay the first query."""

import io
import tempfile
from pathlib import Path

import numpy as np

from chainfill.logs import LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.query.index_runs import Run, write_merged_run, write_run
from chainfill.segments.decoder import RowDecoder
from chainfill.segments.encoder import encode_row_group
from chainfill.segments.keys import Clause, decode_keys, encode_keys


def warm_up() -> None:
    columns = {name: np.zeros((1, *shape), dtype) for name, (dtype, shape) in ROW_COLUMNS.items()}
    logs = LogBatch(**columns, data_offsets=np.zeros(2, np.int64), data=np.zeros(0, np.uint8))  # type: ignore[arg-type]
    group = encode_row_group(logs.take([0]), 0, 1)
    RowDecoder().add_row_group(group.data, 1)
    key_lists = decode_keys(encode_keys(group.keys) + bytes(8), 1, len(group.keys))
    key_lists.find_row_groups([Clause.from_source_mask(1)])
    with tempfile.NamedTemporaryFile() as file:
        write_run(file.file, [(0, key_lists)])
        file.flush()
        run = Run(Path(file.name))
        run.mark_row_groups(0, np.zeros(1, np.bool_))
        write_merged_run(io.BytesIO(), [run], [0])
