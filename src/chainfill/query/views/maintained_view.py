"""One view on one API process: finds the layers that answer for a snapshot, and computes those that lack.

A layer names the events that it covers as a cursor does, and is valid exactly as long as that cursor could
continue. So a reorg, a repair, a config change or a restore needs no undo logic, and compaction is free.
"""

import asyncio
import contextvars
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from enum import StrEnum
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple
from weakref import WeakKeyDictionary

import pyarrow as pa
import xxhash

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import Change, ManifestEntry, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.cursor_checks import find_cursor_change
from chainfill.query.cursors import Cursor
from chainfill.query.errors import InvalidRequestError, ReorgError, UnavailableError
from chainfill.query.positions import ScanRange, get_block_end
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange
from chainfill.query.views.definitions import View
from chainfill.query.views.directory import LayerDirectory, hold_lock, hold_lock_in_turn
from chainfill.query.views.engine_client import EngineClient
from chainfill.query.views.layer_output import read_schema
from chainfill.query.views.layers import DamagedLayerError, Footer, Layer, write_layer
from chainfill.query.views.messages import BLOCK_COLUMN, OutputError, ViewPlan
from chainfill.query.views.stack_reads import scan_rows
from chainfill.query.views.stacks import choose_stack, get_stack_end, plan_merges
from chainfill.runtime.fairness.accounts import get_ticket
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.runtime.printable import escape_unprintable, shorten_text

LAYER_FORMAT = 1
"""Raise it when the same plan comes to give other files."""
LARGE_BUILD_ROWS = 500_000
"""Stored events. To bound its memory, a node runs one such build for a head and one for history."""
SMALL_LOCK_SECONDS = 2.0
LARGE_LOCK_SECONDS = 600.0
SMALL_LOCK_COUNT = 16
"""Builds for different blocks below the head rarely share a lock."""
MIN_RETRY_SECONDS = 1.0
RETRY_FACTOR = 4
"""A build that its SQL has made fail is not repeated for this many times its duration."""
MAX_ERROR_LENGTH = 400
"""DuckDB's message may quote a string of any event."""
MAX_CACHED_STACKS = 64
MAX_FILTERED_READS = 16
"""Of one old block. Each computes only its own groups, and the next one computes all."""
MAX_HEAD_WAITERS = 4
MAX_HEAD_LAG_SECONDS = 0.25
"""While this many wait for a new block, and for at most this long, `latest` can be the block before it."""

Stack = tuple[Layer, ...]


class Lane(StrEnum):
    """A build waits only for those of its own lane. All but the head's are shared fairly among clients."""

    HEAD = "head"
    RECENT = "recent"
    HISTORY = "history"


@dataclass
class _Build:
    snapshot: Snapshot
    last_block: int
    base_block: int
    task: asyncio.Task[None]
    waiter_count: int = 0
    start_time: float = field(default_factory=time.monotonic)


class Head(NamedTuple):
    snapshot: Snapshot
    stack: Stack
    """Through its watermark."""
    sequence: int
    """The last log entry as of which that is known to be the watermark."""


@dataclass
class _Failure:
    error: InvalidRequestError
    cursor: Cursor
    retry_time: float


