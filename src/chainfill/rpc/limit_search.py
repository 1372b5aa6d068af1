"""Finds by experiment which size of a request an endpoint refuses. No I/O and no clock.

The error text plays no part. See journal/limit-search.md.
"""

import math
import random
from collections.abc import Generator
from typing import NamedTuple

from chainfill.rpc.endpoints.outcomes import Dimension

MIN_STREAK_LENGTH = 2
MAX_STREAK_LENGTH = 8
CONFIRMATION_COUNT = 8
"""Failures that are independent of the shape pass the confirmation with probability 2 ** -8."""
RELATIVE_PRECISION = 0.03


class RequestShape(NamedTuple):
    """Indexed by `Dimension`. The defaults are the smallest request."""

    batch_size: int = 1
    block_count: int = 0
    """0 stands for one block and a filter whose values match no log."""
    address_count: int = 1
    topic_count: int = 1
    is_topic_scan: int = 0
    block_offset: int = 0

    def resize(self, dimension: Dimension, size: int) -> "RequestShape":
        return self._replace(**{self._fields[dimension]: size})

    def includes(self, other: "RequestShape") -> bool:
        return all(self[dimension] >= other[dimension] for dimension in Dimension)


SMALLEST_SHAPE = RequestShape()


class Boundary(NamedTuple):
    dimension: Dimension
    accepted_size: int
    refused_shape: RequestShape


class FailureStreak:
    """Decides when the failures of one method at one endpoint justify a search."""

    def __init__(self) -> None:
        self._length = 0
        self._required_length = MIN_STREAK_LENGTH
        self._shape = SMALLEST_SHAPE
        self._end_time = -math.inf

    def __bool__(self) -> bool:
        return self._length > 0

    def record_success(self, shape: RequestShape) -> None:
        if shape.includes(self._shape):
            self._length = 0

    def record_failure(self, shape: RequestShape, start_time: float, end_time: float) -> bool:
        """Return whether a search is due. Concurrent failures count once: they have one cause."""
        if start_time < self._end_time:
            return False
        self._length, self._shape, self._end_time = self._length + 1, shape, end_time
        return self._length >= self._required_length

    def record_search(self, has_found_limit: bool) -> None:
        self._length = 0
        doubled_length = min(2 * self._required_length, MAX_STREAK_LENGTH)
        self._required_length = MIN_STREAK_LENGTH if has_found_limit else doubled_length


def search_boundary(
    refused_shape: RequestShape, generator: random.Random
) -> Generator[RequestShape, bool, Boundary | None]:
    """Yield shapes to request, and receive whether each was accepted. `SMALLEST_SHAPE` must have been.

    The dimensions are minimized cumulatively, so a limit on a sum or a product of them is found too.
    """
    for dimension in Dimension:
        reduced_shape = refused_shape.resize(dimension, SMALLEST_SHAPE[dimension])
        if reduced_shape != refused_shape and (reduced_shape == SMALLEST_SHAPE or (yield reduced_shape)):
            return (yield from _search_dimension(refused_shape, dimension, generator))
        refused_shape = reduced_shape
    return None


def _search_dimension(
    shape: RequestShape, dimension: Dimension, generator: random.Random
) -> Generator[RequestShape, bool, Boundary | None]:
    accepted_size, required_count = SMALLEST_SHAPE[dimension], CONFIRMATION_COUNT
    while accepted_size < shape[dimension]:
        refused_size = shape[dimension]
        while refused_size > (1 + RELATIVE_PRECISION) * accepted_size + 1:
            size = _choose_size(accepted_size, refused_size)
            if (yield shape.resize(dimension, size)):
                accepted_size = size
            else:
                refused_size = size
        boundary = Boundary(dimension, accepted_size, shape.resize(dimension, refused_size))
        accepted_shape = shape.resize(dimension, accepted_size)
        if dimension is Dimension.BLOCK_COUNT and accepted_size:
            # The cause may be in the last blocks of the refused range, and not its width.
            tail = shape._replace(
                block_offset=shape.block_offset + accepted_size, block_count=refused_size - accepted_size
            )
            if not ((yield tail) or (yield tail)):
                return (yield from _search_dimension(tail, dimension, generator))
        # A random order defeats any pattern in time, such as a token bucket that admits every other call.
        success_count = failure_count = 0
        while True:
            if generator.random() < 0.5:
                if (yield boundary.refused_shape):
                    break
            elif (yield accepted_shape):
                success_count += 1
            else:
                failure_count += 1
            if required_count in (success_count, failure_count):
                return boundary if success_count == required_count else None
        # Each further confirmation is stricter, so that their error probabilities have a small sum.
        accepted_size, required_count = refused_size, required_count + 2
    return None


def _choose_size(accepted_size: int, refused_size: int) -> int:
    """Return a size strictly between the two: their geometric mean, rounded because limits are round."""
    mean = math.sqrt(accepted_size * refused_size)
    sizes = (int(round(mean, -digit_count)) for digit_count in range(len(str(refused_size)), -1, -1))
    return next((size for size in sizes if accepted_size < size < refused_size), accepted_size + 1)
