"""Reads the config records of chainfill 0.1.0, in a store or a restored backup, for their migration."""

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from chainfill.metastore.config_merge import pair_endpoints, summarize_file
from chainfill.metastore.stored_config import FileChain, StoredConfig
from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.runtime.key_derivation import derive_key

LEGACY_CONFIG_KEY = "config/active"
LEGACY_DIGEST_PREFIX = "config/nodes/"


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


def infer_previous_file(
    secret: str, digest: bytes, stored: StoredConfig, chains: dict[str, ChainConfig]
) -> dict[str, FileChain]:
    """Return the base for merging `chains`, the file of a node whose last start was with 0.1.0.

    That version kept only a `digest` of the whole file. If it differs after an `apply`, only the URLs and
    headers of the stored hosts count as edited, since any other difference may be that `apply`.
    """
    fields = ("url", "label", "max_requests_per_second", "account")
    legacy_file = {
        name: {
            "definition": chain.definition,
            "endpoints": [{key: getattr(endpoint, key) for key in fields} for endpoint in chain.endpoints],
        }
        for name, chain in chains.items()
    }
    encoded_file = msgspec.msgpack.encode(legacy_file)
    if digest == _derive_legacy_key(secret, f"config file {encoded_file.hex()}"):
        return summarize_file(msgspec.msgpack.decode(encoded_file, type=dict[str, ChainConfig]))
    if not stored.providers.applied_chains:
        return summarize_file(stored.chains)
    previous_file = {}
    for name, chain in chains.items():
        pairs = pair_endpoints(chain.endpoints, stored.providers.endpoints.get(name, ()))
        endpoints = (
            Endpoint(pairs.get(item, item).url, item.label, item.max_requests_per_second, item.account)
            for item in chain.endpoints
        )
        previous_file[name] = FileChain(chain.definition.version, tuple(endpoints))
    return previous_file


def _derive_legacy_key(secret: str, purpose: str) -> bytes:
    return derive_key(derive_key(secret, "process token").hex(), purpose)
