"""The second routes: wider filters, receipts, logs by block hash, and the header's bloom."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import compress, product
from typing import Any, NamedTuple

import msgspec
import numpy as np

from chainfill.ingest.audit.sampling import Query, find_gapped_blocks
from chainfill.ingest.audit.verdicts import (
    MIN_INCOMPLETE_COUNT,
    BlockReading,
    EventKey,
    Verdict,
    find_missing_logs,
    find_pruned_block,
    has_data,
    judge_block,
    list_event_keys,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import Omission
from chainfill.rpc.endpoints.permits import CallPurpose, Outcome
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call, parse_header
from chainfill.rpc.invalid_logs import check_invalid_logs
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.parser.irregular import InvalidLog
from chainfill.rpc.parser.responses import MalformedResponseError, parse_response
from chainfill.rpc.request_context import Call, CallResult
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import (
    drop_unrequested_logs,
    is_possibly_truncated,
    is_sequential,
    select_logs_lacking_topics,
    separate_positions,
    sort_logs,
)

WINDOW_LOG_COUNT = 500
WINDOW_SHRINKAGE = 16
MAX_WINDOW_CALLS = 3
MAX_TRANSACTION_RECEIPTS = 4
REGION_BLOCK_COUNT = 128
"""Around a block that looks pruned. An honest endpoint has none, so it never pays for these headers."""
REGION_BATCH_SIZE = 16
CONFIRMATION_COUNT = 12
"""Responses that must agree before a fault counts as persistent, since backends may differ."""

_UNSPECIFIC_OUTCOMES = (Outcome.UNKNOWN_ERROR, Outcome.UNAVAILABLE)


class SampledHeader(NamedTuple):
    header: BlockHeader
    transaction_hashes: list[str]


class Window(NamedTuple):
    blocks: range
    logs: LogBatch | None
    """None if the endpoint has refused the query."""


class AuditReader:
    """Reads from one endpoint for one audit. A failed call only leaves the audit less informed."""

    def __init__(self, client: EndpointClient, log_filter: LogFilter) -> None:
        self.client = client
        client.is_audit, client.purpose = True, client.purpose or CallPurpose.ADMISSION
        self.has_exact_blooms = client.limits.audit.has_exact_blooms
        self.workaround = client.limits.audit.workaround
        """As of the start of the audit."""
        self.diagnosis_lock = asyncio.Lock()
        self.stall: StallTracker | None = None
        """Set if a task waits for this audit, so that a long diagnosis is a stall."""
        self.has_inner_omission = False
        """A response has lacked a log between two others, which no proof would notice."""
        self.has_found_omission = False
        self.has_read_log_block = False
        """Only a block with logs shows whether the chain's blooms are exact."""
        self.has_consecutive_indexes = False
        """The endpoint numbers the logs of a block without gaps."""
        self.refused_blocks: list[int] = []
        """The starts of the windows that the endpoint has reported as pruned."""
        self.has_state_roots = client.limits.audit.has_state_roots
        """Some nodes send one value for all blocks."""
        self.has_blooms = self.has_exact_blooms
        self._state_roots: set[str] = set()
        self._transactions: dict[bytes, dict[str, Any]] = {}
        self._malformed_logs: set[tuple[object, ...]] = set()
        """The block number, the address and the first topic, each None if it is unreadable."""
        self._empty_data_keys: set[EventKey] = set()
        self._topicless_keys: set[tuple[bytes, bytes, bytes]] = set()
        """Of the logs without topics that have passed a topic condition."""
        self._searched_regions: list[range] = []
        self._batch_size = REGION_BATCH_SIZE
        self.max_log_count = 0
        self._is_sequential = True
        """A cap would have left consecutive logs of every response."""
        self._log_filter = log_filter
        self._max_range = client.limits.max_range

    @property
    def is_outdated(self) -> bool:
        """Whether another audit has stored a workaround since the start of this one."""
        return self.client.limits.audit.workaround != self.workaround

    def get_window_width(self, log_density: float) -> float:
        log_count = min(WINDOW_LOG_COUNT, self.client.limits.max_results / 2)
        return min(log_count / max(log_density, 1e-9), self._max_range or float("inf"))

    def may_be_capped(self, query: Query, logs: LogBatch, omitted_block: int) -> bool:
        """Return whether a hidden cap explains why the response `logs` lacks a log of `omitted_block`."""
        limits, blocks = self.client.limits, logs.block_number
        # An endpoint may add the logs of the first and the last block to a response that it has cut.
        later = blocks[blocks > query.blocks[0]]
        inner = later[later < query.blocks[-1]]
        if self._is_sequential and len(inner) and inner[0] < omitted_block < inner[-1]:
            return False
        counts = {len(blocks), len(later), len(inner)}
        if limits.has_sent_unrequested_logs:
            counts.update(range(len(inner), len(blocks)))  # It may have added only some of those logs.
        return any(map(self._is_possibly_truncated, counts))

    def _is_possibly_truncated(self, log_count: int) -> bool:
        """The endpoint's `max_log_count` leaves out the responses of this audit, and is 0 before any task."""
        limits = self.client.limits
        limits = msgspec.structs.replace(limits, max_log_count=max(limits.max_log_count, self.max_log_count))
        return is_possibly_truncated(log_count, limits)

    async def send_query(self, query: Query) -> CallResult:
        blocks = query.blocks[0], query.blocks[-1]
        [result] = await self.client.call([query.log_filter.build_range_call(*blocks)], is_conclusive)
        if result.logs is None:
            return result
        self._malformed_logs.update(log[1:4] for log in result.invalid_logs if not log.is_assumed_empty)
        self._empty_data_keys.update(list_event_keys(result.logs.take(~has_data(result.logs))))
        topicless_logs = select_logs_lacking_topics(result.logs, query.log_filter)
        self._topicless_keys.update(_list_topicless_keys(topicless_logs))
        self.max_log_count = max(self.max_log_count, len(result.logs))
        requested = drop_unrequested_logs(result.logs, query.log_filter, *blocks)
        self._is_sequential &= is_sequential(result.logs, requested, self.client.limits)
        return replace(result, logs=merge_copies(requested))

    def drop_malformed_logs(self, missing: LogBatch) -> LogBatch:
        """Return those of `missing` that no response to `send_query` had in a malformed form.

        The parser leaves such a log out if no source needs it, but may read its copy in another response.
        """
        if not (self._malformed_logs or self._empty_data_keys):
            return missing
        is_dropped = map(self._is_malformed, list_event_keys(missing), has_data(missing))
        return missing.take(~np.fromiter(is_dropped, np.bool_))

    def drop_topicless_logs(self, missing: LogBatch) -> LogBatch:
        """Return those of `missing` that no query with a topic condition has returned without topics."""
        if not self._topicless_keys:
            return missing
        is_kept = [key not in self._topicless_keys for key in _list_topicless_keys(missing)]
        return missing.take(np.array(is_kept, np.bool_))

    def _is_malformed(self, key: EventKey, expects_data: bool) -> bool:
        number, address, topics = key
        first_topic = b"".join(topics[:1])
        if expects_data and key in self._empty_data_keys:
            # The parser keeps a log whose data is `null`, so it has not checked whether a source needs it.
            log = InvalidLog("data", number, address, first_topic, is_assumed_empty=True)
            call = UNFILTERED.build_range_call(number, number)
            return check_invalid_logs([log], self.client.sources, call) is None
        return not self._malformed_logs.isdisjoint(
            product((number, None), (address, None), (first_topic, None))
        )

    async def read_window(self, log_filter: LogFilter, blocks: range, keeps_end: bool = False) -> Window:
        """Read as many of the first or, with `keeps_end`, the last of `blocks` as the endpoint allows."""
        blocks = self.client.limits.audit.workaround.clip_range(blocks, blocks[-keeps_end])
        width = len(blocks)
        for _ in range(MAX_WINDOW_CALLS):
            width = min(width, self._max_range or width)
            blocks = blocks[-width:] if keeps_end else blocks[:width]
            if log_filter.addresses is None and self.client.limits.requires_address:
                break
            result = await self.send_query(Query(log_filter, blocks))
            if (failure := result.failure) is None:
                if log_filter is UNFILTERED and (logs := result.logs) and not self.has_consecutive_indexes:
                    block_count = len(set(logs.block_number.tolist()))
                    gapped_count = len(find_gapped_blocks(logs, logs.log_index))
                    self.has_consecutive_indexes = block_count - gapped_count > max(2, block_count / 4)
                return Window(blocks, result.logs)
            if failure.outcome is Outcome.ADDRESS_REQUIRED:
                self.client.report(requires_address=True)
            if failure.outcome is Outcome.PRUNED:
                self.refused_blocks.append(blocks.start)
            if failure.outcome in (Outcome.ADDRESS_REQUIRED, Outcome.PRUNED, Outcome.TIMEOUT):
                break
            if failure.outcome is Outcome.RANGE_TOO_WIDE and (failure.stated_limit or width) < width:
                self._max_range = failure.stated_limit
            else:
                width = max(1, width // WINDOW_SHRINKAGE)
        return Window(blocks, None)

    async def read_headers(self, numbers: Sequence[int]) -> list[SampledHeader]:
        """Return those that the endpoint serves."""
        headers = []
        results = await self._call_in_batches([build_header_call(number) for number in numbers])
        for number, result in zip(numbers, results, strict=True):
            with contextlib.suppress(RpcError):
                if (
                    result.value is not None
                    and (header := parse_header(result.value, number)).number == number
                ):
                    hashes = result.value.get("transactions")
                    hashes = [str(value).lower() for value in hashes] if isinstance(hashes, list) else []
                    headers.append(SampledHeader(header, hashes))
                    self._state_roots.add(header.state_root)
                    self.has_blooms |= header.logs_bloom is not None
        self.has_state_roots |= len(self._state_roots) > 1
        return headers

    async def _call_in_batches(self, calls: Sequence[Call]) -> list[CallResult]:
        """Send concurrent batches, and smaller ones if one fails as a whole for an unknown reason."""
        if len(calls) <= self._batch_size:
            results = await self.client.call(calls, _is_final)
            if len(calls) <= 1 or not all(
                result.failure and result.failure.outcome in _UNSPECIFIC_OUTCOMES for result in results
            ):
                return results
            self._batch_size = min(self._batch_size, len(calls) // 2)
        batches = [
            calls[start : start + self._batch_size] for start in range(0, len(calls), self._batch_size)
        ]
        return [
            result
            for results in await asyncio.gather(*map(self._call_in_batches, batches))
            for result in results
        ]

    async def read_transaction(self, log: LogBatch) -> dict[str, Any]:
        """Return the transaction of `log` from its block, since a node may index only recent ones by hash."""
        if (key := bytes(log.transaction_hash[0])) not in self._transactions:
            call = Call("eth_getBlockByNumber", (hex(int(log.block_number[0])), True))
            [result] = await self.client.call([call], _is_final)
            self._transactions[key] = {}
            with contextlib.suppress(AttributeError, LookupError, TypeError):
                entries = result.value["transactions"]
                by_hash = {str(entry.get("hash")).lower(): entry for entry in entries}
                # A system log has no transaction of its own.
                self._transactions[key] = by_hash.get(f"0x{key.hex()}", entries[-1])
        return self._transactions[key]

    def select_unexplained(self, headers: Sequence[SampledHeader], logs: LogBatch) -> list[SampledHeader]:
        """Return the `headers` whose blooms show more than `logs`."""
        readings = [
            BlockReading(sampled.header, _select_block(logs, sampled.header), False) for sampled in headers
        ]
        self.has_exact_blooms |= any(reading.has_exact_bloom for reading in readings)
        return list(compress(headers, map(self._has_unexplained_bloom, readings)))

    async def read_block(
        self, sample: SampledHeader, known_logs: LogBatch, reads_all: bool = False
    ) -> BlockReading:
        """Read the block by the routes that need no log index. `known_logs` may be of any blocks."""
        header = sample.header
        reading = BlockReading(header, _select_block(known_logs, header), is_whole=False)
        if self.client.limits.supports_receipts:
            reading = await self._add_block_receipts(reading)
        if not reading.is_whole or self._has_unexplained_bloom(reading) or reads_all:
            reading = await self._add_unfiltered_logs(reading)
        if not reading.is_whole or self._has_unexplained_bloom(reading):
            reading = await self._add_transaction_receipts(reading, sample.transaction_hashes)
        self.has_exact_blooms |= reading.has_exact_bloom
        return reading

    async def add_all_receipts(self, reading: BlockReading, hashes: Sequence[str]) -> BlockReading:
        """Without `eth_getBlockReceipts`, `read_block` reads only a sample of the transactions."""
        for batch in hashes[:REGION_BATCH_SIZE], hashes[REGION_BATCH_SIZE:]:
            results = await self._call_in_batches(_build_receipt_calls(batch))
            if not (receipts := _list_receipts(results)):
                break
            reading = _add_receipt_logs(reading, receipts)
        return reading

    async def read_by_hash(
        self, number: int, block_hash: bytes, log_filter: LogFilter = UNFILTERED
    ) -> LogBatch:
        """Return a block's logs by the only route that shows the system logs of some nodes."""
        if log_filter.addresses is None and self.client.limits.requires_address:
            return LogBatch.empty()
        [result] = await self.client.call([log_filter.build_block_call(block_hash)], _is_final)
        logs = drop_unrequested_logs(result.logs or LogBatch.empty(), UNFILTERED, number, number)
        return merge_copies(logs) or LogBatch.empty()

    def judge_block(self, reading: BlockReading) -> Verdict:
        return judge_block(reading, self._log_filter, self.has_exact_blooms)

    async def judge_repeatedly(self, sample: SampledHeader, known_logs: LogBatch) -> Verdict:
        """Return a verdict against the endpoint only if every reading gives one."""
        for _ in range(CONFIRMATION_COUNT):
            verdict = self.judge_block(reading := await self.read_block(sample, known_logs))
            if verdict in (Verdict.COMPLETE, Verdict.UNKNOWN) or (
                verdict is Verdict.LACKS_RECEIPTS and reading.logs
            ):
                break
        return verdict

    async def search_region(self, block_number: int, bounds: range) -> Omission | None:
        """Return a block whose logs are proven to be pruned, among those of `bounds` near `block_number`."""
        start = max(
            bounds.start, min(block_number - REGION_BLOCK_COUNT // 2, bounds.stop - REGION_BLOCK_COUNT)
        )
        blocks = range(start, min(start + REGION_BLOCK_COUNT, bounds.stop))
        if any(block_number in region for region in self._searched_regions):
            return None
        self._searched_regions.append(blocks)
        logs = (await self.read_window(UNFILTERED, blocks)).logs or LogBatch.empty()
        numbers = sorted(blocks, key=lambda number: abs(number - block_number))
        verdicts: list[tuple[int, Verdict]] = []
        incomplete_count, window_count = 0, 1
        for offset in range(0, len(numbers), REGION_BATCH_SIZE):
            for sample in await self.read_headers(numbers[offset : offset + REGION_BATCH_SIZE]):
                reading = BlockReading(sample.header, _select_block(logs, sample.header), is_whole=False)
                self.has_exact_blooms |= reading.has_exact_bloom
                verdict = self.judge_block(reading)
                if self._has_unexplained_bloom(reading):
                    verdict = await self.judge_repeatedly(sample, logs)
                    if verdict is Verdict.COMPLETE and window_count < CONFIRMATION_COUNT:
                        # A pruned backend may have sent `logs`. Another one saves a read of each block.
                        window_count += 1
                        if other_logs := (await self.read_window(UNFILTERED, blocks)).logs:
                            logs = unite_logs(logs, other_logs)
                verdicts.append((sample.header.number, verdict))
                if sample.header.logs_bloom is None and reading.logs:
                    return None  # The chain has no blooms.
                incomplete_count += verdict is Verdict.INCOMPLETE
                is_decided = verdict is Verdict.PRUNED or incomplete_count >= 2 * MIN_INCOMPLETE_COUNT
                if is_decided and (number := find_pruned_block(verdicts)) is not None:
                    return build_bloom_omission(number)
        if (number := find_pruned_block(verdicts)) is None:
            return None
        return build_bloom_omission(number)

    def has_index_gap(self, reading: BlockReading) -> bool:
        """Whether both the log indexes and the bloom suggest that `reading` lacks a log."""
        logs = reading.logs
        return (
            self.has_consecutive_indexes
            and self._has_unexplained_bloom(reading)
            and bool(find_gapped_blocks(logs, logs.log_index))
        )

    def _lacks_event(self, reading: BlockReading) -> bool:
        topics = {event.topic0 for source in self.client.sources for event in source.events}
        absent = tuple(topics - set(map(bytes, reading.logs.topics[:, 0])))
        return LogFilter(absent, None).may_match_bloom(reading.header.logs_bloom or b"")

    def _has_unexplained_bloom(self, reading: BlockReading) -> bool:
        return reading.has_unexplained_bloom(self.has_exact_blooms)

    async def _add_block_receipts(self, reading: BlockReading) -> BlockReading:
        header = reading.header
        [result] = await self.client.call(
            [Call("eth_getBlockReceipts", (f"0x{header.hash.hex()}",))], _is_final
        )
        if (failure := result.failure) is None:
            # A gateway may send null for a method that it lacks, so the other routes are read as well.
            is_empty = header.has_transactions and result.is_empty_array
            is_absent = (is_empty and bool(reading.logs)) or (header.has_transactions and result.logs is None)
            reading = replace(
                reading,
                is_whole=result.logs is not None,
                receipt_logs=result.logs,
                lacks_block_receipts=is_absent,
                lacks_transaction_receipt=is_empty,
            )
            self.client.has_served_receipts |= bool(result.logs)
            logs = result.logs and _separate_conflicting_logs(result.logs)
            return _add_logs(_drop_void_bloom(reading, result), logs)
        if failure.outcome is Outcome.UNSUPPORTED_METHOD:
            self.client.report(lacks_receipts=True, error_signature=failure.signature)
        self.client.has_served_receipts |= failure.outcome is Outcome.PRUNED
        return replace(reading, lacks_block_receipts=failure.outcome is Outcome.PRUNED)

    async def _add_unfiltered_logs(self, reading: BlockReading) -> BlockReading:
        if self.client.limits.requires_address:
            return reading
        number = reading.header.number
        for call in (
            UNFILTERED.build_block_call(reading.header.hash),
            UNFILTERED.build_range_call(number, number),
        ):
            [result] = await self.client.call([call], _is_final)
            if (logs := result.logs) is not None and (not logs or number in logs.block_number):
                is_whole = reading.is_whole or not self._is_possibly_truncated(len(logs))
                return _add_logs(replace(_drop_void_bloom(reading, result), is_whole=is_whole), logs)
            if _has_outcome(Outcome.PRUNED)(result):
                return replace(reading, is_whole=True)
        return reading

    async def _add_transaction_receipts(self, reading: BlockReading, hashes: list[str]) -> BlockReading:
        known_hashes = {f"0x{value.tobytes().hex()}" for value in reading.logs.transaction_hash}
        hashes = [value for value in hashes if value not in known_hashes]
        checked = hashes[-(MAX_TRANSACTION_RECEIPTS if reading.is_whole else 1) :]
        results = await self.client.call(_build_receipt_calls(checked), _is_final)
        receipts = _list_receipts(results)
        is_absent = any(result == CallResult() or _has_outcome(Outcome.PRUNED)(result) for result in results)
        has_reverted = any(receipt.get("status") in ("0x0", 0) for receipt in receipts)
        have_all_succeeded = len(receipts) in (0, len(hashes)) and not has_reverted
        reading = replace(
            reading,
            lacks_transaction_receipt=is_absent or (reading.lacks_transaction_receipt and not receipts),
            has_unexplained_transaction=bool(hashes) and have_all_succeeded,
            has_unexplained_gap=have_all_succeeded
            and self.has_index_gap(reading)
            and self._lacks_event(reading),
        )
        return _add_receipt_logs(reading, receipts)


def build_bloom_omission(number: int) -> Omission:
    return Omission(number, f"the bloom of block {number} shows logs that it does not serve")


def unite_logs(logs: LogBatch, other: LogBatch) -> LogBatch:
    """The result is only for comparisons by content, since its positions come from two responses."""
    return LogBatch.concatenate([logs, find_missing_logs(other, logs)])


def _list_topicless_keys(logs: LogBatch) -> list[tuple[bytes, bytes, bytes]]:
    return [
        (bytes(logs.transaction_hash[row]), bytes(logs.address[row]), logs.get_data(row))
        for row in range(len(logs))
    ]


def _add_logs(reading: BlockReading, logs: LogBatch | None) -> BlockReading:
    logs = logs and merge_copies(_select_block(logs, reading.header))
    return replace(reading, logs=unite_logs(reading.logs, logs)) if logs else reading


def _build_receipt_calls(hashes: Sequence[str]) -> list[Call]:
    return [Call("eth_getTransactionReceipt", (value,)) for value in hashes]


def _list_receipts(results: Sequence[CallResult]) -> list[dict[str, Any]]:
    return [result.value for result in results if isinstance(result.value, dict)]


def _add_receipt_logs(reading: BlockReading, receipts: list[dict[str, Any]]) -> BlockReading:
    with contextlib.suppress(MalformedResponseError):
        logs = parse_response(msgspec.json.encode({"result": receipts}))[0].logs
        reading = _add_logs(reading, logs and _separate_conflicting_logs(logs))
    return reading


def _separate_conflicting_logs(receipt_logs: LogBatch) -> LogBatch:
    """Different logs that share a position in the receipts all exist."""
    return merge_copies(receipt_logs) or separate_positions(receipt_logs)


def _drop_void_bloom(reading: BlockReading, result: CallResult) -> BlockReading:
    """The parser leaves out malformed logs that no source needs, so their bits can't be explained."""
    header = msgspec.structs.replace(reading.header, logs_bloom=None)
    return replace(reading, header=header) if result.invalid_log_count else reading


def merge_copies(logs: LogBatch) -> LogBatch | None:
    """Return None for a response that contradicts itself."""
    try:
        return sort_logs(logs)
    except InvalidResponseError:
        return None


def _select_block(logs: LogBatch, header: BlockHeader) -> LogBatch:
    return logs.take(logs.block_number == header.number)


def _has_outcome(outcome: Outcome) -> Callable[[CallResult], bool]:
    return lambda result: result.failure is not None and result.failure.outcome is outcome


def _is_final(result: CallResult) -> bool:
    return is_conclusive(result) and not _has_outcome(Outcome.UNAVAILABLE)(result)
