"""Chooses the windows of a task's stream that are compared with an endpoint. No I/O and no clock."""

import math
import random
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

WINDOW_LOG_COUNT = 500
SAMPLE_INTERVAL_SECONDS = 3.0
MAX_SAMPLING_SHARE = 0.05
"""Of a task's time. A slow endpoint gives fewer samples, and does not slow the stream down further."""
FIRST_SAMPLE_COUNT = 2
"""Sources that are sampled in a task's first range."""
MIN_GAP_SCORE = 20.0
GAP_SCORE_GROWTH = 3.0


class Sample(NamedTuple):
    filter_index: int
    blocks: range
    """Those below the current range have no log of the filter."""


@dataclass
class _FilterHistory:
    gap_start: int
    """The block after its last log."""
    log_count: int = 0
    min_gap_score: float = MIN_GAP_SCORE
    """The logs that a gap would have at the mean density, from which it is sampled."""


class SampleSchedule:
    def __init__(self, filter_count: int, first_block: int, generator: random.Random) -> None:
        self._first_block = first_block
        self._histories = [_FilterHistory(first_block) for _ in range(filter_count)]
        self._generator = generator
        self._next_index = generator.randrange(max(1, filter_count))
        self._due_time = -math.inf

    def choose_samples(self, blocks: range, log_blocks: list[NDArray[np.int64]], now: float) -> list[Sample]:
        """`log_blocks` has the block of each log in the range `blocks`, for each filter."""
        is_first = blocks.start == self._first_block
        count = min(len(log_blocks), FIRST_SAMPLE_COUNT if is_first else now >= self._due_time)
        due_indexes = {(self._next_index + offset) % len(log_blocks) for offset in range(count)}
        self._next_index += count
        samples = []
        for index, (history, numbers) in enumerate(zip(self._histories, log_blocks, strict=True)):
            history.log_count += len(numbers)
            edges = np.concatenate([[history.gap_start - 1], numbers, [blocks.stop]])
            row = int(np.diff(edges).argmax())
            gap = range(int(edges[row]) + 1, int(edges[row + 1]))
            score = len(gap) * history.log_count / max(1, blocks.stop - self._first_block - len(gap))
            if is_implausible := score >= history.min_gap_score:
                history.min_gap_score = GAP_SCORE_GROWTH * score
            if gap and (is_implausible or (index in due_indexes and not len(numbers))):
                samples.append(Sample(index, gap[self._generator.randrange(len(gap)) // 2 :]))
            if index in due_indexes and len(numbers):
                window = numbers[self._generator.randrange(max(1, len(numbers) - WINDOW_LOG_COUNT)) :]
                stop_block = (
                    int(window[WINDOW_LOG_COUNT]) + 1 if len(window) > WINDOW_LOG_COUNT else blocks.stop
                )
                samples.append(Sample(index, range(int(window[0]), stop_block)))
            history.gap_start = int(edges[-2]) + 1
        return samples

    def record_sampling(self, start_time: float, end_time: float) -> None:
        self._due_time = start_time + max(
            SAMPLE_INTERVAL_SECONDS, (end_time - start_time) / MAX_SAMPLING_SHARE
        )
