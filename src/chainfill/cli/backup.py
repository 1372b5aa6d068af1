"""`chainfill backup` and `chainfill restore`."""

from pathlib import Path
from typing import Annotated

import typer

from chainfill.cli.run import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.errors import ChainfillError

BackupArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup file.")]


def back_up_metadata(
    path: BackupArgument, data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY
) -> None:
    """Save the metadata of a running deployment to a file. Segments stay in the object store."""
    import asyncio

    from chainfill.cluster.data_directory import read_store_locations
    from chainfill.files import write_file
    from chainfill.metadata.backup import Backup, create_backup
    from chainfill.metadata.connect import open_metadata_store

    async def read_store() -> Backup:
        async with await open_metadata_store(read_store_locations(data_directory).metadata) as store:
            return await create_backup(store)

    backup = asyncio.run(read_store())
    try:
        write_file(path, backup.encode())
    except OSError as error:
        raise ChainfillError(f"Cannot write {path}: {error}") from error
    print(f"Saved {len(backup.items):,} metadata items to {path}.")


def restore_metadata(
    path: BackupArgument, data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY
) -> None:
    """Load a backup into an empty metadata store. Start `cluster` or `node` with --stores-only first."""
    import asyncio

    from chainfill.cluster.data_directory import read_store_locations
    from chainfill.metadata.backup import Backup, BackupError, restore_backup
    from chainfill.metadata.connect import create_metadata_store

    try:
        backup = Backup.decode(path.read_bytes())
    except (OSError, BackupError) as error:
        raise BackupError(f"Cannot read {path}: {error}") from error

    async def write_store() -> None:
        async with create_metadata_store(read_store_locations(data_directory).metadata) as store:
            await restore_backup(store, backup)

    asyncio.run(write_store())
    print(f"Restored {len(backup.items):,} metadata items from {path}.")
