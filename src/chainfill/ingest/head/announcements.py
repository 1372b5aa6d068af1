"""Replaces announced headers by full ones, and tells whether evidence that was read early holds for those."""

from collections.abc import Sequence

import numpy as np
from msgspec import structs

from chainfill.ingest.head.reads import BlockRead, HeadRequest
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.headers import BlockHeader, compute_checksums
from chainfill.verification.receipts_root import EMPTY_ROOT


def predict_header(header: BlockHeader) -> BlockHeader:
    """An announced header with the empty root probably has no transactions."""
    is_empty = header.is_announced and header.receipts_root == EMPTY_ROOT
    return structs.replace(header, has_transactions=False) if is_empty else header


async def fetch_full_headers(client: EndpointClient, headers: Sequence[BlockHeader]) -> list[BlockHeader]:
    """Return `headers` with the full version of each announced one. Raises `RpcError`."""
    announced = [header for header in headers if header.is_announced]
    served = await client.get_headers_by_hash([header.hash for header in announced])
    full_headers = {}
    for hint, header in zip(announced, served, strict=True):
        if header is None or header.hash != hint.hash:
            raise client.build_error(f"it does not have block {hint.number} yet")
        if (header.number, header.parent_hash) != (hint.number, hint.parent_hash):
            raise client.build_error(f"block {hint.number} was announced with another number or parentHash")
        full_headers[hint.number] = header
    return [full_headers.get(header.number, header) for header in headers]


def has_same_commitments(hint: BlockHeader, header: BlockHeader) -> bool:
    """Compare all fields that decide which evidence is read and what it proves, except the transactions."""
    fields = "receipts_root", "logs_bloom", "has_transactions", "timestamp"
    return all(getattr(hint, name) == getattr(header, name) for name in fields)


def adopt_full_headers(read: BlockRead, request: HeadRequest) -> bool:
    """Move `read` to `request` and return True, if it has proven the receipts of the listed transactions."""
    if read.explain_unproven():
        return False
    headers = {header.number: header for header in request.headers}
    for number, block in read.blocks.items():
        checksums = compute_checksums(block.receipt_keys.view(np.int64).reshape(-1, 4)).tobytes()
        if block.header.is_announced and headers[number].transaction_checksums not in (None, checksums):
            return False
    read.request = request
    for number, block in read.blocks.items():
        block.header = headers[number]
    return True
