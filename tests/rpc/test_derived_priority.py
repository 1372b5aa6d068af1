"""The order in which derived data and other work get a limited rate."""

from collections import Counter

from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.endpoints.permits import CallPurpose
from tests.rpc.test_endpoint_pool import Driver, build_chain


def test_derived_data_of_new_blocks_leave_a_share_to_the_recheck_and_then_to_the_history():
    driver, names = Driver(build_chain()), {}
    for name, count, priority, fields in [
        ("history", 10, MAX_BLOCK, {"purpose": CallPurpose.TRANSACTIONS}),
        ("recheck", 5, 100, {"purpose": CallPurpose.RECHECK, "is_background": True}),
        ("new", 200, 0, {"purpose": CallPurpose.CALLS}),
    ]:
        names |= {driver.enqueue(priority, **fields): name for _ in range(count)}

    granted = [names[permit.permit_id] for permit in driver.collect_permits(80)]

    assert Counter(granted[:40]) == {"new": 35, "recheck": 5}
    assert Counter(granted[40:80]) == {"new": 35, "history": 5}
