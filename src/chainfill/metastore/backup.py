"""Backups of the metadata. One file format serves SQLite and etcd."""

import contextlib
import gzip
import itertools
import time
import zlib
from collections.abc import Iterable, Mapping

import msgspec

from chainfill.metastore.checksums import DamagedMetadataError, is_damaged
from chainfill.metastore.commit_log import LOG_PREFIX, CommitLog, add_log_checksums, list_log_names
from chainfill.metastore.connect import RESTORED_KEY, RESTORING
from chainfill.metastore.coordinators import FENCE_PREFIX, LEGACY_COORDINATOR_PREFIX
from chainfill.metastore.election import ELECTION_PREFIX
from chainfill.metastore.key_leases import KEY_LEASE_PREFIX
from chainfill.metastore.log_identity import draw_epoch_gap
from chainfill.metastore.manifest import FORMAT_VERSION, MarkRestored, Mutation, SetObjectNamespace
from chainfill.metastore.object_keys import create_deployment_id
from chainfill.metastore.prune_requests import list_prune_requests
from chainfill.metastore.storage_nodes import STORAGE_PREFIX, list_storage_nodes
from chainfill.metastore.store import (
    FORMAT_VERSION_KEY,
    STORE_ID_KEY,
    MetadataStore,
    MetadataUnavailableError,
    create_store_id,
    get_key_range,
    get_prefix_range,
)
from chainfill.metastore.stored_config import RESTORED_CONFIG_KEY
from chainfill.runtime.errors import ChainfillError

BATCH_BYTES = 1 << 20
BATCH_ITEM_COUNT = 100
READ_ATTEMPT_COUNT = 3
"""A compaction of etcd's history can end an attempt."""
_ATTEMPT_KEY = "restore/attempt"
_DEPLOYMENT_ID_KEY = "restore/deployment_id"


class BackupError(ChainfillError):
    """A backup cannot be read, or cannot be restored into this store."""


class Backup(msgspec.Struct, frozen=True):
    format_version: int
    items: dict[str, bytes]
    disk_ids: dict[str, int] = {}
    """Of the storage nodes, by name."""

    def encode(self) -> bytes:
        return gzip.compress(msgspec.msgpack.encode(self), compresslevel=1)

    @staticmethod
    def decode(content: bytes) -> "Backup":
        try:
            backup = msgspec.msgpack.decode(gzip.decompress(content), type=Backup)
        except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
            raise BackupError(f"The file is damaged or not a chainfill backup: {error}") from error
        if backup.format_version > FORMAT_VERSION:
            raise BackupError(
                f"The backup has format version {backup.format_version}, "
                f"and this version of chainfill reads only format versions 1 to {FORMAT_VERSION}"
            )
        return backup


async def _read_items_outside_logs(store: MetadataStore) -> dict[str, bytes]:
    log_start, log_end = get_prefix_range(LOG_PREFIX)
    return dict(await store.get_range("\0", log_start) + await store.get_range(log_end, "\U0010ffff"))


def _list_nested_prefixes(items: Mapping[str, bytes]) -> tuple[str, ...]:
    """Return the outermost prefixes of other deployments whose `--etcd-prefix` begins with this one's."""
    prefixes = {
        key.removesuffix(FORMAT_VERSION_KEY)
        for key, value in items.items()
        if key.endswith(f"/{FORMAT_VERSION_KEY}") and (value.isdigit() or value == RESTORING)
    }
    return tuple(prefix for prefix in prefixes if not prefix.startswith(tuple(prefixes - {prefix})))


def _exclude_nested_items(items: Mapping[str, bytes]) -> dict[str, bytes]:
    prefixes = _list_nested_prefixes(items)
    return {key: value for key, value in items.items() if not key.startswith(prefixes)}


async def create_backup(store: MetadataStore) -> Backup:
    """Read a running store at one revision, so that a restore finds a state that a crash could have left."""

    async def read_snapshot() -> Backup:
        async with store.open_snapshot() as snapshot:
            return await _read_backup(snapshot)

    for _ in range(READ_ATTEMPT_COUNT - 1):
        with contextlib.suppress(MetadataUnavailableError):
            return await read_snapshot()
    return await read_snapshot()


async def _read_backup(store: MetadataStore) -> Backup:
    items = {
        key: value
        for key, value in _exclude_nested_items(await _read_items_outside_logs(store)).items()
        if not key.startswith(
            (
                ELECTION_PREFIX,
                FENCE_PREFIX,
                LEGACY_COORDINATOR_PREFIX,
                KEY_LEASE_PREFIX,
                STORAGE_PREFIX,
                FORMAT_VERSION_KEY,
            )
        )
    }
    for key, value in items.items():
        if is_damaged(key, value):
            raise DamagedMetadataError(key)
    for name in await list_log_names(store):
        items |= await CommitLog(store, name).export_items()
    disk_ids = {node.name: node.disk_id for node in await list_storage_nodes(store)}
    return Backup(int(await store.get(FORMAT_VERSION_KEY) or FORMAT_VERSION), items, disk_ids)


