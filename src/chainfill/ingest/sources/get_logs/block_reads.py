"""Reads blocks by their hash and from their receipts, where no range query can prove them."""

import asyncio
import contextlib
from itertools import chain

from chainfill.ingest.blocks.block_logs import fetch_whole_block
from chainfill.ingest.blocks.block_query import fetch_receipt_logs, has_system_logs
from chainfill.ingest.blocks.other_log_hashes import detect_other_log_hashes
from chainfill.ingest.blocks.range_evidence import has_other_branch
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import MIN_HIDDEN_CAP
from chainfill.verification.blocks import can_exclude
from chainfill.verification.verdicts import Mismatch


async def read_whole_blocks(
    client: EndpointClient, numbers: range, log_filter: LogFilter, numbering: Numbering, known_logs: LogBatch
) -> tuple[list[BlockHeader], LogBatch]:
    """Raises `RpcError`, and `InvalidResponseError` if the blocks' `known_logs` are of another network."""
    async with client.reserve_block_read():
        return await _read_blocks(client, numbers, log_filter, numbering, known_logs)


async def _read_blocks(
    client: EndpointClient, numbers: range, log_filter: LogFilter, numbering: Numbering, known_logs: LogBatch
) -> tuple[list[BlockHeader], LogBatch]:
    # An endpoint that omits logs may send any part of a block, so its response needs a second route.
    min_partial_count = 1 if client.limits.has_omitted_logs else MIN_HIDDEN_CAP
    suspect_count = 0 if client.limits.admission.workaround.reads_blocks else min_partial_count
    headers = list(filter(None, await client.get_headers(numbers)))
    if len(headers) < len(numbers):
        raise client.build_error(f"it does not have block {numbers[-1]}")
    if has_other_branch(known_logs, headers) and not await detect_other_log_hashes(client):
        raise InvalidResponseError(f"earlier responses had other hashes for the blocks from {numbers[0]}")
    references: list[list[LogBatch]] = [[] for _ in headers]
    receipts: dict[int, list[LogBatch]] = {header.number: [] for header in headers}
    verified = await _read_verified_logs(client, headers, log_filter) if not suspect_count else {}

    async def read_block(header: BlockHeader, block_references: list[LogBatch]) -> LogBatch:
        if (logs := verified.get(header.number)) is None:
            return await fetch_whole_block(
                client, header, log_filter, suspect_count, block_references, receipts[header.number]
            )
        block_references += filter(None, [logs])
        return logs.take(log_filter.match(logs))

    logs = LogBatch.concatenate(await asyncio.gather(*map(read_block, headers, references)))
    for reference in chain.from_iterable(references) if numbering.is_shared else ():
        numbering.record_receipts(reference, logs)
    for header in headers if numbering.is_shared and len(logs) >= suspect_count else ():
        if header.number not in verified:
            received = receipts[header.number]
            receipt_logs = received[0] if received else await fetch_receipt_logs(client, header)
            if not any(receipt_logs is item for item in chain.from_iterable(references)):
                numbering.record_receipts(receipt_logs, logs)
    return headers, logs


async def _read_verified_logs(
    client: EndpointClient, headers: list[BlockHeader], log_filter: LogFilter
) -> dict[int, LogBatch]:
    """Return by number the logs of those blocks whose header or receipts suffice. Raises `RpcError`."""
    profile = await get_profile(client)
    if profile.has_logs_outside_root:
        return {}
    logs = {
        header.number: LogBatch.empty()
        for header in headers
        if can_exclude(header, log_filter, profile) or not (header.has_transactions or header.logs_bloom)
    }
    for block in await fetch_verified_blocks(client, [item for item in headers if item.number not in logs]):
        if isinstance(block.verdict, Mismatch):
            raise client.build_error(f"the receipts of block {block.header.number} contradict its header")
        if block.is_complete:
            logs[block.header.number] = block.logs
    # An unknown chain may have logs outside its receipts.
    part = log_filter.partition(client.limits)[0]
    [result] = await client.call(
        [part.build_range_call(headers[0].number, headers[-1].number)], is_conclusive
    )
    served = result.logs or LogBatch.empty()
    for number in set(served.block_number[log_filter.match(served)].tolist()) & logs.keys():
        block_logs = served.take(served.block_number == number)
        block_logs = block_logs.take(log_filter.match(block_logs))
        # The logs that the response omits can make up for those that only it has.
        if len(block_logs) > log_filter.match(logs[number]).sum() or has_system_logs(block_logs, headers):
            del logs[number]
    return logs


async def is_from_other_network(client: EndpointClient, logs: LogBatch) -> bool:
    """Return whether the endpoint has another hash for the block of the first of `logs`."""
    with contextlib.suppress(RpcError):
        if logs and (header := (await client.get_headers([logs.block_number.item(0)]))[0]):
            return has_other_branch(logs.slice(0, 1), [header]) and not await detect_other_log_hashes(client)
    return False
