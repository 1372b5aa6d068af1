"""Divides batches by the size of their logs' data."""

from bisect import bisect_right
from collections.abc import Iterator

from chainfill.model.logs import LogBatch
from chainfill.query.positions import count_rows_through, get_position


def split_by_data_size(logs: LogBatch, max_data_bytes: int, descending: bool) -> Iterator[LogBatch]:
    """Yield at least one batch. One exceeds `max_data_bytes` only to keep a position's logs together."""
    while logs.data_size > max_data_bytes:
        last_row = max(_count_fitting_rows(logs, max_data_bytes) - 1, 0)
        if (count := count_rows_through(logs, get_position(logs, last_row), descending)) == len(logs):
            break
        yield logs.slice(0, count)
        logs = logs.slice(count, len(logs))
    yield logs


def _count_fitting_rows(logs: LogBatch, max_data_bytes: int) -> int:
    return bisect_right(range(len(logs)), max_data_bytes, key=lambda row: logs.slice(0, row + 1).data_size)
