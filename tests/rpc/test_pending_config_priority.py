"""The order in which the active and a pending config get a limited rate."""

from collections import Counter

import pytest

from chainfill.coordinator.timestamps.fetcher import URGENT_PRIORITY_BEHIND_BACKFILL
from chainfill.rpc.endpoints.permits import CallPurpose
from tests.rpc.test_endpoint_pool import Driver, build_chain


@pytest.mark.parametrize("purpose", [None, CallPurpose.RECHECK])
def test_active_config_gets_three_grants_in_four_although_its_blocks_are_higher(purpose):
    driver = Driver(build_chain(max_requests_per_second=10))
    pending = {driver.enqueue(5, purpose=purpose, is_for_pending_config=True) for _ in range(50)}
    for _ in range(50):
        driver.enqueue(900_000)

    granted = [permit.permit_id in pending for permit in driver.collect_permits(40)]

    assert granted[:40] == [False, False, False, True] * 10


def test_grants_of_another_endpoint_do_not_take_the_turn_of_a_pending_recheck():
    driver = Driver(build_chain(endpoint_count=2, max_requests_per_second=10))
    pending = {
        driver.enqueue(5, endpoint_index=index, purpose=CallPurpose.RECHECK, is_for_pending_config=True)
        for index in [0, 1] * 50
    }
    for _ in range(100):
        driver.enqueue(900_000)

    counts = Counter(item.endpoint_index for item in driver.collect_permits(80) if item.permit_id in pending)

    assert counts == {0: 10, 1: 10}


def test_pending_config_keeps_its_order_and_precedes_the_work_that_waits_for_any_backfill():
    driver = Driver(build_chain(max_requests_per_second=10))
    last = driver.enqueue(URGENT_PRIORITY_BEHIND_BACKFILL)
    fetch = driver.enqueue(5, is_for_pending_config=True)
    recheck = driver.enqueue(9, endpoint_index=0, purpose=CallPurpose.RECHECK, is_for_pending_config=True)

    assert [permit.permit_id for permit in driver.collect_permits(3)] == [recheck, fetch, last]
