"""Reads blocks by their hash and from their receipts, where no range query can prove them."""

import asyncio
import contextlib
from itertools import chain

from chainfill.ingest.blocks.block_logs import fetch_whole_block
from chainfill.ingest.blocks.block_query import fetch_receipt_logs
from chainfill.ingest.blocks.other_log_hashes import detect_other_log_hashes
from chainfill.ingest.blocks.range_evidence import has_other_branch
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import MIN_HIDDEN_CAP


async def read_whole_blocks(
    client: EndpointClient, numbers: range, log_filter: LogFilter, numbering: Numbering, known_logs: LogBatch
) -> tuple[list[BlockHeader], LogBatch]:
    """Raises `RpcError`, and `InvalidResponseError` if the blocks' `known_logs` are of another network."""
    # An endpoint that omits logs may send any part of a block, so its response needs a second route.
    min_partial_count = 1 if client.limits.has_omitted_logs else MIN_HIDDEN_CAP
    suspect_count = 0 if client.limits.audit.workaround.reads_blocks else min_partial_count
    headers = list(filter(None, await client.get_headers(numbers)))
    if len(headers) < len(numbers):
        raise client.build_error(f"it does not have block {numbers[-1]}")
    if has_other_branch(known_logs, headers) and not await detect_other_log_hashes(client):
        raise InvalidResponseError(f"earlier responses had other hashes for the blocks from {numbers[0]}")
    references: list[list[LogBatch]] = [[] for _ in headers]
    reads = (
        fetch_whole_block(client, header, log_filter, suspect_count, block_references)
        for header, block_references in zip(headers, references, strict=True)
    )
    logs = LogBatch.concatenate(await asyncio.gather(*reads))
    for reference in chain.from_iterable(references) if numbering.is_shared else ():
        numbering.record_receipts(reference, logs)
    for header in headers if numbering.is_shared and len(logs) >= suspect_count else ():
        numbering.record_receipts(await fetch_receipt_logs(client, header), logs)
    return headers, logs


async def is_from_other_network(client: EndpointClient, logs: LogBatch) -> bool:
    """Return whether the endpoint has another hash for the block of the first of `logs`."""
    with contextlib.suppress(RpcError):
        if logs and (header := (await client.get_headers([logs.block_number.item(0)]))[0]):
            return has_other_branch(logs.slice(0, 1), [header]) and not await detect_other_log_hashes(client)
    return False
