"""The messages between the supervisor and the fork server."""

from dataclasses import dataclass
from pathlib import Path

from chainfill.settings import ProcessSettings
from chainfill.supervisor.topology import ProcessRole, Role


@dataclass(frozen=True)
class Initialize:
    """The supervisor's first message, which it sends together with its environment."""

    config_path: Path
    roles: frozenset[Role]
    is_json_log: bool
    requires_endpoint: bool
    """Whether to refuse to start if no RPC endpoint is reachable."""
    is_resumed: bool = False
    """The data directory has been in use, so a wrong chain id only stalls its chain."""
    uses_etcd: bool = False
    pickled_config: bytes | None = None
    """Set for a replacement fork server, which must not see later edits of the file."""


@dataclass(frozen=True)
class ConfigAccepted:
    pickled_config: bytes
    """Opaque to the supervisor, which therefore imports none of the heavy modules."""


@dataclass(frozen=True)
class ConfigRejected:
    message: str


@dataclass(frozen=True)
class StartProcess:
    role: ProcessRole
    settings: ProcessSettings


@dataclass(frozen=True)
class ProcessStarted:
    name: str
    pid: int


@dataclass(frozen=True)
class ProcessNotStarted:
    name: str
    message: str


@dataclass(frozen=True)
class ProcessExited:
    pid: int
    exit_code: int
