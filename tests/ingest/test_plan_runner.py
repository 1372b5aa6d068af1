"""A range is complete only when the logs of every filter are buffered."""

import asyncio
from contextlib import aclosing
from unittest.mock import Mock

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.density_forecast import TopicClass
from chainfill.ingest.sources.get_logs.log_statistics import LogStatistics
from chainfill.ingest.sources.get_logs.merge_buffer import MergeBuffer, SpillError
from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget, MergeReservation
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.ingest.sources.get_logs.plan_runner import PlanRunner
from chainfill.ingest.sources.get_logs.planner import PlannedFilter
from chainfill.ingest.sources.get_logs.plans import Group, Plan
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter
from tests.model.logs.builders import Log, build_batch


class QueuedStream:
    """Each response ends with a log in the next block of `last_blocks`."""

    def __init__(self, sizer, last_blocks):
        self.sizer, self.next_block, self._last_blocks = sizer, 0, last_blocks

    async def fetch_next(self):
        self.next_block = await self._last_blocks.get() + 1
        return build_batch([Log(self.next_block - 1, 0, 0)])


async def test_a_last_response_that_fails_to_be_buffered_between_two_advances_is_raised(monkeypatch):
    first_queue, second_queue = asyncio.Queue(), asyncio.Queue()
    queues = iter([first_queue, second_queue])
    planner = Mock(
        statistics=LogStatistics(),
        build_filters=lambda _: [PlannedFilter(LogFilter(None, None), [TopicClass(None, 0.5)], 0.0)] * 2,
        match_logs=lambda logs: np.ones(len(logs), np.uint64),
    )
    runner = PlanRunner(
        Plan((Group((), 2, False),)),
        planner,
        MergeReservation(MergeBudget(), "chain", 0),
        Numbering(2),
        first_block=0,
        get_last_block=lambda: 99,
        get_limits=lambda: EndpointLimits(max_range=100),
        create_stream=lambda _group, _filter, sizer: QueuedStream(sizer, next(queues)),
    )
    async with aclosing(runner), asyncio.timeout(60):
        first_queue.put_nowait(9)
        second_queue.put_nowait(10)
        assert await runner.advance_filters(60) == 9
        first_queue.put_nowait(99)
        assert await runner.advance_filters(60) == 10

        monkeypatch.setattr(MergeBuffer, "append_logs", Mock(side_effect=SpillError))
        second_queue.put_nowait(99)
        while not MergeBuffer.append_logs.called:
            await asyncio.sleep(0)

        with pytest.raises(SpillError):
            await runner.advance_filters(60)
