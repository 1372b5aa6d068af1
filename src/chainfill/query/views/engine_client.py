"""Runs requests in a view engine, and answers its calls."""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, aclosing, closing
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.errors import InvalidRequestError, UnavailableError
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql import messages
from chainfill.query.sql.direct_scans import read_direct_scan
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.sql.sandbox.connection import START_TIMEOUT_SECONDS, SandboxConnection, connect_sandbox
from chainfill.query.sql.scans import stream_scan
from chainfill.query.sql.tables import Table
from chainfill.query.sql.tasks import SchemaTask
from chainfill.query.views.definitions import View
from chainfill.query.views.layer_output import LayerOutput
from chainfill.query.views.layers import Layer, LayerWriter
from chainfill.query.views.messages import (
    MAX_FILTERED_BUILDS,
    MAX_RECENT_BUILDS,
    EngineCall,
    LayerRequest,
    LayerResult,
    OutputError,
    PlanRequest,
    ReadResults,
    ReadStates,
    ViewPlan,
    WriteGroups,
)
from chainfill.query.views.stacks import get_stack_end
from chainfill.runtime.fairness.accounts import run_in_thread
from chainfill.runtime.fairness.fair_queue import FairQueue

PRIORITY_CPU_SECONDS = 1.0
SILENCE_SECONDS = 10.0
"""An engine that neither answers nor works for this long is replaced. It ends itself after too much work."""
ACCEPT_SECONDS = 30.0
"""For an engine to take a build. A plan waits longer, since the first one makes their parent load DuckDB."""
MAX_CONCURRENT_SCANS = 6
MAX_SMALL_BUILD_EVENTS = 100_000
MAX_INLINE_KEYS = 32
MAX_INLINE_OUTPUT_BYTES = 16 << 10
"""Handing less to a thread takes longer than processing it."""

Result = TypeVar("Result")

_message_decoder = msgspec.msgpack.Decoder(EngineCall | messages.Failure | ViewPlan | LayerResult)


class EngineTimeoutError(UnavailableError):
    """An engine was paused or hung. The next request gets another one."""


