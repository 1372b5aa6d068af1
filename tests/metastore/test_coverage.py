import random

from chainfill.metastore.coverage import BlockSet
from chainfill.model.config.model import MAX_BLOCK


def test_block_set_agrees_with_a_set_of_numbers():
    rng = random.Random(1)
    blocks, expected = BlockSet(), set()
    for _ in range(3000):
        first_block = rng.randrange(80)
        numbers = range(first_block, first_block + rng.randint(1, 12))
        assert blocks.overlaps(numbers[0], numbers[-1]) == (not expected.isdisjoint(numbers))
        if rng.random() < 0.5:
            blocks.add(numbers[0], numbers[-1])
            expected.update(numbers)
        else:
            blocks.remove(numbers[0], numbers[-1])
            expected.difference_update(numbers)
        assert [number for first, last in blocks for number in range(first, last + 1)] == sorted(expected)
        candidates = set(range(rng.randrange(80), 100))
        assert blocks.find_first_missing(min(candidates)) == min(candidates - expected)
        assert blocks.find_first_present(min(candidates)) == min(candidates & expected, default=MAX_BLOCK + 1)
        gaps = blocks.list_gaps(min(candidates), max(candidates))
        assert gaps == list(BlockSet((number, number) for number in candidates - expected))


def test_block_set_merges_unordered_ranges_and_ignores_empty_ones():
    blocks = BlockSet([(20, 30), (0, 4), (12, 11), (22, 25), (5, 9), (31, 30)])
    assert list(blocks) == [(0, 9), (20, 30)]
    assert blocks.list_gaps(15, 12) == blocks.list_gaps(25, 5) == []
