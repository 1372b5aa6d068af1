"""A bisection whose trials are calls to an endpoint."""

from collections.abc import Awaitable, Callable


async def bisect_boundary(good: int, bad: int, is_good: Callable[[int], Awaitable[bool]]) -> int:
    """Return the good value that is nearest to `bad`."""
    known_bad = bad
    while abs(good - bad) > 1:
        middle = (good + bad) // 2
        good, bad = (middle, bad) if await is_good(middle) else (good, middle)
        # A trial may fail by chance, and a misplaced boundary would still lose logs.
        if abs(good - bad) == 1 and bad != known_bad and await is_good(bad):
            good, bad = bad, known_bad
    return good
