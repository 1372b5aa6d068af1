"""Pages of events and of children."""

from functools import partial

import msgspec
from aiohttp import web

from chainfill.api.admission.control import Lookup, is_large_page
from chainfill.api.context import CONTEXT, OPEN_REQUEST
from chainfill.api.export import export_events
from chainfill.api.parameters import CHILD_PARAMETERS, EVENT_PARAMETERS, Query
from chainfill.api.responses import create_json_response, encode_in_slices, join_json_array
from chainfill.model.abi import EventRenderer
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import render_events
from chainfill.query.children import ChildPage
from chainfill.query.cursors import encode_cursor
from chainfill.query.errors import InvalidRequestError
from chainfill.query.positions import Position, get_block_end
from chainfill.query.snapshots import PinnedRange
from chainfill.query.transactions import scans
from chainfill.runtime.fairness.accounts import run_in_thread

routes = web.RouteTableDef()


async def _render_events(
    slot: Lookup, renderer: EventRenderer, logs: LogBatch, finalized_block: int
) -> msgspec.Raw:
    """A large page is rendered in a thread, by kernels that release the GIL."""
    if is_large_page(logs):
        await slot.acquire()
        return await run_in_thread(
            lambda: join_json_array(render_events(renderer, logs, finalized_block, b","))
        )
    if logs.transactions is not None:
        return join_json_array(render_events(renderer, logs, finalized_block, b","))
    return join_json_array(renderer.render_json_view(logs, finalized_block, b",") if len(logs) else b"")


def _describe_page(query: Query, pinned: PinnedRange, resume: Position | None) -> dict[str, object]:
    next_cursor = poll_cursor = None
    if resume is not None:
        next_cursor = encode_cursor(pinned.create_cursor(query.digest, resume))
    elif not query.descending:
        # The previous page may have come from a server that was further ahead.
        end = max(get_block_end(pinned.last_block), pinned.scan_range.after or get_block_end(-1))
        poll_cursor = encode_cursor(pinned.create_cursor(query.digest, end, follows_chain=True))
    snapshot = pinned.snapshot
    return {
        "next_cursor": next_cursor,
        "poll_cursor": poll_cursor,
        "to_block": pinned.last_block,
        "watermark": snapshot.watermark,
        "finalized_block": snapshot.finalized_block,
        "config_version": snapshot.definition.version,
    }


@routes.get("/v1/chains/{chain}/events", allow_head=False)
async def get_events(request: web.Request) -> web.StreamResponse:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    await chain.wait_for_reported_state()
    query = Query(request, EVENT_PARAMETERS)
    selection, range_request, limit = query.select_events(), query.get_range_request(), query.get_limit()
    output_format = query.get_choice("format")
    if query.get_choice("decode") == "false" and output_format != "arrow":
        raise InvalidRequestError("decode=false needs format=arrow.")
    if output_format != "json":
        return await export_events(request, chain, query, selection, range_request)
    if "wide_integers" in query and query.get_choice("wide_integers") != "text":
        raise InvalidRequestError("wide_integers needs format=parquet or format=csv.")

    async def read_page(pinned: PinnedRange) -> web.Response:
        definition = pinned.snapshot.definition
        renderer = chain.get_renderer(definition)
        async with context.admission.admit_lookup() as slot:
            page = await scans.read_page(
                context.scanner,
                pinned.snapshot,
                selection.get_filter(definition),
                pinned.scan_range,
                request[OPEN_REQUEST].limit_row_count(limit),
                allows_short_page=pinned.is_overdue,
                admit_large_page=slot.acquire,
            )
            logs, resume = await scans.join_page(context.scanner, pinned.snapshot, page, pinned.is_overdue)
            events = await _render_events(slot, renderer, logs, pinned.finalized_block)
        # The page may still have to wait for the confirmation of its blocks.
        request[OPEN_REQUEST].hold_response(len(events))
        fields = _describe_page(query, pinned, resume)
        return create_json_response({"events": events, **fields})

    return await chain.reader.read(range_request, selection, read_page)


def _describe_children(
    renderer: EventRenderer, pinned: PinnedRange, page: ChildPage, start: int, stop: int
) -> list[dict[str, object]]:
    sources = pinned.snapshot.definition.sources
    text = renderer.render_json(page.logs.slice(start, stop), pinned.finalized_block, b",")
    events = msgspec.json.decode(join_json_array(text), type=list[dict[str, msgspec.Raw]])
    return [
        {
            **event,
            "address": f"0x{page.address[row].tobytes().hex()}",
            "source": sources[page.source_index[row]].name,
            "parent": event["address"],
            "parent_source": event["source"],
            "creation_block": event["block_number"],
        }
        for row, event in enumerate(events, start)
    ]


@routes.get("/v1/chains/{chain}/children")
async def get_children(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    await chain.wait_for_reported_state()
    query = Query(request, CHILD_PARAMETERS)
    selection, range_request, limit = query.select_children(), query.get_range_request(), query.get_limit()

    async def read_page(pinned: PinnedRange) -> web.Response:
        definition = pinned.snapshot.definition
        renderer = chain.get_renderer(definition)
        async with context.admission.admit_lookup() as slot:
            page = await context.child_lister.read_page(
                pinned.snapshot,
                selection.get_filter(definition),
                pinned.scan_range,
                request[OPEN_REQUEST].limit_row_count(limit),
                chain.children,
                allows_short_page=pinned.is_overdue,
            )
            if is_large_page(page.logs):
                await slot.acquire()
            children = await encode_in_slices(
                len(page.logs), partial(_describe_children, renderer, pinned, page)
            )
        request[OPEN_REQUEST].hold_response(len(children))
        return create_json_response({"children": children, **_describe_page(query, pinned, page.resume)})

    return await chain.reader.read(range_request, selection, read_page)
