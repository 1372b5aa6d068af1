"""The request for the logs of new blocks, the state of its read, and its result."""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from chainfill.ingest.head.evidence import BlockEvidence
from chainfill.ingest.head.log_queries import QueriedLogs
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.verification.verdicts import Proven


@dataclass(frozen=True)
class HeadRequest:
    headers: Sequence[BlockHeader]
    log_filter: LogFilter
    required_level: AssuranceLevel = AssuranceLevel.FETCHED
    finalized_block: int = -1
    max_log_count: float = math.inf
    waits_for_receipts: bool = False
    """However slowly they arrive. No new block waits for this read."""
    skips_receipts: bool = False
    """The result is compared with that of another endpoint."""


@dataclass
class HeadLogs:
    logs: LogBatch
    """Sorted, and with timestamps."""
    unproven_reason: str | None = None
    """None if all blocks are proven."""
    needs_recheck: bool = False
    """Also for proven blocks, if `eth_getLogs` may yet gain logs outside their root."""
    defective_blocks: list[int] = field(default_factory=list)
    """They have a rare `Defect`, so they may gain logs long after their recheck."""
    needed_receipts: bool = False
    """Otherwise the headers have ruled out all matching logs."""
    lacks_receipts: bool = False
    """A block that may have logs has no complete receipts."""
    needs_sample: bool = False
    """No response of `eth_getLogs` has shown that the last block has no logs outside its root."""
    has_skipped_receipts: bool = False
    """The endpoint supplies them more slowly than the chain grows."""
    lacks_query: bool = False
    """`eth_getLogs` has failed, so the result has no log that lies outside the receipts."""
    needs_peer_read: bool = False
    """No root covers the chain's system logs, so even proven blocks wait for the other endpoints' queries."""
    endpoint_indexes: Sequence[int] = ()
    """Of the endpoints that have served stored blocks again, unless a proof has ended that read."""

    @property
    def level(self) -> AssuranceLevel:
        return AssuranceLevel.FETCHED if self.unproven_reason else AssuranceLevel.PROVEN

    @staticmethod
    def concatenate(parts: Sequence["HeadLogs"]) -> "HeadLogs":
        return HeadLogs(
            LogBatch.concatenate([part.logs for part in parts]),
            next(filter(None, (part.unproven_reason for part in parts)), None),
            any(part.needs_recheck for part in parts),
            [number for part in parts for number in part.defective_blocks],
            any(part.needed_receipts for part in parts),
            any(part.lacks_receipts for part in parts),
            any(part.needs_sample for part in parts),
            any(part.has_skipped_receipts for part in parts),
            any(part.lacks_query for part in parts),
            any(part.needs_peer_read for part in parts),
        )


@dataclass
class BlockRead:
    request: HeadRequest
    profile: ChainProfile
    start_time: float = field(default_factory=time.monotonic)
    blocks: dict[int, BlockEvidence] = field(default_factory=dict)
    """Those that may have logs, by number."""
    queried: QueriedLogs | None = None
    has_failed_query: bool = False
    is_slow: bool = False
    early_blocks: list[BlockHeader] = field(default_factory=list)
    """Nothing vouches for them unless they were read long enough after they were shown."""

    def add_blocks(self, headers: Sequence[BlockHeader]) -> list[BlockEvidence]:
        added = {item.number: BlockEvidence(item) for item in headers if item.number not in self.blocks}
        self.blocks = dict(sorted((self.blocks | added).items()))
        return list(added.values())

    def explain_unproven(self) -> str | None:
        for number, block in self.blocks.items():
            if not isinstance(block.verdict, Proven):
                return f"block {number} is not proven: {block.verdict.reason}"
        if self.profile.receipt_encoding is None:
            return "no receiptsRoot of the chain has been reproduced"
        return None
