"""The preconditions of `Reorg` and `Finalize`, and the header chain that they read."""

from dataclasses import replace

import pytest

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import HeaderChain
from chainfill.metastore.manifest import (
    AddCheckpoint,
    AddRecord,
    AppendBlocks,
    BlockId,
    FinalityMode,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    SetBase,
    SetFinalized,
)
from chainfill.metastore.operations import Finalize, Reorg
from chainfill.metastore.preconditions import Rejection, build_entry
from tests.rpc.fake_provider import DEFINITION, SOURCE


def build_block(number):
    return BlockId(number, number.to_bytes(32))


def get_rejection_reason(operation):
    """The tip is block 5,010, the tag has finalized block 5,000, and a record ends at block 3,000."""
    state = ChainState()
    record = ManifestEntry(
        "id", RecordKind.EVENTS, 0, *(3_000, build_block(3_000).hash), (SOURCE.fingerprint,)
    )
    mutations = [
        ProposeDefinition(DEFINITION),
        AddCheckpoint(build_block(4_488)),
        SetBase(build_block(5_000)),
    ]
    mutations += [SetFinalized(5_000, FinalityMode.TAG), AddRecord(record)]
    mutations.append(AppendBlocks(tuple(build_block(number).hash for number in range(5_001, 5_011))))
    state.apply(1, mutations)
    result = build_entry(ChainState.decode_checkpoint(1, state.encode_checkpoint()), [operation])
    return result.reason if isinstance(result, Rejection) else "allowed"


DEEP_REORG = Reorg(build_block(4_488), "reorg", 0, is_chain_id_checked=True)


@pytest.mark.parametrize(
    ("operation", "expected_reason"),
    [
        (Reorg(build_block(5_000), "reorg", 0), "allowed"),
        (Reorg(build_block(5_010), "reorg", 0), "not below the tip"),
        (Reorg(BlockId(5_005, bytes(32)), "reorg", 0), "not on the stored branch"),
        (Reorg(build_block(4_488), "reorg", 0), "check of the chain id"),
        (DEEP_REORG, "allowed"),
        (replace(DEEP_REORG, disagreeing_endpoints=("b",), is_accepted=True), "which b still has"),
        (replace(DEEP_REORG, ancestor=build_block(3_000)), "accept-reorg"),
        (replace(DEEP_REORG, ancestor=build_block(3_000), is_accepted=True), "allowed"),
        (replace(DEEP_REORG, ancestor=build_block(0)), "accept-reorg"),
        (Finalize(5_005, FinalityMode.TAG, 5_010, build_block(5_005).hash), "allowed"),
        (Finalize(5_005, FinalityMode.TAG, 5_010, bytes(32)), "another hash"),
        (Finalize(4_999, FinalityMode.TAG, 5_010), "below the stored finalized block"),
        (Finalize(5_011, FinalityMode.TAG, 5_020), "above the tip"),
        (Finalize(5_005, FinalityMode.DEFAULT_DEPTH, 6_000), "only the finalized tag"),
        (Finalize(5_005, FinalityMode.CONFIGURED_DEPTH, 6_000), "does not fit finality_depth"),
    ],
)
def test_operation_is_allowed_only_with_its_evidence(operation, expected_reason):
    assert expected_reason in get_rejection_reason(operation)


def test_hash_of_a_skipped_number_resolves_to_the_block_below_it():
    chain = HeaderChain()
    chain.move_base(BlockId(10, b"a"), is_skipped=True)
    chain.append_hashes((b"a", b"b", b"b", b"c"))
    assert [chain.find_number(block_hash) for block_hash in (b"a", b"b", b"c", b"d")] == [None, 12, 14, None]
