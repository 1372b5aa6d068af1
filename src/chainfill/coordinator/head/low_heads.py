"""Tells whether a head is on another branch, if no hash is stored at its height. No I/O and no clock.

A node that lags or syncs again shows such a head too, so only evidence makes it a conflict.
See journal/bug-head-below-base-disputes-nothing.md.
"""

import contextlib
import math

from chainfill.coordinator.head.block_search import list_sparse_blocks
from chainfill.coordinator.head.branch_disputes import BranchDisputes
from chainfill.coordinator.head.commands import (
    FetchHeaders,
    FindMatchingLog,
    MatchRow,
    Observation,
    ReadLastRow,
    Steps,
    require_headers,
)
from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import MAX_DEPTH_BELOW_FINALITY
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

BACKOFF_SHARE = 0.25
"""The interval between comparisons, as a share of the time since the endpoint last had the stored blocks."""
MAX_BACKOFF_SECONDS = 60.0
MAX_LONE_BACKOFF_SECONDS = 3.0
"""While no endpoint has the stored blocks, a reorg is as likely as a node that syncs again."""
TIMEOUT_SECONDS = 0.5
"""All polls wait for a comparison, and a healthy endpoint may be slow or fail for old headers."""


class LowHeads:
    def __init__(self, state: ChainState, views: list[EndpointView], disputes: BranchDisputes) -> None:
        self._state = state
        self._views = views
        self._disputes = disputes
        self._comparison_times = [-math.inf] * len(views)
        self._failure_times = [-math.inf] * len(views)
        self._forks: dict[int, tuple[int, bytes]] = {}
        """By endpoint index, the branch epoch and the hash of its last head on another branch."""

    def is_on_other_branch(self, observation: Observation) -> Steps[bool]:
        index, head, epoch = observation.endpoint_index, observation.head, observation.branch_epoch
        assert head is not None
        if (
            self._forks.get(index) in ((epoch, head.hash), (epoch, head.parent_hash))
            or self._disputes.is_newer_than_higher_block(head)
            or (yield from self._compare_hashes(index, head, observation.monotonic_time))
        ):
            self._forks[index] = epoch, head.hash
            return True
        return False

    def _compare_hashes(self, endpoint_index: int, head: BlockHeader, now: float) -> Steps[bool]:
        if self._disputes.histories[endpoint_index].is_gateway(now):
            return False  # Only a later timestamp lets one of several backends dispute finalized blocks.
        view = self._views[endpoint_index]
        lag_seconds = now - max(view.agreement_time, view.first_head_time)
        is_alone = not any(other.has_stored_blocks(now) for other in self._views)
        max_seconds = MAX_LONE_BACKOFF_SECONDS if is_alone else MAX_BACKOFF_SECONDS
        backoff_seconds = min(BACKOFF_SHARE * lag_seconds, max_seconds)
        if now < self._comparison_times[endpoint_index] + backoff_seconds:
            return False
        self._comparison_times[endpoint_index] = now
        is_different = yield from self._compare_with_other_endpoint(head, now)
        if is_different is None:
            with contextlib.suppress(RpcError):
                return (yield from self._compare_with_store(endpoint_index, head))
        return bool(is_different)

    def _compare_with_store(self, endpoint_index: int, head: BlockHeader) -> Steps[bool]:
        """Tell whether the endpoint has replaced the last stored hash, or has a new log above it."""
        lower_blocks = [block for block in list_sparse_blocks(self._state) if block.number < head.number]
        block = lower_blocks[-1] if lower_blocks else None
        row: ReferenceLog | None = yield ReadLastRow(range(block.number + 1 if block else 0, head.number + 1))
        if block := BlockId(row.block_number, row.block_hash) if row else block:
            numbers = [block.number]
            found = yield FetchHeaders(numbers, endpoint_index, TIMEOUT_SECONDS)
            [header] = require_headers(numbers, found)
            if header.hash != block.hash and not (row and (yield MatchRow(row, header.hash))):
                return True
        state = self._state
        watermark = (state.get_watermark(state.definition) if state.definition else None) or -1
        blocks = range(block.number + 1 if block else 0, min(head.number, watermark) + 1)
        return bool(blocks and (yield FindMatchingLog(blocks[-MAX_DEPTH_BELOW_FINALITY:])))

    def _compare_with_other_endpoint(self, head: BlockHeader, now: float) -> Steps[bool | None]:
        """Tell whether an endpoint with the stored blocks has another hash at the height of `head`.

        Return None if none has answered.
        """
        anchor = self._state.blocks[0]
        indexes = [
            index
            for index, other in enumerate(self._views)
            if other.has_stored_blocks(now) and other.head is not None and other.head.number >= anchor.number
        ]
        if not indexes:
            return None
        other_index = min(indexes, key=self._failure_times.__getitem__)
        with contextlib.suppress(RpcError):
            numbers = [head.number, anchor.number]
            header, served = require_headers(
                numbers, (yield FetchHeaders(numbers, other_index, TIMEOUT_SECONDS))
            )
            if served.hash == anchor.hash:
                return header.hash != head.hash
        self._failure_times[other_index] = now
        return None
