"""What a node checks and writes in the metadata store before it starts its indexer processes."""

import asyncio
import contextlib
import copy
import logging

from chainfill.metastore.active_config import build_node_chains
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.config_merge import ObservedState, merge_file, summarize_file
from chainfill.metastore.connect import RESTORING
from chainfill.metastore.election import (
    ELECTION_PREFIX,
    LEADER_KEY,
    RENEWAL_TIMEOUT_SECONDS,
    encode_resignation,
    get_leader,
    is_obsolete_leader,
)
from chainfill.metastore.endpoint_layouts import record_file_layouts
from chainfill.metastore.legacy_config import (
    LEGACY_CONFIG_KEY,
    LEGACY_DIGEST_PREFIX,
    decode_legacy_config,
    infer_previous_file,
)
from chainfill.metastore.manifest import FORMAT_VERSION
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import (
    FORMAT_VERSION_KEY,
    MetadataStore,
    MetadataUnavailableError,
    get_key_range,
    get_prefix_range,
)
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    FILE_KEY_PREFIX,
    RESTORED_NODE_PREFIX,
    FileChain,
    StoredConfig,
    build_config_value,
    decode_config,
    decrypt_value,
    encrypt_value,
)
from chainfill.model.config.changes import describe_changes, is_extension
from chainfill.model.config.model import ChainConfig, ChainDefinition
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, describe_version_mismatch
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.file_observer import OBSERVATION_PREFIX, FileObservation, ObservedFile
from chainfill.supervisor.waiting import Waiter

logger = logging.getLogger(__name__)

FILE_REVISION_PREFIX = "config_revisions/"
"""By node, the `ProviderConfig.revision` after its last start."""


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
    """A migration fences the coordinators of 0.1.0, so a node that cannot lead leaves it to one that can."""
    waiter = Waiter()
    while await store.get(FORMAT_VERSION_KEY) == b"1":
        await waiter.sleep("The store is of chainfill 0.1.0. This node waits for an upgraded coordinator.")


async def wait_for_config_secret(store: MetadataStore, secret: str) -> None:
    """A new secret discards the stored URLs, so a node that cannot lead leaves it to one that can."""
    waiter = Waiter()
    while await _has_other_secret(store, secret):
        await waiter.sleep(
            "The stored config has another secret. This node waits for a coordinator with its own. "
            "Check --secret-file or CHAINFILL_SECRET, and --etcd-prefix."
        )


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
        return "The leader has another secret. Check --secret-file or CHAINFILL_SECRET, and --etcd-prefix."
    return None


async def _recover_definitions(store: MetadataStore, items: dict[str, bytes | None]) -> StoredConfig | None:
    """Return the chains, without endpoints, of a config in `items` that has another secret."""
    if items[CONFIG_KEY] is not None or items[LEGACY_CONFIG_KEY] is None:
        return decode_config(None, items[CONFIG_KEY])
    # 0.1.0 encrypted the definitions too, but each commit log has its own.
    definitions: dict[str, ChainDefinition] = {}
    for chain_key in await list_log_names(store):
        await (replica := ChainReplica(store, chain_key)).synchronize()
        definitions |= {definition.name: definition for definition in replica.state.query_definitions[-1:]}
    return StoredConfig(definitions) if definitions else None


async def _record_earlier_applies(
    store: MetadataStore,
    stored: StoredConfig,
    previous_file: dict[str, FileChain],
    chains: dict[str, ChainConfig],
) -> None:
    """Record the edits in `chains` that an `apply` of store format 2 has published, from the commit logs.

    They have no removals, so a chain that was applied stays.
    """
    for name in stored.providers.applied_chains & previous_file.keys() - chains.keys():
        stored.providers.record_values(name, None)
    for name in stored.providers.applied_chains & chains.keys():
        definition, previous = chains[name].definition, previous_file.get(name)
        if previous is not None and previous.version == definition.version:
            continue
        await (replica := ChainReplica(store, definition.key)).synchronize()
        versions = list(replica.state.previous_definitions)
        versions += [item.version for item in replica.state.query_definitions]
        if previous is not None and previous.version in versions:
            versions = versions[versions.index(previous.version) :]
        if definition.version in (*versions, stored.definitions[name].version):
            stored.providers.record_values(name, definition.version)


async def _find_protected_chains(
    store: MetadataStore, stored: StoredConfig, chains: dict[str, ChainConfig]
) -> set[str]:
    """Return the chains from which `chains` removes anything, or to which it restores a logged definition."""
    names = stored.definitions.keys() - chains.keys()
    for name, chain in chains.items():
        old, new = stored.definitions.get(name), chain.definition
        if old is not None and not is_extension(old, new):
            names.add(name)
        elif old is None or old.version != new.version:
            await (replica := ChainReplica(store, new.key)).synchronize()
            if replica.state.find_definition(new.version) is not None:
                names.add(name)
    return names


