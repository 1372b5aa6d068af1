from random import Random

import numpy as np
import pytest

from chainfill.model.matching import Children, ChildSet
from chainfill.model.matching.address_table import create_table, insert_minimum, view_words
from tests.model.logs.builders import stack_bytes


@pytest.mark.parametrize("address_count", [12, 30, 3000])
def test_child_set_agrees_with_a_dictionary(address_count):
    random = Random(address_count)
    addresses = [random.randbytes(20) for _ in range(address_count)]
    child_set, expected = ChildSet(), {}
    for _ in range(300):
        block = random.randint(-1, 100)
        if random.random() < 0.3:
            child_set.truncate(block)
            expected = {address: created for address, created in expected.items() if created <= block}
        else:
            added = random.choices(addresses, k=random.randrange(address_count // 3))
            blocks = [random.randrange(100) for _ in added]
            child_set.add(stack_bytes(added, 20), np.array(blocks, np.int64))
            for address, created in zip(added, blocks, strict=True):
                expected[address] = min(created, expected.get(address, created))

        creation_blocks = child_set.get_creation_blocks(stack_bytes(addresses, 20))
        assert creation_blocks.tolist() == [expected.get(address, -1) for address in addresses]
        assert len(child_set) == len(expected)
        last_block = random.randrange(100)
        visible = sorted(address for address, created in expected.items() if created <= last_block)
        assert sorted(map(bytes, child_set.get_addresses(last_block))) == visible
        assert child_set.count_children(last_block) == len(visible)


def test_child_survives_the_rollback_of_its_second_announcement():
    address = stack_bytes([b"\1" * 20], 20)
    child_set = ChildSet()
    child_set.add(address, np.array([20]))
    child_set.add(address, np.array([10]))
    child_set.truncate(10)
    assert child_set.get_creation_blocks(address).tolist() == [10]
    child_set.truncate(9)
    assert child_set.get_creation_blocks(address).tolist() == [-1]


@pytest.mark.parametrize("counter_offset", [0, 2, 7, 13, 18])
def test_addresses_that_share_all_but_two_bytes_do_not_cluster(counter_offset):
    count = 1 << 16
    address = np.zeros((count, 20), np.uint8)
    address[:, counter_offset : counter_offset + 2] = (
        np.arange(count, dtype=">u2").view(np.uint8).reshape(-1, 2)
    )
    table = create_table(count)
    assert insert_minimum(table, 0, view_words(address), np.zeros(count, np.int64)) == count
    # At half load, a random hash gives a longest run of about 45 slots, and over 200 with p < 1e-12.
    assert np.diff(np.flatnonzero(table.slots == 0)).max() < 200


@pytest.mark.parametrize("row_count", [0, 3])
def test_children_bytes_round_trip(row_count):
    address = stack_bytes([Random(3).randbytes(20 * row_count)], 20)
    part = Children(address, np.arange(row_count) << 40, np.full(row_count, 63, np.uint8))
    children = Children.from_bytes(Children.concatenate([part, Children.empty(), part]).to_bytes())
    assert children.address.tolist() == 2 * address.tolist()
    assert children.block_number.tolist() == 2 * part.block_number.tolist()
    assert children.source_index.tolist() == [63] * 2 * row_count
