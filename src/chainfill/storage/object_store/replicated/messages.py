"""The HTTP interface of a storage node. Bodies other than object content are MessagePack.

| Request | Effect |
|---|---|
| `GET /<disk id>/status` | `NodeStatus` |
| `GET /<disk id>/inventory/<prefix>` | `Inventory` |
| `GET /<disk id>/objects/<key>?start&stop` | The bytes of a copy, unverified |
| `PUT /<disk id>/objects/<key>?checksum` | Verifies and syncs a new copy |
| `POST /<disk id>/objects/<key>?checksum&size` with a `SharedContent` | The same, from memory |
| `POST /<disk id>/verify` with an `ObjectBlob` | Checks the copy, and discards a corrupt one |
| `POST /<disk id>/fetch` with an `ObjectBlob` | Ensures an intact and synced copy |
| `POST /<disk id>/delete` with a `Deletion` | Deletes copies |

A node refuses requests for another disk id. `MISSING_STATUS` means that no intact copy exists,
or that it cannot open the `SharedContent`.
"""

from msgspec import Struct

from chainfill.settings import EtcdLocation, MetadataLocation

MISSING_STATUS = 410
"""Not 404, which a node of another version would also send for an unknown route."""
MAX_OBJECT_BYTES = 1 << 40


class NodeStatus(Struct, frozen=True):
    disk_id: int
    incarnation: str
    """Changes whenever the node may have lost a copy: at its start, and when it finds a corrupt one."""
    free_bytes: int
    """What it still accepts."""
    pending_bytes: int = 0
    """Of the copies that it is receiving or writing."""
    is_read_only: bool = False


class InventoryVersion(Struct, frozen=True):
    process_id: str
    confirmation_count: int


class Inventory(Struct, frozen=True):
    status: NodeStatus
    version: InventoryVersion
    keys: frozenset[str]


class Deletion(Struct, frozen=True):
    keys: list[str]
    version: InventoryVersion | None = None
    """Copies that the node has confirmed to anyone since this inventory are kept. None for garbage."""
    key_prefix: str | None = None
    """Of the sender's metadata store. The one from before a restore may still have a leader."""


def get_key_prefix(location: MetadataLocation) -> str:
    return location.key_prefix if isinstance(location, EtcdLocation) else ""
