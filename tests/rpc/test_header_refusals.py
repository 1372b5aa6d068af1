import pytest

from chainfill.rpc.header_refusals import MIN_REFUSAL_COUNT, HeaderRefusals

HEAD_BLOCK, SIGNATURE = 1_000, 7


def record_refusals(refusals, number, seconds_per_refusal=1.0):
    return [
        refusals.record_refusal(number, SIGNATURE, HEAD_BLOCK, index * seconds_per_refusal)
        for index in range(MIN_REFUSAL_COUNT)
    ]


def test_persistent_error_marks_old_headers_as_pruned():
    refusals = HeaderRefusals()
    assert record_refusals(refusals, 100) == [False] * (MIN_REFUSAL_COUNT - 1) + [True]
    assert refusals.record_refusal(200, SIGNATURE, HEAD_BLOCK, 10)
    assert not refusals.record_refusal(300, SIGNATURE + 1, HEAD_BLOCK, 10)


def test_outage_marks_no_header():
    assert not any(record_refusals(HeaderRefusals(), 100, seconds_per_refusal=0))


def test_recent_header_is_never_pruned():
    assert not any(record_refusals(HeaderRefusals(), HEAD_BLOCK - 10))


def test_served_header_revokes_the_conclusion():
    refusals = HeaderRefusals()
    record_refusals(refusals, 100)
    refusals.record_headers([100])
    assert not refusals.record_refusal(200, SIGNATURE, HEAD_BLOCK, 10)


def test_refusals_of_a_number_that_follows_the_head_add_up():
    refusals = HeaderRefusals()
    results = []
    for index in range(MIN_REFUSAL_COUNT):
        refusals.record_headers([0, 500, HEAD_BLOCK + index])
        results.append(refusals.record_refusal(100 + index, SIGNATURE, HEAD_BLOCK + index, index))
    assert results == [False] * (MIN_REFUSAL_COUNT - 1) + [True]


@pytest.mark.parametrize("served_offset", [-1, 1])
def test_refusals_among_served_headers_do_not_add_up(served_offset):
    refusals = HeaderRefusals()
    for index in range(2 * MIN_REFUSAL_COUNT):
        assert not refusals.record_refusal(100 + 2 * index, SIGNATURE, HEAD_BLOCK, index)
        refusals.record_headers([100 + 2 * index + served_offset])
