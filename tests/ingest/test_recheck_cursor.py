"""The queries of a recheck, against a provider that is a function."""

import random
from itertools import pairwise

import numpy as np
import pytest

from chainfill.ingest.recheck.cursor import RecheckCursor
from chainfill.ingest.recheck.excess import ExcessModel
from chainfill.ingest.recheck.gaps import find_implausible_gaps
from chainfill.rpc.endpoints.findings import Admission, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.verification.comparison import LogHashes

LAST_BLOCK = 9_999
LIMITS = EndpointLimits(max_results=500, max_log_count=500)


def generate_logs(seed, count=20_000):
    """Each log is its block and its index. The density varies 100-fold."""
    rng = random.Random(seed)
    weights = np.repeat([rng.choice([1, 10, 100]) for _ in range(20)], (LAST_BLOCK + 1) // 20)
    return list(zip(sorted(rng.choices(range(LAST_BLOCK + 1), weights, k=count)), range(count), strict=True))


def hash_logs(logs):
    return LogHashes(*np.array(logs, np.int64).reshape(-1, 2).T, np.zeros(len(logs), np.int64))


def run_cursor(stored, truth, answer=lambda logs, _query: logs, limits=LIMITS):
    """`answer` returns None for an error. Returns the queries and the suspect blocks."""
    hashes, served = hash_logs(stored), hash_logs(truth)
    cursor = RecheckCursor(hashes, hashes.block_number, (0, LAST_BLOCK), ExcessModel(None))
    queries, suspects = [], set()
    while cursor.next_block <= LAST_BLOCK:
        queries.append(query := cursor.take_query(limits))
        start, stop = served.block_number.searchsorted((query[0], query[1] + 1))
        if (logs := answer(truth[start:stop], query)) is None:
            judgement = cursor.record_failure(query)
        else:
            judgement = cursor.record_response(query, hash_logs(logs), len(logs), limits)
        suspects |= {*judgement.extra_blocks, judgement.unconfirmed_block} - {None}
        assert len(queries) < 5_000
    return queries, suspects


def refuse_over(max_count):
    return lambda logs, _query: logs if len(logs) <= max_count else None


def drop_middle(cap):
    return lambda logs, _query: logs if len(logs) <= cap else logs[: cap // 2] + logs[cap // 2 - cap :]


@pytest.mark.parametrize("seed", range(5))
def test_honest_provider_costs_the_floor(seed):
    logs = generate_logs(seed)
    queries, suspects = run_cursor(logs, logs, refuse_over(500))
    assert not suspects
    assert len(queries) <= 1.05 * len(logs) / 500 + 1
    assert all(left[1] + 1 == right[0] for left, right in pairwise(queries))


def test_ranges_under_a_range_cap_have_other_boundaries():
    queries, _ = run_cursor([], [], limits=EndpointLimits(max_range=1_000))
    assert [first_block for first_block, _ in queries] == [0, *range(500, LAST_BLOCK, 1_000)]


def test_query_ends_at_a_stored_log_unless_the_next_one_is_out_of_reach():
    logs = [(number, 0) for number in (100, 400, 1_300, 1_350, 4_000, 9_000)]
    queries, _ = run_cursor(logs, logs, limits=EndpointLimits(max_range=1_000))
    ends = [400, 1_350, 2_000, 3_000, 4_000, 5_000, 6_000, 7_000, 8_000, 9_000, LAST_BLOCK]
    assert [last_block for _, last_block in queries] == ends


@pytest.mark.parametrize("spacing", [13, 40])
def test_query_of_the_logs_that_were_lost_behind_a_shard_boundary_is_whole_or_lacks_a_stored_log(spacing):
    for seed in range(150):
        rng = random.Random(seed)
        blocks = sorted(rng.sample(range(LAST_BLOCK + 1), LAST_BLOCK // spacing))
        boundary = rng.randrange(1_000, 8_000)
        lost = [number for number in blocks if boundary <= number < boundary + 490]
        stored = [(number, 0) for number in blocks if number not in lost]
        queries, _ = run_cursor(stored, stored, limits=EndpointLimits(max_range=500))
        first_block, last_block = next(query for query in queries if query[1] >= lost[-1])
        assert first_block >= boundary or (last_block, 0) in stored, seed


def test_no_query_crosses_a_known_shard_boundary():
    limits = EndpointLimits(admission=Admission(workaround=Workaround(boundaries=(4_321,))))
    assert run_cursor([], [], limits=limits)[0] == [(0, 4_320), (4_321, LAST_BLOCK)]


@pytest.mark.parametrize("cap", [137, 400, 500])
@pytest.mark.parametrize("seed", range(5))
def test_logs_that_a_hidden_cap_has_dropped_from_the_middle_are_found(seed, cap):
    truth, answer = generate_logs(seed, 5_000), drop_middle(cap)
    ranges = [
        [log for log in truth if start <= log[0] < start + 1_000] for start in range(0, LAST_BLOCK, 1_000)
    ]
    stored = [log for logs in ranges for log in answer(logs, None)]
    expected = {number for number, _ in set(truth) - set(stored)}
    assert expected
    assert run_cursor(stored, truth, answer)[1] == expected


def test_cut_response_of_the_whole_range_is_not_repeated():
    truth = generate_logs(0, 150)
    stored = drop_middle(137)(truth, None)
    assert run_cursor(stored, truth, drop_middle(137))[1] == {
        number for number, _ in set(truth) - set(stored)
    }


@pytest.mark.parametrize("seed", range(5))
def test_random_failures_make_no_block_a_suspect(seed):
    logs, rng = generate_logs(seed), random.Random(seed)

    def answer(logs, query):
        return rng.choice([None, []]) if query[0] < query[1] and rng.random() < 0.1 else logs

    queries, suspects = run_cursor(logs, logs, answer)
    assert not suspects
    assert len(queries) < 2 * len(logs) / 500


def test_cap_that_the_limits_never_show_is_passed():
    logs = generate_logs(0)
    queries, suspects = run_cursor(logs, logs, refuse_over(200))
    assert not suspects
    assert len(queries) < 4 * len(logs) / 200


def test_blocks_that_always_lack_a_log_or_fail_are_suspects():
    logs = generate_logs(0)
    omitted, refused_block = logs[5_000], logs[15_000][0]

    def answer(logs, query):
        return None if query[0] <= refused_block <= query[1] else [log for log in logs if log != omitted]

    assert run_cursor(logs, logs, answer)[1] == {omitted[0], refused_block}


def test_gap_is_implausible_by_the_density_of_its_neighbours():
    dense = [number for number in range(1_000) if number != 300]
    sparse = list(range(2_000, 100_000, 100))
    gaps = find_implausible_gaps(np.array(dense + sparse), 0, 99_999)
    assert (300, 300) in [gap[1:] for gap in gaps]
    assert not [gap for gap in gaps if gap.first_block > 40_000]


def test_queries_in_a_gap_start_at_the_round_numbers():
    logs = [(number, 0) for number in (30, 9_990)]
    queries, _ = run_cursor(logs, logs, limits=EndpointLimits(max_range=60))
    starts = {first_block for first_block, _ in queries}
    assert starts >= {*range(1_000, LAST_BLOCK, 1_000), *range(1_024, LAST_BLOCK, 1_024)}


def test_only_the_last_query_of_a_dense_task_has_a_margin():
    def choose_margin(numbers, query):
        hashes = hash_logs([(number, 0) for number in numbers])
        cursor = RecheckCursor(hashes, hashes.block_number, (0, LAST_BLOCK), ExcessModel(None))
        return cursor.choose_margin(query, LIMITS)

    assert 50 <= choose_margin(range(0, LAST_BLOCK, 10), (9_000, LAST_BLOCK)) <= 70
    assert not choose_margin(range(0, LAST_BLOCK, 10), (9_000, LAST_BLOCK - 1))
    assert not choose_margin(range(0, 9_500, 10), (9_000, LAST_BLOCK))
    assert not choose_margin(range(0, LAST_BLOCK, 10), (5_000, LAST_BLOCK))
