"""Reads the logs of system transactions, which `eth_getLogs` serves although no root commits to them."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.errors import PositionConflictError, RpcError
from chainfill.rpc.headers import compute_checksums
from chainfill.rpc.log_comparison import subtract_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs, separate_positions, sort_logs
from chainfill.verification.profiles import is_known_chain
from chainfill.verification.verdicts import VerifiedBlock

HASH_ATTEMPTS = 3


class QueriedLogs(NamedTuple):
    extended_blocks: dict[int, LogBatch]
    """All logs of the blocks that gain any, by number."""
    responses: list[LogBatch]


class OutsideLogReader:
    """Reads from one endpoint. The verified logs are witnesses: a response that lacks one is not used."""

    def __init__(
        self,
        client: EndpointClient,
        log_filter: LogFilter,
        build_listed_filter: Callable[[], LogFilter] | None = None,
    ) -> None:
        self._build_listed_filter = build_listed_filter
        self._client = client
        self._filter = log_filter
        self._max_range: int | None = None
        self._has_answered_hash = False

    async def query_blocks(self, blocks: Mapping[int, VerifiedBlock], profile: ChainProfile) -> QueriedLogs:
        """The numbers of `blocks` are consecutive. Some nodes serve such logs only by range, others by hash.

        Raises `RpcError` only if the chain is known to have such logs. Otherwise this is a search for them.
        """
        responses = await self._query_ranges(blocks, profile)
        # A call for each block is spent only where no table rules such logs out.
        is_known = is_known_chain(self._client.definition.chain_id) and profile.receipt_encoding is not None
        if profile.has_logs_outside_root or not is_known:
            responses += await self._query_hashes(blocks, profile)
        extended: dict[int, VerifiedBlock] = {}
        for logs in responses:
            for number in np.unique(logs.block_number).tolist():
                served = logs.slice_blocks(number, number)
                block = extended.get(number, blocks[number])
                if added := subtract_logs(_select_outside_logs(blocks[number], served, profile), block.logs):
                    extended[number] = VerifiedBlock(block.header, block.verdict, _merge_logs(block, added))
        if extended and not profile.has_logs_outside_root:
            self._client.report(ObservedProfile(ChainProfile(has_logs_outside_root=True)))
        return QueriedLogs({number: block.logs for number, block in extended.items()}, responses)

    def _list_filters(self) -> list[LogFilter]:
        limits, log_filter = self._client.limits, self._filter
        if limits.requires_address and self._build_listed_filter is not None:
            log_filter = self._build_listed_filter()
        if log_filter.address_count > limits.max_addresses and not limits.requires_address:
            log_filter = LogFilter(log_filter.topics, None, log_filter.arguments)
        return log_filter.partition(limits)

    async def _query_hashes(
        self, blocks: Mapping[int, VerifiedBlock], profile: ChainProfile
    ) -> list[LogBatch]:
        """An endpoint that has never answered such a query may not support it, so one call decides."""
        headers = [block.header for block in blocks.values() if not block.header.is_skipped]
        pending = [(header, part) for header in headers for part in self._list_filters()]
        responses, failure_count = [], 0
        while pending and failure_count < HASH_ATTEMPTS:
            batch = pending[: len(pending) if self._has_answered_hash else 1]
            calls = [part.build_block_call(header.hash) for header, part in batch]
            failed = []
            for (header, part), result in zip(
                batch, await self._client.call(calls, is_conclusive), strict=True
            ):
                if result.logs is None:
                    failed.append((header, part))
                elif result.logs:
                    responses.append(drop_unrequested_logs(result.logs, part, header.number, header.number))
            self._has_answered_hash |= len(failed) < len(batch)
            failure_count += len(failed) == len(batch)
            pending = pending[len(batch) :] + failed
        if pending and self._has_answered_hash and profile.has_logs_outside_root:
            raise self._client.build_error(f"eth_getLogs fails for the hash of block {pending[0][0].number}")
        return (
            [logs.take(logs.block_number.argsort(kind="stable"))]
            if (logs := LogBatch.concatenate(responses))
            else []
        )

    async def _query_ranges(
        self, blocks: Mapping[int, VerifiedBlock], profile: ChainProfile
    ) -> list[LogBatch]:
        responses: list[LogBatch] = []
        first_block, last_block = min(blocks), max(blocks)
        while first_block <= last_block:
            size = min(self._max_range or len(blocks), self._client.limits.max_range or len(blocks))
            numbers = range(first_block, last_block + 1)[:size]
            try:
                logs = await self._query_range(numbers)
                if profile.has_logs_outside_root:
                    if logs:  # A hidden cap may have cut the response at its last log.
                        numbers = range(first_block, max(logs.block_number.item(-1), first_block + 1))
                        logs = logs.slice_blocks(first_block, numbers[-1])
                    self._check_witnesses(logs, [blocks[number] for number in numbers], profile)
            except RpcError:
                if len(numbers) > 1:
                    self._max_range = len(numbers) // 2
                    continue
                if profile.has_logs_outside_root:
                    raise
                self._max_range = None
                break
            responses.append(logs)
            first_block, self._max_range = numbers.stop, size + 1 + size // 8
        return responses

    async def _query_range(self, numbers: range) -> LogBatch:
        parts = []
        for part in self._list_filters():
            [result] = await self._client.call(
                [part.build_range_call(numbers[0], numbers[-1])], is_conclusive
            )
            if result.logs is None:
                raise self._client.build_error(
                    result.failure.message if result.failure else "eth_getLogs has no result"
                )
            parts.append(drop_unrequested_logs(result.logs, part, numbers[0], numbers[-1]))
        return sort_logs(*parts)

    def _check_witnesses(
        self, logs: LogBatch, blocks: Sequence[VerifiedBlock], profile: ChainProfile
    ) -> None:
        for block in blocks:
            number = block.header.number
            served = logs.slice_blocks(number, number)
            if served and not _is_of_block(served, block, profile):
                raise self._client.build_error(f"eth_getLogs has another hash for block {number}")
            # A node may show a system transaction only in its receipts.
            is_listed = block.logs.transaction_index < (block.header.transaction_count or 0)
            if len(served) < np.count_nonzero(self._filter.match(block.logs) & is_listed):
                raise self._client.build_error(f"eth_getLogs omits logs of block {number}")


def _is_of_block(logs: LogBatch, block: VerifiedBlock, profile: ChainProfile) -> bool:
    return profile.has_other_log_hashes or logs.block_hash[0].tobytes() == block.header.hash


def _select_outside_logs(block: VerifiedBlock, served: LogBatch, profile: ChainProfile) -> LogBatch:
    """A log of a transaction that the receipts cover is a copy, or else the root has refuted it."""
    if not _is_of_block(served, block, profile):
        return LogBatch.empty()
    if profile.has_logs_outside_root:
        hashes = set(map(bytes, block.logs.transaction_hash))
        is_outside = np.array([bytes(value) not in hashes for value in served.transaction_hash])
        # Some nodes give a system transaction's hash only in its receipt.
        has_receipt = np.isin(served.transaction_index, block.logs.transaction_index)
        return served.take(is_outside & (served.transaction_hash.any(axis=1) | ~has_receipt))
    if (checksums := block.header.transaction_checksums) is None:
        return LogBatch.empty()
    served_checksums = compute_checksums(served.transaction_hash.view(np.int64))
    is_unlisted = ~np.isin(served_checksums, np.frombuffer(checksums, np.uint32))
    return served.take(is_unlisted & ~np.isin(served.transaction_index, block.logs.transaction_index))


def _merge_logs(block: VerifiedBlock, added: LogBatch) -> LogBatch:
    added = replace(added, block_timestamp=np.full(len(added), block.header.timestamp))
    try:
        return sort_logs(block.logs, added)
    except PositionConflictError:
        return separate_positions(LogBatch.concatenate([block.logs, added]))
