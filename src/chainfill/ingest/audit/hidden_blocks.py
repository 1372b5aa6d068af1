"""Searches the blocks in which an endpoint shows no logs for one whose header has some.

Headers alone tell an idle run of blocks from a pruned one only after several times the spacing of the logs.
So the search has a fixed budget. It exceeds that only below an abrupt onset of logs, and only if neither the
state roots, nor the sender's nonce, nor the contract's code or creation explain that onset. A sample of
blooms, which needs no onset, follows.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, Collection, Iterator, Sequence
from itertools import islice

import numpy as np

from chainfill.ingest.audit.bloom_sample import sample_blooms
from chainfill.ingest.audit.comparison import Sample
from chainfill.ingest.audit.onsets import Onset, list_late_contracts, merge_ranges
from chainfill.ingest.audit.reader import REGION_BLOCK_COUNT, AuditReader, SampledHeader, unite_logs
from chainfill.ingest.audit.sampling import (
    EDGE_SPACINGS,
    SURPRISING_GAP_SPACINGS,
    divide_blocks,
    draw_window,
    list_gaps,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import is_conclusive
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.parser.values import parse_quantity

MIN_LOG_BLOCK_COUNT = 600
LATE_CONTRACT_COUNT = 2
MAX_LATE_CONTRACT_SPACING = 256
MAX_WINDOW_COUNT = 256
MAX_HEADER_COUNT = 65_536
MAX_SUSPECT_COUNT = 4
MAX_CODE_CALL_COUNT = 8


class HiddenBlockSearch:
    def __init__(
        self,
        reader: AuditReader,
        log_filter: LogFilter,
        blocks: range,
        samples: Sequence[Sample],
        budget: int,
        addresses: Collection[bytes] = (),
    ) -> None:
        """`samples` were read with `log_filter`. `budget` includes the calls that `reader` has made.

        `addresses` are declared contracts of any definition.
        """
        self._reader = reader
        self._log_filter = log_filter
        self._blocks = range(max(1, blocks.start), blocks.stop)
        self._budget = budget
        self._addresses = set(addresses).union(*(source.addresses for source in reader.client.sources))
        self._samples = samples
        self._windows = [sample.blocks for sample in samples]
        self._window_width = max(map(len, self._windows))
        self.logs = LogBatch.concatenate([sample.logs for sample in samples])
        self._headers: dict[int, SampledHeader] = {}
        self._has_idle_roots = reader.has_state_roots
        """As far as is known, the state root changes with each transaction, and only then."""

    async def find_suspects(self, lost_blocks: Sequence[int]) -> AsyncGenerator[list[SampledHeader], None]:
        """Yield blocks whose headers have logs or transactions that the endpoint has not shown.

        It has served logs of `lost_blocks` in an earlier audit, and no longer does.
        """
        if suspects := await self._reader.read_headers(
            [number for number in lost_blocks if number in self._blocks]
        ):
            yield suspects
        for search in (self._search_prefix, self._search_late_contracts, self._search_hole):
            if suspects := await search():
                yield suspects
        if self._log_filter is UNFILTERED and (
            suspects := await sample_blooms(self._reader, self._samples, self._blocks)
        ):
            yield suspects[:MAX_SUSPECT_COUNT]

    @property
    def _credit(self) -> int:
        return max(0, self._budget - self._reader.client.call_count)

    @property
    def _is_range_capped(self) -> bool:
        return self._reader.get_window_width(0) <= self._window_width

    async def _search_prefix(self) -> list[SampledHeader]:
        """Search below the lowest log of any contract."""
        if not (
            prefix := range(self._blocks.start, int(self.logs.block_number.min(initial=self._blocks.stop)))
        ):
            return []
        if (suspects := await self._search_state([prefix])) is not None:
            return suspects
        if not self.logs:
            await self._add_windows(self._credit // 2)
        if not self.logs:
            return await self._search_headers(prefix[:: 1 + len(prefix) // max(1, self._credit)])
        onset = self._get_onset(None)
        if len(onset.prefix) <= self._credit:
            return await self._search_within_budget(onset)
        if not await self._count_earlier_transactions(onset):
            if onset.spacing > MAX_LATE_CONTRACT_SPACING or await self._is_explained(onset, self._addresses):
                return await self._search_within_budget(onset)
            # The nonce says nothing about other senders, and this search is cheap.
            return await self._search_within_budget(onset, math.ceil(SURPRISING_GAP_SPACINGS * onset.spacing))
        onset = await self._locate_onset(None)
        return await self._search_below(onset, 2 * SURPRISING_GAP_SPACINGS, self._addresses)

    async def _search_late_contracts(self) -> list[SampledHeader]:
        """Search below the first log of a contract that the oldest windows lack."""
        if not self._reader.has_blooms:
            return []
        read_count, log_block_count = sum(map(len, self._windows)), len(np.unique(self.logs.block_number))
        if log_block_count < min(MIN_LOG_BLOCK_COUNT, read_count / 2) and not next(
            self._find_late_onsets(), None
        ):
            await self._add_windows(self._credit - 1 if self._is_range_capped else 0)
        sources = self._reader.client.sources
        for onset in islice(self._find_late_onsets(), LATE_CONTRACT_COUNT):
            gaps = list_gaps(self.logs.block_number, onset.empty_runs[-1])
            if 2 * sum(map(len, gaps)) < len(onset.empty_runs[-1]):
                continue  # Omitted logs would share blocks with served ones, which the samples check.
            if self._has_idle_roots and len(gaps[0]) > 2:
                count = int(np.searchsorted(np.cumsum([*map(len, gaps)]), EDGE_SPACINGS * onset.spacing)) + 1
                is_covered = count <= min(len(gaps), self._credit // 2 - 1)
                suspects = await self._search_state(gaps[: min(count, max(0, self._credit // 2 - 1))])
                if suspects or (suspects is not None and is_covered):
                    return suspects
            if not await self._count_earlier_transactions(onset):
                return await self._search_within_budget(onset)
            onset = await self._locate_onset(bytes(onset.log.address[0]))
            is_abrupt = len(onset.gap) >= SURPRISING_GAP_SPACINGS * onset.spacing
            if is_abrupt and not onset.may_be_creation(self.logs, sources):
                return await self._search_below(onset, SURPRISING_GAP_SPACINGS)
        return []

    def _find_late_onsets(self) -> Iterator[Onset]:
        for address in list_late_contracts(self.logs, sorted(self._windows, key=lambda window: window.start)):
            onset = self._get_onset(address)
            if (
                onset.empty_runs
                and onset.spacing <= MAX_LATE_CONTRACT_SPACING
                and not onset.may_be_creation(self.logs, self._reader.client.sources)
            ):
                yield onset

    async def _search_hole(self) -> list[SampledHeader]:
        """Search the widest gap above the lowest log, as a damaged or stopped log index leaves one."""
        log_blocks, windows = np.unique(self.logs.block_number), merge_ranges(self._windows)
        gaps = [gap for window in windows for gap in list_gaps(log_blocks, window)[:2]]
        lowest_block = log_blocks.min(initial=self._blocks.stop)
        gap = max((gap for gap in gaps if gap.start > lowest_block), key=len, default=range(0))
        spacing = (sum(map(len, windows)) - len(gap)) / max(1, len(log_blocks))
        is_surprising = len(gap) > (SURPRISING_GAP_SPACINGS + math.log1p(len(log_blocks))) * spacing
        return await self.search_gap(gap, spacing if is_surprising else math.inf)

    async def search_gap(self, gap: range, spacing: float) -> list[SampledHeader]:
        """Search blocks without any served log, in which one was expected every `spacing` blocks."""
        if gap and (suspects := await self._search_state([gap])) is not None:
            return suspects
        return await self._search_headers(gap[: self._count_affordable_headers(spacing)])

    def _get_onset(self, address: bytes | None) -> Onset:
        return Onset(address, self.logs, self._windows, self._blocks.start)

    def _is_affordable(self, onset: Onset) -> bool:
        return min(len(onset.prefix), SURPRISING_GAP_SPACINGS * onset.spacing) <= self._credit

    def _count_affordable_headers(self, spacing: float) -> int:
        count = math.ceil(min(SURPRISING_GAP_SPACINGS * spacing, self._credit))
        return count if EDGE_SPACINGS * count >= spacing else 0

    async def _search_within_budget(self, onset: Onset, min_count: int = 0) -> list[SampledHeader]:
        blocks = (onset.empty_runs or [onset.prefix])[-1]
        count = self._count_affordable_headers(min(onset.spacing, len(blocks)))
        return await self._search_headers(blocks[::-1][: max(count, min_count)])

    async def _locate_onset(self, address: bytes | None) -> Onset:
        for remaining_count in range(MAX_WINDOW_COUNT, 0, -1):
            onset = self._get_onset(address)
            blocks = onset.choose_window(self._window_width)
            if not blocks or onset.unread_count > remaining_count * self._window_width:
                break
            if onset.is_likely and not await self._count_earlier_transactions(onset):
                break
            if not await self._read_window(blocks):
                break
        return self._get_onset(address)

    async def _add_windows(self, count: int) -> None:
        """Read evenly spread windows, since under a range cap the first ones may show too few logs."""
        if count > 0 and 2 * sum(map(len, self._windows)) < len(self._blocks):
            strata = divide_blocks(self._blocks, count)
            await asyncio.gather(
                *(self._read_window(draw_window(stratum, self._window_width)) for stratum in strata)
            )

    async def _read_window(self, blocks: range) -> bool:
        blocks, logs = await self._reader.read_window(self._log_filter, blocks)
        if logs is not None:
            self._windows.append(blocks)
            self.logs = unite_logs(self.logs, logs)
        return logs is not None

    async def _search_below(
        self, onset: Onset, spacing_count: int, other_addresses: Collection[bytes] = ()
    ) -> list[SampledHeader]:
        """Read as many headers as the spacing requires, unless something explains the onset."""
        if onset.unread_count or self._is_affordable(onset):
            return await self._search_within_budget(onset)
        if not (transaction_count := await self._count_earlier_transactions(onset)):
            return await self._search_within_budget(onset)
        if await self._is_explained(onset, other_addresses):
            return []
        spacing_count = EDGE_SPACINGS if transaction_count == math.inf else spacing_count
        count = min(math.ceil(spacing_count * onset.spacing), MAX_HEADER_COUNT)
        return await self._search_headers(
            onset.gap[::-1][:count],
            transaction_count,
            MAX_SUSPECT_COUNT if onset.spacing <= MAX_LATE_CONTRACT_SPACING else 1,
        )

    async def _search_headers(
        self, blocks: range, transaction_count: float = math.inf, suspect_count: int = 1
    ) -> list[SampledHeader]:
        """Read `blocks` in order, until they have shown that many transactions or unexplained blooms."""
        fallback: list[SampledHeader] = []
        suspects: list[SampledHeader] = []
        while blocks and transaction_count > 0 and len(suspects) < suspect_count:
            headers = await self._reader.read_headers(blocks[:REGION_BLOCK_COUNT])
            blocks = blocks[REGION_BLOCK_COUNT:] if headers else range(0)
            suspects += self._reader.select_unexplained(headers, self.logs)
            headers = [sampled for sampled in headers if sampled.header.number not in self.logs.block_number]
            fallback = fallback or [sampled for sampled in headers if sampled.transaction_hashes][:1]
            if fallback and not self._reader.has_blooms:
                break
            # A rollup has a system transaction in every block.
            counts = [len(sampled.transaction_hashes) for sampled in headers]
            transaction_count -= sum(counts) - len(counts) * min(counts, default=0)
        return suspects[:MAX_SUSPECT_COUNT] or fallback  # Without blooms, only receipts tell.

    async def _search_state(self, gaps: Sequence[range]) -> list[SampledHeader] | None:
        """Return the first block with a transaction in one of `gaps`, or None if the roots can't tell."""
        if not (self._has_idle_roots and gaps):
            return None
        for batch in (gaps[:1], gaps[1:]):
            await self._read_headers([number for gap in batch for number in (gap.start - 1, gap[-1])])
            for gap in batch:
                if not (gap.start - 1 in self._headers and gap[-1] in self._headers):
                    return None
                if self._get_root(gap.start - 1) == (last_root := self._get_root(gap[-1])):
                    continue
                if (sampled := await self._find_first_change(gap)) is None:
                    return None
                if sampled.header.number in self.logs.block_number:
                    continue
                self._has_idle_roots = sampled.header.has_transactions
                is_only_change = sampled.header.state_root == last_root
                return [sampled] if sampled.header.logs_bloom or is_only_change else None
        return []

    async def _find_first_change(self, gap: range) -> SampledHeader | None:
        lower, upper = gap.start - 1, gap[-1]
        middle = gap.start  # On most chains every block changes the root, which this shows at once.
        while lower < middle < upper:
            await self._read_headers([middle])
            if middle not in self._headers:
                return None
            is_idle = self._get_root(middle) == self._get_root(lower)
            lower, upper = (middle, upper) if is_idle else (lower, middle)
            blocks = range(lower + 1, upper + 1)
            is_read = any(
                blocks.start in window and upper in window for window in merge_ranges(self._windows)
            )
            if len(blocks) <= self._window_width and not is_read:
                await self._read_window(blocks)
            # A served log explains the change, if the block before it still has the first root.
            served = [number for number in self.logs.block_number.tolist() if number in blocks]
            middle = max(min(served) - 1, blocks.start) if served else (lower + upper) // 2
        return self._headers[upper]

    def _get_root(self, number: int) -> str:
        return self._headers[number].header.state_root

    async def _read_headers(self, numbers: Sequence[int]) -> None:
        for sampled in await self._reader.read_headers(sorted(set(numbers) - self._headers.keys())):
            self._headers[sampled.header.number] = sampled

    async def _count_earlier_transactions(self, onset: Onset) -> float:
        """Return the nonce of the transaction that emitted the onset's log.

        If the endpoint does not tell it, return infinity where a search is cheap, and 0 elsewhere.
        """
        with contextlib.suppress(KeyError, TypeError, ValueError):
            return parse_quantity((await self._reader.read_transaction(onset.log))["nonce"])
        return math.inf if onset.spacing <= MAX_LATE_CONTRACT_SPACING else 0

    async def _is_explained(self, onset: Onset, other_addresses: Collection[bytes]) -> bool:
        return await self._has_log_below_start(onset) or await self._are_newly_deployed(
            onset, {bytes(onset.log.address[0]), *other_addresses}
        )

    async def _has_log_below_start(self, onset: Onset) -> bool:
        """Pruning removes the oldest logs first."""
        if not (blocks := range(1, self._blocks.start)[-self._window_width :]):
            return False
        window = await self._reader.read_window(LogFilter(None, onset.log.address), blocks, keeps_end=True)
        return bool(window.logs)

    async def _are_newly_deployed(self, onset: Onset, addresses: set[bytes]) -> bool:
        """Whether none of `addresses` had code shortly before `onset`."""
        if len(addresses) > MAX_CODE_CALL_COUNT:
            return False
        block = hex(onset.block - math.ceil(min(onset.spacing, len(onset.gap) / 2)))
        sender = (await self._reader.read_transaction(onset.log)).get("from")
        # Some nodes serve pruned state as zeros.
        calls = [Call("eth_getBalance", (sender, block))]
        calls += [Call("eth_getCode", (f"0x{address.hex()}", block)) for address in addresses]
        balance, *codes = await self._reader.client.call(calls, is_conclusive)
        with contextlib.suppress(TypeError, ValueError):
            return all(code.value == "0x" for code in codes) and parse_quantity(balance.value) > 0
        return False
