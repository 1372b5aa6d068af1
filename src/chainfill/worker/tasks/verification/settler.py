"""Reads a block that differs from its stored rows on every endpoint, and finds out which side is wrong."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import reduce
from itertools import starmap
from typing import NamedTuple

import numpy as np

from chainfill.ingest.blocks.block_readings import (
    BlockRoutes,
    QueriedLogs,
    list_readings,
    query_by_range,
    read_routes,
)
from chainfill.ingest.blocks.linked_branch import find_linked_hash
from chainfill.ingest.blocks.old_forks import FORK_REASON, find_abandoned_blocks, read_header
from chainfill.ingest.blocks.other_log_hashes import detect_other_log_hashes
from chainfill.ingest.recheck.filter_choice import build_block_filters
from chainfill.ingest.source_filters import build_source_filters
from chainfill.metastore.coverage import BlockSet
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.protocol import VerificationTask, WrongBlock
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import Contradiction, ReferenceLog
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.verification.comparison import compare_hashes, has_other_timestamp, have_same_logs
from chainfill.verification.numbering import choose_numbering, count_positions
from chainfill.verification.settlement import (
    Reading,
    Settled,
    Undecided,
    select_headers,
    settle_block,
    subtract_shown_logs,
)
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable
from chainfill.worker.tasks.runner import TaskError
from chainfill.worker.tasks.verification.stored_rows import StoredRows, list_block_hashes

OTHER_ENDPOINT_TIMEOUT = 15.0
"""An endpoint that takes longer for one block is left out for the rest of the task."""
AWAITED_ENDPOINT_TIMEOUT = 60.0
"""The same for a repair that an earlier task has left undecided."""
HEADER_CONFIRMATION_COUNT = 8
OMISSION_CONFIRMATION_COUNT = 3
TWO_ROOTS = Consistent(False, "the endpoints have different values of its receiptsRoot")
ABSENT_ENDPOINT_REASON = "the endpoint that has another version of it does not answer"
PENDING_REPAIR_REASON = (
    "only some of its segments have a log, which no endpoint shows, and a repair is pending"
)
EARLIER_READ = Unavailable("only the logs of this read are known")


class Outcome(NamedTuple):
    settled: Settled
    answering_endpoints: set[int]
    confirming_endpoints: set[int]
    """The routes of each of them together have exactly the settled logs."""
    querying_endpoints: set[int]
    """Their range query has those logs."""
    wrong_block: WrongBlock | None
    """Set if the stored rows differ from them."""
    contradictions: dict[int, Contradiction]
    """By endpoint index."""

    @property
    def is_confirmed(self) -> bool:
        return self.settled.is_proven or bool(self.confirming_endpoints)


class BlockSettler:
    def __init__(
        self, task: VerificationTask, stored: StoredRows, clients: Mapping[int, EndpointClient]
    ) -> None:
        """`stored` has all sources of the definition, so that one read numbers the whole block."""
        self.has_other_numbering = False
        """The task's endpoint differs from the stored indexes in many blocks."""
        self.has_header_timestamps = False
        """Stored logs of another block have the timestamp of their header."""
        self._abandoned_blocks = {index: BlockSet() for index in clients}
        self._stored = stored
        self._clients = dict(clients)
        self._task = task

    async def exclude_fork(self, last_block: int) -> None:
        """No endpoint settles the blocks of a fork through `last_block` that it serves."""

        async def search_endpoint(index: int, client: EndpointClient) -> None:
            try:
                async with self._limit_time(index):
                    if numbers := await find_abandoned_blocks(client, last_block):
                        self._abandoned_blocks[index].add(numbers[0], numbers[-1])
            except (TimeoutError, RpcError):
                self._clients.pop(index, None)

        await asyncio.gather(*starmap(search_endpoint, list(self._clients.items())))

    async def is_shared_block(self, number: int) -> bool:
        return await self._stored.is_shared_block(number)

    async def settle_block(self, number: int, shown: Sequence[Reading] = ()) -> Outcome | Undecided:
        """`shown` has earlier reads. Raises `TaskError` if the block's branch is in doubt."""
        partitions = await self._stored.read_rows(range(number, number + 1))
        stored = unite_logs(partitions)
        indexes = [key for key in self._clients if not self._is_on_fork(key, number)]
        if self._clients and not indexes:
            raise TaskError(FORK_REASON)
        results = await asyncio.gather(*(self._read_routes(index, number) for index in indexes))
        # Beside another endpoint's header, a `[]` without one may be that of a node that trails.
        has_header = any(item.header for _, item in results)
        routes = {
            index: item
            for index, item in results
            if item.header or (item.by_range and (item.by_range.logs or not has_header))
        }
        if not routes:
            raise TaskError(f"no endpoint serves block {number}")
        routes = {index: await self._check_log_hashes(index, item) for index, item in routes.items()}
        lacks_witness = self._lacks_witness(number, routes)
        header = await self._choose_header(number, stored, routes)
        routes = {
            key: item for key, item in routes.items() if not item.header or _is_same(item.header, header)
        }
        readings = [reading for item in routes.items() for reading in list_readings(*item)]
        readings = [item._replace(logs=self._select_logs(item.logs)) for item in (*readings, *shown)]
        if len({item.header.receipts_root for item in routes.values() if item.header} - {None}) > 1:
            readings = [
                item._replace(verdict=TWO_ROOTS) if isinstance(item.verdict, Proven) else item
                for item in readings
            ]
        if not readings:
            raise TaskError(f"no endpoint serves the logs or receipts of block {number}")
        if has_fork_rows := await self._has_fork_rows(partitions, header, readings):
            assert header is not None
            stored = unite_logs([rows for rows in partitions if _get_block_hash(rows) == header.hash])
        log_hash = header.hash if header and has_fork_rows else _choose_log_hash(stored, header, readings)
        readings = [item for item in readings if _get_block_hash(item.logs) in (None, log_hash)]
        is_branch_new = _get_block_hash(stored) != log_hash

        profiles = (client.limits.profile for client in self._clients.values())
        has_logs_outside_root = any(profile and profile.has_logs_outside_root for profile in profiles)
        settled = settle_block(
            LogBatch.empty() if is_branch_new else stored, readings, header, has_logs_outside_root
        )
        if isinstance(settled, Undecided):
            return settled
        is_decided_by_root = settled.is_proven and not has_logs_outside_root
        if not is_decided_by_root and settled.endpoint_count < self._task.disputed_blocks.get(number, 0):
            return Undecided(ABSENT_ENDPOINT_REASON)
        # A new leader knows only the block's mark, and no root decides about a log outside it.
        proven = [item.logs for item in readings if isinstance(item.verdict, Proven)]
        if lacks_witness and proven and subtract_shown_logs(settled.logs, proven[0]):
            return Undecided(ABSENT_ENDPOINT_REASON, settled.endpoint_count + 1)
        # The stored logs may be from the absent endpoint, or from its receipts.
        if (
            self._is_other_endpoint_absent(number, routes)
            and not (is_branch_new or any(isinstance(item.verdict, Proven) for item in readings))
            and subtract_shown_logs(stored, settled.logs)
        ):
            return Undecided(ABSENT_ENDPOINT_REASON, settled.endpoint_count + 1)
        logs, wrong_block = settled.logs, None
        expected = self._stored.select_expected_rows(logs)
        is_changed = any(compare_hashes(*map(self._stored.hash_partitions, (partitions, expected))))
        if (
            is_changed
            and self._task.is_repair_pending
            and self._restores_unshown_log(partitions, logs, readings)
        ):
            return Undecided(PENDING_REPAIR_REASON, 1)
        events = [logs] if is_changed or has_fork_rows else self._stored.select_events(partitions)
        counted = _count_positions(routes, header)
        if renumbered := choose_numbering(logs, events, readings, counted, self.has_other_numbering):
            logs, is_changed = renumbered, True
        if is_changed or has_fork_rows or self._has_wrong_timestamp(partitions, header, readings):
            if (is_branch_new or has_fork_rows) and header is not None:
                await self._confirm_header(header, [index for index, item in routes.items() if item.header])
            wrong_block = _build_wrong_block(number, header, logs)
        elif lacks_witness and not any(isinstance(item.verdict, Proven) for item in readings):
            return Undecided(ABSENT_ENDPOINT_REASON, settled.endpoint_count + 1)
        witnesses = [item for item in readings if isinstance(item.verdict, Proven | Consistent | None)]
        witnesses = [item for item in witnesses if _is_equivalent(item.logs, logs)]
        contradictions = {
            index: contradiction
            for index, item in routes.items()
            # Right rows that only this endpoint can have served show that its fault has begun since.
            if wrong_block or any(other.verdict is None for other in witnesses)
            if (contradiction := await self._find_contradiction(index, item, number, logs))
        }
        confirming = {index for index in routes if _has_exact_logs(readings, index, logs)}
        querying = {
            index
            for index, item in routes.items()
            if item.by_range and _is_equivalent(self._select_logs(item.by_range.logs), logs)
        }
        return Outcome(
            settled,
            {item.endpoint_index for item in readings},
            confirming,
            querying,
            wrong_block,
            contradictions,
        )

    def build_filters(self, client: EndpointClient, last_block: int) -> list[LogFilter]:
        matcher = self._stored.matcher
        return build_block_filters(
            matcher, build_source_filters(matcher, -1, 0, last_block, False), client.limits
        )

    def _restores_unshown_log(
        self, partitions: Sequence[LogBatch], logs: LogBatch, readings: Sequence[Reading]
    ) -> bool:
        """Tell whether a partition lacks one of `logs` that only another partition has."""
        unshown = reduce(subtract_shown_logs, (item.logs for item in readings), logs)
        return any(map(subtract_shown_logs, self._stored.select_expected_rows(unshown), partitions))

    def _has_wrong_timestamp(
        self, partitions: Sequence[LogBatch], header: BlockHeader | None, readings: Sequence[Reading]
    ) -> bool:
        """The logs of some chains never have the header's timestamp. Logs without one would get it."""
        if header is None or not any(has_other_timestamp(rows, header.timestamp) for rows in partitions):
            return False
        queried = (item.logs for item in readings if item.verdict is None and item.logs)
        return self.has_header_timestamps or not all(
            has_other_timestamp(logs, header.timestamp) for logs in queried
        )

    async def _check_log_hashes(self, index: int, routes: BlockRoutes) -> BlockRoutes:
        """Return `routes` without receipts that fail only by their hash, on a chain whose logs have another.

        The profile's sample may have had too few logs to show that. Raises `TaskError` once it is found.
        """
        client, receipts = self._clients.get(index), routes.receipts
        if client is None or receipts is None or not isinstance(receipts.verdict, Mismatch):
            return routes
        if client.limits.profile is not None and client.limits.profile.has_other_log_hashes:
            return routes if receipts.transaction_hashes else routes._replace(receipts=None)
        with contextlib.suppress(RpcError):
            if await detect_other_log_hashes(client):
                client.report(ObservedProfile(ChainProfile(has_other_log_hashes=True)))
                raise TaskError("the logs of the chain never have the hash of their header")
        return routes

    def _is_on_fork(self, index: int, number: int) -> bool:
        return self._abandoned_blocks[index].overlaps(number, number)

    def _is_other_endpoint_absent(self, number: int, routes: Mapping[int, BlockRoutes]) -> bool:
        """Tell whether only one endpoint has answered, although another has the block."""
        return len(routes) == 1 and any(
            index not in routes and limits.history_start <= number
            for index, limits in self._task.limits.items()
        )

    def _lacks_witness(self, number: int, routes: Mapping[int, BlockRoutes]) -> bool:
        """Tell whether an endpoint has not answered whose logs may have caused the block's mark."""
        if number not in self._task.settled_logs or self._task.settled_logs[number] is not None:
            return False
        if self._task.has_excluded_endpoint:
            return True
        answered = {index for index, item in routes.items() if item.header and list_readings(index, item)}
        return len(self._task.limits) > 1 and any(
            index not in answered and limits.history_start <= number and not self._is_on_fork(index, number)
            for index, limits in self._task.limits.items()
        )

    def _limit_time(self, index: int) -> asyncio.Timeout:
        is_awaited = not self._task.disputed_blocks.keys().isdisjoint(self._task.settled_logs)
        seconds = AWAITED_ENDPOINT_TIMEOUT if is_awaited else OTHER_ENDPOINT_TIMEOUT
        return asyncio.timeout(None if index == self._task.endpoint_index else seconds)

    async def _read_routes(self, index: int, number: int) -> tuple[int, BlockRoutes]:
        client = self._clients[index]
        try:
            async with self._limit_time(index):
                return index, await read_routes(client, self.build_filters(client, number), number)
        except TimeoutError:
            self._clients.pop(index, None)
            return index, BlockRoutes(None, None)

    async def _choose_header(
        self, number: int, stored: LogBatch, routes: Mapping[int, BlockRoutes]
    ) -> BlockHeader | None:
        """If the endpoints differ, parent hashes decide, or else the hash of the `stored` rows."""
        headers = select_headers(item.header for item in routes.values() if item.header)
        if len(headers) < 2:
            return next(iter(headers.values()), None)
        clients = [
            client for index, client in self._clients.items() if index in routes and routes[index].header
        ]
        block_hash = await find_linked_hash(clients, number) or _get_block_hash(stored)
        if block_hash not in headers:
            raise TaskError(f"the endpoints have different hashes for block {number}")
        return headers[block_hash]

    def _select_logs(self, logs: LogBatch) -> LogBatch:
        matcher = self._stored.matcher
        return logs.select(matcher.match(logs, (1 << len(matcher.definition.sources)) - 1))

    async def _has_fork_rows(
        self, partitions: Sequence[LogBatch], header: BlockHeader | None, readings: Sequence[Reading]
    ) -> bool:
        """Another hash than the header's refutes rows only once a query's log has had that of its header."""
        if header is None or not (other_hashes := set(list_block_hashes(partitions)) - {header.hash}):
            return False
        if header.hash in list_block_hashes(item.logs for item in readings if item.verdict is None):
            return True
        if other_hashes.intersection(list_block_hashes(item.logs for item in readings)):
            return False
        for client in list(self._clients.values()):
            for log in filter(
                None, (client.limits.highest_reference_log, client.limits.lowest_reference_log)
            ):
                if (other := await read_header(client, log.block_number)) and other.hash == log.block_hash:
                    return True
        return False

    async def _confirm_header(self, header: BlockHeader, endpoint_indexes: Sequence[int]) -> None:
        """One URL may have a backend that has stopped on a fork, and whose receipts fit its own headers."""
        clients = [self._clients[index] for index in endpoint_indexes if index in self._clients]
        for _ in range(HEADER_CONFIRMATION_COUNT * (len(clients) == 1)):
            if (other := await read_header(clients[0], header.number)) and not _is_same(other, header):
                raise TaskError(f"{clients[0].endpoint.label} has two hashes for block {header.number}")

    async def _find_contradiction(
        self, index: int, routes: BlockRoutes, number: int, logs: LogBatch
    ) -> Contradiction | None:
        """Only a range query that keeps returning other logs than `logs` counts against its endpoint."""

        def is_wrong(queried: QueriedLogs | None) -> bool:
            return not (
                queried is None
                or queried.may_be_truncated
                or _is_equivalent(self._select_logs(queried.logs), logs)
            )

        if (client := self._clients.get(index)) is None or routes.by_range is None:
            return None
        queried: QueriedLogs | None = routes.by_range
        for _ in range(OMISSION_CONFIRMATION_COUNT):
            if is_wrong(queried):
                queried = await query_by_range(client, self.build_filters(client, number), number)
        if not is_wrong(queried):
            return None
        served, receipts = self._select_logs(routes.by_range.logs), routes.receipts
        if subtract_shown_logs(served, logs):
            return Contradiction(number, f"it serves a log that block {number} does not have")
        if receipts is not None and isinstance(receipts.verdict, Mismatch):
            return Contradiction(number, f"its logs and receipts lack a log of block {number}")
        missing = subtract_shown_logs(logs, served)
        log_count = int(build_reference_filter(build_reference_log(missing, 0)).match(logs).sum())
        reason = f"its queries omit a log in block {number}"
        return Contradiction(number, reason, build_reference_log(missing, 0, log_count))


