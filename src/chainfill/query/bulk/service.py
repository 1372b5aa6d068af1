"""The parent process of the bulk service. It loads all code once, and forks the workers on demand."""

import gc
import pickle
import socket
import sys
from contextlib import closing
from functools import partial

import pyarrow.parquet  # noqa: F401 (for the readers)

from chainfill.model.abi import EventRenderer, parse_signature
from chainfill.model.config.model import ApiConfig
from chainfill.model.logs import LogBatch
from chainfill.query.bulk.dispatcher import Dispatcher
from chainfill.query.bulk.launcher import count_readers
from chainfill.query.bulk.reader import serve_partitions
from chainfill.query.bulk.sockets import Role
from chainfill.query.sql.engine import QueryEngine
from chainfill.query.sql.messages import MAX_CONCURRENT_QUERIES
from chainfill.query.sql.tables import EventTable, TableDecoder
from chainfill.query.sql.worker import serve_queries
from chainfill.query.warm_up import warm_up


def _load_code() -> None:
    """No thread may be left running, since the workers are forked."""
    warm_up()
    event = parse_signature("Sample(uint256 number, string text)")
    table = EventTable("chain", "table", "source", (event,), event)
    TableDecoder(table, table.column_names, use_bignum=True).build_batch(LogBatch.empty(), -1)
    EventRenderer([]).to_arrow(LogBatch.empty(), -1)
    with closing(QueryEngine(ApiConfig(), thread_count=1)) as engine:
        engine.run_query("SELECT 1", {})
    gc.freeze()


def run_service() -> None:
    """Serve until standard input closes, which happens when the API process that started it ends."""
    try:
        settings, config, listeners = pickle.load(sys.stdin.buffer)
    except EOFError:
        return  # The API process ended before it sent them.
    _load_code()
    dispatcher = Dispatcher()
    dispatcher.add_pool(
        socket.socket(fileno=listeners[Role.READER]),
        partial(serve_partitions, settings),
        count_readers(config),
    )
    dispatcher.add_pool(
        socket.socket(fileno=listeners[Role.ENGINE]),
        partial(serve_queries, settings, config),
        MAX_CONCURRENT_QUERIES * settings.api_process_count,
    )
    dispatcher.run_until_readable(sys.stdin.fileno())
