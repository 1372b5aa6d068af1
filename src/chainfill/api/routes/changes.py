"""The change feed by table."""

import contextlib
import time

from aiohttp import web

from chainfill.api.context import CONTEXT
from chainfill.api.parameters import CHANGE_PARAMETERS, Query
from chainfill.api.responses import create_json_response
from chainfill.api.status import report_current_state
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.cursors import decode_token, encode_cursor
from chainfill.query.errors import IncompleteRangeError, InvalidRequestError, QueryError
from chainfill.query.snapshots import ChainReader
from chainfill.query.table_changes import (
    FeedCursor,
    find_reorg_block,
    limit_by_transactions,
    list_call_updates,
    list_frontiers,
    list_table_updates,
    narrow_table_changes,
)
from chainfill.table_feed import ChainUpdate

routes = web.RouteTableDef()


def _read_position(
    reader: ChainReader, previous: FeedCursor | None, is_finalized_only: bool
) -> tuple[Snapshot, FeedCursor]:
    snapshot, namespace = reader.get_active_snapshot(), reader.replica.state.objects.namespace
    if snapshot is None or not namespace or not reader.is_ready:
        raise IncompleteRangeError("The leader has not loaded the chain yet.", watermark=None)
    if previous is not None and previous.namespace == namespace:
        reader.check_epoch(previous.position.epoch)
    to_block = snapshot.finalized_block if is_finalized_only else reader.get_confirmed_block(snapshot)
    return snapshot, FeedCursor(
        namespace,
        snapshot.definition.version,
        snapshot.feed_position,
        to_block,
        list_frontiers(snapshot, to_block),
    )


def _is_current(reader: ChainReader) -> bool:
    replica, (state, _) = reader.replica, reader.get_indexing_state()
    age = replica.get_read_age() if state == "complete" else replica.get_report_age(replica.state.head_report)
    return state != "stalled" and age < MAX_REPORT_AGE_SECONDS


@routes.get("/v1/chains/{chain}/changes")
async def get_changes(request: web.Request) -> web.Response:
    chain = request.app[CONTEXT].get_chain(request)
    reader, query = chain.reader, Query(request, CHANGE_PARAMETERS)
    to_block, deadline = query.get_to_block(), time.monotonic() + query.get_timeout()
    if isinstance(to_block, int):
        raise InvalidRequestError("The change feed has no end: to_block must be latest or finalized.")
    previous = decode_token(query.get_values("cursor")[0], FeedCursor) if "cursor" in query else None
    if previous is not None and await reader.is_position_lost(previous.position):
        previous = None
    # Afterwards, every process of this node can answer the export for the response's range.
    async with report_current_state(chain):
        while True:
            snapshot, cursor = await reader.wait_until_accepted(
                lambda: _read_position(reader, previous, to_block == "finalized"), deadline
            )
            if cursor != previous or time.monotonic() >= deadline:
                break
            await reader.replica.wait_for_change(deadline - time.monotonic())
        related = previous if previous is not None and previous.namespace == cursor.namespace else None
        narrowed = None
        if related is not None:
            # Without the comparison, tables are only loaded again from an earlier block.
            with contextlib.suppress(QueryError):
                async with reader.guard_reads():
                    scanner, state = request.app[CONTEXT].scanner, reader.replica.state
                    narrowed = await narrow_table_changes(scanner, state, snapshot.definition, related)
        if related is not None and reader.replica.state.lacks_position(related.position):
            related = None  # The first entry after the loss has arrived meanwhile.
        latest_block = snapshot.watermark if to_block == "finalized" else cursor.to_block
        event_tables = list_table_updates(reader.replica.state, snapshot.definition, related, narrowed)
        # Nothing is known about the branch of a cursor from another log.
        reorg_block = 0 if "cursor" in query else None
        if related is not None:
            reorg_block = find_reorg_block(reader.replica.state, related)
        update = ChainUpdate(
            tables=[
                *limit_by_transactions(event_tables, snapshot.definition, cursor),
                *list_call_updates(reader.replica.state, snapshot.definition, related, cursor),
            ],
            cursor=encode_cursor(cursor),
            to_block=cursor.to_block,
            finalized_block=snapshot.finalized_block,
            branch_epoch=cursor.position.epoch,
            config_version=cursor.config_version,
            is_current=_is_current(reader) and reader.is_current_block(snapshot, latest_block),
            reorg_block=reorg_block,
            views=[view.name for view in snapshot.definition.views or ()],
            view_blocks=chain.views.find_field_frontiers(snapshot, cursor.to_block),
        )
        return create_json_response(update)
