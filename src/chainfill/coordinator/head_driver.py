"""Polls a chain's endpoints and carries out the head follower's commands."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import Any

from chainfill.config.model import ChainConfig
from chainfill.coordinator.committer import Committer
from chainfill.coordinator.follower import (
    Command,
    Commit,
    FetchHeaders,
    HeadFollower,
    IndexBlocks,
    Observation,
)
from chainfill.coordinator.head_indexer import build_head_records
from chainfill.metadata.chain_state import ChainState
from chainfill.metadata.records import Record, RecordKind
from chainfill.metadata.replica import ChainReplica
from chainfill.query.child_index import ChildIndex
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.errors import RpcError
from chainfill.rpc.local_permits import LocalPermitSource
from chainfill.rpc.log_filter import build_head_filter
from chainfill.segments import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError

logger = logging.getLogger(__name__)

LIVE_POLL_SECONDS = 0.3
MAX_LIVE_POLL_SECONDS = 0.9
"""With several endpoints each is polled less often, but one alone must still keep the head fresh."""
IDLE_POLL_SECONDS = 2.0
BACKFILL_POLL_SECONDS = 10.0
MIN_FAILED_STEP_COUNT = 2
FAILING_POLL_SECONDS = 60.0
"""For an endpoint that shows the head but can't serve its blocks, while another one can take over.

