"""Keys derived from a secret."""

import hmac


def derive_key(secret: str, purpose: str) -> bytes:
    """Return 32 bytes that reveal neither `secret` nor the key of another `purpose`."""
    return hmac.digest(secret.encode(), f"chainfill {purpose}".encode(), "sha256")
