"""The copy of a view that reads transaction fields follows their frontier."""

import asyncio

from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.query.views.placement import place_views
from tests.api import deployment as deployment_module
from tests.api import scripted_leader
from tests.api.deployment import Deployment
from tests.api.test_transaction_fields import save_transactions
from tests.harness.waiting import wait_until_async
from tests.query.views.local_views import format_views

VIEW_SQL = "SELECT block_number, max(transaction_gas_used) AS gas_used FROM Pool_Swap GROUP BY ALL"


async def test_view_is_copied_while_transaction_fields_are_stalled(tmp_path, monkeypatch, copy):
    fields = f"[sources.Pool]\ntransaction_fields = {list(TRANSACTION_FIELDS)}"
    text = scripted_leader.CONFIG_TEXT.replace("[sources.Pool]", fields) + format_views(gas=VIEW_SQL)
    monkeypatch.setattr(scripted_leader, "CONFIG_TEXT", text)
    monkeypatch.setattr(
        deployment_module, "build_config", lambda: place_views(scripted_leader.build_config())
    )

    def read_last_block():
        if not copy.run_query("SELECT 1 WHERE to_regclass('test.gas') IS NOT NULL"):
            return None
        return copy.run_query("SELECT max(block_number) AS number FROM test.gas")[0]["number"]

    async def wait_for_block(block_number):
        async def has_block():
            return await asyncio.to_thread(read_last_block) == block_number

        await wait_until_async(has_block, timeout=120)

    async with Deployment(tmp_path) as deployment:
        leader = deployment.leader
        await leader.save_blocks(0, 100)
        await leader.mine_blocks(10)
        await save_transactions(leader, 0, 59)
        copy.start_sink((await deployment.start_server()).url)
        await wait_for_block(59)

        await save_transactions(leader, 60, 110)

        await wait_for_block(110)
