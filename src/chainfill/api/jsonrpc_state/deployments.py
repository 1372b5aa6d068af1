"""Finds out whether children were deployed in the blocks that announced them."""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Iterable

from chainfill.metastore.deployment_checks import MAX_REQUEST_SIZE, Deployment, read_answer, submit_request
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError

TIMEOUT_SECONDS = 3.0
POLL_SECONDS = 0.05
CACHE_SIZE = 1 << 16


class ShownDeployments:
    """Of one chain."""

    def __init__(self, replica: ChainReplica) -> None:
        self._replica = replica
        self._shown: OrderedDict[Deployment, None] = OrderedDict()

    async def _wait_for_answers(self, deployments: list[Deployment]) -> bool:
        store, chain_key = self._replica.store, self._replica.chain_key
        while missing := [item for item in deployments if item not in self._shown][:MAX_REQUEST_SIZE]:
            unanswered = []
            for item in missing:
                if (answer := await read_answer(store, chain_key, item)) is None:
                    unanswered.append(item)
                elif not answer.is_shown:
                    return False
                else:
                    self._shown[item] = None
                    if len(self._shown) > CACHE_SIZE:
                        self._shown.popitem(last=False)
            if unanswered:
                await submit_request(store, chain_key, unanswered)
                await asyncio.sleep(POLL_SECONDS)
        return True

    async def check_children(self, children: Iterable[tuple[bytes, int]]) -> bool | None:
        """Tell whether no address has existed before its block. Return None without an answer in time."""
        get_hash = self._replica.state.header_chain.get_hash
        deployments = [Deployment(address, number, get_hash(number)) for address, number in children]
        with contextlib.suppress(TimeoutError, MetadataUnavailableError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                return await self._wait_for_answers(deployments)
        return None
