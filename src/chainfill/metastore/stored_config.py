"""The record that holds the cluster's config.

Endpoints may hold API keys, so they are encrypted. Chain definitions are not, as in the commit log, so a
process that calls no provider needs no key.
"""

import os
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct

from chainfill.metastore.store import MetadataStore
from chainfill.model.config.model import ChainConfig, ChainDefinition, Config, Endpoint
from chainfill.runtime.errors import ChainfillError

CONFIG_KEY = "config/current"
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


def decode_config(key: bytes | None, content: bytes | None) -> StoredConfig | None:
    """Return None without a record, or for one with another key. `key` None omits the endpoints."""
    if content is None:
        return None
    record = msgspec.msgpack.decode(content, type=_Record)
    if key is None:
        return StoredConfig(record.definitions)
    providers = decrypt_value(key, record.encrypted_providers, ProviderConfig)
    return None if providers is None else StoredConfig(record.definitions, providers)


async def read_definitions(store: MetadataStore) -> dict[str, ChainDefinition]:
    return (decode_config(None, await store.get(CONFIG_KEY)) or StoredConfig()).definitions


async def apply_config(store: MetadataStore, key: bytes, config: Config) -> dict[str, ChainConfig]:
    """Replace the stored chains with those of `config`, and return the previous ones."""
    applied = StoredConfig.from_chains(config.chains, is_applied=True)
    while True:
        content = await store.get(CONFIG_KEY)
        previous = StoredConfig() if content is None else decode_config(key, content)
        if previous is None:
            raise ChainfillError("The cluster's config is encrypted with another secret than this node's.")
        applied.providers.last_edits = previous.providers.last_edits
        if await store.transact({CONFIG_KEY: content}, {CONFIG_KEY: encode_config(key, applied)}):
            return previous.chains