class MaintainedView:
    def __init__(
        self,
        view: View,
        plan: ViewPlan,
        get_state: Callable[[], ChainState],
        engine: EngineClient,
        path: Path,
        lock_directory: Path,
    ) -> None:
        """`lock_directory` is the same for all views of a node."""
        self.view = view
        self.plan = plan
        self.read_time = -float("inf")
        self.head: Head | None = None
        """Of the last update."""
        self._get_state = get_state
        self._engine = engine
        schema = read_schema(plan.layer_schema).append(pa.field(BLOCK_COLUMN, pa.int64()))
        self._directory = LayerDirectory(path, schema)
        self._lock_directory = lock_directory
        versions = LAYER_FORMAT, version("chainfill"), plan.engine_version
        self._plan_digest = xxhash.xxh3_64_hexdigest(
            repr((versions, plan.layer_query, plan.layer_schema)).encode()
        )
        self._selection = Selection(lambda _: None, view.source_names or ())
        self._valid_layers: WeakKeyDictionary[Layer, tuple[object, Cursor]] = WeakKeyDictionary()
        """The version of the state in which each was last valid, and a cursor as of then."""
        self._cached_snapshot: Snapshot | None = None
        self._cached_stacks: dict[int, Stack] = {}
        self._filtered_read_counts: Counter[int] = Counter()
        self._builds: dict[int | None, _Build] = {}
        """Those that are running, by their last block, or None for that of the head."""
        self._failure: _Failure | None = None

    def get_cached_stack(self, snapshot: Snapshot, last_block: int) -> Stack | None:
        return self._cached_stacks.get(last_block) if snapshot is self._cached_snapshot else None

    def find_previous_head(self) -> Head | None:
        """Return it only while readers would otherwise pile up behind the update for a new block."""
        build = self._builds.get(None)
        if build is None or build.waiter_count < MAX_HEAD_WAITERS or self.head is None:
            return None
        is_recent = time.monotonic() < build.start_time + MAX_HEAD_LAG_SECONDS
        is_next = self.head.snapshot.watermark == build.base_block
        return self.head if is_recent and is_next else None

    def clear_cache(self) -> None:
        self._cached_stacks, self.head = {}, None

    async def load_stack(
        self, snapshot: Snapshot, last_block: int, values: Mapping[str, Sequence[str]] | None = None
    ) -> Stack:
        """Return the layers that have the view through `last_block`, which is at most the watermark.

        With `values`, they may be right only for the groups that have one of those in each named column.
        Raises `ReorgError` if those events of `snapshot` have changed, `UnavailableError` if the client's
        build would wait too long, and the errors of a scan.
        """
        while (stack := self.get_cached_stack(snapshot, last_block)) is None:
            if change := self._find_change(self._create_cursor(snapshot, last_block), snapshot.definition):
                raise ReorgError(change)
            layers = self._list_valid_layers(snapshot.definition)
            self._directory.mark_used(stack := choose_stack(layers, last_block))
            if get_stack_end(stack) == last_block:
                if snapshot is not self._cached_snapshot or len(self._cached_stacks) >= MAX_CACHED_STACKS:
                    self._cached_snapshot, self._cached_stacks = snapshot, {}
                self._cached_stacks[last_block] = stack
                continue
            self._raise_recent_failure(snapshot, last_block)
            built_block = get_stack_end(choose_stack(layers, MAX_BLOCK))
            if last_block > built_block and last_block >= _get_finalized_block(snapshot):
                lane = Lane.HEAD
            else:
                lane = Lane.HISTORY if _is_large(snapshot, stack, last_block) else Lane.RECENT
            if lane is Lane.HISTORY and (key_values := self._choose_key_values(last_block, values or {})):
                with suppress(DamagedLayerError):
                    return *stack, await self._compute_groups(snapshot, stack, last_block, key_values)
            else:
                await self._wait_for_build(lane, snapshot, get_stack_end(stack), last_block)
        return stack

    def find_built_block(self, definition: ChainDefinition) -> int | None:
        stack = choose_stack(self._list_valid_layers(definition), MAX_BLOCK)
        return get_stack_end(stack) if stack else None

    async def merge_layers(self, definition: ChainDefinition) -> None:
        """Do nothing while another process does this. Raises `OSError`."""
        async with hold_lock(self._directory.path / "merge.lock", 0) as is_held:
            snapshot = self._get_state().get_snapshot(definition)
            if not is_held or snapshot.watermark is None:
                return
            stack = choose_stack(self._list_valid_layers(definition), snapshot.watermark)
            for run in reversed(plan_merges(stack, _get_finalized_block(snapshot))):
                footer = self._create_footer(snapshot, run[0].first_block, run[-1].last_block)
                try:
                    await asyncio.to_thread(self._write_merged_layer, run, footer)
                except DamagedLayerError:
                    self.clear_cache()
                    return
                self._cached_stacks = {}

    async def delete_unused_layers(self, definitions: Sequence[ChainDefinition]) -> None:
        stacks = [choose_stack(self._list_valid_layers(item), MAX_BLOCK) for item in definitions]
        kept_layers = [layer for stack in stacks for layer in stack]
        self._directory.mark_used(kept_layers)
        await asyncio.to_thread(self._directory.delete_unused_files, kept_layers)

    def close(self) -> None:
        for build in self._builds.values():
            build.task.cancel()

    def _create_cursor(self, snapshot: Snapshot, last_block: int) -> Cursor:
        pinned = PinnedRange(snapshot, ScanRange(0, last_block), self._selection)
        return pinned.create_cursor(0, get_block_end(last_block))

    def _create_footer(self, snapshot: Snapshot, first_block: int, last_block: int) -> Footer:
        return Footer(self._plan_digest, first_block, self._create_cursor(snapshot, last_block))

    def _find_change(self, cursor: Cursor, definition: ChainDefinition) -> Change | None:
        return find_cursor_change(self._get_state(), cursor, self._selection, definition)

    def _list_valid_layers(self, definition: ChainDefinition) -> list[Layer]:
        """Return those that are right for the current state, under `definition`."""
        state = self._get_state()
        feed = state.feed
        state_version = feed.epoch, feed.log_id, state.history.writer_id, definition.cache_key
        layers = []
        for layer in self._directory.list_layers():
            checked_version, cursor = self._valid_layers.get(layer) or (None, layer.footer.cursor)
            if checked_version != state_version:
                # Another process may be further ahead in the log.
                if layer.footer.plan_digest != self._plan_digest or cursor.branch_epoch > feed.epoch:
                    continue
                if self._find_change(cursor, definition):
                    continue
                snapshot = state.get_snapshot(definition)
                if definition is state.query_definition and layer.last_block <= (snapshot.watermark or 0):
                    cursor = self._create_cursor(snapshot, layer.last_block)  # The next check starts here.
                self._valid_layers[layer] = state_version, cursor
            layers.append(layer)
        return layers

    def _raise_recent_failure(self, snapshot: Snapshot, last_block: int) -> None:
        failure = self._find_failure(snapshot, last_block)
        if failure and time.monotonic() <= failure.retry_time:
            raise type(failure.error)(str(failure.error))

    def _find_failure(self, snapshot: Snapshot, last_block: int) -> _Failure | None:
        """Return the last one if its cause applies to `last_block` too."""
        failure = self._failure
        if not failure or not _applies_to_block(failure.error, failure.cursor.covered_block, last_block):
            return None
        return None if self._find_change(failure.cursor, snapshot.definition) else failure

    def _choose_key_values(
        self, last_block: int, values: Mapping[str, Sequence[str]]
    ) -> dict[str, list[str]]:
        """Return none if all groups of this old block are to be computed."""
        if len(self._filtered_read_counts) >= MAX_CACHED_STACKS:
            self._filtered_read_counts.clear()
        self._filtered_read_counts[last_block] += 1
        is_frequent = self._filtered_read_counts[last_block] > MAX_FILTERED_READS
        return {} if is_frequent else self.plan.select_key_values(values)

    async def _compute_groups(
        self, snapshot: Snapshot, stack: Stack, last_block: int, key_values: dict[str, list[str]]
    ) -> Layer:
        """Return a layer that has only those groups. No other read gets it, since it has no plan's digest."""
        footer = Footer("", get_stack_end(stack) + 1, self._create_cursor(snapshot, last_block))
        client = await _take_slot(self._engine.filtered_builds)
        try:
            plan = await self._engine.plan_view(self.view, key_values)
            with self._report_disk_errors():
                with write_layer(self._directory.path, footer) as writer:
                    await self._engine.write_layer(self.view, plan, snapshot, stack, last_block, writer)
                layer = Layer(writer.path, self._directory.schema)
                writer.path.unlink()
        finally:
            self._engine.filtered_builds.release_slot(client)
        return layer

    @contextmanager
    def _report_disk_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise UnavailableError(f"View {self.view.name} cannot be stored: {error.strerror}.") from error

    def _start_build(self, lane: Lane, snapshot: Snapshot, base_block: int, last_block: int) -> _Build:
        """No client is charged for that of the head."""
        key, context = (None, contextvars.Context()) if lane is Lane.HEAD else (last_block, None)

        def remove_build(task: asyncio.Task[None]) -> None:
            if self._builds.get(key) is build:
                del self._builds[key]
            if not task.cancelled():
                task.exception()  # It may have no waiter left.

        task = asyncio.create_task(self._build_layers(lane, snapshot, last_block), context=context)
        task.add_done_callback(remove_build)
        build = self._builds[key] = _Build(snapshot, last_block, base_block, task)
        return build

    async def _find_or_start_build(
        self, lane: Lane, snapshot: Snapshot, base_block: int, last_block: int
    ) -> _Build:
        if lane is Lane.HEAD:
            return self._builds.get(None) or self._start_build(lane, snapshot, base_block, last_block)
        if last_block not in self._builds:
            queue = self._engine.recent_builds if lane is Lane.RECENT else self._engine.history_builds
            client = await _take_slot(queue)
            if last_block in self._builds:
                queue.release_slot(client)
            else:
                build = self._start_build(lane, snapshot, base_block, last_block)
                build.task.add_done_callback(lambda _: queue.release_slot(client))
        return self._builds[last_block]

    async def _wait_for_build(self, lane: Lane, snapshot: Snapshot, base_block: int, last_block: int) -> None:
        """That of the head may be one for another block, and outlasts its waiters."""
        build = await self._find_or_start_build(lane, snapshot, base_block, last_block)
        build.waiter_count += 1
        try:
            await asyncio.wait([build.task])
        finally:
            build.waiter_count -= 1
            if not build.waiter_count and lane is not Lane.HEAD:
                build.task.cancel()
        error = None if build.task.cancelled() else build.task.exception()
        if error and build.snapshot is snapshot and _applies_to_block(error, build.last_block, last_block):
            raise error

    async def _build_layers(self, lane: Lane, snapshot: Snapshot, last_block: int) -> None:
        """Add one layer towards `last_block`, unless another process does."""

        def find_stack() -> Stack:
            return choose_stack(self._list_valid_layers(snapshot.definition), last_block)

        try:
            async with AsyncExitStack() as locks:
                locks.enter_context(self._report_disk_errors())
                if is_large := _is_large(snapshot, find_stack(), last_block):
                    lock = hold_lock_in_turn(self._lock_directory / f"{lane}.lock", LARGE_LOCK_SECONDS)
                else:
                    index = "" if lane is Lane.HEAD else last_block % SMALL_LOCK_COUNT
                    lock = hold_lock(self._directory.path / f"{lane}{index}.lock", SMALL_LOCK_SECONDS)
                await locks.enter_async_context(lock)
                cursor, stack = self._create_cursor(snapshot, last_block), find_stack()
                if get_stack_end(stack) == last_block or self._find_change(cursor, snapshot.definition):
                    return None
                # Otherwise the next reorg would discard all of this work.
                if (is_large or not stack) and get_stack_end(stack) < _get_finalized_block(
                    snapshot
                ) < last_block:
                    with suppress(OutputError):
                        return await self._write_layer(snapshot, stack, _get_finalized_block(snapshot))
                await self._write_layer(snapshot, stack, last_block)
        except DamagedLayerError:
            self.clear_cache()

    async def _write_layer(self, snapshot: Snapshot, stack: Stack, last_block: int) -> None:
        footer, start_time = (
            self._create_footer(snapshot, get_stack_end(stack) + 1, last_block),
            time.monotonic(),
        )
        try:
            with write_layer(self._directory.path, footer) as writer:
                if not stack or any(record.logs for record in _list_records(snapshot, stack, last_block)):
                    await self._engine.write_layer(self.view, self.plan, snapshot, stack, last_block, writer)
        except InvalidRequestError as error:
            cursor, subject = footer.cursor, "on the aggregates of a group"
            if not isinstance(error, OutputError):
                # The event that has failed an earlier build is still there.
                earlier = self._find_failure(snapshot, last_block)
                cursor = earlier.cursor if earlier and not isinstance(earlier.error, OutputError) else cursor
                subject = f"at or below block {cursor.covered_block}"
            cause = escape_unprintable(shorten_text(str(error).partition("\n\nLINE ")[0], MAX_ERROR_LENGTH))
            described = type(error)(f"The SQL of view {self.view.name} fails {subject}: {cause}")
            retry_seconds = max(MIN_RETRY_SECONDS, RETRY_FACTOR * (time.monotonic() - start_time))
            self._failure = _Failure(described, cursor, time.monotonic() + retry_seconds)
            raise described from None

    def _write_merged_layer(self, layers: Sequence[Layer], footer: Footer) -> None:
        with write_layer(self._directory.path, footer) as writer:
            for batch in scan_rows(layers):
                writer.append_rows(batch)


async def _take_slot(queue: FairQueue) -> str:
    """Return the argument for `release_slot`."""
    try:
        await queue.take_slot(ticket := get_ticket())
    except OverloadedError as error:
        raise UnavailableError("Too many reads of views are waiting for blocks below the head.") from error
    return ticket.client


def _applies_to_block(error: BaseException, failed_block: int, last_block: int) -> bool:
    """A failing event is part of every later block's result. Aggregates change from block to block."""
    return last_block == failed_block if isinstance(error, OutputError) else last_block >= failed_block


def _list_records(snapshot: Snapshot, stack: Stack, last_block: int) -> list[ManifestEntry]:
    """Return those with the events between `stack` and `last_block`."""
    return snapshot.get_records(RecordKind.EVENTS, get_stack_end(stack) + 1, last_block)


def _is_large(snapshot: Snapshot, stack: Stack, last_block: int) -> bool:
    return sum(record.row_count for record in _list_records(snapshot, stack, last_block)) >= LARGE_BUILD_ROWS


def _get_finalized_block(snapshot: Snapshot) -> int:
    return -1 if snapshot.finalized_block is None else snapshot.finalized_block
