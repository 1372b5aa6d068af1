"""The cluster's config, which lives in the metadata store so that it can change while the cluster runs.

`chainfill apply` replaces it, and a node that restarts with an edited file may fast-forward it.
"""

import asyncio
import contextlib
import dataclasses
import hashlib
import hmac

from chainfill.metastore.node_config import NODE_START_PREFIX, NodeStart, build_node_chains
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    StoredConfig,
    WrongSecretError,
    decode_config,
    decrypt_value,
    encode_identity,
    get_host,
)
from chainfill.model.config.endpoints import build_log_redactions
from chainfill.model.config.model import ChainConfig, Config
from chainfill.runtime.redaction import register_secrets
from chainfill.settings import ProcessSettings

WATCH_SECONDS = 15.0
RETRY_SECONDS = 0.2


class ActiveConfig:
    def __init__(self, store: MetadataStore, settings: ProcessSettings, file_config: Config) -> None:
        self.config = file_config
        self.digest = b""
        """Of the stored value behind `config`. It is the same on every node."""
        self._store = store
        self._settings = settings
        self._file_config = file_config
        self._value: bytes | None = None

    @classmethod
    async def open(
        cls, store: MetadataStore, settings: ProcessSettings, file_config: Config
    ) -> "ActiveConfig":
        active = cls(store, settings, file_config)
        await active.refresh()
        return active

    async def refresh(self) -> bool:
        """Read the stored config. Return whether it differs from the previous `config`."""
        key, previous = self._settings.config_key, self.config
        value = await self._store.get(CONFIG_KEY)
        if value is not None and value != self._value:
            if (stored := decode_config(key, value)) is None:
                raise WrongSecretError
            chains = stored.chains
            if key is not None:
                in_use = await read_node_chains(self._store, key, self._settings.node, stored)
                chains = {name: _add_stored_labels(in_use[name], chains[name], key) for name in chains}
            self.config = dataclasses.replace(self._file_config, chains=chains)
            self.digest = hashlib.blake2b(value, digest_size=16).digest()
            register_secrets(build_log_redactions(self.config))
        self._value = value
        return self.config != previous or _list_stored_labels(self.config) != _list_stored_labels(previous)

    async def wait_for_change(self) -> Config:
        while True:
            await self._store.wait_for_value(CONFIG_KEY, lambda value: value != self._value, WATCH_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                if await self.refresh():
                    return self.config
            await asyncio.sleep(RETRY_SECONDS)


async def read_node_chains(
    store: MetadataStore, key: bytes, node: str, stored: StoredConfig
) -> dict[str, ChainConfig]:
    """Return the chains of `stored` with the URLs that `node` uses."""
    start = decrypt_value(key, await store.get(NODE_START_PREFIX + node), NodeStart)
    return build_node_chains(stored, start.chains if start else {})


def _add_stored_labels(chain: ChainConfig, stored: ChainConfig, config_key: bytes) -> ChainConfig:
    """The labels are saved unencrypted, so their digest is keyed: it cannot confirm a guessed password."""
    endpoints, label_key = [], hmac.digest(config_key, b"endpoint label", "sha256")
    for endpoint, original in zip(chain.endpoints, stored.endpoints, strict=True):
        digest = hmac.digest(label_key, encode_identity(original), "sha256")
        label = f"{get_host(original)}#{digest[:12].hex()}"
        endpoints.append(dataclasses.replace(endpoint, stored_label=label))
    return dataclasses.replace(chain, endpoints=tuple(endpoints))


def _list_stored_labels(config: Config) -> list[object]:
    return [endpoint.stored_label for chain in config.chains.values() for endpoint in chain.endpoints]
