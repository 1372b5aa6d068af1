"""Reads and verifies one window of consecutive finalized blocks, from whichever endpoints serve them."""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile
from chainfill.ingest.sources.receipts.outside_logs import OutsideLogReader, QueriedLogs
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter, unite_filters
from chainfill.verification.blocks import can_exclude, is_empty_block
from chainfill.verification.verdicts import Consistent, Proven, Unavailable, VerifiedBlock

AVOIDANCE_SECONDS = 30.0
"""After it has failed a block, an endpoint is the first choice again this much later."""
BYTES_PER_TRANSACTION = 1_500
BYTES_PER_LOG_BYTE = 4
"""Both estimate a response and its parsed form together."""
_EXCLUDED = Proven()
"""Told by its identity from the verdict of a block whose receipts were read."""


@dataclass(frozen=True, slots=True)
class FinishedBlock:
    header: BlockHeader
    logs: LogBatch
    level: AssuranceLevel


@dataclass
class Window:
    numbers: range
    """Those that have not been taken yet."""
    headers: dict[int, BlockHeader] = field(default_factory=dict)
    finished: dict[int, FinishedBlock] = field(default_factory=dict)
    peak_bytes: int = 0
    """Of its largest read, by block."""
    failure: tuple[int, str] | None = None
    """The endpoint and the cause of the last failure at its lowest unfinished block."""

    def list_pending_headers(self) -> list[BlockHeader]:
        return [self.headers[number] for number in self.numbers if number not in self.finished]

    def take_finished_prefix(self, last_block: int) -> list[FinishedBlock]:
        """Its blocks have one level."""
        blocks: list[FinishedBlock] = []
        while self.numbers and self.numbers[0] in self.finished and self.numbers[0] <= last_block:
            if blocks and self.finished[self.numbers[0]].level is not blocks[0].level:
                break
            blocks.append(self.finished.pop(self.numbers[0]))
            self.numbers = self.numbers[1:]
        return blocks


