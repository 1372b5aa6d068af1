"""Expected failures of docs/known-issues.md: what a repair removes, and what it makes unreadable."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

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
from chainfill.model.config.model import Endpoint
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore
from chainfill.storage.object_store.local import DirectoryStore
from chainfill.storage.record_comparison import compare_records
from chainfill.worker.tasks import removal_check
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.worker.test_removal_check import EARLIER, LATER, REMOVED, build_record

CONFIG = """
[chains.test]
chain_id = 1
rpc_urls = ["http://127.0.0.1:1"]

[sources.Token]
events = ["Ping()"]
chains.test.addresses = "*"
"""


@mark_known_issue("A failed read of the receipts counts as no objection")
async def test_repair_removes_no_log_while_the_reads_of_its_receipts_fail(tmp_path, monkeypatch):
    header = SimpleNamespace(number=REMOVED.block_number, hash=REMOVED.block_hash, is_skipped=False)
    endpoint = SimpleNamespace(get_headers=AsyncMock(return_value=[header]))
    chain = SimpleNamespace(endpoints=[Endpoint("http://node", "node")])
    client = SimpleNamespace(chain=chain, select_endpoint=lambda *_: endpoint)
    monkeypatch.setattr(removal_check, "fetch_verified_blocks", AsyncMock(side_effect=RpcError("HTTP 503")))
    blobs = BlobStore(DirectoryStore(tmp_path / "objects"), tmp_path / "cache", 1 << 20)
    stored, fetched = build_record([EARLIER, REMOVED, LATER]), build_record([EARLIER, LATER])
    removed_logs = (await compare_records(blobs, stored, fetched)).removed_logs
    assert len(removed_logs) == 1

    objection = await removal_check.find_removal_objection(client, removed_logs)

    check_expected(objection is not None, "the repair may remove the stored log")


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
