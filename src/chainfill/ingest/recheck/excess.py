"""Predicts how many logs a filter returns besides the stored ones. No I/O and no clock."""

import math
from typing import NamedTuple

DECAY = 0.8
ERROR_DECAY = 0.95
MARGIN_DEVIATIONS = 2.5
REFUSAL_ERROR_GROWTH = 1.5
MIN_MARGIN_SHARE = 0.025
"""Few other logs come in bursts, which their deviation understates."""
MAX_MARGIN_SHARE = 0.5


class ExcessRate(NamedTuple):
    """The other logs may follow the activity of the sources, or be independent of it."""

    per_block: float
    per_log: float
    margin_share: float = 0.0
    """Of a response, which stays free because their number is uncertain."""
    follows_logs: bool = False
    """`per_log` has predicted them better than `per_block`."""

    def estimate_count(self, block_count: int, log_count: int) -> float:
        return self.per_log * (log_count + 1) if self.follows_logs else self.per_block * block_count


class ExcessModel:
    """Of the two rates, it uses the one that has predicted the recent responses better."""

    def __init__(self, rate: ExcessRate | None) -> None:
        self.rate = rate
        """None until it has been measured."""
        self._sums = 0.0, 0.0, 0.0
        """Of the other logs, the blocks and the stored logs."""
        self._squared_errors = [0.0, 0.0]
        self._error_weight = 0.0

    @property
    def has_measured(self) -> bool:
        return self._error_weight > 0

    @property
    def _follows_logs(self) -> bool:
        by_blocks, by_logs = self._squared_errors
        return by_logs < by_blocks or (
            by_logs == by_blocks and self.rate is not None and self.rate.follows_logs
        )

    def predict_count(self, block_count: int, log_count: int) -> float:
        by_blocks, by_logs = self._list_predictions(block_count, log_count)
        return by_logs if self._follows_logs else by_blocks

    def get_margin(self, capacity: float) -> float:
        """Return the room that a response should leave for the prediction's error."""
        if not self.has_measured:
            return 0.0 if self.rate and not any(self.rate) else MAX_MARGIN_SHARE * capacity
        deviation = math.sqrt(min(self._squared_errors) / self._error_weight)
        min_margin = MIN_MARGIN_SHARE * capacity * bool(deviation)
        return min(max(MARGIN_DEVIATIONS * deviation, min_margin), MAX_MARGIN_SHARE * capacity)

    def record_response(self, block_count: int, log_count: int, excess_count: int) -> None:
        predictions = self._list_predictions(block_count, log_count)
        # Before any prediction, only the chance variation of a count is known.
        errors = [(item - excess_count) ** 2 if self.rate else 4.0 * excess_count for item in predictions]
        self._squared_errors = [
            ERROR_DECAY * old + new for old, new in zip(self._squared_errors, errors, strict=True)
        ]
        self._error_weight = ERROR_DECAY * self._error_weight + 1
        excess, blocks, logs = (DECAY * item for item in self._sums)
        self._sums = excess, blocks, logs = excess + excess_count, blocks + block_count, logs + log_count + 1
        self.rate = ExcessRate(excess / blocks, excess / logs, 0.0, self._follows_logs)

    def record_refusal(self) -> None:
        """The responses that would show the largest errors are the ones that are refused."""
        self._squared_errors = [
            REFUSAL_ERROR_GROWTH * item + self._error_weight for item in self._squared_errors
        ]

    def _list_predictions(self, block_count: int, log_count: int) -> tuple[float, float]:
        rate = self.rate or ExcessRate(0.0, 0.0)
        return rate.per_block * block_count, rate.per_log * (log_count + 1)
