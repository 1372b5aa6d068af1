"""What the benchmark programs do before and after their measurements."""

import contextlib
import resource
import signal
import sys
from collections.abc import Iterator

from chainfill.runtime.errors import ChainfillError

MAX_OPEN_FILES = 65_536


def raise_file_limit() -> None:
    """An open-loop client needs a socket for each pending request."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, min(hard_limit, MAX_OPEN_FILES)), hard_limit))


@contextlib.contextmanager
def open_benchmark() -> Iterator[contextlib.ExitStack]:
    """Yield a stack for the benchmark's processes, which SIGTERM unwinds too. An error ends the program."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    raise_file_limit()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    try:
        with contextlib.ExitStack() as stack:
            yield stack
    except ChainfillError as error:
        sys.exit(f"error: {error}")
