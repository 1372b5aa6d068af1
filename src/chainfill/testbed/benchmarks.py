"""What the benchmark programs do before and after their measurements."""

import argparse
import contextlib
import resource
import signal
import sys
from collections.abc import Callable, Iterator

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


def run_seeded_benchmark(
    run_benchmark: Callable[[argparse.Namespace, contextlib.ExitStack], None], options: argparse.Namespace
) -> None:
    """Print `options.seed`, and call `run_benchmark` within `open_benchmark`."""
    with open_benchmark() as stack:
        print(f"seed {options.seed}")
        run_benchmark(options, stack)
