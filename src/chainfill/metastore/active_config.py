"""The cluster's config, which lives in the metadata store so that it can change while the cluster runs.

`chainfill apply` replaces it, and so does a node that restarts with a file that it has not run before. A
node that restarts with the same file, or joins with another one, follows the stored config. Endpoint URLs
may hold API keys, so the record is encrypted with the cluster secret.
"""

import asyncio
import contextlib
import dataclasses
import logging

import msgspec
from Crypto.Cipher import AES
from msgspec import Struct

from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.changes import describe_changes
from chainfill.model.config.model import ChainConfig, Config
from chainfill.runtime.key_derivation import derive_key
from chainfill.settings import ProcessSettings

logger = logging.getLogger(__name__)

CONFIG_KEY = "config/active"
NODE_KEY_PREFIX = "config/nodes/"
_NONCE_BYTES = _TAG_BYTES = 16
WATCH_SECONDS = 15.0
RETRY_SECONDS = 0.2


class _StoredConfig(Struct):
    chains: dict[str, ChainConfig]
    is_applied: bool
    """It came from `chainfill apply`, so its endpoints replace those in the nodes' files."""


def _encrypt_config(secret: str, stored: _StoredConfig) -> bytes:
    cipher = AES.new(derive_key(secret, "config"), AES.MODE_GCM)
    ciphertext, tag = cipher.encrypt_and_digest(msgspec.msgpack.encode(stored))
    return bytes(cipher.nonce) + tag + ciphertext


def _decrypt_config(secret: str, value: bytes | None) -> _StoredConfig | None:
    """Return None without a record, or for one that a cluster with another secret wrote."""
    if value is None:
        return None
    nonce, tag = value[:_NONCE_BYTES], value[_NONCE_BYTES : _NONCE_BYTES + _TAG_BYTES]
    cipher = AES.new(derive_key(secret, "config"), AES.MODE_GCM, nonce=nonce)
    try:
        plaintext = cipher.decrypt_and_verify(value[_NONCE_BYTES + _TAG_BYTES :], tag)
    except ValueError:
        return None
    return msgspec.msgpack.decode(plaintext, type=_StoredConfig)


async def apply_config(store: MetadataStore, secret: str, config: Config) -> None:
    await store.transact(
        {}, {CONFIG_KEY: _encrypt_config(secret, _StoredConfig(config.chains, is_applied=True))}
    )


async def read_chains(store: MetadataStore, secret: str) -> dict[str, ChainConfig]:
    stored = _decrypt_config(secret, await store.get(CONFIG_KEY))
    return {} if stored is None else stored.chains


class ActiveConfig:
    def __init__(self, store: MetadataStore, settings: ProcessSettings, file_config: Config) -> None:
        self.config = file_config
        self._store = store
        self._settings = settings
        self._file_config = file_config
        self._value: bytes | None = None

    @classmethod
    async def open(
        cls, store: MetadataStore, settings: ProcessSettings, file_config: Config
    ) -> "ActiveConfig":
        active = cls(store, settings, file_config)
        await active._publish_file()
        await active.refresh()
        return active

    async def refresh(self) -> bool:
        """Read the stored config. Return whether it differs from the previous `config`."""
        self._value = await self._store.get(CONFIG_KEY)
        stored = _decrypt_config(self._settings.secret, self._value)
        previous = self.config
        if stored is not None:
            chains = {
                name: self._choose_endpoints(chain, stored.is_applied)
                for name, chain in stored.chains.items()
            }
            self.config = dataclasses.replace(self._file_config, chains=chains)
        return self.config != previous

    def warn_if_file_is_overridden(self) -> None:
        if changes := "; ".join(describe_changes(self._file_config.chains, self.config.chains)):
            logger.warning(
                "The stored config is in use, and differs from this node's file (%s). "
                "`chainfill apply FILE` replaces it.",
                changes,
            )

    async def wait_for_change(self) -> Config:
        while True:
            await self._store.wait_for_value(CONFIG_KEY, lambda value: value != self._value, WATCH_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                if await self.refresh():
                    return self.config
            await asyncio.sleep(RETRY_SECONDS)

    def _choose_endpoints(self, chain: ChainConfig, is_applied: bool) -> ChainConfig:
        """Each machine may reach the same endpoints under its own URLs, such as a local proxy's."""
        local = self._file_config.chains.get(chain.definition.name)
        if is_applied or local is None or local.definition != chain.definition:
            return chain
        return local if len(local.endpoints) == len(chain.endpoints) else chain

    async def _publish_file(self) -> None:
        secret, chains = self._settings.secret, self._file_config.chains
        node_key = NODE_KEY_PREFIX + self._settings.node
        digest = derive_key(secret, f"config file {msgspec.msgpack.encode(chains).hex()}")
        while (previous_digest := await self._store.get(node_key)) != digest:
            value = await self._store.get(CONFIG_KEY)
            puts = {node_key: digest}
            if previous_digest is not None or _decrypt_config(secret, value) is None:
                puts[CONFIG_KEY] = _encrypt_config(secret, _StoredConfig(chains, is_applied=False))
            await self._store.transact({node_key: previous_digest, CONFIG_KEY: value}, puts)
