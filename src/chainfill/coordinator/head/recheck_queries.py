"""The range queries of the head's second read, and the endpoints for which it waits.

A block passes only once every *awaited* endpoint has answered for it, also one that trails or is slow,
whichever branch it shows: one that trails shows the old branch after each reorg. It is awaited unless

- its polls fail or hang, and it has shown no head for `SILENCE_SECONDS`, while another one answers,
- it has finalized a block of another branch, which no delay explains, or
- it is *overdue*: its head has stopped, it has left a block unanswered for `MAX_WAIT_SECONDS`, or it is that
  far behind the blocks that have passed. That ends when it answers the delayed query of a block.

All times are those of `get_running_time`.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Coroutine, Iterable, Sequence
from typing import Any, NamedTuple, TypeVar

from chainfill.coordinator.head.early_queries import HEAD_CHECK_SECONDS, EarlyQueries
from chainfill.coordinator.head.recheck_schedule import MAX_WAIT_SECONDS
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.coordinator.head.stored_blocks import fetch_stored_headers
from chainfill.ingest.head.fallback import SILENCE_SECONDS
from chainfill.ingest.head.plain_queries import query_range
from chainfill.ingest.head.running_time import get_running_time
from chainfill.metastore.chain_state import ChainState
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter
from chainfill.runtime.tasks import discard_task

CHECK_SECONDS = 0.25
"""Between two checks of whether an endpoint with a running call is still awaited."""
POLL_WAIT_SECONDS = 1.5
MAX_POLL_WAIT_RATE = 5.0
"""Up to this many calls a second, the next poll comes about as soon as a header would, and saves its call."""
STOP_SECONDS = 10.0
STOP_BLOCK_COUNT = 3
"""A head has stopped if it stays for that time and that many new blocks. One that trails keeps moving."""
MIN_CALL_SECONDS = 10.0
"""A call gets this long even after the deadline of its blocks."""
BACKGROUND_CALL_SECONDS = 5.0
"""For an endpoint that is not awaited, unless the watermark waits."""
MAX_CALL_SECONDS = 60.0
"""The timeout while no endpoint has answered."""

Result = TypeVar("Result")


class RecheckResponses(NamedTuple):
    blocks: range
    """A prefix of the requested blocks, which may be empty."""
    logs: dict[int, LogBatch]
    """By endpoint index. If all queries have failed, the caller passes other reads to `record_answers`."""
    missing_indexes: set[int]
    """Of the awaited endpoints that lack the first block, or have not answered the query."""


class _Reach(NamedTuple):
    last_block: int
    """Of the requested blocks that the endpoint has. Below the first if it has none."""
    head_timestamp: int = 0
    """Of the last requested block or, if it lacks that, of its head."""
    fork_hash: bytes | None = None
    """Of its head, if that is on another branch."""


class RecheckQueries:
    def __init__(self, state: ChainState, client: ChainClient, sources: Sequence[HeadSource]) -> None:
        self.overdue_indexes: set[int] = set()
        self._state, self._client, self._sources = state, client, sources
        self._waits: dict[int, tuple[object, float, int]] = {}
        """By endpoint that lacks a block: its position, since when, and the stored tip at that time."""
        self._indexes = range(len(client.chain.endpoints))
        self.early_queries = EarlyQueries(state, client, sources, self._is_awaited, self._query_logs)

    async def query_due_blocks(
        self, definition: ChainDefinition, blocks: range, deadline: float, is_urgent: bool
    ) -> RecheckResponses:
        """Query the blocks that all awaited endpoints have. At `deadline` the others are overdue."""

        async def find_reach(index: int) -> _Reach | None:
            if is_urgent and (header := await self.early_queries.wait_for_logs(definition, blocks, index)):
                return _Reach(min(header.number, blocks[-1]), header.timestamp)
            return await self._find_reach(blocks, index)

        async def fetch_logs(index: int) -> LogBatch:
            logs = await self.early_queries.take_logs(definition, blocks, index) if is_urgent else None
            return await self._query_logs(definition, blocks, index) if logs is None else logs

        reaches = await self._call_endpoints(self._indexes, find_reach, deadline, is_urgent)
        newest_timestamp = max((reach.head_timestamp for reach in reaches.values()), default=0)
        for index, reach in reaches.items():
            is_old = newest_timestamp - reach.head_timestamp > MAX_WAIT_SECONDS
            if (is_old and reach.last_block < blocks.start - 1) or self._has_stopped(index, reach, blocks):
                self.overdue_indexes.add(index)
        ends = {index: reach.last_block for index, reach in reaches.items() if reach.last_block in blocks}
        if not ends:
            return RecheckResponses(blocks[:0], {}, set())
        if missing_indexes := self._find_missing_endpoints(ends, deadline):
            return RecheckResponses(blocks[:0], {}, missing_indexes)
        last_block = min(map(ends.__getitem__, filter(self._is_awaited, ends)), default=max(ends.values()))
        blocks = range(blocks.start, last_block + 1)
        indexes = [index for index, end in ends.items() if end >= last_block]
        logs = await self._call_endpoints(indexes, fetch_logs, deadline, is_urgent)
        return RecheckResponses(
            blocks, logs, self.record_answers(logs, deadline, is_urgent) if logs else set()
        )

    def record_answers(self, indexes: Collection[int], deadline: float, is_urgent: bool) -> set[int]:
        """Return the awaited endpoints that are not among `indexes`. At `deadline` they are overdue."""
        if not is_urgent:
            self.overdue_indexes.difference_update(indexes)
        return self._find_missing_endpoints(indexes, deadline)

    async def query_passed_blocks(self, definition: ChainDefinition, blocks: range) -> RecheckResponses:
        """No answer waits for this query, so it skips the endpoints that lack a block."""

        async def query_endpoint(index: int) -> LogBatch | None:
            client = self._client.get_head_client(index)
            if await fetch_stored_headers(self._state, client.get_headers, blocks[-1:]):
                return await self._query_logs(definition, blocks, index)
            return None

        logs = await self._call_endpoints(self._indexes, query_endpoint, -math.inf, is_urgent=False)
        return RecheckResponses(blocks, logs, set())

    def list_unawaited_indexes(self) -> list[int]:
        return [index for index in self._indexes if not self._is_awaited(index)]

    def _has_stopped(self, index: int, reach: _Reach, blocks: range) -> bool:
        if reach.last_block in blocks:
            return False
        now, tip_block = get_running_time(), self._state.blocks[-1].number
        # After a rollback, an endpoint may lack the same block number again without having stopped.
        position = self._state.branch_epoch, reach.fork_hash or reach.last_block
        if index not in self._waits or self._waits[index][0] != position:
            self._waits[index] = position, now, tip_block
        _, start_time, start_block = self._waits[index]
        return now - start_time >= STOP_SECONDS and tip_block - start_block >= STOP_BLOCK_COUNT

    def _is_awaited(self, index: int) -> bool:
        source = self._sources[index]
        is_down = source.is_silent and get_running_time() - source.shown_running_time > SILENCE_SECONDS
        is_down = is_down and not (source.is_awaited or self._has_shared_outage())
        return not (is_down or source.has_finalized_fork or index in self.overdue_indexes)

    def _has_shared_outage(self) -> bool:
        return all(self._sources[index].is_silent for index in self._indexes)

    def _extend_deadline(self, deadline: float) -> float:
        """An outage of all endpoints may be the leader's own, so it makes none of them overdue."""
        if self._has_shared_outage():
            return math.inf
        return max(deadline, *(source.retry_running_time + MIN_CALL_SECONDS for source in self._sources))

    def _find_missing_endpoints(self, answered_indexes: Iterable[int], deadline: float) -> set[int]:
        missing_indexes = set(filter(self._is_awaited, self._indexes)).difference(answered_indexes)
        if get_running_time() >= self._extend_deadline(deadline):
            self.overdue_indexes |= missing_indexes
        return missing_indexes - self.overdue_indexes

    async def _call_endpoints(
        self,
        indexes: Iterable[int],
        call: Callable[[int], Coroutine[Any, Any, Result | None]],
        deadline: float,
        is_urgent: bool,
    ) -> dict[int, Result]:
        """Return the successful results, once there is one and no awaited endpoint's call is running."""

        async def call_endpoint(index: int) -> None:
            with contextlib.suppress(RpcError):
                if (result := await call(index)) is not None:
                    results[index] = result

        results: dict[int, Result] = {}
        tasks = {index: asyncio.create_task(call_endpoint(index)) for index in indexes}
        start_time = get_running_time()
        deadline = max(deadline, start_time + MIN_CALL_SECONDS)
        try:
            while running := {index: task for index, task in tasks.items() if not task.done()}:
                if not results:
                    end_time = start_time + MAX_CALL_SECONDS
                elif any(map(self._is_awaited, running)):
                    end_time = min(
                        self._extend_deadline(deadline), max(deadline, start_time + MAX_CALL_SECONDS)
                    )
                else:
                    end_time = start_time + (0 if is_urgent else BACKGROUND_CALL_SECONDS)
                if get_running_time() >= end_time:
                    break
                done, _ = await asyncio.wait(
                    running.values(), timeout=CHECK_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                await asyncio.gather(*done)
        finally:
            for task in tasks.values():
                discard_task(task)
        return results

    def _get_shown_reach(self, blocks: range, index: int) -> _Reach | None:
        """The query is anchored, so a poll's word suffices. The only endpoint has served the blocks."""
        state = self._state
        # Behind a slow endpoint, polls have often shown a further block that is not stored yet.
        shown = (head.header for head in reversed(self._sources[index].heads.values()) if not head.is_assumed)
        last = next((header for header in shown if header.number <= state.blocks[-1].number), None)
        is_shown = last and last.number >= blocks[-1] and last.hash == state.get_block_hash(last.number)
        return _Reach(blocks[-1], last.timestamp) if last and (is_shown or len(self._indexes) == 1) else None

    async def _find_reach(self, blocks: range, index: int) -> _Reach | None:
        client, state = self._client.get_head_client(index), self._state
        end_time = get_running_time() + POLL_WAIT_SECONDS * (self._sources[index].rate <= MAX_POLL_WAIT_RATE)
        while not (reach := self._get_shown_reach(blocks, index)) and get_running_time() < end_time:
            await asyncio.sleep(HEAD_CHECK_SECONDS)
        if reach:
            return reach
        if headers := await fetch_stored_headers(state, client.get_headers, blocks[-1:]):
            return _Reach(blocks[-1], headers[0].timestamp)
        if (head := await client.get_tagged_header("latest")) is None:
            return None
        head_hash = head.hash
        if head.number > blocks[-1] and head.hash != state.get_block_hash(head.number):
            [header] = await client.get_headers(blocks[-1:], raises_if_pruned=False)
            if header is None:
                return _Reach(blocks.start - 1, head.timestamp)
            head = header
        if (stored_hash := state.get_block_hash(head.number)) == head.hash:
            return _Reach(min(head.number, blocks[-1]), head.timestamp)
        return _Reach(min(head.number, blocks.start - 1), head.timestamp, stored_hash and head_hash)

    async def _query_logs(
        self, definition: ChainDefinition, blocks: range, index: int, anchor: Anchor | None = None
    ) -> LogBatch:
        client = self._client.get_head_client(index)
        with InvalidLogScope(definition.sources, {}).activate():
            return await query_range(
                client, blocks, build_head_filter(definition.sources), anchor or self._get_anchor(blocks)
            )

    def _get_anchor(self, blocks: range) -> Anchor:
        """A handover drops the hashes below the new base, which then stands for them."""
        stored = self._state.header_chain
        first = stored.blocks[0]
        if (number := blocks[-1]) <= first.number:
            return Anchor(first.number, first.hash, stored.may_start_with_skip)
        if (block_hash := stored.get_hash(number)) is None:
            raise RpcError(f"block {number} was rolled back")
        return Anchor(number, block_hash, is_skipped=block_hash == stored.get_hash(number - 1))
