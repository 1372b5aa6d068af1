"""Compares the blocks that were read one by one at the head with a later range query.

That shows a fault of `blockHash` filters, and logs that the node indexed only after it had served the block.
"""

import contextlib
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.head.head_receipts import CheckedLogs
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import AuditReport, Omission, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits, RecountReport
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
MIN_RECOUNT_DELAY = 10.0
"""A comparison counts for an unverified block only this many seconds after the block was read."""
MAX_IDLE_SECONDS = 15.0


class ServedBlock(NamedTuple):
    hash: bytes
    log_count: int
    is_verified: bool
    """Receipts have shown that it is complete."""
    read_time: float


@dataclass
class _Backlog:
    """The blocks that were read with one filter, and await their comparison."""

    log_filter: LogFilter
    blocks: dict[int, ServedBlock] = field(default_factory=dict)
    new_block_count: int = 0
    """Since the last comparison."""
    is_running: bool = False

    def add_block(self, number: int, block: ServedBlock) -> None:
        """If a block was read twice, either response may be the stored one."""
        if (
            (known := self.blocks.get(number)) is None
            or known.hash != block.hash
            or (block.log_count, block.is_verified) < (known.log_count, known.is_verified)
        ):
            self.blocks[number] = block
        self.new_block_count += 1


class HeadAudit:
    """The blocks that one endpoint has served since their last comparison.

    An unverified block stays pending until a comparison passes, or else is fetched again. The pool stores
    the pending range, which the next leader fetches again.
    """

    def __init__(
        self,
        client: EndpointClient,
        report_truncation: Callable[[int], None],
        start_task: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._client = client
        self._report_truncation = report_truncation
        self._start_task = start_task
        self._backlogs: dict[int, _Backlog] = {}
        """By filter checksum. A pending config has its own filter."""
        self._interval = MIN_INTERVAL_BLOCKS
        self._workaround = Workaround()
        self._served_range: BlockRange | None = None
        """Of all blocks that were read with `_workaround`."""
        self._reported_range: BlockRange | None = None

    def record_blocks(self, headers: Sequence[BlockHeader], log_filter: LogFilter, logs: CheckedLogs) -> None:
        self._report_outdated_blocks()
        backlog = self._backlogs.setdefault(log_filter.checksum, _Backlog(log_filter))
        counts, now = Counter(logs.logs.block_number.tolist()), time.monotonic()
        for header in headers:
            is_verified = header.number not in logs.unverified_blocks
            # A longer empty range has had a second query.
            if counts or len(headers) <= MAX_INTERVAL_BLOCKS or not is_verified:
                backlog.add_block(
                    header.number, ServedBlock(header.hash, counts[header.number], is_verified, now)
                )
        numbers = [*(header.number for header in headers), *(self._served_range or ())]
        self._served_range = (min(numbers), max(numbers)) if numbers else None
        self._report_pending_blocks()

    def start_due_checks(self, has_new_blocks: bool = False) -> None:
        self._report_outdated_blocks()
        interval = MIN_INTERVAL_BLOCKS if self._client.has_omitted_block_logs else self._interval
        idle_time = time.monotonic() - MAX_IDLE_SECONDS
        for checksum, backlog in list(self._backlogs.items()):
            if backlog.is_running:
                continue
            blocks = backlog.blocks.values()
            # No further block may follow, as at `end_block`, or after a change of the config.
            is_idle = all(block.read_time < idle_time for block in blocks)
            is_idle &= not all(block.is_verified for block in blocks)
            if not blocks:
                del self._backlogs[checksum]
            elif is_idle or (has_new_blocks and backlog.new_block_count >= interval):
                self._interval = min(self._interval + MIN_INTERVAL_BLOCKS, MAX_INTERVAL_BLOCKS)
                backlog.is_running, backlog.new_block_count = True, 0
                self._start_task(self._recount_blocks(backlog, dict(backlog.blocks)))

    def _report_outdated_blocks(self) -> None:
        """Report the blocks that were read with a filter that has since proved faulty."""
        workaround = replace(
            self._client.limits.audit.workaround, max_range=None, first_block=0, boundaries=()
        )
        if workaround != self._workaround:
            blocks, self._served_range, self._workaround = self._served_range, None, workaround
            if blocks:
                self._client.report(omission_count=1, unconfirmed_blocks=blocks)

    def _report_pending_blocks(self) -> None:
        numbers = [
            number
            for backlog in self._backlogs.values()
            for number, block in backlog.blocks.items()
            if not block.is_verified
        ]
        blocks = (min(numbers), max(numbers)) if numbers else None
        if blocks or self._reported_range:
            self._reported_range = blocks
            self._client.report(recount=RecountReport(blocks))

    async def _recount_blocks(self, backlog: _Backlog, served: dict[int, ServedBlock]) -> None:
        """Compare the highest of the `served` blocks, and all that are unverified."""
        settled_time = time.monotonic() - MIN_RECOUNT_DELAY
        finished = {
            number: block
            for number, block in served.items()
            if block.is_verified or block.read_time < settled_time
        }
        pending = {number for number, block in finished.items() if not block.is_verified}
        try:
            while served:
                blocks = _choose_blocks(served, self._client.limits)
                if await self._compare_blocks(served, blocks, backlog.log_filter):
                    pending.difference_update(blocks)
                last_block = max((number for number in pending if number < blocks.start), default=-1)
                served = {number: block for number, block in served.items() if number <= last_block}
        finally:
            backlog.is_running = False
            backlog.blocks = {
                number: block for number, block in backlog.blocks.items() if finished.get(number) != block
            }
            if pending:
                failed_blocks = min(pending), max(pending)
                self._client.report(recount=RecountReport(self._reported_range, failed_blocks))
            self._report_pending_blocks()

    async def _compare_blocks(
        self, served: dict[int, ServedBlock], blocks: range, log_filter: LogFilter
    ) -> bool:
        """Return whether a new response for `blocks` agrees with `served`. Report those that lack logs."""
        client = self._client
        has_logs = any(block.log_count for number, block in served.items() if number in blocks)
        for _ in range(MAX_ATTEMPTS if has_logs else 1):
            if logs := await _read_range(client, blocks, log_filter):
                break
        if logs is None:
            return False
        counts = Counter(logs.block_number.tolist())
        if incomplete := _find_incomplete_blocks(served, logs):
            client.has_omitted_block_logs, client.supports_block_hash = True, False
            client.report(omission_count=1, unconfirmed_blocks=(incomplete[0], incomplete[-1]))
        elif _is_cut(served, blocks, logs) and len(logs) != client.limits.truncation_count:
            # A backend that lags also sends fewer logs, but only a cap cuts a shorter range at that count.
            shorter = blocks[1:] if logs.block_number[-1] < blocks[-1] else blocks[:-1]
            if shorter and len(await _read_range(client, shorter, log_filter) or ()) == len(logs):
                self._report_truncation(len(logs))
        elif logs and not client.limits.audit.workaround.reads_blocks:
            inner = range(logs.block_number[0] + 1, logs.block_number[-1])
            for number in [
                number for number in inner if number in served and counts[number] < served[number].log_count
            ][:1]:
                await _check_system_logs(client, number, log_filter)
        return all(counts[number] == served[number].log_count for number in blocks if number in served)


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


async def _read_range(client: EndpointClient, blocks: range, log_filter: LogFilter) -> LogBatch | None:
    """Return None if a call fails."""
    parts = log_filter.apply_workaround(client.limits.audit.workaround).partition(client.limits)
    results = await client.call(
        [part.build_range_call(blocks[0], blocks[-1]) for part in parts], is_conclusive
    )
    if any(result.logs is None for result in results):
        return None
    received = LogBatch.concatenate([result.logs or LogBatch.empty() for result in results])
    try:
        return sort_logs(drop_unrequested_logs(received, log_filter, blocks[0], blocks[-1]))
    except InvalidResponseError:
        return None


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
