"""The task process: it forks readers, which run parts of exports and SQL queries on this node's segments."""

import os
import socket
from functools import partial
from typing import NoReturn

from chainfill.model.config.model import Config
from chainfill.query.bulk.dispatcher import Dispatcher
from chainfill.query.bulk.reader import serve_partitions
from chainfill.settings import ProcessSettings

NICENESS = 19
"""Lookups and indexing get the CPU first."""


def run_task_service(settings: ProcessSettings, config: Config | None = None) -> NoReturn:
    """Serve until a signal ends the process. It runs no event loop, since it forks."""
    os.nice(NICENESS)
    listener = socket.create_server((settings.bind_host, settings.task_port), backlog=socket.SOMAXCONN)
    serve = partial(serve_partitions, settings, tls=settings.tls.create_server_context())
    dispatcher = Dispatcher()
    dispatcher.add_pool(listener, serve, settings.core_count)
    while True:
        dispatcher.run_until_readable(os.pipe()[0])
