"""Finds old blocks that an endpoint serves by number, although they are of an abandoned branch.

A backend that has stopped on a fork serves no block above its head. So if a header is not the parent of the
next one, the next one is right. Some chains have parent hashes that do not link, so the parent must exist.
"""

import asyncio
import contextlib
from collections.abc import Iterable, Sequence
from itertools import pairwise

from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader

FORK_REASON = "the endpoint serves it from a fork, to which the later blocks do not link"
CONFIRMATION_COUNT = 8
"""Of reads, each of which may reach another backend."""
MAX_FORK_LENGTH = 4096
MAX_UNLINKED_COUNT = 2
"""This many unlinked headers in a row, none with a parent, show a chain whose hashes never link."""


class ForkSearch:
    """The receipts of a fork fit its own headers, so only the block above it shows it."""

    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._unlinked_count = 0

    async def find_fork(self, headers: Sequence[BlockHeader]) -> range | None:
        """Return the blocks of a fork that ends among the ascending `headers`. Raises `RpcError`."""
        for parent, child in pairwise(headers):
            if not _is_unlinked(parent, child):
                self._unlinked_count = 0
            elif self._unlinked_count < MAX_UNLINKED_COUNT:
                if numbers := await find_abandoned_blocks(self._client, parent.number):
                    return numbers
                self._unlinked_count += 1
        return None


async def read_header(client: EndpointClient, number: int) -> BlockHeader | None:
    with contextlib.suppress(RpcError):
        return (await client.get_headers([number], raises_if_pruned=False))[0]
    return None


async def find_abandoned_blocks(client: EndpointClient, last_block: int) -> range | None:
    """Return the blocks of a fork through `last_block` that `client` keeps serving. Raises `RpcError`."""
    served, child = await asyncio.gather(*(read_header(client, last_block + step) for step in (0, 1)))
    if served is None or child is None or not _is_unlinked(served, child):
        return None
    if (linked := await _read_parent(client, child)) is None or linked.number != last_block:
        return None
    if await _has_other_hash(client, [served, child] * CONFIRMATION_COUNT):
        return None  # Either header may be the fork's, and the recheck sees both branches.
    while served.parent_hash != linked.parent_hash and last_block - linked.number < MAX_FORK_LENGTH:
        lower = await _read_parent(client, linked)
        served = None if lower is None else await read_header(client, lower.number)
        if lower is None or served is None or lower.number >= linked.number:
            raise RpcError(f"it serves a fork that ends at block {last_block}, but not that fork's ancestor")
        linked = lower
    return range(linked.number, last_block + 1)


def _is_unlinked(parent: BlockHeader, child: BlockHeader) -> bool:
    return parent.number + 1 == child.number and child.parent_hash not in (parent.hash, ZERO_HASH)


async def _has_other_hash(client: EndpointClient, headers: Iterable[BlockHeader]) -> bool:
    for header in headers:
        if (other := await read_header(client, header.number)) and other.hash != header.hash:
            return True
    return False


async def _read_parent(client: EndpointClient, child: BlockHeader) -> BlockHeader | None:
    """An endpoint may refuse every read by hash."""
    with contextlib.suppress(RpcError):
        for _ in range(CONFIRMATION_COUNT):
            [header] = await client.get_headers_by_hash([child.parent_hash])
            if header is not None:
                return header if header.hash == child.parent_hash else None
    return None
