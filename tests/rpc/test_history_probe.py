"""History that is pruned without any error, on chains where few blocks have logs."""

import random

import pytest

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
        return await find_history_start(endpoint, DEFINITION.sources, start_block, HEAD_BLOCK)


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

    def refuse_range(logs, first_block, last_block):
        if not logs or last_block > first_block:
            raise RefusalError("please specify an address")
        return logs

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
