"""Passes each accepted connection to an idle worker process, and forks workers when none is idle."""

import os
import select
import signal
import socket
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

from chainfill.runtime.parent_exit import exit_with_parent

IDLE_SECONDS = 600.0
"""A worker that has been idle this long exits, which frees its caches."""


def exit_on_hangup(connection: socket.socket, unless: threading.Event | None = None) -> None:
    """End the process, whatever it is doing, if the peer closes `connection` before `unless` is set."""

    def watch_peer() -> None:
        with duplicate:
            poller = select.poll()
            poller.register(duplicate, select.POLLHUP)
            poller.poll()
        if unless is None or not unless.is_set():
            os._exit(0)

    duplicate = connection.dup()
    threading.Thread(target=watch_peer, daemon=True).start()


class WorkerChannel:
    """A worker's connection to the dispatcher. A new worker has a connection waiting."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel

    def exit_with_dispatcher(self) -> None:
        """Every worker calls this. It starts a thread, so it follows whatever applies to one thread only."""
        exit_on_hangup(self._channel)

    def receive_connection(self) -> socket.socket:
        if not (descriptors := socket.recv_fds(self._channel, 1, 1)[1]):
            os._exit(0)
        return socket.socket(fileno=descriptors[0])

    def report_idle(self) -> None:
        self._channel.send(b"\0")


@dataclass
class _Pool:
    listener: socket.socket
    serve: Callable[[WorkerChannel], None]
    max_workers: int
    busy_channels: set[socket.socket] = field(default_factory=set)
    idle_times: dict[socket.socket, float] = field(default_factory=dict)
    """By channel, oldest first."""


class Dispatcher:
    def __init__(self) -> None:
        self._pools: list[_Pool] = []

    def add_pool(
        self, listener: socket.socket, serve: Callable[[WorkerChannel], None], max_workers: int
    ) -> None:
        self._pools.append(_Pool(listener, serve, max_workers))

    def run_until_readable(self, stop_descriptor: int) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the workers.
        while stop_descriptor not in (ready := self._wait_for_input(stop_descriptor)):
            for pool in self._pools:
                _update_workers(pool, ready)
                if pool.listener.fileno() in ready:
                    self._dispatch_connection(pool)

    def _wait_for_input(self, stop_descriptor: int) -> set[int]:
        """The connections of a pool with no free worker queue in its listener's backlog."""
        poller = select.poll()
        poller.register(stop_descriptor, select.POLLIN)
        for pool in self._pools:
            listeners = [pool.listener] if len(pool.busy_channels) < pool.max_workers else []
            for source in (*listeners, *pool.busy_channels, *pool.idle_times):
                poller.register(source, select.POLLIN)
        return {descriptor for descriptor, _ in poller.poll(1000 * IDLE_SECONDS / 10)}

    def _dispatch_connection(self, pool: _Pool) -> None:
        # The most recently used worker comes first, so that the others can expire.
        channel = pool.idle_times.popitem()[0] if pool.idle_times else self._fork_worker(pool)
        pool.busy_channels.add(channel)
        with pool.listener.accept()[0] as connection, suppress(ConnectionError):
            socket.send_fds(channel, [b"\0"], [connection.fileno()])

    def _fork_worker(self, pool: _Pool) -> socket.socket:
        dispatcher_end, worker_end = socket.socketpair()
        parent_pid = os.getpid()
        if os.fork() == 0:
            exit_with_parent(parent_pid)
            dispatcher_end.close()
            self._run_worker(pool.serve, worker_end)
        worker_end.close()
        return dispatcher_end

    def _run_worker(self, serve: Callable[[WorkerChannel], None], channel: socket.socket) -> NoReturn:
        try:
            for pool in self._pools:
                for inherited in (pool.listener, *pool.busy_channels, *pool.idle_times):
                    inherited.close()
            serve(WorkerChannel(channel))
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)


def _update_workers(pool: _Pool, ready: set[int]) -> None:
    """Read the workers' reports, and close the channels of those that have died or expired."""
    now = time.monotonic()
    for channel, idle_time in list(pool.idle_times.items()):
        if channel.fileno() in ready or now - idle_time > IDLE_SECONDS:
            del pool.idle_times[channel]
            channel.close()
    for channel in [channel for channel in pool.busy_channels if channel.fileno() in ready]:
        pool.busy_channels.remove(channel)
        with suppress(ConnectionError):
            if channel.recv(1):
                pool.idle_times[channel] = now
                continue
        channel.close()
