"""`repair` exits with 0 only if it has fetched all derived rows of its range again."""

from chainfill.testbed.http import request_json
from tests.end_to_end.test_repair import run_repair

SETTINGS = {
    "chain.block_count": 400,
    "chain.event_count": 700,
    "chain.child_count": 20,
    "chain.block_time": 0,
}
CALL_TABLE = """
[calls.pool_states]
source = "V2Pair"
event = "Swap"
function = "state() returns (bytes32 word)"
at = "every_event"
"""


def test_repair_names_the_call_results_that_it_keeps(testbed):
    simulator = testbed.start_simulator("small", SETTINGS)
    indexer = testbed.start_indexer(testbed.write_config(simulator.config_path.read_text() + CALL_TABLE))
    indexer.wait_for_status(lambda status: (status["call_frontier"] or 0) >= 380, "the call results")

    def list_rows():
        body = {
            "query": "SELECT block_number, address, word FROM pool_states ORDER BY ALL",
            "to_block": 380,
            "timeout": 60,
        }
        return request_json(f"{indexer.api_urls[0]}/v1/sql", body=body)["rows"]

    rows = list_rows()
    number = rows[0][0]
    assert run_repair(indexer, "sim", number, number).returncode == 0
    simulator.chain.post("provider", state_blocks=2)

    result = run_repair(indexer, "sim", number, number)

    assert result.returncode == 1
    assert f"calls.pool_states in blocks {number} to {number}" in result.stderr
    assert list_rows() == rows
