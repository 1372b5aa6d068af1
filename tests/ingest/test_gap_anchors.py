"""The bare cursor against an endpoint that ends ranges at a shard boundary, and has a backend that lags."""

import random
from bisect import bisect_left, bisect_right
from typing import NamedTuple

import numpy as np
import pytest

from chainfill.ingest.recheck.cursor import RecheckCursor
from chainfill.ingest.recheck.excess import ExcessModel
from chainfill.ingest.sources.get_logs.batch import CheckResult
from chainfill.ingest.sources.get_logs.cap_check import HintHistory
from chainfill.ingest.sources.get_logs.density_forecast import DensityForecast, ForecastErrors, TopicClass
from chainfill.ingest.sources.get_logs.filter_cursor import FilterCursor
from chainfill.ingest.sources.get_logs.query_bounds import QueryBounds, TaskBounds
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.rpc.endpoints.findings import Admission, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.verification.comparison import LogHashes
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.model.logs.builders import Log, build_batch

MAX_RANGE, FIRST_BLOCK, LAST_BLOCK, HEAD_BLOCK = 500, 500, 3_499, 5_000
TOPIC = bytes(32)


class Run(NamedTuple):
    blocks: list[int]
    """Of the chain's logs."""
    lost_blocks: list[int]
    call_count: int
    endpoint: "ShardedEndpoint"


