"""A leader repairs and deletes the copies of chains that it does not index."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.maintenance import garbage_collection
from chainfill.coordinator.term import LeaderResources, Term
from chainfill.metastore.manifest import RaiseObjectGeneration, RemoveRecords, SetObjectNamespace
from chainfill.metastore.prune_requests import PruneRequest, read_prune_failure, submit_prune_request
from chainfill.metastore.storage_nodes import set_draining
from chainfill.model.config import load_config
from chainfill.storage import BlobStore
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.harness.waiting import wait_until_async
from tests.storage.storage_nodes import StorageCluster


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(StorageCluster(tmp_path, "main-7")) as cluster:
        await cluster.start_nodes("abc")
        await cluster.start_term()
        await cluster.commit_mutations([SetObjectNamespace("main-7.0", 0.0, True)])
        await cluster.commit_objects(1)
        await cluster.run_until_stable()
        yield cluster


@contextlib.asynccontextmanager
async def run_term(cluster, chains):
    cache = ChainCache(cluster.store, BlobStore(cluster.objects, cluster.directory / "cache", None))
    resources = LeaderResources("leader", cluster.store, cluster.objects, cache, None, None, None, 1, None)
    term = Term("main-7", chains.get("main"), cluster.committer.leadership, resources)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(term.run())
        yield
        task.cancel()


async def wait_for_holders(cluster, expected_names):
    async def has_expected_holders():
        return all(cluster.list_holders(key) == set(expected_names) for key in cluster.contents)

    await wait_until_async(has_expected_holders, f"copies on {expected_names!r}", timeout=20)


@pytest.mark.slow
@pytest.mark.parametrize("is_drained", [False, True])
async def test_prune_waits_for_a_stopped_node_until_it_returns_or_is_drained(cluster, is_drained):
    async def is_finished():
        return await cluster.store.get(request.key) is None

    await cluster.commit_mutations([RemoveRecords(tuple(cluster.contents)), RaiseObjectGeneration(0.0)])
    await submit_prune_request(cluster.store, request := PruneRequest("main-7", "id", frozenset(), 0))
    await cluster.stop_node("c")
    async with run_term(cluster, {}):
        await wait_until_async(lambda: read_prune_failure(cluster.store, request), "a failure", timeout=20)
        assert "storage node c" in await read_prune_failure(cluster.store, request)
        if is_drained:
            await set_draining(cluster.store, await cluster.get_node("c"), True)
        else:
            await cluster.start_node("c")
        await wait_until_async(is_finished, "the end of the prune")
        assert not any(map(cluster.list_holders, cluster.contents))


async def test_garbage_of_a_removed_chain_is_collected(cluster, monkeypatch):
    monkeypatch.setattr(garbage_collection, "MAX_SNAPSHOT_AGE_SECONDS", 0.1)
    await cluster.commit_mutations([RemoveRecords(tuple(cluster.contents))])
    async with run_term(cluster, {}):
        await wait_for_holders(cluster, "")


async def test_chain_without_endpoints_is_copied_to_an_empty_disk(cluster, tmp_path):
    (path := tmp_path / "chainfill.toml").write_text(
        '[chains.main]\nchain_id = 7\nrpc_urls = ["http://127.0.0.1:1"]\n'
        + format_source("Token", TOKEN, "main")
    )
    chain = replace(load_config(path).chains["main"], endpoints=())
    await cluster.replace_disk("c")
    async with run_term(cluster, {"main": chain}):
        await wait_for_holders(cluster, "abc")
