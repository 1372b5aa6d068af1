"""Publishes the progress of the chains that this coordinator leads."""

import asyncio
import contextlib
import time
from collections.abc import Mapping

import msgspec

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.coordinator.term import Term
from chainfill.metastore.progress import (
    PROGRESS_PREFIX,
    ChainTerm,
    Progress,
    find_lost_worker_nodes,
    get_progress,
)
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.settings import ProcessSettings

PROGRESS_INTERVAL_SECONDS = 1.0


class ProgressPublisher:
    def __init__(
        self,
        settings: ProcessSettings,
        store: MetadataStore,
        terms: Mapping[str, Term],
        cache: ChainCache,
        dispatcher: Dispatcher,
    ) -> None:
        """`terms` is a live view, by chain key."""
        self._settings = settings
        self._store = store
        self._terms = terms
        self._cache = cache
        self._dispatcher = dispatcher
        self._progress: Progress | None = None
        self._has_new_term = False

    def start_term(self) -> None:
        self._has_new_term = True

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                await self._publish_progress()

    async def _publish_progress(self) -> None:
        """The write needs no fence: the key is this process's own, and readers check the terms in it."""
        if self._has_new_term:
            self._progress, self._has_new_term = await get_progress(self._store), False
        if not self._terms:
            return
        previous, terms, node = self._progress, self._terms, self._settings.node
        worker_counts = self._dispatcher.count_workers()
        self._progress = Progress(
            leader=node,
            term=max(term.leadership.term for term in terms.values()),
            unix_time=time.time(),
            worker_counts=worker_counts,
            worker_seconds=dict(self._dispatcher.worker_seconds),
            lost_worker_nodes=find_lost_worker_nodes(previous, worker_counts),
            chains=self._dispatcher.get_progress(),
            topic_counts=self._cache.merge_topic_counts(previous.topic_counts if previous else {}),
            failure_reasons={key: reason for key, term in terms.items() if (reason := term.failure_reason)},
            terms={
                key: ChainTerm(term.chain.definition.name if term.chain else None, node, term.leadership.term)
                for key, term in terms.items()
            },
        )
        puts = {PROGRESS_PREFIX + self._settings.name: msgspec.msgpack.encode(self._progress)}
        await self._store.transact({}, puts)
