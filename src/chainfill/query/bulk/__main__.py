"""The entry point of the bulk service. It lowers its priority before the imports, which take a second."""

import os
import signal

NICENESS = 15
"""Lookups and indexing get the CPU first."""

if __name__ == "__main__":
    os.nice(NICENESS)
    signal.signal(signal.SIGINT, signal.SIG_IGN)

    from chainfill.query.bulk.service import run_service

    run_service()
