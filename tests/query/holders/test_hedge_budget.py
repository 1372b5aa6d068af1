"""Slow holders cause few further requests, and a paused one is still overtaken."""

import asyncio
from unittest.mock import Mock

from chainfill.query.holders import scatter
from chainfill.query.holders.scatter import HedgeBudget, HedgeDelay, Scatter

READ_COUNT = 1000


class Holders:
    """Each read has the same two."""

    def __init__(self):
        self.first, self.second = Mock(), Mock()
        self.replies = {self.first: [], self.second: []}
        self.download_count = 0
        self._budget = HedgeBudget()

    def start_reads(self):
        return asyncio.gather(*(self._read_part() for _ in range(READ_COUNT)))

    def _send_request(self, holder, _):
        self.replies[holder].append(reply := asyncio.get_running_loop().create_future())
        return reply

    async def _download_part(self, _):
        self.download_count += 1
        return "rows"

    async def _read_part(self):
        read = Scatter(
            [[self.first, self.second]], self._send_request, self._download_part, Mock(), self._budget
        )
        return await read.gather_results(HedgeDelay(0.001, 0), 1)

    def send_replies(self, holder):
        for reply in self.replies[holder]:
            if not reply.done():
                reply.set_result("rows")


async def test_hedges_and_downloads_are_a_small_share_while_all_holders_are_slow(monkeypatch):
    monkeypatch.setattr(scatter, "HEDGES_PER_SECOND", 0)
    monkeypatch.setattr(scatter, "MIN_DOWNLOAD_DELAY_SECONDS", 0)
    holders = Holders()
    reads = holders.start_reads()

    for _ in range(5):
        await asyncio.sleep(scatter.BUDGET_POLL_SECONDS)
    holders.send_replies(holders.first)

    assert await reads == [["rows"]] * READ_COUNT
    assert 0 < len(holders.replies[holders.second]) + holders.download_count <= READ_COUNT // 5


async def test_every_read_overtakes_a_paused_holder(monkeypatch):
    monkeypatch.setattr(scatter, "HEDGES_PER_SECOND", 1e4)
    holders = Holders()
    reads = holders.start_reads()

    async with asyncio.timeout(60):
        while not reads.done():
            await asyncio.sleep(0.001)
            holders.send_replies(holders.second)

    assert await reads == [["rows"]] * READ_COUNT
