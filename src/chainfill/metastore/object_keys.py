"""Object names: `<chain key>/<generation>/<record id>.<extension>`. A name is written only once."""

MAX_SNAPSHOT_AGE_SECONDS = 3600.0
"""An object outlives its record by at least this long, so a reader may use one snapshot for as long."""


def build_object_key(chain_key: str, generation: int, record_id: str, extension: str) -> str:
    return f"{chain_key}/{generation}/{record_id}.{extension}"


def get_object_generation(key: str) -> int:
    return int(key.rsplit("/", 2)[1])
