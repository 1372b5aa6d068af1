"""Reads of a view while it is being computed. The engine and the readers run in the test's process."""

import asyncio
import contextlib
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.api.early_rejection import EarlyRejecter
from chainfill.api.view_cache import ViewCache
from chainfill.api.view_reads import ViewReader
from chainfill.metastore.manifest import RequireTimestamps
from chainfill.query.errors import IncompleteRangeError, UnavailableError
from chainfill.query.snapshots import ChainReader, RangeRequest
from chainfill.query.views import engine_client, maintained_view
from chainfill.query.views.chain_views import ChainViews
from chainfill.storage.cache.disk import measure_directory
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.query.sql.local_engine import use_local_fragments
from tests.query.views.local_views import read_all_rows
from tests.query.views.test_maintenance import start_chain

SQL = "SELECT count(*) AS n, max(block_timestamp) FROM events"


class Server:
    def __init__(self, chain, engine):
        self.chain, self.reported_sequence = chain, 0
        replica = SimpleNamespace(
            state=chain.state, chain_key="test", has_seen=bool, is_confirmed=bool, synchronize=AsyncMock()
        )
        self.reader = ChainReader(replica, chain.definition, chain.scanner)
        self.reader.get_indexing_state = lambda: ("live", None)
        self.reader._resolve_latest = lambda snapshot: snapshot.watermark
        self.views = ChainViews(self.reader, engine, chain.directory / "views")
        self.view = self.views.get_views(chain.definition)["total"]
        self.reported = SimpleNamespace(read_highest_sequence=lambda: self.reported_sequence)
        self.may_write, write_layer = asyncio.Event(), engine.write_layer

        async def write_when_allowed(*arguments):
            await self.may_write.wait()
            await write_layer(*arguments)

        engine.write_layer = write_when_allowed
        self.may_write.set()

    async def read_block(self, to_block="latest", build_timeout=120):
        """Return the block of the response, whose count must be that of the chain."""

        async def check_count(view):
            (row,) = read_all_rows(view.stack)
            assert row["n"] == sum(map(len, self.chain.blocks[: view.pinned.last_block + 1]))
            return view.pinned.last_block

        reader = ViewReader(self, "total", None, build_timeout)
        return await reader.read_view(RangeRequest(to_block=to_block, timeout=0), check_count)

    async def start_waiters(self):
        self.may_write.clear()
        tasks = [asyncio.create_task(self.read_block()) for _ in range(maintained_view.MAX_HEAD_WAITERS)]
        while self.views.find_open_view(self.view).find_previous_head() is None:
            await asyncio.sleep(0)
        return tasks


@pytest.fixture
async def server(tmp_path, monkeypatch):
    use_local_fragments(monkeypatch)
    monkeypatch.setattr(maintained_view, "MAX_HEAD_LAG_SECONDS", math.inf)
    chain, node = await start_chain(tmp_path, 0, "total", SQL)
    await chain.save_blocks(5)
    server = Server(chain, node.engine)
    await server.views._update_view(server.view)
    return server


async def test_latest_is_the_previous_block_only_behind_other_waiters(server):
    await server.chain.save_blocks(5)
    waiters = await server.start_waiters()
    assert await server.read_block() == 34
    with pytest.raises(IncompleteRangeError, match="not computed through block 39"):
        await server.read_block(39, build_timeout=0.01)
    server.reported_sequence = server.chain.state.sequence
    with pytest.raises(IncompleteRangeError, match="not computed through block 39"):
        await server.read_block(build_timeout=0.01)
    server.may_write.set()
    assert await asyncio.gather(*waiters) == [39] * len(waiters)


async def test_reorg_during_an_update_gives_only_the_new_branch(server):
    await server.chain.save_blocks(5)
    waiters = await server.start_waiters()
    server.chain.random.choice = lambda items: items[-1]  # The ancestor is block 31.
    await server.chain.reorganize()
    with pytest.raises(IncompleteRangeError, match="not computed"):
        await server.read_block(build_timeout=0.01)
    server.may_write.set()
    assert await asyncio.gather(*waiters) == [len(server.chain.blocks) - 1] * len(waiters)


async def test_cached_response_lasts_only_while_its_block_is_current_and_confirmed(server):
    async def add_body(view):
        cache.add_body("/target", "latest", view.pinned, b"body")

    cache, request = ViewCache(), RangeRequest(timeout=0)
    for change in (server.chain.mine_blocks, server.chain.repair_block, None):
        await ViewReader(server, "total", None, 120).read_view(request, add_body)
        assert await cache.find_body(server.reader, "/target") == b"body"
        if change:
            await change()
        else:
            server.reader.replica.is_confirmed = lambda _: False
        assert await cache.find_body(server.reader, "/target") is None


@pytest.mark.parametrize(
    ("path", "route"), [("views/total?a=1", "views/{view}"), ("events", "events"), ("views", None)]
)
def test_overload_rejects_a_read_of_a_view_before_it_is_parsed(path, route):
    context = Mock()
    context.access.find_quota_error.return_value = None
    (rejecter := EarlyRejecter(context))._end_time = math.inf
    head = f"GET /v1/chains/test/{path} HTTP/1.1\r\n\r\n".encode()
    response = rejecter.find_rejection(head, len(head), Mock())
    assert (response or b"").startswith(b"HTTP/1.1 503") == bool(route)
    routes = [call.args[0] for call in context.metrics.record_response.call_args_list]
    assert routes == [f"/v1/chains/{{chain}}/{route}"] * bool(route)


async def test_update_stops_at_the_frontier_of_the_timestamps(server):
    await server.chain.save_blocks(5)
    server.chain.commit(RequireTimestamps(((37, 39),)))
    await server.views._update_view(server.view)
    assert server.views.find_built_block(server.chain.definition, server.view) == 36


async def test_cached_response_does_not_keep_the_block_at_which_its_request_waited(server):
    async def add_body(view):
        cache.add_body("/target", "latest", view.pinned, b"body")

    cache = ViewCache()
    reader = ViewReader(server, "total", None, 120)
    reader.selection.max_tagged_block = server.chain.state.get_watermark(server.chain.definition) - 1
    await reader.read_view(RangeRequest(timeout=0), add_body)
    assert await cache.find_body(server.reader, "/target") is None


async def test_engine_that_works_is_awaited_beyond_the_timeout(server, monkeypatch):
    monkeypatch.setattr(engine_client, "SILENCE_SECONDS", 0)
    await server.chain.save_blocks(5)

    assert await server.read_block() == 39


@mark_known_issue("The files of views do not count against the capacity of the cache")
async def test_layers_stay_within_the_capacity_of_the_cache(server):
    def measure_layers():
        return sum(size for _, size, _ in measure_directory(server.chain.directory / "views"))

    server.chain.blobs.cache.capacity = capacity = 2 * measure_layers()

    for block_number in range(1, 30):
        with contextlib.suppress(UnavailableError):
            await server.read_block(block_number)

    check_expected(measure_layers() <= 2 * capacity, f"the layers have {measure_layers()} bytes")
