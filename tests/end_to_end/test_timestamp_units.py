"""Chains whose headers count milliseconds or nanoseconds."""

import pytest

from chainfill.testbed.http import request_json
from tests.harness.scripted_chain import GENESIS_TIMESTAMP, build_address, build_log

TOKEN = build_address("token")
SOURCES = f'[sources.Token]\nevents = ["Transfer()"]\nchains.main = {{ addresses = ["{TOKEN}"] }}\n'


@pytest.mark.parametrize("scale", [10**3, 10**9])
def test_timestamps_are_seconds(testbed, scale):
    chain = testbed.start_scripted_chain(head_block=20, finality_depth=10)
    chain.get_timestamp = lambda number: (GENESIS_TIMESTAMP + number) * scale + 7
    for number in (5, 15):
        chain.add_log(number, build_log(TOKEN, "Transfer()"))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + SOURCES))
    indexer.wait_for_head()

    events = indexer.api.list_events(from_time="2014-05-13", to_time="2014-05-14", timeout=30)
    assert [event["block_timestamp"] - GENESIS_TIMESTAMP for event in events] == [5, 15]
    body = {"query": "SELECT block_timestamp FROM events", "timeout": 30}
    assert request_json(f"{indexer.api.url}/v1/sql", body=body)["rows"] == [
        ["2014-05-13 16:53:25"],
        ["2014-05-13 16:53:35"],
    ]
