"""The record that holds the cluster's config.

Endpoints may hold API keys, so they are encrypted. Chain definitions are not, as in the commit log, so a
process that calls no provider needs no key.
"""

import hashlib
import os
from collections.abc import Callable, Mapping, Sequence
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
FILE_KEY_PREFIX = "config/files/"
RESTORED_NODE_PREFIX = "config_restored/"
"""By node, present from a restore until the node's next start."""
MAX_PUBLISHED_VALUE_COUNT = 2000
ENDPOINT_OPTIONS = (
    "max_requests_per_second",
    "account",
    "block_check_calls_per_second",
    "history_start_block",
)
ENDPOINT_FIELDS = ("url", "headers", *ENDPOINT_OPTIONS)
_NONCE_BYTES = 12

ValueT = TypeVar("ValueT")


class FileChain(Struct, frozen=True):
    """What is kept of a chain in a node's file, to detect later edits of that file."""

    version: str
    endpoints: tuple[Endpoint, ...]


class ProviderConfig(Struct):
    """The encrypted part. All keys are chain names."""

    endpoints: dict[str, tuple[Endpoint, ...]] = {}
    applied_chains: set[str] = set()
    """Their endpoints came from `chainfill apply`, and replace those in the nodes' files."""
    last_edits: dict[str, FileChain | None] = {}
    """The last edit that any node's file contributed. None is a removal."""
    revision: int = 0
    """Counts the calls of `record_values`."""
    value_revisions: dict[bytes, int] = {}
    """By digest, the last revision that published or replaced a version, endpoints or a removal (None).

    Also the last one that replaced a value of `list_endpoint_values`.
    """
    endpoint_layouts: dict[str, dict[int, list[int | None]]] = {}
    """For a file that still has an earlier number of endpoints: its index of each stored one, if any."""
    applied_file_digest: bytes | None = None
    """Of the file of the `apply` that made this revision."""
    file_layouts: dict[str, dict[bytes, list[int | None]]] = {}
    """Overrides `endpoint_layouts` for the files that the nodes had at the last edit, by their digest."""

    def record_values(self, chain_name: str, *values: object) -> None:
        self.revision += 1
        self.applied_file_digest = None
        for value in values:
            digest = _hash_value(chain_name, value)
            self.value_revisions.pop(digest, None)
            self.value_revisions[digest] = self.revision
        self.value_revisions = dict(list(self.value_revisions.items())[-MAX_PUBLISHED_VALUE_COUNT:])

    def begin_history(self) -> None:
        """Add the oldest entry of `value_revisions`, which is therefore the first to be evicted."""
        self.record_values("", None)

    @property
    def has_complete_history(self) -> bool:
        """False for a config that began in store format 1 or 2, or under another secret."""
        return self.is_published_after(0, "", None)

    def is_published_after(self, revision: int, chain_name: str, value: object) -> bool:
        return self.value_revisions.get(_hash_value(chain_name, value), 0) > revision


def _hash_value(chain_name: str, value: object) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode((chain_name, value))).digest()[:12]


def get_host(endpoint: Endpoint) -> str:
    return endpoint.label.partition("#")[0]


def get_identity(endpoint: Endpoint) -> object:
    return endpoint.url, endpoint.headers or ()


def get_field_value(
    endpoint: Endpoint, field_name: str, get_key: Callable[[Endpoint], object] = get_host
) -> object:
    value = getattr(endpoint, field_name)
    return get_key(endpoint), field_name, None if value is UNSET else value


def get_count_value(endpoints: Sequence[Endpoint], host: str) -> object:
    return host, "count", sum(get_host(endpoint) == host for endpoint in endpoints)


def list_endpoint_values(endpoints: Sequence[Endpoint], others: Sequence[Endpoint]) -> list[object]:
    """Return each field of `endpoints`, and their count for each host in `others`, for `record_values`."""
    values = [get_field_value(endpoint, name) for endpoint in endpoints for name in ENDPOINT_FIELDS]
    values += [get_field_value(item, name, get_identity) for item in endpoints for name in ENDPOINT_OPTIONS]
    return values + [get_count_value(endpoints, get_host(other)) for other in others]


