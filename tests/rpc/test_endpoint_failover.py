"""What the pool carries into the next term, and how it turns from one endpoint to another."""

import asyncio
import bisect
import dataclasses
import itertools
import random
import threading
from contextlib import ExitStack, asynccontextmanager, closing
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.admission_state import PERMITS_PER_SAMPLE
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, Workaround
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.observations import AddressRequired
from chainfill.rpc.endpoints.permits import HEAD_PRIORITY, Outcome, PermitRequest, ProbeReport, QueryShape
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import build_header_call
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.rpc.request_context import RequestContext
from tests.harness.head_reader import fetch_head_logs
from tests.harness.irregular_chain import IrregularChain
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block
from tests.rpc.fake_provider import DEFINITION, FakeProvider, list_batch_keys, open_client
from tests.rpc.test_endpoint_pool import Driver, build_chain, build_pruning_report, raise_rate

OMISSION = AdmissionReport(Finding(5, "it omits logs", workaround=Workaround(drops_topics=True)))


def start_successor(driver, **endpoint_fields):
    chain = build_chain()
    endpoints = (dataclasses.replace(chain.endpoints[0], **endpoint_fields),)
    successor = Driver(dataclasses.replace(chain, endpoints=endpoints))
    successor.pool.import_state(driver.pool.export_state(), 0.0)
    return successor, successor.pool.list_trust_states("test")[0]


def test_findings_survive_a_failover_to_a_node_with_its_own_url():
    driver = Driver(build_chain())
    driver.observe(OMISSION)
    _, stats = start_successor(driver, label="proxy", stored_label="e0")
    assert stats.admission.current.workaround.drops_topics


def test_new_url_answers_for_the_blocks_of_the_old_one():
    driver = Driver(build_chain())
    driver.finish(driver.acquire(), served_ranges=((10, 20),))
    driver.pool.list_trust_states("test")[0].admission.add_unconfirmed_blocks((90, 95))
    successor, stats = start_successor(driver, label="other")
    successor.observe(OMISSION)
    assert stats.list_suspect_ranges() == [(10, 20), (90, 95)]


def test_blocks_that_were_served_under_the_last_leaders_permit_become_suspect():
    driver = Driver(build_chain())
    permit = driver.acquire()
    successor, stats = start_successor(driver)
    successor.finish(permit, served_ranges=((10, 20),))
    successor.observe(OMISSION)
    assert stats.list_suspect_ranges() == [(10, 20)]


def test_prefetched_permits_count_toward_the_next_sample():
    driver = Driver(build_chain())
    raise_rate(driver)
    permit_count = sample_count = 0
    while permit_count < 10 * PERMITS_PER_SAMPLE:
        permit = driver.acquire(is_log_query=True, prefetch_count=30)
        assert permit.prefetch_count
        sample_count += permit.is_sampled
        for permit_id in [permit.permit_id, *[permit.prefetch_id] * permit.prefetch_count]:
            permit_count += 1
            driver.report(permit_id=permit_id, call_count=1, query=QueryShape(0, 9))
    assert sample_count >= 9


def test_pruned_endpoint_allows_no_topic_scans_beside_one_that_requires_addresses():
    driver = Driver(build_chain(endpoint_count=2))
    driver.observe(AddressRequired())
    assert driver.pool.allows_topic_scans("test")
    driver.finish_probe(build_pruning_report(500), endpoint_index=1)
    assert not driver.pool.allows_topic_scans("test")


@pytest.mark.parametrize("max_rate", [1, 2.5, 10, 40, 200])
def test_no_second_has_more_calls_than_the_configured_limit(max_rate):
    driver, generator, times = Driver(build_chain(max_requests_per_second=max_rate)), random.Random(1), []
    while driver.now < 30:
        is_head = generator.random() < 0.2
        fields = {"priority": HEAD_PRIORITY, "endpoint_index": 0} if is_head else {}
        permit = driver.acquire(call_count=generator.choice([1, 3, 100]), **fields)
        times += [driver.now] * permit.call_count
    assert max(bisect.bisect_right(times, start + 1) - index for index, start in enumerate(times)) <= max_rate
    assert len(times) > 0.6 * 30 * max_rate


def test_endpoint_whose_log_queries_hang_is_unhealthy_although_its_polls_succeed():
    driver = Driver(build_chain(endpoint_count=2))
    for _ in range(4):
        permit = driver.acquire(endpoint_index=1)
        driver.now += 10
        driver.finish(driver.acquire(HEAD_PRIORITY, endpoint_index=1))
        driver.finish(permit, Outcome.CANCELLED, has_log_call=True, latency=10.0)
    assert not driver.pool.describe_endpoints("test")[1].is_healthy
    driver.finish(driver.acquire(HEAD_PRIORITY, endpoint_index=1), has_log_call=True)
    assert driver.pool.describe_endpoints("test")[1].is_healthy