Each of its steps holds up the other endpoints, and its head may outrank theirs in every poll.
"""
STALL_SECONDS = 5.0
MAX_INLINE_BLOB_BYTES = 256 << 10
MAX_INLINE_CHAIN_BYTES = 32 << 20
"""Past it, head records go to the object store until merges have made room."""


class StaleDecisionError(Exception):
    """A rollback was committed while the follower was waiting for a provider."""


class HeadDriver:
    def __init__(
        self,
        chain: ChainConfig,
        replica: ChainReplica,
        committer: Committer,
        children: ChildIndex,
        blobs: BlobStore,
        transport: RpcTransport,
        permits: LocalPermitSource,
        has_backlog: Callable[[], bool],
    ) -> None:
        self._chain = chain
        self._replica = replica
        self._state: ChainState = replica.state
        self._committer = committer
        self._children = children
        self._blobs = blobs
        self._permits = permits
        self._has_unleased_blocks = has_backlog
        self._client = ChainClient(chain, transport, permits)
        self._follower = HeadFollower(self._state, len(chain.endpoints))
        self._lock = asyncio.Lock()
        self._last_error: str | None = None
        self._success_time = time.monotonic()
        self._doubt_time = float("-inf")
        self._failure_counts = [0] * len(chain.endpoints)
        """Consecutive failed polls of each endpoint."""

    def request_poll(self) -> None:
        """A worker has seen something that the stored branch may explain."""
        self._doubt_time = time.monotonic()

    def get_stall_reason(self) -> str | None:
        return self._last_error if time.monotonic() - self._success_time > STALL_SECONDS else None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for endpoint_index in range(len(self._chain.endpoints)):
                group.create_task(self._poll_endpoint(endpoint_index))
            group.create_task(self._preload_children())

    def _has_backlog(self) -> bool:
        """Nobody can read the head while lower blocks are missing, so it gets only calls that are spare."""
        definition, base_block = self._state.definition, self._state.base_block
        if self._has_unleased_blocks():
            return True
        is_paced = self._permits.is_backfill_paced(self._chain.definition.name)
        if definition is None or base_block is None or not is_paced:
            return False
        coverage = self._state.coverage
        return any(
            coverage.get_prefix_end(RecordKind.EVENTS, source) < base_block for source in definition.sources
        )

    def _is_following(self) -> bool:
        definition = self._state.definition
        return definition is not None and self._follower.can_index(definition) and not self._has_backlog()

    def _get_poll_interval(self, endpoint_index: int, has_failed: bool) -> float:
        if self._failure_counts[endpoint_index] >= MIN_FAILED_STEP_COUNT and 0 in self._failure_counts:
            return FAILING_POLL_SECONDS
        if self._state.tip is None or self._is_following():
            return min(LIVE_POLL_SECONDS * len(self._chain.endpoints), MAX_LIVE_POLL_SECONDS)
        has_conflict = self._follower.views[endpoint_index].conflict_time is not None
        if time.monotonic() < self._doubt_time + IDLE_POLL_SECONDS:
            return MAX_LIVE_POLL_SECONDS
        is_urgent = has_failed or has_conflict or not self._has_backlog()
        return IDLE_POLL_SECONDS if is_urgent else BACKFILL_POLL_SECONDS

    async def _poll_endpoint(self, endpoint_index: int) -> None:
        is_checked = False
        while True:
            start_time = time.monotonic()
            sequence, epoch = self._state.sequence, self._state.branch_epoch
            head = None
            try:
                if not is_checked:
                    await self._client.check_chain_id(endpoint_index)
                    is_checked = True
                head = await self._client.get_header("latest", endpoint_index)
            except RpcError as error:
                self._last_error = f"cannot follow the head: {error}"
            async with self._lock:
                observation = Observation(
                    endpoint_index, head, sequence, epoch, time.monotonic(), time.time()
                )
                has_failed = not await self._handle_observation(observation) or head is None
                failure_count = self._failure_counts[endpoint_index]
                # An unanswered poll holds nobody up, so it never delays the next one.
                self._failure_counts[endpoint_index] = 1 if head is None else (failure_count + 1) * has_failed
                if head is not None:
                    self._follower.record_step(time.monotonic() - observation.monotonic_time, has_failed)
                is_behind = self._follower.is_behind and not has_failed
            while not is_behind and (
                (delay := start_time + self._get_poll_interval(endpoint_index, has_failed) - time.monotonic())
                > 0
            ):
                await asyncio.sleep(min(delay, 0.1))

    async def _handle_observation(self, observation: Observation) -> bool:
        steps = self._follower.handle_observation(observation, self._is_following())
        try:
            command = next(steps)
            while True:
                try:
                    result = await self._execute(command, observation)
                except RpcError as error:
                    command = steps.throw(error)
                else:
                    command = steps.send(result)
        except (StopIteration, StaleDecisionError):
            pass
        except RpcError as error:
            self._last_error = f"cannot follow the head: {error}"
            return False
        has_conflict = self._follower.views[observation.endpoint_index].conflict_time is not None
        reason = "it is on another branch" if has_conflict else None
        self._permits.set_endpoint_excluded(self._chain.definition.name, observation.endpoint_index, reason)
        if observation.head is not None and not has_conflict:
            self._last_error, self._success_time = None, time.monotonic()
        return True

    async def _execute(self, command: Command, observation: Observation) -> Any:
        endpoint_index = observation.endpoint_index
        match command:
            case FetchHeaders(blocks):
                if isinstance(blocks, str):
                    return [await self._client.get_header("finalized", endpoint_index)]
                return await self._client.get_headers(blocks, endpoint_index)
            case IndexBlocks():
                try:
                    return await self._index_blocks(command, observation)
                except ObjectStoreError as error:
                    raise RpcError(f"the object store failed: {error}") from error
            case Commit(mutations):
                epoch = observation.branch_epoch
                if not await self._committer.commit(
                    lambda: mutations if self._state.branch_epoch == epoch else []
                ):
                    raise StaleDecisionError
                return None

    async def _index_blocks(self, command: IndexBlocks, observation: Observation) -> list[Record]:
        state, definition, gap = self._state, command.definition, command.gap
        log_filter = build_head_filter(definition.sources)
        logs = await self._client.get_block_logs(command.headers, log_filter, observation.endpoint_index)
        await self._load_children()
        if self._children.coverage.get_frontier(definition, -1) < gap.first_block - 1:
            raise StaleDecisionError
        max_inline_bytes = MAX_INLINE_BLOB_BYTES if state.inline_bytes < MAX_INLINE_CHAIN_BYTES else 0
        last_block_hash = command.headers[-1].hash
        builders = build_head_records(
            self._children, definition, gap, logs, last_block_hash, max_inline_bytes
        )
        return [
            await builder.save(self._blobs, definition.key, state.object_generation) for builder in builders
        ]

    async def _load_children(self) -> None:
        try:
            for definition in self._state.definitions:
                await self._children.synchronize(self._state.get_snapshot(definition))
        except (MissingObjectError, CorruptObjectError) as error:
            await self._replica.report_damage(error.key)
            raise

    async def _preload_children(self) -> None:
        """Load children during the backfill, so that the first head block doesn't wait for them."""
        while True:
            await asyncio.sleep(1)
            with contextlib.suppress(ObjectStoreError):
                await self._load_children()
