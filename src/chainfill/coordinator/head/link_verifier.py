"""Tells a parent hash that never links from a reorg in progress. No I/O and no clock.

Some chains put another kind of hash into `parentHash`, at an upgrade or in every block. A load balancer with
a backend on an abandoned branch shows the same, but only for a moment. So a broken link is accepted only if

- both blocks keep their hashes when they are read by number again and again, also from the head's backend,
- the endpoint knows no other block with that parent hash, although it finds the child by hash, and
- it has lasted for `FIRST_BREAK_SECONDS`, unless the chain has had such a link before.

A hash above a broken link does not confirm the blocks below it, so each poll reads the last of those too.
"""

from collections.abc import Sequence

from chainfill.coordinator.head.block_search import confirm_ancestors
from chainfill.coordinator.head.commands import (
    FetchHeadersByHash,
    InconsistentEndpointError,
    Steps,
    fetch_headers,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.headers import ZERO_HASH, BlockHeader

FIRST_BREAK_SECONDS = 8.0
MAX_ROUNDS = 8
"""The more broken links a chain has had, the less likely the next is a reorg, so it gets fewer rounds."""


class PendingLinkError(InconsistentEndpointError):
    """A broken link has not lasted for `FIRST_BREAK_SECONDS` yet."""


class LinkVerifier:
    def __init__(self, state: ChainState) -> None:
        self._state = state
        self._first_breaks: dict[int, tuple[bytes, float]] = {}
        """By endpoint, the hashes around the lowest broken link, and when they were first seen."""
        self._accepted_count = 0
        self._last_parent: BlockId | None = None

    @property
    def has_broken_links(self) -> bool:
        return self._accepted_count > 0

    def verify_links(
        self, parent: BlockId, headers: Sequence[BlockHeader], endpoint_index: int, now: float
    ) -> Steps[None]:
        """Raise `InconsistentEndpointError` unless `headers` continue the branch of `parent`."""
        parents = [parent, *(BlockId(header.number, header.hash) for header in headers)]
        breaks = [pair for pair in zip(parents, headers, strict=False) if pair[0].hash != pair[1].parent_hash]
        if not breaks:
            return
        parent, child = breaks[0]
        error = InconsistentEndpointError(f"block {child.number} does not follow its parent")
        key = parent.hash + child.hash
        if self._first_breaks.get(endpoint_index, (b"",))[0] != key:
            self._first_breaks[endpoint_index] = key, now
        if not self._accepted_count and now - self._first_breaks[endpoint_index][1] < FIRST_BREAK_SECONDS:
            raise PendingLinkError(str(error))
        hashes = {parent.number: parent.hash for parent, _ in breaks}
        hashes |= {child.number: child.hash for _, child in breaks}
        parent_hashes = {child.parent_hash: parent.hash for parent, child in breaks}
        parent_hashes.pop(ZERO_HASH, None)
        for _ in range(max(1, MAX_ROUNDS // (1 + self._accepted_count))):
            if [header.hash for header in (yield from fetch_headers(list(hashes)))] != [*hashes.values()]:
                raise error
            found: list[BlockHeader | None] = yield FetchHeadersByHash(
                [parent.hash, child.hash, *parent_hashes]
            )
            found_parent, found_child, *found = found
            if found_parent is not None and found_child is None:
                raise error
            pairs = zip(found, parent_hashes.values(), strict=True)
            if any(header is not None and header.hash != expected for header, expected in pairs):
                raise error
        yield from confirm_ancestors([BlockId(*entry) for entry in hashes.items()])
        self._accepted_count += len(breaks)
        self._last_parent = breaks[-1][0]

    def find_conflict(self, head_block: int) -> Steps[BlockId | None]:
        """Return the endpoint's block below the last accepted link, if it is no longer the stored one."""
        parent, state = self._last_parent, self._state
        if parent is None or not (state.finalized_block or 0) < parent.number <= head_block:
            return None
        if state.get_block_hash(parent.number) != parent.hash:
            return None
        [header] = yield from fetch_headers([parent.number])
        return None if header.hash == parent.hash else BlockId(header.number, header.hash)
