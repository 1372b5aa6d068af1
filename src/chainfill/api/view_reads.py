"""Pins a range for a view, and reads its layers under the rules of every other read."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from chainfill.api.context import Chain
from chainfill.api.parameters import VIEW_PARAMETERS
from chainfill.metastore.manifest import Change, ChangeReason
from chainfill.model.config.model import ChainDefinition
from chainfill.query.cursors import Cursor, decode_token, encode_cursor
from chainfill.query.errors import (
    IncompleteRangeError,
    InvalidRequestError,
    QueryError,
    ReorgError,
    StaleHeadError,
)
from chainfill.query.filters import InvalidFilterError
from chainfill.query.positions import ScanRange, get_block_end, get_block_start
from chainfill.query.selection import Selection
from chainfill.query.snapshots import MAX_READ_ATTEMPTS, PinnedRange, RangeRequest
from chainfill.query.views.definitions import View
from chainfill.query.views.keys import KeyFilter, build_key_filter, normalize_values
from chainfill.query.views.layers import DamagedLayerError
from chainfill.query.views.maintained_view import MaintainedView, Stack
from chainfill.query.views.messages import ViewPlan
from chainfill.query.views.stack_reads import ShortBound, expand_bound, shorten_bound
from chainfill.query.views.stacks import get_stack_end

ResultT = TypeVar("ResultT")


class UnknownViewError(QueryError):
    """The chain has no view of that name."""

    code = "unknown_view"
    http_status = 404


class ViewCursor(Struct, frozen=True, array_like=True):
    position: Cursor
    """With a `last_block`, all pages are read at that block. Without, it stands for a whole copy."""
    view_digest: str
    bound: ShortBound | None = None
    """See `RowPage`."""
    after_block: int = -1
    """The pages have only the groups that later blocks have touched."""

    def find_bound(self, stack: Stack) -> bytes | None:
        return None if self.bound is None else expand_bound(stack, self.bound)


class PinnedView(NamedTuple):
    pinned: PinnedRange
    maintained: MaintainedView
    stack: Stack

    def encode_page_cursor(self, query_digest: int, bound: bytes | None, after_block: int = -1) -> str | None:
        if bound is None:
            return None
        descending = replace(self.pinned, scan_range=self.pinned.scan_range._replace(descending=True))
        position = descending.create_cursor(query_digest, get_block_start(0))  # It covers every block.
        return encode_cursor(
            ViewCursor(position, self.maintained.view.digest, shorten_bound(bound), after_block)
        )

    def encode_copy_cursor(self, query_digest: int) -> str:
        ascending = replace(self.pinned, scan_range=self.pinned.scan_range._replace(descending=False))
        end = get_block_end(self.pinned.last_block)
        position = ascending.create_cursor(query_digest, end, follows_chain=True)
        return encode_cursor(ViewCursor(position, self.maintained.view.digest))


def decode_view_cursor(text: str, query_digest: int) -> ViewCursor:
    cursor = decode_token(text, ViewCursor)
    if cursor.position.query_digest != query_digest:
        raise InvalidRequestError(
            "cursor belongs to another query. Repeat the chain, view, filters and order that returned it."
        )
    return cursor


class _OvertakenError(Exception):
    """The pinned events have changed, or a layer was damaged."""


class ViewReader:
    def __init__(
        self,
        chain: Chain,
        name: str,
        cursor: ViewCursor | None,
        build_timeout: float,
        filters: Mapping[str, Sequence[str]] | None = None,
    ) -> None:
        """A read waits `build_timeout` for the view to be computed, or its own timeout if that is longer."""
        self._chain = chain
        self._name = name
        self._cursor = cursor
        self._filters = filters or {}
        self._build_timeout = build_timeout
        reader = chain.reader
        for definition in (reader.configured_definition, *reversed(reader.replica.state.query_definitions)):
            if view := chain.views.get_views(definition).get(name):
                self.selection = Selection(self._find_view, view.source_names or ())
                return
        names = ", ".join(chain.views.get_views(reader.configured_definition)) or "none"
        raise UnknownViewError(f"Unknown view {name!r}. The views of chain {chain.name} are: {names}.")

    def _find_view(self, definition: ChainDefinition) -> View:
        if (view := self._chain.views.get_views(definition).get(self._name)) is None:
            raise InvalidFilterError(f"The config no longer has the view {self._name}.")
        return view

    async def read_view(
        self, request: RangeRequest, read_layers: Callable[[PinnedView], Awaitable[ResultT]]
    ) -> ResultT:
        """Return the result only if it may be sent now. The cursor overrides that of `request`."""

        async def read_range(pinned: PinnedRange) -> ResultT:
            view = await self._load_layers(pinned, request)
            try:
                return await read_layers(view)
            except DamagedLayerError:
                view.maintained.clear_cache()
                raise _OvertakenError from None

        if self._cursor is not None:
            request = replace(request, cursor=self._cursor.position)
            if (last_block := self._cursor.position.last_block) is not None:
                if request.numeric_to_block not in (None, last_block):
                    raise InvalidRequestError(f"cursor belongs to to_block={last_block}.")
                # A read in descending order gets no `resume_cursor`, which would be of no use here.
                request = replace(request, to_block=last_block, descending=True)
        for _ in range(MAX_READ_ATTEMPTS):
            with contextlib.suppress(_OvertakenError):
                return await self._chain.reader.read(request, self.selection, read_range)
            request = replace(request, start_time=time.monotonic())
        raise StaleHeadError(f"The branch changed during each of {MAX_READ_ATTEMPTS} attempts to read it.")

    def check_copied_blocks(self) -> None:
        """Roll back a copy that has blocks which are known to be wrong. No change is published for those."""
        ancestor_block = self._chain.reader.replica.state.get_first_incomplete_block() - 1
        if self._cursor is not None and (position := self._cursor.position).covered_block > ancestor_block:
            resumed = msgspec.structs.replace(
                position, covered_block=ancestor_block, after=get_block_end(ancestor_block)
            )
            resume_cursor = encode_cursor(resumed) if position.last_block is None else None
            raise ReorgError(Change(ChangeReason.REPAIR, ancestor_block), resume_cursor)

    def check_filters(self, plan: ViewPlan) -> tuple[dict[str, list[str]], KeyFilter]:
        """Return their values as the rows have them, and the filter of the keys."""
        columns = plan.key_columns
        values = normalize_values(columns, self._filters)
        for name in self._filters.keys() - values.keys():
            known_names = ", ".join([*VIEW_PARAMETERS, *(column.name for column in columns)])
            raise InvalidRequestError(
                f"Unknown parameter {name!r}. The parameters are {known_names}. SQL can filter by any column."
            )
        return values, build_key_filter(columns, values)

    def _pin_previous_head(self, pinned: PinnedRange, maintained: MaintainedView) -> PinnedView | None:
        """Never one below a watermark that a status of this node has shown."""
        head = maintained.find_previous_head()
        if head is None or head.snapshot.definition is not pinned.snapshot.definition:
            return None
        last_block = get_stack_end(head.stack)
        if last_block > pinned.last_block or head.sequence < self._chain.reported.read_highest_sequence():
            return None
        previous = replace(pinned, snapshot=head.snapshot, scan_range=ScanRange(0, last_block))
        try:
            self._chain.reader.check_block(previous, last_block)
        except QueryError:
            return None
        return PinnedView(previous, maintained, head.stack)

    async def _load_layers(self, pinned: PinnedRange, request: RangeRequest) -> PinnedView:
        views, snapshot = self._chain.views, pinned.snapshot
        view = self.selection.get_filter(snapshot.definition)
        if self._cursor is not None and self._cursor.view_digest != view.digest:
            raise ReorgError(Change(ChangeReason.CONFIG, -1))
        if maintained := views.find_open_view(view):
            maintained.read_time = time.monotonic()
            if stack := maintained.get_cached_stack(snapshot, pinned.last_block):
                return PinnedView(pinned, maintained, stack)
            if request.to_block == "latest" and (previous := self._pin_previous_head(pinned, maintained)):
                return previous
        try:
            async with asyncio.timeout(max(request.timeout, self._build_timeout)):
                maintained = await views.open_view(view)
                maintained.read_time = time.monotonic()
                values, _ = self.check_filters(maintained.plan)
                stack = await maintained.load_stack(snapshot, pinned.last_block, values)
                return PinnedView(pinned, maintained, stack)
        except ReorgError:
            raise _OvertakenError from None
        except TimeoutError:
            raise IncompleteRangeError(
                f"View {self._name} is not computed through block {pinned.last_block} yet. "
                "Retry, or raise timeout.",
                watermark=snapshot.watermark,
            ) from None
