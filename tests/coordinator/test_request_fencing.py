"""Only the current leader ends or changes a request of `repair` or `prune`."""

import pytest
from msgspec.structs import replace

from chainfill.metastore import prune_requests, repair_requests
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import acquire_leadership
from chainfill.settings import SqliteLocation

REPAIR = repair_requests.RepairRequest("test", None, 1, 2, "command")
PRUNE = prune_requests.PruneRequest("test", "command", frozenset())


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


async def test_deposed_leader_changes_no_request(store):
    deposed = await acquire_leadership(store, "node", "url")
    leadership = await acquire_leadership(store, "node", "url")
    await repair_requests.submit_repair_request(store, REPAIR)
    await prune_requests.submit_prune_request(store, PRUNE)
    progress = repair_requests.RepairProgress(attempt_ids=frozenset(["task"]))
    await repair_requests.save_repair_progress(store, leadership, REPAIR, progress)

    await repair_requests.save_repair_progress(store, deposed, REPAIR, repair_requests.RepairProgress())
    await repair_requests.delete_repair_request(store, deposed, REPAIR)
    await prune_requests.update_prune_request(store, deposed, replace(PRUNE, object_generation=1))
    await prune_requests.delete_prune_request(store, deposed, PRUNE)

    assert await repair_requests.read_repair_progress(store, "test") == {REPAIR: progress}
    assert await prune_requests.list_prune_requests(store) == [PRUNE]
