"""Decides by a parent hash between endpoints that have different headers for an old block.

Behind one URL, a backend that has stopped on an abandoned branch may serve the blocks through its head. All
endpoints agree above that head, and the parent hash of the first shared block shows which of them is right.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader


async def find_linked_hash(clients: Sequence[EndpointClient], number: int) -> bytes | None:
    """Return that hash of block `number` to which the shared blocks link. It is right if one client is.

    The result is None if `clients` agree on that block, or share no later one, or one of them fails.
    """

    async def fetch_headers(block_number: int) -> list[BlockHeader]:
        """The result is empty unless every client serves the block."""
        with contextlib.suppress(RpcError):
            found = await asyncio.gather(*(client.get_headers([block_number]) for client in clients))
            headers = [header for [header] in found if header]
            return headers if len(headers) == len(clients) else []
        return []

    first = low = await fetch_headers(number)
    if not _are_different(first):
        return None
    low_block, high_block = number, number + 1
    while _are_different(high := await fetch_headers(high_block)):
        low, low_block, high_block = high, high_block, 2 * high_block - number
    while high_block - low_block > 1:
        middle_block = (low_block + high_block) // 2
        if _are_different(middle := await fetch_headers(middle_block)):
            low, low_block = middle, middle_block
        else:
            high, high_block = middle, middle_block
    pairs = zip(first, low, strict=True)
    hashes = {header.hash for header, parent in pairs if high and parent.hash == high[0].parent_hash}
    return hashes.pop() if len(hashes) == 1 else None


def _are_different(headers: Sequence[BlockHeader]) -> bool:
    return len({header.hash for header in headers}) > 1
