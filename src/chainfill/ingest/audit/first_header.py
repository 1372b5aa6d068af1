"""Finds the lowest header that an endpoint serves, and whether the chain starts there."""

import asyncio
import contextlib
from typing import NamedTuple

from chainfill.ingest.audit.diagnosis import bisect_boundary
from chainfill.ingest.audit.reader import AuditReader
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader


class FirstHeader(NamedTuple):
    number: int
    starts_chain: bool = False
    """The chain has no block with a lower number."""


async def find_first_header(reader: AuditReader, blocks: range) -> FirstHeader:
    """Return the lowest of `blocks` that has a header or is skipped. Raises `RpcError`."""
    client, number = reader.client, max(1, blocks.start)

    async def resolve_header() -> BlockHeader | None:
        with contextlib.suppress(RpcError):
            return (await client.get_headers([number]))[0]
        return None

    async def has_header(number: int) -> bool:
        [found] = await client.get_headers([number], raises_if_pruned=False)
        return found is not None and found.hash != ZERO_HASH

    # A node that prunes headers keeps that of block 0.
    genesis, header = await asyncio.gather(reader.read_headers([] if blocks.start else [0]), resolve_header())
    if genesis and number not in blocks:
        return FirstHeader(0)
    if header is not None and header.hash != ZERO_HASH:
        return FirstHeader(blocks.start) if genesis or blocks.start else FirstHeader(1, starts_chain=True)
    if not await has_header(blocks[-1]):
        raise client.build_error(f"it does not serve the header of block {blocks[-1]}")
    return FirstHeader(await bisect_boundary(blocks[-1], number, has_header), starts_chain=header is not None)