class WindowReader:
    def __init__(
        self,
        client: ChainClient,
        filters: Sequence[LogFilter],
        select_rows: Callable[[LogBatch], LogBatch],
        required_level: AssuranceLevel | None,
        priority: int,
        build_listed_filter: Callable[[], LogFilter] | None = None,
    ) -> None:
        """`build_listed_filter` returns the union of `filters` with the long address lists that they omit."""
        self._client = client
        self._filters = filters
        self._select_rows = select_rows
        self._required_level = required_level
        indexes = range(len(client.chain.endpoints))
        self._clients = [client.select_endpoint(index, priority) for index in indexes]
        self._outside_readers = [
            OutsideLogReader(item, unite_filters(filters), build_listed_filter) for item in self._clients
        ]
        self._failure_times = [-math.inf for _ in indexes]

    @property
    def call_count(self) -> int:
        """Without the calls for the windows' headers."""
        return sum(client.call_count for client in self._clients)

    async def read_window(self, window: Window) -> None:
        """Try each endpoint once. Only the headers are retried until they arrive."""
        await self._client.get_finalized_headers(window.numbers, headers=window.headers)
        await self._read_pending(window, await self._choose_endpoint(window.numbers), math.inf)

    async def retry_window(self, window: Window) -> None:
        """An endpoint gets the other blocks only once it has served the lowest one."""
        await self._read_pending(window, window.failure[0] + 1 if window.failure else 0, 1)

    async def _choose_endpoint(self, numbers: range) -> int:
        """The pool knows which endpoint is healthy and has spare rate. Its permit is returned unused."""
        if len(self._clients) == 1:
            return 0
        earliest_time = time.monotonic() - AVOIDANCE_SECONDS
        avoided = sum(1 << index for index, value in enumerate(self._failure_times) if value > earliest_time)
        request = self._client.build_request(numbers[0], numbers[-1], avoided_endpoints=avoided)
        with await self._client.open_exchange(request) as exchange:
            return exchange.permit.endpoint_index

    async def _read_pending(self, window: Window, first_endpoint: int, trial_count: float) -> None:
        for offset in range(len(self._clients)):
            index = (first_endpoint + offset) % len(self._clients)
            if len(pending := window.list_pending_headers()) > trial_count:
                if not await self._read_blocks(window, pending[:1], index):
                    continue
                pending = pending[1:]
            if not pending or await self._read_blocks(window, pending, index):
                return

    async def _read_blocks(
        self, window: Window, headers: Sequence[BlockHeader], index: int, trusts_blooms: bool = True
    ) -> bool:
        """Return whether the endpoint has served all of them."""
        client = self._clients[index]
        blocks = await (self._verify_blocks if trusts_blooms else fetch_verified_blocks)(client, headers)
        window.peak_bytes = max(window.peak_bytes, sum(map(_estimate_bytes, blocks)) // len(blocks))
        profile = await get_profile(client)
        causes = {
            block.header.number: cause for block in blocks if (cause := self._find_defect(block, profile))
        }
        doubted = []
        for run in _split_runs([block for block in blocks if block.header.number not in causes]):
            try:
                queried = await self._read_outside_logs(index, run, profile)
            except RpcError as error:
                causes[min(run)] = str(error).removeprefix(f"{client.endpoint.label}: ")
                continue
            matched_blocks = {
                number
                for logs in queried.responses
                if logs
                for number in self._select_rows(logs).block_number.tolist()
            }
            for number, block in run.items():
                if (
                    block.verdict is _EXCLUDED
                    and number in matched_blocks
                    and number not in queried.extended_blocks
                ):
                    doubted.append(block.header)
                    continue
                logs = queried.extended_blocks.get(number, block.logs)
                window.finished[number] = FinishedBlock(
                    block.header, logs and self._select_rows(logs), _get_level(block)
                )
        # Their blooms may be stale or deferred, which only their receipts can show.
        is_doubt_resolved = not doubted or await self._read_blocks(
            window, doubted, index, trusts_blooms=False
        )
        if causes:
            window.failure, self._failure_times[index] = (index, causes[min(causes)]), time.monotonic()
        return is_doubt_resolved and not causes

    async def _verify_blocks(
        self, client: EndpointClient, headers: Sequence[BlockHeader]
    ) -> list[VerifiedBlock]:
        # The logs outside the root are read in any case, so the bloom only has to exclude the others.
        profile = replace(await get_profile(client), has_logs_outside_root=False)
        candidates = [
            header
            for header in headers
            if not all(can_exclude(header, log_filter, profile) for log_filter in self._filters)
        ]
        blocks = {block.header.number: block for block in await fetch_verified_blocks(client, candidates)}
        return [
            blocks.get(item.number) or VerifiedBlock(item, _EXCLUDED, LogBatch.empty()) for item in headers
        ]

    async def _read_outside_logs(
        self, index: int, blocks: dict[int, VerifiedBlock], profile: ChainProfile
    ) -> QueriedLogs:
        """Any chain may have such logs, and only `eth_getLogs` would show it."""
        if not self._filters:
            return QueriedLogs({}, [])
        return await self._outside_readers[index].query_blocks(blocks, profile)

    def _find_defect(self, block: VerifiedBlock, profile: ChainProfile) -> str | None:
        if isinstance(verdict := block.verdict, Proven):
            return None
        if isinstance(verdict, Unavailable) and self._required_level is None:
            is_undecidable = verdict.is_partial and profile.receipt_encoding is None
            if is_undecidable or (verdict.has_receipts and block.logs):
                return None
        if not isinstance(verdict, Consistent):
            return f"{verdict.reason}. Add an endpoint that has these receipts to rpc_urls"
        if self._required_level is None or _get_level(block) >= self._required_level:
            return None
        return f"they cannot be proven, since {verdict.reason}. Lower required_assurance, or add an endpoint"


def _get_level(block: VerifiedBlock) -> AssuranceLevel:
    """A chain may start with more empty blocks than any probe could pass."""
    is_empty = is_empty_block(block.header) and block.is_complete and not block.logs
    return AssuranceLevel.PROVEN if is_empty or isinstance(block.verdict, Proven) else AssuranceLevel.FETCHED


def _estimate_bytes(block: VerifiedBlock) -> int:
    transaction_count = (block.header.transaction_count or 0) if block.logs else 0
    return BYTES_PER_LOG_BYTE * block.logs.nbytes + BYTES_PER_TRANSACTION * transaction_count


def _split_runs(blocks: Sequence[VerifiedBlock]) -> list[dict[int, VerifiedBlock]]:
    """Group consecutive blocks, by number."""
    runs: list[dict[int, VerifiedBlock]] = []
    for block in blocks:
        if not runs or block.header.number - 1 not in runs[-1]:
            runs.append({})
        runs[-1][block.header.number] = block
    return runs
