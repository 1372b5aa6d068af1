"""The cluster's config, which lives in the metadata store so that it can change while the cluster runs.

`chainfill apply` replaces it, and a node that restarts with an edited file contributes those edits.
"""

import asyncio
import contextlib
import dataclasses
import hmac
import logging
from collections.abc import Mapping

import msgspec

from chainfill.metastore.config_merge import normalize_endpoints
from chainfill.metastore.endpoint_layouts import find_layout
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    ProviderConfig,
    StoredConfig,
    decode_config,
    get_host,
    get_identity,
)
from chainfill.model.config.endpoints import build_log_redactions
from chainfill.model.config.model import ChainConfig, Config
from chainfill.runtime.redaction import register_secrets
from chainfill.settings import ProcessSettings

logger = logging.getLogger(__name__)

WATCH_SECONDS = 15.0
RETRY_SECONDS = 0.2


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
        await active.refresh()
        return active

    async def refresh(self) -> bool:
        """Read the stored config. Return whether it differs from the previous `config`."""
        self._value = await self._store.get(CONFIG_KEY)
        stored = decode_config(self._settings.config_key, self._value)
        previous = self.config
        if stored is None and (stored := decode_config(None, self._value)) is not None:
            logger.warning("The stored rpc_urls have another secret, so this process keeps its own.")
            stored.add_missing_endpoints(previous.chains)
        if stored is not None:
            chains = {
                name: _add_stored_labels(chain, stored.chains[name], self._settings.config_key or b"")
                for name, chain in build_node_chains(stored, self._file_config.chains).items()
            }
            self.config = dataclasses.replace(self._file_config, chains=chains)
            register_secrets(build_log_redactions(self.config))
        return self.config != previous or _list_stored_labels(self.config) != _list_stored_labels(previous)

    async def wait_for_change(self) -> Config:
        while True:
            await self._store.wait_for_value(CONFIG_KEY, lambda value: value != self._value, WATCH_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                if await self.refresh():
                    return self.config
            await asyncio.sleep(RETRY_SECONDS)


def build_node_chains(stored: StoredConfig, file_chains: Mapping[str, ChainConfig]) -> dict[str, ChainConfig]:
    """Return the chains that are in use on a node whose file has `file_chains`."""
    return {
        name: _choose_endpoints(chain, file_chains.get(name), stored.providers)
        for name, chain in stored.chains.items()
    }


def _choose_endpoints(
    chain: ChainConfig, local: ChainConfig | None, providers: ProviderConfig
) -> ChainConfig:
    """Each machine may reach the same endpoints under its own URLs, such as a local proxy's."""
    name = chain.definition.name
    if name in providers.applied_chains or local is None or local.definition.key != chain.definition.key:
        return chain
    layout = find_layout(providers, name, local.endpoints)
    endpoints = [
        stored if index is None else local.endpoints[index]
        for index, stored in zip(layout, chain.endpoints, strict=True)
    ]
    return ChainConfig(chain.definition, normalize_endpoints(endpoints))


def _add_stored_labels(chain: ChainConfig, stored: ChainConfig, config_key: bytes) -> ChainConfig:
    """The labels are saved unencrypted, so their digest is keyed: it cannot confirm a guessed password."""
    endpoints, label_key = [], hmac.digest(config_key, b"endpoint label", "sha256")
    for endpoint, original in zip(chain.endpoints, stored.endpoints, strict=True):
        digest = hmac.digest(label_key, msgspec.msgpack.encode(get_identity(original)), "sha256")
        label = f"{get_host(original)}#{digest[:12].hex()}"
        endpoints.append(dataclasses.replace(endpoint, stored_label=label))
    return ChainConfig(chain.definition, tuple(endpoints))


def _list_stored_labels(config: Config) -> list[object]:
    return [endpoint.stored_label for chain in config.chains.values() for endpoint in chain.endpoints]
