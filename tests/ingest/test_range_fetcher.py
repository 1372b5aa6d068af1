"""`RangeFetcher` against the simulator's dialects and faults, with nothing configured but the URLs."""

import asyncio
from contextlib import aclosing

import pytest

from chainfill.ingest.sources.get_logs.filter_stream import FilterStream
from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import AddressFilterRequiredError
from chainfill.rpc.log_filter import build_head_filter
from chainfill.simulator.digest import Digest, digest_logs
from chainfill.simulator.profiles import DIALECT_PROFILES, FAULT_PROFILES
from chainfill.testbed.http import request_json
from tests.harness.head_reader import fetch_head_logs
from tests.harness.waiting import wait_during_task
from tests.ingest.fetch_driver import open_driver

LARGE_BLOCK = 7_777
CHAIN = {
    "chain.block_time": 0,
    "chain.event_count": 40_000,
    "chain.child_count": 1_500,
    "chain.large_blocks": [LARGE_BLOCK],
    "chain.large_block_events": 3_000,
}


def get_settings(profiles):
    known = DIALECT_PROFILES | FAULT_PROFILES
    return {key: value for name in profiles.split(",") for key, value in known[name]["provider"].items()}


class Providers:
    """One simulator for all tests of the module, whose endpoints each test sets up anew."""

    def __init__(self, simulator):
        self.simulator = simulator
        self.control = simulator.chain
        self._defaults = self.control.post("provider", outage="none")

    def configure(self, endpoint=None, **settings):
        url = f"{self.control.url}/control/sim/provider"
        request_json(url, {"endpoint": endpoint}, self._defaults | settings)
        self.control.post("counters/reset", all=True)

    def open_driver(self, **options):
        return open_driver(self.simulator, **options)


@pytest.fixture(scope="module")
def provider(module_testbed):
    return Providers(module_testbed.start_simulator("small", CHAIN))


@pytest.fixture(scope="module")
def providers(module_testbed):
    arguments = ["--endpoint", "default", "--endpoint", "default"]
    return Providers(module_testbed.start_simulator("small", CHAIN, name="two", arguments=arguments))


@pytest.mark.parametrize(
    "profiles",
    [
        *DIALECT_PROFILES,
        "lagging",
        "lagging-empty",
        "lagging,split-batches",
        "random-empty",
        "hidden-cap",
        "hidden-cap,no-receipts",
        "hidden-cap,stray-logs",
        "hidden-cap,unordered,duplicates,removed-logs,stray-logs",
        "stream-truncation",
        "html-errors,cut-bodies,item-errors",
        "geth,cut-bodies",
        "silent-connections",
        "address-required",
        "no-batches,lagging",
        "rate-limit",
        "timestamps-number",
    ],
)
async def test_backfill_is_exact(provider, profiles):
    provider.configure(**get_settings(profiles))
    async with provider.open_driver() as driver:
        driver.check_digest(await driver.backfill(task_blocks=2_500))


async def test_unrequested_logs_in_every_truncated_response_neither_prove_a_range_nor_stall(provider):
    provider.configure(hidden_result_cap=1_000, stray_share=1)
    async with provider.open_driver() as driver:
        driver.check_digest(await driver.backfill(task_blocks=2_500))


@pytest.mark.parametrize("profiles", ["bad-hints", "wide-hints", "no-receipts", "unknown"])
async def test_a_block_over_the_result_cap_is_fetched_whole(provider, profiles):
    provider.configure(**get_settings(profiles) | {"max_results": 2_000})
    async with provider.open_driver() as driver:
        driver.check_digest(await driver.backfill(7_000, 9_000), 7_000, 9_000)


@pytest.mark.parametrize("log_index_form", ["log-index-per-transaction", "log-index-underflow"])
async def test_odd_log_indexes_survive_truncation(testbed, log_index_form):
    simulator = testbed.start_simulator(f"small,hidden-cap,{log_index_form}", CHAIN)
    async with open_driver(simulator) as driver:
        driver.check_digest(await driver.backfill())


