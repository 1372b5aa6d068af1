"""Adds a node's usage counters to the totals in the metadata store."""

import asyncio
import contextlib
import fcntl
import os
from itertools import groupby
from pathlib import Path

import numpy as np

from chainfill.api.admission.ledger import COUNTER_COUNT, Ledger
from chainfill.api.auth.access import KEY_SLOT_COUNT, AccessControl
from chainfill.api.auth.usage import KEYS_PER_SHARD, Usage, add_usage
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, OutcomeUnknownError

MIN_INTERVAL_SECONDS = 2.0
SAVED_KEYS_PER_SECOND = 100
"""A whole shard is written for any key that was used, so this limits a node's writes to 4 KB a second."""


async def save_usage(store: MetadataStore, ledger: Ledger, key_count: int) -> None:
    counters, saved_counters = (
        np.asarray(values).reshape(-1, COUNTER_COUNT)[: min(key_count + 1, KEY_SLOT_COUNT)]
        for values in (ledger.counters, ledger.saved_counters)
    )
    counters = counters.copy()
    increments = counters - saved_counters
    used_ids = np.flatnonzero(increments.any(axis=1)).tolist()
    for shard_index, group in groupby(used_ids, lambda key_id: key_id // KEYS_PER_SHARD):
        key_ids = list(group)
        usage = dict(zip(key_ids, map(Usage._make, increments[key_ids].tolist()), strict=True))
        # A retry could count the usage twice.
        with contextlib.suppress(OutcomeUnknownError):
            await add_usage(store, shard_index, usage)
        saved_counters[key_ids] = counters[key_ids]


async def run_usage_saver(
    store: MetadataStore, ledger: Ledger, access: AccessControl, directory: Path
) -> None:
    """Run until cancelled. Of the processes that share `directory`, the one that holds its lock saves."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        while True:
            await asyncio.sleep(max(MIN_INTERVAL_SECONDS, access.key_count / SAVED_KEYS_PER_SECOND))
            with contextlib.suppress(BlockingIOError, MetadataUnavailableError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                await save_usage(store, ledger, access.key_count)
    finally:
        os.close(descriptor)
