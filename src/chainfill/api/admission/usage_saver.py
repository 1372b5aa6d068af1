"""Adds a node's usage counters to the totals in the metadata store.

Each process moves its counters into the node's file, which outlives it and has a checksum. The process that
finds the file due saves it. The usage in a damaged file is lost, since a wrong total would stay for good.
"""

import asyncio
import contextlib
import fcntl
import os
import time
from collections.abc import Mapping, Sequence
from itertools import groupby
from operator import add
from pathlib import Path

import msgspec

from chainfill.api.admission.ledger import Ledger
from chainfill.api.auth.access import KEY_SLOT_COUNT, AccessControl
from chainfill.api.auth.usage import KEYS_PER_SHARD, Usage, add_usage
from chainfill.api.file_checksums import append_checksum, strip_checksum
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, OutcomeUnknownError
from chainfill.runtime.files import write_file

MIN_INTERVAL_SECONDS = 2.0
FILE_WRITES_PER_INTERVAL = 2
SAVED_KEYS_PER_SECOND = 100
"""A whole shard is written for any key that was used, so this limits a node's writes to 4 KB a second."""
FILE_NAME = "unsaved-usage"


class _UnsavedUsage(msgspec.Struct):
    start_time: float
    """The Unix time from which the interval of the next save counts."""
    increments: dict[int, Usage] = {}
    """By key id."""

    def add_counters(self, counters: Mapping[int, Sequence[float]]) -> None:
        for slot, values in counters.items():
            if slot < KEY_SLOT_COUNT:
                self.increments[slot] = Usage(*map(add, self.increments.get(slot, Usage()), values))


def _read_usage(path: Path) -> _UnsavedUsage:
    with contextlib.suppress(OSError):
        if content := strip_checksum(path.read_bytes()):
            return msgspec.msgpack.decode(content, type=_UnsavedUsage)
    return _UnsavedUsage(time.time())


def _write_usage(path: Path, unsaved: _UnsavedUsage) -> None:
    write_file(path, append_checksum(msgspec.msgpack.encode(unsaved)), is_durable=False)


async def _save_shards(store: MetadataStore, path: Path, unsaved: _UnsavedUsage) -> None:
    for shard_index, group in groupby(sorted(unsaved.increments), lambda key_id: key_id // KEYS_PER_SHARD):
        usage = {key_id: unsaved.increments.pop(key_id) for key_id in group}
        with contextlib.suppress(OutcomeUnknownError):
            await add_usage(store, shard_index, usage)
        path.unlink(missing_ok=True)  # The write may fail on a full disk.
        if unsaved.increments:
            _write_usage(path, unsaved)


async def save_usage(store: MetadataStore, ledger: Ledger, directory: Path, interval: float) -> None:
    """Raises `OSError`, also while another process has the lock, and `MetadataUnavailableError`."""
    directory.mkdir(parents=True, exist_ok=True)
    path, descriptor = directory / FILE_NAME, os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        unsaved = _read_usage(path)
        if ledger.counters:
            unsaved.add_counters(ledger.counters)
            if unsaved.increments:
                _write_usage(path, unsaved)
            ledger.counters.clear()
        if abs(time.time() - unsaved.start_time) >= interval:
            await _save_shards(store, path, unsaved)
    finally:
        os.close(descriptor)


async def run_usage_saver(
    store: MetadataStore, ledger: Ledger, access: AccessControl, directory: Path
) -> None:
    """Run until cancelled."""
    while True:
        await asyncio.sleep(MIN_INTERVAL_SECONDS / FILE_WRITES_PER_INTERVAL)
        interval = max(MIN_INTERVAL_SECONDS, access.key_count / SAVED_KEYS_PER_SECOND)
        with contextlib.suppress(OSError, MetadataUnavailableError):
            await save_usage(store, ledger, directory, interval)
