"""The one reader of receipts. It tries each way to get them, and only `verify_block` judges the result."""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec import structs

from chainfill.ingest.blocks.transaction_receipts import (
    TRANSACTION_METHOD,
    TRANSACTIONS_PER_BATCH,
    ReceiptCollector,
    build_receipt_call,
    is_oversized,
)
from chainfill.model.chain_profile import ChainProfile, merge_profiles
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call, parse_header
from chainfill.rpc.invalid_logs import check_invalid_logs
from chainfill.rpc.parser.receipts import Receipts, convert_receipts
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.tasks import run_concurrently
from chainfill.verification.blocks import build_verified_block, is_empty_block, restore_transaction_hashes
from chainfill.verification.profiles import (
    extend_profile,
    get_known_profile,
    has_deferred_roots,
    has_other_log_hashes,
)
from chainfill.verification.structure import OTHER_BLOCK, find_defects
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable, Verdict, VerifiedBlock

__all__ = ["VerifiedBlock", "fetch_verified_blocks", "get_profile", "split_batches", "split_by_size"]

BLOCKS_PER_BATCH = 8
RECEIPTS_PER_BATCH = 1_000
"""About 2 MB, which is parsed and verified while it is in the CPU's cache."""
BLOCK_ATTEMPTS = 3
"""For a block without any receipts. A backend may lag, and the next method takes a call for each one."""
MAX_CONCURRENT_BATCHES = 16
TRANSACTION_ATTEMPTS = 3
FLAKY_TRANSACTION_ATTEMPTS = 12
"""Both count consecutive rounds that add no receipt. The second applies once a retry has added one."""
RETRY_SAMPLE_COUNT = 8
"""Of the missing receipts, about so many are requested again, and the others once one of those has come."""
SAMPLE_DISTANCES = ((2, 3, 5, 8), (13, 21, 34, 55, 89, 144))
"""Below the head. The second group is read only if the first has too few blocks with transactions."""
SAMPLE_SIZE = 2
MIN_SUSPENSION = 2.0
MAX_SUSPENSION = 120.0
PREFERENCE_TIMEOUT = 60.0
"""After this many seconds, a cheaper method that has never served receipts is tried again."""
DEFERRAL_BLOCK_COUNT = 16
MISMATCH_INTERVAL = 20.0
"""The costly reactions to defective receipts are repeated only after this many seconds."""
MAX_REMEMBERED_BLOCKS = 1_024

_BLOCK_METHOD = "eth_getBlockReceipts"
_OVERLOAD_OUTCOMES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED)
_NO_RECEIPTS = convert_receipts([])
_UNREAD = Unavailable("no receipts are served")


class _Method(Enum):
    BY_HASH = auto()
    BY_NUMBER = auto()
    BY_TRANSACTION = auto()


@dataclass
class _EndpointState:
    profile: ChainProfile | None = None
    served_methods: set[_Method] = field(default_factory=set)
    preference_end_time: float = -math.inf
    suspension_end_time: float = -math.inf
    """Until then the endpoint is not asked: it has never served receipts, not even of recent blocks."""
    suspension: float = MIN_SUSPENSION
    failure: Verdict = _UNREAD
    deferral_check_time: float = -math.inf
    transaction_read_times: dict[bytes, float] = field(default_factory=dict)
    """By block hash, where the receipts of the whole block were defective."""
    sample_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    slots: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_BATCHES))


@dataclass
class _BlockRead:
    """The best result so far."""

    block: VerifiedBlock
    receipts: Receipts = _NO_RECEIPTS
    is_overloaded: bool = False
    """Another method would only add calls."""
    accepts_mismatch: bool = False

    @property
    def is_proven(self) -> bool:
        return isinstance(self.block.verdict, Proven)

    @property
    def is_pending(self) -> bool:
        is_accepted = self.accepts_mismatch and isinstance(self.block.verdict, Mismatch)
        return not (self.block.is_complete or self.is_overloaded or is_accepted)


class _Judgement(NamedTuple):
    block: VerifiedBlock
    receipts: Receipts
    profile: ChainProfile
    """With what the block has shown."""


