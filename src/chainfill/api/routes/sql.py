"""`POST /v1/sql`: pins the chains that a query names, runs it, and confirms their branches."""

import contextlib
import time
from collections.abc import Iterable
from dataclasses import replace
from typing import Annotated, Any, cast

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from chainfill.api.context import CLIENT, CONTEXT, Chain, Context
from chainfill.api.parameters import MAX_TIMEOUT_SECONDS, check_no_parameters
from chainfill.api.responses import create_json_response
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.errors import (
    InvalidRequestError,
    MissingTimestampsError,
    ReorgError,
    StaleHeadError,
    UnavailableError,
    UnknownChainError,
)
from chainfill.query.filters import InvalidFilterError
from chainfill.query.selection import Selection
from chainfill.query.snapshots import (
    DEFAULT_TIMEOUT_SECONDS,
    MAX_READ_ATTEMPTS,
    BlockTag,
    PinnedRange,
    RangeRequest,
)
from chainfill.query.sql import messages
from chainfill.query.sql.client import call_engine, list_query_messages
from chainfill.query.sql.tables import EventTable, list_tables
from chainfill.runtime.fairness.accounts import get_ticket
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.storage import MissingObjectError, ObjectStoreError

MAX_QUERY_LENGTH = 100_000

ToBlock = Annotated[int, Meta(ge=0, le=MAX_BLOCK)] | BlockTag


class SqlRequest(Struct, forbid_unknown_fields=True):
    query: Annotated[str, Meta(max_length=MAX_QUERY_LENGTH)]
    to_block: ToBlock | dict[str, ToBlock] = "latest"
    """For all chains, or by chain. A chain that a map omits is read through `latest`."""
    timeout: Annotated[float, Meta(ge=0, le=MAX_TIMEOUT_SECONDS)] = DEFAULT_TIMEOUT_SECONDS


class SqlResponse(Struct):
    """Each map has an entry for each chain that the query names a table of."""

    columns: list[messages.Column]
    rows: list[list[Any]]
    to_block: dict[str, int]
    finalized_block: dict[str, int | None]
    config_version: dict[str, str]


