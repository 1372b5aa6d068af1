"""Expected failures of docs/known-issues.md: what a repair makes unreadable."""

from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    SetAssurance,
    SetBase,
    SetFinalized,
)
from chainfill.metastore.operations import (
    FetchContext,
    RecordDifference,
    Repair,
    build_block_change,
    build_mutations,
)
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import parse_config
from tests.harness.known_issues import check_expected, mark_known_issue

CONFIG = """
[chains.test]
chain_id = 1
rpc_urls = ["http://127.0.0.1:1"]

[sources.Token]
events = ["Ping()"]
chains.test.addresses = "*"
"""


@mark_known_issue("A replacement is committed before its recheck, and clears the level of its changed blocks")
def test_repair_of_an_old_block_keeps_later_blocks_readable(tmp_path):
    definition, state = parse_config(CONFIG, tmp_path).chains["test"].definition, ChainState()
    fingerprints = (definition.sources[0].fingerprint,)
    stored = ManifestEntry("stored", RecordKind.EVENTS, 0, 1_999, bytes(32), fingerprints)
    state.apply(1, [ProposeDefinition(definition), SetBase(BlockId(1_999, bytes(32))), SetFinalized(1_999)])
    state.apply(2, [AddRecord(stored), SetAssurance(fingerprints, 0, 1_999, AssuranceLevel.RECHECKED)])
    assert state.get_watermark(definition) == 1_999

    record = replace(stored, id="repaired")
    difference = RecordDifference((build_block_change(record, [500]),))
    state.apply(3, build_mutations(state, Repair(record, FetchContext("", 0, 0), stored.id, difference)))

    watermark = state.get_watermark(definition)
    check_expected(watermark == 1_999, f"the watermark fell to {watermark}")
