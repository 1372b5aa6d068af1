"""Samples a chain's portal with three requests: its blocks, and the speed of one stream."""

import asyncio
import contextlib
import time
from dataclasses import dataclass

from chainfill.ingest.sources.portal.client import PortalClient, PortalError
from chainfill.ingest.sources.portal.messages import PortalCounts
from chainfill.model.config.model import Endpoint
from chainfill.rpc.log_filter import LogFilter

STREAM_SECONDS = 3.0
TIMEOUT_SECONDS = 20.0


@dataclass
class PortalSurvey:
    label: str
    blocks: range = range(0)
    """Those of the backfill that it has."""
    seconds_per_block: float = 0.0
    bytes_per_log: float = 0.0
    error: str | None = None


async def survey_portal(
    portal: Endpoint, blocks: range, log_filter: LogFilter, typical_block: int
) -> PortalSurvey:
    """The stream starts at `typical_block`, where the density of logs should be near its mean."""
    survey, counts = PortalSurvey(portal.label), PortalCounts()
    try:
        async with PortalClient(portal, counts) as client, asyncio.timeout(TIMEOUT_SECONDS):
            available = await client.fetch_available_blocks()
            if not (shared := range(max(blocks.start, available.start), min(blocks.stop, available.stop))):
                raise PortalError("it has none of the blocks")
            sampled = range(typical_block, shared.stop) if typical_block in shared else shared
            start_time = time.monotonic()
            async with contextlib.aclosing(client.stream_blocks([log_filter], sampled)) as stream:
                async for lines in stream:
                    seconds = time.monotonic() - start_time
                    survey.seconds_per_block = seconds / (int(lines.numbers[-1]) + 1 - sampled.start)
                    if seconds >= STREAM_SECONDS:
                        break
    except (PortalError, TimeoutError) as error:
        survey.error = str(error) or "its sample has timed out"
        return survey
    survey.blocks, survey.bytes_per_log = shared, counts.byte_count / max(1, counts.log_count)
    return survey