_states: WeakKeyDictionary[EndpointClient, _EndpointState] = WeakKeyDictionary()


async def get_profile(client: EndpointClient) -> ChainProfile:
    """Probe recent blocks if the chain has no profile yet. Later reads may add to the result."""
    reader = _Reader(client)
    if reader.lacks_profile:
        await reader.read_sample(is_for_profile=True)
    return reader.profile


async def fetch_verified_blocks(
    client: EndpointClient, headers: Sequence[BlockHeader]
) -> list[VerifiedBlock]:
    """Return a block for each header. A failure of any kind is an `Unavailable` verdict, not an exception."""
    if not headers:
        return []
    await get_profile(client)
    reader = _Reader(client)
    reads = await reader.read_blocks(headers)
    if reader.may_lack_methods and any(read.is_pending for read in reads):
        await reader.read_sample(is_for_profile=False)
    if any(isinstance(read.block.verdict, Mismatch) for read in reads):
        await reader.check_deferral(reads)
    return [read.block for read in reads]


def split_by_size(sizes: Sequence[int], max_total: int, max_count: float = math.inf) -> Iterator[slice]:
    """Yield consecutive parts of `sizes`. Only a single size may exceed `max_total`."""
    start = total = 0
    for index, size in enumerate(sizes):
        total += size
        if index - start >= max_count or (index > start and size and total > max_total):
            yield slice(start, index)
            start, total = index, size
    if sizes:
        yield slice(start, len(sizes))


def split_batches(headers: Sequence[BlockHeader], max_count: int = BLOCKS_PER_BATCH) -> Iterator[slice]:
    """Yield the parts of `headers` whose receipts share a request."""
    return split_by_size([item.transaction_count or 0 for item in headers], RECEIPTS_PER_BATCH, max_count)


