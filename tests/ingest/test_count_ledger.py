"""Which accepted responses are repeated. The caps themselves are rows of tests/scenarios/table/caps.py."""

import random

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.count_ledger import REPEATED_TIE_COUNT, CountHistory, CountLedger
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED

WIDTH = 10_000
LIMITS = EndpointLimits()


def add_response(ledger, index, log_count, endpoint_index=0, request_time=None):
    """Response `index` has one log in each of its first blocks, and arrives at time `index + 1`."""
    blocks = range(index * WIDTH, (index + 1) * WIDTH)
    log_blocks = np.array(blocks[:log_count])
    response = RangeResponse(RangeQuery(blocks[0], blocks[-1]), log_blocks, log_count, True, False)
    ledger.histories[endpoint_index].record_response(
        log_count, index if request_time is None else request_time, LIMITS
    )
    ledger.add_range(
        [ledger.add_response(response, endpoint_index, UNFILTERED, index + 1)], blocks, log_blocks
    )


def build_ledger(log_counts):
    ledger = CountLedger([CountHistory(), CountHistory()])
    for index, log_count in enumerate(log_counts):
        add_response(ledger, index, log_count)
    return ledger


def list_repeated_counts(ledger, last_block=2**40, limits=LIMITS):
    counts = []
    while excerpt := ledger.choose_excerpt(last_block, {0: limits, 1: limits}):
        counts.append(excerpt.response.log_count)
        ledger.histories[excerpt.response.endpoint_index].record_response(
            len(excerpt.log_blocks), 2**40, limits
        )
        ledger.record_repetition(excerpt)
    return counts


def test_earlier_response_with_more_logs_vouches_for_no_later_one():
    ledger = build_ledger([6_584])
    ledger.record_confirmation(WIDTH - 1)
    add_response(ledger, 1, 1_865)
    assert list_repeated_counts(ledger) == [1_865]


def test_later_response_with_more_logs_saves_the_repetition():
    assert list_repeated_counts(build_ledger([300, 200, 400]), last_block=2 * WIDTH - 1) == []


def test_one_repetition_exceeds_all_smaller_responses():
    assert list_repeated_counts(build_ledger([900, 700, 500, 300])) == [900]


@pytest.mark.parametrize("options", [{"endpoint_index": 1}, {"request_time": 0.5}])
def test_response_of_another_endpoint_or_to_an_earlier_request_exceeds_nothing(options):
    ledger = build_ledger([300])
    add_response(ledger, 1, 400, **options)
    assert ledger.choose_excerpt(WIDTH - 1, {0: LIMITS, 1: LIMITS}) is not None


def test_count_that_proves_to_be_a_cap_is_repeated_although_it_is_exceeded():
    limits = EndpointLimits(truncation_count=300)
    assert list_repeated_counts(build_ledger([300, 400]), WIDTH - 1, limits) == [300]


def test_frequent_count_is_repeated_although_it_is_exceeded():
    assert list_repeated_counts(build_ledger([777, 777, 777, 900]), 3 * WIDTH - 1) == [777]


def test_constant_log_rate_costs_a_few_repetitions():
    assert list_repeated_counts(build_ledger([76] * 100)) == [76] * REPEATED_TIE_COUNT


@pytest.mark.parametrize("counts", [range(20, 60), range(500, 1_000)])
def test_random_counts_are_rarely_repeated(counts):
    ledger = build_ledger(random.Random(1).choices(counts, k=1_000))
    assert len(list_repeated_counts(ledger)) <= 15


def test_repetition_with_more_logs_in_a_block_shows_that_block():
    excerpt = build_ledger([20]).choose_excerpt(0, {0: LIMITS})
    assert excerpt.find_unknown_block(np.arange(3, 19)) is None
    assert excerpt.find_unknown_block(np.array([3, 4, 4, 5])) == 4


def list_suspect_blocks(ledger):
    return sorted(excerpt.blocks.start // WIDTH for excerpt in iter(ledger.pop_suspect_excerpt, None))


def test_saved_responses_with_the_count_of_an_incomplete_one_are_repeated_once_by_any_task():
    earlier = build_ledger([66, 70, 66, 80, 5])
    earlier.record_confirmation(2**40)
    ledger = CountLedger(earlier.histories)
    for count, expected_indexes in (66, [0, 2]), (66, []), (67, []), (5, []):
        ledger.histories[0].record_incomplete_response(count)
        assert list_suspect_blocks(ledger) == expected_indexes


def test_history_retains_a_bounded_number_of_logs():
    ledger = build_ledger([9_000, *[8_000] * 66])
    ledger.histories[0].record_incomplete_response(9_000)
    assert list_suspect_blocks(ledger) == []
    ledger.histories[0].record_incomplete_response(8_000)
    assert len(list_suspect_blocks(ledger)) == REPEATED_TIE_COUNT
