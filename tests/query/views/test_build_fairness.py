"""Reads of a view at old blocks share the builds fairly among clients."""

import asyncio

import pytest

from chainfill.query.errors import UnavailableError
from chainfill.query.views import maintained_view
from chainfill.query.views.directory import hold_lock_in_turn
from chainfill.runtime.fairness import backlog
from chainfill.runtime.fairness.accounts import Account, current_account
from chainfill.runtime.fairness.errors import OverloadedError
from tests.query.sql.local_engine import use_local_fragments
from tests.query.views.test_maintenance import ADDRESSES, start_chain

HEAVY_READ_COUNT = 20


with_each_lane = pytest.mark.parametrize(
    ("is_large", "values"),
    [(False, {}), (True, {}), (True, {"address": [f"0x{ADDRESSES[0].hex()}"]})],
    ids=["recent", "history", "one_group"],
)


@with_each_lane
async def test_light_client_does_not_wait_for_all_reads_of_a_heavy_one(
    tmp_path, monkeypatch, is_large, values
):
    use_local_fragments(monkeypatch)
    monkeypatch.setattr(maintained_view, "_is_large", lambda *_: is_large)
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
    assert index < HEAVY_READ_COUNT // 2


@with_each_lane
async def test_reads_beyond_the_queue_are_refused_at_once(tmp_path, monkeypatch, is_large, values):
    use_local_fragments(monkeypatch)
    monkeypatch.setattr(maintained_view, "_is_large", lambda *_: is_large)
    monkeypatch.setattr(backlog, "MAX_BURST_WEIGHT", 4)
    chain, node = await start_chain(
        tmp_path, 0, "counts", "SELECT address, count(*) FROM Pool_Swap GROUP BY 1"
    )
    view = await node.get_view()
    await view.load_stack(chain.snapshot, chain.snapshot.watermark)
    current_account.set(Account("heavy", 10.0))

    reads = [view.load_stack(chain.snapshot, block, values) for block in range(1, HEAVY_READ_COUNT + 1)]
    results = await asyncio.gather(*reads, return_exceptions=True)

    assert [type(result) for result in results] == [tuple] * 5 + [UnavailableError] * (HEAVY_READ_COUNT - 5)


async def test_process_that_releases_the_lock_of_large_builds_does_not_overtake_a_waiter(tmp_path):
    order = []

    async def run_builds(name, build_count):
        for _ in range(build_count):
            async with hold_lock_in_turn(tmp_path / "history.lock", 60):
                order.append(name)
                await asyncio.sleep(0.01)

    await asyncio.gather(run_builds("busy", 3), run_builds("other", 1))

    assert order == ["busy", "other", "busy", "busy"]
