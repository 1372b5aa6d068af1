"""`chainfill backup` and `chainfill restore`."""

from pathlib import Path
from typing import Annotated

import typer

from chainfill.cli.run import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import run_on_store
from chainfill.runtime.errors import ChainfillError

BackupArgument = Annotated[Path, typer.Argument(metavar="FILE", dir_okay=False, help="The backup file.")]


def back_up_metadata(
    path: BackupArgument, data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY
) -> None:
    """Save the metadata of a running deployment to a file. Segments stay in the object store."""
    from chainfill.metastore.backup import create_backup
    from chainfill.runtime.files import write_file

    backup = run_on_store(data_directory, create_backup, must_exist=True)
    try:
        if path.exists() and not _is_replaceable(path):
            raise ChainfillError(f"{path} exists and is not a backup of this version. Choose another FILE.")
        write_file(path, backup.encode())
    except OSError as error:
        raise ChainfillError(f"Cannot write {path}: {error}") from error
    print(f"Saved {len(backup.items):,} metadata items to {path}.")


def _is_replaceable(path: Path) -> bool:
    from chainfill.metastore.backup import Backup, BackupError

    try:
        return path.is_file() and (path.stat().st_size == 0 or bool(Backup.decode(path.read_bytes())))
    except BackupError:
        return False


def restore_metadata(
    path: BackupArgument, data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY
) -> None:
    """Load a backup into an empty metadata store. Start `cluster` or `node` with --stores-only first."""
    import asyncio

    from chainfill.metastore.backup import Backup, BackupError, restore_backup
    from chainfill.metastore.connect import create_metadata_store
    from chainfill.supervisor.data_directory import (
        OBJECTS_DIRECTORY,
        get_embedded_locations,
        read_store_locations,
    )

    try:
        backup = Backup.decode(path.read_bytes())
    except (OSError, BackupError) as error:
        raise BackupError(f"Cannot read {path}: {error}") from error

    # On a new machine, the data directory of `chainfill run` holds only the copy of its segments.
    locations = get_embedded_locations(data_directory)
    if not (data_directory / OBJECTS_DIRECTORY).is_dir():
        locations = read_store_locations(data_directory)

    async def write_store() -> None:
        async with create_metadata_store(locations.metadata) as store:
            await restore_backup(store, backup)

    asyncio.run(write_store())
    print(f"Restored {len(backup.items):,} metadata items from {path}.")