class Restore(msgspec.Struct, frozen=True):
    """An incomplete restore."""

    fence: dict[str, bytes]
    """The conditions of its writes. A later attempt changes them."""
    deployment_id: str
    """The same for all attempts, so that an interrupted one leaves no pin of its own."""


async def begin_restore(store: MetadataStore) -> Restore:
    """Keep indexers from opening `store`, which none may have used, and discard an interrupted restore."""
    fence = {FORMAT_VERSION_KEY: RESTORING, _ATTEMPT_KEY: create_store_id()}
    deployment_id = await store.get(_DEPLOYMENT_ID_KEY) or create_deployment_id().encode()
    puts = {**fence, _DEPLOYMENT_ID_KEY: deployment_id}
    # The storage nodes run, and have registered.
    kept_ranges = [*map(get_key_range, (*puts, STORE_ID_KEY)), get_prefix_range(STORAGE_PREFIX)]
    if await store.get(FORMAT_VERSION_KEY) == RESTORING:
        kept_ranges += map(get_prefix_range, _list_nested_prefixes(await _read_items_outside_logs(store)))
        is_started = await store.transact(
            {FORMAT_VERSION_KEY: RESTORING}, puts, _list_other_ranges(kept_ranges)
        )
    else:
        is_started = await store.transact({FORMAT_VERSION_KEY: None}, puts)
    if not is_started:
        raise BackupError(
            "The metadata store is not empty. Stop all nodes, move their metadata directories away, "
            "and start `cluster` or `node` with --stores-only before the restore."
        )
    return Restore(fence, deployment_id.decode())


def _list_other_ranges(ranges: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    bounds = ["\0", *itertools.chain.from_iterable(sorted(ranges)), "\U0010ffff"]
    return list(zip(bounds[::2], bounds[1::2], strict=True))


def _mark_restored(store: MetadataStore, backup: Backup, namespaces: Mapping[str, str]) -> dict[str, bytes]:
    """Return the items of `backup`, with an entry in each log that tells its consumers of the restore."""
    # No change feed gains an epoch per millisecond, so the time exceeds every epoch after the backup.
    marker = MarkRestored(time.time_ns() // 1_000_000, draw_epoch_gap())
    # The id is written first, so a process that outlived the previous store applies no restored entry.
    store_id = {STORE_ID_KEY: create_store_id()}
    items = {**store_id, **_exclude_nested_items(backup.items), **store_id}
    items |= {RESTORED_KEY: b"1", RESTORED_CONFIG_KEY: b"1"}
    for name in {key.split("/")[1] for key in backup.items if key.startswith(LOG_PREFIX)}:
        mutations: list[Mutation] = [marker]
        if name in namespaces:
            mutations.append(SetObjectNamespace(namespaces[name], time.time()))
        CommitLog(store, name).append_to_items(items, msgspec.msgpack.encode(mutations))
    return items


async def restore_backup(store: MetadataStore, backup: Backup) -> None:
    """Load `backup` into a store that no indexer has used, or repeat an interrupted restore."""
    await finish_restore(store, await begin_restore(store), backup, {})


async def finish_restore(
    store: MetadataStore, restore: Restore, backup: Backup, namespaces: Mapping[str, str]
) -> None:
    """`namespaces`, by chain key, are those under which objects are pinned. A leader chooses the others."""

    async def write_items(puts: Mapping[str, bytes], deleted_keys: Iterable[str] = ()) -> None:
        if not await store.transact(restore.fence, puts, list(map(get_key_range, deleted_keys))):
            raise BackupError("Another restore into this metadata store has started meanwhile")

    batches: list[dict[str, bytes]] = [{}]
    batch_bytes = 0
    for key, value in add_log_checksums(_mark_restored(store, backup, namespaces)).items():
        if batch_bytes + len(value) > BATCH_BYTES or len(batches[-1]) == BATCH_ITEM_COUNT:
            batches.append({})
            batch_bytes = 0
        batches[-1][key] = value
        batch_bytes += len(value)
    for batch in batches:
        await write_items(batch)
    # They were meant for the original, which may still need the objects that `--inherited` would delete.
    for request in await list_prune_requests(store):
        await write_items({}, [request.key])
    await write_items({FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION}, [_ATTEMPT_KEY, _DEPLOYMENT_ID_KEY])
