"""Compares the blocks that were read one by one at the head with a later range query.

That shows a fault of `blockHash` filters, and logs that the node indexed only after it had served the block.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import AuditReport, Omission, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BLOOM_BYTES, BlockHeader
from chainfill.rpc.log_comparison import subtract_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP, drop_unrequested_logs, sort_logs

MIN_INTERVAL_BLOCKS = 8
MAX_INTERVAL_BLOCKS = 48
"""A head block takes at least two calls, so the audit adds about 1%."""


class ServedBlock(NamedTuple):
    hash: bytes
    log_count: int


class HeadAudit:
    """The blocks that one endpoint has served since its last comparison."""

    def __init__(self) -> None:
        self._blocks: dict[int, ServedBlock] = {}
        self._filter_checksum = 0
        self._interval = MIN_INTERVAL_BLOCKS
        self._workaround = Workaround()
        self._served_range: BlockRange | None = None
        """Of all blocks that were read with `_workaround`."""

    def record_blocks(self, headers: Sequence[BlockHeader], log_filter: LogFilter, logs: LogBatch) -> None:
        if log_filter.checksum != self._filter_checksum:
            self._blocks, self._filter_checksum = {}, log_filter.checksum
        counts = Counter(logs.block_number.tolist())
        if logs or len(headers) <= MAX_INTERVAL_BLOCKS:  # A longer empty range has had a second query.
            self._blocks |= {item.number: ServedBlock(item.hash, counts[item.number]) for item in headers}
        numbers = [*(header.number for header in headers), *(self._served_range or ())]
        self._served_range = (min(numbers), max(numbers)) if numbers else None

    def pop_outdated_range(self, workaround: Workaround) -> BlockRange | None:
        """Return the blocks that were read with a filter that has since proved faulty."""
        workaround = replace(workaround, max_range=None, first_block=0, boundaries=())
        if workaround == self._workaround:
            return None
        blocks, self._served_range, self._workaround = self._served_range, None, workaround
        return blocks

    def pop_due_blocks(self, log_filter: LogFilter, has_omitted_logs: bool) -> dict[int, ServedBlock]:
        interval = MIN_INTERVAL_BLOCKS if has_omitted_logs else self._interval
        if len(self._blocks) < interval or log_filter.checksum != self._filter_checksum:
            return {}
        self._interval = min(self._interval + MIN_INTERVAL_BLOCKS, MAX_INTERVAL_BLOCKS)
        blocks, self._blocks = self._blocks, {}
        return blocks


async def audit_head_blocks(
    client: EndpointClient,
    served: dict[int, ServedBlock],
    log_filter: LogFilter,
    report_truncation: Callable[[int], None],
) -> None:
    """Have the `served` blocks that lack logs fetched again. Failed calls skip the comparison."""
    blocks = _choose_blocks(served, client.limits)
    has_logs = any(block.log_count for number, block in served.items() if number in blocks)
    for _ in range(MAX_ATTEMPTS if has_logs else 1):
        if logs := await _read_range(client, blocks, log_filter):
            break
    if incomplete := _find_incomplete_blocks(served, logs):
        client.has_omitted_block_logs, client.supports_block_hash = True, False
        client.report(omission_count=1, unconfirmed_blocks=(incomplete[0], incomplete[-1]))
    elif _is_cut(served, blocks, logs) and len(logs) != client.limits.truncation_count:
        # A backend that lags also sends fewer logs, but only a cap cuts a shorter range at the same count.
        shorter = blocks[1:] if logs.block_number[-1] < blocks[-1] else blocks[:-1]
        if shorter and len(await _read_range(client, shorter, log_filter)) == len(logs):
            report_truncation(len(logs))
    elif logs and not client.limits.audit.workaround.reads_blocks:
        counts = Counter(logs.block_number.tolist())
        inner = range(logs.block_number[0] + 1, logs.block_number[-1])
        for number in [
            number for number in inner if number in served and counts[number] < served[number].log_count
        ][:1]:
            await _check_system_logs(client, number, log_filter)


async def _check_system_logs(client: EndpointClient, number: int, log_filter: LogFilter) -> None:
    """Report a log of block `number` that is outside of its bloom, and that only its hash ever returns."""
    [log_filter, *_] = log_filter.partition(client.limits)
    calls = [log_filter.build_range_call(number - 1, number + 1)] * MAX_ATTEMPTS
    with contextlib.suppress(RpcError):
        [header] = await client.get_headers([number])
        if header is None:
            return
        by_hash, *by_range = await client.call(
            [log_filter.build_block_call(header.hash), *calls], is_conclusive
        )
        missing = drop_unrequested_logs(by_hash.logs or LogBatch.empty(), log_filter, number, number)
        for result in by_range:
            missing = LogBatch.empty() if result.logs is None else subtract_logs(missing, result.logs)
        for log in (build_reference_log(missing, row) for row in range(len(missing))):
            bloom = header.logs_bloom if header.has_transactions else bytes(BLOOM_BYTES)
            if bloom is not None and not build_reference_filter(log).may_match_bloom(bloom):
                reason = f"eth_getLogs returns a system log of block {number} only for that block's hash"
                client.report(
                    audit=AuditReport(omission=Omission(number, reason, log, Workaround(reads_blocks=True)))
                )
                return


def _is_cut(served: dict[int, ServedBlock], blocks: range, logs: LogBatch) -> bool:
    """Tell whether a hidden cap may have cut `logs`, and so any earlier response for the `served` blocks."""
    return (
        MIN_HIDDEN_CAP <= len(logs) < sum(served[number].log_count for number in blocks if number in served)
    )


async def _read_range(client: EndpointClient, blocks: range, log_filter: LogFilter) -> LogBatch:
    parts = log_filter.apply_workaround(client.limits.audit.workaround).partition(client.limits)
    results = await client.call(
        [part.build_range_call(blocks[0], blocks[-1]) for part in parts], is_conclusive
    )
    received = LogBatch.concatenate([result.logs or LogBatch.empty() for result in results])
    try:
        return sort_logs(drop_unrequested_logs(received, log_filter, blocks[0], blocks[-1]))
    except InvalidResponseError:
        return LogBatch.empty()


def _choose_blocks(served: dict[int, ServedBlock], limits: EndpointLimits) -> range:
    """Return the highest of the `served` blocks that fit into one response."""
    blocks = range(min(served), max(served) + 1)
    log_count = sum(block.log_count for block in served.values())
    block_count = max(1, len(served) * limits.max_results // (2 * log_count + 1))
    return blocks[-min(block_count, len(served), limits.max_range or block_count) :]


def _find_incomplete_blocks(served: dict[int, ServedBlock], logs: LogBatch) -> list[int]:
    numbers, rows, counts = np.unique(logs.block_number, return_index=True, return_counts=True)
    return [
        number
        for number, row, count in zip(numbers.tolist(), rows, counts, strict=True)
        if (block := served.get(number))
        and block.hash == bytes(logs.block_hash[row])
        and block.log_count < count
    ]
