"""Two logs to which the provider gives one position are both served, even if they were fetched separately."""

from chainfill.testbed.http import request_json
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import TOKENS, build_ping, format_source
from tests.harness.copies import PollingCopy


def test_logs_of_sources_that_were_added_at_different_times(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    for block_number in (20, 30, 40):
        first, second = (chain.add_log(block_number, build_ping(address)) for address in TOKENS[:2])
        if block_number == 30:
            second.update({key: first[key] for key in ("transactionHash", "transactionIndex", "logIndex")})
    config = chain.format_config("main") + format_source("First", TOKENS[:1])
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_head()

    apply_config(testbed, indexer, config + format_source("Second", TOKENS[1:2]), "--wait")

    events = indexer.api.list_events(timeout=20)
    expected = [(block_number, name) for block_number in (20, 30, 40) for name in ("First", "Second")]
    assert sorted((event["block_number"], event["source"]) for event in events) == expected
    assert list(indexer.api.stream_events()) == events
    for query in ("SELECT log_index FROM main.events", "SELECT address, transaction_hash FROM main.events"):
        assert len(request_json(f"{indexer.api.url}/v1/sql", body={"query": query})["rows"]) == len(events)
    for limit in (1, 2, 3):
        assert len(PollingCopy(indexer.api, limit=limit).rows) == len(events)
        assert indexer.api.list_events(limit=limit, order="desc") == events[::-1]
