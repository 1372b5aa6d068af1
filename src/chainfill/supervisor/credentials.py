"""Credentials derived from the cluster's one secret, so that nodes need no other shared state."""

from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.key_derivation import derive_key

MIN_SECRET_LENGTH = 16


def derive_config_key(secret: str) -> bytes:
    """Return the key that encrypts provider URLs in the metadata store."""
    return derive_key(secret, "config encryption")


def derive_s3_credentials(secret: str) -> tuple[str, str]:
    """Return an access key id and a secret access key in the format that Garage requires."""
    return "GK" + derive_key(secret, "s3 key id")[:12].hex(), derive_key(secret, "s3 secret key").hex()


def read_secret(secret_file: Path | None, environment_value: str | None) -> str:
    try:
        secret = (secret_file.read_text("utf-8-sig") if secret_file else environment_value or "").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise ChainfillError(f"Cannot read --secret-file {secret_file} as text: {error}") from error
    if len(secret) < MIN_SECRET_LENGTH:
        raise ChainfillError(
            f"All nodes need the same secret of at least {MIN_SECRET_LENGTH} characters, in --secret-file or "
            "CHAINFILL_SECRET. Generate one with: openssl rand -hex 32"
        )
    return secret
