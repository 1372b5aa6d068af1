"""How the calls of a timeline become rows: known keys, partial commits, and workers that leave."""

import asyncio
from contextlib import aclosing
from types import SimpleNamespace

import msgspec
import pytest

from chainfill.coordinator.call_delegation import MAX_LOCAL_CALLS, CallDelegator
from chainfill.coordinator.scheduling.chain_workers import ChainWorkers
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.worker_pool import WorkerPool
from chainfill.ingest.calls.fetcher import CallFetcher
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.derived import FetchRequest
from chainfill.metastore.derived import DerivedTimeline, list_timeline_specs
from chainfill.model.config import ConfigError
from chainfill.protocol import CallOutputs, CancelCalls, Hello, LeadChain
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore
from chainfill.storage.derived_pages import DerivedReader, write_pages
from chainfill.storage.object_store.local import DirectoryStore
from tests.ingest.test_calls import CREATED, FACTORY, FIRST, SECOND, THIRD, build_creation, parse_calls
from tests.model.logs.builders import build_batch, format_hex
from tests.query.stored_chain import parse_definition

ZERO_SUFFIX = b"\1" + bytes(19)


def list_keys(rows):
    return list(zip(rows["block_number"].to_pylist(), rows["key"].to_pylist(), strict=True))


class Fetcher:
    def __init__(self, directory, failing_call=None):
        [self.spec] = list_timeline_specs(parse_calls('contracts = ["token0", "token1"]'))
        self._failing_call = failing_call
        blobs = BlobStore(DirectoryStore(directory / "objects"), directory / "cache", 1 << 20)
        self._fetcher = CallFetcher(DerivedReader(blobs), self._execute_calls)

    async def fetch_rows(self, logs, pages=(), commit_prefix=None):
        timeline = DerivedTimeline(self.spec.identity, tuple(pages))
        request = FetchRequest(build_batch(logs), 0, timeline, None, self.spec, commit_prefix)
        return await self._fetcher.fetch_rows(request)

    async def _execute_calls(self, _call, requests, _priority):
        for request in requests:
            if (request.block_number, request.key) == self._failing_call:
                raise RpcError("no result")
            yield [request.key]


async def test_key_is_known_only_while_a_page_below_the_logs_has_it(tmp_path):
    fetcher = Fetcher(tmp_path)
    rows = await fetcher.fetch_rows([build_creation(2, FIRST, ZERO_SUFFIX), build_creation(4, FIRST, SECOND)])
    [page] = await write_pages(None, "", [(0, 5)], rows, may_inline=True)
    logs = [build_creation(7, SECOND, THIRD), build_creation(8, ZERO_SUFFIX, FIRST)]

    assert list_keys(rows) == [(2, FIRST), (2, ZERO_SUFFIX), (4, SECOND)]
    assert list_keys(await fetcher.fetch_rows(logs, [page])) == [(7, THIRD)]
    assert list_keys(await fetcher.fetch_rows([build_creation(3, SECOND, FIRST)], [page])) == [(3, SECOND)]
    rolled_back = msgspec.structs.replace(page, last_block=3)
    assert list_keys(await fetcher.fetch_rows(logs, [rolled_back])) == [(7, SECOND), (7, THIRD)]


async def test_blocks_before_a_failing_call_are_committed_and_none_of_its_own(tmp_path):
    prefixes = []

    async def commit_prefix(last_block, rows):
        prefixes.append((last_block, list_keys(rows)))

    logs = [build_creation(2, FIRST, FIRST), build_creation(6, SECOND, THIRD)]
    with pytest.raises(RpcError, match="no result"):
        await Fetcher(tmp_path, (6, THIRD)).fetch_rows(logs, commit_prefix=commit_prefix)

    assert [item for _, keys in prefixes for item in keys] == [(2, FIRST)]
    assert prefixes[-1][0] == 5


async def test_precompile_is_a_result_without_a_call(tmp_path):
    precompile = (9).to_bytes(20)

    rows = await Fetcher(tmp_path, (2, precompile)).fetch_rows([build_creation(2, precompile, FIRST)])

    assert rows["error"].to_pylist() == ["the address is a precompile", None]


def connect_worker(workers, name):
    messages = asyncio.Queue()
    session = WorkerSession(Hello(name, "node"), SimpleNamespace(send=messages.put_nowait), None)
    workers.pool.add_session(session)
    workers.offer_chain(session)
    workers.record_join(session)
    messages.get_nowait()
    session.messages = messages
    return session


async def test_another_worker_continues_after_the_last_output_of_one_that_has_left():
    client = SimpleNamespace(chain=SimpleNamespace(endpoints=()))
    delegator = CallDelegator("chain", client)
    delegator.workers = workers = ChainWorkers(LeadChain("chain", "chain", 1, 0, ()), WorkerPool())
    first, second = connect_worker(workers, "first"), connect_worker(workers, "second")
    requests = [CallRequest(number, b"", FIRST, FACTORY) for number in range(2 * MAX_LOCAL_CALLS)]

    async with aclosing(delegator.execute_calls(parse_calls().calls[0], requests, 0)) as runs:
        next_run = asyncio.create_task(anext(runs))
        task_id = (await first.messages.get()).task_id
        delegator.handle_outputs(CallOutputs("chain", task_id, [b"0", b"1"]))
        assert await next_run == [b"0", b"1"]
        workers.pool.remove_session(first)
        workers.remove_member(first)
        delegator.release_tasks(first)
        next_run = asyncio.create_task(anext(runs))
        task = await second.messages.get()
        delegator.handle_outputs(CallOutputs("chain", task_id, [b"late"]))
        delegator.handle_outputs(CallOutputs("chain", task.task_id, [b"2"]))
        assert task.requests == requests[2:] and await next_run == [b"2"]

    assert await second.messages.get() == CancelCalls("chain", task.task_id)


@pytest.mark.parametrize("name", ["events", "Children", "factory_created", "Factory_Ping_2", "TOKENS", "a-b"])
def test_name_that_is_invalid_or_belongs_to_another_table_is_refused(name):
    table = 'source = "Factory"\nevent = "Created"\nfunction = "name() returns (string)"\n'
    source = (
        f'events = {[CREATED, "Ping()", "Ping(bool)"]}\nchains.test.addresses = ["{format_hex(FACTORY)}"]'
    )
    with pytest.raises(ConfigError, match=f"calls.*{name}"):
        parse_definition(f"[sources.Factory]\n{source}\n[calls.tokens]\n{table}[calls.{name}]\n{table}")