@pytest.mark.parametrize(
    "settings",
    [
        get_settings("pruned"),
        get_settings("pruned-silent,zero-bloom,no-receipts"),
        get_settings("stuck-fork"),
        get_settings("quota"),
        get_settings("address-required"),
        get_settings("geth"),
        {"outage": "http"},
        {"outage": "silent"},
        {"lag_blocks": 10_000, "lag_share": 1, "beyond_head": "empty"},
    ],
    ids=lambda settings: ",".join(settings),
)
async def test_a_second_endpoint_covers_for_the_first(providers, settings):
    providers.configure()
    providers.configure(endpoint=0, **settings)
    async with providers.open_driver() as driver:
        driver.check_digest(await driver.backfill(task_blocks=1_000))


async def test_endpoints_share_the_load(providers):
    providers.configure(latency_ms=20)
    async with providers.open_driver() as driver:
        driver.check_digest(await driver.backfill(task_blocks=250))
    counts = [providers.control.get("counters", endpoint=index)["calls"] for index in (0, 1)]
    assert min(counts) > max(counts) / 3


async def test_a_range_that_hangs_does_not_hold_up_the_others(provider):
    provider.configure(stalls=[{"first_block": 100, "last_block": 100, "seconds": 600}])
    async with provider.open_driver() as driver:
        hanging = asyncio.create_task(driver.backfill(0, 999))
        await wait_during_task(
            hanging, lambda: provider.control.get("counters")["stalled_requests"] >= 3, 0.1
        )
        driver.check_digest(await driver.backfill(2_000), 2_000)
        assert driver.permits.describe_endpoints("sim")[0].is_healthy
        assert not hanging.done()
        provider.configure()
        driver.check_digest(await hanging, 0, 999)


async def test_a_response_over_the_size_limit_is_split(provider):
    provider.configure(gzip=True)
    async with provider.open_driver(max_response_bytes=1 << 20) as driver:
        driver.check_digest(await driver.backfill(10_000), 10_000)


async def test_split_tasks_cover_the_range_once(provider):
    provider.configure(max_results=500, max_addresses=400)
    async with provider.open_driver() as driver:
        pending, digests = [(8_000, driver.finalized_block)], {}
        while pending:
            first_block, last_block = pending.pop()
            fetcher = driver.create_fetcher(first_block, last_block)
            async with aclosing(aiter(fetcher)) as ranges:
                async for fetched in ranges:
                    digests[fetched.first_block] = digest_logs(fetched.logs)
                    pending += filter(None, [fetcher.split()])
            assert fetched.last_block == fetcher.last_block
        assert fetcher.last_block - first_block < 5_000
        driver.check_digest(sum((digests[block] for block in sorted(digests)), Digest()), 8_000)


async def test_ungated_sources_keep_rows_of_unknown_contracts(provider):
    provider.configure()
    async with provider.open_driver() as driver:
        sources = driver.chain.definition.sources
        pending_discovery_mask = sum(1 << index for index, source in enumerate(sources) if source.factories)
        fetcher = driver.create_fetcher(0, 5_000, pending_discovery_mask)
        logs = LogBatch.concatenate([fetched.logs async for fetched in fetcher])
        masks = driver.matcher.match(logs, driver.source_mask)
        assert (masks == 0).any()
        assert (logs.source_mask & masks == masks).all()
        driver.check_digest(digest_logs(logs.select(masks)), 0, 5_000)

        provider.configure(require_address=True)
        with pytest.raises(AddressFilterRequiredError):
            await anext(aiter(driver.create_fetcher(0, 5_000, pending_discovery_mask)))
        assert not driver.permits.allows_topic_scans("sim")


