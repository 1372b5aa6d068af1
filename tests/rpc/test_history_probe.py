"""History that is pruned without any error, on chains where few blocks have logs."""

import random

import pytest
from msgspec.structs import replace

from chainfill.rpc.history_probe import find_history_start
from tests.rpc.fake_provider import DEFINITION, FakeProvider, RefusalError, open_client

HEAD_BLOCK = 60_000
PRUNED_BEFORE = 20_000


def create_provider(spacing, seed, first_block=0, max_range=None):
    generator = random.Random(seed)
    blocks = [block for block in range(first_block, HEAD_BLOCK) if generator.random() < 1 / spacing]
    provider = FakeProvider(blocks, HEAD_BLOCK, seed)
    provider.max_range = max_range
    return provider


async def probe_history(provider, start_block=0):
    async with open_client(provider) as (client, _):
        endpoint = client.select_endpoint(0, 0)
        return await find_history_start(endpoint, DEFINITION.sources, start_block, provider.head_block)


def refuse_range(logs, first_block, last_block):
    if not logs or last_block > first_block:
        raise RefusalError("please specify an address")
    return logs


def check_history_start(provider, history_start):
    """It must lie above every pruned log, and leave the endpoint most of its retained blocks."""
    last_pruned_block = provider.list_keys(0, provider.pruned_before - 1)[-1][0]
    assert last_pruned_block < history_start < provider.pruned_before + 10_000


@pytest.mark.parametrize("max_range", [None, 500])
@pytest.mark.parametrize("spacing", [40, 300])
async def test_pruned_history_is_found_among_sparse_logs(spacing, max_range):
    for seed in range(15):
        provider = create_provider(spacing, seed, max_range=max_range)
        assert await probe_history(provider) == 0
        provider.pruned_before = PRUNED_BEFORE
        check_history_start(provider, await probe_history(provider))


@pytest.mark.parametrize("seed", range(5))
async def test_pruned_history_is_found_if_it_empties_the_whole_response(seed):
    provider = create_provider(300, seed)
    provider.pruned_before = PRUNED_BEFORE
    provider.corrupt = lambda logs, first_block, _: logs if first_block >= PRUNED_BEFORE else []
    check_history_start(provider, await probe_history(provider))


@pytest.mark.parametrize("seed", range(5))
async def test_one_pruned_block_above_the_start_block_is_found(seed):
    provider = create_provider(300, seed)
    start_block = provider.blocks[100] - 10
    provider.pruned_before = provider.blocks[100] + 1
    check_history_start(provider, await probe_history(provider, start_block))


@pytest.mark.parametrize("seed", range(3))
async def test_pruned_history_is_found_without_unfiltered_ranges(seed):
    provider = create_provider(300, seed)

    provider.corrupt = refuse_range
    assert await probe_history(provider) == 0
    provider.pruned_before = PRUNED_BEFORE
    assert await probe_history(provider) >= PRUNED_BEFORE


async def test_deployment_block_replaces_the_headers_of_a_long_empty_history():
    provider = create_provider(300, seed=1, first_block=HEAD_BLOCK // 2)
    provider.state_start = 0
    assert await probe_history(provider) == 0
    assert provider.call_count < 80


async def test_zeros_for_pruned_state_prove_no_deployment():
    provider = create_provider(300, seed=1)
    provider.pruned_before = provider.state_start = provider.blocks[100]
    check_history_start(provider, await probe_history(provider))


async def test_deployment_block_does_not_excuse_pruned_history_that_empties_later_ranges():
    provider = create_provider(300, seed=1)
    provider.state_start = 0
    provider.pruned_before = provider.deployment_block = provider.blocks[100]
    provider.corrupt = lambda logs, first_block, _: logs if first_block >= provider.pruned_before else []
    check_history_start(provider, await probe_history(provider))


@pytest.mark.parametrize("has_state_roots", [False, True])
async def test_pruned_history_is_found_where_1_block_in_15000_has_a_log(has_state_roots):
    provider = FakeProvider(range(1_000, 600_000, 15_000), 600_000)
    provider.has_state_roots, provider.pruned_before = has_state_roots, 210_000
    check_history_start(provider, await probe_history(provider))
    assert provider.call_count < (200 if has_state_roots else 16_000)


async def test_a_few_pruned_blocks_near_genesis_are_found():
    provider = create_provider(40, seed=1)
    provider.pruned_before = provider.blocks[3]
    check_history_start(provider, await probe_history(provider))


async def test_unchanged_state_roots_replace_the_headers_of_a_long_empty_history():
    provider = create_provider(1_000, seed=1, first_block=HEAD_BLOCK // 2)
    provider.has_state_roots = True
    assert await probe_history(provider) == 0
    assert provider.call_count < 80


@pytest.mark.parametrize("change", ["none", "pruning", "sources"])
async def test_next_leader_reads_the_headers_again_only_after_a_change(change):
    provider = create_provider(40, seed=1, first_block=HEAD_BLOCK // 2)
    async with open_client(provider) as (client, permits):
        await client.get_finalized_header(HEAD_BLOCK)
        saved_state = permits.export_state()
    definition, provider.call_count = DEFINITION, 0
    if change == "pruning":
        provider.pruned_before = provider.blocks[1]
    elif change == "sources":
        definition = replace(DEFINITION, sources=(replace(DEFINITION.sources[0], fingerprint="1" * 16),))
    async with open_client(provider, definition) as (client, permits):
        permits.import_state(saved_state)
        await client.get_finalized_header(HEAD_BLOCK)
    assert (provider.call_count < 10) == (change == "none")
    assert (client.limits[0].history_start > provider.blocks[0]) == (change == "pruning")


@pytest.mark.parametrize("accepts_ranges", [True, False])
async def test_pruned_history_is_found_if_no_sampled_block_has_a_log(accepts_ranges):
    provider = FakeProvider([20_004, 30_006], 50_000)
    provider.pruned_before = 25_000
    if not accepts_ranges:
        provider.corrupt = refuse_range
    assert await probe_history(provider) > 20_004


async def test_quiet_blocks_after_one_over_the_result_cap_are_not_scanned_one_by_one():
    def refuse_many(logs, *_):
        if len(logs) > 50:
            raise RefusalError("query returned more than 50 results")
        return logs

    provider = FakeProvider([10, *[20] * 60], HEAD_BLOCK)
    provider.corrupt = refuse_many
    assert await probe_history(provider) == 0
    assert provider.call_count < 100
