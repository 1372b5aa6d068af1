"""What a node waits for in the metadata store before it starts its indexer processes."""

import asyncio
import logging

from chainfill.metastore.connect import READABLE_FORMAT_VERSIONS, RESTORING
from chainfill.metastore.election import (
    ELECTION_PREFIX,
    RENEWAL_TIMEOUT_SECONDS,
    get_leader,
    is_obsolete_leader,
)
from chainfill.metastore.store import FORMAT_VERSION_KEY, MetadataStore
from chainfill.metastore.stored_config import CONFIG_KEY, RESTORED_CONFIG_KEY, WrongSecretError, decode_config
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, describe_version_mismatch
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.waiting import Waiter

logger = logging.getLogger(__name__)


async def wait_for_initialization(store: MetadataStore, reason: str) -> None:
    """Wait while `store` is empty, and then for its restore, which needs this node's stores to run."""
    waiter = Waiter()
    versions: list[bytes | None] = [None]
    while await store.get(FORMAT_VERSION_KEY) in versions:
        versions = [None, RESTORING]
        await waiter.sleep(reason)


async def wait_for_compatible_leader(store: MetadataStore, secret: str) -> None:
    """Wait while a leader with another protocol version or secret is running.

    The node does not exit, because its etcd member and storage keep that leader's cluster available.
    """
    logged_reason = None
    while (reason := await _find_incompatibility(store, secret)) is not None:
        election_items = await store.get_prefix(ELECTION_PREFIX)
        await asyncio.sleep(RENEWAL_TIMEOUT_SECONDS)
        if await store.get_prefix(ELECTION_PREFIX) == election_items:
            return
        if reason != logged_reason and reason == await _find_incompatibility(store, secret):
            logger.error("%s This node's coordinator, workers and API wait until that leader stops.", reason)
            logged_reason = reason


async def wait_for_config_migration(store: MetadataStore) -> None:
    """A migration fences the earlier release, so a node that cannot lead leaves it to one that can."""
    waiter = Waiter()
    while await store.get(FORMAT_VERSION_KEY) in READABLE_FORMAT_VERSIONS[:-1]:
        await waiter.sleep("The store has an earlier format. This node waits for an upgraded coordinator.")


async def check_secret(store: MetadataStore, secret: str, can_lead: bool) -> None:
    """Raise `WrongSecretError`, except after a restore: then the first coordinator's secret counts."""
    waiter = Waiter()
    while True:
        # In this order, since the start that replaces the secret deletes the key.
        is_restored = await store.get(RESTORED_CONFIG_KEY) is not None
        if (is_restored and can_lead) or not await _has_other_secret(store, secret):
            return
        if not is_restored:
            raise WrongSecretError
        await waiter.sleep("The restored config has another secret. This node waits for a coordinator.")


async def _has_other_secret(store: MetadataStore, secret: str) -> bool:
    content = await store.get(CONFIG_KEY)
    return content is not None and decode_config(derive_config_key(secret), content) is None


async def _find_incompatibility(store: MetadataStore, secret: str) -> str | None:
    leader = await get_leader(store)
    if (
        leader is not None
        and leader.protocol_version != PROTOCOL_VERSION
        and not await is_obsolete_leader(store, leader)
    ):
        return describe_version_mismatch(f"The leader {leader.node}", leader.protocol_version)
    if await _has_other_secret(store, secret):
        return "The leader has another secret."
    return None
