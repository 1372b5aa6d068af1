"""A copied record has the levels and passes that all of its inputs have."""

import pytest

from chainfill.metastore.assurance import PROVEN_MARK, RECHECKED_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    MarkWrongBlocks,
    ProposeDefinition,
    RecordKind,
    RemoveRecords,
    SetAssurance,
    SetBase,
)
from chainfill.metastore.operations import Append, FetchContext
from chainfill.metastore.preconditions import build_entry
from chainfill.model.assurance import AssuranceLevel
from tests.query.stored_chain import parse_definition

ADDRESSES = [f"0x{byte * 20}" for byte in ("11", "22", "33")]


def build_definition(events, addresses):
    return parse_definition(
        f"[sources.Token]\nevents = {events}\nchains.test.addresses = {addresses}\n"
        f'[sources.Other]\nevents = ["Ping()"]\nchains.test.addresses = {ADDRESSES[2:]}\n'
    )


def apply_mutations(state, *mutations):
    state.apply(state.sequence + 1, mutations)


def copy_record(edit_inputs):
    """Narrow a source that has two parts, and return the marks of the copy. `Other` has no evidence."""
    state = ChainState()
    apply_mutations(state, SetBase(BlockId(100, b"hash")))
    for index in range(2):
        apply_mutations(
            state, ProposeDefinition(build_definition(["Ping()", "Pong()"], ADDRESSES[: index + 1]))
        )
        sources = [part.fingerprint for part in state.definitions[-1].sources]
        missing = tuple(
            key if not state.coverage.get_blocks(RecordKind.EVENTS, key) else "" for key in sources
        )
        apply_mutations(
            state, AddRecord(ManifestEntry(f"input{index}", RecordKind.EVENTS, 0, 100, b"", missing))
        )
    first, second, other = sources
    apply_mutations(
        state,
        SetAssurance((first,), 0, 50, AssuranceLevel.PROVEN),
        SetAssurance((second,), 0, 30, AssuranceLevel.PROVEN),
        SetAssurance((first, second), 0, 80, AssuranceLevel.RECHECKED, passes=("recheck",)),
        ProposeDefinition(build_definition(["Ping()"], ADDRESSES[:2])),
    )
    edit_inputs(state, second)
    definition = state.pending_definition
    fingerprint = definition.sources[0].fingerprint
    context = FetchContext(definition.version, 0, 100, 0, (first, second, other), ("input0", "input1"))
    record = ManifestEntry("copy", RecordKind.EVENTS, 0, 100, b"", (fingerprint,))
    apply_mutations(state, *build_entry(state, [Append(record, context)]).mutations)
    marks = map(state.assurance.get_coverage, [PROVEN_MARK, RECHECKED_MARK, "recheck"])
    return [list(coverage.get_blocks(RecordKind.EVENTS, fingerprint)) for coverage in marks]


def mark_wrong_block(state, fingerprint):
    apply_mutations(state, MarkWrongBlocks((fingerprint,), (20,)))


def replace_input(state, fingerprint):
    replacement = ManifestEntry("repaired", RecordKind.EVENTS, 0, 100, b"", ("", fingerprint))
    apply_mutations(state, RemoveRecords(("input1",)), AddRecord(replacement))


@pytest.mark.parametrize(
    ("edit_inputs", "expected"),
    [
        (lambda *_: None, [[(0, 30)], [(0, 80)], [(0, 80)]]),
        (mark_wrong_block, [[(0, 19), (21, 30)], [(0, 19), (21, 80)], [(0, 19), (21, 80)]]),
        (replace_input, [[], [], []]),
    ],
)
def test_copy_inherits_only_what_holds_for_all_of_its_unchanged_inputs(edit_inputs, expected):
    assert copy_record(edit_inputs) == expected
