"""The files at the top of a data directory: its lock, identity, secret and store locations."""

import contextlib
import dataclasses
import fcntl
import functools
import os
import secrets
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from chainfill.metastore.backends.sqlite import SqliteStore
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import create_directory, write_file
from chainfill.runtime.tls import ClusterTls
from chainfill.settings import DirectoryLocation, EtcdLocation, ReplicatedLocation, S3Location, SqliteLocation
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.topology import NodePlan, StoreLocations

LOCK_FILE = "lock"
IDENTITY_FILE = "identity.json"
SECRET_FILE = "secret"
STORES_FILE = "stores.json"
OBJECTS_DIRECTORY = "objects"
PEERS_OPTION = "--peers named"
SECRET_OPTION = "a secret with fingerprint"
NEW_DIRECTORY_FILE = "is_new"
"""Exists from the first start until the node has joined the store. Empty, except for a restore."""
METADATA_MARKER_FILE = "has_metadata"
"""Exists once `metadata/` has held a store."""
CONFIG_WARNING_FILE = "config_warning"


class DataDirectoryError(ChainfillError):
    """The data directory is in use, unusable, or belongs to another deployment."""


@contextlib.contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Hold the directory's lock. No child process inherits it, so it ends with the supervisor."""
    with contextlib.ExitStack() as cleanup:
        try:
            create_directory(directory)
            file = cleanup.enter_context((directory / LOCK_FILE).open("a+b", buffering=0))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            owner = (directory / LOCK_FILE).read_text(errors="replace").strip() or "unknown"
            raise DataDirectoryError(
                f"Data directory {directory} is already in use by another chainfill (process {owner})"
            ) from None
        except OSError as error:
            raise DataDirectoryError(f"Cannot use data directory {directory}: {error}") from error
        # The process id only serves the message above, so a full disk is no reason to stop.
        with contextlib.suppress(OSError):
            file.truncate(0)
            file.write(b"%d\n" % os.getpid())
        yield


def check_identity(directory: Path, identity: Mapping[str, str], is_restore: bool = False) -> bool:
    """Refuse options that contradict the stored data. Return whether the directory was started before."""
    stored = _read_json(directory / IDENTITY_FILE)
    if (
        is_restore
        and stored
        and PEERS_OPTION in stored
        and not (directory / "metadata" / "member" / "wal").exists()
    ):
        # Only etcd's log holds the names. The storage nodes register again, and placements name disk ids.
        stored = {option: value for option, value in stored.items() if option not in (PEERS_OPTION, "--name")}
    for option, value in identity.items():
        if stored is not None and stored.get(option, value) != value:
            raise DataDirectoryError(
                f"Data directory {directory} was created with {option} {stored[option]}, not {value}. "
                "Start it as before, or use another --data-dir."
                + " To change the secret, stop all nodes and start them once with --replace-secret."
                * (option == SECRET_OPTION)
            )
    return stored is not None


def write_identity(directory: Path, identity: Mapping[str, str]) -> None:
    write_file(directory / IDENTITY_FILE, msgspec.json.format(msgspec.json.encode(identity)))


def mark_new_directory(directory: Path, is_restore: bool) -> None:
    write_file(directory / NEW_DIRECTORY_FILE, b"restore" if is_restore else b"")


def is_first_start(directory: Path) -> bool:
    """Tell whether the node in `directory` has neither joined a metadata store nor awaits a restored one."""
    try:
        return not (directory / NEW_DIRECTORY_FILE).read_bytes()
    except FileNotFoundError:
        return False


def get_modification_time(path: Path) -> float:
    """Return 0 for a missing file."""
    try:
        return path.stat().st_mtime
    except (OSError, ValueError):
        return 0.0


def record_metadata(directory: Path) -> None:
    with contextlib.suppress(OSError):  # A full disk is no reason to stop.
        write_file(directory / METADATA_MARKER_FILE, b"")


def describe_lost_metadata(disk_description: str, marker_path: Path) -> str:
    return (
        f"This deployment had metadata, but the metadata store is empty in {disk_description}. Put it back, "
        f"run `chainfill restore`, or delete {marker_path} (on every node) and restart "
        "to index everything again."
    )


async def check_embedded_metadata(directory: Path, location: SqliteLocation) -> None:
    """Refuse to create an empty store, which has no API keys, in place of a lost one."""
    marker_path = directory / METADATA_MARKER_FILE
    if not marker_path.exists():
        return
    # Any command that reads the store creates its file.
    async with SqliteStore(location.path) as store:
        items = await store.get_range("\0", "\U0010ffff", limit=1)
    if not items:
        raise DataDirectoryError(describe_lost_metadata(str(location.path.parent), marker_path))


def load_local_secret(directory: Path) -> str:
    """Return the secret of a deployment on one machine, which is generated at its first start."""
    path = directory / SECRET_FILE
    if not path.exists():
        write_file(path, secrets.token_hex(32).encode())
    return path.read_text().strip()


def write_store_access(directory: Path, plan: NodePlan) -> None:
    """Save what other commands need to use the stores of `plan`."""
    fields = {**dataclasses.asdict(plan.stores), "config_key": derive_config_key(plan.secret).hex()}
    write_file(directory / STORES_FILE, msgspec.json.format(msgspec.json.encode(fields, enc_hook=str)))


def read_config_key(data_directory: Path) -> bytes:
    """Return the `ProcessSettings.config_key` of the deployment in `data_directory`."""
    if (key := _read_store_access(data_directory).get("config_key")) is None:
        raise DataDirectoryError(
            f"{data_directory} was last started by chainfill 0.1.0. Restart it with this version first."
        )
    return bytes.fromhex(key)


def read_store_locations(data_directory: Path) -> StoreLocations:
    """Return the stores that `run`, `cluster` or `node` last used with `data_directory`."""
    stored = _read_store_access(data_directory)
    if "path" in stored["metadata"]:
        # The directory may have been moved or copied since the paths were written.
        return get_embedded_locations(data_directory)
    convert = functools.partial(msgspec.convert, dec_hook=lambda _, text: Path(text))
    metadata, objects = convert(stored["metadata"], EtcdLocation), stored["objects"]
    if "bucket" in objects:
        return StoreLocations(metadata, convert(objects, S3Location), stored["replication_factor"])
    location = ReplicatedLocation(
        metadata,
        convert(objects["tls"], ClusterTls),
        objects["replication_factor"],
        objects["addresses"],
        socket_directory=Path(objects["socket_directory"]),
        socket_nodes=tuple(objects["socket_nodes"]),
        garage=convert(objects["garage"], S3Location),
    )
    return StoreLocations(metadata, location, location.replication_factor)


def get_embedded_locations(directory: Path) -> StoreLocations:
    return StoreLocations(
        SqliteLocation(directory / "metadata" / "metadata.sqlite"),
        DirectoryLocation(directory / OBJECTS_DIRECTORY),
        1,
    )


def _read_store_access(data_directory: Path) -> dict[str, Any]:
    stored = _read_json(data_directory / STORES_FILE)
    if stored is None:
        raise DataDirectoryError(
            f"{data_directory} is not a chainfill data directory: it has no {STORES_FILE}. "
            "Pass the --data-dir of `chainfill run`, `cluster` or `node`."
        )
    return stored


def _read_json(path: Path) -> dict[str, Any] | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise DataDirectoryError(f"Cannot read {path}: {error}") from error
