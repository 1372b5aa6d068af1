"""How far the headers of one chain commit to its logs."""

from typing import Any, Literal, get_args

from msgspec import Struct, structs

ReceiptEncoding = Literal["ethereum", "scroll", "polygon", "arbitrum", "optimism", "celo"]


class ChainProfile(Struct, frozen=True, omit_defaults=True):
    """The defaults assume nothing, so they prove nothing. Evidence only ever adds to a profile."""

    receipt_encoding: ReceiptEncoding | None = None
    """Set once a non-empty `receiptsRoot` has been reproduced: a mock may use a public network's chain id."""
    has_logs_outside_root: bool = False
    """`eth_getLogs` serves logs to which neither the root nor the bloom commits."""
    has_exact_blooms: bool = False
    """A header's bloom has been that of its own receipts' logs."""
    has_deferred_blooms: bool = False
    """A header's bloom and root may describe earlier blocks."""
    has_inexact_blooms: bool = False
    """A header's bloom may differ from that of its logs. This overrides `has_exact_blooms`."""
    has_other_log_hashes: bool = False
    """The logs of a block never have the hash of its header, as on XDC."""
    status_start_block: int | None = None
    """Below it the root commits to a state root in place of each `status`, which some nodes do not keep."""

    @property
    def has_reliable_blooms(self) -> bool:
        return self.has_exact_blooms and not (self.has_inexact_blooms or self.has_deferred_blooms)


def merge_profiles(first: ChainProfile | None, second: ChainProfile) -> ChainProfile:
    """Return the evidence of both, whatever their order, so that a stale report loses nothing."""
    if first is None or first == second:
        return second
    values: dict[str, Any] = {
        name: value or getattr(second, name) for name, value in structs.asdict(first).items()
    }
    encodings = {first.receipt_encoding, second.receipt_encoding} - {None}
    values["receipt_encoding"] = max(encodings, key=get_args(ReceiptEncoding).index, default=None)
    blocks = [profile.status_start_block for profile in (first, second)]
    values["status_start_block"] = min((block for block in blocks if block is not None), default=None)
    return ChainProfile(**values)
