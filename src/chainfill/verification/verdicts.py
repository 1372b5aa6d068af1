"""The results of `verify_block`."""

from msgspec import Struct


class Proven(Struct, frozen=True):
    """The receipts reproduce the header's `receiptsRoot`."""


class Consistent(Struct, frozen=True):
    """The chain has no usable root, but each transaction has a receipt and the logs fit the bloom."""

    is_bloom_confirmed: bool
    """The header has an informative bloom, and the logs set exactly its bits."""


class Unavailable(Struct, frozen=True):
    """No evidence: an error of any text, no receipts, or a receipt type without a known encoding."""

    reason: str


class Mismatch(Struct, frozen=True):
    """The receipts contradict the header."""

    reason: str


Verdict = Proven | Consistent | Unavailable | Mismatch
