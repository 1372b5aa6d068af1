"""An engine, its API process and its fragment process, all within the test's process."""

import asyncio
import contextlib
import threading

import landlock
import msgspec

from chainfill.query.confined.workers import _catch_failure
from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql import messages
from chainfill.query.sql.direct_scans import read_direct_scan
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.fragments import run_fragment
from chainfill.query.sql.engine.queries import run_query
from chainfill.query.sql.scans import stream_scan
from chainfill.query.sql.tables import create_chain_table, list_tables
from chainfill.query.sql.tasks import FragmentClient, SchemaTask

LIMITS = messages.Limits(thread_count=2, memory_mib=1024, max_rows=100_000, timeout_seconds=60)


def has_landlock():
    with contextlib.suppress(landlock.LandlockError, OSError):
        return landlock.landlock_abi_version() > 0
    return False


def use_local_fragments(monkeypatch):
    async def run_locally(fragment, batches):
        frames = [batch async for batch in batches]
        if isinstance(
            outcome := _catch_failure(lambda: run_fragment(database, fragment, frames)), messages.Failure
        ):
            raise InvalidRequestError(outcome.message)
        return b"".join(outcome)

    database = Database(LIMITS, thread_count=1)
    monkeypatch.setattr(FragmentClient, "run_fragment", run_locally)


class LocalSession:
    """Answers an engine's calls from some `StoredChain`."""

    def __init__(self, readers=None, chains=(), allows_direct_scans=False):
        self._allows_direct_scans = allows_direct_scans
        self.requests = []
        self.byte_count = 0
        self._readers = readers
        self._tables = {
            (table.chain, table.name): (table, chain.snapshot)
            for chain in chains
            for table in (*list_tables(chain.definition), create_chain_table(chain.definition))
        }
        self._scans = {}
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def call(self, message):
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=messages.Call)
        return asyncio.run_coroutine_threadsafe(self._answer_call(message), self._loop).result()

    def close(self):
        asyncio.run_coroutine_threadsafe(self._close_scans(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _close_scans(self):
        for scan in self._scans.values():
            await scan.aclose()

    async def _answer_call(self, message):
        if isinstance(message, messages.References):
            names = {name for _, name in message.tables}
            tables = [table for table, _ in self._tables.values() if table.name.lower() in names]
            return msgspec.msgpack.encode(await SchemaTask(tables).run(None))
        if isinstance(message, messages.RequiredChains):
            return b""
        if isinstance(message, messages.DirectScan):
            if not self._allows_direct_scans:
                return b""
            table, snapshot = self._tables[message.scan.chain, message.scan.table]
            self.requests.append(message.scan)
            buffers = await read_direct_scan(
                self._readers.scanner, snapshot, snapshot.watermark, table, message.scan
            )
            return b"".join(buffers)
        if isinstance(message, messages.OpenScan):
            scan = message.scan
            table, snapshot = self._tables[scan.chain, scan.table]
            self.requests.append(scan)
            self._scans[message.scan_id] = stream_scan(
                self._readers, snapshot, snapshot.watermark, table, scan
            )
        async for buffers in self._scans[message.scan_id]:
            self.byte_count += sum(map(len, buffers))
            return b"".join(buffers) or messages.EMPTY_PARTITION
        return b""


class LocalEngine:
    def __init__(self):
        self.database = Database(LIMITS, LIMITS.thread_count)

    def run_query(self, query, session=None, parameters=None):
        call = session.call if session else lambda _: msgspec.msgpack.encode([])
        with self.database.open_session():
            request = messages.QueryRequest(query, parameters=parameters and parameters.encode())
            return run_query(self.database, request, ApiClient(call))

    def close(self):
        self.database.close()
