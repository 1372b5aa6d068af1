"""Reads the config records of earlier store formats, in a store or a restored backup, for their migration."""

import hashlib
from collections.abc import Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.node_config import FileChain, NodeStart, bind_endpoints, summarize_file
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataStore
from chainfill.metastore.stored_config import ProviderConfig, StoredConfig, decrypt_value
from chainfill.model.assurance import DEFAULT_ASSURANCE
from chainfill.model.config.fingerprints import replace_assurance
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint
from chainfill.runtime.key_derivation import derive_key

LEGACY_CONFIG_KEY = "config/active"
LEGACY_DIGEST_PREFIX = "config/nodes/"
"""Format 1: by node, a digest of the file of its last start."""
LEGACY_FILE_PREFIX = "config/files/"
"""Formats 2 and 3: by node, the chains of that file."""
_NODE_PREFIXES = (
    LEGACY_DIGEST_PREFIX,
    LEGACY_FILE_PREFIX,
    "config_observed/",
    "config_restored/",
    "config_revisions/",
)


class _LegacyConfig(msgspec.Struct):
    chains: dict[str, ChainConfig]
    is_applied: bool


def decode_legacy_config(secret: str, content: bytes | None) -> StoredConfig | None:
    """Return None without a record, or for one that a cluster with another secret wrote."""
    if content is None:
        return None
    nonce, tag, ciphertext = content[:16], content[16:32], content[32:]
    try:
        plaintext = AESGCM(_derive_legacy_key(secret, "config")).decrypt(nonce, ciphertext + tag, None)
    except InvalidTag:
        return None
    legacy = msgspec.msgpack.decode(plaintext, type=_LegacyConfig)
    return StoredConfig.from_chains(legacy.chains, legacy.is_applied)


async def recover_legacy_definitions(store: MetadataStore) -> StoredConfig | None:
    """Format 1 encrypted the definitions too, but each commit log has its own."""
    definitions: dict[str, ChainDefinition] = {}
    for chain_key in await list_log_names(store):
        await (replica := ChainReplica(store, chain_key)).synchronize()
        definitions |= {definition.name: definition for definition in replica.state.query_definitions[-1:]}
    return StoredConfig(definitions) if definitions else None


def apply_default_assurance(stored: StoredConfig, chains: dict[str, ChainConfig]) -> StoredConfig:
    """Give the default level to the chains that an earlier release has stored without one.

    That release stored "fetched" in the same way, so a chain keeps it if `chains`, the node's file, names it.
    """
    definitions = dict(stored.definitions)
    for name, definition in stored.definitions.items():
        if definition.required_assurance is msgspec.UNSET and definition.recheck is not False:
            is_fetched = name in chains and chains[name].definition.required_assurance == "fetched"
            definitions[name] = replace_assurance(definition, "fetched" if is_fetched else DEFAULT_ASSURANCE)
    return msgspec.structs.replace(stored, definitions=definitions)


def list_legacy_node_keys(node: str) -> list[str]:
    return [prefix + node for prefix in _NODE_PREFIXES]


async def read_legacy_start(
    store: MetadataStore,
    secret: str,
    key: bytes,
    node: str,
    stored: StoredConfig,
    chains: dict[str, ChainConfig],
) -> NodeStart | None:
    """Return the last start of `node` with an earlier release, if any. Its file now has `chains`."""
    file = decrypt_value(key, await store.get(LEGACY_FILE_PREFIX + node), dict[str, FileChain])
    if file is not None:
        for name, chain in file.items():
            endpoint_ids = _bind_legacy_endpoints(stored.providers, name, chain.endpoints)
            is_stored = name in stored.definitions and stored.definitions[name].version == chain.version
            known = (stored.chains if is_stored else chains).get(name)
            chain_key = known.definition.key if known else ""
            file[name] = msgspec.structs.replace(chain, endpoint_ids=endpoint_ids, key=chain_key)
        return NodeStart(file, applied_time=stored.applied_time)
    if (digest := await store.get(LEGACY_DIGEST_PREFIX + node)) is None:
        return None
    previous_chains = _infer_previous_file(secret, digest, stored, chains)
    return NodeStart(summarize_file(previous_chains, stored, {}), applied_time=stored.applied_time)


def _bind_legacy_endpoints(
    providers: ProviderConfig, chain_name: str, endpoints: Sequence[Endpoint]
) -> tuple[int, ...]:
    """Keep the URLs that format 3 used for a file, and no others, such as one with a key that was rotated.

    A layout has for each stored endpoint, whose id is its index, the index of the file's URL for it or None.
    """
    identities = msgspec.msgpack.encode([(item.url, item.headers or ()) for item in endpoints])
    layout = providers.file_layouts.get(chain_name, {}).get(hashlib.sha256(identities).digest())
    if layout is None:
        return bind_endpoints(endpoints, providers.index_endpoints(chain_name), None)
    unbound_ids = bind_endpoints(endpoints, {}, None)
    return tuple(layout.index(index) if index in layout else item for index, item in enumerate(unbound_ids))


def _infer_previous_file(
    secret: str, digest: bytes, stored: StoredConfig, chains: dict[str, ChainConfig]
) -> dict[str, ChainConfig]:
    """If `digest` is not that of `chains`, the file was edited, and format 1 would have published it."""
    fields = ("url", "label", "max_requests_per_second", "account")
    legacy_file = {
        name: {
            "definition": replace_assurance(chain.definition, msgspec.UNSET),
            "endpoints": [{key: getattr(endpoint, key) for key in fields} for endpoint in chain.endpoints],
        }
        for name, chain in chains.items()
    }
    encoded_file = msgspec.msgpack.encode(legacy_file)
    if digest == _derive_legacy_key(secret, f"config file {encoded_file.hex()}"):
        return msgspec.msgpack.decode(encoded_file, type=dict[str, ChainConfig])
    return stored.chains


def _derive_legacy_key(secret: str, purpose: str) -> bytes:
    return derive_key(derive_key(secret, "process token").hex(), purpose)
