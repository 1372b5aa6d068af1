"""Rate learning against modelled providers, in simulated time."""

import math

import pytest

from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.rpc.rate_model import FixedWindow, TokenBucket, run_clients

SECONDS = 120


@pytest.mark.parametrize("retry_after", [0, 1])
@pytest.mark.parametrize("rate", [25, 150, 600])
@pytest.mark.parametrize(("provider_type", "min_share"), [(TokenBucket, 0.95), (FixedWindow, 0.84)])
def test_learns_an_unknown_limit(provider_type, min_share, rate, retry_after):
    result = run_clients(RateLimiter(), provider_type(rate), SECONDS, retry_after=retry_after)
    assert result.accepted_count >= min_share * rate * SECONDS
    assert result.refused_share < 0.02


def test_ramps_to_thousands_of_calls_per_second():
    limiter = RateLimiter()
    run_clients(limiter, TokenBucket(1e9), 3)
    assert limiter.rate > 3_000


def test_fast_start_ramps_sooner():
    default_limiter, fast_limiter = RateLimiter(), RateLimiter()
    fast_limiter.enable_fast_start()
    for limiter in (default_limiter, fast_limiter):
        run_clients(limiter, TokenBucket(1e9), 1.5)
    assert fast_limiter.rate > 10 * default_limiter.rate


@pytest.mark.parametrize("rate", [25, 150, 600])
@pytest.mark.parametrize(("provider_type", "min_share"), [(TokenBucket, 0.95), (FixedWindow, 0.84)])
def test_fast_start_learns_an_unknown_limit(provider_type, min_share, rate):
    limiter = RateLimiter()
    limiter.enable_fast_start()
    result = run_clients(limiter, provider_type(rate), SECONDS)
    assert result.accepted_count >= min_share * rate * SECONDS
    assert result.refused_share < 0.02


def test_never_exceeds_a_configured_rate():
    assert 990 <= run_clients(RateLimiter(100), TokenBucket(1e9), 10).accepted_count <= 1_005


def test_random_refusals_do_not_collapse_the_rate():
    assert (
        run_clients(RateLimiter(), TokenBucket(150), SECONDS, noise=0.01).accepted_count > 0.9 * 150 * SECONDS
    )


@pytest.mark.parametrize("new_rate", [20, 600])
def test_follows_a_changed_limit(new_rate):
    limiter, provider = RateLimiter(), TokenBucket(100)
    run_clients(limiter, provider, 60)
    provider.rate = provider.capacity = new_rate
    run_clients(limiter, provider, 90, start=60)
    result = run_clients(limiter, provider, 60, start=150)
    assert result.accepted_count > 0.9 * new_rate * 60
    assert result.refused_share < 0.02


@pytest.mark.parametrize(("rate", "timeout"), [(6, 110), (30, 35), (150, 35)])
@pytest.mark.parametrize("start", [200, 210, 220])
def test_leaves_a_limit_that_was_lifted(rate, timeout, start):
    limiter, provider = RateLimiter(), TokenBucket(rate)
    run_clients(limiter, provider, start)
    provider.rate = provider.capacity = 10 * rate
    result = run_clients(limiter, provider, timeout, start=start)
    assert result.refused_count and limiter.estimated_limit > 2 * rate


def test_leaves_a_lifted_limit_of_2_calls_a_second_within_110_seconds():
    limiter, provider = RateLimiter(), TokenBucket(2)
    run_clients(limiter, provider, 200)
    assert limiter.estimated_limit == pytest.approx(2, rel=0.1)
    provider.rate = provider.capacity = 20

    run_clients(limiter, provider, 110, start=200)

    assert limiter.rate > 4


@pytest.mark.parametrize("rate", [2, 6, 30])
def test_leaves_a_lifted_limit_within_12_seconds_while_the_period_is_shortened(rate):
    limiter, provider = RateLimiter(), TokenBucket(rate)
    run_clients(limiter, provider, 200)
    provider.rate = provider.capacity = 100 * rate
    limiter.shorten_period(math.inf)

    run_clients(limiter, provider, 12, start=200)

    assert limiter.rate > 4 * rate


@mark_known_issue("Each test of the limit may cost a pause of a second, so the period is ten seconds")
def test_leaves_a_lifted_limit_within_20_seconds_after_refusals_with_a_retry_after():
    limiter, provider = RateLimiter(), TokenBucket(3)
    run_clients(limiter, provider, 200, retry_after=1)
    provider.rate = provider.capacity = 300
    limiter.shorten_period(math.inf)

    run_clients(limiter, provider, 20, start=200)

    check_expected(limiter.rate > 12, f"the rate is {limiter.rate:.1f} calls a second under a limit of 300")


@pytest.mark.parametrize("retry_after", [0, 1, 5])
@pytest.mark.parametrize("rate", [3, 8, 30])
@pytest.mark.parametrize("provider_type", [TokenBucket, FixedWindow])
def test_shortened_period_wastes_little_of_a_lasting_limit(provider_type, rate, retry_after):
    """Otherwise a head that has fallen behind once might never catch up."""
    usual_limiter, urgent_limiter = RateLimiter(), RateLimiter()
    urgent_limiter.shorten_period(math.inf)

    usual, urgent = (
        run_clients(limiter, provider_type(rate), 300, retry_after=retry_after)
        for limiter in (usual_limiter, urgent_limiter)
    )

    assert urgent.accepted_count > 0.95 * usual.accepted_count and urgent.refused_share < 0.1


def test_retry_after_pauses_head_calls_too():
    limiter = RateLimiter()
    limiter.record_refusal(limiter.take(1, False, 0.0), 1, retry_after=30, now=1.0)
    assert limiter.get_ready_time(is_head=True) == limiter.get_ready_time(is_head=False) == 31


@pytest.mark.parametrize("seconds", [1.6, 2.5])
def test_recovers_from_batches_that_are_refused_although_the_bucket_is_not_empty(seconds):
    limiter, provider = RateLimiter(), TokenBucket(40)
    for start, end in (0, seconds), (seconds + 0.01, seconds + 0.51):
        run_clients(limiter, provider, end - start, start=start, latency=0.02)
        limiter.record_refusal(limiter.take(9, True, end), 9, retry_after=0, now=end + 0.01)
    assert (
        run_clients(limiter, provider, 30, start=seconds + 0.6, latency=0.02).accepted_count > 0.75 * 40 * 30
    )


@pytest.mark.parametrize("rate", [4, 8, 12])
def test_recovers_from_refused_batches_if_the_provider_states_a_short_delay(rate):
    for seed in range(12):
        result = run_clients(
            RateLimiter(),
            TokenBucket(rate),
            SECONDS,
            latency=0.02,
            retry_after=0.15,
            batch_seconds=3,
            seed=seed,
        )
        assert result.accepted_count >= 0.95 * rate * SECONDS


def test_ignores_the_refusal_of_a_grant_from_the_clock_tick_of_the_pause():
    limiter = RateLimiter(100)
    grants = [limiter.take(1, False, 1.0) for _ in range(2)]
    limiter.record_refusal(grants[0], 1, 0.5, 1.0)
    expected = limiter.rate, limiter.get_ready_time(False)
    limiter.record_refusal(grants[1], 1, 0.5, 1.1)
    assert (limiter.rate, limiter.get_ready_time(False)) == expected
