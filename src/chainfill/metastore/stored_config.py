"""The record that holds the cluster's config.

Endpoints may hold API keys, so they are encrypted. Chain definitions are not, as in the commit log, so a
process that calls no provider needs no key.
"""

import hashlib
import os
import time
from collections.abc import Mapping
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import UNSET, Struct

from chainfill.metastore.checksums import PLAIN_FORMAT_VERSIONS, add_checksum, remove_checksum
from chainfill.metastore.store import FORMAT_VERSION_KEY, MetadataStore
from chainfill.model.config.model import ChainConfig, ChainDefinition, Config, Endpoint
from chainfill.runtime.errors import ChainfillError

CONFIG_KEY = "config/current"
RESTORED_CONFIG_KEY = "config/restored"
"""Present from a restore until the next start, which may bring another secret."""
_NONCE_BYTES = 12

ValueT = TypeVar("ValueT")


class WrongSecretError(ChainfillError):
    def __init__(self) -> None:
        super().__init__(
            "The stored config is encrypted with another secret than this node's. Check --secret-file or "
            "CHAINFILL_SECRET, and --etcd-prefix; `run` and `cluster` keep theirs in the file `secret` of "
            "--data-dir. To change the secret, stop all nodes and start them once with --replace-secret."
        )


class ProviderConfig(Struct):
    """The encrypted part. All keys are chain names."""

    endpoints: dict[str, tuple[Endpoint, ...]] = {}
    applied_chains: set[str] = set()
    """Their endpoints came from `chainfill apply`, and replace those in the nodes' files."""
    endpoint_ids: dict[str, tuple[int, ...]] = {}
    """One for each endpoint. By default they are the indexes."""
    removed_digests: dict[str, set[bytes]] = {}
    """`hash_identity` of the endpoints that an edit has removed from a file. No node uses them as its own."""
    file_layouts: dict[str, dict[bytes, list[int | None]]] = {}
    """Of format 3, for the nodes that have yet to be upgraded. See `legacy_config`."""
    portals: dict[str, Endpoint] = {}

    def index_endpoints(self, chain_name: str) -> dict[int, Endpoint]:
        """Return the chain's endpoints by id, in their order."""
        endpoints = self.endpoints.get(chain_name, ())
        return dict(zip(self.endpoint_ids.get(chain_name, range(len(endpoints))), endpoints, strict=True))


def collect_portals(chains: Mapping[str, ChainConfig]) -> dict[str, Endpoint]:
    return {name: chain.portal for name, chain in chains.items() if chain.portal}


def get_host(endpoint: Endpoint) -> str:
    return endpoint.label.partition("#")[0]


def encode_identity(endpoint: Endpoint) -> bytes:
    return msgspec.msgpack.encode((endpoint.url, endpoint.headers or ()))


def hash_identity(endpoint: Endpoint) -> bytes:
    return hashlib.sha256(encode_identity(endpoint)).digest()[:12]


class StoredConfig(Struct):
    definitions: dict[str, ChainDefinition] = {}
    providers: ProviderConfig = msgspec.field(default_factory=ProviderConfig)
    applied_time: float = 0.0
    """The Unix time of the last `apply` that changed anything. Earlier releases recorded none."""

    @classmethod
    def from_chains(cls, chains: dict[str, ChainConfig], is_applied: bool) -> "StoredConfig":
        endpoints = {name: chain.endpoints for name, chain in chains.items()}
        providers = ProviderConfig(
            endpoints, set(chains) if is_applied else set(), portals=collect_portals(chains)
        )
        return cls({name: chain.definition for name, chain in chains.items()}, providers)

    @property
    def chains(self) -> dict[str, ChainConfig]:
        return {
            name: ChainConfig(
                definition, self.providers.endpoints.get(name, ()), self.providers.portals.get(name, UNSET)
            )
            for name, definition in self.definitions.items()
        }

    @property
    def is_applied(self) -> bool:
        """Whether an `apply` has ever set the config."""
        return bool(self.applied_time or self.providers.applied_chains)

    def with_endpoints_of(self, chains: Mapping[str, ChainConfig]) -> "StoredConfig":
        """Return the config with the endpoints of `chains`, in place of those that have another secret."""
        endpoints = {
            name: chain.endpoints
            for name, chain in chains.items()
            if name in self.definitions and self.definitions[name].key == chain.definition.key
        }
        portals = collect_portals({name: chains[name] for name in endpoints})
        return StoredConfig(self.definitions, ProviderConfig(endpoints, portals=portals), self.applied_time)


class _Record(Struct):
    definitions: dict[str, ChainDefinition]
    encrypted_providers: bytes
    applied_time: float = 0.0


def encrypt_value(key: bytes, value: object) -> bytes:
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + AESGCM(key).encrypt(nonce, msgspec.msgpack.encode(value), None)


def decrypt_value(key: bytes, content: bytes | None, value_type: type[ValueT]) -> ValueT | None:
    """Return None if `content` is None or was encrypted with another key."""
    if content is None:
        return None
    try:
        plaintext = AESGCM(key).decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], None)
    except InvalidTag:
        return None
    return msgspec.msgpack.decode(plaintext, type=value_type)


def encode_config(key: bytes, config: StoredConfig) -> bytes:
    providers = encrypt_value(key, config.providers)
    return msgspec.msgpack.encode(_Record(config.definitions, providers, config.applied_time))


async def build_config_value(store: MetadataStore, key: bytes, config: StoredConfig) -> bytes:
    """Add a checksum, unless the store's format version still admits releases that cannot read one."""
    content = encode_config(key, config)
    return (
        content
        if await store.get(FORMAT_VERSION_KEY) in PLAIN_FORMAT_VERSIONS
        else add_checksum(CONFIG_KEY, content)
    )


def decode_config(key: bytes | None, content: bytes | None) -> StoredConfig | None:
    """Return None without a record, or for one with another key. `key` None omits the endpoints."""
    if content is None:
        return None
    record = msgspec.msgpack.decode(remove_checksum(CONFIG_KEY, content), type=_Record)
    if key is None:
        return StoredConfig(record.definitions, applied_time=record.applied_time)
    providers = decrypt_value(key, record.encrypted_providers, ProviderConfig)
    return None if providers is None else StoredConfig(record.definitions, providers, record.applied_time)


async def read_definitions(store: MetadataStore) -> dict[str, ChainDefinition]:
    # The migration writes all of these keys at once, so the config is read last. A restore raises the format.
    is_first_format = await store.get(FORMAT_VERSION_KEY) == b"1" or await store.get(RESTORED_CONFIG_KEY)
    stored = decode_config(None, await store.get(CONFIG_KEY))
    if stored is None and is_first_format:
        raise ChainfillError(
            "The deployment was last started by chainfill 0.1.0. Restart it with this version first."
        )
    return (stored or StoredConfig()).definitions


async def apply_config(store: MetadataStore, key: bytes, config: Config) -> dict[str, ChainConfig]:
    """Replace the stored chains with those of `config`, and return the previous ones."""
    while True:
        content = await store.get(CONFIG_KEY)
        previous = StoredConfig() if content is None else decode_config(key, content)
        if previous is None:
            raise WrongSecretError
        applied = StoredConfig.from_chains(config.chains, is_applied=True)
        applied.applied_time = previous.applied_time if previous.chains == config.chains else time.time()
        if await store.transact(
            {CONFIG_KEY: content}, {CONFIG_KEY: await build_config_value(store, key, applied)}
        ):
            return previous.chains