async def test_creation_only_yields_the_creation_events(provider):
    provider.configure()
    async with provider.open_driver() as driver:
        fetcher = driver.create_fetcher(0, driver.finalized_block, creation_only=True)
        logs = LogBatch.concatenate([fetched.logs async for fetched in fetcher])
        creation_masks, children = driver.matcher.find_children(logs, driver.source_mask)
    expected = {child["address"] for child in provider.control.list_children(to_block=driver.finalized_block)}
    assert {f"0x{address.tobytes().hex()}" for address in children.address} == expected
    assert creation_masks.all()


@pytest.mark.parametrize(
    "profiles",
    [
        "geth",
        "hidden-cap",
        "hidden-cap,unordered,duplicates,stray-logs",
        "address-required",
        "zero-bloom",
        "no-batches",
        "block-hash-error,no-receipts",
        "block-hash-ignored,no-receipts",
    ],
)
async def test_block_logs_by_hash_are_exact(provider, profiles):
    provider.configure(**get_settings(profiles))
    first_block, last_block = LARGE_BLOCK - 5, LARGE_BLOCK + 5
    async with provider.open_driver() as driver:
        headers = await driver.client.get_headers(range(first_block, last_block + 1), 0)
        logs = await fetch_head_logs(
            driver.client, headers, build_head_filter(driver.chain.definition.sources), 0
        )
        matched = logs.select(driver.matcher.match(logs, driver.source_mask))
        driver.check_digest(digest_logs(matched), first_block, last_block)


@pytest.mark.parametrize("profile", ["block-hash-error", "block-hash-ignored"])
@pytest.mark.parametrize("empty_share", [0.5, 1])
async def test_an_empty_answer_by_block_number_is_not_trusted(provider, profile, empty_share):
    provider.configure(**get_settings(f"{profile},no-receipts,zero-bloom"), empty_share=empty_share)
    async with provider.open_driver() as driver:
        first_block, last_block = driver.finalized_block - 4, driver.finalized_block
        headers = await driver.client.get_headers(range(first_block, last_block + 1), 0)
        logs = await fetch_head_logs(
            driver.client, headers, build_head_filter(driver.chain.definition.sources), 0
        )
        matched = logs.select(driver.matcher.match(logs, driver.source_mask))
        assert len(matched)
        driver.check_digest(digest_logs(matched), first_block, last_block)


@pytest.mark.parametrize("profiles", ["finalized-error", "finalized-null", "unknown,finalized-error"])
async def test_a_missing_header_is_none(provider, profiles):
    provider.configure(**get_settings(profiles))
    async with provider.open_driver() as driver:
        assert await driver.client.get_header("finalized", 0) is None
        assert await driver.client.get_header(driver.head_block + 1, 0) is None
        assert (await driver.client.get_header("latest", 0)).number == driver.head_block


async def test_the_logs_of_many_filters_are_merged_in_bounded_ranges(provider, monkeypatch):
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.plan_runner.MAX_RANGE_LOGS", 500)
    provider.configure(**get_settings("address-required") | {"max_addresses": 400})
    async with provider.open_driver() as driver:
        async with aclosing(aiter(driver.create_fetcher(0, driver.finalized_block))) as stream:
            ranges = [fetched async for fetched in stream]
        driver.check_digest(sum((digest_logs(fetched.logs) for fetched in ranges), Digest()))
    assert [fetched.first_block for fetched in ranges[1:]] == [
        fetched.last_block + 1 for fetched in ranges[:-1]
    ]
    assert all((fetched.logs.block_number < fetched.last_block).sum() <= 500 for fetched in ranges)


@pytest.mark.parametrize("profiles", ["random-empty", "lagging", "unordered,stray-logs", "bad-hints"])
async def test_a_long_task_divides_its_filter_and_stays_exact(provider, profiles):
    provider.configure(**get_settings(profiles), max_results=300)
    async with provider.open_driver() as driver:
        fetcher = driver.create_fetcher(8_000, driver.finalized_block)
        digest, filter_counts = Digest(), set()
        async for fetched in fetcher:
            digest += digest_logs(fetched.logs)
            filter_counts.add(fetcher.hint.calls_per_task)
        driver.check_digest(digest, 8_000)
    assert max(filter_counts) > 1


