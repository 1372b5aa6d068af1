"""Corrects a definition of which an earlier release has stored only the fields that it knew.

The `apply` of 0.2.0 accepted a store that a leader of 0.1.0 still wrote. That leader proposed the config
under its version, but without such keys as `filter` and `transaction_fields`.
"""

from hashlib import sha256

from msgspec import UNSET
from msgspec.structs import replace

from chainfill.model.config.fingerprints import replace_assurance
from chainfill.model.config.model import ChainDefinition


def _compute_version(definition: ChainDefinition) -> str:
    return replace_assurance(definition, definition.required_assurance).version


def is_truncated(stored: ChainDefinition, configured: ChainDefinition) -> bool:
    """Tell whether `stored` has the version of `configured`, or its version in 0.2.0, but other fields."""
    return any(
        stored.version == item.version and _compute_version(stored) != _compute_version(item)
        for item in (configured, replace_assurance(configured, UNSET))
    )


def _derive_digest(digest: str) -> str:
    return sha256(f"truncated {digest}".encode()).hexdigest()[:16]


def relabel_definition(definition: ChainDefinition) -> ChainDefinition:
    """Return it under a version that no config has. Its parts have the fingerprints of what was fetched."""
    sources = definition.sources
    if definition.divided is not None:  # The fingerprints of its sources may cover a dropped `filter`.
        sources = tuple(replace(source, fingerprint=_derive_digest(source.fingerprint)) for source in sources)
    return replace(definition, version=_derive_digest(definition.version), sources=sources)
