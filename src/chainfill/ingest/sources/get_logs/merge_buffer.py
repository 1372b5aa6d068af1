"""The complete logs of one filter that wait for the other filters of its plan."""

import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch


class SpillError(Exception):
    """A response could not be written to disk, so the buffer lacks some of its logs."""


class _SpilledBatch(NamedTuple):
    block_number: NDArray[np.int64]
    path: Path


class MergeBuffer:
    """A response that exceeds its filter's memory is spilled to `directory`, and read back in parts."""

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        self._batches: list[LogBatch] = []
        self._spilled_batches: list[_SpilledBatch] = []

    def close(self) -> None:
        while self._spilled_batches:
            self._spilled_batches.pop().path.unlink(missing_ok=True)

    def append_logs(self, logs: LogBatch, max_bytes: float) -> None:
        """`logs` is sorted, not empty and above all earlier logs. Raises `SpillError`."""
        if logs.nbytes <= max_bytes:
            self._batches.append(logs)
            return
        # At a part's last block, the next part is in memory too.
        row_count = max(1, int(len(logs) * max_bytes / logs.nbytes) // 2)
        for start in range(0, len(logs), row_count):
            part = logs.slice(start, start + row_count)
            try:
                with tempfile.NamedTemporaryFile(dir=self._directory, delete=False) as file:
                    self._spilled_batches.append(_SpilledBatch(part.block_number.copy(), Path(file.name)))
                    file.write(part.to_bytes())
            except OSError as error:
                raise SpillError(str(error)) from error

    def list_block_numbers(self) -> list[NDArray[np.int64]]:
        batches: list[LogBatch | _SpilledBatch] = [*self._batches, *self._spilled_batches]
        return [batch.block_number for batch in batches]

    def read_blocks(self, first_block: int, last_block: int) -> list[LogBatch]:
        while self._spilled_batches and self._spilled_batches[0].block_number[0] <= last_block:
            path = self._spilled_batches[0].path
            self._batches.append(LogBatch.from_bytes(path.read_bytes()))
            self._spilled_batches.pop(0).path.unlink()
        return [batch.slice_blocks(first_block, last_block) for batch in self._batches]

    def drop_blocks(self, last_block: int) -> None:
        """Free the rows through `last_block` where they are enough to be worth a copy of the others."""
        self._batches = [
            batch
            if batch.block_number[len(batch) // 3] > last_block
            else batch.slice_blocks(last_block + 1, batch.block_number.item(-1)).copy()
            for batch in self._batches
            if batch.block_number[-1] > last_block
        ]
