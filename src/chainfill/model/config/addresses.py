"""Parses the addresses of a config file."""

import re

from eth_hash.auto import keccak

from chainfill.model.config.errors import ConfigError

_ADDRESS = re.compile(r"0[xX][0-9a-fA-F]{40}")


def parse_address(text: str, key: str) -> bytes:
    """Parse an address. Mixed case is an EIP-55 checksum, which catches typing errors."""
    text = text.strip()
    if not _ADDRESS.fullmatch(text):
        found = repr(text[:60]) if "/" not in text else "a URL or path"
        raise ConfigError(f"{key}: expected an address (0x and 40 hex digits), found {found}")
    digits = text[2:]
    if digits not in (digits.lower(), digits.upper()):
        checksum = keccak(digits.lower().encode()).hex()
        if any(d.isalpha() and d.isupper() != (c >= "8") for d, c in zip(digits, checksum, strict=False)):
            raise ConfigError(
                f"{key}: {text} fails its checksum; check it for a typing error, or write it in lower case"
            )
    return bytes.fromhex(digits)
