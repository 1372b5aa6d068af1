"""What differs between chains in the receipts that a `receiptsRoot` commits to."""

from collections.abc import Iterator

import numpy as np
from eth_hash.auto import keccak
from numpy.typing import NDArray

from chainfill.model.chain_profile import ChainProfile, ReceiptEncoding
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.parser.receipts import (
    ABSENT,
    BLOOM,
    CUMULATIVE_GAS,
    DEPOSIT_NONCE,
    DEPOSIT_VERSION,
    STATE_ROOT,
    STATUS,
    TYPE,
    Receipts,
)
from chainfill.verification.receipts_root import (
    ARBITRUM_CLASSIC_TYPE,
    CELO_DYNAMIC_FEE_TYPE,
    compute_blooms,
    compute_receipts_root,
)

DEPOSIT_TYPE = 0x7E
CANYON_DEPOSIT_VERSION = 1

_ETHEREUM_TYPES = frozenset({ABSENT, 0, 1, 2, 3, 4})
RECEIPT_TYPES: dict[ReceiptEncoding, frozenset[int]] = {
    "ethereum": _ETHEREUM_TYPES,
    "polygon": _ETHEREUM_TYPES | {0x7F},
    "arbitrum": _ETHEREUM_TYPES | {*range(0x64, 0x6B), ARBITRUM_CLASSIC_TYPE},
    "optimism": _ETHEREUM_TYPES | {0x7D, DEPOSIT_TYPE},
    "celo": _ETHEREUM_TYPES | {CELO_DYNAMIC_FEE_TYPE, 0x7C, 0x7D, DEPOSIT_TYPE},
    "scroll": _ETHEREUM_TYPES | {0x7E},
}
"""An unknown chain gets the first encoding that has all of a block's types."""
_DEPOSIT_ENCODINGS = ("optimism", "celo")


def list_types(receipts: Receipts) -> set[int]:
    return set(receipts.table[:, TYPE].tolist())


def find_state_sync(header: BlockHeader, receipts: Receipts) -> NDArray[np.bool_]:
    return find_state_sync_hashes(header, receipts.transaction_hashes)


def find_state_sync_hashes(header: BlockHeader, hashes: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Polygon's nodes add a receipt for the logs of a state sync, with a hash derived from the block."""
    derived_hash = keccak(b"matic-bor-receipt-" + header.number.to_bytes(8) + header.hash)
    is_state_sync: NDArray[np.bool_] = (hashes == np.frombuffer(derived_hash, np.int64)).all(axis=1)
    return is_state_sync


def find_system_receipts(header: BlockHeader, receipts: Receipts) -> NDArray[np.bool_]:
    """Return those that may lie outside the root, on a chain that has any. HyperEVM's use no gas."""
    is_system: NDArray[np.bool_] = (receipts.table[:, CUMULATIVE_GAS] == 0) | find_state_sync(
        header, receipts
    )
    return is_system


def has_root(receipts: Receipts, root: bytes, encoding: ReceiptEncoding | None) -> bool:
    """Any reading of the fields that reproduces `root` proves the logs, so several are tried."""
    if any(compute_receipts_root(variant) == root for variant in _list_variants(receipts, encoding)):
        return True
    table = receipts.table.copy()
    table[:, BLOOM:] = compute_blooms(receipts)
    return not np.array_equal(table, receipts.table) and any(
        compute_receipts_root(variant) == root
        for variant in _list_variants(receipts._replace(table=table), encoding)
    )


def _list_variants(receipts: Receipts, encoding: ReceiptEncoding | None) -> Iterator[Receipts]:
    yield receipts
    table = receipts.table
    has_state_root = table[:, STATE_ROOT:BLOOM].any(axis=1)
    if (has_state_root & (table[:, STATUS] != ABSENT)).any():  # Some nodes serve both.
        variant = table.copy()
        variant[has_state_root, STATUS] = ABSENT
        yield receipts._replace(table=variant)
    lacks_version = (table[:, DEPOSIT_NONCE] != ABSENT) & (table[:, DEPOSIT_VERSION] == ABSENT)
    if encoding in _DEPOSIT_ENCODINGS and lacks_version.any():
        variant = table.copy()
        variant[lacks_version, DEPOSIT_VERSION] = CANYON_DEPOSIT_VERSION
        yield receipts._replace(table=variant)


def explain_unprovable(header: BlockHeader, receipts: Receipts, profile: ChainProfile) -> str | None:
    """Return why complete `receipts` may fail to reproduce the root, or None if they must."""
    table, encoding = receipts.table, profile.receipt_encoding
    types = table[:, TYPE]
    lacks_state_root = ~table[:, STATE_ROOT:BLOOM].any(axis=1)
    is_before_status = header.number < (profile.status_start_block or 0)
    conditions = {
        "the chain's roots may be of earlier blocks": profile.has_deferred_blooms,
        "a receipt has no type": (types == ABSENT).any() and not is_before_status,
        "a receipt has no cumulativeGasUsed": (table[:, CUMULATIVE_GAS] == ABSENT).any(),
        "a receipt has no status": (lacks_state_root & (table[:, STATUS] == ABSENT)).any(),
        "a receipt from before Byzantium has no root": is_before_status and lacks_state_root.any(),
        "a deposit receipt has no depositNonce": encoding in _DEPOSIT_ENCODINGS
        and ((types == DEPOSIT_TYPE) & (table[:, DEPOSIT_NONCE] == ABSENT)).any(),
        "the block is from Celo's layer 1": encoding == "celo" and DEPOSIT_TYPE not in types,
        "the block is from Arbitrum classic, and has several transactions": len(table) > 1
        and (header.transaction_count or 0) > 1
        and ARBITRUM_CLASSIC_TYPE in types,
    }
    return next((reason for reason, is_met in conditions.items() if is_met), None)
