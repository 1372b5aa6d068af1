"""Compares a portal with the JSON-RPC endpoints before any task reads from it."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from chainfill.ingest.sources.portal.client import MissingBlocksError, PortalClient, PortalError
from chainfill.ingest.sources.portal.parser import PortalBlocks
from chainfill.ingest.sources.portal.samples import ContradictionError, SampleReader
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import ChainDefinition, Source
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, build_event_filter, pack_addresses
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.verification.profiles import get_known_profile

UNFILTERED_WINDOW_COUNT = 4
UNFILTERED_WINDOW_BLOCKS = 256
MAX_SAMPLED_SOURCES = 6
MAX_WINDOW_LOGS = 1_000
MAX_WINDOW_BLOCKS = 10_000
"""A portal scans a range block by block, so a wider window would delay the start."""
RETRY_SECONDS = 20.0

ResultT = TypeVar("ResultT")


def explain_unused_portal(definition: ChainDefinition, profile: ChainProfile | None) -> str | None:
    """Return why no sample could admit a portal for this chain, or None."""
    if any(item and item.has_logs_outside_root for item in (get_known_profile(definition.chain_id), profile)):
        return "the chain has system logs, which a portal may lack and samples may miss"
    if definition.required_level is AssuranceLevel.PROVEN:
        return 'required_assurance = "proven" needs receipts'
    return None


async def retry_request(request: Callable[[], Awaitable[ResultT]]) -> ResultT:
    deadline = time.monotonic() + RETRY_SECONDS
    for failure_count in itertools.count():
        try:
            return await request()
        except PortalError as error:
            delay = max(error.retry_after or 0, 0.1 * 2**failure_count)
            if error.retry_after is None or time.monotonic() + delay > deadline:
                raise
        await asyncio.sleep(delay)
    raise AssertionError("unreachable")


async def examine_portal(
    portal: PortalClient,
    samples: SampleReader,
    sources: Sequence[Source],
    blocks: range,
    suspect_block: int | None,
) -> None:
    """Raises `PortalError` unless the portal and the endpoints agree in windows of `blocks`.

    The logs of all contracts show system logs that it lacks, and those of each source a missing contract.
    `suspect_block` is that of an earlier contradiction.
    """
    offsets = np.linspace(
        0, max(0, len(blocks) - UNFILTERED_WINDOW_BLOCKS), UNFILTERED_WINDOW_COUNT, dtype=int
    )
    windows = [(UNFILTERED, blocks[offset:][:UNFILTERED_WINDOW_BLOCKS]) for offset in offsets.tolist()]
    if suspect_block is not None:
        windows.append((UNFILTERED, range(suspect_block, suspect_block + 1)))
    declared = [source for source in sources if source.addresses]
    for source in random.sample(declared, min(len(declared), MAX_SAMPLED_SOURCES)):
        if own_blocks := range(max(blocks.start, source.start_block), min(blocks.stop, source.end_block + 1)):
            log_filter = build_event_filter(source.events, pack_addresses(source.addresses))
            windows.append((log_filter, own_blocks[random.randrange(len(own_blocks)) // 2 :]))
    if not any(await gather_or_cancel(_check_window(portal, samples, *window) for window in windows)):
        raise PortalError("it and the endpoints have none of the sampled blocks in common")


async def _read_first_lines(portal: PortalClient, log_filter: LogFilter, blocks: range) -> PortalBlocks:
    async with contextlib.aclosing(portal.stream_blocks([log_filter], blocks)) as stream:
        return await anext(stream)


async def _check_window(
    portal: PortalClient, samples: SampleReader, log_filter: LogFilter, blocks: range
) -> bool:
    """Return whether an endpoint has confirmed a header. Its logs choose the blocks that are compared."""
    window = await samples.read_window(log_filter, blocks)
    if window is not None and (numbers := window.logs.block_number[:MAX_WINDOW_LOGS]).size:
        blocks = range(int(numbers[0]), int(numbers[-1]) + 1)[:MAX_WINDOW_BLOCKS]
    elif log_filter is UNFILTERED:
        blocks = blocks[:1]
    else:
        return False
    try:
        lines = await retry_request(partial(_read_first_lines, portal, log_filter, blocks))
    except MissingBlocksError:
        return False  # The task that meets this gap leaves it to the endpoints.
    number, timestamp = int(lines.numbers[-1]), int(lines.timestamps[-1])
    if (header := await samples.read_header(number)) is not None:
        if header.hash != lines.hashes[-1].tobytes():
            raise ContradictionError(number, f"its block {number} is of another network or branch")
        if timestamp not in (0, header.timestamp):
            raise ContradictionError(number, f"it has another timestamp for block {number} than its header")
    await samples.check_window(log_filter, range(blocks.start, number + 1), lines.logs, LogBatch.materialize)
    return header is not None