def _has_exact_logs(readings: Sequence[Reading], endpoint_index: int, logs: LogBatch) -> bool:
    """Only a query may show the system logs, and only the receipts some others."""
    versions = [
        item.logs
        for item in readings
        if item.endpoint_index == endpoint_index and isinstance(item.verdict, Proven | Consistent | None)
    ]
    return bool(versions) and any(_is_equivalent(item, logs) for item in (*versions, unite_logs(versions)))


def _count_positions(routes: Mapping[int, BlockRoutes], header: BlockHeader | None) -> LogBatch | None:
    """Receipts without a proof may lack a log, which would shift the later ones, so they must all agree."""
    blocks = [item.receipts for item in routes.values() if item.receipts and item.receipts.is_complete]
    blocks = [item for item in blocks if isinstance(item.verdict, Proven)] or blocks
    if header is None or len({len(item.logs) for item in blocks}) != 1:
        return None
    return count_positions(header, blocks[0].logs)


def unite_logs(batches: Sequence[LogBatch]) -> LogBatch:
    """All `batches` must be of one block."""
    logs = reduce(_add_missing_logs, batches, LogBatch.empty())
    return logs.take(np.lexsort((logs.log_index, logs.transaction_index)))


def _add_missing_logs(logs: LogBatch, other: LogBatch) -> LogBatch:
    return LogBatch.concatenate([logs, subtract_shown_logs(other, logs)])


