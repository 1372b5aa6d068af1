"""An engine process of the bulk service. It answers one query at a time."""

import logging
import os
import signal
import socket
from collections import defaultdict
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from threading import Event

import duckdb
import msgspec

from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.snapshot import PartitionKey
from chainfill.model.config.model import ApiConfig
from chainfill.query.bulk.dispatcher import WorkerChannel, exit_on_hangup
from chainfill.query.bulk.frames import receive_frame, send_frame
from chainfill.query.bulk.launcher import count_readers
from chainfill.query.bulk.reader_client import ReaderClient
from chainfill.query.bulk.sockets import open_connection
from chainfill.query.errors import InvalidRequestError, MissingTimestampsError, UnavailableError
from chainfill.query.sql import messages
from chainfill.query.sql.engine import QueryEngine
from chainfill.query.sql.scan import ScanGroup, TableDataset
from chainfill.query.sql.tables import list_tables
from chainfill.settings import ProcessSettings
from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError

logger = logging.getLogger(__name__)

TIMEOUT_MARGIN_SECONDS = 10
"""The API process enforces the time limit. If it is paused, the engine ends itself this much later."""

_request_decoder = msgspec.msgpack.Decoder(messages.Request)


def serve_queries(settings: ProcessSettings, config: ApiConfig, channel: WorkerChannel) -> None:
    reader_count = count_readers(config)
    while True:
        readers = ReaderClient(partial(open_connection, settings), reader_count)
        with closing(QueryEngine(config, reader_count)) as engine:
            while not engine.is_used:
                with channel.receive_connection() as connection, suppress(EOFError, ConnectionError):
                    signal.setitimer(signal.ITIMER_REAL, config.sql_timeout_seconds + TIMEOUT_MARGIN_SECONDS)
                    _answer_connection(connection, engine, ScanGroup(readers))
                signal.setitimer(signal.ITIMER_REAL, 0)
                channel.report_idle()


def _answer_connection(connection: socket.socket, engine: QueryEngine, group: ScanGroup) -> None:
    send_frame(connection, b"%d" % os.getpid())
    request = _receive_request(connection)
    exit_on_hangup(connection, unless=(is_answered := Event()))
    reply = _answer_request(request, engine, group)
    is_answered.set()
    send_frame(connection, msgspec.msgpack.encode(reply))


def _receive_request(connection: socket.socket) -> messages.ReferencesRequest | messages.QueryRequest:
    """Return the request, with the records that preceded it in its snapshots."""
    records: dict[str, dict[PartitionKey, list[ManifestEntry]]] = defaultdict(lambda: defaultdict(list))
    while isinstance(
        message := _request_decoder.decode(receive_frame(connection)), messages.PartitionRecords
    ):
        records[message.chain][message.key] += message.records
    if isinstance(message, messages.ReferencesRequest):
        return message
    request: messages.QueryRequest = message
    for chain in request.chains:
        partitions = {
            key: tuple(partition) for key, partition in records[chain.snapshot.definition.name].items()
        }
        chain.snapshot = replace(chain.snapshot, partitions=partitions)
    return request


def _answer_request(
    request: messages.ReferencesRequest | messages.QueryRequest, engine: QueryEngine, group: ScanGroup
) -> messages.Reply:
    try:
        if isinstance(request, messages.ReferencesRequest):
            return engine.find_references(request.query)
        datasets = {
            table: TableDataset(table, chain.snapshot, chain.last_block, group)
            for chain in request.chains
            for table in list_tables(chain.snapshot.definition)
            if table.name in chain.table_names
        }
        return engine.run_query(request.query, datasets)
    except InvalidRequestError as error:
        return messages.QueryFailure(str(error))
    except RecursionError:
        return messages.QueryFailure("The query is nested too deeply.")
    except duckdb.OutOfMemoryException:
        return messages.QueryFailure(messages.MEMORY_LIMIT_MESSAGE)
    except duckdb.Error as error:
        if group.failure is None:
            return messages.QueryFailure(_format_error(error))
        chain_name, cause = group.failure
        if isinstance(cause, MissingTimestampsError):
            return messages.MissingTimestamps(chain_name, cause.request)
        if isinstance(cause, ObjectStoreError):
            logger.warning("A SQL query failed: %s", cause)
            is_damaged = isinstance(cause, MissingObjectError | CorruptObjectError)
            return messages.StoreFailure(chain_name, cause.key, is_damaged)
        return messages.QueryFailure(str(cause), is_temporary=isinstance(cause, UnavailableError))


def _format_error(error: duckdb.Error) -> str:
    message = str(error).partition("\n\nAt:")[0]
    if message.startswith("Catalog Error: Table with name"):
        # The database has only the tables that the query names, so DuckDB would suggest its own.
        return f"{message.splitlines()[0]} A table is named SOURCE_EVENT, and SHOW TABLES lists them."
    return message
