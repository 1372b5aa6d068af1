"""The leader's bookkeeping of repairs."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.operations import Compact, FetchContext, Repair
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.model.config import parse_config
from tests.coordinator.model import CONFIG, World


def test_repair_is_not_completed_by_a_merge_of_its_record():
    world = World(seed=1)
    world.run_until_live()
    chain = parse_config(CONFIG, Path()).chains["test"]
    leader = ChainLeader(chain, Mock(state=world.state, log=AsyncMock()), *(Mock() for _ in range(6)))
    first, second = world.state.get_records(RecordKind.EVENTS)[:2]
    request = RepairRequest(leader.key, first_block=first.first_block, last_block=first.last_block)

    context = FetchContext(chain.definition.version, world.state.branch_epoch, second.last_block)

    async def repair_during_merge():
        assert not await leader.update_repair(request)
        merged = replace(
            second,
            id="merged",
            first_block=first.first_block,
            row_counts=first.row_counts + second.row_counts,
        )
        assert await leader.committer.commit(lambda: [Compact(merged, (first.id, second.id))])
        assert not await leader.update_repair(request)
        assert leader.scheduler.repair_ids == {"merged"}
        await leader.committer.commit(
            lambda: [Repair(replace(merged, id="fetched again"), context, "merged")]
        )
        assert await leader.update_repair(request)

    asyncio.run(repair_during_merge())
