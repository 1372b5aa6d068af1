"""Keeps the logs of a block in one numbering, although endpoints may differ in it. No I/O and no clock."""


class NumberingChangedError(Exception):
    """The filters of a plan hold logs of endpoints that number them differently."""


class Numbering:
    """The endpoint whose logs the filters of one plan hold. Their responses share no log to compare."""

    def __init__(self, filter_count: int, endpoint_index: int | None = None) -> None:
        self.endpoint_index = endpoint_index
        self._is_shared = filter_count > 1
        self._endpoint_indexes: set[int] = set()

    def record_logs(self, endpoint_index: int, has_mixed_numbering: bool) -> None:
        """Raises `NumberingChangedError`."""
        self.endpoint_index = endpoint_index
        self._endpoint_indexes.add(endpoint_index)
        if self._is_shared and has_mixed_numbering and len(self._endpoint_indexes) > 1:
            raise NumberingChangedError
