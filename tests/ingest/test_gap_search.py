"""The search of the gaps in an endpoint's logs: what it finds before a range is returned, and its cost."""

import random

import pytest

from chainfill.ingest.admission import history
from chainfill.ingest.admission.gap_search import search_gaps
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block, get_range
from tests.rpc.fake_provider import list_batch_keys, open_client

SHORT_LAST_BLOCK, LONG_LAST_BLOCK = 1_500, 20_000


@pytest.fixture(autouse=True)
def searches(monkeypatch):
    """The call count and the suspect count of each search."""
    counts = []

    async def record_search(reader, windows, blocks):
        call_count = reader.client.call_count
        suspects = await search_gaps(reader, windows, blocks)
        counts.append((reader.client.call_count - call_count, len(suspects)))
        return suspects

    random.seed(1)
    monkeypatch.setattr(history, "search_gaps", record_search)
    return counts


def create_node(own_spacing, last_block, has_state_roots=False):
    node = FaultyNode(own_spacing, head_block=last_block)
    node.has_state_roots = has_state_roots
    return node


async def check_fetch(node, last_block, **options):
    async with open_client(node, **options) as (client, permits):
        assert list_batch_keys(await fetch_logs(client, 0, last_block)) == node.list_keys(0, last_block)
        return permits.export_state()


@pytest.mark.slow
@pytest.mark.parametrize("has_state_roots", [False, True])
async def test_first_fetch_of_a_short_chain_has_a_block_that_range_queries_omit(has_state_roots):
    node = create_node(50, SHORT_LAST_BLOCK, has_state_roots)
    omitted_block = node.blocks[len(node.blocks) // 2]
    node.omits = lambda log, parameters: bool(get_range(parameters)) and get_block(log) == omitted_block
    await check_fetch(node, SHORT_LAST_BLOCK)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("own_spacing", "last_block", "has_state_roots", "rate", "max_call_count"),
    [
        pytest.param(0.3, SHORT_LAST_BLOCK, False, 100_000, 4, id="dense"),
        pytest.param(10, LONG_LAST_BLOCK, False, 100_000, 193, id="long"),
        pytest.param(10, SHORT_LAST_BLOCK, False, 100_000, SHORT_LAST_BLOCK, id="short"),
        pytest.param(100, SHORT_LAST_BLOCK, True, 100_000, 300, id="idle"),
        pytest.param(10, SHORT_LAST_BLOCK, False, 200, 201, id="rate_limited"),
    ],
)
async def test_search_of_an_honest_endpoint_stays_within_its_budget(
    searches, own_spacing, last_block, has_state_roots, rate, max_call_count
):
    await check_fetch(create_node(own_spacing, last_block, has_state_roots), last_block, rate=rate)
    [(call_count, suspect_count)] = searches
    assert call_count <= max_call_count
    assert suspect_count == 0


@pytest.mark.parametrize("last_block", [SHORT_LAST_BLOCK, LONG_LAST_BLOCK])
async def test_full_blooms_of_blocks_without_logs_give_only_four_suspects(searches, last_block):
    node = create_node(10, last_block)
    node.edit_header = lambda header: (
        header | {"logsBloom": f"0x{'f' * 512}", "transactions": [*header["transactions"], header["hash"]]}
    )
    await check_fetch(node, last_block)
    assert [suspect_count for _, suspect_count in searches] == [4]


async def test_next_leader_does_not_repeat_the_search(searches):
    node = create_node(10, SHORT_LAST_BLOCK)
    saved_state = await check_fetch(node, SHORT_LAST_BLOCK)
    assert searches.pop()[0] > 1_000
    async with open_client(node) as (client, permits):
        permits.import_state(saved_state)
        await fetch_logs(client, 0, SHORT_LAST_BLOCK)
    assert not any(call_count for call_count, _ in searches)
