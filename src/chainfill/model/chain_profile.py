"""How far the headers of one chain commit to its logs."""

from typing import Literal

from msgspec import Struct

ReceiptEncoding = Literal["ethereum", "optimism", "arbitrum", "celo"]


class ChainProfile(Struct, frozen=True, omit_defaults=True):
    """The defaults assume nothing, so they prove nothing."""

    receipt_encoding: ReceiptEncoding | None = None
    """Set once a non-empty `receiptsRoot` has been reproduced: a mock may use a public network's chain id."""
    has_logs_outside_root: bool = False
    """`eth_getLogs` serves logs to which neither the root nor the bloom commits."""
    has_exact_blooms: bool = False
    """A header's bloom is that of its own receipts' logs, so it can exclude a filter."""
    has_deferred_blooms: bool = False
    """A header's bloom and root describe earlier blocks."""
