"""Reports how a node's file differs from the config in use, in the log and to the node's API processes.

They have no key for the stored URLs, so the supervisor compares, and leaves the text in a file.
"""

import asyncio
import contextlib
import logging
import shlex
from collections.abc import AsyncIterator
from pathlib import Path

from chainfill.metastore.active_config import RETRY_SECONDS, read_node_chains
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.metastore.stored_config import CONFIG_KEY, decode_config
from chainfill.model.config.changes import describe_changes
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.loader import list_abi_paths
from chainfill.model.config.model import ChainConfig
from chainfill.query.views.config import load_config
from chainfill.runtime.files import write_file
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import CONFIG_WARNING_FILE, get_modification_time
from chainfill.supervisor.topology import NodePlan

logger = logging.getLogger(__name__)

FILE_POLL_SECONDS = 1.0


def read_abi_times(config_path: Path) -> dict[Path, float]:
    abi_paths = list_abi_paths(config_path) if config_path.is_file() else []
    return {path: get_modification_time(path) for path in abi_paths}


class ConfigComparison:
    def __init__(
        self, node: str, secret: str, config_path: Path, data_directory: Path, chains: dict[str, ChainConfig]
    ) -> None:
        """`chains` are those of the file at the node's start."""
        self._node = node
        self._key = derive_config_key(secret)
        self._config_path = config_path.absolute()
        self._data_directory = data_directory
        self._started_chains = chains
        self._content: bytes | None = None
        self._file_times: dict[Path, float] = {}
        """Of the file and its ABIs, at the last refresh."""
        self._warning = ""

    async def refresh(self, store: MetadataStore) -> None:
        file_times, content = await asyncio.to_thread(self._read_file_times), await store.get(CONFIG_KEY)
        warning = self._warning
        if (stored := decode_config(self._key, content)) is not None:
            in_use = await read_node_chains(store, self._key, self._node, stored)
            warning = await asyncio.to_thread(self._describe_difference, in_use)
        if warning and warning != self._warning:
            logger.warning("%s", warning)
        self._file_times, self._content, self._warning = file_times, content, warning
        with contextlib.suppress(OSError):  # A full disk is no reason to stop.
            write_file(self._data_directory / CONFIG_WARNING_FILE, warning.encode(errors="replace"), False)

    async def follow(self, store: MetadataStore) -> None:
        """Refresh after each change of the stored config or of the files, until cancelled."""
        stored_value = self._content

        def has_changed(value: bytes) -> bool:
            nonlocal stored_value
            stored_value = value
            return value != self._content

        while True:
            await store.wait_for_value(CONFIG_KEY, has_changed, FILE_POLL_SECONDS)
            is_edited = any(get_modification_time(path) != time for path, time in self._file_times.items())
            if is_edited or stored_value != self._content:
                with contextlib.suppress(MetadataUnavailableError):
                    await self.refresh(store)
                if stored_value != self._content:
                    await asyncio.sleep(RETRY_SECONDS)

    def _read_file_times(self) -> dict[Path, float]:
        times = {self._config_path: get_modification_time(self._config_path)}
        return times | read_abi_times(self._config_path)

    def _describe_difference(self, in_use: dict[str, ChainConfig]) -> str:
        path = self._config_path
        try:
            # A pipe can be read only once.
            chains = load_config(path, in_use).chains if path.is_file() else self._started_chains
        except ConfigError as error:
            # It may quote the file, which API clients must not see.
            logger.warning("%s", error)
            return f"The stored config is in use. The file of {self._node} is invalid; its log has the cause."
        if not (changes := "; ".join(describe_changes(in_use, chains))):
            return ""
        command = shlex.join(["chainfill", "apply", str(path), "--data-dir", str(self._data_directory)])
        return (
            f"The stored config is in use, and differs from the file of {self._node}. "
            f"`{command}` would change it ({changes})."
        )


@contextlib.asynccontextmanager
async def report_config_differences(
    plan: NodePlan,
    store: MetadataStore,
    config_path: Path,
    data_directory: Path,
    chains: dict[str, ChainConfig],
) -> AsyncIterator[None]:
    comparison = ConfigComparison(plan.name, plan.secret, config_path, data_directory.absolute(), chains)
    async with asyncio.TaskGroup() as group:
        with contextlib.suppress(MetadataUnavailableError):
            await comparison.refresh(store)
        task = group.create_task(comparison.follow(store))
        yield
        task.cancel()
