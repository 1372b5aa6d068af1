"""The chain states and child sets that a coordinator keeps across terms, so that a takeover loads little."""

import asyncio
import contextlib
import math
from collections.abc import Iterable, Iterator
from functools import partial

from chainfill.metastore.election import NotLeaderError
from chainfill.metastore.replica import ChainReplica, get_tick_delay
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.child_index import ChildIndex

STANDBY_INTERVAL_SECONDS = 1.0


class ChainCache:
    def __init__(self, store: MetadataStore, blobs: BlobStore) -> None:
        self.blobs = blobs
        self._store = store
        self._chains: dict[str, tuple[ChainReplica, ChildIndex]] = {}

    @contextlib.contextmanager
    def use_chain(self, chain_key: str) -> Iterator[tuple[ChainReplica, ChildIndex]]:
        """An unexpected exception discards the entry, since it may have interrupted an update."""
        if chain_key not in self._chains:
            self._chains[chain_key] = (ChainReplica(self._store, chain_key), ChildIndex(self.blobs))
        try:
            yield self._chains[chain_key]
        except* NotLeaderError:
            raise
        except* Exception:
            del self._chains[chain_key]
            raise

    def merge_topic_counts(self, previous: dict[str, dict[int, int]]) -> dict[str, dict[int, int]]:
        """Return by chain key the `TopicCounts.masks`, with those that a leader has published before."""
        for key, (_, children) in self._chains.items():
            children.topic_counts.add_masks(previous.get(key, {}))
        return previous | {key: dict(index.topic_counts.masks) for key, (_, index) in self._chains.items()}

    def has_loaded(self, chain_keys: Iterable[str]) -> bool:
        """Tell whether the log of each chain has been read."""
        return all(
            key in self._chains and self._chains[key][0].get_read_age() < math.inf for key in chain_keys
        )

    async def follow_chain(self, chain_key: str) -> None:
        """Follow the commit log of a chain that another coordinator leads, until cancelled."""
        boundary = FaultBoundary(f"Chain {chain_key} on the standby")
        await boundary.run_with_restarts(partial(self._follow_chain, chain_key))

    async def _follow_chain(self, chain_key: str) -> None:
        with self.use_chain(chain_key) as (replica, children):
            while True:
                with contextlib.suppress(MetadataUnavailableError, ObjectStoreError):
                    await replica.synchronize(is_batched=True)
                    children.retain_definitions(replica.state.definitions)
                    for definition in replica.state.definitions:
                        await children.synchronize(replica.state.build_child_snapshot(definition))
                await asyncio.sleep(get_tick_delay(STANDBY_INTERVAL_SECONDS))
