"""Gets the missing fields of transactions from a chain's endpoints.

Rules:

- Each endpoint takes groups of blocks from one queue, so a faster one takes more.
- What an endpoint cannot serve by any method goes to the others. If none can, the fetch fails.
- A log is a system log, with null fields, only if an endpoint has served its block without its transaction,
  and no endpoint that answers has that transaction. One that has not served the block may have it, unless
  it has pruned the block, or the listed transactions have used all of the block's gas.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import groupby, islice
from operator import attrgetter

from chainfill.ingest.transactions.responses import (
    BLOCK,
    BLOCK_RECEIPTS,
    RECEIPT,
    TRANSACTION,
    Transaction,
    get_last_transaction_hash,
    has_complete_list,
    read_block,
    read_block_receipts,
    read_receipt,
    read_transaction,
)
from chainfill.ingest.transactions.routes import BLOCK_METHODS, Route, choose_route, list_methods
from chainfill.model.config.derived import TransactionField
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import CallPurpose, Outcome
from chainfill.rpc.errors import RpcError
from chainfill.storage.blob_store import gather_or_cancel

Blocks = list[list[Transaction]]
Downloader = Callable[[Sequence[Transaction], Sequence[TransactionField], int], Awaitable[None]]
"""See `TransactionDownloader.complete_transactions`."""

CONCURRENT_GROUPS = 16
"""For each endpoint."""
MAX_GROUP_BLOCK_COUNT = 32
MAX_BLOCK_CALL_COUNT = 8
"""In one batch. A block's receipts can have megabytes."""
BLOCK_ATTEMPT_COUNT, OTHER_ATTEMPT_COUNT = 4, 2
"""A backend behind the URL may lag, and the next method can cost a call for each transaction."""
AVOIDANCE_SECONDS = 600.0
FIRST_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 5.0, 300.0
"""For so long, an endpoint that does not answer gets only what the others cannot serve."""
_NO_RESULT = "it has no result with the hash of the stored block"
_TRANSIENT_OUTCOMES = (
    Outcome.RATE_LIMITED,
    Outcome.QUOTA_EXCEEDED,
    Outcome.BATCH_TOO_LARGE,
    Outcome.TIMEOUT,
    Outcome.UNAVAILABLE,
)
_PERMANENT_OUTCOMES = Outcome.PRUNED, Outcome.UNSUPPORTED_METHOD


@dataclass
class _EndpointState:
    pause_end_time: float = -math.inf
    pause_seconds: float = 0.0
    """Of the last pause. 0 once it has answered."""
    failures: dict[str, tuple[float, float]] = field(default_factory=dict)
    """By method: the highest block for which it has failed while another worked, and when that expires."""
    pause_reason: str = ""

    def start_pause(self) -> None:
        if (now := time.monotonic()) > self.pause_end_time:
            self.pause_seconds = min(max(2 * self.pause_seconds, FIRST_PAUSE_SECONDS), MAX_PAUSE_SECONDS)
            self.pause_end_time = now + self.pause_seconds

    def list_avoided_methods(self, block_number: int) -> list[str]:
        now = time.monotonic()
        return [name for name, (last, end) in self.failures.items() if block_number <= last and now < end]

    def avoid_method(self, method: str, last_block: float) -> None:
        if method not in self.list_avoided_methods(0) or last_block > self.failures[method][0]:
            self.failures[method] = last_block, time.monotonic() + AVOIDANCE_SECONDS


