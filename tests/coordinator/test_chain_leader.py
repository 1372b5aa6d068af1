"""The leader's bookkeeping of repairs."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.metastore.manifest import AddRecord, RecordKind, RemoveRecords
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

    async def replace_records(ids, record):
        await leader.committer.commit(lambda: [RemoveRecords(ids), AddRecord(record)])

    async def repair_during_merge():
        assert not await leader.update_repair(request)
        merged = replace(second, id="merged", first_block=first.first_block)
        await replace_records((first.id, second.id), merged)
        assert not await leader.update_repair(request)
        assert leader.scheduler.repair_ids == {"merged"}
        await replace_records(("merged",), replace(merged, id="fetched again"))
        assert await leader.update_repair(request)

    asyncio.run(repair_during_merge())
