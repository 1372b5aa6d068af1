"""Routing rows to many filters at once."""

from random import Random

import numpy as np
import pytest

from chainfill.rpc.filter_router import FilterRouter
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from tests.model.logs.builders import Log, build_batch


@pytest.mark.parametrize("seed", range(12))
def test_routes_equal_the_matches_of_each_filter(seed):
    random = Random(seed)
    addresses = [random.randbytes(20) for _ in range(400)]
    topics = [random.randbytes(32) for _ in range(6)]
    address_lists = [
        None,
        *np.array_split(pack_addresses(addresses[:300]), random.choice([1, 3, 300])),
        *(pack_addresses(random.sample(addresses, 50)) for _ in range(random.randrange(3))),
    ]
    conditions = [(None, ()), (tuple(topics[:3]), ()), (tuple(topics[2:5]), ((topics[0], topics[1]),))]
    filters = [
        LogFilter(first_topics, address_list, arguments)
        for first_topics, arguments in random.sample(conditions, random.randint(1, 3))
        for address_list in address_lists
    ]
    logs = build_batch(
        [
            Log(address=random.choice(addresses), topics=tuple(random.choices(topics, k=random.randrange(4))))
            for _ in range(1_000)
        ]
    ).slice(3, 1_000)
    matches = {index: np.flatnonzero(item.match(logs)).tolist() for index, item in enumerate(filters)}
    routes = {index: rows.tolist() for index, rows in FilterRouter(filters).route_rows(logs)}
    assert routes == {index: rows for index, rows in matches.items() if rows}
