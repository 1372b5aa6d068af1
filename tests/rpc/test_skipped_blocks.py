"""A skipped block number is told from a block that a node fails to serve."""

import random
from bisect import bisect_right
from itertools import pairwise

import pytest

from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.rpc.skipped_blocks import resolve_headers


class Node:
    def __init__(self, numbers, first_parent_hash=ZERO_HASH, answers_previous=False, null_share=0.0):
        self.numbers = sorted(numbers)
        hashes = [first_parent_hash, *((number + 1).to_bytes(32) for number in self.numbers)]
        self.headers = {
            number: BlockHeader(number, block_hash, parent_hash, number)
            for number, (parent_hash, block_hash) in zip(self.numbers, pairwise(hashes), strict=True)
        }
        self.headers |= {header.hash: header for header in self.headers.values()}
        self.headers["latest"] = self.headers[self.numbers[-1]]
        self.answers_previous, self.null_share = answers_previous, null_share
        self.random, self.call_count = random.Random(1), 0

    def find_previous(self, number):
        return self.headers[self.numbers[bisect_right(self.numbers, number) - 1]]

    async def fetch_headers(self, blocks):
        self.call_count += len(blocks)
        headers = [
            self.find_previous(block)
            if self.answers_previous and isinstance(block, int)
            else self.headers.get(block)
            for block in blocks
        ]
        return [header for header in headers if header and self.random.random() >= self.null_share]


@pytest.mark.parametrize("null_share", [0, 0.5])
@pytest.mark.parametrize("answers_previous", [False, True])
async def test_only_skipped_numbers_are_reported_as_skipped(answers_previous, null_share):
    generator = random.Random(7)
    for _ in range(200):
        numbers = [0, *generator.sample(range(1, 300), generator.choice([2, 30, 250])), 300]
        node = Node(numbers, answers_previous=answers_previous, null_share=null_share)
        requested = sorted(generator.sample(range(310), generator.choice([1, 20])))
        for number, header in zip(
            requested, await resolve_headers(requested, node.fetch_headers), strict=True
        ):
            if header is None:
                assert number > 300 or null_share
            else:
                assert (header.number, header.is_skipped) == (number, number not in numbers)
                assert number <= 300 and header.hash == node.find_previous(number).hash


async def test_block_that_the_node_never_serves_is_not_skipped():
    node = Node(range(10))
    del node.headers[node.headers.pop(5).hash]
    assert await resolve_headers([5], node.fetch_headers) == [None]


@pytest.mark.parametrize(("first_parent_hash", "is_genesis"), [(ZERO_HASH, True), (b"x" * 32, False)])
async def test_numbers_below_the_lowest_block_are_skipped_only_if_it_has_no_parent(
    first_parent_hash, is_genesis
):
    node = Node(range(22_000_000, 22_001_000), first_parent_hash)
    [header] = await resolve_headers([1], node.fetch_headers)
    assert header.is_skipped if is_genesis else header is None
    assert node.call_count < 64


async def test_first_block_is_found_among_skipped_numbers():
    generator = random.Random(3)
    for _ in range(10):
        node = Node([1_000, *generator.sample(range(1_001, 20_000), 8_000)])
        [header] = await resolve_headers([1], node.fetch_headers)
        assert header.is_skipped
