"""The parent of the confined processes. It never has a secret, so they inherit none."""

import gc
import os
import socket
import sys
from collections.abc import Callable
from functools import partial

import msgspec

from chainfill.query.bulk.dispatcher import Dispatcher, WorkerChannel
from chainfill.query.sql.messages import Limits
from chainfill.query.sql.sandbox.confinement import prepare_confinement
from chainfill.query.sql.sandbox.launcher import SandboxOptions
from chainfill.query.sql.sandbox.workers import load_code, serve_fragments, serve_queries

Serve = Callable[[Limits, WorkerChannel], None]

NICENESS: dict[Serve, int] = {serve_queries: 10, serve_fragments: 19}
"""Lookups and indexing get the CPU first, then short queries."""


def run_sandbox(options: SandboxOptions) -> None:
    """Serve until standard input closes, which happens when the bulk service ends."""

    def serve_confined(serve: Serve, channel: WorkerChannel) -> None:
        os.nice(NICENESS[serve])
        confine_process()
        serve(options.limits, channel)

    confine_process = prepare_confinement()
    load_code(options.limits)
    gc.freeze()
    dispatcher = Dispatcher()
    for pool, serve in ((options.engines, serve_queries), (options.fragments, serve_fragments)):
        dispatcher.add_pool(socket.socket(fileno=pool.listener), partial(serve_confined, serve), pool.size)
    dispatcher.run_until_readable(sys.stdin.fileno())


if __name__ == "__main__":
    run_sandbox(msgspec.json.decode(sys.argv[1], type=SandboxOptions))
