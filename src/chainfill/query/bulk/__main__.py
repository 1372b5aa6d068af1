"""The entry point of the bulk service. It lowers its priority before the imports, which take a second."""

import os
import pickle
import signal
import sys

from chainfill.query.sql.sandbox.launcher import start_sandbox
from chainfill.runtime.parent_exit import exit_with_parent

NICENESS = 15
"""Lookups and indexing get the CPU first."""

if __name__ == "__main__":
    exit_with_parent(os.getppid())  # A paused process would not notice the end of its input.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        start_sandbox(pickle.load(sys.stdin.buffer))
    except EOFError:
        sys.exit()  # The parent ended before it sent the options.
    os.nice(NICENESS)

    from chainfill.query.bulk.service import run_service

    run_service()