async def test_blocks_with_half_the_result_cap_are_divided_among_filters(testbed):
    chain = {
        "block_count": 300,
        "event_count": 60_000,
        "density_ratio": 1,
        "finality_depth": 5,
        "block_time": 0,
    }
    settings = {f"chain.{key}": value for key, value in chain.items()} | {"provider.max_results": 400}
    async with open_driver(testbed.start_simulator("small", settings)) as driver:
        driver.check_digest(await driver.backfill(task_count=1))
        calls = driver.control.get("counters")["calls_by_method"]
    assert calls["eth_getBlockReceipts"] < chain["block_count"] / 4, calls


async def test_slow_response_is_hedged_early_without_a_rate_limit(provider, monkeypatch):
    async def make_attempt(stream, is_hedge):
        await original(stream, is_hedge)
        hedges.append(is_hedge)

    hedges, original = [], FilterStream._make_attempt
    monkeypatch.setattr(FilterStream, "_make_attempt", make_attempt)
    monkeypatch.setattr("chainfill.rpc.endpoints.state.MIN_HEDGE_DELAY", 600)
    monkeypatch.setattr("chainfill.rpc.endpoints.state.MIN_EARLY_HEDGE_QUERY_COUNT", 0)
    monkeypatch.setattr("chainfill.rpc.endpoints.state.MIN_EARLY_HEDGE_DELAY", 0.02)
    provider.configure(max_results=300, tail_share=0.15, tail_latency_ms=200)
    async with provider.open_driver() as driver:
        driver.check_digest(await driver.backfill(8_000), 8_000)
    assert any(hedges)


async def test_a_stalled_task_gives_its_memory_to_one_that_waits(provider, monkeypatch):
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.range_fetcher.STALL_TIMEOUT", 0.5)
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.merge_memory.UNRESERVED_BYTES", 350_000)
    stall = {"first_block": 14_000, "last_block": 14_000, "seconds": 600}
    provider.configure(require_address=True, max_addresses=200, max_results=300, stalls=[stall])
    async with provider.open_driver() as driver:
        budget = driver.merge_budget = MergeBudget(100)
        stalled = asyncio.create_task(driver.backfill(8_000, task_blocks=20_000))
        await wait_during_task(
            stalled,
            lambda: provider.control.get("counters")["stalled_requests"] and budget.free_bytes < 100,
            0.1,
        )

        driver.check_digest(await driver.backfill(16_000, task_blocks=20_000), 16_000)

        assert not stalled.done()
        provider.control.post("provider", stalls=[])
        driver.check_digest(await stalled, 8_000)
        assert budget.free_bytes == 100


async def test_a_task_gives_its_memory_to_a_lower_one_although_it_advances(provider, monkeypatch):
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.range_fetcher.STALL_TIMEOUT", 0.5)
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.merge_memory.UNRESERVED_BYTES", 350_000)
    provider.configure(require_address=True, max_addresses=200, max_results=300, empty_share=0.05)
    async with provider.open_driver() as driver:
        budget = driver.merge_budget = MergeBudget(100)
        digest, lower, has_given_way = Digest(), None, False
        higher = driver.create_fetcher(14_000, driver.finalized_block)
        async for fetched in higher:
            digest += digest_logs(fetched.logs)
            if lower is None and budget.free_bytes == 0:
                # Otherwise a slow response would make the lower task give its memory back.
                monkeypatch.setattr("chainfill.ingest.sources.get_logs.range_fetcher.STALL_TIMEOUT", 60.0)
                lower_fetcher = driver.create_fetcher(8_000, 13_999)
                lower = asyncio.create_task(driver.digest_task(lower_fetcher, 8_000))
                await wait_during_task(lower, lambda: budget.has_waiters, 0.1)
                await asyncio.sleep(0.5)
            has_given_way |= lower is not None and lower.done()

        assert has_given_way
        driver.check_digest(await lower + digest, 8_000)


