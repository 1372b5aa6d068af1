"""Sends the second read of new blocks to slow endpoints while their first read is still in flight.

That saves a round trip, and lets the second reads of successive blocks overlap. A response is used only if

- its request has followed the *last* request of the first read by `GAP_SECONDS`, so it shows a later moment,
- its anchor is the stored block, and
- no round has used it yet.

Otherwise the round sends its own query. See journal/early-second-read.md.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from itertools import takewhile

from chainfill.coordinator.head.poll_schedule import MAX_RATE_SHARE, SLOW_LATENCY_SECONDS
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.ingest.head.fallback import MAX_LIVE_BLOCK_COUNT
from chainfill.ingest.head.reads import HeadLogs
from chainfill.metastore.chain_state import ChainState
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.request_timer import RequestTimer
from chainfill.runtime.tasks import discard_task

GAP_SECONDS = 0.1
"""As far apart as the two reads are without an early query, at a latency of 100 ms."""
HEAD_CHECK_SECONDS = 0.02
MAX_AGE_SECONDS = 8.0
"""Blocks that wait longer are a backlog, which one query of a round covers with fewer calls."""
MAX_MISS_COUNT = 3
"""After so many first reads in a row with a request after the gap, no early query is sent."""
CALLS_PER_QUERY = 2

QueryLogs = Callable[[ChainDefinition, range, int, Anchor], Awaitable[LogBatch]]


@dataclass
class _FirstRead:
    definition: ChainDefinition
    blocks: range
    last_header: BlockHeader
    timer: RequestTimer = field(default_factory=RequestTimer)
    gap_time: float = math.inf
    """When it had first sent no request for `GAP_SECONDS`."""
    sent_indexes: set[int] = field(default_factory=set)
    queries: dict[int, asyncio.Task[LogBatch]] = field(default_factory=dict)
    """By endpoint index. Each first waits until a poll of its endpoint has shown the blocks."""

    def discard_queries(self) -> None:
        while self.queries:
            discard_task(self.queries.popitem()[1])


class EarlyQueries:
    def __init__(
        self,
        state: ChainState,
        client: ChainClient,
        sources: Sequence[HeadSource],
        is_awaited: Callable[[int], bool],
        query_logs: QueryLogs,
    ) -> None:
        self._state, self._client, self._sources = state, client, sources
        self._is_awaited, self._query_logs = is_awaited, query_logs
        self._reads: list[_FirstRead] = []
        """Those that have ended, and whose queries may be used."""
        self._start_times: dict[tuple[str, int], float] = defaultdict(lambda: -math.inf)
        """Of the last query, by definition version and endpoint index."""
        self._was_unproven = False
        self._miss_count = 0

    def close(self) -> None:
        self._discard_reads(lambda _: True)

    async def run_first_read(
        self,
        definition: ChainDefinition,
        headers: Sequence[BlockHeader],
        fetch_logs: Callable[[], Awaitable[HeadLogs]],
    ) -> HeadLogs:
        """Return the result of `fetch_logs`. The previous read predicts whether a second one is needed."""
        read = _FirstRead(definition, range(headers[0].number, headers[-1].number + 1), headers[-1])
        self._discard_reads(
            lambda item: (
                (item.definition.version == definition.version and item.blocks.stop > read.blocks.start)
                or _is_expired(item)
            )
        )
        indexes = self._select_endpoints(read)
        if self._miss_count < MAX_MISS_COUNT:
            read.queries = {index: asyncio.create_task(self._run_query(read, index)) for index in indexes}
        gap_task = asyncio.create_task(_wait_for_gap(read)) if indexes and not read.queries else None
        try:
            with read.timer.activate():
                result = await fetch_logs()
        except BaseException:
            read.discard_queries()
            raise
        finally:
            if gap_task:
                discard_task(gap_task)
        is_missed = read.timer.last_request_time >= read.gap_time
        if indexes:
            self._miss_count = (self._miss_count + 1) * is_missed
        self._was_unproven = result.level is AssuranceLevel.FETCHED
        if is_missed or not self._was_unproven:
            read.discard_queries()
        elif read.queries:
            self._reads.append(read)
        return result

    async def wait_for_logs(
        self, definition: ChainDefinition, blocks: range, index: int
    ) -> BlockHeader | None:
        """Wait for the query of the first of `blocks`. Return the last block that `take_logs` can cover."""
        if reads := self._list_sent_reads(definition, blocks, index):
            await asyncio.wait([reads[0].queries[index]])
        reads = self._list_answered_reads(definition, blocks, index)
        return reads[-1].last_header if reads else None

    async def take_logs(self, definition: ChainDefinition, blocks: range, index: int) -> LogBatch | None:
        """Return None unless responses cover `blocks`. In either case their queries are discarded."""
        reads = self._list_sent_reads(definition, blocks, index)
        if reads and reads[-1].blocks.stop >= blocks.stop:
            await asyncio.wait([read.queries[index] for read in reads])
        reads, logs = self._list_answered_reads(definition, blocks, index), None
        if reads and reads[-1].blocks.stop >= blocks.stop:
            batches = [read.queries[index].result() for read in reads]
            logs = LogBatch.concatenate(batches).slice_blocks(blocks[0], blocks[-1])
        for read in self._reads:
            is_used = read.definition.version == definition.version and read.blocks.start < blocks.stop
            if is_used and index in read.queries:
                discard_task(read.queries.pop(index))
        return logs

    def _select_endpoints(self, read: _FirstRead) -> list[int]:
        is_needed = self._was_unproven and read.definition.required_level is AssuranceLevel.RECHECKED
        if not is_needed or len(read.blocks) > MAX_LIVE_BLOCK_COUNT:
            return []
        now, indexes = time.monotonic(), []
        for index in filter(self._is_awaited, range(len(self._client.chain.endpoints))):
            # Under a low rate limit, blocks have to share the query of a round.
            key, interval = (read.definition.version, index), CALLS_PER_QUERY / self._sources[index].rate
            is_slow = self._client.get_head_latency(index) >= SLOW_LATENCY_SECONDS
            if is_slow and now - self._start_times[key] >= interval / MAX_RATE_SHARE:
                self._start_times[key] = now
                indexes.append(index)
        return indexes

    async def _run_query(self, read: _FirstRead, index: int) -> LogBatch:
        await _wait_for_gap(read)
        source, last = self._sources[index], read.last_header
        while not (
            (head := source.last_head) and (head.header.number > last.number or head.header.hash == last.hash)
        ):
            if _is_expired(read):
                raise RpcError(f"{source.label}: no poll has shown block {last.number}")
            await asyncio.sleep(HEAD_CHECK_SECONDS)
        read.sent_indexes.add(index)
        anchor = Anchor(last.number, last.hash, last.is_skipped)
        return await self._query_logs(read.definition, read.blocks, index, anchor)

    def _list_sent_reads(self, definition: ChainDefinition, blocks: range, index: int) -> list[_FirstRead]:
        """Return consecutive reads of the stored branch that cover a prefix of `blocks`."""
        self._discard_reads(_is_expired)
        reads, number = [], blocks.start
        for read in sorted(self._reads, key=lambda item: item.blocks.start):
            is_next = (
                read.definition.version == definition.version and number in read.blocks and number in blocks
            )
            is_stored = self._state.get_block_hash(read.blocks[-1]) == read.last_header.hash
            if is_next and is_stored and index in read.sent_indexes and index in read.queries:
                reads.append(read)
                number = read.blocks.stop
        return reads

    def _list_answered_reads(
        self, definition: ChainDefinition, blocks: range, index: int
    ) -> list[_FirstRead]:
        reads = self._list_sent_reads(definition, blocks, index)
        return list(
            takewhile(lambda read: read.queries[index].done() and not read.queries[index].exception(), reads)
        )

    def _discard_reads(self, predicate: Callable[[_FirstRead], bool]) -> None:
        for read in filter(predicate, self._reads):
            read.discard_queries()
        self._reads = [read for read in self._reads if read.queries]


def _is_expired(read: _FirstRead) -> bool:
    return time.monotonic() - read.timer.last_request_time > MAX_AGE_SECONDS


async def _wait_for_gap(read: _FirstRead) -> None:
    while (seconds := read.timer.last_request_time + GAP_SECONDS - time.monotonic()) > 0:
        await asyncio.sleep(seconds)
    read.gap_time = min(read.gap_time, time.monotonic())
