"""A rewrite needs free space, and the space of pruned segments must not wait for the rewrites."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from chainfill.coordinator.maintenance import pruning
from chainfill.metastore.prune_requests import PruneRequest

FULL_DISKS = "0 of 2 required storage nodes answer and have free space"


def run_pruner(loop, monkeypatch, record_count, rewrites_per_collection):
    """Return the request as last saved, or None once it is done, and the count of collections."""

    async def collect_now(_generation, grace_seconds):
        await asyncio.sleep(grace_seconds)
        for key in list(state.records)[:rewrites_per_collection]:
            del state.records[key]

    async def update_request(_store, _leadership, request):
        requests[:] = [request]

    requests = [PruneRequest("test-1", "command", frozenset())]
    state = SimpleNamespace(
        records=dict.fromkeys(range(record_count)), object_generation=0, stall_reason=None
    )
    collector = SimpleNamespace(collect_now=AsyncMock(side_effect=collect_now))
    monkeypatch.setattr(pruning, "has_void_rows", lambda _: True)
    monkeypatch.setattr(pruning, "list_prune_requests", AsyncMock(side_effect=lambda _: list(requests)))
    monkeypatch.setattr(pruning, "update_prune_request", update_request)
    monkeypatch.setattr(pruning, "delete_prune_request", AsyncMock(side_effect=lambda *_: requests.clear()))

    async def run():
        pruner = pruning.Pruner("test-1", state, AsyncMock(), collector, Mock(), 0, False, lambda: FULL_DISKS)
        await asyncio.wait([task := asyncio.create_task(pruner.run())], timeout=300)
        assert task.cancel()

    loop.run_until_complete(run())
    return next(iter(requests), None), collector.collect_now.call_count


def test_each_collection_frees_the_space_for_further_rewrites(virtual_loop, monkeypatch):
    assert run_pruner(virtual_loop, monkeypatch, 6, 2) == (None, 4)


def test_request_names_the_full_disks_if_a_collection_does_not_help(virtual_loop, monkeypatch):
    request, collection_count = run_pruner(virtual_loop, monkeypatch, 6, 0)
    assert request.failure_reason == f"6 segments wait for their rewrite: {FULL_DISKS}"
    assert collection_count == 1
