"""Opens the metadata store that a location names."""

from chainfill.metastore.backends.sqlite import SqliteStore
from chainfill.metastore.manifest import FORMAT_VERSION
from chainfill.metastore.store import FORMAT_VERSION_KEY, STORE_ID_KEY, MetadataStore, create_store_id
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import MetadataLocation, SqliteLocation

RESTORING = b"restoring"
RESTORED_KEY = "restored"
"""Present in a store that was restored. Its consumers may have read logs that the backup lacks."""
READABLE_FORMAT_VERSIONS = [b"%d" % version for version in range(1, FORMAT_VERSION + 1)]


class FormatVersionError(ChainfillError):
    """The store has no format version, or one that this version of chainfill cannot read."""


def create_metadata_store(location: MetadataLocation, parent: MetadataStore | None = None) -> MetadataStore:
    """Return a client without contacting the store.

    `parent` has the same location and event loop, and is closed later. Its connections to etcd are shared.
    """
    if isinstance(location, SqliteLocation):
        return SqliteStore(location.path)
    # Deferred: `chainfill run` starts sooner without gRPC.
    from chainfill.metastore.backends.etcd.store import EtcdStore

    return EtcdStore(location, parent if isinstance(parent, EtcdStore) else None)


async def open_metadata_store(
    location: MetadataLocation, must_exist: bool = False, parent: MetadataStore | None = None
) -> MetadataStore:
    """Connect and check the format version. An empty store is given one, or with `must_exist` is refused."""
    store = create_metadata_store(location, parent)
    expected = str(FORMAT_VERSION).encode()
    try:
        while (found := await store.get(FORMAT_VERSION_KEY)) is None:
            if must_exist:
                raise FormatVersionError(
                    "The metadata store is empty. Start chainfill first, or run `chainfill restore`."
                )
            puts = {FORMAT_VERSION_KEY: expected, STORE_ID_KEY: create_store_id()}
            await store.transact({FORMAT_VERSION_KEY: None}, puts)
        if found == RESTORING:
            raise FormatVersionError(
                "A restore of the metadata is incomplete. Run `chainfill restore` again."
            )
        if found not in READABLE_FORMAT_VERSIONS:
            raise FormatVersionError(
                f"The metadata store has format version {found.decode(errors='replace')}, "
                f"and this version of chainfill reads only format versions 1 to {FORMAT_VERSION}"
            )
        await store.check_store_id()
    except BaseException:
        await store.close()
        raise
    return store


async def check_current_format(store: MetadataStore) -> None:
    """Raise while an earlier release may lead, since it would carry out only a part of a request."""
    if (version := await store.get(FORMAT_VERSION_KEY)) in READABLE_FORMAT_VERSIONS[:-1]:
        assert version is not None
        raise FormatVersionError(
            f"The deployment runs an earlier release, with store format {version.decode()}, so nothing was "
            "changed. Restart it with this version first, or use the command of that release."
        )


async def ensure_store_id(store: MetadataStore) -> None:
    """Give an id to a store of an earlier release. Call this before starting a process that compares it."""
    if await store.get(STORE_ID_KEY) is None:
        await store.transact({STORE_ID_KEY: None}, {STORE_ID_KEY: create_store_id()})


async def raise_format_version(store: MetadataStore) -> None:
    """Keep earlier releases from opening the store, before entries that they cannot read are written."""
    while (version := await store.get(FORMAT_VERSION_KEY)) in READABLE_FORMAT_VERSIONS[:-1]:
        await store.transact({FORMAT_VERSION_KEY: version}, {FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION})
