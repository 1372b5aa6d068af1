"""The main loops of the confined processes. Each serves one connection at a time."""

import gc
import os
import signal
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event, Lock
from typing import TypeVar, get_args

import duckdb
import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers.dispatcher import Dispatcher, WorkerChannel, exit_on_hangup
from chainfill.query.readers.frames import Buffer, receive_frame, send_frame
from chainfill.query.sql import messages
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.builtin_names import load_builtin_names
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.row_functions import load_row_functions
from chainfill.query.sql.engine.error_messages import format_error
from chainfill.query.sql.engine.fragments import FilterFragment, run_fragment
from chainfill.query.sql.engine.queries import run_query
from chainfill.query.sql.sandbox.confinement import confine_process, confine_to_directory, import_seccomp
from chainfill.query.sql.sandbox.launcher import SandboxOptions
from chainfill.query.views.engine.layer_builder import answer_request, decode_request
from chainfill.query.views.messages import EngineCall, LayerRequest

QUERY_NICENESS = 10
BULK_NICENESS = 19
"""Lookups and indexing get the CPU first, then short queries."""
TIMEOUT_MARGIN_SECONDS = 10
"""The client enforces the time limit. If it is paused, the process ends itself this much later."""
VIEW_TIMEOUT_SECONDS = 600
"""For a stretch in which a view's engine neither reads nor returns rows."""

Value = TypeVar("Value")


def run_sandbox(options: SandboxOptions) -> None:
    """Serve until standard input closes, which happens when the parent ends."""
    import_seccomp()
    _load_code(options.limits)
    gc.freeze()
    dispatcher = Dispatcher()
    for pool, serve in (
        (options.engines, _serve_queries),
        (options.exports, _serve_exports),
        (options.views, _serve_views),
        (options.fragments, _serve_fragments),
    ):
        if pool is not None:
            dispatcher.add_pool(socket.socket(fileno=pool.listener), partial(serve, options), pool.size)
    dispatcher.run_until_readable(sys.stdin.fileno())


def _load_code(limits: messages.Limits) -> None:
    """Import what the libraries import lazily, since a confined process opens no file. Leaves no thread."""
    with closing(Database(limits, thread_count=1)) as database, database.open_session():
        for file_format in (None, *get_args(messages.FileFormat)):
            request = messages.QueryRequest("SELECT bignum_multiply(1, 1)::DECIMAL, '1'", file_format)
            run_query(database, request, ApiClient(lambda _: b""))
        load_row_functions(database.connection)
        load_builtin_names()
        rows = pa.table({"value": [1]})
        list(FilterFragment(rows.schema, ["value"], pc.field("value") > 0).apply(database, rows.to_batches()))


def _serve_queries(options: SandboxOptions, channel: WorkerChannel) -> None:
    os.nice(QUERY_NICENESS)
    _answer_queries(options.limits, confine_process(), None, channel)


def _serve_exports(options: SandboxOptions, channel: WorkerChannel) -> None:
    os.nice(BULK_NICENESS)
    _answer_queries(options.limits, *_confine_to_spill_directory(options), channel)


def _confine_to_spill_directory(options: SandboxOptions) -> tuple[bool, Path | None]:
    (directory := Path(options.spill_directory, str(os.getpid()))).mkdir(0o700, parents=True, exist_ok=True)
    return confine_to_directory(directory)


def _serve_views(options: SandboxOptions, channel: WorkerChannel) -> None:
    os.nice(QUERY_NICENESS)
    is_confined, spill_directory = _confine_to_spill_directory(options)
    channel.exit_with_dispatcher()
    limits = msgspec.structs.replace(options.limits, timeout_seconds=VIEW_TIMEOUT_SECONDS)
    small_database = Database(limits, 1, spill_directory)
    while True:
        with _accept_client(channel, is_confined) as client, ExitStack() as cleanups:
            request, database = decode_request(receive_frame(client.connection)), small_database
            if isinstance(request, LayerRequest) and not request.is_small:
                database = Database(limits, limits.thread_count, spill_directory)
                cleanups.callback(database.close)
            _set_alarm(limits)
            client.send_outcome(
                _catch_failure(partial(answer_request, database, request, partial(client.call, limits)))
            )


