"""`POST /v1/sql`: pins the chains that a query names, runs it, and confirms their branches."""

from typing import Annotated, Any, Literal, cast

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.parameters import MAX_TIMEOUT_SECONDS, check_no_parameters
from chainfill.api.responses import create_json_response
from chainfill.api.sql_catalog import SqlCatalog
from chainfill.api.sql_export import SqlExport
from chainfill.api.sql_session import ChainNotReadyError, SqlSession
from chainfill.model.config.model import MAX_BLOCK
from chainfill.query.errors import InvalidRequestError, ReorgError, StaleHeadError, UnknownChainError
from chainfill.query.export.formats import CONTENT_TYPES
from chainfill.query.snapshots import DEFAULT_TIMEOUT_SECONDS, MAX_READ_ATTEMPTS, BlockTag, RangeRequest
from chainfill.query.sql import messages
from chainfill.query.views.definitions import View
from chainfill.query.views.messages import ViewPlan
from chainfill.runtime.fairness.accounts import get_ticket
from chainfill.runtime.fairness.fair_queue import FairQueue

MAX_QUERY_LENGTH = 100_000

ToBlock = Annotated[int, Meta(ge=0, le=MAX_BLOCK)] | BlockTag


class SqlRequest(Struct, forbid_unknown_fields=True):
    query: Annotated[str, Meta(max_length=MAX_QUERY_LENGTH)]
    to_block: ToBlock | dict[str, ToBlock] = "latest"
    """For all chains, or by chain. A chain that a map omits is read through `latest`."""
    timeout: Annotated[float, Meta(ge=0, le=MAX_TIMEOUT_SECONDS)] = DEFAULT_TIMEOUT_SECONDS
    chain: str | None = None
    """The query sees only the tables of this chain."""
    format: Literal["json"] | messages.FileFormat | None = None
    """Any but `json` sends a result of any size as a file of this format."""
    parameters: list[Any] | dict[str, Any] | None = None
    """The values of `?` or `$1` in order, or of `$name` by name."""
    wide_integers: messages.WideIntegers = "text"
    """The type of integers above 64 bits in Parquet, Arrow or CSV. `decimal` fails above 38 digits."""

    def create_range_request(self, chain_name: str) -> RangeRequest:
        to_block = (
            self.to_block.get(chain_name, "latest") if isinstance(self.to_block, dict) else self.to_block
        )
        return RangeRequest(to_block=to_block, timeout=self.timeout)


class _RawParameters(Struct):
    """As text, so that no number is rounded."""

    parameters: msgspec.Raw = msgspec.Raw()


class SqlResponse(Struct):
    """Each map has an entry for each chain that the query reads."""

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
        self._export_queue = FairQueue(messages.MAX_CONCURRENT_EXPORTS, config.sql_timeout_seconds)
        self._catalog = SqlCatalog(context.readers, self._load_plan)

    async def _load_plan(self, chain_name: str, view: View) -> ViewPlan:
        if (chain := self._context.chains.get(chain_name)) is None:
            raise UnknownChainError(f"The config no longer has the chain {chain_name!r}.")
        return (await chain.views.open_view(view)).plan

    async def run_query(self, request: web.Request) -> web.StreamResponse:
        check_no_parameters(request)
        try:
            body = msgspec.json.decode(content := await request.read(), type=SqlRequest)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InvalidRequestError(f'Expected a body such as {{"query": "SELECT 1"}}: {error}') from None
        chains = self._context.chains
        for name in body.to_block if isinstance(body.to_block, dict) else ():
            if name not in chains:
                raise UnknownChainError(f"to_block has the unknown chain {name!r}. Use {', '.join(chains)}.")
        if body.chain is not None and body.chain not in chains:
            raise UnknownChainError(f"Unknown chain {body.chain!r}. The chains are {', '.join(chains)}.")
        file_format = None if body.format == "json" else body.format
        if body.wide_integers != "text" and file_format in (None, "ndjson"):
            raise InvalidRequestError("wide_integers needs the format parquet, arrow or csv.")
        query = messages.QueryRequest(body.query, file_format, wide_integers=body.wide_integers)
        if body.parameters:
            query.parameters = bytes(msgspec.json.decode(content, type=_RawParameters).parameters)
        if file_format is None:
            return create_json_response(_create_response(*await self._run_until_confirmed(body, query, None)))
        export = SqlExport(request, CONTENT_TYPES[file_format])
        with export.abort_on_error():
            session, _ = await self._run_until_confirmed(body, query, export)
            await export.finish_response(session)
        return export.response

    async def _run_until_confirmed(
        self, body: SqlRequest, query: messages.QueryRequest, export: SqlExport | None
    ) -> tuple[SqlSession, messages.Result]:
        for _ in range(MAX_READ_ATTEMPTS):
            try:
                session, result = await self._run_when_ready(body, query, export)
                await session.confirm_branches()
                return session, result
            except ReorgError:
                if export and export.response.prepared:
                    raise
        raise StaleHeadError(
            f"The branch changed during each of {MAX_READ_ATTEMPTS} runs. Ask for to_block=finalized."
        )

    async def _run_when_ready(
        self, body: SqlRequest, query: messages.QueryRequest, export: SqlExport | None
    ) -> tuple[SqlSession, messages.Result]:
        chains = [chain for name, chain in self._context.chains.items() if body.chain in (None, name)]
        range_requests = {chain: body.create_range_request(chain.name) for chain in chains}
        max_tagged_blocks: dict[Chain, int] = {}
        while True:
            session = SqlSession(self._context, self._catalog, range_requests, max_tagged_blocks)
            try:
                async with (self._export_queue if export else self._queue).acquire(get_ticket()):
                    return session, await session.run_query(query, export.send_content if export else None)
            except ChainNotReadyError as error:
                if export and export.response.prepared:
                    raise error.cause from None
                await session.wait_for_chain(error)


def _create_response(session: SqlSession, result: messages.Result) -> SqlResponse:
    pins = {chain.name: pinned for chain, pinned in session.pins.items()}
    return SqlResponse(
        result.columns,
        cast("list[list[Any]]", msgspec.Raw(result.rows)),
        {name: pinned.last_block for name, pinned in pins.items()},
        {name: pinned.snapshot.finalized_block for name, pinned in pins.items()},
        {name: pinned.snapshot.definition.version for name, pinned in pins.items()},
    )


SERVICE = web.AppKey("sql", SqlService)
routes = web.RouteTableDef()


async def create_service(application: web.Application) -> None:
    application[SERVICE] = SqlService(application[CONTEXT])


@routes.post("/v1/sql")
async def run_query(request: web.Request) -> web.StreamResponse:
    return await request.app[SERVICE].run_query(request)
