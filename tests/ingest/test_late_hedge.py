"""A hedge whose task first runs after the other attempt has proven the blocks."""

from chainfill.runtime.hedging import HedgedAttempts
from tests.ingest.faulty_node import FaultyNode, fetch_logs
from tests.rpc.fake_provider import open_client

LAST_BLOCK = 200


async def test_hedge_that_starts_after_the_last_block_is_proven_plans_no_call(monkeypatch):
    async def run_with_late_hedge(attempts, is_done, make_attempt, run_until=HedgedAttempts.run_until):
        await run_until(attempts, is_done, make_attempt)
        if make_attempt.__qualname__.startswith("FilterStream"):
            await make_attempt(True)

    monkeypatch.setattr(HedgedAttempts, "run_until", run_with_late_hedge)
    node = FaultyNode(3, head_block=2 * LAST_BLOCK)
    async with open_client(node) as (client, _):
        logs = await fetch_logs(client, 0, LAST_BLOCK)
    assert logs.block_number.tolist() == sorted(number for number in node.blocks if number <= LAST_BLOCK)