class SqlService:
    def __init__(self, context: Context) -> None:
        config = context.api_config
        self._context = context
        self._queue = FairQueue(messages.MAX_CONCURRENT_QUERIES, config.sql_timeout_seconds)
        self._tables: dict[str, list[EventTable]] = {}

    async def run_query(self, request: web.Request) -> web.Response:
        check_no_parameters(request)
        try:
            body = msgspec.json.decode(await request.read(), type=SqlRequest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidRequestError(f'Expected a body such as {{"query": "SELECT 1"}}: {error}') from None
        chains = self._context.chains
        for name in body.to_block if isinstance(body.to_block, dict) else ():
            if name not in chains:
                raise UnknownChainError(f"to_block has the unknown chain {name!r}. Use {', '.join(chains)}.")
        client = request[CLIENT].name
        references = await self._call_engine([messages.ReferencesRequest(body.query)], client)
        assert isinstance(references, messages.References)
        for chain in chains.values():
            await chain.wait_for_reported_state()
        selections = self._select_tables(references)
        for _ in range(MAX_READ_ATTEMPTS):
            with contextlib.suppress(ReorgError):
                return create_json_response(await self._read(body, selections, references.reads_rows, client))
        raise StaleHeadError(
            f"The branch changed during each of {MAX_READ_ATTEMPTS} runs. Ask for to_block=finalized."
        )

    def _get_tables(self, definition: ChainDefinition) -> list[EventTable]:
        if definition.version not in self._tables:
            self._tables[definition.version] = list_tables(definition)
        return self._tables[definition.version]

    async def _call_engine(self, requests: Iterable[messages.Request], client: str) -> messages.Reply:
        async with self._queue.acquire(get_ticket()):
            reply = await call_engine(self._context.bulk_launcher, self._context.api_config, requests)
        if isinstance(reply, messages.QueryFailure):
            raise (UnavailableError if reply.is_temporary else InvalidRequestError)(reply.message)
        return reply

    def _select_tables(self, references: messages.References) -> dict[Chain, Selection[list[str]]]:
        chains = {name.lower(): chain for name, chain in self._context.chains.items()}
        is_listing = references.reads_catalog
        selections = {}
        for chain_name, chain in chains.items():
            names = {
                name for schema, name in references.tables if schema == chain_name or schema not in chains
            }
            reader = chain.reader
            # Tables of the configured definition override those of one that is being replaced.
            tables = {
                table.name: table
                for definition in (*reader.replica.state.query_definitions, reader.configured_definition)
                for table in self._get_tables(definition)
                if is_listing or table.name.lower() in names
            }
            if tables:
                selections[chain] = self._create_selection(list(tables.values()), is_listing)
        return selections

    def _create_selection(self, tables: list[EventTable], is_listing: bool) -> Selection[list[str]]:
        def get_table_names(definition: ChainDefinition) -> list[str]:
            known_names = {table.name for table in self._get_tables(definition)}
            for table in tables:
                if table.name not in known_names and not is_listing:
                    raise InvalidFilterError(f"The config no longer has the table {table.qualified_name}.")
            return [table.name for table in tables]

        return Selection(get_table_names, () if is_listing else {table.source for table in tables})

    async def _pin_chains(
        self,
        body: SqlRequest,
        selections: dict[Chain, Selection[list[str]]],
        reads_rows: bool,
        range_request: RangeRequest,
    ) -> tuple[dict[Chain, PinnedRange], list[messages.ChainInput]]:
        pins: dict[Chain, PinnedRange] = {}
        inputs = []
        for chain, selection in selections.items():
            if not reads_rows:
                snapshot = chain.reader.replica.state.get_snapshot(chain.reader.select_definition(selection))
                last_block = None
            else:
                to_block = (
                    body.to_block.get(chain.name, "latest")
                    if isinstance(body.to_block, dict)
                    else body.to_block
                )
                pins[chain] = await chain.reader.pin(replace(range_request, to_block=to_block), selection)
                snapshot, last_block = pins[chain].snapshot, pins[chain].last_block
            inputs.append(
                messages.ChainInput(snapshot, last_block, selection.get_filter(snapshot.definition))
            )
        return pins, inputs

    async def _read(
        self, body: SqlRequest, selections: dict[Chain, Selection[list[str]]], reads_rows: bool, client: str
    ) -> SqlResponse:
        range_request = RangeRequest(timeout=body.timeout)
        while True:
            pins, inputs = await self._pin_chains(body, selections, reads_rows, range_request)
            reply = await self._call_engine(list_query_messages(body.query, inputs), client)
            if not isinstance(reply, messages.MissingTimestamps):
                break
            chain = next(chain for chain in pins if chain.name == reply.chain)
            await chain.reader.request_timestamps(reply.request)
            if not await chain.reader.wait_for_timestamps(pins[chain].snapshot, range_request.deadline):
                raise MissingTimestampsError(reply.request, pins[chain].snapshot.watermark)
        if isinstance(reply, messages.StoreFailure):
            async with next(chain for chain in pins if chain.name == reply.chain).reader.guard_reads():
                raise MissingObjectError(reply.key) if reply.is_damaged else ObjectStoreError(reply.key, "")
        assert isinstance(reply, messages.Result)
        deadline = time.monotonic() + body.timeout
        for chain, pinned in pins.items():
            await chain.reader.confirm(pinned, pinned.last_block, deadline)
        # Waiting for one chain may have outlasted the confirmation of another.
        for chain, pinned in pins.items():
            chain.reader.check_block(pinned, pinned.last_block)
        return SqlResponse(
            reply.columns,
            cast("list[list[Any]]", msgspec.Raw(reply.rows)),
            {chain.name: pinned.last_block for chain, pinned in pins.items()},
            {chain.name: pinned.snapshot.finalized_block for chain, pinned in pins.items()},
            {chain.name: pinned.snapshot.definition.version for chain, pinned in pins.items()},
        )


SERVICE = web.AppKey("sql", SqlService)
routes = web.RouteTableDef()


async def create_service(application: web.Application) -> None:
    application[SERVICE] = SqlService(application[CONTEXT])


@routes.post("/v1/sql")
async def run_query(request: web.Request) -> web.Response:
    return await request.app[SERVICE].run_query(request)
