from itertools import permutations

import pytest

from chainfill.model import abi
from chainfill.query.filters import InvalidFilterError, build_event_tests

MINT = abi.parse_signature("Mint(uint128 amount, uint256 amount0)")
SWAP = abi.parse_signature("Swap(int256 amount0)")


@pytest.mark.parametrize("items", list(permutations([("amount.lte", ["9"]), ("amount0", ["1", "-2"])])))
def test_order_of_arguments_does_not_change_the_result(items):
    tests = build_event_tests([MINT, SWAP], dict(items))
    assert list(tests) == [MINT]
    assert sorted(argument.texts for argument in tests[MINT].arguments) == [("1",), ("9",)]


@pytest.mark.parametrize("items", list(permutations([("amount", ["9"]), ("amount0", ["-2"])])))
def test_arguments_that_no_single_event_satisfies_are_refused(items):
    with pytest.raises(InvalidFilterError, match="no selected event can satisfy"):
        build_event_tests([MINT, SWAP], dict(items))