class ShardedEndpoint:
    """`lag_share` of the calls reach a backend that has no block, and answers `[]`."""

    def __init__(self, generator, spacing, boundary, lag_share):
        self.blocks = sorted({0, *generator.sample(range(HEAD_BLOCK), HEAD_BLOCK // spacing)})
        self.call_count = 0
        self._logs = build_batch([Log(number, topics=(TOPIC,)) for number in self.blocks])
        self._generator, self._boundary, self._lag_share = generator, boundary, lag_share

    def build_limits(self, has_omitted_logs, is_boundary_known):
        return EndpointLimits(
            max_range=MAX_RANGE,
            required_confirmations=18 if has_omitted_logs else 2,
            is_new=False,
            has_omitted_logs=has_omitted_logs,
            lowest_reference_log=build_reference_log(self._logs, 0),
            max_log_count=1_000,
            lowest_head=HEAD_BLOCK,
            admission=Admission(workaround=Workaround(boundaries=(self._boundary,) * is_boundary_known)),
        )

    def draw_backend(self):
        """Return whether the call reaches the one that has the blocks."""
        self.call_count += 1
        return self._generator.random() >= self._lag_share

    def is_cut(self, query):
        return query.first_block < self._boundary <= query.last_block

    def get_logs(self, query):
        assert query.block_count <= MAX_RANGE
        last_block = self._boundary - 1 if self.is_cut(query) else query.last_block
        start, stop = bisect_left(self.blocks, query.first_block), bisect_right(self.blocks, last_block)
        return self._logs.slice(start, stop if self.draw_backend() else start)


def run_cursor(seed, spacing, lag_share, boundaries):
    """A cut response that is known to lack a log reveals the boundary, as its examination would."""
    generator = random.Random(seed)
    endpoint = ShardedEndpoint(generator, spacing, generator.choice(boundaries), lag_share)
    forecast = DensityForecast(
        [], errors := ForecastErrors(), FIRST_BLOCK, None, [TopicClass(None, 1.0)], 0.0
    )
    task = TaskBounds(0, lambda: LAST_BLOCK, HEAD_BLOCK, lambda _: 1 << 20, False, HintHistory())
    limits = {0: endpoint.build_limits(False, False)}
    has_omitted_logs = is_boundary_known = False
    cursor = FilterCursor(
        FIRST_BLOCK, QueryBounds(task, set()), RangeSizer(forecast, errors, lambda: 1 << 20), 1, limits
    )
    next_block, served = FIRST_BLOCK, set()
    while next_block <= LAST_BLOCK:
        assert endpoint.call_count < 10_000
        if (batch := cursor.plan_batch(limits[0], cursor.count_calls(limits[0]))) is None:
            number = cursor.proof.next_block
            cursor.record_blocks(
                number, build_batch([Log(number, topics=(TOPIC,))] * (number in endpoint.blocks))
            )
        else:
            checks = [
                CheckResult(check, endpoint.draw_backend(), target, not isinstance(target, int))
                for check, target in batch.checks
            ]
            cursor.record_checks(batch, checks, is_rate_limited=False)
            has_omitted_logs |= not all(check.has_passed for check in checks)
            for query in batch.queries:
                logs = endpoint.get_logs(query)
                response = RangeResponse(query, logs.block_number, len(logs), True, False)
                _, refuted, _ = cursor.record_response(batch, response, logs, 0, is_fallback=False)
                has_omitted_logs |= bool(refuted)
                is_boundary_known |= any(endpoint.is_cut(claim.response.query) for claim in refuted)
            limits[0] = endpoint.build_limits(has_omitted_logs, is_boundary_known)
        stop_block = min(cursor.proof.first_incomplete_block, LAST_BLOCK + 1)
        if stop_block > next_block:
            served.update(cursor.take_logs(next_block, stop_block - 1).block_number.tolist())
            next_block = stop_block
    expected = {number for number in endpoint.blocks if FIRST_BLOCK <= number <= LAST_BLOCK}
    return Run(endpoint.blocks, sorted(expected - served), endpoint.call_count, endpoint)


def is_loss_unnoticed(run):
    """Whether no query of the recheck returns a lost log, or lacks a stored one."""
    stored = [number for number in run.endpoint.blocks if FIRST_BLOCK <= number <= LAST_BLOCK]
    hashes = hash_blocks([number for number in stored if number not in run.lost_blocks])
    cursor = RecheckCursor(hashes, hashes.block_number, (FIRST_BLOCK, LAST_BLOCK), ExcessModel(None))
    limits = run.endpoint.build_limits(False, False)
    while run.lost_blocks and cursor.next_block <= LAST_BLOCK:
        query = cursor.take_query(limits)
        fetched = hash_blocks(run.endpoint.get_logs(RangeQuery(*query)).block_number)
        if any(cursor.record_response(query, fetched, 0, limits)) or not cursor.is_finished(query):
            return False
    return bool(run.lost_blocks)


def hash_blocks(numbers):
    return LogHashes(*[np.array(numbers, np.int64)] * 3)


INNER_BOUNDARIES = range(FIRST_BLOCK + 1, LAST_BLOCK - MAX_RANGE)
LAST_BOUNDARIES = range(LAST_BLOCK - 100, LAST_BLOCK + 1)


@pytest.mark.parametrize("boundaries", [INNER_BOUNDARIES, LAST_BOUNDARIES], ids=["inner", "task end"])
@pytest.mark.parametrize("lag_share", [0, 0.05])
@pytest.mark.parametrize("spacing", [13, 40])
def test_shard_boundary_loses_no_log(spacing, lag_share, boundaries):
    runs = {seed: run_cursor(seed, spacing, lag_share, boundaries) for seed in range(100)}
    assert {seed: run.lost_blocks for seed, run in runs.items() if run.lost_blocks} == {}


@pytest.mark.parametrize("lag_share", [0, 0.05])
def test_sparse_filter_loses_no_log_that_a_query_can_hold_together_with_the_next(lag_share):
    for seed in range(100):
        run = run_cursor(seed, 150, lag_share, INNER_BOUNDARIES)
        if run.lost_blocks:
            next_block = min(number for number in (*run.blocks, HEAD_BLOCK) if number > run.lost_blocks[-1])
            assert next_block - run.lost_blocks[-1] >= MAX_RANGE - 1, seed


@mark_known_issue("Only a query that starts between the boundary and the log returns it")
def test_isolated_log_behind_a_shard_boundary_is_found():
    runs = (run_cursor(seed, 600, 0, INNER_BOUNDARIES) for seed in range(100))
    check_expected(not any(map(is_loss_unnoticed, runs)), "a log is lost")