async def test_long_retry_after_fails_the_calls_of_one_endpoint_and_leaves_the_backfill_to_the_other():
    async def refuse_request(_request):
        return web.Response(status=429, headers={"Retry-After": "300"})

    paused, healthy = (FaultyNode(10, first_block=500, head_block=2_000) for _ in range(2))
    paused.handle_request = refuse_request
    async with open_client(paused, healthy) as (client, permits), asyncio.timeout(60):
        with pytest.raises(RpcError, match="Retry-After"):
            await client.get_header("latest", 0)
        assert not permits.describe_endpoints("test")[0].is_healthy
        assert list_batch_keys(await fetch_logs(client, 0, 1_500)) == healthy.list_keys(0, 1_500)


async def test_head_blocks_come_from_another_endpoint_while_log_queries_hang():
    async def delay_log_queries(request):
        if "eth_getLogs" in await request.text():
            await has_finished.wait()
        return await healthy.handle_request(request)

    hanging, healthy = (FaultyNode(1, head_block=100) for _ in range(2))
    hanging.handle_request, has_finished = delay_log_queries, asyncio.Event()
    async with open_client(hanging, healthy) as (client, _):
        try:
            logs = await fetch_head_logs(client, await client.get_headers(range(50, 60), 0), UNFILTERED, 0)
        finally:
            has_finished.set()
    assert list_batch_keys(logs) == healthy.list_keys(50, 59)


@asynccontextmanager
async def open_chains_with_hanging_receipts(hanging_count):
    """Yield a client and its chains. Only the last one answers calls for receipts."""

    class HangingChain(IrregularChain):
        def answer(self, request):
            if "Receipt" in request["method"] and self is not chains[-1]:
                has_finished.wait()
            return super().answer(request)

    chains, has_finished = [HangingChain(70) for _ in range(hanging_count + 1)], threading.Event()
    endpoints = tuple(Endpoint(chain.url, chain.url, max_requests_per_second=100_000) for chain in chains)
    with ExitStack() as stack:
        for callback in (*(chain.close for chain in chains), has_finished.set):
            stack.callback(callback)
        async with RpcTransport() as transport:
            config = ChainConfig(DEFINITION, endpoints)
            permits = stack.enter_context(closing(LocalPermitSource({"test": config})))
            client = ChainClient(config, transport, permits)
            has_finished.set()
            for index in range(len(chains)):
                await fetch_head_logs(client, await client.get_headers([63], index), UNFILTERED, index)
            has_finished.clear()
            yield client, chains


@pytest.mark.slow
@pytest.mark.parametrize("hanging_count", [1, 2])
async def test_hanging_receipts_are_hedged_before_the_confirmation_expires(hanging_count):
    async with open_chains_with_hanging_receipts(hanging_count) as (client, _), asyncio.timeout(4):
        logs = await fetch_head_logs(client, await client.get_headers([70], 0), UNFILTERED, 0)
    assert logs.block_number.tolist() == [70]


@pytest.mark.slow
async def test_hanging_read_of_a_replaced_block_is_aborted():
    async with open_chains_with_hanging_receipts(1) as (client, chains), asyncio.timeout(8):
        headers = await client.get_headers([70], 0)
        chains[1].replace_branch(69, 71)
        read = asyncio.create_task(fetch_head_logs(client, headers, UNFILTERED, 0))
        await asyncio.wait([read], timeout=1.5)
        assert not read.done(), "the other endpoint alone may be on a fork"
        chains[0].replace_branch(69, 71)
        with pytest.raises(RpcError, match="block 70 was replaced"):
            await read


@pytest.mark.slow
async def test_admission_of_the_only_archive_waits_for_its_retry_after():
    async def refuse_one_admission_call(request):
        is_refused = "eth_getLogs" in await request.text() and next(log_request_counts) == 3
        refusal = web.Response(status=429, headers={"Retry-After": "6"})
        return refusal if is_refused else await serve_request(request)

    archive, pruned = (FaultyNode(10, 10, head_block=2_000) for _ in range(2))
    pruned.omits, log_request_counts = lambda log, _: get_block(log) < 1_000, itertools.count()
    serve_request, archive.handle_request = archive.handle_request, refuse_one_admission_call
    async with open_client(archive, pruned) as (client, permits), asyncio.timeout(60):
        permits.report = Mock(wraps=permits.report)
        assert list_batch_keys(await fetch_logs(client, 0, 500)) == archive.list_keys(0, 500)
        reports = [call.args[0] for call in permits.report.call_args_list]
    assert [report.error for report in reports if isinstance(report, ProbeReport) and report.error] == []


async def test_batch_over_the_configured_limit_is_split():
    async def record_batch(request):
        body = await request.json()
        batch_sizes.append(len(body) if isinstance(body, list) else 1)
        return await provider.handle_request(request)

    provider, batch_sizes = FakeProvider([], head_block=100), []
    async with RawTestServer(record_batch) as server, RpcTransport() as transport:
        chain = ChainConfig(
            DEFINITION, (Endpoint(str(server.make_url("/")), "node", max_requests_per_second=2),)
        )
        with closing(LocalPermitSource({"test": chain})) as permits:
            permit = await permits.acquire(PermitRequest("test", HEAD_PRIORITY, 3, 0))
            with RequestContext(DEFINITION, chain.endpoints[0], permit, transport, permits) as context:
                results = await context.send([build_header_call(number) for number in range(3)], 30)
    assert [int(result.value["number"], 16) for result in results] == [0, 1, 2]
    assert batch_sizes == [2, 1]
