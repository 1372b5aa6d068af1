"""Object keys: `<namespace>/<generation>/<record id>.<extension>`. A key is written only once.

The namespace is `<chain key>.<deployment id>`. Format 1 used the chain key alone.
"""

import re
import secrets
from typing import NamedTuple

MAX_SNAPSHOT_AGE_SECONDS = 3600.0
"""An object outlives its record by at least this long, so a reader may use one snapshot for as long."""

# The suffix is that of a temporary file, which a crash of its writer leaves behind.
_KEY_PATTERN = re.compile(
    r"([^/]+)/([0-9]{1,18})/[\w-]+\.(?:parquet|children|timestamps|derived)(?:\.[0-9a-f]{8}\.tmp)?"
)


class ObjectKey(NamedTuple):
    namespace: str
    generation: int


def create_deployment_id() -> str:
    return secrets.token_hex(6)


def create_namespace(chain_key: str, deployment_id: str | None = None) -> str:
    return f"{chain_key}.{deployment_id or create_deployment_id()}"


def get_pin_prefix(chain_key: str) -> str:
    """A pin is named by a restored deployment's namespace, and has one line for each inherited key."""
    return f"{chain_key}.pins/"


def build_object_key(namespace: str, generation: int, record_id: str, extension: str) -> str:
    return f"{namespace}/{generation}/{record_id}.{extension}"


def parse_object_key(key: str) -> ObjectKey | None:
    """Return None for a key that chainfill does not write."""
    match = _KEY_PATTERN.fullmatch(key)
    return ObjectKey(match[1], int(match[2])) if match else None