@pytest.mark.parametrize(("decoy_share", "ends_early"), [(0.8, True), (0, False)])
async def test_an_ungated_scan_ends_where_false_positives_cost_more_than_discovery(
    testbed, decoy_share, ends_early
):
    settings = {"chain.event_count": 40_000, "chain.decoy_share": decoy_share, "chain.density_ratio": 1}
    settings |= {"provider.max_block_range": 500, "provider.max_results": 1_000}
    async with open_driver(testbed.start_simulator("small,random-empty", settings)) as driver:
        fetcher = driver.create_fetcher(0, driver.finalized_block, pending_discovery_mask=driver.source_mask)
        digest, last_block = Digest(), None
        async for fetched in fetcher:
            if last_block is None and fetcher.split():
                last_block = fetcher.last_block
            masks = driver.matcher.match(fetched.logs, driver.source_mask)
            fetcher.record_matches(fetched.logs, masks)
            digest += digest_logs(fetched.logs.select(masks))

        assert fetched.last_block == fetcher.last_block
        assert (fetcher.last_block < last_block) == ends_early
        assert (fetcher.discovery_gain > 1 / 500) == ends_early
        driver.check_digest(digest, 0, fetcher.last_block)


@pytest.fixture
def forced_spilling(monkeypatch):
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.merge_memory.UNRESERVED_BYTES", 52_500)
    monkeypatch.setattr("chainfill.rpc.endpoints.rate_limiter.RateLimiter.has_limit", True)


@pytest.mark.usefixtures("forced_spilling")
async def test_responses_shrink_if_they_cannot_be_spilled(provider, tmp_path, caplog):
    provider.configure(require_address=True, max_addresses=200)
    async with provider.open_driver() as driver:
        driver.merge_budget = MergeBudget(350_000, tmp_path / "absent")
        driver.check_digest(await driver.backfill(16_000, task_blocks=20_000), 16_000)
    assert "spilling to disk failed" in caplog.text


@pytest.mark.usefixtures("forced_spilling")
@pytest.mark.parametrize("profiles", ["random-empty", "hidden-cap,duplicates", "lagging,cut-bodies"])
async def test_responses_beyond_the_memory_of_their_filters_are_spilled(provider, tmp_path, profiles):
    provider.configure(require_address=True, max_addresses=200, **get_settings(profiles))
    async with provider.open_driver() as driver:
        driver.merge_budget = MergeBudget(350_000, tmp_path)
        fetcher, digest, has_spilled = driver.create_fetcher(7_000, driver.finalized_block), Digest(), False
        async with aclosing(aiter(fetcher)) as ranges:
            async for fetched in ranges:
                digest += digest_logs(fetched.logs)
                if has_spilled := fetched.last_block > 16_000 and any(tmp_path.iterdir()):
                    break

        assert has_spilled and not any(tmp_path.iterdir())
        driver.check_digest(digest, 7_000, fetched.last_block)


@pytest.mark.parametrize(("max_addresses", "needs_split"), [(200, True), (5_000, False)])
async def test_a_task_is_split_where_later_children_add_lists(provider, max_addresses, needs_split):
    provider.configure(require_address=True, max_addresses=max_addresses, max_block_range=200)
    async with provider.open_driver() as driver:
        fetcher, digest = driver.create_fetcher(0, driver.finalized_block), Digest()
        async for fetched in fetcher:
            digest += digest_logs(fetched.logs)
            if fetcher.needs_split:
                fetcher.split()

        assert (fetcher.last_block < driver.finalized_block) == needs_split
        driver.check_digest(digest, 0, fetcher.last_block)
