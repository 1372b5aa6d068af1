"""When the batches of a filter back off."""

import pytest

from chainfill.ingest.sources.get_logs.gap_checks import Check
from chainfill.ingest.sources.get_logs.retry_state import (
    MAX_PROMPT_BATCHES,
    MAX_PROMPT_RETRIES,
    MIN_CLEAN_BATCHES,
    RetryState,
)


@pytest.mark.parametrize(("batches_per_confirmation", "expected_count"), [(20, 0), (10_000, 100)])
def test_only_a_gap_that_gains_no_confirmations_backs_off(batches_per_confirmation, expected_count):
    state = RetryState()
    for index in range(MAX_PROMPT_BATCHES + 100):
        state.record_batch(is_forward=False, has_passed={None: index % 2 == 1})
        state.record_confirmations(index // batches_per_confirmation)
    assert state.backoff_count == expected_count


def test_the_backoff_of_an_outage_ends_with_the_first_right_result():
    state = RetryState()
    for _ in range(1_000):
        state.record_batch(is_forward=False, has_passed={None: False})
    state.record_batch(is_forward=False, has_passed={})
    assert state.backoff_count == 1_000 - MAX_PROMPT_RETRIES

    state.record_batch(is_forward=False, has_passed={None: True})

    assert state.backoff_count == 0


@pytest.mark.parametrize(("is_alternating", "expected_count"), [(True, 0), (False, 100 - MAX_PROMPT_RETRIES)])
def test_only_a_kind_of_check_that_keeps_failing_backs_off(is_alternating, expected_count):
    state = RetryState()
    for index in range(100):
        has_passed = is_alternating and index % 2 == 0
        state.record_batch(False, {None: True, Check.LOWER: has_passed, Check.INDEX: not has_passed})
    assert state.backoff_count == expected_count


@pytest.mark.parametrize(("has_error", "is_prompt"), [(False, True), (True, False)])
def test_the_backoff_of_random_faults_ends_with_them(has_error, is_prompt):
    state = RetryState()
    state.record_confirmations(60)
    for index in range(2 * MAX_PROMPT_BATCHES):
        state.record_batch(False, {None: index % 2 == 0})
    for count in range(MIN_CLEAN_BATCHES):
        assert state.backoff_count
        state.record_batch(False, {None: True}, has_error)
        state.record_confirmations(count)
    assert (state.backoff_count == 0) == is_prompt


def test_right_results_that_prove_nothing_back_off():
    state = RetryState()
    for _ in range(MAX_PROMPT_BATCHES + 10):
        state.record_batch(False, {None: True})
    assert state.backoff_count == 10
