"""Runs `RangeFetcher`s against the simulator, with the true children and a minimal scheduler."""

import asyncio
from contextlib import aclosing, asynccontextmanager, closing

import numpy as np

from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.config import load_config
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.simulator.digest import Digest, digest_logs

CALLS_PER_TASK = 48


class FetchDriver:
    def __init__(self, simulator, chain, client, permits):
        self.control = simulator.chain
        self.chain = chain
        self.client = client
        self.permits = permits
        status = self.control.get_status()
        self.head_block, self.finalized_block = status["head_block"], status["finalized_block"]
        self.matcher = Matcher(chain.definition, load_child_sets(self.control, chain.definition))
        self.source_mask = (1 << len(chain.definition.sources)) - 1
        self.hint = None
        self.merge_budget = MergeBudget()

    def create_fetcher(self, first_block, last_block, pending_discovery_mask=0, **options):
        return RangeFetcher(
            self.client,
            self.matcher,
            self.source_mask,
            pending_discovery_mask,
            first_block,
            last_block,
            self.head_block,
            self.hint,
            merge_budget=self.merge_budget,
            **options,
        )

    async def digest_task(self, fetcher, first_block):
        digest = Digest()
        async with aclosing(aiter(fetcher)) as ranges:
            async for fetched in ranges:
                assert fetched.first_block == first_block <= fetched.last_block
                first_block = fetched.last_block + 1
                digest += digest_logs(fetched.logs)
                self.hint = fetcher.hint
        assert first_block == fetcher.last_block + 1
        return digest

    async def backfill(self, first_block=0, last_block=None, task_count=4, task_blocks=None):
        """Return the digest of a range. Without `task_blocks`, tasks are sized from the latest hint."""
        last_block = self.finalized_block if last_block is None else last_block
        digests = {}
        next_block = first_block
        longest_span = 6_250

        async def run_tasks():
            nonlocal next_block, longest_span
            while next_block <= last_block:
                span = task_blocks or 8 * longest_span
                if not task_blocks and self.hint and self.hint.calls_per_block:
                    call_count = max(CALLS_PER_TASK, 16 * self.hint.calls_per_task)
                    span = min(span, int(call_count / self.hint.calls_per_block))
                start, next_block = next_block, min(next_block + span, last_block + 1)
                digests[start] = await self.digest_task(self.create_fetcher(start, next_block - 1), start)
                longest_span = max(longest_span, span)

        async with asyncio.TaskGroup() as group:
            for _ in range(task_count):
                group.create_task(run_tasks())
        return sum((digests[start] for start in sorted(digests)), Digest())

    def check_digest(self, digest, first_block=0, last_block=None):
        last_block = self.finalized_block if last_block is None else last_block
        truth = self.control.get("truth", from_block=first_block, to_block=last_block)
        assert (digest.count, digest.hex) == (truth["event_count"], truth["digest"])


def load_child_sets(control, definition):
    children = control.list_children()
    child_sets = {}
    for source in definition.sources:
        own = [child for child in children if child["source"] == source.name]
        addresses = bytearray().join(bytes.fromhex(child["address"][2:]) for child in own)
        child_sets[source.fingerprint] = ChildSet()
        child_sets[source.fingerprint].add(
            np.frombuffer(addresses, np.uint8).reshape(-1, 20),
            np.array([child["creation_block"] for child in own], np.int64),
        )
    return child_sets


@asynccontextmanager
async def open_driver(simulator, **transport_options):
    """Each driver has a new pool, which knows nothing about the endpoints."""
    config = load_config(simulator.config_path)
    [chain] = config.chains.values()
    async with RpcTransport(**transport_options) as transport:
        with closing(LocalPermitSource(config.chains)) as permits:
            yield FetchDriver(simulator, chain, ChainClient(chain, transport, permits), permits)
