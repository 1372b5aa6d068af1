"""Finds the objects of a metadata backup that an object store lacks, and copies them from another."""

import contextlib
import tempfile
from collections.abc import Iterator
from operator import attrgetter
from pathlib import Path

from chainfill.metastore.backends.sqlite import SqliteStore
from chainfill.metastore.backup import Backup, restore_backup
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.manifest import DerivedPage, ObjectBlob
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.metastore.object_keys import create_namespace, get_pin_prefix
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.storage_nodes import StorageNode, register_storage_node
from chainfill.settings import ObjectStoreLocation
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.interface import ObjectStore
from chainfill.storage.object_store.replicated.store import ReplicatedStore

CONCURRENT_COPIES = 4


async def _load_states(backup: Backup) -> dict[str, ChainState]:
    states = {}
    with tempfile.TemporaryDirectory() as directory:
        async with SqliteStore(Path(directory) / "metadata.sqlite") as store:
            await restore_backup(store, backup)
            for chain_key in await list_log_names(store):
                await (replica := ChainReplica(store, chain_key)).synchronize()
                states[chain_key] = replica.state
    return states


def _iterate_absent_pages(state: ChainState) -> Iterator[tuple[DerivedPage, ObjectBlob]]:
    """The catalog omits their objects, of which a backup may have the only copy."""
    for timeline in state.derived.values() if state.objects.history.absent_keys else ():
        for page in timeline.pages:
            yield from ((page, blob) for blob in page.object_blobs if blob.key not in state.objects.blobs)


async def list_blobs(backup: Backup) -> dict[str, list[ObjectBlob]]:
    """Return the objects that `backup` names, by chain key."""
    return {
        chain_key: [
            *map(state.objects.locate_blob, state.objects.blobs),
            *{blob.key: blob for _, blob in _iterate_absent_pages(state)}.values(),
        ]
        for chain_key, state in (await _load_states(backup)).items()
    }


async def describe_unrepairable_objects(backup: Backup) -> dict[str, str]:
    """Describe, by key, the objects that no config needs, and the pages that were known to be damaged."""
    descriptions: dict[str, str] = {}
    needed_keys: set[str] = set()
    for chain_key, state in (await _load_states(backup)).items():
        name = state.definitions[-1].name if state.definitions else chain_key
        for record in state.records.values():
            keys = [blob.key for blob in record.object_blobs]
            if find_last_needed_block(state, record) is None:
                blocks = f"{name}, blocks {record.first_block:,} to {record.last_block:,}"
                descriptions |= dict.fromkeys(keys, blocks)
            else:
                needed_keys.update(keys)
        for page, blob in _iterate_absent_pages(state):
            blocks = f"blocks {page.first_block:,} to {page.last_block:,}"
            descriptions[blob.key] = f"{name}, transaction fields or call results of {blocks}"
        for item in state.timestamps.pages:
            # Its repair ends only once an endpoint has served its first header.
            if (
                isinstance(item.blob, ObjectBlob)
                and RepairRequest(chain_key, item.blob.key).key in backup.items
            ):
                blocks = f"blocks {item.first_block:,} to {item.last_block:,}"
                descriptions[item.blob.key] = f"{name}, timestamps of {blocks}"
    return {key: blocks for key, blocks in descriptions.items() if key not in needed_keys}


async def _find_blobs(backup: Backup, objects: ObjectStore) -> dict[ObjectBlob, bool]:
    """Tell for each object of `backup` whether `objects` lists its key."""
    blobs = [blob for chain_blobs in (await list_blobs(backup)).values() for blob in chain_blobs]
    namespaces = {blob.key.partition("/")[0] for blob in blobs}
    present = {key for namespace in namespaces for key in await objects.list_keys(f"{namespace}/")}
    return {blob: blob.key in present for blob in blobs}


async def _is_intact(objects: ObjectStore, blob: ObjectBlob) -> bool:
    try:
        await objects.verify_blob(blob)
    except (MissingObjectError, CorruptObjectError):
        return False
    return True


async def pin_objects(backup: Backup, location: ObjectStoreLocation, deployment_id: str) -> dict[str, str]:
    """Keep an original on the same store from deleting the objects of `backup`. Return the namespaces."""
    namespaces = {}
    async with contextlib.aclosing(open_object_store(location)) as objects:
        for chain_key, blobs in ({} if objects.is_exclusive else await list_blobs(backup)).items():
            if blobs:
                namespaces[chain_key] = create_namespace(chain_key, deployment_id)
                content = "\n".join(blob.key for blob in blobs).encode()
                await objects.put(get_pin_prefix(chain_key) + namespaces[chain_key], content)
    return namespaces


async def list_missing_objects(backup: Backup, location: ObjectStoreLocation) -> list[tuple[str, str]]:
    """Return the chain key and the key of each object of a needed record that the store lacks, oldest first.

    Storage nodes may yet start, and the replication reports their losses anyway.
    """
    async with contextlib.aclosing(open_object_store(location)) as objects:
        if isinstance(objects, ReplicatedStore):
            return []
        missing_keys = {
            blob.key for blob, is_listed in (await _find_blobs(backup, objects)).items() if not is_listed
        }
    return [
        (chain_key, blob.key)
        for chain_key, state in (await _load_states(backup) if missing_keys else {}).items()
        for record in sorted(state.records.values(), key=attrgetter("first_block"))
        for blob in record.object_blobs
        if blob.key in missing_keys and find_last_needed_block(state, record) is not None
    ]


async def register_absent_nodes(backup: Backup, location: ObjectStoreLocation) -> list[str]:
    """If the running storage nodes lack an object of `backup`, list its other nodes as down. Return these.

    Otherwise the object would count as lost. Any of them may hold it, since copies move after a backup.
    """
    async with contextlib.aclosing(open_object_store(location)) as objects:
        if not isinstance(objects, ReplicatedStore):
            return []
        names = backup.disk_ids.keys() - {node.name for node in await objects.membership.read_nodes("")}
        if not names or all((await _find_blobs(backup, objects)).values()):
            return []
        for name in names:
            await register_storage_node(
                objects.membership.store, StorageNode(name, "", backup.disk_ids[name])
            )
        return sorted(names)


async def copy_objects(
    backup: Backup, source_location: ObjectStoreLocation, target_location: ObjectStoreLocation
) -> tuple[int, list[ObjectStoreError]]:
    """Copy the objects that are not intact in the target. Return their number, and the source's errors."""
    async with (
        contextlib.aclosing(open_object_store(source_location)) as source,
        contextlib.aclosing(open_object_store(target_location)) as target,
    ):
        queue = iter((await _find_blobs(backup, target)).items())
        copied_count, errors = 0, list[ObjectStoreError]()

        async def copy_queued_objects() -> None:
            nonlocal copied_count
            for blob, is_listed in queue:
                if is_listed and await _is_intact(target, blob):
                    continue
                try:
                    await target.write_blob(blob, await source.read_whole_blob(blob))
                    copied_count += 1
                except (MissingObjectError, CorruptObjectError) as error:
                    errors.append(error)

        await gather_or_cancel(copy_queued_objects() for _ in range(CONCURRENT_COPIES))
    return copied_count, errors
