"""The routes that give witnesses: wider filters, verified receipts, and logs by block hash."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from chainfill.ingest.admission.evidence import (
    Defect,
    Reading,
    find_receipt_defects,
    has_exact_bloom,
    has_extra_bits,
    may_have_events,
    may_lack_logs,
    shows_other_address,
)
from chainfill.ingest.admission.witnesses import Query, find_missing_logs, select_block, unite_logs
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.findings import Admission, ReferenceLog, Workaround, get_lowest_limit
from chainfill.rpc.endpoints.observations import AddressRequired, ObservedProfile
from chainfill.rpc.endpoints.permits import CallPurpose, Outcome
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call, parse_header
from chainfill.rpc.log_filter import (
    UNFILTERED,
    LogFilter,
    build_head_filter,
    pack_addresses,
)
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import drop_unrequested_logs, select_logs_lacking_topics, sort_logs
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, VerifiedBlock

WINDOW_LOG_COUNT = 500
WINDOW_SHRINKAGE = 16
MAX_WINDOW_CALLS = 3
HEADER_BATCH_SIZE = 16
FIRST_HEADER_STEP, MAX_HEADER_STEP = 32, 256
PACED_HEADER_STEP = 4
MAX_SEARCHED_TRANSACTIONS = 4_000
"""Blocks with this many are as good a sample as a window is."""
LATER_BLOCK_COUNT = 32
MAX_SINGLE_RECEIPTS = 32
"""Without `eth_getBlockReceipts`, a block with more transactions passes by its bloom alone."""
REPEAT_COUNT = 12
"""Responses that must agree before a fault counts as persistent, since backends may differ."""


class Window(NamedTuple):
    blocks: range
    logs: LogBatch | None
    """None if the endpoint has refused the query."""


class WitnessReader:
    """Reads from one endpoint, and raises nothing. As a context manager it withdraws its stall reason."""

    def __init__(self, client: EndpointClient, log_filter: LogFilter, is_awaited: bool = True) -> None:
        """`log_filter` is the task's. With `is_awaited`, that task cannot turn to another endpoint."""
        self.client = client
        client.is_admission, client.purpose = True, CallPurpose.ADMISSION
        self.source_filter = build_head_filter(client.sources)
        self.log_filter = log_filter
        self.void_blocks: set[int] = set()
        """Their witnesses prove nothing: they are of another branch, or a log has lost its topics."""
        self.has_false_witness = False
        """The root has refuted one, which another endpoint or backend has served."""
        self._unreadable_logs: dict[int, set[bytes | None]] = {}
        """By block, the addresses of the logs that the parser has left out. None stands for any."""
        self.usual_defects = Defect(self.admission.usual_defects)
        self.has_block_receipts = self.admission.has_block_receipts
        self.has_exact_blooms = self.admission.has_exact_blooms
        self.epoch = self.admission.epoch
        self._method_lock = asyncio.Lock()
        self._initial_workaround = self.admission.workaround
        self._stated_range: int | None = None
        self.max_log_count = client.limits.max_log_count
        self._is_scan_failing = False
        self._batch_size = HEADER_BATCH_SIZE
        self.headers: dict[int, BlockHeader] = {}
        self.proven_blocks: dict[bytes, VerifiedBlock] = {}
        """By hash. `read_blocks` does not request their receipts again."""
        self.lacks_blooms = False
        """Earlier readers have had no usable bloom in as many headers as a search begins with."""
        self._stall = StallTracker(client.report if is_awaited else lambda _: None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stall.reset()

    @property
    def admission(self) -> Admission:
        return self.client.limits.admission

    @property
    def is_outdated(self) -> bool:
        """Whether a concurrent test has stored a workaround, or calls were skipped."""
        return self.admission.workaround != self._initial_workaround or self.client.has_skipped_calls

    @property
    def max_range(self) -> int | None:
        return get_lowest_limit(self._stated_range, self.client.limits.max_range)

    @property
    def widest_filter(self) -> LogFilter:
        if not (self.client.limits.requires_address or self._is_scan_failing):
            return UNFILTERED
        addresses = {address for source in self.client.sources for address in source.addresses}
        if self.log_filter.addresses is not None:
            return LogFilter(None, self.log_filter.addresses).partition(self.client.limits)[0]
        wider = LogFilter(None, pack_addresses(addresses)) if addresses else self.log_filter
        return wider.partition(self.client.limits)[0]

    def get_window_width(self, log_density: float, log_count: int = WINDOW_LOG_COUNT) -> int:
        width = min(log_count, self.client.limits.max_results / 2) / max(log_density, 1e-9)
        return math.ceil(min(width, self.max_range or width))

    def report_progress(self, number: int, cause: str) -> None:
        """`cause` becomes the stall reason if the search lasts."""
        self._stall.record_failure(self.client.endpoint, number, number, cause)

    def find_missing_logs(self, witnesses: LogBatch, served: LogBatch) -> LogBatch:
        missing = find_missing_logs(witnesses, served, self.source_filter)
        for number in self.void_blocks.intersection(missing.block_number.tolist()):
            missing = missing.take(missing.block_number != number)
        if missing and self._unreadable_logs:
            rows = zip(missing.block_number.tolist(), map(bytes, missing.address), strict=True)
            unreadable = self._unreadable_logs
            is_kept = [unreadable.get(number, set()).isdisjoint((address, None)) for number, address in rows]
            missing = missing.take(np.array(is_kept))
        return missing

    async def send_query(self, query: Query) -> CallResult:
        return await self._request_logs(
            query, query.log_filter.build_range_call(query.blocks[0], query.blocks[-1])
        )

    async def read_by_hash(self, header: BlockHeader, log_filter: LogFilter) -> LogBatch | None:
        query = Query(log_filter, range(header.number, header.number + 1))
        return (await self._request_logs(query, log_filter.build_block_call(header.hash))).logs

    async def read_receipt_logs(self, block_hash: bytes) -> LogBatch | None:
        """For a block without a header, so nothing verifies them."""
        call = Call("eth_getBlockReceipts", (f"0x{block_hash.hex()}",))
        return (await self.client.call([call], _is_final))[0].logs

    async def _request_logs(self, query: Query, call: Call) -> CallResult:
        [result] = await self.client.call([call], _is_final)
        if result.logs is None:
            return result
        self.max_log_count = max(self.max_log_count, len(result.logs))
        for log in (item for item in result.invalid_logs if not item.is_assumed_empty):
            if log.block_number is None:
                self.void_blocks.update(query.blocks)
            else:
                self._unreadable_logs.setdefault(log.block_number, set()).add(log.address)
        # A task that gets a log without topics reads its block from the receipts.
        self.void_blocks.update(
            select_logs_lacking_topics(result.logs, query.log_filter).block_number.tolist()
        )
        logs = drop_unrequested_logs(result.logs, query.log_filter, query.blocks[0], query.blocks[-1])
        try:
            return replace(result, logs=sort_logs(logs))
        except InvalidResponseError:
            return replace(result, logs=None)

    async def read_window(
        self, blocks: range, log_filter: LogFilter | None = None, keeps_end: bool = False
    ) -> Window:
        """Read as many of the first or the last of `blocks` as the endpoint allows."""
        blocks = self.admission.workaround.clip_range(blocks, blocks[-keeps_end])
        width = len(blocks)
        for _ in range(MAX_WINDOW_CALLS):
            width = min(width, self.max_range or width)
            blocks = blocks[-width:] if keeps_end else blocks[:width]
            sent_filter = log_filter or self.widest_filter
            result = await self.send_query(Query(sent_filter, blocks))
            if (failure := result.failure) is None:
                return Window(blocks, result.logs)
            if failure.outcome is Outcome.ADDRESS_REQUIRED and sent_filter.addresses is None:
                self.client.report(AddressRequired())
            if failure.outcome in (Outcome.ADDRESS_REQUIRED, Outcome.TIMEOUT) and sent_filter is UNFILTERED:
                self._is_scan_failing = True
            elif failure.outcome is Outcome.RANGE_TOO_WIDE and (failure.stated_limit or width) < width:
                self._stated_range = failure.stated_limit
            elif width == 1:
                break
            else:
                width = max(1, width // WINDOW_SHRINKAGE)
        return Window(blocks, None)

    async def read_windows(self, windows: Sequence[range]) -> list[Window]:
        return await asyncio.gather(*map(self._read_enough_logs, windows))

    async def _read_enough_logs(self, blocks: range) -> Window:
        """A burst makes a window far larger than planned, so a dense chain's first blocks may suffice."""
        if len(blocks) < 4 or 2 * self.admission.log_density * len(blocks) < WINDOW_LOG_COUNT:
            return await self.read_window(blocks)
        first = await self.read_window(blocks[: len(blocks) // 4])
        if not first.logs:
            return await self.read_window(blocks)
        if 2 * len(first.logs) >= WINDOW_LOG_COUNT:
            return first
        rest = await self.read_window(range(first.blocks.stop, blocks.stop))
        if rest.logs is None:
            return rest
        return Window(range(blocks.start, rest.blocks.stop), LogBatch.concatenate([first.logs, rest.logs]))

    async def read_any_logs(self, blocks: range, keeps_end: bool) -> LogBatch:
        own_filter = self.log_filter.apply_workaround(self.admission.workaround).partition(
            self.client.limits
        )[0]
        for log_filter in None, own_filter:
            if (logs := (await self.read_window(blocks, log_filter, keeps_end)).logs) is not None:
                return logs
        return LogBatch.empty()

    async def find_later_log(self, number: int) -> ReferenceLog | None:
        blocks = range(number + 1, self.client.limits.lowest_head + 1)
        min_width = self.get_window_width(self.admission.log_density or 1)
        width = max(LATER_BLOCK_COUNT, min_width)
        keeps_ends = {blocks[-width:]: True, blocks[:width]: False, blocks[:min_width]: False}
        windows = [*reversed(keeps_ends)] if blocks else []
        # The head of the slowest backend may lie in a part of the history that has no logs.
        if (known := self.client.limits.highest_reference_log) is not None and known.block_number > number:
            windows.append(range(known.block_number, known.block_number + 1))
        for window in windows:
            if logs := await self.read_any_logs(window, keeps_ends.get(window, False)):
                return build_reference_log(logs, 0)
        return None

    async def read_known_header(self, number: int) -> BlockHeader | None:
        for _ in range(REPEAT_COUNT):  # Some backends may lag.
            if headers := await self.read_headers([number]):
                return headers[0]
        return None

    async def find_suspects(
        self, numbers: Sequence[int], served: LogBatch, log_filter: LogFilter, max_count: int = 2
    ) -> list[BlockHeader]:
        """Read headers until `max_count` may have logs of `log_filter` that `served` lacks."""
        suspects: list[BlockHeader] = []
        bloomless: list[BlockHeader] = []
        served_blocks, step, transaction_count = set(served.block_number.tolist()), FIRST_HEADER_STEP, 0
        while numbers and len(suspects) < max_count and transaction_count < MAX_SEARCHED_TRANSACTIONS:
            headers: list[BlockHeader] = []
            # Where calls are scarcer than round trips, none is spent after the last suspect.
            part_size = (
                PACED_HEADER_STEP
                if self.client.limits.has_rate_limit and len(numbers) <= MAX_HEADER_STEP
                else step
            )
            for start in range(0, min(step, len(numbers)), part_size):
                headers += (part := await self.read_headers(numbers[start : start + part_size]))
                for header in part:
                    if header.has_transactions and may_have_events(header, log_filter):
                        if header.number not in served_blocks:
                            (suspects if header.logs_bloom else bloomless).append(header)
                        elif self._shows_other_logs(header, served, log_filter):
                            suspects.append(header)
                if len(suspects) >= max_count or (
                    self.lacks_blooms and self._is_bloomless(bloomless, max_count)
                ):
                    break
            numbers, step = numbers[step:] if headers else (), min(2 * step, MAX_HEADER_STEP)
            transaction_count += sum(header.transaction_count or 0 for header in headers if header.logs_bloom)
            if self._is_bloomless(bloomless, max_count):
                break
        return [*suspects, *bloomless][:max_count]

    def _is_bloomless(self, bloomless: Sequence[BlockHeader], max_count: int) -> bool:
        return len(bloomless) >= max_count and not any(header.logs_bloom for header in self.headers.values())

    def _shows_other_logs(self, header: BlockHeader, served: LogBatch, log_filter: LogFilter) -> bool:
        logs = select_block(served, header.number)
        self.has_exact_blooms = self.has_exact_blooms or has_exact_bloom(header, logs)
        if log_filter is UNFILTERED:
            return has_extra_bits(header, logs)
        return shows_other_address(header, log_filter, logs)

    async def read_headers(self, numbers: Sequence[int]) -> list[BlockHeader]:
        """Return those that the endpoint serves."""
        unread = [number for number in dict.fromkeys(numbers) if number not in self.headers]
        results = await self._call_in_batches([build_header_call(number) for number in unread])
        for number, result in zip(unread, results, strict=True):
            with contextlib.suppress(RpcError):
                if (
                    result.value is not None
                    and (header := parse_header(result.value, number)).number == number
                ):
                    self.headers[number] = header
        return [self.headers[number] for number in numbers if number in self.headers]

    async def _call_in_batches(self, calls: Sequence[Call]) -> list[CallResult]:
        """Send concurrent batches, and smaller ones if one fails as a whole but its first call does not."""
        if len(calls) <= self._batch_size:
            results = await self.client.call(calls, _is_final)
            if len(calls) <= 1 or not all(result.failure for result in results):
                return results
            if (await self.client.call(calls[:1], _is_final))[0].failure:
                return results
            self._batch_size = min(self._batch_size, len(calls) // 2)
        size = self._batch_size
        batches = (self._call_in_batches(calls[start : start + size]) for start in range(0, len(calls), size))
        return [result for results in await asyncio.gather(*batches) for result in results]

    async def read_blocks(
        self, headers: Sequence[BlockHeader], served: LogBatch | None = None, reads_by_hash: bool = False
    ) -> list[Reading]:
        """`served` has the response of the widest filter for these blocks. Without it, each is requested."""
        confirmed = await asyncio.gather(*map(self._confirm_without_receipts, headers))
        unconfirmed = [header for header, block in zip(headers, confirmed, strict=True) if block is None]
        verified = iter(await fetch_verified_blocks(self.client, unconfirmed))
        blocks = [block or next(verified) for block in confirmed]
        return await asyncio.gather(*(self._complete_reading(item, served, reads_by_hash) for item in blocks))

    async def _confirm_without_receipts(self, header: BlockHeader) -> VerifiedBlock | None:
        if (block := self.proven_blocks.get(header.hash)) is not None and block.header == header:
            return block
        is_costly = (header.transaction_count or 0) > MAX_SINGLE_RECEIPTS
        if (
            not (is_costly and header.logs_bloom and self.widest_filter is UNFILTERED)
            or await self._has_block_receipts()
        ):
            return None
        logs = await self.read_by_hash(header, UNFILTERED)
        return (
            VerifiedBlock(header, Consistent(True), logs) if logs and has_exact_bloom(header, logs) else None
        )

    async def _has_block_receipts(self) -> bool:
        """Test a recent block, whose receipts are not pruned."""
        async with self._method_lock:
            if self.has_block_receipts is None:
                number = max(0, self.client.limits.lowest_head - LATER_BLOCK_COUNT)
                blocks = [f"0x{header.hash.hex()}" for header in await self.read_headers([number])]
                calls = [Call("eth_getBlockReceipts", (block,)) for block in (*blocks, hex(number))]
                self.has_block_receipts = False
                for call in calls:
                    if (await self.client.call([call], _is_final))[0].logs is not None:
                        self.has_block_receipts = True
                        break
            return self.has_block_receipts

    async def find_block_route(
        self, header: BlockHeader, expected: LogBatch, log_filter: LogFilter
    ) -> Workaround | None:
        """Return a workaround if the receipts or the hash of the block show the `expected` logs."""
        for _ in range(REPEAT_COUNT):
            [block] = await fetch_verified_blocks(self.client, [header])
            # Only the hash may show the system logs, and only the receipts some others.
            missing = find_missing_logs(expected, block.logs) if block.is_complete else expected
            if block.is_complete and not missing:
                return Workaround(reads_blocks=True)
            for route in log_filter, UNFILTERED:
                if not find_missing_logs(missing, await self.read_by_hash(header, route) or LogBatch.empty()):
                    if block.is_complete:
                        self.client.report(ObservedProfile(ChainProfile(has_logs_outside_root=True)))
                    is_faulty = route is not log_filter
                    return Workaround(reads_blocks=True, drops_addresses=is_faulty, drops_topics=is_faulty)
            if not isinstance(block.verdict, Mismatch) and not find_missing_logs(expected, block.logs):
                return Workaround(reads_blocks=True)
        return None

    async def refutes_logs(self, header: BlockHeader, logs: LogBatch) -> bool:
        """Tell whether the root shows that some of `logs` are false. It says nothing about system logs."""
        [block] = await fetch_verified_blocks(self.client, [header])
        missing = find_missing_logs(logs, block.logs)
        hashes = np.frombuffer(block.transaction_hashes, "V32")
        return (
            isinstance(block.verdict, Proven)
            and bool(missing)
            and bool(np.isin(missing.transaction_hash.view("V32").ravel(), hashes).all())
        )

    async def detect_outside_logs(self, header: BlockHeader, logs: LogBatch) -> None:
        """Tell the pool if the proven receipts of their block lack `logs`."""
        [block] = await fetch_verified_blocks(self.client, [header])
        if isinstance(block.verdict, Proven) and find_missing_logs(logs, block.logs):
            self.client.report(ObservedProfile(ChainProfile(has_logs_outside_root=True)))

    def may_match(self, reading: Reading) -> bool:
        return may_have_events(reading.block.header, self.source_filter)

    async def _complete_reading(
        self, block: VerifiedBlock, served: LogBatch | None, reads_by_hash: bool
    ) -> Reading:
        header = block.header
        defects = find_receipt_defects(block) if header.has_transactions else Defect(0)
        receipt_logs = LogBatch.empty() if isinstance(block.verdict, Mismatch) else block.logs
        numbers = range(header.number, header.number + 1)
        logs = None if served is None else select_block(served, header.number)
        if logs is None or not (block.is_complete or has_exact_bloom(header, logs)):
            logs = (await self.read_window(numbers)).logs
        log_filter = self.widest_filter
        if logs is None:  # The block may only be too large, or the endpoint may refuse only wide filters.
            narrow = build_reference_filter(build_reference_log(receipt_logs, 0)) if receipt_logs else None
            log_filter = narrow or self.log_filter.partition(self.client.limits)[0]
            logs = (await self.send_query(Query(log_filter, numbers))).logs
            defects |= Defect.NO_LOGS if logs is None else 0
        elif reads_by_hash or not (block.is_complete or has_exact_bloom(header, logs)):
            logs = unite_logs(logs, await self.read_by_hash(header, log_filter))
        # Receipts lack system logs. But a response that has no more logs than they do may have altered some.
        is_superseded = block.is_complete and len(logs or ()) <= log_filter.match(receipt_logs).sum()
        logs = receipt_logs if is_superseded else unite_logs(receipt_logs, logs)
        profile = self.client.limits.profile
        self.has_exact_blooms = self.has_exact_blooms or has_exact_bloom(header, logs)
        if block.is_complete or (log_filter is UNFILTERED and Defect.NO_LOGS not in defects):
            is_exact = self.has_exact_blooms or (profile is not None and profile.has_exact_blooms)
            lacks_logs = (is_exact or not logs) and may_lack_logs(block, logs)
        else:
            lacks_logs = log_filter.topics is None and shows_other_address(header, log_filter, logs)
        if (
            lacks_logs
            and header.number not in self.void_blocks
            and header.number not in self._unreadable_logs
            and not (profile and profile.has_deferred_blooms)
        ):
            defects |= Defect.BLOOM
        return Reading(block, logs, defects)


async def bisect_boundary(good: int, bad: int, is_good: Callable[[int], Awaitable[bool]]) -> int:
    """Return the good value that is nearest to `bad`."""
    known_bad = bad
    while abs(good - bad) > 1:
        middle = (good + bad) // 2
        good, bad = (middle, bad) if await is_good(middle) else (good, middle)
        # A trial may fail by chance, and a misplaced boundary would still lose logs.
        if abs(good - bad) == 1 and bad != known_bad and await is_good(bad):
            good, bad = bad, known_bad
    return good


def _is_final(result: CallResult) -> bool:
    is_unavailable = result.failure is not None and result.failure.outcome is Outcome.UNAVAILABLE
    return is_conclusive(result) and not is_unavailable
