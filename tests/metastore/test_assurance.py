"""The levels of saved blocks, and the watermark that follows from them."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from chainfill.metastore.assurance import MAX_RANGE_COUNT, PROVEN_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AppendBlocks,
    BlockId,
    DiscardFetches,
    ManifestEntry,
    MarkWrongBlocks,
    ProposeDefinition,
    RecordKind,
    SetAssurance,
    SetBase,
)
from chainfill.metastore.operations import ActivateConfig, Append, Assure, FetchContext, Reorg
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import parse_config
from chainfill.model.config.fingerprints import add_version

CONFIG = f"""
[chains.test]
chain_id = 1
rpc_urls = ["http://127.0.0.1"]
[sources.Token]
events = ["Ping()"]
chains.test = {{ addresses = ["0x{"11" * 20}"] }}
"""
FETCHED_CONFIG = CONFIG.replace("chain_id", 'required_assurance = "fetched"\nchain_id')
DEFINITION = parse_config(FETCHED_CONFIG, Path()).chains["test"].definition
[SOURCE] = DEFINITION.sources
FETCHED, RECHECKED, PROVEN = AssuranceLevel
FINGERPRINTS = (SOURCE.fingerprint,)


def commit(state, *operations):
    entry = build_entry(state, operations)
    if isinstance(entry, Rejection):
        return entry.reason
    state.apply(state.sequence + 1, entry.mutations)
    return None


def append(state, first_block, last_block, level=FETCHED):
    record = ManifestEntry(
        str(first_block), RecordKind.EVENTS, first_block, last_block, b"", FINGERPRINTS, has_block_counts=True
    )
    context = FetchContext(state.definition.version, state.branch_epoch, last_block)
    assert commit(state, Append(record, context, last_block > state.backfill_end_block, level)) is None


def assure(state, first_block, last_block, level):
    return commit(state, Assure(SetAssurance(FINGERPRINTS, first_block, last_block, level), state.sequence))


def require_level(name):
    return add_version(replace(DEFINITION, required_assurance=name))


def create_state(definition=DEFINITION):
    """The base is block 100, the tip is block 110, and blocks through 100 are saved."""
    state = ChainState()
    hashes = tuple(number.to_bytes(32) for number in range(101, 111))
    state.apply(1, [ProposeDefinition(definition), SetBase(BlockId(100, bytes(32))), AppendBlocks(hashes)])
    append(state, 0, 100)
    return state


def list_assured_blocks(state):
    state = ChainState.decode_checkpoint(state.sequence, state.encode_checkpoint())
    return [state.get_assured_block(state.query_definition, level) for level in AssuranceLevel]


def test_each_level_has_its_gap_free_prefix():
    state = create_state()
    assure(state, 50, 100, PROVEN)
    assert list_assured_blocks(state) == [100, None, None]
    assure(state, 0, 49, RECHECKED)
    append(state, 101, 103, PROVEN)
    append(state, 104, 105)
    assert list_assured_blocks(state) == [105, 103, None]
    assert state.list_due_head_ranges(DEFINITION) == [(104, 105)]
    assure(state, 0, 105, PROVEN)
    assert list_assured_blocks(state) == [105, 105, 105]
    assert state.list_due_head_ranges(DEFINITION) == []


def test_rollback_clears_the_levels_and_voids_running_comparisons():
    state = create_state()
    append(state, 101, 110, PROVEN)
    assure(state, 0, 100, PROVEN)
    running = Assure(SetAssurance(FINGERPRINTS, 90, 108, PROVEN), state.sequence)
    assert commit(state, Reorg(BlockId(104, (104).to_bytes(32)), "reorg", 0)) is None
    commit(state, AppendBlocks((b"\1" * 32,) * 6))
    append(state, 105, 110)
    assert "have changed" in commit(state, running)
    assert list_assured_blocks(state) == [110, 104, 104]


def test_unsaved_blocks_and_discarded_fetches_are_refused():
    state = create_state()
    assert "no record for block 101" in assure(state, 90, 101, RECHECKED)
    running = Assure(SetAssurance(FINGERPRINTS, 0, 100, RECHECKED), state.sequence, state.fetch_epoch)
    commit(state, DiscardFetches())
    assert "another network" in commit(state, running)


def test_wrong_block_lowers_the_watermark_with_a_new_epoch():
    state = create_state()
    assure(state, 0, 100, PROVEN)
    epoch = state.feed.epoch
    commit(state, MarkWrongBlocks(FINGERPRINTS, (40, 70)))
    assert (list_assured_blocks(state), state.feed.epoch) == ([39, 39, 39], epoch + 1)
    assert state.list_incomplete_ranges() == [(40, 40), (70, 70)]
    commit(state, MarkWrongBlocks(FINGERPRINTS, (40, 70), is_wrong=False))
    assert list_assured_blocks(state) == [100, 39, 39]


@pytest.mark.parametrize("name", ["rechecked", "proven"])
def test_raised_level_is_activated_once_the_served_blocks_have_it(name):
    state, level = create_state(), AssuranceLevel.from_name(name)
    append(state, 101, 102, RECHECKED)
    commit(state, ProposeDefinition(require_level(name)))
    assure(state, 0, 60, level)
    assert "watermark 60 is below" in commit(state, ActivateConfig(0))
    assert state.list_due_head_ranges(state.pending_definition) == [(101, 102)] * (level is PROVEN)
    assure(state, 61, 102, level)
    assert commit(state, ActivateConfig(0)) is None
    append(state, 103, 104)
    # A cursor of the previous config is bound by the new level too.
    assert [state.get_watermark(item) for item in (state.query_definition, DEFINITION)] == [102, 102]
    commit(state, ProposeDefinition(DEFINITION))
    assert commit(state, ActivateConfig(0)) is None
    assert state.get_snapshot(state.query_definition).watermark == 104


def test_range_count_is_bounded_and_keeps_the_prefix():
    state = create_state(require_level("proven"))
    numbers = range(0, 6 * MAX_RANGE_COUNT, 2)
    state.apply(state.sequence + 1, [SetAssurance(FINGERPRINTS, item, item, PROVEN) for item in numbers])
    blocks = state.assurance.get_coverage(PROVEN_MARK).get_blocks(RecordKind.EVENTS, SOURCE.fingerprint)
    assert len(blocks) <= MAX_RANGE_COUNT
    assert state.get_watermark(state.query_definition) == 0