class TransactionDownloader:
    """Keeps what it has learned about the endpoints from one fetch to the next."""

    def __init__(self, client: ChainClient) -> None:
        self._client = client
        self._endpoints = [_EndpointState() for _ in client.chain.endpoints]

    async def complete_transactions(
        self, transactions: Sequence[Transaction], fields: Collection[TransactionField], priority: int
    ) -> None:
        """Fill the `values` of `transactions`, which are in block order. Raises `RpcError`."""
        indexes, now = range(len(self._endpoints)), time.monotonic()
        ready = [index for index in indexes if self._endpoints[index].pause_end_time <= now] or [*indexes]
        ready.sort(key=lambda index: self._endpoints[index].pause_seconds)  # The first takes a new block.
        queue = deque(_group_blocks(transactions, fields, CONCURRENT_GROUPS * len(ready)))
        served_by: dict[Transaction, int] = {}
        for transaction in transactions:
            transaction.lacking_endpoints = {}

        async def take_groups(index: int) -> None:
            while queue and (self._endpoints[index].pause_end_time <= now or len(ready) == 1):
                blocks = queue.popleft()
                served_by.update((transaction, index) for block in blocks for transaction in block)
                if not await self._fetch_blocks(index, blocks, fields, priority):
                    return

        await gather_or_cancel(take_groups(index) for _ in range(CONCURRENT_GROUPS) for index in ready)
        for index in sorted(indexes, key=lambda index: self._endpoints[index].pause_end_time):
            if self._endpoints[index].pause_end_time > now:
                await self._complete_system_logs(transactions, fields, priority)
            rest = [item for item in transactions if served_by.get(item) != index]
            queue = deque(_group_blocks(rest, fields, 1))
            await gather_or_cancel(
                self._drain(index, queue, fields, priority) for _ in range(CONCURRENT_GROUPS)
            )
        await self._complete_system_logs(transactions, fields, priority)
        for transaction in transactions:
            if list_methods(transaction, fields):
                raise RpcError(self._describe_failure(transaction, fields))

    async def _complete_system_logs(
        self, transactions: Sequence[Transaction], fields: Collection[TransactionField], priority: int
    ) -> None:
        """Set the fields to null for those that are known to be no transaction of their block."""
        absent = (
            item
            for item in transactions
            if item.is_absent
            and list_methods(item, fields)
            and all(value is None for value in item.values.values())
        )
        queue = deque(list(items) for _, items in groupby(absent, attrgetter("block_hash")))

        async def take_blocks() -> None:
            while queue:
                block = queue.popleft()
                if all(
                    len(item.lacking_endpoints) == len(self._endpoints) for item in block
                ) or await self._prove_absence(block, priority):
                    for item in block:
                        item.values = dict.fromkeys(fields)

        await gather_or_cancel(take_blocks() for _ in range(min(len(queue), CONCURRENT_GROUPS)))

    async def _prove_absence(self, block: Sequence[Transaction], priority: int) -> bool:
        """Tell whether an endpoint lists all transactions of the block, and none of `block` among them."""
        for index in (key for key, has_block in block[0].lacking_endpoints.items() if has_block):
            client = self._select_endpoint(index, priority)
            [header] = await client.call([Call(BLOCK, (hex(block[0].block_number), False))], _is_final)
            receipt = CallResult()
            if last_hash := get_last_transaction_hash(header.value):
                [receipt] = await client.call([Call(RECEIPT, (last_hash,))], _is_final)
            if has_complete_list(header.value, receipt.value, block):
                return True
        return False

    def _select_endpoint(self, index: int, priority: int) -> EndpointClient:
        client = self._client.select_endpoint(index, priority)
        client.purpose, client.may_hedge = CallPurpose.TRANSACTIONS, priority < MAX_BLOCK
        return client

    async def _drain(
        self, index: int, queue: deque[Blocks], fields: Collection[TransactionField], priority: int
    ) -> None:
        while queue and await self._fetch_blocks(index, queue.popleft(), fields, priority):
            pass

    async def _fetch_blocks(
        self, index: int, blocks: Blocks, fields: Collection[TransactionField], priority: int
    ) -> bool:
        """Try every route of one endpoint. Return False if it seems unable to serve further blocks."""
        state, client = self._endpoints[index], self._select_endpoint(index, priority)
        tried = defaultdict[Transaction, set[str]](set)
        failed = defaultdict[Transaction, Counter[str]](Counter)
        while routes := [
            route
            for block in blocks
            if (
                route := choose_route(
                    block, fields, client.endpoint.get_weight, tried, self._list_avoided(state, client, block)
                )
            )
        ]:
            batches = list(_divide_routes(routes))
            for batch, results in zip(
                batches, await gather_or_cancel(_send_routes(client, item) for item in batches), strict=True
            ):
                if all(result.failure and not _is_final(result) for result in results):
                    state.pause_reason = next(result.failure.message for result in results if result.failure)
                    state.start_pause()
                    if (
                        state.pause_seconds > FIRST_PAUSE_SECONDS
                    ):  # A gateway may block one method in any way.
                        state.avoid_method(batch[0].method, math.inf)
                    return False
                remaining, state.pause_seconds, state.pause_reason = iter(results), 0.0, ""
                for route in batch:
                    needs = [list_methods(item, fields) for item in route.transactions]
                    attempt_count = self._read_results(index, route, remaining)
                    for item, methods in zip(route.transactions, needs, strict=True):
                        if list_methods(item, fields) is methods:
                            failed[item][route.method] += 1
                            if item.is_absent or failed[item][route.method] >= attempt_count:
                                tried[item].add(route.method)
                        elif route.method in BLOCK_METHODS and tried[item].difference(BLOCK_METHODS):
                            # Nodes keep the index by transaction hash only for recent blocks.
                            state.avoid_method(RECEIPT, item.block_number)
                            state.avoid_method(TRANSACTION, item.block_number)
                await asyncio.sleep(0)
        return not any(
            list_methods(item, fields) and not item.is_absent for block in blocks for item in block
        )

    def _list_avoided(
        self, state: _EndpointState, client: EndpointClient, block: list[Transaction]
    ) -> list[str]:
        methods = state.list_avoided_methods(block[0].block_number)
        return methods if client.limits.supports_receipts else [*methods, BLOCK_RECEIPTS]

    def _read_results(self, index: int, route: Route, results: Iterator[CallResult]) -> int:
        """Return the number of attempts after which the method is given up for a transaction."""
        is_block, label = route.method in BLOCK_METHODS, self._client.chain.endpoints[index].label
        attempt_count = BLOCK_ATTEMPT_COUNT if is_block else OTHER_ATTEMPT_COUNT
        own_results = islice(results, 1 if is_block else len(route.transactions))
        for transaction, result in zip(route.transactions, list(own_results), strict=False):
            if result.failure is not None:
                for item in route.transactions if is_block else [transaction]:
                    item.errors[label] = result.failure.message
                    if route.method == BLOCK and result.failure.outcome in _PERMANENT_OUTCOMES:
                        item.lacking_endpoints[index] = False
                if result.failure.outcome is Outcome.UNSUPPORTED_METHOD:
                    self._endpoints[index].avoid_method(route.method, math.inf)
                    attempt_count = 1
                elif result.failure.outcome is Outcome.PRUNED:
                    attempt_count = OTHER_ATTEMPT_COUNT
            elif route.method == BLOCK_RECEIPTS:
                read_block_receipts(result.receipts_text or b"", route.transactions)
                attempt_count = 1 if result.receipts_text else attempt_count
            elif route.method == BLOCK:
                read_block(result.value, route.transactions, index)
                attempt_count = 1 if result.value else attempt_count
            else:
                (read_receipt if route.method == RECEIPT else read_transaction)(result.value, transaction)
        return attempt_count

    def _describe_failure(self, transaction: Transaction, fields: Collection[TransactionField]) -> str:
        missing = ", ".join(name for name in fields if name not in transaction.values)
        causes = "; ".join(
            f"{endpoint.label}: {transaction.errors.get(endpoint.label) or state.pause_reason or _NO_RESULT}"
            for endpoint, state in zip(self._client.chain.endpoints, self._endpoints, strict=True)
        )
        remedy = "add an endpoint that keeps old receipts and transactions to rpc_urls"
        if transaction.is_absent and len(transaction.lacking_endpoints) < len(self._endpoints):
            remedy = "remove the endpoints that do not serve the block: it may be a system log"
        return (
            f"no endpoint serves {missing} of transaction {transaction.hash} in block "
            f"{transaction.block_number} ({causes}). If this lasts, {remedy}"
        )


