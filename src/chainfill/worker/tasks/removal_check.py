"""Lets a repair remove a stored log only beside evidence that an endpoint still has the log's block.

A pruned endpoint may answer `[]`, twice and to the recheck too, and can never return what that has removed.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from enum import Enum, auto

from msgspec import UNSET

from chainfill.ingest.blocks.block_readings import query_by_range
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks
from chainfill.metastore.operations import RemovedLog
from chainfill.metastore.repair_requests import REFUSED_REMOVAL
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log
from chainfill.storage.record_comparison import count_log_contents
from chainfill.verification.verdicts import Proven, Unavailable, VerifiedBlock


class _Evidence(Enum):
    NONE = auto()
    UNREAD = auto()
    """The chain has usable roots, so the receipts that were not served may prove the log."""
    ABSENT = auto()
    """The block has another hash, or its complete receipts lack the log."""
    PROVEN = auto()
    """The block's `receiptsRoot` proves the log."""


def _judge_block(log: RemovedLog, block: VerifiedBlock | None, has_roots: bool) -> _Evidence:
    unread = _Evidence.UNREAD if has_roots else _Evidence.NONE
    if block is None:
        return unread
    if block.header.hash != log.block_hash:
        return _Evidence.ABSENT
    if count_log_contents(block.logs)[log.content_digest] > log.kept_count:
        return _Evidence.PROVEN if isinstance(block.verdict, Proven) else _Evidence.NONE
    if isinstance(block.verdict, Unavailable) and not block.verdict.has_receipts:
        return unread
    return _Evidence.ABSENT if block.is_complete else _Evidence.NONE


async def _judge_logs(client: ChainClient, index: int, logs: Sequence[RemovedLog]) -> list[_Evidence]:
    """Return what the endpoint `index` shows for each of `logs`."""
    numbers = sorted({log.block_number for log in logs})
    endpoint, blocks = client.select_endpoint(index, numbers[0]), {}
    with contextlib.suppress(RpcError):
        headers = await endpoint.get_headers(numbers, raises_if_pruned=False)
        served = [header for header in headers if header and not header.is_skipped]
        blocks = {block.header.number: block for block in await fetch_verified_blocks(endpoint, served)}
    profile = endpoint.limits.profile
    has_roots = bool(
        profile and profile.receipt_encoding is not None and endpoint.definition.receipts_root is not False
    )
    return [_judge_block(log, blocks.get(log.block_number), has_roots) for log in logs]


async def _is_served(client: ChainClient, log: ReferenceLog | None) -> bool:
    """Tell whether each endpoint that `client` has fetched from returns `log`."""
    if log is None:
        return False
    for index in list(client.limits):
        endpoint = client.select_endpoint(index, log.block_number)
        queried = await query_by_range(endpoint, [build_reference_filter(log)], log.block_number)
        if queried is None or not has_reference_log(queried.logs, log):
            return False
    return bool(client.limits)


async def find_removal_objection(
    client: ChainClient, removed_logs: Sequence[RemovedLog], earlier_log: ReferenceLog | None = None
) -> str | None:
    """Return why the stored logs must stay, or None if the repair may remove `removed_logs`.

    `earlier_log` is a stored one below the fetched blocks.
    """
    if not removed_logs:
        return None
    endpoints = client.chain.endpoints
    results = await asyncio.gather(
        *(_judge_logs(client, index, removed_logs) for index in range(len(endpoints)))
    )
    for log, *evidence in zip(removed_logs, *results, strict=True):
        number = log.block_number
        if _Evidence.PROVEN in evidence:
            return (
                f"eth_getLogs omits or alters a stored log of block {number} that its receiptsRoot proves, "
                f"{REFUSED_REMOVAL}; apply a config with a complete endpoint"
            )
        is_vouched = all(
            item.history_start_block is not UNSET and item.history_start_block <= number for item in endpoints
        )
        if _Evidence.ABSENT in evidence or is_vouched:
            continue
        if _Evidence.UNREAD in evidence or not (
            log.is_in_served_history or await _is_served(client, earlier_log)
        ):
            return (
                f"eth_getLogs lacks a stored log of block {number}, and no endpoint shows that it has that "
                f"block, {REFUSED_REMOVAL}; add an archive endpoint, or set history_start_block"
            )
    return None
