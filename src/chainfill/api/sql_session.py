"""One run of a query: answers its engine's calls from pinned snapshots."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import partial

import msgspec

from chainfill.api.context import Chain, Context
from chainfill.api.sql_catalog import AnyTable, SqlCatalog, TableSelection, list_union_names
from chainfill.api.union_fields import UnionFields
from chainfill.metastore.derived import get_timeline, get_transaction_spec
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.timestamp_requests import TimestampRequest
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.bulk.launcher import get_sql_limits
from chainfill.query.derived_tables.children_table import ChildrenTable
from chainfill.query.derived_tables.interface import DerivedTable, TableContext
from chainfill.query.errors import (
    IncompleteRangeError,
    InvalidRequestError,
    MissingDerivedRowsError,
    MissingTimestampsError,
    QueryError,
    UnavailableError,
)
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.sockets import Role
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange, RangeRequest
from chainfill.query.sql import messages
from chainfill.query.sql.direct_scans import MAX_DIRECT_SCANS, read_direct_scan
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.sql.sandbox.connection import SandboxConnection, connect_sandbox
from chainfill.query.sql.scans import stream_scan

PRIORITY_CPU_SECONDS = 0.25
"""An engine that has used this much runs at a lower priority than those of short queries."""
MAX_OPEN_SCANS = 64
"""Each holds some partitions in the memory of this process."""
MAX_TRAILING_BLOCKS = 256
"""The leader fetches the transaction fields of blocks this close to the watermark without a request."""

OutputFunction = Callable[["SqlSession", bytes], Awaitable[None]]

_message_decoder = msgspec.msgpack.Decoder(messages.Call | messages.Result | messages.Failure)


class ChainNotReadyError(Exception):
    """The run has ended, so that no engine is occupied while the request waits for the chain."""

    def __init__(self, chain: Chain, cause: QueryError) -> None:
        self.chain = chain
        self.cause = cause


def _check_newest_fields(chain: Chain, pinned: PinnedRange, column_names: Sequence[str]) -> None:
    """An export cannot wait once it has begun, and the fields of a new block follow its logs by a moment."""
    snapshot = pinned.snapshot
    spec = get_transaction_spec(snapshot.definition)
    if spec is None or not any(
        f"transaction_{name}" in column_names for name in spec.identity.transaction_fields
    ):
        return
    first_block = max(spec.start_block, (snapshot.watermark or 0) - MAX_TRAILING_BLOCKS)
    gaps = get_timeline(snapshot.derived, spec).list_gaps(first_block, pinned.last_block)
    if first_block <= pinned.last_block and gaps and gaps[-1][0] > first_block:
        request = TimestampRequest(gaps[-1], timeline_key=spec.key)
        raise ChainNotReadyError(chain, MissingDerivedRowsError(request, snapshot.watermark, is_call=False))


class SqlSession:
    def __init__(
        self,
        context: Context,
        catalog: SqlCatalog,
        range_requests: dict[Chain, RangeRequest],
        max_tagged_blocks: dict[Chain, int],
    ) -> None:
        """The runs of one request share `max_tagged_blocks`, so that a wait for derived rows ends."""
        self._max_tagged_blocks = max_tagged_blocks
        self._awaits_first_output = False
        self.pins: dict[Chain, PinnedRange] = {}
        self._context = context
        self._catalog = catalog
        self._range_requests = range_requests
        self._limits = get_sql_limits(context.api_config)
        self._references: messages.References
        """The engine sends them before any other call."""
        self._selections: dict[Chain, TableSelection] = {}
        self._definitions: dict[Chain, ChainDefinition] = {}
        """Those from which the engine has its schemas."""
        self._union_fields: UnionFields
        self._scans: dict[int, tuple[Chain, PartitionStream]] = {}
        self._direct_scan_count = 0

    async def run_query(
        self, request: messages.QueryRequest, send_output: OutputFunction | None = None
    ) -> messages.Result:
        """Cancelling this ends the query's processes. An export needs `send_output`."""
        self._awaits_first_output = send_output is not None
        connect = partial(self._context.bulk_launcher.connect, Role.EXPORT if send_output else Role.ENGINE)
        try:
            async with connect_sandbox(
                connect,
                self._limits,
                PRIORITY_CPU_SECONDS,
                requires_confinement=not self._context.access.is_local_only,
            ) as connection:
                await connection.send_frame(msgspec.msgpack.encode(request))
                return await self._answer_calls(connection, send_output)
        finally:
            await self._close_scans(list(self._scans))

    async def wait_for_chain(self, error: ChainNotReadyError) -> None:
        """Return when another run may succeed, or raise a `QueryError` at the request's deadline."""
        chain, request = error.chain, self._range_requests[error.chain]
        if not isinstance(error.cause, MissingTimestampsError):
            await chain.reader.pin(request, self._selections[chain])
            return
        self._max_tagged_blocks |= {item: pinned.last_block for item, pinned in self.pins.items()}
        if not await chain.reader.wait_for_timestamps(self.pins[chain], request.deadline):
            raise error.cause

    async def confirm_branches(self) -> None:
        """The caller then sends without awaiting."""
        start_time = time.monotonic()
        for chain, pinned in self.pins.items():
            await chain.reader.confirm(
                pinned, pinned.last_block, start_time + self._range_requests[chain].timeout
            )
        # Waiting for one chain may have outlasted the confirmation of another.
        for chain, pinned in self.pins.items():
            chain.reader.check_block(pinned, pinned.last_block)
            tables = self._selections[chain].get_filter(pinned.snapshot.definition).values()
            if any(isinstance(table, ChildrenTable) for table in tables):
                # A repair may change the children and no event.
                selection = Selection(self._selections[chain].get_filter, kind=RecordKind.CHILDREN)
                chain.reader.check_block(replace(pinned, selection=selection), pinned.last_block)

    async def _answer_calls(
        self, connection: SandboxConnection, send_output: OutputFunction | None
    ) -> messages.Result:
        """The time limit of an export starts again with each partition that it reads or sends."""
        timeout_seconds, loop = self._limits.timeout_seconds, asyncio.get_running_loop()
        try:
            async with asyncio.timeout(timeout_seconds) as timeout:
                while True:
                    answer: Sequence[Buffer] = []
                    match message := _message_decoder.decode(await connection.receive_frame()):
                        case messages.Result():
                            return message
                        case messages.Failure():
                            raise InvalidRequestError(message.message)
                        case messages.References():
                            timeout.reschedule(None)  # The readers may still be starting.
                            answer = [msgspec.msgpack.encode(await self._resolve_references(message))]
                        case messages.RequiredChains():
                            for chain_name in message.names:
                                await self._pin_chain(self._get_chain(chain_name))
                        case messages.OpenScan():
                            await self._open_scan(message)
                            answer = await self._read_scan(message.scan_id)
                        case messages.DirectScan():
                            answer = await self._read_direct_scan(message.scan)
                        case messages.ReadScan():
                            answer = await self._read_scan(message.scan_id)
                        case messages.Output() if send_output:
                            timeout.reschedule(None)
                            self._awaits_first_output = False
                            await send_output(self, message.content)
                    if send_output or timeout.when() is None:
                        timeout.reschedule(loop.time() + timeout_seconds)
                    await connection.send_frame(*answer)
        except TimeoutError:
            if not timeout.expired():
                raise
        raise InvalidRequestError(
            f"The query exceeded its time limit, api.sql_timeout_seconds = {timeout_seconds:g}. "
            "Filter on address, block_number or block_timestamp."
        )

    def _get_chain(self, name: str) -> Chain:
        return {chain.name: chain for chain in self._selections}[name]

    async def _resolve_references(self, references: messages.References) -> list[messages.TableSchema]:
        self._references = references
        self._selections = self._catalog.select_tables(self._range_requests, references)
        are_all_needed = not references.may_exclude_chains or len(self._selections) == 1
        tables: list[AnyTable] = []
        for chain, selection in self._selections.items():
            if references.reads_rows and are_all_needed:
                definition = (await self._pin_chain(chain)).snapshot.definition
            else:
                try:
                    definition = chain.reader.select_definition(selection)
                except (IncompleteRangeError, UnavailableError):
                    definition = chain.reader.configured_definition
            self._definitions[chain] = definition
            tables += selection.get_filter(definition).values()
        self._catalog.check_unions(self._selections, self._definitions, references, self._range_requests)
        union_names = list_union_names(references, self._range_requests)
        self._union_fields = UnionFields(
            {chain.name: definition for chain, definition in self._definitions.items()},
            {chain.name: chain.reader.configured_definition for chain in self._definitions},
            [table for table in tables if table.name.lower() in union_names],
        )
        return await self._catalog.load_schemas(list(map(self._union_fields.extend_table, tables)))

    async def _pin_chain(self, chain: Chain) -> PinnedRange:
        if chain not in self.pins:
            await chain.wait_for_reported_state()
            self._selections[chain].max_tagged_block = self._max_tagged_blocks.get(chain, MAX_BLOCK)
            try:
                request = replace(self._range_requests[chain], timeout=0)
                self.pins[chain] = await chain.reader.pin(request, self._selections[chain])
            except QueryError as error:
                if error.http_status != UnavailableError.http_status:
                    raise
                raise ChainNotReadyError(chain, error) from None
            self._check_pinned_definitions()
        return self.pins[chain]

    def _check_pinned_definitions(self) -> None:
        """A chain that a predicate excludes is never pinned. The config may change between two pins."""
        for chain, pinned in self.pins.items():
            definition, selection = pinned.snapshot.definition, self._selections[chain]
            self._catalog.check_removed_names(
                chain, definition, selection, self._references, self._range_requests
            )

    async def _pin_table(self, request: messages.Scan) -> tuple[Chain, PinnedRange, AnyTable]:
        chain = self._get_chain(request.chain)
        pinned = await self._pin_chain(chain)
        if pinned.snapshot.definition.version != self._definitions[chain].version:
            raise ChainNotReadyError(chain, UnavailableError("The config changed during the query."))
        tables = self._selections[chain].get_filter(pinned.snapshot.definition)
        scans: Sequence[messages.Scan | messages.NarrowInput] = request.inputs or [request]
        for scan in scans:
            await self._union_fields.check_scan(tables[scan.table], scan.columns)
            if self._awaits_first_output and time.monotonic() < self._range_requests[chain].deadline:
                _check_newest_fields(chain, pinned, scan.columns)
        return chain, pinned, tables[request.table]

    async def _read_direct_scan(self, request: messages.Scan) -> Sequence[Buffer]:
        _, pinned, table = await self._pin_table(request)
        self._direct_scan_count += 1
        if isinstance(table, DerivedTable) or self._direct_scan_count > MAX_DIRECT_SCANS:
            return []
        return await read_direct_scan(
            self._context.scanner, pinned.snapshot, pinned.last_block, table, request
        )

    async def _open_scan(self, message: messages.OpenScan) -> None:
        await self._close_scans(message.closed_scan_ids)
        if len(self._scans) >= MAX_OPEN_SCANS:
            raise InvalidRequestError(f"The query reads more than {MAX_OPEN_SCANS} tables at the same time.")
        chain, pinned, table = await self._pin_table(request := message.scan)
        if isinstance(table, DerivedTable):
            scan = table.stream_rows(self._create_table_context(chain, pinned), request)
        else:
            scan = stream_scan(self._context.readers, pinned.snapshot, pinned.last_block, table, request)
        self._scans[message.scan_id] = chain, scan

    def _create_table_context(self, chain: Chain, pinned: PinnedRange) -> TableContext:
        return TableContext(
            snapshot=pinned.snapshot,
            last_block=pinned.last_block,
            blobs=self._context.blobs,
            readers=self._context.readers,
            child_lister=self._context.child_lister,
            child_index=chain.children,
            views=chain.views,
        )

    async def _close_scans(self, scan_ids: list[int]) -> None:
        for scan_id in scan_ids:
            await self._scans.pop(scan_id)[1].aclose()

    async def _read_scan(self, scan_id: int) -> Sequence[Buffer]:
        chain, scan = self._scans[scan_id]
        try:
            async with chain.reader.guard_reads():
                async for buffers in scan:
                    return buffers if any(buffers) else [messages.EMPTY_PARTITION]
                return []
        except MissingTimestampsError as error:
            raise ChainNotReadyError(chain, error) from None
