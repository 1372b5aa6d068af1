"""How commands with `--data-dir` reach a deployment: through its metadata store."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.store import MetadataStore
    from chainfill.settings import MetadataLocation

ResultT = TypeVar("ResultT")

LEADER_TIMEOUT_SECONDS = 30.0
FIRST_START_TIMEOUT_SECONDS = 20.0


def run_on_store(data_directory: Path, action: Callable[["MetadataStore"], Awaitable[ResultT]]) -> ResultT:
    import asyncio
    import contextlib

    from chainfill.metastore.connect import open_metadata_store
    from chainfill.metastore.store import MetadataUnavailableError
    from chainfill.settings import SqliteLocation
    from chainfill.supervisor.data_directory import (
        check_embedded_metadata,
        is_first_start,
        read_store_locations,
    )

    async def run_action() -> ResultT:
        location = read_store_locations(data_directory).metadata
        # A script may run the command while the node's first start has not created the store yet.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FIRST_START_TIMEOUT_SECONDS):
                while is_first_start(data_directory) and await _is_empty(location):
                    await asyncio.sleep(0.1)
        if isinstance(location, SqliteLocation):
            await check_embedded_metadata(data_directory, location)
        async with await open_metadata_store(location, must_exist=True) as store:
            return await action(store)

    try:
        return asyncio.run(run_action())
    except MetadataUnavailableError as error:
        raise ChainfillError(
            f"Cannot reach the metadata store of {data_directory}. Is the deployment running? {error}"
        ) from error


async def _is_empty(location: "MetadataLocation") -> bool:
    from chainfill.metastore.connect import create_metadata_store
    from chainfill.metastore.store import FORMAT_VERSION_KEY

    async with create_metadata_store(location) as store:
        return await store.get(FORMAT_VERSION_KEY) is None


async def open_replica(store: "MetadataStore", chain_name: str) -> "ChainReplica":
    """Return the synchronized replica of a configured chain."""
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.stored_config import read_definitions

    chains = await read_definitions(store)
    if chain_name not in chains:
        raise ChainfillError(f"Unknown chain {chain_name!r}. The chains are: {', '.join(chains)}")
    replica = ChainReplica(store, chains[chain_name].key)
    await replica.synchronize()
    return replica


async def wait_for_state(
    store: "MetadataStore",
    replica: "ChainReplica",
    predicate: Callable[["ChainState"], bool],
    request_key: str | None = None,
    get_activity: Callable[["ChainState"], object] = lambda state: state.sequence,
    *,
    read_failure: Callable[[], Awaitable[str | None]] | None = None,
    requires_config: bool = False,
    config_version: str | None = None,
    stall_timeout: float | None = None,
) -> None:
    """Wait for `predicate`, unless the chain has no leader or is stalled for `LEADER_TIMEOUT_SECONDS`.

    The leader must also have deleted `request_key`. A stall does not count while `get_activity` changes.
    `stall_timeout` replaces that time for a stall.
    `read_failure` returns what blocks a request that does not depend on the chain's stall.
    With `requires_config`, the removal of the chain from the config is an error. So is a config
    of the chain with another version than `config_version`, if that is set.
    """
    import time

    from chainfill.metastore.coordinators import read_leader_heartbeat
    from chainfill.metastore.progress import get_progress
    from chainfill.metastore.stored_config import read_definitions

    previous_activity, activity_time = None, time.monotonic()
    while True:
        is_pending = request_key is not None and await store.get(request_key) is not None
        await replica.synchronize()
        state = replica.state
        if not is_pending and predicate(state):
            return
        if requires_config:
            versions = {item.key: item.version for item in (await read_definitions(store)).values()}
            if replica.chain_key not in versions:
                raise ChainfillError(f"A later config has removed chain {replica.chain_key}.")
            if config_version not in (None, versions[replica.chain_key]):
                raise ChainfillError(
                    f"{replica.chain_key}: config version {config_version} was replaced by a later config."
                )
        stall_reason = await read_failure() if read_failure else state.stall_reason
        # Under a low rate limit, a healthy leader may commit nothing for minutes.
        heartbeat = None if stall_reason else await read_leader_heartbeat(store, replica.chain_key)
        activity = get_activity(state), heartbeat
        progress = await get_progress(store)
        # Each restart of a failed chain commits an entry, which is no progress.
        failure_reason = progress.failure_reasons.get(replica.chain_key) if progress else None
        timeout = (
            stall_timeout if stall_timeout and stall_reason and not failure_reason else LEADER_TIMEOUT_SECONDS
        )
        if activity != previous_activity and failure_reason is None:
            previous_activity, activity_time = activity, time.monotonic()
        elif time.monotonic() - activity_time > timeout:
            cause = failure_reason or stall_reason or "no leader is running"
            raise ChainfillError(
                f"No progress for {timeout:g} seconds: {cause}. "
                "The request is saved, and is carried out when the deployment can go on."
            )
        await replica.log.wait_for_entries(state.sequence, 0.5)
