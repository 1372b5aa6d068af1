"""Finds the lowest header that an endpoint serves, and whether the chain starts there."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.ingest.audit.bisection import bisect_boundary
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import SURPRISING_GAP_SPACINGS
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.rpc.log_filter import LogFilter, pack_addresses

MIN_ONSET_WIDTH = 64
"""The blocks to compare on each side of the first header."""


class FirstHeader(NamedTuple):
    number: int
    starts_chain: bool = False
    """The chain has no block with a lower number."""


async def find_first_header(reader: AuditReader, blocks: range) -> FirstHeader:
    """Return the lowest of `blocks` that has a header or is skipped. Raises `RpcError`."""
    client, number = reader.client, max(1, blocks.start)

    async def has_header(number: int) -> bool:
        [found] = await client.get_headers([number], raises_if_pruned=False)
        return found is not None and found.hash != ZERO_HASH

    # A node that prunes headers keeps that of block 0.
    genesis, header = await asyncio.gather(
        reader.read_headers([] if blocks.start else [0]), resolve_header(client, [number])
    )
    if genesis and number not in blocks:
        return FirstHeader(0)
    if header is not None and header.hash != ZERO_HASH:
        return FirstHeader(blocks.start) if genesis or blocks.start else FirstHeader(1, starts_chain=True)
    if not await has_header(first_block := blocks[-1]):
        raise client.build_error(f"it does not serve the header of block {first_block}")
    # A lagging backend can make the bisection end too high, so only the block below its result decides.
    while first_block > number:
        first_block = await bisect_boundary(first_block, number, has_header)
        parent = await resolve_header_below(client, first_block)
        if parent is None or parent.hash == ZERO_HASH:
            return FirstHeader(first_block, starts_chain=parent is not None)
        if not (parent.is_skipped or await _serves_by_number(reader, range(number, first_block))):
            return FirstHeader(first_block)
        first_block -= 1
    raise client.build_error(f"it serves the header of block {number} only at times")


async def _serves_by_number(reader: AuditReader, blocks: range) -> bool:
    """Whether one of the last `blocks` is served by number. `get_headers` also follows parent hashes."""
    for number in (*[blocks[-1]] * CONFIRMATION_COUNT, *blocks[-2::-1][:CONFIRMATION_COUNT]):
        if await reader.read_headers([number]):
            return True
    return False


async def has_declared_onset(
    reader: AuditReader, log_filter: LogFilter, lower_blocks: range, upper_blocks: range, width: int
) -> bool:
    """Whether a declared contract's logs begin abruptly at the first header, which starts `upper_blocks`.

    A deployment at that block is unlikely, but a node may prune logs with its headers and keep others.
    `width` blocks fit a query with `log_filter`. Also true if the endpoint refuses the logs to compare.
    """
    addresses = {address for source in reader.client.sources for address in source.addresses}
    if not addresses:
        return False
    if width >= MIN_ONSET_WIDTH:
        has_onset = await _compare_windows(
            reader, log_filter, addresses, lower_blocks[-width:], upper_blocks[:width]
        )
        # A filter with addresses lists only some of the contracts.
        if has_onset or (has_onset is not None and log_filter.addresses is None):
            return has_onset
    # `width` may exceed a result cap for the other contracts.
    widths = [width] * (log_filter.addresses is not None and width > MIN_ONSET_WIDTH) + [MIN_ONSET_WIDTH]
    for address_filter in LogFilter(None, pack_addresses(sorted(addresses))).partition(reader.client.limits):
        for block_count in widths:
            windows = lower_blocks[-block_count:], upper_blocks[:block_count]
            if (has_onset := await _compare_windows(reader, address_filter, addresses, *windows)) is not None:
                break
        if has_onset is not False:
            return True
    return False


async def _compare_windows(
    reader: AuditReader,
    log_filter: LogFilter,
    addresses: set[bytes],
    lower_blocks: range,
    upper_blocks: range,
) -> bool | None:
    """Return whether the logs of one of `addresses` begin with `upper_blocks`, or None if a read fails."""
    if not (upper_logs := await _read_inner_logs(reader, log_filter, upper_blocks, keeps_end=False)):
        return None if upper_logs is None else False
    if (lower_logs := await _read_inner_logs(reader, log_filter, lower_blocks, keeps_end=True)) is None:
        return None
    kept_addresses = set(map(bytes, lower_logs.address))
    blocks_by_address: defaultdict[bytes, set[int]] = defaultdict(set)
    kept_count = 0
    for address, number in zip(map(bytes, upper_logs.address), upper_logs.block_number.tolist(), strict=True):
        blocks_by_address[address].add(number)
        kept_count += address in kept_addresses
    coverage = min(1, len(lower_logs) / max(1, kept_count))  # The lower response may be truncated.
    if not lower_logs:
        coverage = 1  # All contracts of `log_filter` may be pruned.
    for address in (blocks_by_address.keys() & addresses) - kept_addresses:
        numbers = blocks_by_address[address]
        spacing = (max(numbers) - min(numbers)) / len(numbers)
        if (
            min(coverage, len(lower_blocks) / len(upper_blocks)) * len(numbers) >= 2 * SURPRISING_GAP_SPACINGS
            and min(numbers) - upper_blocks.start <= SURPRISING_GAP_SPACINGS * spacing
            and not await _read_inner_logs(
                reader, LogFilter(None, pack_addresses([address])), lower_blocks, keeps_end=True
            )
        ):
            return True
    return False


async def _read_inner_logs(
    reader: AuditReader, log_filter: LogFilter, blocks: range, keeps_end: bool
) -> LogBatch | None:
    """Read windows until they span `blocks` or `MIN_ONSET_WIDTH` of them. Return None if one is refused.

    Leave out the logs of a window's first and last block, which a pruned node may still add.
    """
    batches, block_count = [LogBatch.empty()], 0
    while blocks[1:-1] and block_count < MIN_ONSET_WIDTH:
        batch = None
        for _ in range(CONFIRMATION_COUNT):  # A response may be empty at random.
            window, logs = await reader.read_window(log_filter, blocks, keeps_end)
            if logs is not None:
                inner = window[1:-1] or window
                if batch := logs.slice_blocks(inner[0], inner[-1]):
                    break
        if batch is None:
            return None
        batches.append(batch)
        block_count += len(inner)
        blocks = blocks[: -len(inner)] if keeps_end else blocks[len(inner) :]
    return LogBatch.concatenate(batches)


async def resolve_header(client: EndpointClient, numbers: Sequence[int]) -> BlockHeader | None:
    """Return the header of the first of `numbers`, or None. The others may prove that it is skipped."""
    with contextlib.suppress(RpcError):
        return (await client.get_headers(numbers, raises_if_pruned=False))[0]
    return None


async def resolve_header_below(client: EndpointClient, number: int) -> BlockHeader | None:
    """Return the header of block `number` - 1. It has `ZERO_HASH` if the chain starts at `number`."""
    return await resolve_header(client, range(number - 1, number + 2))
