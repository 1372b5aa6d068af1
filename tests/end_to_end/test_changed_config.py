"""After a restart with another config, a changed source is never answered from its old coverage.

A query that names no changed source is answered wholly under the old config until the switch.
"""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest

from chainfill.testbed.http import HttpError
from chainfill.testbed.waiting import wait_until
from tests.harness.scripted_chain import build_address, build_log

FACTORY, OTHER_FACTORY, CHILD, OTHER_CHILD, OWNER = map(build_address, range(5))
HEAD_BLOCK = 100
CONFIG = """
[chains.main]
chain_id = 424242
rpc_urls = ["{url}"]

[sources.Factory]
events = ["Created(address indexed child, address indexed owner)"]
chains.main = {{ addresses = {factories}, start_block = {start_block} }}

[sources.Child]
events = {child_events}
factories = [{{ source = "Factory", event = "Created", parameter = "{parameter}" }}]
"""
ORIGINAL = {"factories": [FACTORY], "start_block": 10, "child_events": ["Ping()"], "parameter": "child"}

# Each block has at most one log, so a list of block numbers identifies an answer.
LOGS = {
    5: build_log(FACTORY, "Created(address,address)", [OTHER_CHILD, OWNER]),
    20: build_log(FACTORY, "Created(address,address)", [CHILD, OWNER]),
    30: build_log(OTHER_FACTORY, "Created(address,address)", [OTHER_CHILD, OWNER]),
    40: build_log(CHILD, "Ping()"),
    50: build_log(CHILD, "Pong()"),
    60: build_log(OTHER_CHILD, "Ping()"),
    70: build_log(OWNER, "Ping()"),
    95: build_log(OTHER_CHILD, "Ping()"),
    96: build_log(CHILD, "Ping()"),
}
ORIGINAL_BLOCKS = [20, 40, 96]
CHANGES = [
    ({"child_events": ["Ping()", "Pong()"]}, [20, 40, 50, 96]),
    ({"factories": [FACTORY, OTHER_FACTORY]}, [20, 30, 40, 60, 95, 96]),
    ({"start_block": 0}, [5, 20, 40, 60, 95, 96]),
    ({"parameter": "owner"}, [20, 70]),
    ({}, ORIGINAL_BLOCKS),
]


def read_first_answer(client, **filters):
    def read_block_numbers():
        try:
            return [event["block_number"] for event in client.list_events(to_block=HEAD_BLOCK, **filters)]
        except HttpError as error:
            if error.status not in (404, 503):
                raise
            return None

    return wait_until(read_block_numbers, "an answer", timeout=120, interval=0.01)


@pytest.mark.parametrize("finality_depth", [0, 10])
def test_changed_source_is_answered_only_under_the_new_config(testbed, finality_depth):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=finality_depth)
    for block_number, log in LOGS.items():
        chain.add_log(block_number, log)
    indexer = testbed.start_indexer(testbed.write_config(CONFIG.format(url=chain.url, **ORIGINAL)))
    assert read_first_answer(indexer.api) == ORIGINAL_BLOCKS

    for (_, previous_blocks), (change, expected_blocks) in pairwise([({}, ORIGINAL_BLOCKS), *CHANGES]):
        assert indexer.stop() == 0
        testbed.write_config(CONFIG.format(url=chain.url, **{**ORIGINAL, **change}))
        indexer.start(wait=False)

        # Every change alters the fingerprint of Child.
        with ThreadPoolExecutor() as executor:
            unfiltered_answer = executor.submit(read_first_answer, indexer.api)
            assert read_first_answer(indexer.api, source=["Factory", "Child"]) == expected_blocks, change
        assert unfiltered_answer.result() in (previous_blocks, expected_blocks), change
        indexer.wait_for_head()
        assert read_first_answer(indexer.api) == expected_blocks, change
