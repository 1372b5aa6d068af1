"""Bounds the stored rows whose hashes a worker's rechecks hold. No I/O and no clock.

A task that exceeds it compares only its first blocks, and the leader leases the others again. It never waits,
since the holders may belong to a stalled chain or a slow endpoint.
"""

import contextlib
from collections.abc import Iterator

from msgspec.structs import replace

from chainfill.protocol import VerificationTask

MAX_ROW_COUNT = 3 << 20
"""At 20 bytes each. Each task may exceed it by `MIN_ROW_COUNT` and its last record."""
MIN_ROW_COUNT = 1 << 17


class RecheckBudget:
    def __init__(self) -> None:
        self.row_count = 0

    @contextlib.contextmanager
    def reserve_rows(self, task: VerificationTask) -> Iterator[VerificationTask]:
        """Yield `task`, with a lower `last_block` if its rows do not fit."""
        max_row_count, row_count = max(MAX_ROW_COUNT - self.row_count, MIN_ROW_COUNT), 0
        for index, record in enumerate(task.records):
            if row_count >= max_row_count and record.first_block > max(
                task.first_block, task.records[index - 1].first_block
            ):
                task = replace(task, last_block=record.first_block - 1, records=task.records[:index])
                break
            row_count += record.row_count
        self.row_count += row_count
        try:
            yield task
        finally:
            self.row_count -= row_count