def _is_final(result: CallResult) -> bool:
    """An endpoint that lacks a method or old receipts still serves logs, so its health must not suffer."""
    return result.failure is None or result.failure.outcome not in _TRANSIENT_OUTCOMES


async def _send_routes(client: EndpointClient, routes: Sequence[Route]) -> list[CallResult]:
    return await client.call([call for route in routes for call in route.build_calls()], _is_final)


def _divide_routes(routes: Sequence[Route]) -> Iterator[list[Route]]:
    """A permit is paced by one method's weight, so each batch has one method."""
    for method, items in groupby(sorted(routes, key=attrgetter("method")), attrgetter("method")):
        while batch := list(islice(items, MAX_BLOCK_CALL_COUNT if method in BLOCK_METHODS else None)):
            yield batch


def _group_blocks(
    transactions: Sequence[Transaction], fields: Collection[TransactionField], group_count: int
) -> list[Blocks]:
    """Return the incomplete ones by block, in at least `group_count` groups if there are so many blocks."""
    pending = (transaction for transaction in transactions if list_methods(transaction, fields))
    blocks = [list(items) for _, items in groupby(pending, attrgetter("block_number"))]
    size = max(1, min(len(blocks) // group_count, MAX_GROUP_BLOCK_COUNT))
    return [blocks[start : start + size] for start in range(0, len(blocks), size)]
