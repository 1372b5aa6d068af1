"""What the leader and a task that reads from a portal tell each other."""

from msgspec import Struct

from chainfill.model.config.model import Endpoint


class PortalAccess(Struct, frozen=True):
    portal: Endpoint
    endpoint_indexes: tuple[int, ...]
    """Of the JSON-RPC endpoints that give the samples."""
    max_range: int | None = None
    """Their lowest cap that the admission has met."""
    has_untimed_endpoint: bool = False
    """The logs of one of them have no timestamps, so its recheck cannot confirm the portal's."""


class PortalContradiction(Struct, frozen=True):
    block_number: int
    reason: str


class PortalCounts(Struct):
    request_count: int = 0
    refused_count: int = 0
    """HTTP 429 and 529."""
    error_count: int = 0
    byte_count: int = 0
    """As received, before inflating."""
    log_count: int = 0
    sample_count: int = 0
    """Windows in which an endpoint has agreed."""

    def add_counts(self, other: "PortalCounts", sign: int = 1) -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + sign * getattr(other, name))


class PortalReport(Struct, frozen=True):
    counts: PortalCounts
    """Since the start of the task."""
    remaining_seconds: float = 0.0
    has_failed: bool = False
    """The stream has ended the task, and not a commit or the store."""
    contradiction: PortalContradiction | None = None
