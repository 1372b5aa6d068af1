"""A chain's views, pages of their rows, and the changes that a copy needs."""

from typing import cast

import msgspec
import xxhash
from aiohttp import web

from chainfill.api import models
from chainfill.api.admission.control import MAX_SMALL_PAGE_ROWS
from chainfill.api.context import CONTEXT, OPEN_REQUEST
from chainfill.api.parameters import VIEW_PARAMETERS, Query, check_no_parameters
from chainfill.api.responses import create_json_response
from chainfill.api.view_reads import PinnedView, ViewCursor, ViewReader, decode_view_cursor
from chainfill.query.cursors import Cursor, decode_token, encode_cursor
from chainfill.query.errors import InvalidRequestError, ReorgError
from chainfill.query.snapshots import RangeRequest
from chainfill.query.sql.identifiers import qualify_table_name
from chainfill.query.views.changes import read_changed_groups, read_groups
from chainfill.query.views.maintained_view import Stack
from chainfill.query.views.messages import ViewPlan
from chainfill.query.views.stack_reads import RowPage, read_page
from chainfill.runtime.fairness.accounts import run_in_thread
from chainfill.view_feed import ViewColumn, ViewGroup, ViewUpdate, ViewUpdateRequest

MAX_INLINE_PREFIXES = 16

routes = web.RouteTableDef()


def _describe_columns(plan: ViewPlan) -> list[ViewColumn]:
    return [ViewColumn(column.name, column.type, column.is_key) for column in plan.columns]


@routes.get("/v1/chains/{chain}/views")
async def list_views(request: web.Request) -> web.Response:
    check_no_parameters(request)
    chain = request.app[CONTEXT].get_chain(request)
    await chain.wait_for_reported_state()
    state = chain.reader.replica.state
    definition = state.query_definition if chain.reader.is_ready else None
    definition = definition or chain.reader.configured_definition
    views = [
        models.ViewDescription(
            view.name,
            qualify_table_name(chain.name, view.name),
            view.sql,
            _describe_columns((await chain.views.open_view(view)).plan),
        )
        for view in chain.views.get_views(definition).values()
    ]
    return create_json_response(models.ViewList(views, definition.version))


@routes.get("/v1/chains/{chain}/views/{view}")
async def get_rows(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    await chain.wait_for_reported_state()
    if body := await context.view_cache.find_body(chain.reader, request.raw_path):
        return web.Response(body=body, content_type="application/json")
    query = Query(request, VIEW_PARAMETERS, takes_any_filter=True)
    limit, filters = request[OPEN_REQUEST].limit_row_count(query.get_limit()), query.get_other_filters()
    cursor = decode_view_cursor(query.get_values("cursor")[0], query.digest) if "cursor" in query else None

    async def read_rows(view: PinnedView) -> web.Response:
        _, key_filter = reader.check_filters(view.maintained.plan)

        def read_next_page() -> RowPage:
            bound = cursor.find_bound(view.stack) if cursor else None
            return read_page(view.stack, key_filter, limit, query.descending, bound)

        is_small = limit <= MAX_SMALL_PAGE_ROWS and len(key_filter.prefixes) <= MAX_INLINE_PREFIXES
        if is_small and key_filter.pattern is None and not (cursor and isinstance(cursor.bound, tuple)):
            page = read_next_page()
        else:
            async with context.admission.admit_lookup() as slot:
                await slot.acquire()
                page = await run_in_thread(read_next_page)
        rows, snapshot = b"[%b]" % b",".join(page.rows), view.pinned.snapshot
        request[OPEN_REQUEST].hold_response(len(rows))
        body = msgspec.json.encode(
            models.ViewPage(
                cast("list[dict[str, object]]", msgspec.Raw(rows)),
                view.encode_page_cursor(query.digest, page.bound),
                view.pinned.last_block,
                snapshot.watermark,
                snapshot.finalized_block,
                snapshot.definition.version,
            )
        )
        if cursor is None and limit == query.get_limit():
            context.view_cache.add_body(request.raw_path, range_request.to_block, view.pinned, body)
        return web.Response(body=body, content_type="application/json")

    reader = ViewReader(
        chain, request.match_info["view"], cursor, context.api_config.sql_timeout_seconds, filters
    )
    range_request = RangeRequest(to_block=query.get_to_block(), timeout=query.get_timeout())
    return await reader.read_view(range_request, read_rows)


@routes.post("/v1/chains/{chain}/views/{view}/changes")
async def get_changes(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    check_no_parameters(request)
    try:
        body = msgspec.json.decode(await request.read(), type=ViewUpdateRequest)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidRequestError(f'Expected a body such as {{"to_block": 100}}: {error}') from None
    await chain.wait_for_reported_state()
    query_digest = xxhash.xxh32_intdigest(ascii(request.path).encode())
    cursor = None if body.cursor is None else decode_view_cursor(body.cursor, query_digest)
    reader = ViewReader(chain, request.match_info["view"], cursor, context.api_config.sql_timeout_seconds)
    reader.selection.prefers_active_definition = True
    range_request = RangeRequest(to_block=body.to_block, timeout=body.timeout)
    after_block = -1 if cursor is None else cursor.after_block
    if cursor is not None and cursor.position.last_block is None:
        after_block = cursor.position.covered_block
    if body.to_block < after_block:
        raise InvalidRequestError(f"to_block must be at least {after_block}, the block of cursor.")

    def read_next_groups(stack: Stack) -> tuple[list[ViewGroup], bytes | None]:
        start_key = cursor.find_bound(stack) if cursor else None
        return read_changed_groups(stack, after_block, start_key or b"")

    async def read_groups_of_page(view: PinnedView) -> web.Response:
        async with context.admission.admit_lookup() as slot:
            await slot.acquire()
            if body.keys is None:
                groups, bound = await run_in_thread(read_next_groups, view.stack)
            else:
                groups, bound = await run_in_thread(read_groups, view.stack, body.keys), None
        update = ViewUpdate(
            _describe_columns(view.maintained.plan),
            groups,
            view.encode_page_cursor(query_digest, bound, after_block),
            view.encode_copy_cursor(query_digest),
            view.pinned.last_block,
            view.pinned.snapshot.feed_position.epoch,
        )
        response = create_json_response(update)
        request[OPEN_REQUEST].hold_response(response.content_length or 0)
        return response

    try:
        reader.check_copied_blocks()
        return await reader.read_view(range_request, read_groups_of_page)
    except ReorgError as error:
        if cursor is not None and isinstance(text := error.details["resume_cursor"], str):
            resumed = ViewCursor(decode_token(text, Cursor), cursor.view_digest)
            error.details["resume_cursor"] = encode_cursor(resumed)
        raise
