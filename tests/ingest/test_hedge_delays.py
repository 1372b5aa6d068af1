from chainfill.ingest.sources.get_logs.batch import Batch
from chainfill.ingest.sources.get_logs.gap_checks import Check
from chainfill.ingest.sources.get_logs.hedge_delays import MAX_EARLY_HEDGE_COUNT, HedgeDelays
from chainfill.ingest.sources.get_logs.range_response import RangeQuery
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.runtime.hedging import RandomHangs

FORWARD = Batch([RangeQuery(0, 9)], [], is_forward=True)
CONFIRMATION = Batch([RangeQuery(0, 9)], [(Check.UPPER, 20)])
LIMITS = EndpointLimits(hedge_delay=3.0)


def send_request(hangs, hang_count, batch=FORWARD, limits=LIMITS):
    """Return the delay of each attempt. The one after `hang_count` others is answered."""
    hedges, delays = HedgeDelays(), []
    for _ in range(hang_count):
        delays.append(hedges.choose_delay(limits, hangs, batch, not delays))
        hedges.record_hedge()
    hedges.record_response(0.02, hangs)
    return delays


def test_frequent_random_hangs_are_hedged_early_for_a_while():
    hangs = RandomHangs()
    assert [send_request(hangs, 1), send_request(hangs, 1)] == [[3], [3]]
    assert send_request(hangs, MAX_EARLY_HEDGE_COUNT + 2) == [0.25] * MAX_EARLY_HEDGE_COUNT + [3, 6]


def test_queries_that_are_answered_only_once_narrowed_get_ever_more_time():
    hangs = RandomHangs()
    assert [send_request(hangs, 3) for _ in range(4)] == [[3, 6, 12]] * 4


def test_batch_with_checks_is_hedged_early_unless_calls_are_scarce():
    hangs = RandomHangs()
    send_request(hangs, 0)
    assert send_request(hangs, 1, CONFIRMATION, EndpointLimits(has_rate_limit=True)) == [3]
    assert send_request(hangs, 1, CONFIRMATION) == [0.25]
