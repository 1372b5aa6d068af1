"""The results of `verify_block`."""

from msgspec import Struct

from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader


class Proven(Struct, frozen=True):
    """The receipts reproduce the header's `receiptsRoot`."""


class Consistent(Struct, frozen=True):
    """The block has no usable root, but each transaction has a receipt and the logs fit the bloom."""

    is_bloom_confirmed: bool
    """The header has an informative bloom, and the logs set exactly its bits."""
    reason: str = "no receiptsRoot of the chain has been reproduced"
    """Why the block is not proven."""


class Unavailable(Struct, frozen=True):
    """No evidence: an error of any text, no receipts, or a receipt type without a known encoding."""

    reason: str
    is_partial: bool = False
    """Receipts are served, but the header lists more transactions or its bloom shows more logs. No root
    decides whether that is a fault: Ethermint's failed transactions look the same."""
    has_receipts: bool = False
    """Receipts are served, but cannot be judged, so a later read will be no better."""


class Mismatch(Struct, frozen=True):
    """The receipts contradict the header's root, or are of another block."""

    reason: str


Verdict = Proven | Consistent | Unavailable | Mismatch


class VerifiedBlock(Struct, frozen=True):
    header: BlockHeader
    verdict: Verdict
    logs: LogBatch
    """The receipts' logs of this block, sorted and with timestamps."""
    transaction_hashes: bytes = b""
    """Of the receipts, concatenated."""
    may_have_system_receipts: bool = False
    """The verdict has allowed for receipts outside the root, which the chain's shared profile may not yet."""

    @property
    def is_complete(self) -> bool:
        """Otherwise `logs` may lack some, and with a `Mismatch` they may be wrong."""
        return isinstance(self.verdict, Proven | Consistent)
