"""An open-loop HTTP client that is cheap enough to overload a server from a few cores."""

import asyncio
import gc
import random
import re
import time
from typing import NamedTuple
from urllib.parse import urlsplit

import numpy as np
import uvloop

TIMEOUT_SECONDS = 10
MAX_CONNECTIONS = 8000
NO_RESPONSE = 0
"""The status of a request that timed out, or whose connection failed."""

_CONTENT_LENGTH = re.compile(rb"Content-Length: (\d+)\r\n")


class Responses(NamedTuple):
    start_seconds: np.ndarray
    latencies: np.ndarray
    """From the scheduled start, so a backlog in the client counts against the server."""
    statuses: np.ndarray
    bodies: dict
    """By the index of the request."""


def encode_request(target, token, body=b""):
    head = f"{'POST' if body else 'GET'} {target} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {token}\r\n"
    return (head + (f"Content-Length: {len(body)}\r\n\r\n" if body else "\r\n")).encode() + body


class _Connection(asyncio.Protocol):
    def __init__(self, client, idle_connections, index):
        self._client, self._idle_connections, self._index = client, idle_connections, index

    def connection_made(self, transport):
        self._transport = transport
        self.send_request(self._index)

    def send_request(self, index):
        self._index, self._parts = index, []
        self._transport.write(self._client.requests[index % len(self._client.requests)])

    def data_received(self, data):
        if not self._parts:
            self._head, _, data = data.partition(b"\r\n\r\n")
            self._missing_size = int(_CONTENT_LENGTH.search(self._head + b"\r\n")[1])
        self._parts.append(data)
        self._missing_size -= len(data)
        if not self._missing_size:
            self._client.record_response(self._index, int(self._head[9:12]), self._parts)
            self._index = None
            if b"Connection: close" not in self._head:
                self._idle_connections[self] = None

    def connection_lost(self, error):
        self._client.connection_count -= 1
        self._idle_connections.pop(self, None)
        if self._index is not None:
            self._client.record_response(self._index, NO_RESPONSE, [])


class _Client:
    def __init__(self, requests, scheduled_times, sample_interval):
        self.requests, self.times, self._sample_interval = requests, scheduled_times, sample_interval
        self.latencies = [TIMEOUT_SECONDS] * len(scheduled_times)
        self.statuses = [NO_RESPONSE] * len(scheduled_times)
        self.bodies = {}
        self.connection_count = self._response_count = 0

    def record_response(self, index, status, parts):
        self.latencies[index], self.statuses[index] = time.time() - self.times[index], status
        self._response_count += 1
        if status == 200 and index % self._sample_interval == 0:
            self.bodies[index % len(self.requests)] = b"".join(parts)

    async def _connect(self, url, idle_connections, index):
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self, idle_connections, index), url.hostname, url.port
            )
        except OSError:
            self.connection_count -= 1
            self.record_response(index, NO_RESPONSE, [])

    async def run(self, urls):
        servers, tasks = [(urlsplit(url), {}) for url in urls], []
        for index, scheduled_time in enumerate(self.times):
            if (delay := scheduled_time - time.time()) > 0 or index % 64 == 0:
                await asyncio.sleep(delay + 0.001 if delay > 0 else 0)
            url, idle_connections = random.choice(servers)
            if idle_connections:
                idle_connections.popitem()[0].send_request(index)
            elif self.connection_count < MAX_CONNECTIONS:
                self.connection_count += 1
                tasks.append(asyncio.create_task(self._connect(url, idle_connections, index)))
            else:
                self.record_response(index, NO_RESPONSE, [])
        while self._response_count < len(self.times) and time.time() < self.times[-1] + TIMEOUT_SECONDS:
            await asyncio.sleep(0.05)


def send_requests(urls, requests, rate, seconds, start_time, sample_count):
    """Cycle through `requests` as a Poisson process. Run it in a process of its own."""
    gc.disable()
    generator = np.random.default_rng()
    offsets = np.sort(generator.uniform(0, seconds, generator.poisson(rate * seconds)))
    client = _Client(requests, (start_time + offsets).tolist(), max(len(offsets) // sample_count, 1))
    uvloop.run(client.run(urls))
    return Responses(offsets, np.array(client.latencies), np.array(client.statuses), client.bodies)
