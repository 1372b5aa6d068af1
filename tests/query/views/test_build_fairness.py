"""Reads of a view at old blocks share the builds fairly among clients."""

import asyncio

import pytest

from chainfill.query.errors import UnavailableError
from chainfill.query.views import maintained_view
from chainfill.runtime.fairness.accounts import Account, current_account
from chainfill.runtime.fairness.errors import OverloadedError
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.query.sql.local_engine import use_local_fragments
from tests.query.views.test_maintenance import ADDRESSES, start_chain

HEAVY_READ_COUNT = 20


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(
            {}, id="all_groups", marks=mark_known_issue("Whichever waiter runs first starts a build")
        ),
        pytest.param(
            {"address": [f"0x{ADDRESSES[0].hex()}"]},
            id="one_group",
            marks=mark_known_issue("Filtered builds wait in one unbounded queue, in order of arrival"),
        ),
    ],
)
async def test_light_client_does_not_wait_for_all_reads_of_a_heavy_one(tmp_path, monkeypatch, values):
    use_local_fragments(monkeypatch)
    monkeypatch.setattr(maintained_view, "_is_large", lambda *_: bool(values))
    chain, node = await start_chain(
        tmp_path, 0, "counts", "SELECT address, count(*) FROM Pool_Swap GROUP BY 1"
    )
    view, answered_clients = await node.get_view(), []
    await view.load_stack(chain.snapshot, chain.snapshot.watermark)

    async def read_view(account, last_block):
        current_account.set(account)
        await view.load_stack(chain.snapshot, last_block, values)
        answered_clients.append(account.client)

    heavy_reads = [read_view(Account("heavy", 10.0), block) for block in range(1, HEAVY_READ_COUNT + 1)]
    light_read = read_view(Account("light", 0.0), HEAVY_READ_COUNT + 1)
    results = await asyncio.gather(*heavy_reads, light_read, return_exceptions=True)

    assert all(isinstance(result, UnavailableError | OverloadedError | None) for result in results), results
    index = answered_clients.index("light")
    check_expected(index < HEAVY_READ_COUNT // 2, f"{index} reads of the heavy client were answered first")