def list_replaced_values(old: Sequence[Endpoint], new: Sequence[Endpoint]) -> list[object]:
    kept_values = list_endpoint_values(new, [*old, *new])
    return [value for value in list_endpoint_values(old, [*old, *new]) if old and value not in kept_values]


class StoredConfig(Struct):
    definitions: dict[str, ChainDefinition] = {}
    providers: ProviderConfig = msgspec.field(default_factory=ProviderConfig)

    @classmethod
    def from_chains(cls, chains: dict[str, ChainConfig], is_applied: bool) -> "StoredConfig":
        endpoints = {name: chain.endpoints for name, chain in chains.items()}
        providers = ProviderConfig(endpoints, set(chains) if is_applied else set())
        return cls({name: chain.definition for name, chain in chains.items()}, providers)

    @property
    def chains(self) -> dict[str, ChainConfig]:
        return {
            name: ChainConfig(definition, self.providers.endpoints.get(name, ()))
            for name, definition in self.definitions.items()
        }

    def list_values(self, chain_name: str) -> list[object]:
        """Return the chain's current values for `record_values`."""
        if (definition := self.definitions.get(chain_name)) is None:
            return [None]
        return [definition.version, self.providers.endpoints.get(chain_name, ())]

    def add_missing_endpoints(self, chains: Mapping[str, ChainConfig]) -> None:
        """Take from `chains` the endpoints that were lost with their secret."""
        for name, definition in self.definitions.items():
            chain = chains.get(name)
            if chain and chain.definition.key == definition.key and not self.providers.endpoints.get(name):
                self.providers.endpoints[name] = chain.endpoints


class _Record(Struct):
    definitions: dict[str, ChainDefinition]
    encrypted_providers: bytes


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
    return msgspec.msgpack.encode(_Record(config.definitions, encrypt_value(key, config.providers)))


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
        return StoredConfig(record.definitions)
    providers = decrypt_value(key, record.encrypted_providers, ProviderConfig)
    return None if providers is None else StoredConfig(record.definitions, providers)


async def read_definitions(store: MetadataStore) -> dict[str, ChainDefinition]:
    # The migration writes both keys at once, so the format version is read first.
    is_first_format = await store.get(FORMAT_VERSION_KEY) == b"1"
    stored = decode_config(None, await store.get(CONFIG_KEY))
    if stored is None and is_first_format:
        raise ChainfillError(
            "The deployment was last started by chainfill 0.1.0. Restart it with this version first."
        )
    return (stored or StoredConfig()).definitions


async def apply_config(
    store: MetadataStore, key: bytes, config: Config, file_digest: bytes | None = None
) -> dict[str, ChainConfig]:
    """Replace the stored chains with those of `config`, and return the previous ones."""
    while True:
        content = await store.get(CONFIG_KEY)
        previous = StoredConfig() if content is None else decode_config(key, content)
        if previous is None:
            raise ChainfillError("The cluster's config is encrypted with another secret than this node's.")
        applied = StoredConfig.from_chains(config.chains, is_applied=True)
        applied.providers.last_edits = previous.providers.last_edits
        applied.providers.revision = previous.providers.revision
        applied.providers.value_revisions = previous.providers.value_revisions
        for name in {**previous.definitions, **config.chains}:
            values = list_replaced_values(
                *(item.providers.endpoints.get(name, ()) for item in (previous, applied))
            )
            applied.providers.record_values(
                name, *values, *previous.list_values(name), *applied.list_values(name)
            )
        applied.providers.applied_file_digest = file_digest
        if await store.transact(
            {CONFIG_KEY: content}, {CONFIG_KEY: await build_config_value(store, key, applied)}
        ):
            return previous.chains
