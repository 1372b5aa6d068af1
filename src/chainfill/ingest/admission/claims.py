"""Lets one task at a time run an endpoint's costly tests, since their results concern the others too."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import AdmissionReport
from chainfill.rpc.endpoints.permits import EndpointLimits

FIRST_POLL_SECONDS, MAX_POLL_SECONDS = 0.01, 0.1


@asynccontextmanager
async def hold_claim(
    client: EndpointClient, is_needed: Callable[[EndpointLimits], bool]
) -> AsyncIterator[None]:
    """Wait for the claim, or until another test has made it unnecessary. `client.limits` tell which."""
    if not is_needed(client.limits):
        yield
        return
    claim, delay = 1 + secrets.randbits(32), FIRST_POLL_SECONDS
    try:
        while True:
            client.report(AdmissionReport(claim=claim))
            await client.refresh_limits()
            has_claim = client.limits.check_allowance.claim == claim
            if has_claim or client.has_skipped_calls or not is_needed(client.limits):
                break
            await asyncio.sleep(delay)
            delay = min(2 * delay, MAX_POLL_SECONDS)
        yield
    finally:
        client.report(AdmissionReport(released_claim=claim))
