"""The views of one chain on one API process, and the tasks that keep them up to date."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from pathlib import Path

from chainfill.metastore.derived import get_frontier, get_transaction_spec
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import ChainDefinition
from chainfill.query.errors import IncompleteRangeError, QueryError, ReorgError
from chainfill.query.snapshots import ChainReader
from chainfill.query.views.definitions import View, list_views
from chainfill.query.views.directory import RETENTION_SECONDS
from chainfill.query.views.engine_client import EngineClient, EngineTimeoutError
from chainfill.query.views.maintained_view import Head, MaintainedView
from chainfill.query.views.messages import ViewPlan
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.storage.cache.lru import LruCache

logger = logging.getLogger(__name__)

POLL_SECONDS = 1.0
IDLE_SECONDS = 300.0
IDLE_UPDATE_SECONDS = 10.0
"""A view that this process has not read for `IDLE_SECONDS` is updated at this interval, not at each block."""
CLEANUP_INTERVAL_SECONDS = 5.0
RETRY_FACTOR = 4
"""After a failed update, the next one waits this many times as long as it took."""


class ChainViews:
    def __init__(self, reader: ChainReader, engine: EngineClient, root: Path) -> None:
        """`root` has a directory for each chain."""
        self.errors: dict[str, str] = {}
        """By view name, why its last update has failed."""
        self._reader = reader
        self._engine = engine
        self._root = root
        self._path = root / reader.replica.chain_key
        self._views = LruCache[dict[str, View]]()
        """By the version of a definition, and by name."""
        self._maintained: dict[str, MaintainedView] = {}
        """By `_get_directory_name`."""
        self._plan_lock = asyncio.Lock()

    def get_views(self, definition: ChainDefinition) -> dict[str, View]:
        if (views := self._views.get(definition.version)) is None:
            views = self._views.put(definition.version, list_views(definition))
        return views

    def find_open_view(self, view: View) -> MaintainedView | None:
        return self._maintained.get(_get_directory_name(view))

    def find_built_block(self, definition: ChainDefinition, view: View) -> int | None:
        maintained = self.find_open_view(view)
        return maintained.find_built_block(definition) if maintained else None

    def find_field_frontiers(self, snapshot: Snapshot, to_block: int | None) -> dict[str, int]:
        """Return the last block, or -1, of each view that lacks transaction fields at or below `to_block`."""
        frontiers = {}
        for name, view in self.get_views(snapshot.definition).items():
            maintained = self.find_open_view(view)
            if maintained and (frontier := _limit_by_fields(maintained.plan, snapshot, to_block)) != to_block:
                frontiers[name] = -1 if frontier is None else frontier
        return frontiers

    async def open_view(self, view: View) -> MaintainedView:
        """Raises a `QueryError`."""
        name = _get_directory_name(view)
        if name not in self._maintained:
            async with self._plan_lock:
                if name not in self._maintained:
                    self._maintained[name] = MaintainedView(
                        view,
                        await self._engine.plan_view(view),
                        lambda: self._reader.replica.state,
                        self._engine,
                        self._path / name,
                        self._root,
                    )
        return self._maintained[name]

    async def run(self) -> None:
        """Maintain the views of the active definition until cancelled."""
        tasks: dict[View, list[asyncio.Task[None]]] = {}
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._delete_unused_files())
                while True:
                    definition = self._reader.replica.state.query_definition
                    views = set(self.get_views(definition).values()) if definition else set()
                    for view in tasks.keys() - views:
                        self.errors.pop(view.name, None)
                        for task in tasks.pop(view):
                            task.cancel()
                    for view in views - tasks.keys():
                        tasks[view] = [
                            group.create_task(self._run_with_restarts(view, run))
                            for run in (self._follow_head, self._merge_layers)
                        ]
                    await asyncio.sleep(POLL_SECONDS)
        finally:
            for maintained in self._maintained.values():
                maintained.close()

    async def _run_with_restarts(self, view: View, run: Callable[[View], Awaitable[None]]) -> None:
        boundary = FaultBoundary(f"View {view.name} of chain {self._reader.configured_definition.name}")
        await boundary.run_with_restarts(partial(run, view))

    def _find_active_definition(self, view: View) -> ChainDefinition | None:
        definition = self._reader.replica.state.query_definition
        current = self.get_views(definition).get(view.name) if definition else None
        return definition if current and current.digest == view.digest else None

    async def _follow_head(self, view: View) -> None:
        replica = self._reader.replica
        while True:
            sequence, start_time = replica.state.sequence, time.monotonic()
            try:
                await self._update_view(view)
                self.errors.pop(view.name, None)
            except ReorgError:
                pass
            except QueryError as error:
                if self.errors.get(view.name) != str(error) and not isinstance(error, IncompleteRangeError):
                    logger.warning("View %s is not up to date: %s", view.name, error)
                self.errors[view.name] = str(error)
                work_seconds = 0 if isinstance(error, EngineTimeoutError) else time.monotonic() - start_time
                await asyncio.sleep(max(POLL_SECONDS, RETRY_FACTOR * work_seconds))
            while self._is_idle(view) and time.monotonic() < start_time + IDLE_UPDATE_SECONDS:
                await asyncio.sleep(POLL_SECONDS)
            if replica.state.sequence == sequence:
                await replica.wait_for_change(POLL_SECONDS)

    def _is_idle(self, view: View) -> bool:
        maintained = self.find_open_view(view)
        return maintained is not None and time.monotonic() > maintained.read_time + IDLE_SECONDS

    async def _update_view(self, view: View) -> None:
        """During a backfill, only a read computes the view, so that it takes no CPU time from the workers."""
        is_changing_config = self._reader.replica.state.pending_definition is not None
        if self._reader.get_indexing_state()[0] == "backfilling" and not is_changing_config:
            await asyncio.sleep(POLL_SECONDS / 10)
            return
        maintained = await self.open_view(view)
        if definition := self._find_active_definition(view):
            state = self._reader.replica.state
            snapshot, sequence = state.get_snapshot(definition), state.sequence
            if (last_block := _find_ready_block(maintained.plan, snapshot)) is not None:
                async with self._reader.guard_reads():
                    stack = await maintained.load_stack(snapshot, last_block)
                if last_block == snapshot.watermark:
                    maintained.head = Head(snapshot, stack, sequence)

    async def _merge_layers(self, view: View) -> None:
        while True:
            await asyncio.sleep(IDLE_UPDATE_SECONDS if self._is_idle(view) else POLL_SECONDS)
            maintained, definition = self.find_open_view(view), self._find_active_definition(view)
            if maintained and definition:
                with contextlib.suppress(OSError):  # The next update reports it.
                    await maintained.merge_layers(definition)

    async def _delete_unused_files(self) -> None:
        while True:
            await asyncio.sleep(CLEANUP_INTERVAL_SECONDS)
            definitions: dict[str, list[ChainDefinition]] = {}
            for definition in self._reader.replica.state.query_definitions:
                for view in self.get_views(definition).values():
                    definitions.setdefault(_get_directory_name(view), []).append(definition)
            for name, maintained in list(self._maintained.items()):
                if name in definitions:
                    await maintained.delete_unused_layers(definitions[name])
                elif time.monotonic() > maintained.read_time + RETENTION_SECONDS:
                    self._maintained.pop(name).close()
            if self._reader.replica.state.query_definition is not None:
                await asyncio.to_thread(
                    delete_other_directories, self._path, {*definitions, *self._maintained}
                )


def _find_ready_block(plan: ViewPlan, snapshot: Snapshot) -> int | None:
    """Return the block through which the timestamps and transaction fields that it reads are fetched."""
    last_block = snapshot.watermark
    if "block_timestamp" in plan.input_columns and snapshot.definition.block_timestamps:
        last_block = snapshot.timestamps.get_frontier(last_block)
    return _limit_by_fields(plan, snapshot, last_block)


def _limit_by_fields(plan: ViewPlan, snapshot: Snapshot, last_block: int | None) -> int | None:
    spec, names = get_transaction_spec(snapshot.definition), plan.input_columns
    if spec and any(f"transaction_{name}" in names for name in spec.identity.transaction_fields):
        last_block = get_frontier(snapshot.derived, [spec], last_block)
    return last_block


def _get_directory_name(view: View) -> str:
    return f"{view.name}-{view.digest}"


def delete_other_directories(parent: Path, kept_names: Collection[str]) -> None:
    """One that has changed lately may be that of a process with a newer config."""
    for path in parent.glob("*/"):
        with contextlib.suppress(FileNotFoundError):
            if path.name not in kept_names and path.stat().st_mtime < time.time() - RETENTION_SECONDS:
                shutil.rmtree(path, ignore_errors=True)
