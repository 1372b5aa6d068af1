"""The tasks of a chain's leader that the watermark does not need. Each one fails and restarts alone."""

from collections.abc import Awaitable, Callable
from functools import partial

from chainfill.metastore.election import NotLeaderError
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.request_context import redact_endpoints
from chainfill.runtime.fault_isolation import FaultBoundary


class OptionalTasks:
    def __init__(self, chain: ChainConfig) -> None:
        self._chain = chain
        self._boundaries: dict[str, FaultBoundary] = {}

    async def run_task(self, name: str, run: Callable[[], Awaitable[None]]) -> None:
        """Call `run` until it returns, or raises `NotLeaderError`."""
        subject = f"The {name} of chain {self._chain.definition.name}"
        boundary = self._boundaries[name] = FaultBoundary(
            subject, partial(redact_endpoints, self._chain.endpoints)
        )
        await boundary.run_with_restarts(run, (NotLeaderError,))

    def get_last_failure(self) -> tuple[float, str] | None:
        """Return its Unix time and reason."""
        return max(filter(None, (item.last_failure for item in self._boundaries.values())), default=None)