async def _merge_edits(
    store: MetadataStore,
    stored: StoredConfig,
    node: str,
    items: dict[str, bytes | None],
    previous_file: dict[str, FileChain],
    chains: dict[str, ChainConfig],
    is_new_directory: bool,
    observed: ObservedState | None,
) -> None:
    """Merge into `stored` those differences from `previous_file` that the node's `items` show to be edits.

    After a restore or on a new directory, nothing shows that `chains` is newer than `stored`, so it only adds
    what the cluster never had. It replaces an applied key only if `value_revisions` proves its own to be new.
    """
    revision = items[FILE_REVISION_PREFIX + node]
    is_restored = items[RESTORED_NODE_PREFIX + node] is not None
    if revision is None:
        await _record_earlier_applies(store, stored, previous_file, chains)
    if previous_file and (is_restored or is_new_directory):
        skipped_chains = merge_file(
            stored,
            previous_file,
            chains,
            file_revision=0,
            protected_chains=await _find_protected_chains(store, stored, chains),
            may_be_outdated=True,
        )
        event = "the store was restored" if is_restored else "the node has a new data directory"
        reason = f"{event}, so the file may be outdated"
    else:
        skipped_chains = merge_file(stored, previous_file, chains, int(revision or 0), observed)
        reason = "the cluster may have replaced that edit after it was made"
    for name in sorted(skipped_chains):
        if stored.chains.get(name) != chains.get(name):
            logger.warning(
                "An edit of the chain %s in the file of %s is skipped, because %s. "
                "`chainfill apply FILE` applies it.",
                name,
                node,
                reason,
            )


async def _read_files(store: MetadataStore, key: bytes) -> list[dict[str, FileChain]]:
    """Return the file of each node's last start."""
    items = await store.get_prefix(FILE_KEY_PREFIX)
    return [decrypt_value(key, value, dict[str, FileChain]) or {} for _, value in items]


def _log_differences(stored: StoredConfig, node: str, chains: dict[str, ChainConfig]) -> None:
    """Compare the outcome of a start with its file, so that the merge skips nothing silently."""
    if differences := "; ".join(describe_changes(chains, build_node_chains(stored, chains))):
        logger.warning(
            "The stored config is in use, and differs from the file of %s (%s). "
            "`chainfill apply FILE` replaces it.",
            node,
            differences,
        )


async def publish_file(
    store: MetadataStore,
    secret: str,
    node: str,
    chains: dict[str, ChainConfig],
    is_new_directory: bool = False,
    observed_file: ObservedFile | None = None,
) -> None:
    """Store what has changed in the file of `node` since its last start, and migrate the records of 0.1.0.

    Without a stored config, the file becomes the config. A new node changes nothing, except that it
    supplies the endpoints that `secret` does not decrypt.
    """
    key, file_key, digest_key = derive_config_key(secret), FILE_KEY_PREFIX + node, LEGACY_DIGEST_PREFIX + node
    current_file, revision_key = summarize_file(chains), FILE_REVISION_PREFIX + node
    observation_key, restored_key = OBSERVATION_PREFIX + node, RESTORED_NODE_PREFIX + node
    while True:
        items = {
            name: await store.get(name)
            for name in (CONFIG_KEY, file_key, revision_key, restored_key, LEGACY_CONFIG_KEY, digest_key)
        }
        stored = decode_config(key, items[CONFIG_KEY])
        previous_file = decrypt_value(key, items[file_key], dict[str, FileChain])
        if stored is not None and previous_file == current_file:
            # Any later edit is newer than all that was published so far. A full disk is no reason to stop.
            if items[revision_key] != (revision := b"%d" % stored.providers.revision) or items[restored_key]:
                with contextlib.suppress(MetadataUnavailableError):
                    await store.transact(
                        {file_key: items[file_key]}, {revision_key: revision}, [get_key_range(restored_key)]
                    )
            break
        digest_range = get_key_range(digest_key)
        stored = stored or decode_legacy_config(secret, items[LEGACY_CONFIG_KEY])
        if stored is None and (stored := await _recover_definitions(store, items)) is not None:
            logger.warning(
                "The stored rpc_urls have another secret, so those of this node's file replace them. "
                "The stored sources stay. `chainfill apply FILE` replaces them."
            )
            # The digests of all nodes have that secret too, and would make each file look edited.
            previous_file, digest_range = None, get_prefix_range(LEGACY_DIGEST_PREFIX)
        elif stored is None:
            stored, previous_file = StoredConfig(), {}
            stored.providers.begin_history()
        elif previous_file is None and (digest := items[digest_key]) is not None:
            previous_file = infer_previous_file(secret, digest, stored, chains)
        is_changed, previous_chains = bool(previous_file), stored.chains
        if previous_file is not None:
            observation = decrypt_value(key, await store.get(observation_key), FileObservation)
            observed = observed_file.build_state(observation) if observed_file else None
            old_providers = copy.deepcopy(stored.providers)
            await _merge_edits(store, stored, node, items, previous_file, chains, is_new_directory, observed)
            record_file_layouts(old_providers, stored.providers, previous_file, await _read_files(store, key))
        stored.add_missing_endpoints(chains)
        puts = {file_key: encrypt_value(key, current_file), revision_key: b"%d" % stored.providers.revision}
        # Each encryption gives other bytes, so a needless write would make all other nodes retry.
        if stored != decode_config(key, items[CONFIG_KEY]):
            puts[CONFIG_KEY] = await build_config_value(store, key, stored)
        if await store.get(FORMAT_VERSION_KEY) == b"1":
            # 0.1.0 would go on without its config, and accept an `apply` that this release never reads.
            items |= {FORMAT_VERSION_KEY: b"1", LEADER_KEY: await store.get(LEADER_KEY)}
            puts |= {
                FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION,
                LEADER_KEY: encode_resignation(items[LEADER_KEY]),
            }
        obsolete_ranges = [
            *map(get_key_range, (LEGACY_CONFIG_KEY, observation_key, restored_key)),
            digest_range,
        ]
        if await store.transact(items, puts, obsolete_ranges):
            if is_changed and (changes := "; ".join(describe_changes(previous_chains, stored.chains))):
                logger.warning("The edits in the file of %s changed the stored config (%s).", node, changes)
            break
    _log_differences(stored, node, chains)