class _Reader:
    def __init__(self, client: EndpointClient) -> None:
        if client not in _states:
            _states[client] = _EndpointState()
            client.unanswered_methods |= {_BLOCK_METHOD, TRANSACTION_METHOD}
        self._client = client
        self._state = _states[client]

    @property
    def lacks_profile(self) -> bool:
        return self._state.profile is None and self._client.limits.profile is None

    @property
    def may_lack_methods(self) -> bool:
        return not self._state.served_methods and time.monotonic() >= self._state.suspension_end_time

    @property
    def profile(self) -> ChainProfile:
        own_profile = self._state.profile or get_known_profile(self._client.definition.chain_id)
        return self._apply_config(merge_profiles(self._client.limits.profile, own_profile))

    def _apply_config(self, profile: ChainProfile) -> ChainProfile:
        is_root_ignored = self._client.definition.receipts_root is False
        return structs.replace(profile, receipt_encoding=None) if is_root_ignored else profile

    async def read_sample(self, is_for_profile: bool) -> None:
        """Read recent blocks, which neither pruning nor a lagging index affects."""
        state = self._state
        async with state.sample_lock:
            if not (self.lacks_profile if is_for_profile else self.may_lack_methods):
                return
            with contextlib.suppress(RpcError):
                head = await self._client.get_tagged_header("latest")
                if head is None or (is_for_profile and not self.lacks_profile):  # A permit has brought one.
                    return
                reads = await self.read_blocks(await self._choose_sample(head), accepts_mismatch=True)
                if is_for_profile and has_other_log_hashes(_list_contents(reads)):
                    self._record_profile(
                        merge_profiles(self.profile, ChainProfile(has_other_log_hashes=True))
                    )
                self._record_profile(self.profile)
                failed_reads = [read for read in reads if read.is_pending]
                if failed_reads and not state.served_methods:
                    state.failure = failed_reads[0].block.verdict
                    state.suspension_end_time = time.monotonic() + state.suspension
                    state.suspension = min(2 * state.suspension, MAX_SUSPENSION)

    async def check_deferral(self, failed_reads: Sequence[_BlockRead]) -> None:
        """If the newest roots are those of earlier blocks, as after a fork, judge `failed_reads` again."""
        state, profile = self._state, self.profile
        if (
            profile.receipt_encoding is None
            or time.monotonic() < state.deferral_check_time + MISMATCH_INTERVAL
        ):
            return
        state.deferral_check_time = time.monotonic()
        with contextlib.suppress(RpcError):
            if (head := await self._client.get_tagged_header("latest")) is None:
                return
            numbers = range(max(0, head.number - DEFERRAL_BLOCK_COUNT), head.number + 1)
            headers = list(filter(None, await self._client.get_headers(numbers, raises_if_pruned=False)))
            newest = [header for header in headers if header.logs_bloom is not None][-1:]
            if not newest or (await self.read_blocks(newest, accepts_mismatch=True))[0].is_proven:
                return
            reads = await self.read_blocks(headers, accepts_mismatch=True)
            if has_deferred_roots(_list_contents([read for read in reads if not read.is_proven])):
                self._record_profile(merge_profiles(self.profile, ChainProfile(has_deferred_blooms=True)))
                for read in failed_reads:
                    if isinstance(read.block.verdict, Mismatch):
                        read.block = build_verified_block(read.block.header, read.receipts, self.profile)

    async def _choose_sample(self, head: BlockHeader) -> list[BlockHeader]:
        headers: list[BlockHeader] = []
        for distances in SAMPLE_DISTANCES:
            numbers = [head.number - distance for distance in reversed(distances) if distance < head.number]
            if numbers and len(headers) < SAMPLE_SIZE:
                found = await self._client.get_headers(numbers, raises_if_pruned=False)
                headers += [header for header in found if header and header.has_transactions]
        return sorted(headers, key=lambda header: header.logs_bloom is None)[:SAMPLE_SIZE]

    async def read_blocks(
        self, headers: Sequence[BlockHeader], accepts_mismatch: bool = False
    ) -> list[_BlockRead]:
        state = self._state
        is_suspended = not state.served_methods and time.monotonic() < state.suspension_end_time
        verdict = state.failure if is_suspended else _UNREAD
        reads = [
            _BlockRead(VerifiedBlock(header, verdict, LogBatch.empty()), accepts_mismatch=accepts_mismatch)
            for header in headers
        ]
        profile = self.profile
        for read in reads:
            header = read.block.header
            is_rooted = profile.receipt_encoding is not None and not profile.has_logs_outside_root
            if header.is_skipped or (is_rooted and is_empty_block(header)):
                read.block = build_verified_block(header, _NO_RECEIPTS, profile)
        if not is_suspended:
            pending = [read for read in reads if read.is_pending]
            size = min(BLOCKS_PER_BATCH, self._client.limits.max_batch_size)
            batches = split_batches([read.block.header for read in pending], size)
            await run_concurrently([self._read_batch(pending[batch]) for batch in batches])
        if (new_profile := self.profile) != profile:  # Earlier blocks were judged more leniently.
            for read in reads:
                if isinstance(read.block.verdict, Consistent):
                    read.block = build_verified_block(read.block.header, read.receipts, new_profile)
        return reads

    async def _read_batch(self, reads: Sequence[_BlockRead]) -> None:
        state = self._state
        async with state.slots:
            methods = list(_Method)
            if time.monotonic() < state.preference_end_time:
                methods.sort(key=lambda method: method not in state.served_methods)
            elif state.served_methods:
                state.preference_end_time = time.monotonic() + PREFERENCE_TIMEOUT
            for method in methods:
                if not (reads := [read for read in reads if read.is_pending]):
                    return
                if method is _Method.BY_TRANSACTION:
                    await asyncio.gather(*map(self._read_transactions_with_retries, reads))
                elif method is _Method.BY_HASH or _Method.BY_HASH not in state.served_methods:
                    await self._read_block_receipts(reads, method)
                    # The batch may have been too large, or from a backend that lags.
                    for attempt in range(BLOCK_ATTEMPTS if method in state.served_methods else 0):
                        retried = [
                            self._read_block_receipts([read], method)
                            for read in reads
                            if read.is_pending and not (attempt and len(read.receipts.table))
                        ]
                        await run_concurrently(retried)

    async def _read_block_receipts(self, reads: Sequence[_BlockRead], method: _Method) -> None:
        headers = [read.block.header for read in reads]
        blocks = [
            f"0x{item.hash.hex()}" if method is _Method.BY_HASH else hex(item.number) for item in headers
        ]
        results = await self._call_method([Call(_BLOCK_METHOD, (block,)) for block in blocks])
        for read, result in zip(reads, results, strict=True):
            if (receipts := _NO_RECEIPTS if result.is_empty_array else result.receipts) is None:
                self._record_failure(read, _BLOCK_METHOD, result)
            else:
                await self._record_receipts(read, receipts, method, is_exact_answer=method is _Method.BY_HASH)

    async def _read_transactions_with_retries(self, read: _BlockRead) -> None:
        """A block without any receipts fails a whole step, whose other blocks are then read again."""
        for _ in range(BLOCK_ATTEMPTS):
            await self._read_transactions(read)
            may_lag = read.block.header.number > self._client.limits.lowest_head
            is_served = _Method.BY_TRANSACTION in self._state.served_methods
            if not (may_lag and is_served and read.is_pending) or len(read.receipts.table):
                return

    async def _read_transactions(self, read: _BlockRead) -> None:
        header = read.block.header
        # Each retry of a defective block would take a call for each transaction.
        if len(read.receipts.table):
            read_times = self._state.transaction_read_times
            if time.monotonic() < read_times.get(header.hash, -math.inf) + MISMATCH_INTERVAL:
                return
            if len(read_times) >= MAX_REMEMBERED_BLOCKS:
                read_times.clear()
            read_times[header.hash] = time.monotonic()
        if not header.has_transactions or not (hashes := await self._fetch_transaction_hashes(header)):
            return
        collector = await self._fetch_transaction_receipts(hashes)
        failures = list(collector.failures.values())
        if not (collector.served_indexes or any(map(is_oversized, failures))):
            self._record_failure(read, TRANSACTION_METHOD, failures[0])
            return
        receipts = await collector.take_receipts()
        call = build_receipt_call(hashes[0])
        if failure := check_invalid_logs(receipts.invalid_logs, self._client.sources, call):
            self._record_failure(read, TRANSACTION_METHOD, CallResult(failure=failure))
        else:
            await self._record_receipts(read, receipts, _Method.BY_TRANSACTION, False, failures)

    async def _fetch_transaction_receipts(self, hashes: Sequence[str]) -> ReceiptCollector:
        collector = ReceiptCollector()
        failures, served = collector.failures, collector.served_indexes
        # If neither the first nor the last transaction has a receipt, the others are not worth their calls.
        indexes, unrequested = sorted({0, len(hashes) - 1}), range(1, len(hashes) - 1)
        idle_count, max_idle_count = 0, TRANSACTION_ATTEMPTS
        while indexes and idle_count < max_idle_count:
            served_count, failed = len(served), set(failures)
            for start in range(0, len(indexes), TRANSACTIONS_PER_BATCH):
                batch = indexes[start : start + TRANSACTIONS_PER_BATCH]
                calls = [build_receipt_call(hashes[index]) for index in batch]
                await collector.add_results(batch, await self._call_method(calls))
            retried = [index for index, result in failures.items() if not is_oversized(result)]
            if not served and len(retried) == len(failures):
                break
            if failed - failures.keys():
                max_idle_count = FLAKY_TRANSACTION_ATTEMPTS
            idle_count = 0 if len(served) > served_count else idle_count + 1
            if not (failed - failures.keys()):  # A node that is still indexing would lack all of them again.
                retried = retried[:: max(1, len(retried) // RETRY_SAMPLE_COUNT)]
            indexes, unrequested = sorted([*retried, *unrequested]), range(0)
        return collector

    async def _fetch_transaction_hashes(self, header: BlockHeader) -> list[str]:
        for block in header.number, header.hash:
            [result] = await self._client.call([build_header_call(block)], is_conclusive)
            with contextlib.suppress(RpcError):
                served = parse_header(result.value, block)
                if served.hash == header.hash and served.transaction_checksums is not None:
                    return list(result.value["transactions"])
        return []

    async def _call_method(self, calls: Sequence[Call]) -> list[CallResult]:
        """Until a method has answered, the client gives the failure of the first call to all of them."""
        results: list[CallResult] = []
        while len(results) < len(calls) and calls[0].method in self._client.unanswered_methods:
            results += await self._client.call([calls[len(results)]], _is_final)
        return results + await self._client.call(calls[len(results) :], _is_final)

    def _record_failure(self, read: _BlockRead, method_name: str, result: CallResult) -> None:
        read.is_overloaded = result.failure is not None and result.failure.outcome in _OVERLOAD_OUTCOMES
        if read.block.verdict is _UNREAD:
            cause = result.failure.message if result.failure else "the result has no receipts"
            read.block = VerifiedBlock(
                read.block.header, Unavailable(f"{method_name}: {cause}"), LogBatch.empty()
            )

    async def _record_receipts(
        self,
        read: _BlockRead,
        receipts: Receipts,
        method: _Method,
        is_exact_answer: bool,
        failures: Sequence[CallResult] = (),
    ) -> None:
        """Without `is_exact_answer`, the request did not name the block's hash.

        `failures` are the results of the transactions without a receipt.
        """
        header, profile = read.block.header, self.profile
        byte_count = 2 * (receipts.table.nbytes + receipts.logs.nbytes)
        block, receipts, extended = await run_kernels(
            byte_count, self._judge_receipts, header, receipts, profile
        )
        if extended != profile:
            self._record_profile(merge_profiles(self.profile, extended))
        if len(receipts.table):
            self._state.served_methods.add(method)
        if isinstance(verdict := block.verdict, Mismatch):
            if not is_exact_answer and find_defects(header, receipts) & OTHER_BLOCK:
                block = VerifiedBlock(header, Unavailable(verdict.reason), LogBatch.empty())
            elif failures:
                block = VerifiedBlock(header, Unavailable("a transaction has no receipt", True), block.logs)
        # Null may mean that the node is still indexing. A refusal says nothing about the block.
        if failures and not block.is_complete and all(result.failure for result in failures):
            reason = f"{TRANSACTION_METHOD}: {failures[0].failure and failures[0].failure.message}"
            verdict = Unavailable(reason, has_receipts=all(map(is_oversized, failures)))
            block = VerifiedBlock(header, verdict, block.logs)
        if _rank_evidence(block) > _rank_evidence(read.block) or read.block.verdict is _UNREAD:
            read.block, read.receipts = block, receipts

    def _judge_receipts(self, header: BlockHeader, receipts: Receipts, profile: ChainProfile) -> _Judgement:
        """It changes no state, so it may run in another thread."""
        receipts = restore_transaction_hashes(header, receipts)
        block = build_verified_block(header, receipts, profile)
        extended = extend_profile(profile, self._client.definition.chain_id, header, receipts, block.verdict)
        if (extended := self._apply_config(extended)) != profile and not isinstance(block.verdict, Proven):
            block = build_verified_block(header, receipts, extended)
        return _Judgement(block, receipts, extended)

    def _record_profile(self, profile: ChainProfile) -> None:
        if profile != self._state.profile:
            self._state.profile = profile
            self._client.report(ObservedProfile(profile))


def _list_contents(reads: Sequence[_BlockRead]) -> list[tuple[BlockHeader, Receipts]]:
    return [(read.block.header, read.receipts) for read in reads]


def _rank_evidence(block: VerifiedBlock) -> tuple[bool, bool, bool, int, bool]:
    verdict = block.verdict
    is_partial = isinstance(verdict, Unavailable) and verdict.is_partial
    has_receipts = isinstance(verdict, Unavailable) and verdict.has_receipts
    return block.is_complete, isinstance(verdict, Mismatch), is_partial, len(block.logs), has_receipts


def _is_final(result: CallResult) -> bool:
    """Only a retry of the client raises the timeout."""
    return is_conclusive(result) and not (result.failure and result.failure.outcome is Outcome.TIMEOUT)
