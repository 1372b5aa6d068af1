"""A view's engine and its API process, all within the test's process."""

import asyncio
import contextlib
import json
from pathlib import Path

import msgspec

from chainfill.model.config import parse_config
from chainfill.query.confined.workers import _catch_failure
from chainfill.query.sql.engine.database import Database
from chainfill.query.views.definitions import list_views
from chainfill.query.views.engine.layer_builder import answer_request, decode_request
from chainfill.query.views.engine_client import EngineClient
from chainfill.query.views.keys import ALL_KEYS
from chainfill.query.views.maintained_view import MaintainedView
from chainfill.query.views.placement import place_views
from chainfill.query.views.stack_reads import read_page
from tests.query.sql.local_engine import LIMITS


def format_views(**views):
    return "".join(f"\n[views.{name}]\nsql = {json.dumps(sql)}\n" for name, sql in views.items())


def build_config(text):
    return place_views(parse_config(text, Path()))


class ThreadConnection:
    def __init__(self, database):
        self._database = database
        self._loop = asyncio.get_running_loop()
        self._requests, self._answers = asyncio.Queue(), asyncio.Queue()
        self.task = None

    async def send_frame(self, *parts):
        if self.task is None:
            self.task = asyncio.create_task(asyncio.to_thread(self._run_engine, b"".join(parts)))
        else:
            self._answers.put_nowait(b"".join(parts))

    def has_worked(self):
        return True

    async def receive_frame(self):
        return await self._requests.get()

    def close(self):
        for _ in range(100):
            self._answers.put_nowait(b"")

    def _send_message(self, message):
        self._loop.call_soon_threadsafe(self._requests.put_nowait, msgspec.msgpack.encode(message))

    def _call(self, message):
        self._send_message(message)
        return asyncio.run_coroutine_threadsafe(self._answers.get(), self._loop).result()

    def _run_engine(self, request):
        outcome = None
        try:
            outcome = _catch_failure(
                lambda: answer_request(self._database, decode_request(request), self._call)
            )
        finally:
            self._send_message(outcome)


class LocalEngineClient(EngineClient):
    def __init__(self, readers, scanner):
        super().__init__(None, LIMITS, readers, scanner)
        self.built_ranges = []
        self._database = Database(LIMITS, thread_count=1)
        self._lock = asyncio.Lock()
        self._plans = {}

    @contextlib.asynccontextmanager
    async def open_connection(self):
        async with self._lock:
            try:
                yield (connection := ThreadConnection(self._database))
            finally:
                connection.close()
                await connection.task

    async def write_layer(self, view, plan, snapshot, stack, last_block, writer):
        self.built_ranges.append((stack[-1].last_block + 1 if stack else 0, last_block))
        await super().write_layer(view, plan, snapshot, stack, last_block, writer)

    async def open_view(self, chain, name, directory):
        """Return the view as a new API process has it."""
        view = list_views(chain.definition)[name]
        if view not in self._plans:
            self._plans[view] = await self.plan_view(view)
        path = directory / view.digest
        return MaintainedView(view, self._plans[view], lambda: chain.state, self, path, directory)


def read_all_rows(stack, key_filter=ALL_KEYS, limit=1000, descending=False):
    rows, bound = [], None
    while True:
        page, bound = read_page(stack, key_filter, limit, descending, bound)
        assert len(page) <= limit
        rows += map(json.loads, page)
        if bound is None:
            return rows
