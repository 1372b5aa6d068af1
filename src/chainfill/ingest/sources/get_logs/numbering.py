"""Keeps the logs of a block in one numbering, although endpoints may differ in it. No I/O and no clock."""

from chainfill.model.logs import LogBatch
from chainfill.rpc.log_comparison import find_renumbered, match_logs, renumber_block


class NumberingChangedError(Exception):
    """The filters of a plan hold logs of endpoints that number them differently."""


class Numbering:
    """The endpoint whose logs the filters of one plan hold. Their responses share no log to compare."""

    def __init__(self, filter_count: int, endpoint_index: int | None = None) -> None:
        self.endpoint_index = endpoint_index
        self.is_shared = filter_count > 1
        self._endpoint_indexes: set[int] = set()
        self._receipt_logs: dict[int, LogBatch] = {}

    def record_logs(self, endpoint_index: int, has_mixed_numbering: bool) -> None:
        """Raises `NumberingChangedError`."""
        self.endpoint_index = endpoint_index
        self._endpoint_indexes.add(endpoint_index)
        if self.is_shared and has_mixed_numbering and len(self._endpoint_indexes) > 1:
            raise NumberingChangedError

    def record_receipts(self, receipt_logs: LogBatch | None, logs: LogBatch) -> None:
        """If a filter's `logs` of a block are numbered as in its receipts, the others' must be too."""
        if receipt_logs and not len(find_renumbered(logs, receipt_logs, match_logs(logs, receipt_logs))):
            self._receipt_logs[receipt_logs.block_number.item(0)] = receipt_logs

    def align_logs(self, parts: list[LogBatch], last_block: int) -> list[LogBatch]:
        """Return the sorted logs of each filter through `last_block`, with one numbering for each block."""
        for block in [block for block in self._receipt_logs if block <= last_block]:
            reference = self._receipt_logs.pop(block)
            parts = [renumber_block(logs, block, reference) for logs in parts]
        return parts
