"""A deep reorg keeps the rows below its ancestor, unless their object is lost."""

import pytest

from chainfill.coordinator.record_prefixes import add_reorg_prefixes
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AddRecord, BlockId, ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.operations import Reorg
from chainfill.metastore.preconditions.sources import check_reorg_prefixes
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore, damage_monitor
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.object_store.local import DirectoryStore
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.storage.test_damage_monitor import wait_for_condition

RECORD = ManifestEntry("id", RecordKind.EVENTS, 0, 99, b"", ("source",), ObjectBlob("key", 1, 0))
REORG = Reorg(BlockId(50, bytes(32)), "reorg", 0)


@pytest.fixture
def state():
    state = ChainState()
    state.apply(1, [AddRecord(RECORD)])
    return state


def test_reorg_without_the_prefix_of_a_record_is_rejected(state):
    assert "do not keep all rows" in check_reorg_prefixes(state, REORG).reason


async def test_reorg_discards_a_record_only_once_its_object_is_lost(state, tmp_path, monkeypatch):
    monkeypatch.setattr(damage_monitor, "CHECK_INTERVAL_SECONDS", 0.2)
    blobs = BlobStore(DirectoryStore(tmp_path / "objects"), tmp_path / "cache", 1 << 20)
    await wait_for_condition(blobs, RECORD.logs, ObjectCondition.DAMAGED)
    with pytest.raises(RpcError, match="waits for object key"):
        await add_reorg_prefixes(state, blobs, REORG)

    monkeypatch.setattr(damage_monitor, "LOSS_CONFIRMATION_SECONDS", 0)
    await wait_for_condition(blobs, RECORD.logs, ObjectCondition.LOST)
    assert check_reorg_prefixes(state, await add_reorg_prefixes(state, blobs, REORG)) is None


@mark_known_issue("Only the rows of a record tell its count below the ancestor")
async def test_reorg_keeps_the_record_of_a_volume_that_is_absent_for_long(state, tmp_path, monkeypatch):
    monkeypatch.setattr(damage_monitor, "LOSS_CONFIRMATION_SECONDS", 0)
    monkeypatch.setattr(damage_monitor, "CHECK_INTERVAL_SECONDS", 0.01)
    blobs = BlobStore(DirectoryStore(tmp_path / "absent"), tmp_path / "cache", 1 << 20)
    await wait_for_condition(blobs, RECORD.logs, ObjectCondition.LOST)

    reorg = await add_reorg_prefixes(state, blobs, REORG)

    check_expected(not reorg.lost_record_ids, "the rows below the ancestor are dropped")
