"""`chainfill backup` and `chainfill restore`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import run_on_store
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import DirectoryLocation, ObjectStoreLocation

if TYPE_CHECKING:
    from chainfill.metastore.backup import Backup
    from chainfill.metastore.store import MetadataStore
    from chainfill.storage.errors import ObjectStoreError

MAX_SNAPSHOT_COUNT = 3
MAX_RESTORE_REPAIR_COUNT = 256
"""The leader lists all requests every second, and a forgotten --segments leaves every segment missing."""
UNREPAIRABLE_SEGMENTS_EXIT_CODE = 3
"""The backup lacks only segments that no repair replaces."""

BackupArgument = Annotated[Path, typer.Argument(metavar="FILE", dir_okay=False, help="The backup file.")]
SegmentsOption = Annotated[
    Path | None, typer.Option("--segments", file_okay=False, help="The directory with the backup's segments.")
]


def back_up_metadata(
    path: BackupArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    segment_directory: SegmentsOption = None,
) -> None:
    """Save the metadata of a running deployment to a file, and with --segments the segments too."""
    import asyncio

    from chainfill.runtime.files import write_file
    from chainfill.storage.segment_backup import describe_unrepairable_objects

    try:
        _check_replaceable(path)
        backup, errors = _copy_snapshot(data_directory, segment_directory)
        descriptions = asyncio.run(describe_unrepairable_objects(backup)) if errors else {}
        missing_keys = {error.key for error in errors}
        if repairable_errors := [error for error in errors if error.key not in descriptions]:
            print(f"{path} is unchanged, because this backup is incomplete.")
            path = path.with_name(f"{path.name}.incomplete")
        _check_replaceable(path)
        if errors and not repairable_errors:
            _keep_earlier_backup(path, missing_keys)
        write_file(path, backup.encode(), has_concurrent_writers=True)
    except OSError as error:
        raise ChainfillError(f"Cannot write {path}: {error}") from error
    print(f"Saved {len(backup.items):,} metadata items to {path}.")
    if repairable_errors:
        run_on_store(data_directory, lambda store: _request_repairs(store, backup, repairable_errors))
        print(
            "Requested the repair of the damaged segments. Run the backup again afterwards. A chain that was "
            "removed from the config has no provider for that: add it again, or `chainfill prune` it."
        )
        _report_damaged_segments(errors)
    if errors:
        print("It lacks these missing or corrupt segments, and nothing else:")
        for key in sorted(missing_keys):
            print(f"  {key} ({descriptions[key]})")
        print(
            "No repair has replaced them. If they are lost, `chainfill prune` removed sources, raise "
            "end_block above the others, and add an archive endpoint for timestamps, fields and calls."
        )
        raise typer.Exit(UNREPAIRABLE_SEGMENTS_EXIT_CODE)


def _copy_snapshot(
    data_directory: Path, segment_directory: Path | None
) -> "tuple[Backup, list[ObjectStoreError]]":
    """Read the metadata and copy its segments. Return it with the errors of those that were not copied."""
    import asyncio

    from chainfill.runtime.files import create_directory
    from chainfill.supervisor.data_directory import read_store_locations

    errors: list[ObjectStoreError] = []
    # A prune or the garbage collection can delete a segment of the snapshot before it is copied.
    for _ in range(MAX_SNAPSHOT_COUNT):
        backup, earlier_keys = run_on_store(data_directory, _read_metadata), {error.key for error in errors}
        if segment_directory is not None:
            create_directory(segment_directory)
            objects = read_store_locations(data_directory).objects
            errors = asyncio.run(_copy_segments(backup, objects, DirectoryLocation(segment_directory)))
        if all(error.key in earlier_keys for error in errors):
            break
    return backup, errors


def _keep_earlier_backup(path: Path, missing_keys: set[str]) -> None:
    """Unless it names `missing_keys` too, it may have their rows in the segments from before a merge."""
    import asyncio
    import time

    from chainfill.metastore.backup import Backup
    from chainfill.runtime.files import write_file
    from chainfill.storage.segment_backup import list_blobs

    if not (path.exists() and (content := path.read_bytes())):
        return
    blobs = asyncio.run(list_blobs(Backup.decode(content)))
    if not missing_keys <= {blob.key for chain_blobs in blobs.values() for blob in chain_blobs}:
        kept_path = path.with_name(f"{path.name}.before-{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}")
        write_file(kept_path, content, has_concurrent_writers=True)
        print(f"Kept the earlier backup as {kept_path}.")


async def _read_metadata(store: "MetadataStore") -> "Backup":
    from chainfill.metastore.backup import create_backup

    backup = await create_backup(store)
    await store.check_store_id()  # Another store has other items at the same revision.
    return backup


async def _request_repairs(
    store: "MetadataStore", backup: "Backup", errors: "list[ObjectStoreError]"
) -> None:
    from chainfill.metastore.repair_requests import report_corrupt_object
    from chainfill.storage.segment_backup import list_blobs

    for chain_key, blobs in (await list_blobs(backup)).items():
        for key in {error.key for error in errors} & {blob.key for blob in blobs}:
            await report_corrupt_object(store, chain_key, key)


async def _copy_segments(
    backup: "Backup", source: ObjectStoreLocation, target: ObjectStoreLocation
) -> "list[ObjectStoreError]":
    from chainfill.storage.segment_backup import copy_objects

    copied_count, errors = await copy_objects(backup, source, target)
    print(f"Copied {copied_count:,} segments.")
    return errors


async def _restore_segments(
    backup: "Backup", directory: Path | None, target: ObjectStoreLocation
) -> "list[ObjectStoreError]":
    from chainfill.storage.segment_backup import register_absent_nodes

    errors = [] if directory is None else await _copy_segments(backup, DirectoryLocation(directory), target)
    if names := await register_absent_nodes(backup, target):
        print(
            f"Some segments are on no running storage node. Start {', '.join(names)}, "
            "or `chainfill drain` each one that is lost, to fetch those blocks again."
        )
    return errors


async def _request_missing_segments(
    store: "MetadataStore", backup: "Backup", location: ObjectStoreLocation
) -> None:
    """Otherwise each is fetched again only after a read has been refused for it."""
    from chainfill.metastore.repair_requests import report_corrupt_object
    from chainfill.storage.errors import ObjectStoreError
    from chainfill.storage.segment_backup import list_missing_objects

    try:
        missing_objects = await list_missing_objects(backup, location)
    except ObjectStoreError as error:
        print(f"Cannot list the segments: {error}")
        return
    for chain_key, key in missing_objects[:MAX_RESTORE_REPAIR_COUNT]:
        await report_corrupt_object(store, chain_key, key)
    if missing_objects:
        print(f"{len(missing_objects):,} segments are missing. Their blocks will be fetched again.")


def _report_damaged_segments(errors: "list[ObjectStoreError]") -> None:
    if errors:
        raise ChainfillError(
            f"{len(errors):,} segments were not copied, such as {errors[0]}. "
            "A restored deployment has to fetch their blocks again."
        )


def _check_replaceable(path: Path) -> None:
    if path.exists() and not _is_replaceable(path):
        raise ChainfillError(f"{path} exists and is not a backup of this version. Choose another FILE.")


def _is_replaceable(path: Path) -> bool:
    from chainfill.metastore.backup import Backup, BackupError

    try:
        return path.is_file() and (path.stat().st_size == 0 or bool(Backup.decode(path.read_bytes())))
    except BackupError:
        return False


def restore_metadata(
    path: BackupArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    segment_directory: SegmentsOption = None,
) -> None:
    """Load a backup into an empty metadata store. Start `cluster` or `node` with --stores-only first."""
    import asyncio

    from chainfill.api.auth.revocations import synchronize_revocations
    from chainfill.metastore.backup import Backup, BackupError, begin_restore, finish_restore
    from chainfill.metastore.connect import create_metadata_store
    from chainfill.storage.segment_backup import list_blobs, pin_objects
    from chainfill.supervisor.data_directory import (
        OBJECTS_DIRECTORY,
        check_identity,
        get_embedded_locations,
        mark_new_directory,
        read_store_locations,
        write_identity,
    )

    try:
        backup = Backup.decode(path.read_bytes())
    except (OSError, BackupError) as error:
        raise BackupError(f"Cannot read {path}: {error}") from error

    # On a new machine, the data directory of `chainfill run` holds only the copy of its segments.
    locations = get_embedded_locations(data_directory)
    if not (data_directory / OBJECTS_DIRECTORY).is_dir():
        locations = read_store_locations(data_directory)

    async def write_store() -> "tuple[list[ObjectStoreError], list[str]]":
        is_missing = segment_directory is not None and not segment_directory.is_dir()
        # Many tools that copy a backup leave out an empty directory.
        if is_missing and any((await list_blobs(backup)).values()):
            raise BackupError(f"--segments {segment_directory} is not a directory")
        async with create_metadata_store(locations.metadata) as store:
            restore = await begin_restore(store)
            # Otherwise the next start counts as the first, which fails without a reachable provider.
            if not check_identity(data_directory, {}):
                mark_new_directory(data_directory, is_restore=True)
                write_identity(data_directory, {})
            namespaces = await pin_objects(backup, locations.objects, restore.deployment_id)
            errors = await _restore_segments(backup, segment_directory, locations.objects)
            await finish_restore(store, restore, backup, namespaces)
            keys = await synchronize_revocations(store, data_directory)
            await _request_missing_segments(store, backup, locations.objects)
            return errors, [key.name for key in keys if not key.revoked]

    errors, key_names = asyncio.run(write_store())
    print(f"Restored {len(backup.items):,} metadata items from {path}.")
    if key_names:
        print(
            f"These API keys are active: {', '.join(map(repr, key_names))}. If one was revoked after the "
            "backup, and no node has kept its data directory, run `chainfill keys revoke NAME` again."
        )
    else:
        print("The backup has no active API key. Keys that were created after it are lost.")
    _report_damaged_segments(errors)
