"""The task process: it forks readers, which run parts of exports and SQL queries on this node's segments."""

import os
import socket
from functools import partial
from typing import NoReturn

from chainfill.model.config.model import ApiConfig, Config
from chainfill.query.bulk.launcher import count_reader_processes, get_sql_limits
from chainfill.query.bulk.reader import serve_partitions
from chainfill.query.readers.dispatcher import Dispatcher
from chainfill.query.readers.sockets import Role, create_listener, open_connection, open_socket_directory
from chainfill.query.sql.sandbox.launcher import Pool, SandboxOptions, start_sandbox
from chainfill.query.sql.stored_results import ResultStore
from chainfill.query.sql.tasks import FragmentClient
from chainfill.settings import ProcessSettings

NICENESS = 19
"""Lookups and indexing get the CPU first."""


def _start_fragment_processes(settings: ProcessSettings, config: ApiConfig) -> None:
    limits = get_sql_limits(config)
    with open_socket_directory(settings) as directory:
        listener = create_listener(directory, Role.HOLDER_FRAGMENT)
    start_sandbox(
        SandboxOptions(limits, Pool(listener.detach(), count_reader_processes(settings.core_count)))
    )
    FragmentClient.configure(
        partial(open_connection, settings, Role.HOLDER_FRAGMENT),
        limits,
        ResultStore(settings.node, settings.scratch_directory),
        requires_confinement=True,
    )


def run_task_service(settings: ProcessSettings, config: Config | None = None) -> NoReturn:
    """Serve until a signal ends the process. It runs no event loop, since it forks."""
    os.nice(NICENESS)
    _start_fragment_processes(settings, config.api if config else ApiConfig())
    listener = socket.create_server((settings.bind_host, settings.task_port), backlog=socket.SOMAXCONN)
    serve = partial(serve_partitions, settings, tls=settings.tls.create_server_context())
    dispatcher = Dispatcher()
    dispatcher.add_pool(listener, serve, count_reader_processes(settings.core_count))
    while True:
        dispatcher.run_until_readable(os.pipe()[0])
