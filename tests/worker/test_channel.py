import asyncio
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from chainfill.protocol import LEADER_DECODER, WORKER_DECODER, Channel, Heartbeat, ReportCall, TaskStatus
from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome, QueryShape
from tests.rpc.test_endpoint_pool import Driver, build_chain, raise_rate


async def test_frame_keeps_only_the_last_status_of_each_task():
    frames = asyncio.Queue()
    messages = [TaskStatus("a", 1, 9), TaskStatus("b", 11, 19), Heartbeat(3, None), Heartbeat(3, None)]
    with closing(Channel(Mock(send_bytes=frames.put), LEADER_DECODER)) as channel:
        for message in messages:
            channel.send_later(message, 3600)
        channel.send(TaskStatus("a", 2, 5))
        assert WORKER_DECODER.decode(await frames.get()) == [*messages[1:], TaskStatus("a", 2, 5)]


async def test_writer_that_fails_closes_the_connection(caplog):
    is_closed = asyncio.Event()
    with closing(Channel(Mock(close=AsyncMock(side_effect=is_closed.set)), LEADER_DECODER)) as channel:
        channel.send(Heartbeat(1 << 64, None))
        await asyncio.wait_for(is_closed.wait(), 30)
        await asyncio.sleep(0)
    assert "OverflowError" in caplog.text


def build_report(permit_id, first_block, last_block, log_count=10):
    return ExchangeReport(
        "test",
        0,
        permit_id,
        call_count=1,
        method_counts={"eth_getLogs": 1},
        batch_size=1,
        has_log_call=True,
        query=QueryShape(first_block, last_block),
        served_ranges=((first_block, last_block),),
        log_count=log_count,
    )


async def transmit_reports(reports):
    frames = asyncio.Queue()
    with closing(Channel(Mock(send_bytes=frames.put), LEADER_DECODER)) as channel:
        for report in reports:
            channel.send(ReportCall(report))
        return [message.report for message in WORKER_DECODER.decode(await frames.get())]


async def test_merged_reports_leave_the_pool_in_the_state_of_separate_ones():
    states = []
    for is_merged in (False, True):
        driver = Driver(build_chain())
        raise_rate(driver)
        permit_id = driver.acquire(prefetch_count=6).prefetch_id
        reports = [build_report(permit_id, *row) for row in [(50, 90, 5), (10, 20, 900), (95, 99, 7)]]
        reports += [ExchangeReport("test", 0, permit_id, Outcome.CANCELLED)] * 2
        if is_merged:
            reports = await transmit_reports(reports)
            assert len(reports) == 2
        for report in reports:
            driver.pool.record_report(report, driver.now)
        [state] = driver.pool._chains["test"].endpoints
        assert driver.pool._leases[permit_id].permit_count == 1
        assert state.trust.admission.served_blocks[1] == 99
        status = state.describe()
        status.limits = replace(status.limits, hedge_delay=0)  # It follows from fewer samples.
        states.append((status, state.in_flight_count, driver.pool.export_state()))
    assert states[0] == states[1]


@pytest.mark.parametrize(
    "fields",
    [
        {"permit_id": 2},
        {"log_count": 0},
        {"is_empty": True},
        {"has_unrequested_logs": True},
        {"missing_block": 5},
        {"needs_probe": True},
        {"outcome": Outcome.TOO_MANY_RESULTS},
    ],
)
async def test_a_report_that_shows_anything_else_is_not_merged(fields):
    reports = [build_report(1, 0, 9), replace(build_report(1, 10, 19), **fields)]
    assert await transmit_reports(reports) == reports
