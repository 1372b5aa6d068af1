"""Finds a chain's profile, from its id and from its blocks. See journal/chain-profiles.md."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from chainfill.model.chain_profile import ChainProfile, ReceiptEncoding, merge_profiles
from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.parser.receipts import BLOOM, STATE_ROOT, Receipts
from chainfill.verification import structure
from chainfill.verification.blocks import verify_block
from chainfill.verification.encodings import (
    RECEIPT_TYPES,
    find_state_sync,
    find_system_receipts,
    list_types,
)
from chainfill.verification.receipts_root import EMPTY_ROOT, compute_blooms, compute_receipts_root
from chainfill.verification.verdicts import Consistent, Proven, Verdict

MIN_OTHER_HASH_BLOCKS = 2
MAX_SETTLED_BLOCKS = 4
"""A deferred root may cover several blocks."""


class KnownChain(NamedTuple):
    chain_ids: tuple[int, ...]
    encoding: ReceiptEncoding
    traits: ChainProfile = ChainProfile()
    """Only what makes the tests more lenient or adds calls. Evidence for a proof comes from blocks."""


KNOWN_CHAINS = {
    "Ethereum": KnownChain((1,), "ethereum", ChainProfile(status_start_block=4_370_000)),
    "Ethereum Classic": KnownChain((61,), "ethereum", ChainProfile(status_start_block=8_772_000)),
    "Sepolia, Hoodi, BNB Chain": KnownChain((11_155_111, 560_048, 56, 97), "ethereum"),
    "OP Mainnet, Base": KnownChain((10, 11_155_420, 8_453, 84_532), "optimism"),
    "Arbitrum": KnownChain((42_161, 42_170, 421_614), "arbitrum"),
    "Celo": KnownChain((42_220,), "celo", ChainProfile(has_logs_outside_root=True)),
    "Scroll": KnownChain((534_352, 534_351), "scroll"),
    "Polygon PoS": KnownChain((137, 80_002), "polygon", ChainProfile(has_logs_outside_root=True)),
    "HyperEVM": KnownChain((999, 998), "ethereum", ChainProfile(has_logs_outside_root=True)),
    "Avalanche": KnownChain((43_114, 43_113), "ethereum", ChainProfile(has_deferred_blooms=True)),
    "Monad": KnownChain((143, 10_143), "ethereum", ChainProfile(has_inexact_blooms=True)),
    "XDC": KnownChain((50, 51), "ethereum", ChainProfile(has_other_log_hashes=True)),
}
_CHAINS_BY_ID = {chain_id: chain for chain in KNOWN_CHAINS.values() for chain_id in chain.chain_ids}


def is_known_chain(chain_id: int) -> bool:
    return chain_id in _CHAINS_BY_ID


def get_known_profile(chain_id: int) -> ChainProfile:
    return _CHAINS_BY_ID[chain_id].traits if chain_id in _CHAINS_BY_ID else ChainProfile()


def extend_profile(
    profile: ChainProfile, chain_id: int, header: BlockHeader, receipts: Receipts, verdict: Verdict
) -> ChainProfile:
    """Add what a block shows, given its `verdict` under `profile`. Damaged receipts show nothing."""
    if header.is_announced:
        return profile
    if isinstance(verdict, Consistent) and verdict.is_bloom_confirmed:
        profile = replace(profile, has_exact_blooms=True)
    if not isinstance(verdict, Proven):
        if (proving_profile := _find_proving_profile(profile, chain_id, header, receipts)) is None:
            return profile
        profile = merge_profiles(profile, proving_profile)
    table = receipts.table
    if (
        header.number < (profile.status_start_block or 0)
        and len(table)
        and not table[:, STATE_ROOT:BLOOM].any()
    ):
        profile = replace(profile, status_start_block=0)  # It only has the id of the public network.
    if header.logs_bloom is None or profile.has_inexact_blooms or profile.has_deferred_blooms:
        return profile
    if _has_bloom(header, receipts) or (
        profile.has_logs_outside_root
        and _has_bloom(header, receipts.select(~find_system_receipts(header, receipts)))
    ):
        return profile if profile.has_exact_blooms else replace(profile, has_exact_blooms=True)
    return replace(profile, has_inexact_blooms=True)


def has_other_log_hashes(blocks: Sequence[tuple[BlockHeader, Receipts]]) -> bool:
    """Tell whether no log of several older blocks has the header's hash, although its receipts do."""
    defects = [
        structure.find_defects(header, receipts) if structure.has_listed_order(header, receipts) else 0
        for header, receipts in blocks
        if receipts.logs
    ]
    expected, mask = structure.OTHER_LOG_HASH, structure.OTHER_LOG_HASH | structure.OTHER_BLOCK
    return len(defects) >= MIN_OTHER_HASH_BLOCKS and all(defect & mask == expected for defect in defects)


def has_deferred_roots(blocks: Sequence[tuple[BlockHeader, Receipts]]) -> bool:
    """Tell whether a root is that of earlier blocks, which damage cannot bring about.

    `blocks` are ascending, and none reproduces its own root.
    """
    for first in range(len(blocks)):
        for end in range(first + 1, min(first + MAX_SETTLED_BLOCKS + 1, len(blocks))):
            parts = [receipts for _, receipts in blocks[first:end]]
            table = np.concatenate([part.table for part in parts])
            root = compute_receipts_root(Receipts(table, LogBatch.concatenate([part.logs for part in parts])))
            if len(table) and any(header.receipts_root == root for header, _ in blocks[end:]):
                return True
    return False


def _find_proving_profile(
    profile: ChainProfile, chain_id: int, header: BlockHeader, receipts: Receipts
) -> ChainProfile | None:
    if header.receipts_root in (None, EMPTY_ROOT) or not len(receipts.table):
        return None
    types, known_chain = list_types(receipts), _CHAINS_BY_ID.get(chain_id)
    encodings = [known_chain.encoding] if known_chain else [profile.receipt_encoding, *RECEIPT_TYPES]
    encoding = next((name for name in encodings if name and types <= RECEIPT_TYPES[name]), None)
    if encoding is None:
        return None
    candidates = [replace(profile, receipt_encoding=encoding)]
    if not known_chain and (is_system := find_system_receipts(header, receipts)).any():
        # Any other receipt without gas may be the provider's invention.
        is_of_block = structure.find_listed_receipts(header, receipts) | find_state_sync(header, receipts)
        if is_of_block[is_system].all():
            candidates.append(replace(candidates[0], has_logs_outside_root=True))
    for candidate in candidates:
        if candidate != profile and isinstance(verify_block(header, receipts, candidate), Proven):
            return candidate
    return None


def _has_bloom(header: BlockHeader, receipts: Receipts) -> bool:
    return bool(
        np.bitwise_or.reduce(receipts.table[:, BLOOM:]).tobytes() == header.logs_bloom
        or np.bitwise_or.reduce(compute_blooms(receipts)).tobytes() == header.logs_bloom
    )
