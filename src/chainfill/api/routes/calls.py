"""The rows of a `[calls]` table, for a consumer that keeps a copy."""

import logging
import time
from contextlib import aclosing, closing
from dataclasses import replace

from aiohttp import web

from chainfill.api.admission.unsent_data import CHUNK_BYTES, UnsentData
from chainfill.api.context import CONTEXT, Chain
from chainfill.api.parameters import CALL_PARAMETERS, Query
from chainfill.api.responses import begin_body, end_body, reset_connection, send_chunk
from chainfill.metastore.manifest import DerivedPage
from chainfill.metastore.object_keys import MAX_SNAPSHOT_AGE_SECONDS
from chainfill.model.config.model import ChainDefinition
from chainfill.query.derived_tables.call_pages import read_stored_rows
from chainfill.query.derived_tables.call_table import CallTable, list_call_tables
from chainfill.query.errors import QueryError, UnavailableError
from chainfill.query.export.call_copy import encode_call_rows
from chainfill.query.export.copy_encoder import COPY_SCHEMA
from chainfill.query.export.formats import ARROW_END_OF_STREAM, CONTENT_TYPES
from chainfill.query.filters import InvalidFilterError
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange
from chainfill.runtime.fairness.accounts import get_ticket, run_in_thread

logger = logging.getLogger(__name__)

routes = web.RouteTableDef()


class UnknownCallTableError(QueryError):
    """The chain has no `[calls]` table of that name."""

    code = "not_found"
    http_status = 404


def _select_table(chain: Chain, name: str) -> Selection[CallTable]:
    def find_table(definition: ChainDefinition) -> CallTable:
        tables = {table.name: table for table in list_call_tables(definition)}
        if name not in tables:
            raise InvalidFilterError(f"The config no longer has the calls table {name}.")
        return tables[name]

    definitions = (*chain.reader.replica.state.query_definitions, chain.reader.configured_definition)
    calls = [call for definition in definitions for call in definition.calls or ()]
    if all(call.name != name for call in calls):
        names = ", ".join(call.name for call in definitions[-1].calls or ()) or "none"
        raise UnknownCallTableError(
            f"Unknown calls table {name!r}. Those of chain {chain.name} are: {names}."
        )
    return Selection(find_table, {call.source_name for call in calls if call.name == name})


@routes.get("/v1/chains/{chain}/calls/{name}")
async def get_call_rows(request: web.Request) -> web.StreamResponse:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    await chain.wait_for_reported_state()
    range_request = Query(request, CALL_PARAMETERS).get_range_request()
    selection = _select_table(chain, request.match_info["name"])

    async def list_partitions(pinned: PinnedRange) -> tuple[PinnedRange, list[list[DerivedPage]]]:
        table = selection.get_filter(pinned.snapshot.definition)
        return pinned, table.list_partitions(pinned.snapshot, range_request.first_block, pinned.last_block)

    # A change of an earlier event can move a key's first event into the range.
    pinned, partitions = await chain.reader.read(
        replace(range_request, first_block=0), selection, list_partitions
    )
    response = web.StreamResponse()
    response.content_type = CONTENT_TYPES["copy"]
    response.headers["Chainfill-To-Block"] = str(pinned.last_block)
    response.headers["Chainfill-Config-Version"] = pinned.snapshot.definition.version

    async def send_data(data: bytes | memoryview) -> None:
        await chain.reader.confirm(pinned, pinned.last_block, time.monotonic() + range_request.timeout)
        if not response.prepared:
            await begin_body(request, response)
            data = bytes(COPY_SCHEMA.serialize()) + data
        await send_chunk(request, data)

    async def send_chunks(unsent: UnsentData) -> None:
        while chunk := await unsent.take_chunk():
            await send_data(chunk)

    table = selection.get_filter(pinned.snapshot.definition)
    expiry_time = time.monotonic() + MAX_SNAPSHOT_AGE_SECONDS / 2

    async def encode_partition(pages: list[DerivedPage], unsent: UnsentData) -> None:
        """Unless the disk is full, it does not wait for the client, so a slow one holds no slot."""
        async with (
            context.admission.call_reads.acquire(get_ticket()),
            chain.reader.guard_reads(),
            aclosing(read_stored_rows(context.blobs, pages)) as batches,
        ):
            if time.monotonic() > expiry_time:
                raise UnavailableError("The objects of the response's snapshot may be deleted.")
            async for rows in batches:
                unsent.append_buffers([await run_in_thread(encode_call_rows, table, rows)])
                if unsent.memory_size > CHUNK_BYTES and not await unsent.spool(
                    context.settings.scratch_directory
                ):
                    await send_chunks(unsent)

    try:
        async with context.admission.open_exports.acquire(get_ticket()):
            for pages in partitions:
                with closing(UnsentData()) as unsent:
                    await encode_partition(pages, unsent)
                    await send_chunks(unsent)
            await send_data(ARROW_END_OF_STREAM)
            await end_body(request)
    except BaseException as error:
        if not response.prepared:
            raise
        reset_connection(request)
        if not isinstance(error, QueryError | TimeoutError | ConnectionError):
            raise
        logger.info("Aborted an export of calls.%s of chain %s: %r", table.name, chain.name, error)
    return response
