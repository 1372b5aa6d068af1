"""The age of what a replica has read."""

import time

from chainfill.metastore.manifest import ReportHead
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS, ChainReplica


async def test_suspend_of_the_machine_counts_toward_the_age_of_a_report(store, monkeypatch):
    replica, report, read_clock = ChainReplica(store, "test"), ReportHead(5, 5, 1), time.clock_gettime
    await replica.synchronize()
    age = replica.get_report_age(report)

    # Of Linux's monotonic clocks, only this one advances during a suspend.
    monkeypatch.setattr(
        time, "clock_gettime", lambda clock: read_clock(clock) + 60 * (clock == time.CLOCK_BOOTTIME)
    )

    assert min(replica.get_report_age(report), replica.get_read_age()) >= age + 60 > MAX_REPORT_AGE_SECONDS