def _answer_queries(
    limits: messages.Limits, is_confined: bool, spill_directory: Path | None, channel: WorkerChannel
) -> None:
    channel.exit_with_dispatcher()
    database = Database(limits, limits.thread_count, spill_directory)
    while True:
        with _accept_client(channel, is_confined) as client, database.open_session():
            request = msgspec.msgpack.decode(receive_frame(client.connection), type=messages.QueryRequest)
            _set_alarm(limits)
            api = ApiClient(partial(client.call, limits))
            client.send_outcome(_catch_failure(partial(run_query, database, request, api)))


def _serve_fragments(options: SandboxOptions, channel: WorkerChannel) -> None:
    os.nice(BULK_NICENESS)
    is_confined = confine_process()
    channel.exit_with_dispatcher()
    limits = options.limits
    database = Database(limits, thread_count=1)
    while True:
        with _accept_client(channel, is_confined) as client:
            frames = client.receive_frames(limits)
            outcome = _catch_failure(partial(run_fragment, database, next(frames), frames))
            for _ in frames:  # A LIMIT or an error has left them unread.
                pass
            if isinstance(outcome, messages.Failure):
                # The quoted line would be one of the fragment, which the user has not written.
                client.send_outcome(messages.Failure(outcome.message.partition("\n\nLINE ")[0]))
            else:
                client.send_outcome(messages.FragmentResult())
                send_frame(client.connection, *outcome)


class _Client:
    """If it disconnects while DuckDB may be running, the process exits."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self._call_lock = Lock()
        self._is_idle = Event()
        exit_on_hangup(connection, unless=self._is_idle)

    def call(self, limits: messages.Limits, message: messages.Call | EngineCall) -> Buffer:
        with self._call_lock:
            if isinstance(message, messages.References | messages.RequiredChains):
                self._is_idle.set()
            elif isinstance(message, messages.Output):
                signal.setitimer(signal.ITIMER_REAL, 0)  # The download may be slow.
            self._send_message(message)
            answer = receive_frame(self.connection)
            self._is_idle.clear()
            _set_alarm(limits)
            return answer

    def receive_frames(self, limits: messages.Limits) -> Iterator[Buffer]:
        """Yield the frames before an empty one."""
        while frame := receive_frame(self.connection):
            _set_alarm(limits)
            yield frame

    def send_outcome(self, outcome: msgspec.Struct) -> None:
        with self._call_lock:
            self._is_idle.set()
            self._send_message(outcome)

    def exit_unless_idle(self) -> None:
        """`exit_on_hangup` would do so too, but perhaps only once the process has its next connection."""
        if not self._is_idle.is_set():
            os._exit(0)

    def _send_message(self, message: msgspec.Struct) -> None:
        try:
            send_frame(self.connection, msgspec.msgpack.encode(message))
        except ConnectionError:
            self._is_idle.clear()  # The hangup may have been seen before it was set.
            raise


@contextmanager
def _accept_client(channel: WorkerChannel, is_confined: bool) -> Iterator[_Client]:
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    with channel.receive_connection() as connection, suppress(EOFError, ConnectionError):
        with suppress(ConnectionError):  # The first read then fails.
            send_frame(connection, b"%d %d" % (os.getpid(), is_confined))
        yield (client := _Client(connection))
    client.exit_unless_idle()
    signal.setitimer(signal.ITIMER_REAL, 0)
    if os.getpriority(os.PRIO_PROCESS, 0) != niceness:
        os._exit(0)  # The client has lowered the priority, and raising it needs privileges.
    channel.report_idle()


def _set_alarm(limits: messages.Limits) -> None:
    signal.setitimer(signal.ITIMER_REAL, limits.timeout_seconds + TIMEOUT_MARGIN_SECONDS)


def _catch_failure(run: Callable[[], Value]) -> Value | messages.Failure:
    try:
        return run()
    except InvalidRequestError as error:
        return messages.Failure(str(error))
    except RecursionError:
        return messages.Failure("The query is nested too deeply.")
    except UnicodeDecodeError as error:  # DuckDB's message has cut a character.
        return messages.Failure(bytes(error.object).decode(errors="replace"))
    except ConnectionError:
        raise
    except duckdb.FatalException:
        raise  # The database can run no further query.
    except (duckdb.Error, pa.ArrowException, OSError) as error:  # An Arrow stream has DuckDB's as OSError.
        return messages.Failure(format_error(error))
