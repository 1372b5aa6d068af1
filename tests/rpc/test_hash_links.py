"""Which blocks the leader has to verify for a series of responses."""

import numpy as np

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
