"""When the batches of a filter back off."""

import pytest

from chainfill.ingest.sources.get_logs.retry_state import MAX_PROMPT_BATCHES, MAX_PROMPT_RETRIES, RetryState


@pytest.mark.parametrize(("batches_per_confirmation", "expected_count"), [(20, 0), (10_000, 100)])
def test_only_a_gap_that_gains_no_confirmations_backs_off(batches_per_confirmation, expected_count):
    state = RetryState()
    for index in range(MAX_PROMPT_BATCHES + 100):
        state.record_batch(is_forward=False, has_fault=index % 2 == 0, has_result=True)
        state.record_confirmations(index // batches_per_confirmation)
    assert state.backoff_count == expected_count


def test_the_backoff_of_an_outage_ends_with_the_first_right_result():
    state = RetryState()
    for _ in range(1_000):
        state.record_batch(is_forward=False, has_fault=True, has_result=True)
    state.record_batch(is_forward=False, has_fault=False, has_result=False)
    assert state.backoff_count == 1_000 - MAX_PROMPT_RETRIES

    state.record_batch(is_forward=False, has_fault=False, has_result=True)

    assert state.backoff_count == 0