class EngineClient:
    """Its methods raise `InvalidRequestError` with DuckDB's message, and the errors of a scan."""

    def __init__(
        self,
        connect: Callable[[], socket.socket],
        limits: messages.Limits,
        readers: ReaderClient,
        scanner: Scanner,
    ) -> None:
        self.filtered_builds = FairQueue(MAX_FILTERED_BUILDS, limits.timeout_seconds)
        self.recent_builds = FairQueue(MAX_RECENT_BUILDS, limits.timeout_seconds)
        self.history_builds = FairQueue(1, limits.timeout_seconds)
        self._connect = connect
        self._limits = limits
        self._readers = readers
        self._scanner = scanner

    async def plan_view(self, view: View, key_values: dict[str, list[str]] | None = None) -> ViewPlan:
        schemas = await self._readers.run_task(SchemaTask(list(view.tables)))
        plan = await self._run_request(PlanRequest(view.sql, schemas, key_values or {}), None)
        assert isinstance(plan, ViewPlan)
        return plan

    async def write_layer(
        self,
        view: View,
        plan: ViewPlan,
        snapshot: Snapshot,
        stack: Sequence[Layer],
        last_block: int,
        writer: LayerWriter,
    ) -> None:
        """Write the layer from the end of `stack` through `last_block`."""
        tables, first_block = {table.name: table for table in view.tables}, get_stack_end(stack) + 1
        records = snapshot.get_records(RecordKind.EVENTS, first_block, last_block)
        is_small = sum(record.row_count for record in records) <= MAX_SMALL_BUILD_EVENTS
        request = LayerRequest(replace(plan, scans=()), is_small, has_previous_state=bool(stack))
        if is_small:
            request.direct_rows = await self._read_direct_rows(
                plan, tables, snapshot, first_block, last_block
            )
        scans = [
            stream_scan(
                self._readers, snapshot, last_block, tables[scan.table], _limit_blocks(scan, first_block)
            )
            for scan in (plan.scans if request.direct_rows is None else ())
        ]

        async def answer_call(call: EngineCall) -> Sequence[Buffer]:
            if isinstance(call, ReadResults):
                return first_results.pop() if first_results else await anext(results, [])
            if isinstance(call, WriteGroups) and len(call.content) <= MAX_INLINE_OUTPUT_BYTES:
                return output.answer_call(call)
            if isinstance(call, ReadStates) and len(call.keys) <= MAX_INLINE_KEYS:
                return output.answer_call(call)
            return await run_in_thread(output.answer_call, call)

        async with aclosing(_join_scans(scans)) as results:
            first_results: list[Sequence[Buffer]] = [await anext(results, [])]
            # An aggregate without grouping columns has a row even if there is no event.
            if first_results[0] or any((request.direct_rows or {}).values()) or not stack:
                with closing(LayerOutput(plan, stack, writer)) as output:
                    await self._run_request(request, answer_call)

    async def _read_direct_rows(
        self, plan: ViewPlan, tables: dict[str, Table], snapshot: Snapshot, first_block: int, last_block: int
    ) -> dict[str, bytes] | None:
        """Return None if the readers have to do it."""
        rows = {}
        for item in plan.direct_inputs:
            if item.scan is not None:
                scan = _limit_blocks(item.scan, first_block)
                buffers = await read_direct_scan(
                    self._scanner, snapshot, last_block, tables[scan.table], scan
                )
                if not buffers:
                    return None
                rows[item.name] = b"".join(buffers).removeprefix(messages.EMPTY_PARTITION)
        return rows

    def open_connection(self) -> AbstractAsyncContextManager[SandboxConnection]:
        # The SQL is the operator's own, so it also runs where a client's would be refused.
        return connect_sandbox(self._connect, self._limits, PRIORITY_CPU_SECONDS, requires_confinement=False)

    async def _run_request(
        self,
        request: PlanRequest | LayerRequest,
        answer_call: Callable[[EngineCall], Awaitable[Sequence[Buffer]]] | None,
    ) -> ViewPlan | LayerResult:
        async with AsyncExitStack() as stack:
            seconds = START_TIMEOUT_SECONDS if isinstance(request, PlanRequest) else ACCEPT_SECONDS
            connection = await _wait_for_engine(stack.enter_async_context(self.open_connection()), seconds)
            frame: Sequence[Buffer] = [msgspec.msgpack.encode(request)]
            while True:
                await _wait_for_engine(connection.send_frame(*frame), SILENCE_SECONDS, connection)
                reply = await _wait_for_engine(connection.receive_frame(), SILENCE_SECONDS, connection)
                match message := _message_decoder.decode(reply):
                    case LayerResult(output_error=str(output_error)):
                        raise OutputError(output_error)
                    case ViewPlan() | LayerResult():
                        return message
                    case messages.Failure():
                        raise InvalidRequestError(message.message)
                assert answer_call is not None
                try:
                    frame = await answer_call(message)
                except OSError:
                    await stack.aclose()  # Within the connection's context, it would pass for the engine's.
                    raise


async def _wait_for_engine(
    step: Awaitable[Result], seconds: float, connection: SandboxConnection | None = None
) -> Result:
    """Raise `EngineTimeoutError` after `seconds` in which the process of `connection` has not worked."""
    timer: asyncio.TimerHandle

    def check_engine() -> None:
        nonlocal timer
        if connection is not None and connection.has_worked():
            timer = loop.call_later(seconds, check_engine)
        else:
            timeout.reschedule(loop.time())

    loop = asyncio.get_running_loop()
    timer = loop.call_later(seconds, check_engine)
    try:
        async with asyncio.timeout(None) as timeout:
            return await step
    except TimeoutError:
        raise EngineTimeoutError(f"The view's engine has not answered for {seconds:g} seconds.") from None
    finally:
        timer.cancel()


def _limit_blocks(scan: messages.Scan, first_block: int) -> messages.Scan:
    bounds = scan.conditions.lower_bounds
    bounds = bounds | {"block_number": max(bounds.get("block_number", 0), first_block)}
    return replace(scan, conditions=replace(scan.conditions, lower_bounds=bounds))


async def _join_scans(scans: Sequence[PartitionStream]) -> PartitionStream:
    """Run several at a time, and yield their results that are not empty."""

    def read_next(scan: PartitionStream) -> None:
        reads[asyncio.ensure_future(anext(scan, None))] = scan

    reads: dict[asyncio.Future[Sequence[Buffer] | None], PartitionStream] = {}
    waiting = list(scans)
    try:
        while reads or waiting:
            while waiting and len(reads) < MAX_CONCURRENT_SCANS:
                read_next(waiting.pop())
            for read in (await asyncio.wait(reads, return_when=asyncio.FIRST_COMPLETED))[0]:
                scan = reads.pop(read)
                if (buffers := read.result()) is not None:
                    read_next(scan)
                    if any(buffers):
                        yield buffers
    finally:
        for read in reads:
            read.cancel()
        await asyncio.gather(*reads, return_exceptions=True)
        for scan in scans:
            await scan.aclose()
