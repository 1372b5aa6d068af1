"""The API key with which commands on a node reach that node's own API servers.

It is random for each start, so it is valid on no other node and is worthless once the node has stopped.
"""

import contextlib
import os
import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec
import psutil

from chainfill.runtime.files import write_file
from chainfill.supervisor.topology import NodePlan, Role, get_connect_host

LOCAL_API_FILE = "local_api.json"


class LocalApi(msgspec.Struct, frozen=True):
    urls: list[str]
    key: str
    process_id: int | None = None
    """Of the supervisor. The file outlives it."""

    @property
    def is_running(self) -> bool:
        return self.process_id is not None and psutil.pid_exists(self.process_id)


def create_local_api(data_directory: Path, plans: Iterable[NodePlan]) -> LocalApi:
    urls = [
        f"http://{get_connect_host(plan.api_bind_host)}:{plan.peer.base_port}"
        for plan in plans
        if Role.API in plan.roles
    ]
    local_api = LocalApi(urls, secrets.token_urlsafe(32), os.getpid())
    # A node with a full disk must still start and serve.
    with contextlib.suppress(OSError):
        write_file(data_directory / LOCAL_API_FILE, msgspec.json.encode(local_api), is_durable=False)
    return local_api


def read_local_api(data_directory: Path) -> LocalApi | None:
    """Return None unless `data_directory` is a data directory that this user may read."""
    try:
        return msgspec.json.decode((data_directory / LOCAL_API_FILE).read_bytes(), type=LocalApi)
    except (OSError, msgspec.DecodeError):
        return None
