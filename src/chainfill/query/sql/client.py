"""Starts SQL processes on demand, sends them snapshots, and enforces the limits on time and memory."""

import asyncio
import contextlib
import pickle
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import psutil

from chainfill.config.model import ApiConfig
from chainfill.metadata.chain_state import LayerKey
from chainfill.metadata.records import Record
from chainfill.query.refusals import InvalidRequestError, UnavailableError
from chainfill.query.sql import messages
from chainfill.settings import ProcessSettings

START_TIMEOUT_SECONDS = 120.0
"""The first start on a machine compiles kernels."""
IDLE_SECONDS = 600.0
MEMORY_POLL_SECONDS = 0.05
MEMORY_OVERHEAD_MIB = 1536
"""For libraries and scan buffers, which DuckDB's own limit does not count."""
RECORDS_PER_UPDATE = 256
"""Encoding this many records holds up the event loop for well under a millisecond."""

_reply_decoder = msgspec.msgpack.Decoder(messages.Reply)


class _SqlProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin is not None and process.stdout is not None
        self.process = process
        self._input, self._output = process.stdin, process.stdout
        self._layers: dict[str, Mapping[LayerKey, tuple[Record, ...]]] = {}
        self.idle_timer: asyncio.TimerHandle | None = None

    def kill(self) -> None:
        self._input.close()
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()

    async def send(self, payload: bytes) -> None:
        self._input.writelines([messages.FRAME_HEADER.pack(len(payload)), payload])
        await self._input.drain()
        await asyncio.sleep(0)

    async def receive(self) -> bytes:
        (size,) = messages.FRAME_HEADER.unpack(await self._output.readexactly(messages.FRAME_HEADER.size))
        return await self._output.readexactly(size)

    async def send_query(self, query: str, chains: Sequence[messages.ChainInput]) -> None:
        inputs = []
        for chain in chains:
            await self._send_layers(chain.snapshot.definition.name, chain.snapshot.layers)
            snapshot = replace(chain.snapshot, layers={}, row_counts={}, rollbacks=())
            inputs.append(msgspec.structs.replace(chain, snapshot=snapshot))
        await self.send(msgspec.msgpack.encode(messages.QueryRequest(query, inputs)))

    async def _send_layers(self, chain: str, layers: Mapping[LayerKey, tuple[Record, ...]]) -> None:
        """Send what changed since the last query, which is usually the last few records of a layer."""
        sent_layers = self._layers.get(chain, {})
        for key in sent_layers.keys() | layers.keys():
            sent, records = sent_layers.get(key, ()), layers.get(key, ())
            is_equal = True
            for start in range(0, len(records) + 1, RECORDS_PER_UPDATE):
                chunk = records[start : start + RECORDS_PER_UPDATE]
                is_equal = is_equal and chunk == sent[start : start + RECORDS_PER_UPDATE]
                if not is_equal:
                    await self.send(msgspec.msgpack.encode(messages.LayerUpdate(chain, key, start, chunk)))
        self._layers[chain] = layers


class SqlClient:
    """The caller bounds the number of concurrent queries, each of which has its own process."""

    def __init__(self, settings: ProcessSettings, config: ApiConfig) -> None:
        self._settings = settings
        self._config = config
        self._idle: list[_SqlProcess] = []

    async def close(self) -> None:
        for process in list(self._idle):
            self._stop_idle_process(process)
            await process.process.wait()

    async def run_query(self, query: str, chains: Sequence[messages.ChainInput]) -> messages.Reply:
        """Cancelling this kills the query's process."""
        try:
            process = self._take_idle_process() or await self._start_process()
            try:
                await process.send_query(query, chains)
                reply: messages.Reply = _reply_decoder.decode(await self._wait_for_reply(process))
            except BaseException:
                process.kill()
                raise
        except (OSError, EOFError, psutil.Error) as error:
            raise UnavailableError("The SQL process stopped. The server's log may have the cause.") from error
        self._idle.append(process)
        process.idle_timer = asyncio.get_running_loop().call_later(
            IDLE_SECONDS, self._stop_idle_process, process
        )
        return reply

    def _take_idle_process(self) -> _SqlProcess | None:
        while self._idle:
            process = self._idle.pop()
            if process.idle_timer is not None:
                process.idle_timer.cancel()
            if process.process.returncode is None:
                return process
        return None

    def _stop_idle_process(self, process: _SqlProcess) -> None:
        if process.idle_timer is not None:
            process.idle_timer.cancel()
        self._idle.remove(process)
        process.kill()

    async def _start_process(self) -> _SqlProcess:
        pipe = asyncio.subprocess.PIPE
        # -P keeps the working directory off the module path.
        command = [sys.executable, "-P", "-m", "chainfill.query.sql.process"]
        process = _SqlProcess(
            await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, limit=1 << 20)
        )
        try:
            async with asyncio.timeout(START_TIMEOUT_SECONDS):
                await process.send(pickle.dumps((replace(self._settings, secret=""), self._config)))
                await process.receive()
        except BaseException:
            process.kill()
            raise
        return process

    async def _wait_for_reply(self, process: _SqlProcess) -> bytes:
        config = self._config
        deadline = time.monotonic() + config.sql_timeout_seconds
        usage = psutil.Process(process.process.pid)
        reply = asyncio.create_task(process.receive())
        try:
            while not (await asyncio.wait([reply], timeout=MEMORY_POLL_SECONDS))[0]:
                if time.monotonic() > deadline:
                    raise InvalidRequestError(
                        f"The query exceeded its time limit, api.sql_timeout_seconds = "
                        f"{config.sql_timeout_seconds:g}. Filter on address, block_number or block_timestamp."
                    )
                memory = usage.memory_info()
                # Mapped index files are resident too, but the kernel can reclaim them.
                if (
                    memory.rss - getattr(memory, "shared", 0)
                ) >> 20 > config.sql_memory_mib + MEMORY_OVERHEAD_MIB:
                    raise InvalidRequestError("The query exceeded its memory limit, api.sql_memory_mib.")
            return reply.result()
        finally:
            reply.cancel()
