"""Ties the stored tip to a finalized block above it by parent hashes. No I/O and no clock.

A gateway may send each call of a batch to a backend that has its block, and so to one that has stopped on an
abandoned branch. Only the parent hash of the first block above that backend's head shows the other branch.

So the headers above the tip must link to it through the finalized block, or through the highest head that
such a backend can have: its reorg replaced the tip, and at most `RETAINED_HASH_COUNT` finalized blocks.
"""

from chainfill.coordinator.head.block_search import fetch_block_hash
from chainfill.coordinator.head.commands import FetchHeaders, InconsistentEndpointError, Observation, Steps
from chainfill.coordinator.head.finality import Finality
from chainfill.coordinator.head.link_verifier import LinkVerifier
from chainfill.coordinator.head.rival_heads import RivalHeads
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import BlockId
from chainfill.metastore.preconditions.branch import is_deep_reorg
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

HEADERS_PER_STEP = 64


class DescendantVerifier:
    def __init__(self, state: ChainState, links: LinkVerifier, rivals: RivalHeads) -> None:
        self._state = state
        self._links = links
        self._rivals = rivals
        self._tip: BlockId | None = None
        self._last_linked: BlockId | None = None
        self._finality: Finality | None = None
        self._has_conflict = False
        """The header after the last linked one has not linked."""

    @property
    def pending_finality(self) -> Finality | None:
        """The finality for which the verification of the present tip has begun and not ended."""
        return self._finality if self._tip == self._state.tip else None

    def verify_step(self, observation: Observation, finality: Finality, may_skip_errors: bool) -> Steps[bool]:
        """Link the next headers, and return whether the tip is verified. Raises `RpcError`.

        Nothing can be linked across a header that is never served, or across a link that never holds.
        """
        assert observation.head is not None
        tip = self._state.blocks[-1]
        if self._tip != tip:
            self._tip, self._last_linked, self._has_conflict = tip, None, False
        last, self._finality = self._last_linked or tip, finality
        if self._has_conflict and (yield from fetch_block_hash(last.number)) != last.hash:
            last, self._last_linked = tip, None
        numbers = range(last.number + 1, self._get_last_block(observation.head.number, finality) + 1)
        step_numbers = numbers[: 1 if self._has_conflict else HEADERS_PER_STEP]
        try:
            headers: list[BlockHeader | None] = (yield FetchHeaders(step_numbers)) if numbers else []
            headers = yield from self._rivals.relink_headers(observation, step_numbers, headers)
        except RpcError:
            if self._has_conflict or not may_skip_errors:
                raise
            headers = []
        for header in headers:
            if header is None:
                break
            if _contradicts_finality(header, finality):
                self._has_conflict = True
                raise InconsistentEndpointError(f"block {header.number} is not the same on every backend")
            self._has_conflict = header.parent_hash != last.hash
            if self._has_conflict:
                now = observation.monotonic_time
                yield from self._links.verify_links(last, [header], observation.endpoint_index, now)
                self._has_conflict = False
                break
            last = self._last_linked = BlockId(header.number, header.hash)
        if self._has_conflict and numbers:
            raise InconsistentEndpointError(f"block {numbers[0]} is not available")
        if last.number + 1 < step_numbers.stop or step_numbers == numbers:
            self._finality = None
        return self._finality is None

    def _get_last_block(self, head_block: int, finality: Finality) -> int:
        tip_number, finalized = self._state.blocks[-1].number, finality.finalized
        if is_deep_reorg(self._state, tip_number - 1):
            return min(head_block, tip_number + 1)
        last_block = tip_number + head_block - finality.backfill_end_block + RETAINED_HASH_COUNT
        if finalized is not None and finalized.hash is not None and finalized.number > tip_number:
            last_block = min(last_block, max(finalized.number, tip_number + HEADERS_PER_STEP))
        return min(head_block, last_block)


def _contradicts_finality(header: BlockHeader, finality: Finality) -> bool:
    block = finality.finalized
    return block is not None and block.number == header.number and block.hash not in (None, header.hash)
