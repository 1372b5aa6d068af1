"""The SQL process. It answers one query at a time, and exits when its input closes."""

import gc
import logging
import os
import pickle
import signal
import sys
import threading
from collections import defaultdict
from dataclasses import replace
from queue import SimpleQueue
from typing import BinaryIO

import duckdb
import msgspec

from chainfill.abi import parse_signature
from chainfill.metadata.chain_state import LayerKey
from chainfill.metadata.records import Record
from chainfill.query.refusals import InvalidRequestError
from chainfill.query.sql import messages
from chainfill.query.sql.engine import QueryEngine
from chainfill.query.sql.partitions import ReaderPool
from chainfill.query.sql.scan import ScanGroup, TableDataset
from chainfill.query.sql.tables import EventTable, TableDecoder, list_tables
from chainfill.query.warm_up import warm_up
from chainfill.segments import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.settings import count_usable_cores

logger = logging.getLogger(__name__)

NICENESS = 15
"""Lookups and indexing get the CPU first."""
MAX_DEFAULT_THREADS = 16

Layers = dict[str, dict[LayerKey, tuple[Record, ...]]]


def _read_frame(source: BinaryIO) -> bytes:
    header = source.read(messages.FRAME_HEADER.size)
    if len(header) < messages.FRAME_HEADER.size:
        os._exit(0)
    return source.read(*messages.FRAME_HEADER.unpack(header))


def _read_frames(source: BinaryIO, frames: SimpleQueue[bytes]) -> None:
    """Runs beside the query, so that the process ends with its parent whatever the query does."""
    while True:
        frames.put(_read_frame(source))


def _write_frame(sink: BinaryIO, payload: bytes) -> None:
    sink.writelines([messages.FRAME_HEADER.pack(len(payload)), payload])
    sink.flush()


def _answer_query(
    request: messages.QueryRequest, layers: Layers, engine: QueryEngine, group: ScanGroup
) -> messages.Reply:
    datasets = {}
    for chain in request.chains:
        definition = chain.snapshot.definition
        snapshot = replace(chain.snapshot, layers=dict(layers[definition.name]))
        for table in list_tables(definition):
            if table.name in chain.table_names:
                datasets[table] = TableDataset(table, snapshot, chain.last_block, group)
    try:
        return engine.run_query(request.query, datasets)
    except InvalidRequestError as error:
        return messages.QueryFailure(str(error))
    except RecursionError:
        return messages.QueryFailure("The query is nested too deeply.")
    except duckdb.OutOfMemoryException:
        return messages.QueryFailure("The query exceeded its memory limit, api.sql_memory_mib.")
    except duckdb.Error as error:
        if group.failure is None:
            return messages.QueryFailure(str(error).partition("\n\nAt:")[0])
        chain_name, cause = group.failure
        if isinstance(cause, ObjectStoreError):
            logger.warning("A SQL query failed: %s", cause)
            is_damaged = isinstance(cause, MissingObjectError | CorruptObjectError)
            return messages.StoreFailure(chain_name, cause.key, is_damaged)
        return messages.QueryFailure(str(cause))


def _load_kernels() -> None:
    """Load them once, before the readers are forked."""
    warm_up()
    event = parse_signature("Sample(uint256 number, string text)")
    table = EventTable("chain", "table", "source", (event,), event)
    TableDecoder(table, table.column_names, use_bignum=True)
    gc.freeze()


def main() -> None:
    os.nice(NICENESS)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # Whatever a library prints must not reach the pipe.
    sink = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    settings, config = pickle.loads(_read_frame(sys.stdin.buffer))
    thread_count = config.sql_threads or min(count_usable_cores(), MAX_DEFAULT_THREADS)
    _load_kernels()
    readers = ReaderPool(settings, thread_count, [sys.stdin.fileno(), sink.fileno()])
    frames: SimpleQueue[bytes] = SimpleQueue()
    threading.Thread(target=_read_frames, args=(sys.stdin.buffer, frames), daemon=True).start()
    layers: Layers = defaultdict(dict)
    decoder = msgspec.msgpack.Decoder(messages.Request)
    engine = QueryEngine(config, thread_count)
    _write_frame(sink, b"")
    while True:
        request = decoder.decode(frames.get())
        if isinstance(request, messages.LayerUpdate):
            chain_layers = layers[request.chain]
            if records := chain_layers.pop(request.key, ())[: request.kept_count] + request.records:
                chain_layers[request.key] = records
            continue
        group = ScanGroup(readers)
        reply = _answer_query(request, layers, engine, group)
        group.has_ended.set()
        _write_frame(sink, msgspec.msgpack.encode(reply))
        engine.close()
        engine = QueryEngine(config, thread_count)


if __name__ == "__main__":
    main()
