"""Runs the checks that `NetworkState` asks for."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from chainfill.coordinator.record_checks.network_state import (
    IDLE_INTERVAL_SECONDS,
    MIN_INTERVAL_SECONDS,
    PASSES_AFTER_MISMATCH,
    NetworkState,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.omission_stats import SavedOmissionStats
from chainfill.rpc.endpoints.permits import STALL_SECONDS
from chainfill.rpc.errors import ChainIdMismatchError, RpcError

logger = logging.getLogger(__name__)

MISSING_BLOCK_ATTEMPTS = 8
"""A load balancer may send several requests in a row to a backend that lags."""
SAMPLE_COUNT = 16


class _VerifiedAnchor(NamedTuple):
    anchor: Anchor
    branch_epoch: int


class NetworkGuard:
    """Keeps the backfill off endpoints with another history, and their responses out of the store."""

    def __init__(
        self,
        state: ChainState,
        client: ChainClient,
        permits: LocalPermitSource,
        discard_fetches: Callable[[], Awaitable[object]],
        has_spare_rate: Callable[[], bool],
    ) -> None:
        self._state = state
        self._client = client
        self._permits = permits
        self._discard_fetches = discard_fetches
        self._has_spare_rate = has_spare_rate
        self._name = client.chain.definition.name
        self._labels = [endpoint.label for endpoint in client.chain.endpoints]
        self._network = NetworkState(len(self._labels))
        self._head_conflicts: dict[int, str | None] = {}
        self._shared_blocks: dict[int, tuple[BlockId, int]] = {}
        """By lagging endpoint, a block of the stored branch that it should have, and the branch epoch."""
        self._anchors: dict[int, _VerifiedAnchor] = {}
        """By endpoint, the block of the stored branch that its last check has found."""
        self._mismatched_blocks: dict[int, tuple[int, int]] = {}
        """By endpoint, the branch epoch and the block number of its last mismatch."""
        self._verified_findings: dict[int, SavedOmissionStats] = {}
        self._callbacks: deque[tuple[float, Callable[[], None]]] = deque()
        self._urgent_time = -math.inf
        """A commit waits for checks from this time on, and cannot wait for spare rate."""
        self._change = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for endpoint_index in range(len(self._labels)):
                group.create_task(self._run_checks(endpoint_index))
            while True:
                if self._network.is_idle:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(IDLE_INTERVAL_SECONDS):
                            await self._change.wait()
                await asyncio.sleep(MIN_INTERVAL_SECONDS)
                self._publish_change()

    def restore_mismatches(self) -> None:
        """An endpoint that an earlier leader has excluded needs as many passes as it did then."""
        for index, mismatch in enumerate(self._permits.list_mismatches(self._name)):
            if mismatch is not None and self._state.tip is not None:
                self._network.record_mismatch(index, mismatch)
        self._publish_change()

    def call_when_verified(self, callback: Callable[[], None], is_urgent: bool = False) -> None:
        """Call `callback` once all earlier responses are known to be from the stored branch, or discarded."""
        self._callbacks.append((time.monotonic(), callback))
        if is_urgent:
            self._urgent_time = self._callbacks[-1][0]
        if is_urgent or len(self._callbacks) == 1:
            self._publish_change()

    def is_endpoint_verified(self, endpoint_index: int) -> bool:
        return self._network.endpoints[endpoint_index].exclusion_reason is None

    def get_sample_count(self, endpoint_index: int, max_count: int = SAMPLE_COUNT) -> int:
        """Return how many calls for the head look for the other backends behind the endpoint's URL."""
        rate = self._permits.describe_endpoints(self._name)[endpoint_index].requests_per_second
        return min(max_count, math.ceil(2 * rate))

    def is_base_disputed(self) -> bool:
        """Whether every endpoint has lately shown another base, as one backend on a fork makes it do."""
        return all(state.mismatch for state in self._network.endpoints)

    def has_head_conflict(self, endpoint_index: int) -> bool:
        return self._head_conflicts.get(endpoint_index) is not None

    def get_anchor(self, endpoint_index: int, last_block: int) -> Anchor | None:
        """Return a block of the endpoint that ties the blocks through `last_block` to the stored branch."""
        entry = self._anchors.get(endpoint_index)
        last_block = min(last_block, self._state.backfill_end_block or 0)
        if (
            entry is not None
            and entry.anchor.number >= last_block
            and not self._state.is_abandoned(entry.branch_epoch, entry.anchor.number)
        ):
            return entry.anchor
        self.request_check(endpoint_index)
        return None

    def request_check(self, endpoint_index: int) -> None:
        self._network.endpoints[endpoint_index].is_requested = True
        self._wake_checks()

    def set_head_conflict(self, endpoint_index: int, reason: str | None) -> None:
        """Exclude an endpoint whose head is on another branch, or with `reason` None stop doing so."""
        if self._head_conflicts.get(endpoint_index) != reason:
            self._head_conflicts[endpoint_index] = reason
            self._publish_change()

    def get_stall_reason(self) -> str | None:
        is_overdue = self._callbacks and self._callbacks[0][0] < time.monotonic() - STALL_SECONDS
        causes = [state.mismatch or (is_overdue and state.failure) for state in self._network.endpoints]
        if not all(causes):
            return None
        details = "; ".join(f"{label}: {cause}" for label, cause in zip(self._labels, causes, strict=True))
        return f"no endpoint shows the stored blocks ({details})"

    def _publish_change(self) -> None:
        network = self._network
        network.suspend_unresponsive(time.monotonic())
        while self._callbacks and self._callbacks[0][0] <= network.verified_time:
            self._callbacks.popleft()[1]()
        network.awaited_time = self._callbacks[0][0] if self._callbacks else -math.inf
        for index, state in enumerate(self._network.endpoints):
            reason = self._head_conflicts.get(index) or state.exclusion_reason
            self._permits.set_endpoint_excluded(self._name, index, reason)
            self._permits.set_mismatch(self._name, index, state.mismatch)
        self._wake_checks()

    def _wake_checks(self) -> None:
        self._change.set()
        self._change = asyncio.Event()

    async def _run_checks(self, endpoint_index: int) -> None:
        network = self._network
        while True:
            call_count = self._permits.describe_endpoints(self._name)[endpoint_index].call_count
            has_spare_rate, now = bool(self._callbacks) and self._has_spare_rate(), time.monotonic()
            has_spare_rate |= network.endpoints[endpoint_index].verified_time < self._urgent_time
            if self._state.tip and network.is_check_due(endpoint_index, call_count, has_spare_rate, now):
                network.record_start(endpoint_index, call_count, now)
                await self._check_endpoint(endpoint_index)
                self._publish_change()
            else:
                await self._change.wait()

    async def _check_endpoint(self, endpoint_index: int) -> None:
        network, label = self._network, self._labels[endpoint_index]
        findings = self._permits.copy_findings(self._name, endpoint_index)
        checked_block = self._state.branch_epoch, self._state.backfill_end_block or 0
        try:
            mismatch = await self._find_mismatch(endpoint_index)
        except RpcError as error:
            network.record_failure(endpoint_index, str(error).removeprefix(f"{label}: "))
            return
        if mismatch or network.endpoints[endpoint_index].mismatch:
            # The right network would seem to omit the other's logs.
            findings = self._verified_findings.setdefault(endpoint_index, findings)
            self._permits.restore_findings(self._name, endpoint_index, findings)
        if mismatch is None:
            self._verified_findings[endpoint_index] = findings
            mismatched_block = self._mismatched_blocks.pop(endpoint_index, None)
            if mismatched_block and self._state.is_abandoned(*mismatched_block):
                # The endpoint had shown a reorg below the base, which has been followed since.
                network.endpoints[endpoint_index].pass_count = PASSES_AFTER_MISMATCH
            if network.is_last_required_pass(endpoint_index):
                # An exclusion stops neither the permits that workers hold nor calls that name the endpoint.
                await self._discard_fetches()
            network.record_pass(endpoint_index)
            return
        is_new = network.endpoints[endpoint_index].mismatch is None
        network.record_mismatch(endpoint_index, mismatch)
        self._mismatched_blocks[endpoint_index] = checked_block
        if is_new:
            logger.error("Chain %s stops fetching from %s: %s", self._name, label, mismatch)
            network.pending_discard_count += 1
            self._publish_change()
            await self._discard_fetches()
            network.pending_discard_count -= 1

    async def _find_mismatch(self, endpoint_index: int) -> str | None:
        """Compare the highest block that workers may fetch. Its hash stands for all below it."""
        number, epoch = self._state.backfill_end_block, self._state.branch_epoch
        assert number is not None
        expected = BlockId(number, self._state.get_block_hash(number) or b"")
        block_hash = await self._fetch_hash(expected, endpoint_index, epoch)
        if block_hash == expected.hash:
            return None
        if block_hash is None and await self._is_lagging(expected, endpoint_index, epoch):
            return None
        cause = (
            f"it does not have block {number}, so it is syncing or serves another network"
            if block_hash is None
            else f"its block {number} is not the stored one"
        )
        try:
            await self._client.check_chain_id(endpoint_index)
        except ChainIdMismatchError as error:
            return f"{str(error).removeprefix(f'{self._labels[endpoint_index]}: ')}. {WRONG_NETWORK_ADVICE}"
        except RpcError:
            pass
        return f"{cause}. A reorg below finality ends that by itself. Otherwise: {WRONG_NETWORK_ADVICE}"

    async def _fetch_hash(self, expected: BlockId, endpoint_index: int, epoch: int) -> bytes | None:
        """If it is that of `expected`, a stored block of branch `epoch`, the endpoint gets a new anchor."""
        for _ in range(MISSING_BLOCK_ATTEMPTS):
            if header := await self._client.get_header(expected.number, endpoint_index):
                if header.hash == expected.hash:
                    anchor = Anchor(header.number, header.hash, header.is_skipped)
                    self._anchors[endpoint_index] = _VerifiedAnchor(anchor, epoch)
                return header.hash
            # The parent of the first block that a node has is known only by this field.
            child = await self._client.get_header(expected.number + 1, endpoint_index)
            if child is not None and child.parent_hash == expected.hash:
                self._anchors[endpoint_index] = _VerifiedAnchor(Anchor(child.number, child.hash), epoch)
                return expected.hash
        return None

    async def _is_lagging(self, expected: BlockId, endpoint_index: int, epoch: int) -> bool:
        """Tell whether an endpoint that has `expected` shares the history that this one has so far."""
        if (head := await self._client.get_header("latest", endpoint_index)) is None:
            return False
        number = max(0, head.number - DEFAULT_FINALITY_DEPTH)
        for other_index, other in enumerate(self._network.endpoints):
            if other_index != endpoint_index and not (other.mismatch or other.failure):
                with contextlib.suppress(RpcError):
                    shared, base = await self._client.get_headers([number, expected.number], other_index)
                    if shared is not None and base is not None and base.hash == expected.hash:
                        self._shared_blocks[endpoint_index] = BlockId(number, shared.hash), epoch
                        break
        # While the others are down, the block that they confirmed last serves instead.
        if endpoint_index not in self._shared_blocks:
            return False
        block, epoch = self._shared_blocks[endpoint_index]
        if self._state.is_abandoned(epoch, block.number):
            return False
        return await self._fetch_hash(block, endpoint_index, epoch) == block.hash