def _is_equivalent(logs: LogBatch, other: LogBatch) -> bool:
    """The routes of some chains differ in transaction hashes."""
    return have_same_logs(logs, other) or (len(logs) == len(other) and not subtract_shown_logs(logs, other))


def _is_same(header: BlockHeader, other: BlockHeader | None) -> bool:
    return other is not None and header.hash == other.hash


def _get_block_hash(logs: LogBatch) -> bytes | None:
    return logs.block_hash[0].tobytes() if logs else None


def _choose_log_hash(
    stored: LogBatch, header: BlockHeader | None, readings: Sequence[Reading]
) -> bytes | None:
    """On some chains no log has the hash of its header, so only such a log or the root refutes another."""
    hashes = [block_hash for item in readings if (block_hash := _get_block_hash(item.logs))]
    proven = next((item.logs for item in readings if isinstance(item.verdict, Proven)), None)
    if header is not None and (header.hash in hashes or (proven is not None and not proven)):
        return header.hash
    return _get_block_hash(proven or stored) or next(iter(hashes), None)


def _build_wrong_block(number: int, header: BlockHeader | None, logs: LogBatch) -> WrongBlock:
    if not logs:
        assert header is not None
        return WrongBlock(ReferenceLog(number, b"", None, header.hash), logs.pack())
    if header is not None:
        logs = replace(logs, block_timestamp=np.full(len(logs), header.timestamp))
    return WrongBlock(build_reference_log(logs, 0), logs.pack())
