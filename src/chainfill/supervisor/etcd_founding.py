"""The id of the Raft cluster to which a member's disk belongs.

A restore founds a new cluster, whose terms start at 1 again. So the log of a disk from before the restore
can look more advanced. A cluster that was founded before store format 3 gets its id at the upgrade.
"""

import secrets
import time
from pathlib import Path

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.metastore.backends.etcd.messages import (
    Comparison,
    Operation,
    Put,
    RangeRequest,
    TransactionRequest,
)
from chainfill.runtime.files import write_file
from chainfill.supervisor.etcd_recovery import PENDING_FOUNDING_ID, UPGRADE_ID_PREFIX
from chainfill.supervisor.etcd_server import CALL_TIMEOUT_SECONDS

_KEY = b"founding_id"
"""Outside the store's prefix, so no backup has it."""


class FoundingFile:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "founding_id"

    def read_id(self) -> str | None:
        try:
            return self._path.read_text(errors="replace")
        except FileNotFoundError:
            return None

    def write_id(self, founding_id: str | None) -> None:
        if founding_id is None:
            self._path.unlink(missing_ok=True)
        else:
            write_file(self._path, founding_id.encode())

    async def update_id(self, client: EtcdClient, url: str, is_upgrade: bool = False) -> None:
        """Copy the id from the running member at `url`. The first founder or upgraded member chooses it."""
        if is_upgrade or self.read_id() == PENDING_FOUNDING_ID:
            prefix = UPGRADE_ID_PREFIX if is_upgrade else ""
            put = Put(_KEY, f"{prefix}{time.time_ns():020d}-{secrets.token_hex(4)}".encode())
            request = TransactionRequest([Comparison(_KEY, version=0)], [Operation(put=put)])
            await client.call(url, request, CALL_TIMEOUT_SECONDS)
        reply = await client.call(url, RangeRequest(_KEY, is_serializable=True), CALL_TIMEOUT_SECONDS)
        if reply.items:
            self.write_id(reply.items[0].value.decode(errors="replace"))
