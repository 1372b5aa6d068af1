"""The parent process of the bulk service. It loads all code once, and forks the workers on demand."""

import gc
import pickle
import socket
import sys
from functools import partial

import pyarrow.parquet  # noqa: F401 (for the readers)

from chainfill.query.bulk.launcher import count_reader_processes, count_readers, get_sql_limits
from chainfill.query.bulk.reader import serve_partitions
from chainfill.query.readers.dispatcher import Dispatcher
from chainfill.query.readers.sockets import Role, open_connection
from chainfill.query.sql.narrow_rows import warm_up_narrow_rows
from chainfill.query.sql.tables import warm_up_tables
from chainfill.query.sql.tasks import FragmentClient
from chainfill.query.warm_up import warm_up


def _load_code() -> None:
    """No thread may be left running, since the workers are forked."""
    warm_up()
    warm_up_tables()
    warm_up_narrow_rows()
    gc.freeze()


def run_service() -> None:
    """Serve until standard input closes, which happens when the API process that started it ends."""
    try:
        settings, config, listeners = pickle.load(sys.stdin.buffer)
    except EOFError:
        return  # The API process ended before it sent them.
    _load_code()
    # The fragments come from an engine of the same sandbox, whose confinement the API process has checked.
    FragmentClient.configure(
        partial(open_connection, settings, Role.FRAGMENT), get_sql_limits(config), requires_confinement=False
    )
    dispatcher = Dispatcher()
    dispatcher.add_pool(
        socket.socket(fileno=listeners[Role.READER]),
        partial(serve_partitions, settings),
        count_reader_processes(count_readers(config)),
    )
    dispatcher.run_until_readable(sys.stdin.fileno())
