"""What an endpoint's receipts, or else its unfiltered logs, show about single blocks."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.blocks.other_log_hashes import detect_other_log_hashes
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile, split_batches
from chainfill.ingest.head.log_index import fetch_unfiltered_logs, has_last_transaction
from chainfill.ingest.head.waiting_rules import Defect
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import LogFilter, compute_logs_bloom
from chainfill.rpc.validation import drop_unrequested_logs
from chainfill.runtime.tasks import run_concurrently
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable, Verdict

MAX_CONCURRENT_READS = 16
MAX_BLOOM_LOG_COUNT = 1_024
"""The bloom of a larger block is too full to show a missing log."""
UNREAD = Unavailable("its receipts arrive more slowly than the chain grows")
_NO_KEYS = np.empty(0, "V32")


def get_transaction_keys(logs: LogBatch) -> NDArray[np.void]:
    return np.ascontiguousarray(logs.transaction_hash).view("V32").ravel()


@dataclass
class BlockEvidence:
    header: BlockHeader
    verdict: Verdict = UNREAD
    logs: LogBatch = field(default_factory=LogBatch.empty)
    """Only those that match the filter."""
    log_count: int = 0
    """Of any contract."""
    transaction_keys: NDArray[np.void] = field(default_factory=_NO_KEYS.view)
    """Of the transaction of each log in the receipts."""
    receipt_keys: NDArray[np.void] = field(default_factory=_NO_KEYS.view)
    """Of all transactions with a receipt."""
    defect: Defect | None = None
    """What the header shows to be missing. None also if there are no receipts at all."""
    is_index_visible: bool = False
    """The block has logs, and unfiltered queries can show where the log index ends."""
    has_last_transaction: bool = False

    @property
    def has_receipts(self) -> bool:
        verdict = self.verdict
        return not isinstance(verdict, Unavailable) or verdict.has_receipts or verdict.is_partial

    @property
    def is_complete(self) -> bool:
        return isinstance(self.verdict, Proven | Consistent)

    @property
    def is_indexed(self) -> bool:
        """The node has processed the block, as far as anything shows."""
        has_content = self.has_receipts or self.log_count > 0
        return has_content and self.defect is None and not isinstance(self.verdict, Mismatch)


class EvidenceReader:
    """Reads from one endpoint. A failed call leaves a block without evidence."""

    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._has_exact_blooms = False

    async def read_receipts(self, blocks: Sequence[BlockEvidence], log_filter: LogFilter) -> None:
        """Fill in `blocks` as their receipts arrive, so that a cancelled caller keeps those."""

        async def read_group(group: Sequence[BlockEvidence]) -> None:
            async with self._slots:
                results = await fetch_verified_blocks(self._client, [block.header for block in group])
            for block, result in zip(group, results, strict=True):
                block.verdict, block.log_count = (
                    await self._excuse_other_hashes(result.verdict),
                    len(result.logs),
                )
                self._client.has_served_receipts |= block.is_complete and block.header.has_transactions
                block.logs = drop_unrequested_logs(result.logs, log_filter, 0, MAX_BLOCK)
                block.transaction_keys = get_transaction_keys(result.logs).copy()
                block.receipt_keys = np.frombuffer(result.transaction_hashes, "V32")
                is_partial = isinstance(result.verdict, Unavailable) and result.verdict.is_partial
                block.defect = Defect.PARTIAL if is_partial else None

        pending = blocks
        for _ in range(MAX_ATTEMPTS):
            batches = split_batches([block.header for block in pending])
            await run_concurrently([read_group(pending[batch]) for batch in batches])
            pending = [block for block in blocks if not block.has_receipts]
            # Beside blocks with receipts, the others may only have reached a backend that lags.
            if not (pending and any(item.has_receipts and item.header.has_transactions for item in blocks)):
                return

    async def read_log_index(self, block: BlockEvidence, log_filter: LogFilter) -> None:
        """Add the unfiltered logs to a block without complete receipts. Raises `InvalidResponseError`."""
        header = block.header
        async with self._slots:
            logs = await fetch_unfiltered_logs(self._client, header)
        if logs is None:
            return
        is_bloom_explained = not await self._has_unexplained_bloom(header, logs)
        if not is_bloom_explained:
            block.defect = Defect.PARTIAL
        elif block.defect is not None and len(logs) > block.log_count:
            # System transactions have logs but no receipts.
            transaction_count = len(np.union1d(block.transaction_keys, get_transaction_keys(logs)))
            block.defect = None if transaction_count >= (header.transaction_count or 0) else block.defect
        block.logs = merge_responses(logs.take(log_filter.match(logs)), block.logs)
        block.log_count = max(block.log_count, len(logs))
        block.is_index_visible = bool(logs or header.logs_bloom)
        block.has_last_transaction = has_last_transaction(header, logs)

    async def read_blocks(self, headers: Sequence[BlockHeader], log_filter: LogFilter) -> list[BlockEvidence]:
        blocks = [BlockEvidence(header) for header in headers]
        await self.read_receipts(blocks, log_filter)
        incomplete = [block for block in blocks if isinstance(block.verdict, Unavailable)]
        await asyncio.gather(*(self.read_log_index(block, log_filter) for block in incomplete))
        return blocks

    async def _excuse_other_hashes(self, verdict: Verdict) -> Verdict:
        """Find out whether a `Mismatch` only shows a chain whose logs never have their header's hash."""
        if not isinstance(verdict, Mismatch):
            return verdict
        client, profile = self._client, await get_profile(self._client)
        with contextlib.suppress(RpcError):
            if await detect_other_log_hashes(client):
                if not profile.has_other_log_hashes:
                    client.report(ObservedProfile(ChainProfile(has_other_log_hashes=True)))
                if profile.receipt_encoding is None:  # Without a root, no other `Mismatch` is possible.
                    return Unavailable("the chain's logs never have their header's hash", has_receipts=True)
        return verdict

    async def _has_unexplained_bloom(self, header: BlockHeader, logs: LogBatch) -> bool:
        """Tell whether the bloom shows more than the unfiltered `logs`, on a chain with exact blooms."""
        profile = await get_profile(self._client)
        is_reliable = not (profile.has_inexact_blooms or profile.has_deferred_blooms)
        if header.logs_bloom is None or len(logs) > MAX_BLOOM_LOG_COUNT or not is_reliable:
            return False
        bloom, rebuilt = int.from_bytes(header.logs_bloom), compute_logs_bloom(logs)
        self._has_exact_blooms |= bloom == rebuilt or profile.has_exact_blooms
        return self._has_exact_blooms and bloom != rebuilt and not rebuilt & ~bloom
