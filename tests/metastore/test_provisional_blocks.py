"""No level serves a block whose first read has left confirmations to the recheck."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from chainfill.coordinator.scheduling.copy_planner import CopyPlanner
from chainfill.coordinator.scheduling.gaps import list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ClearAssurance,
    ManifestEntry,
    MarkProvisionalBlocks,
    ProposeDefinition,
    RecordKind,
    RemoveRecords,
    SetAssurance,
    SetBase,
)
from chainfill.metastore.operations import ActivateConfig, Append, FetchContext
from chainfill.model.config import parse_config
from chainfill.model.config.fingerprints import add_version
from tests.metastore.test_assurance import (
    CONFIG,
    DEFINITION,
    FETCHED,
    FINGERPRINTS,
    PROVEN,
    RECHECKED,
    append,
    assure,
    commit,
    list_assured_blocks,
    require_level,
)
from tests.metastore.test_copied_assurance import ADDRESSES, apply_mutations, build_definition


def append_provisional_record(state, first_block, last_block):
    record = ManifestEntry("provisional", RecordKind.EVENTS, first_block, last_block, b"", FINGERPRINTS)
    context = FetchContext(state.definition.version, state.branch_epoch, last_block)
    assert commit(state, Append(record, context, is_provisional=True)) is None


def create_lowered_state(definition=DEFINITION):
    """Blocks through 100 are saved, 40 to 69 are provisional, and `definition` requires no recheck."""
    state = ChainState()
    state.apply(1, [ProposeDefinition(require_level("rechecked")), SetBase(BlockId(100, bytes(32)))])
    append(state, 0, 39)
    append_provisional_record(state, 40, 69)
    append(state, 70, 100)
    assure(state, 0, 9, RECHECKED)
    commit(state, ProposeDefinition(definition))
    assert commit(state, ActivateConfig(0)) is None
    return state


@pytest.mark.parametrize("level", [RECHECKED, PROVEN])
def test_lowered_level_serves_provisional_blocks_only_once_they_are_verified(level):
    state = create_lowered_state()
    assert (list_assured_blocks(state), state.get_awaited_level(DEFINITION)) == ([39, 9, None], RECHECKED)
    assure(state, 40, 59, level)
    assert list_assured_blocks(state)[FETCHED] == 59
    assure(state, 60, 69, level)
    assert (list_assured_blocks(state), state.get_awaited_level(DEFINITION)) == ([100, 9, None], FETCHED)


def test_repair_of_some_rows_leaves_their_blocks_provisional():
    state = create_lowered_state()
    apply_mutations(state, ClearAssurance(RecordKind.EVENTS, FINGERPRINTS, ((30, 50),)))
    assert list_assured_blocks(state)[FETCHED] == 39


def test_blocks_that_are_fetched_again_with_all_checks_are_served():
    state = create_lowered_state()
    apply_mutations(state, RemoveRecords(("provisional",)))
    append(state, 40, 69)
    assert list_assured_blocks(state)[FETCHED] == 100


def test_provisional_blocks_above_the_end_block_need_no_recheck():
    definition = add_version(replace(DEFINITION, end_block=39))
    assert create_lowered_state(definition).get_awaited_level(definition) is FETCHED


def test_no_source_is_copied_from_provisional_blocks():
    state = ChainState()
    definition = build_definition(["Ping()", "Pong()"], ADDRESSES[:1])
    fingerprints = tuple(source.fingerprint for source in definition.sources)
    apply_mutations(
        state,
        SetBase(BlockId(100, b"hash")),
        ProposeDefinition(definition),
        AddRecord(ManifestEntry("input", RecordKind.EVENTS, 0, 100, b"", fingerprints)),
        MarkProvisionalBlocks(RecordKind.EVENTS, fingerprints, 60, 100),
    )
    apply_mutations(state, ProposeDefinition(build_definition(["Ping()"], ADDRESSES[:1])))
    timelines = list_timelines(state.pending_definition, RecordKind, [state.coverage])
    gap, _ = CopyPlanner(state).plan_copy(state.pending_definition, timelines, 100)
    assert gap[:2] == (0, 59)


@pytest.mark.parametrize("blocks", ["start_block = 50", "end_block = 50"])
def test_recheck_of_the_blocks_of_a_source_leaves_it_no_provisional_block(blocks):
    text = CONFIG.replace('"] }', f'"], {blocks} }}')
    definition = parse_config(text, Path()).chains["test"].definition
    [source] = definition.sources
    state = ChainState()
    state.apply(1, [ProposeDefinition(definition), SetBase(BlockId(100, bytes(32)))])
    record = ManifestEntry("provisional", RecordKind.EVENTS, 0, 100, b"", (source.fingerprint,))
    context = FetchContext(state.definition.version, state.branch_epoch, 100)
    assert commit(state, Append(record, context, is_provisional=True)) is None
    assert state.assurance.get_first_provisional_block(source.fingerprint) == source.start_block
    last_block = min(100, source.end_block)
    apply_mutations(state, SetAssurance((source.fingerprint,), source.start_block, last_block, RECHECKED))
    assert state.assurance.get_first_provisional_block(source.fingerprint) > 100


def test_running_process_of_format_5_cannot_decode_the_checkpoint():
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(create_lowered_state().encode_checkpoint(), type=tuple[dict, list])
