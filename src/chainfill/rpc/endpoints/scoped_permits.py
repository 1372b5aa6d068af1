"""A `PermitSource` that gives all calls of one job a purpose, a priority and a set of endpoints."""

from dataclasses import dataclass

from msgspec.structs import replace

from chainfill.rpc.endpoints.observations import Omission, ReadBlocks, Stall, UnconfirmedBlocks
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    CallReport,
    ExchangeReport,
    ObservationReport,
    Permit,
    PermitRequest,
    PermitSource,
    ProbeReport,
)


@dataclass(frozen=True)
class ScopedPermitSource:
    source: PermitSource
    purpose: CallPurpose | None
    """Of the requests that state none."""
    is_background: bool = False
    """The job yields to all other calls, saves none of the logs that it reads, and stalls no chain."""
    allowed_endpoints: int = 0
    """Bit mask, or 0 for all. A request waits until one of them is admitted for its blocks."""
    is_for_pending_config: bool = False

    async def acquire(self, request: PermitRequest) -> Permit:
        return await self.source.acquire(
            replace(
                request,
                purpose=request.purpose or self.purpose,
                is_background=self.is_background and request.priority != HEAD_PRIORITY,
                allowed_endpoints=request.allowed_endpoints or self.allowed_endpoints,
                is_for_pending_config=self.is_for_pending_config and request.priority != HEAD_PRIORITY,
            )
        )

    def report(self, report: CallReport) -> None:
        self.source.report(_remove_blocks(report) if self.is_background else report)


def _remove_blocks(report: CallReport) -> CallReport:
    """Return `report` without what would have blocks fetched again or stall the chain."""
    match report:
        case ExchangeReport():
            return replace(report, served_ranges=())
        case ObservationReport():
            observations = (
                Omission() if isinstance(item, Omission) else item
                for item in report.observations
                if not isinstance(item, ReadBlocks | UnconfirmedBlocks | Stall)
            )
            return replace(report, observations=tuple(observations))
        case ProbeReport():
            return report
