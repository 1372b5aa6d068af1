"""What a node's start does to the stored config. `metastore.node_config` has the rule."""

import contextlib
import dataclasses
import logging
from collections.abc import Sequence

from chainfill.metastore.connect import READABLE_FORMAT_VERSIONS
from chainfill.metastore.election import LEADER_KEY, encode_resignation
from chainfill.metastore.legacy_config import (
    LEGACY_CONFIG_KEY,
    LEGACY_DIGEST_PREFIX,
    apply_default_assurance,
    decode_legacy_config,
    list_legacy_node_keys,
    read_legacy_start,
    recover_legacy_definitions,
)
from chainfill.metastore.manifest import FORMAT_VERSION
from chainfill.metastore.node_config import (
    NODE_START_PREFIX,
    NodeStart,
    can_fast_forward,
    discard_unstored_ids,
    fast_forward_config,
    summarize_file,
)
from chainfill.metastore.store import (
    FORMAT_VERSION_KEY,
    STORE_ID_KEY,
    MetadataStore,
    MetadataUnavailableError,
    create_store_id,
    get_key_range,
    get_prefix_range,
)
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    RESTORED_CONFIG_KEY,
    StoredConfig,
    WrongSecretError,
    build_config_value,
    decode_config,
    decrypt_value,
    encrypt_value,
)
from chainfill.model.config.changes import describe_changes
from chainfill.model.config.model import ChainConfig
from chainfill.supervisor.credentials import derive_config_key

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class StartingNode:
    names: Sequence[str]
    """Several under `chainfill cluster`, whose nodes share one file."""
    secret: str = dataclasses.field(repr=False)
    chains: dict[str, ChainConfig]
    file_time: float
    """The Unix time of the file's last modification."""
    is_new_directory: bool = False
    replaces_secret: bool = False
    has_generated_secret: bool = False
    """`run` or `cluster` found no file `secret`."""
    abi_times: dict[str, float] = dataclasses.field(default_factory=dict)
    """Like `file_time`, by path."""


async def publish_file(store: MetadataStore, node: StartingNode) -> None:
    """Fast-forward the stored config if possible, record this start, and migrate earlier releases' records.

    Raises `WrongSecretError`, unless the secret is replaced or lost, or the store was just restored.
    """
    while not await _try_publish_file(store, node):
        pass


async def _try_publish_file(store: MetadataStore, node: StartingNode) -> bool:
    key, start_key = derive_config_key(node.secret), NODE_START_PREFIX + node.names[0]
    items = {
        name: await store.get(name)
        for name in (CONFIG_KEY, LEGACY_CONFIG_KEY, RESTORED_CONFIG_KEY, STORE_ID_KEY, start_key)
    }
    store_id = items[STORE_ID_KEY] or b""
    current = decode_config(key, items[CONFIG_KEY])
    stored = current or decode_legacy_config(node.secret, items[LEGACY_CONFIG_KEY])
    obsolete_ranges = [
        *map(get_key_range, (LEGACY_CONFIG_KEY, RESTORED_CONFIG_KEY)),
        *(get_key_range(item) for name in node.names for item in list_legacy_node_keys(name)),
    ]
    message = None
    if stored is None and (items[CONFIG_KEY] or items[LEGACY_CONFIG_KEY]):
        stored = decode_config(None, items[CONFIG_KEY]) or await recover_legacy_definitions(store)
        # Without an `apply`, the URLs that were lost with the file `secret` were this file's.
        loses_nothing = node.has_generated_secret and not (stored and stored.is_applied)
        if not (node.replaces_secret or items[RESTORED_CONFIG_KEY] or loses_nothing):
            raise WrongSecretError
        stored = stored and stored.with_endpoints_of(node.chains)
        message = "The stored rpc_urls had another secret, so those of this node's file replace them."
        # The digests of all nodes have that secret too, and would make each file look edited.
        obsolete_ranges.append(get_prefix_range(LEGACY_DIGEST_PREFIX))
        previous = None
    elif stored is None:
        previous = None
    else:
        previous = decrypt_value(key, items[start_key], NodeStart)
        previous = previous or await read_legacy_start(
            store, node.secret, key, node.names[0], stored, node.chains
        )
    stored = stored or StoredConfig.from_chains(node.chains, is_applied=False)
    file = summarize_file(node.chains, stored, previous.chains if previous else {})
    if (
        previous is not None
        and previous.chains != file
        and can_fast_forward(
            stored, previous, store_id, node.is_new_directory, node.file_time, node.abi_times
        )
    ):
        old_chains, stored = stored.chains, fast_forward_config(stored, previous.chains, node.chains, file)
        if changes := "; ".join(describe_changes(old_chains, stored.chains)):
            message = f"The edits in the file of {node.names[0]} changed the stored config ({changes})."
    stored = apply_default_assurance(stored, node.chains)
    file = discard_unstored_ids(file, stored, previous.chains if previous else {})

    upgrade_conditions, upgrade_puts = await _plan_format_upgrade(store)
    start = NodeStart(
        file, upgrade_puts.get(STORE_ID_KEY, store_id), stored.applied_time, node.file_time, node.abi_times
    )
    items |= upgrade_conditions
    puts = upgrade_puts | {NODE_START_PREFIX + name: encrypt_value(key, start) for name in node.names}
    if stored != current:
        # Each encryption gives other bytes, so a needless write would make all other nodes retry.
        puts[CONFIG_KEY] = await build_config_value(store, key, stored)
    elif previous and previous.chains == file and not (items[RESTORED_CONFIG_KEY] or upgrade_puts):
        # A full disk is no reason to stop, since the outdated record only prevents a fast-forward.
        with contextlib.suppress(MetadataUnavailableError):
            return previous == start or await store.transact(items, puts, obsolete_ranges)
        return True
    if (is_written := await store.transact(items, puts, obsolete_ranges)) and message is not None:
        logger.warning("%s", message)
    return is_written


async def _plan_format_upgrade(store: MetadataStore) -> tuple[dict[str, bytes | None], dict[str, bytes]]:
    """Return the conditions and puts that take the store over from an earlier format, if it has one.

    The resignation fences that release's leader. The new store id ends the processes of format 3, which then
    refuse the format. Left running, its API would serve a frozen state and answer newer cursors with 500.
    """
    if (version := await store.get(FORMAT_VERSION_KEY)) not in READABLE_FORMAT_VERSIONS[:-1]:
        return {}, {}
    leader = await store.get(LEADER_KEY)
    return {FORMAT_VERSION_KEY: version, LEADER_KEY: leader}, {
        FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION,
        LEADER_KEY: encode_resignation(leader),
        STORE_ID_KEY: create_store_id(),
    }
