"""Which blocks the leader has to verify for a series of responses."""

import random

import numpy as np
import pytest

from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import ROW_COLUMNS
from chainfill.rpc.hash_links import HashLinks


def record_response(links, blocks, fork_block=10**9):
    """The blocks from `fork_block` on have the hashes of another network."""
    columns = {name: np.zeros((len(blocks), *shape), dtype) for name, (dtype, shape) in ROW_COLUMNS.items()}
    logs = LogBatch(**columns, data_offsets=np.zeros(len(blocks) + 1, np.int64), data=np.empty(0, np.uint8))
    logs.block_number[:] = logs.block_hash.view(np.int64)[:, 0] = blocks
    logs.block_hash[:, -1] = logs.block_number >= fork_block
    links.record_logs(logs, blocks[0])


def list_numbers(links, last_block=1_000):
    return [block.block_number for block in links.list_unverified_blocks(last_block)]


def test_overlapping_responses_need_only_their_highest_block():
    links = HashLinks()
    for start in 0, 100, 200:
        record_response(links, range(start, start + 101, 10))
    assert list_numbers(links, 50) == [300]


def test_response_of_a_fork_is_verified_although_it_repeats_a_block_and_a_later_one_spans_it():
    links = HashLinks()
    record_response(links, range(0, 101, 10))
    record_response(links, range(100, 201, 10), fork_block=150)
    record_response(links, range(100, 301, 10))
    assert list_numbers(links) == [300, 200]


def test_response_that_shares_only_lower_blocks_with_another_filter_is_verified():
    links = HashLinks()
    record_response(links, range(0, 101, 10))
    record_response(links, range(0, 100, 7), fork_block=80)
    record_response(links, range(0, 91, 5))
    assert list_numbers(links) == [100, 98]


def test_response_of_another_network_is_verified_although_it_lies_within_earlier_ones():
    links = HashLinks()
    record_response(links, range(0, 101, 10))
    record_response(links, range(0, 96, 5), fork_block=0)
    assert list_numbers(links) == [100, 95]


def test_repeated_block_is_verified():
    links = HashLinks()
    for _ in range(3):
        record_response(links, [50])
        assert list_numbers(links) == [50]


def test_filters_that_share_a_block_above_the_record_share_a_header():
    links = HashLinks()
    record_response(links, range(0, 101, 10))
    record_response(links, range(0, 100, 7))
    assert list_numbers(links, 70) == [100]
    assert list_numbers(links, 71) == [100, 98]


def test_block_that_was_listed_serves_all_records_below_it():
    links = HashLinks()
    record_response(links, range(0, 101, 10))
    assert list_numbers(links, 20) == [100]
    record_response(links, range(100, 201, 10))
    assert (list_numbers(links, 100), list_numbers(links, 110)) == ([100], [200])


def test_commit_ends_the_runs_within_its_record():
    links = HashLinks()
    for number in 10, 20, 30:
        record_response(links, [number])
    assert list_numbers(links, 25) == [20, 10]
    assert list_numbers(links, 26) == [20, 10]
    links.record_commit(26)
    assert list_numbers(links, 40) == [30]


@pytest.mark.parametrize("seed", range(20))
def test_no_record_passes_with_a_response_of_a_fork(seed):
    rng = random.Random(seed)
    for _ in range(50):
        links, fork_block, fork_ranges = HashLinks(), rng.randrange(100), []
        for last_block in range(9, 100, 10):
            for _ in range(rng.randrange(4)):
                start = rng.randrange(max(0, last_block - 10), last_block + 20)
                blocks = sorted(rng.sample(range(start, start + 30), rng.randint(1, 12)))
                is_fork = rng.random() < 0.1
                record_response(links, blocks, fork_block if is_fork else 10**9)
                fork_ranges += [(blocks[0], blocks[-1])] * (is_fork and blocks[-1] >= fork_block)
            if any(log.block_hash[-1] for log in links.list_unverified_blocks(last_block)):
                break
            assert fork_block > last_block or all(first > last_block for first, _ in fork_ranges)
            links.record_commit(last_block)
