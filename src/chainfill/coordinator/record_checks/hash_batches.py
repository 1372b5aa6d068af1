"""Reads the block hashes for all records of one step in one batch, so that they share its anchor."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass, field

from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient


@dataclass
class _Batch:
    numbers: set[int] = field(default_factory=set)
    hashes: dict[int, bytes] | None = None
    is_done: asyncio.Event = field(default_factory=asyncio.Event)


class HashBatches:
    def __init__(self, client: ChainClient) -> None:
        self._client = client
        self._open_batches: dict[tuple[int, Anchor], _Batch] = {}

    async def fetch_hashes(
        self, numbers: Iterable[int], anchor: Anchor, endpoint_index: int
    ) -> dict[int, bytes] | None:
        """Like `ChainClient.fetch_anchored_hashes`, for all callers of one iteration of the event loop.

        The first one sends the batch. If it raises an exception, the others get None.
        """
        key = endpoint_index, anchor
        is_first = key not in self._open_batches
        batch = self._open_batches.setdefault(key, _Batch())
        batch.numbers.update(numbers)
        if is_first:
            try:
                try:
                    await asyncio.sleep(0)
                finally:
                    del self._open_batches[key]
                numbers = sorted(batch.numbers)
                batch.hashes = await self._client.fetch_anchored_hashes(numbers, anchor, endpoint_index, 0)
            finally:
                batch.is_done.set()
        await batch.is_done.wait()
        return batch.hashes
