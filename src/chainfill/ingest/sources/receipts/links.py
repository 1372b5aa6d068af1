"""Checks that the headers of a task link to those above them, before its blocks count as proven."""

import contextlib
from collections.abc import Mapping
from typing import NamedTuple

from chainfill.ingest.blocks.old_forks import FORK_REASON, ForkSearch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

LINK_DEPTH = 32
"""A block waits for the links of this many blocks above it. Each task reads that many further headers."""


class Fork(NamedTuple):
    endpoint_index: int
    first_block: int
    reason: str


class LinkCheck:
    def __init__(self, client: ChainClient, first_block: int) -> None:
        indexes = range(len(client.chain.endpoints))
        self._clients = [client.select_endpoint(index, first_block) for index in indexes]
        self._searches = [ForkSearch(item) for item in self._clients]
        self._next_block = first_block
        self._last_headers: list[BlockHeader] = []

    async def find_fork(self, last_block: int, known: Mapping[int, BlockHeader]) -> Fork | None:
        """Check the links through `LINK_DEPTH` blocks above `last_block`, as far as they are served."""
        if self._next_block > last_block + LINK_DEPTH:
            return None
        numbers = range(self._next_block, last_block + LINK_DEPTH + 1)
        found = {number: known[number] for number in numbers if number in known}
        for client in self._clients:
            if missing := [number for number in numbers if number not in found]:
                with contextlib.suppress(RpcError):
                    served = await client.get_headers(missing, raises_if_pruned=False)
                    found |= {header.number: header for header in served if header}
                    break
        headers = self._last_headers + [found[number] for number in numbers if number in found]
        for index, search in enumerate(self._searches):  # Any endpoint may have served the headers.
            try:
                if blocks := await search.find_fork(headers):
                    return Fork(index, blocks[0], f"{FORK_REASON}. Add another endpoint to rpc_urls")
            except RpcError as error:
                return Fork(index, numbers[0], str(error))
        self._next_block, self._last_headers = numbers.stop, headers[-1:]
        return None
