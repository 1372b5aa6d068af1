"""The parent of the confined processes. It never has a secret, so they inherit none."""

import os
import select
import signal
import sys

import msgspec

from chainfill.query.sql.sandbox.launcher import SandboxOptions
from chainfill.runtime.parent_exit import exit_with_parent

if __name__ == "__main__":
    exit_with_parent(os.getppid())  # A paused process would not notice the end of its input.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    options = msgspec.json.decode(sys.argv[1], type=SandboxOptions)
    # A node that gets no SQL does not load DuckDB.
    poller = select.poll()
    for descriptor in (sys.stdin.fileno(), *options.listeners):
        poller.register(descriptor, select.POLLIN)
    if sys.stdin.fileno() not in dict(poller.poll()):
        from chainfill.query.confined.workers import run_sandbox

        run_sandbox(options)
