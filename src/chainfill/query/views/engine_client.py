"""Runs requests in a view engine, and answers its calls."""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, aclosing

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.bulk.frames import Buffer, view_buffer
from chainfill.query.bulk.reader_client import ReaderClient
from chainfill.query.errors import InvalidRequestError
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql import messages
from chainfill.query.sql.derived_tables import PartitionStream
from chainfill.query.sql.direct_scans import read_direct_scan
from chainfill.query.sql.sandbox.connection import SandboxConnection, connect_sandbox
from chainfill.query.sql.scans import stream_scan
from chainfill.query.sql.tables import Table
from chainfill.query.sql.tasks import SchemaTask
from chainfill.query.views.definitions import View
from chainfill.query.views.layers import Layer, LayerWriter
from chainfill.query.views.messages import (
    BLOCK_COLUMN,
    KEY_COLUMN,
    MAX_FILTERED_BUILDS,
    LayerRequest,
    LayerResult,
    PlanRequest,
    ViewPlan,
)
from chainfill.query.views.stack_reads import find_rows
from chainfill.query.views.stacks import get_stack_end
from chainfill.runtime.fairness.accounts import run_in_thread

PRIORITY_CPU_SECONDS = 1.0
MAX_CONCURRENT_SCANS = 6
MAX_SMALL_BUILD_EVENTS = 100_000
MAX_INLINE_OUTPUT_BYTES = 16 << 10
"""Handing less to a thread takes longer than processing it."""

_message_decoder = msgspec.msgpack.Decoder(messages.Call | messages.Failure | ViewPlan | LayerResult)


def read_schema(content: bytes) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(content))


class _LayerOutput:
    """Writes the groups that an engine sends, once it has merged their state in `stack` into them."""

    def __init__(self, plan: ViewPlan, stack: Sequence[Layer], writer: LayerWriter, last_block: int) -> None:
        self._schema = read_schema(plan.layer_schema)
        self._state_names = read_schema(plan.state_schema).names
        self._stack = stack
        self._writer = writer
        self._last_block = last_block
        self._expects_merged_rows = False

    def answer_output(self, content: bytes) -> Sequence[Buffer]:
        batch = pa.ipc.read_record_batch(pa.py_buffer(content), self._schema)
        batch.validate(full=True)
        is_merged, self._expects_merged_rows = self._expects_merged_rows, False
        if self._stack and not is_merged and (rows := find_rows(self._stack, batch[KEY_COLUMN].to_pylist())):
            self._expects_merged_rows = True
            return [view_buffer(pa.concat_batches(rows).select(self._state_names).serialize())]
        blocks = pa.array(np.full(len(batch), self._last_block))
        self._writer.append_rows(batch.append_column(BLOCK_COLUMN, blocks))
        return []


class EngineClient:
    """Its methods raise `InvalidRequestError` with DuckDB's message, and the errors of a scan."""

    def __init__(
        self,
        connect: Callable[[], socket.socket],
        limits: messages.Limits,
        readers: ReaderClient,
        scanner: Scanner,
    ) -> None:
        self.filtered_builds = asyncio.Semaphore(MAX_FILTERED_BUILDS)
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
        request = LayerRequest(replace(plan, scans=()), is_small)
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

        async def answer_call(call: messages.Call) -> Sequence[Buffer]:
            if not isinstance(call, messages.Output):
                return first_results.pop() if first_results else await anext(results, [])
            if len(call.content) <= MAX_INLINE_OUTPUT_BYTES:
                return output.answer_output(call.content)
            return await run_in_thread(output.answer_output, call.content)

        async with aclosing(_join_scans(scans)) as results:
            first_results: list[Sequence[Buffer]] = [await anext(results, [])]
            # An aggregate without grouping columns has a row even if there is no event.
            if first_results[0] or any((request.direct_rows or {}).values()) or not stack:
                output = _LayerOutput(plan, stack, writer, last_block)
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
        answer_call: Callable[[messages.Call], Awaitable[Sequence[Buffer]]] | None,
    ) -> ViewPlan | LayerResult:
        async with self.open_connection() as connection:
            await connection.send_frame(msgspec.msgpack.encode(request))
            while True:
                match message := _message_decoder.decode(await connection.receive_frame()):
                    case ViewPlan() | LayerResult():
                        return message
                    case messages.Failure():
                        raise InvalidRequestError(message.message)
                assert answer_call is not None
                await connection.send_frame(*await answer_call(message))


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
