"""The simulated portal, read by a plain HTTP client and by SQD's own."""

import gzip
import json
import os
import shutil
import subprocess
from pathlib import Path

import pyarrow
import pytest

from tests.harness.anvil import install_npm_packages
from tests.simulator.support import start_simulator

pytestmark = pytest.mark.slow

DATASET = "/portal/1/datasets/sim"
LOG_FIELDS = ("logIndex", "transactionIndex", "transactionHash", "address", "data", "topics")
FIELDS = {
    "block": dict.fromkeys(("number", "hash", "timestamp"), True),
    "log": dict.fromkeys(LOG_FIELDS, True),
}


@pytest.fixture(scope="module")
def portal_simulator():
    options = ["chain.block_count=3000", "chain.event_count=5000", "portal.portal_chunk_blocks=500"]
    with start_simulator("--profile=portal", *(f"--set={item}" for item in options)) as simulator:
        yield simulator


@pytest.fixture
def simulator(portal_simulator):
    defaults = set_portal(portal_simulator, portal_no_data_seconds=0)
    yield portal_simulator
    set_portal(portal_simulator, **defaults)


def set_portal(simulator, **fields):
    return simulator.control("/provider", fields, endpoint=1)


def build_query(first_block=0, last_block=2900, **members):
    return {"type": "evm", "fromBlock": first_block, "toBlock": last_block, "fields": FIELDS} | members


def read_lines(simulator, query):
    status, headers, body = simulator.send_request(f"{DATASET}/finalized-stream", query)
    assert (status, headers["Content-Type"], headers["Content-Encoding"]) == (
        200,
        "application/jsonl",
        "gzip",
    )
    return [json.loads(line) for line in gzip.decompress(body).splitlines()]


def convert_log(log, header):
    """Return the form that `eth_getLogs` has."""
    return {name: log[name] for name in LOG_FIELDS[2:]} | {
        "logIndex": hex(log["logIndex"]),
        "transactionIndex": hex(log["transactionIndex"]),
        "blockNumber": hex(header["number"]),
        "blockHash": header["hash"],
        "blockTimestamp": hex(header["timestamp"]),
        "removed": False,
    }


@pytest.mark.skipif(not (shutil.which("node") or os.environ.get("CI")), reason="the client needs Node.js")
def test_sqd_client_reads_the_events_across_early_ends_and_failures(simulator):
    set_portal(simulator, portal_max_chunks=1, item_error_share=0.2)
    events = simulator.control("/events", to_block=2900, raw=True)["events"]
    item = {"address": sorted({event["address"] for event in events})}
    item["topic0"] = sorted({event["topics"][0] for event in events})
    program = Path(__file__).with_name("portal_client.mjs").read_text()
    query = json.dumps(build_query(logs=[item]))
    output = subprocess.check_output(
        ["node", "--input-type=module", "--eval", program, simulator.url + DATASET, query],
        cwd=install_npm_packages().parent,
    )
    result = json.loads(output)
    assert result["head"] == {"number": 2936, "hash": simulator.get_block(2936)["hash"]}
    logs = [convert_log(log, log["header"]) for log in result["logs"]]
    assert logs == simulator.get_logs(0, 2900, address=item["address"], topics=[item["topic0"]])
    positions = {(log["header"]["number"], log["logIndex"]) for log in result["logs"]}
    assert len(events) > 4000
    assert positions >= {(event["block_number"], event["log_index"]) for event in events}


def test_log_requests_are_united(simulator):
    logs = simulator.get_logs(2000, 2900)
    address, topic = logs[0]["address"], logs[-1]["topics"][0]
    query = build_query(2000, logs=[{"address": [address]}, {"topic0": [topic]}, {"address": []}])
    served = [
        convert_log(log, line["header"])
        for line in read_lines(simulator, query)
        for log in line.get("logs", ())
    ]
    assert served == [log for log in logs if log["address"] == address or log["topics"][0] == topic]


def test_stream_without_logs_shows_where_it_has_ended(simulator):
    def list_numbers(query):
        return [line["header"]["number"] for line in read_lines(simulator, query)]

    assert list_numbers(build_query(2400, 5000)) == [2400, 2499, 2500, 2936]
    set_portal(simulator, portal_max_chunks=1)
    assert list_numbers(build_query(2400, 5000)) == [2400, 2499]
    assert list_numbers(build_query(7, 9, includeAllBlocks=True)) == [7, 8, 9]


def test_zstd_is_sent_when_it_is_offered(simulator):
    query = build_query(logs=[{}])
    _, headers, body = simulator.send_request(
        f"{DATASET}/finalized-stream", query, {"Accept-Encoding": "zstd"}
    )
    assert headers["Content-Encoding"] == "zstd"
    text = pyarrow.CompressedInputStream(pyarrow.BufferReader(body), "zstd").read()
    assert [json.loads(line) for line in text.splitlines()] == read_lines(simulator, query)


@pytest.mark.parametrize(
    ("settings", "query", "expected_status", "expected_code"),
    [
        ({}, build_query(2937, 4000), 204, None),
        ({"portal_missing_blocks": [100, 200]}, build_query(150), 204, None),
        ({}, build_query(9, 8), 400, "malformed_request"),
        ({}, build_query(limit=5), 400, "malformed_request"),
        ({}, build_query(fields={"log": {"blockHash": True}}), 400, "malformed_request"),
        ({}, build_query(logs=[{}] * 101), 400, "malformed_request"),
        ({}, build_query(logs=[{"address": ["0x" + "11" * 20] * 6000}]), 400, "malformed_request"),
        ({"pruned_before": 10}, build_query(9), 400, "malformed_request"),
        ({"portal_api_key": "key"}, build_query(), 403, "invalid_credential"),
        ({}, build_query(9, parentBlockHash="0x" + "11" * 32), 409, "base_block_mismatch"),
        ({"quota_calls": 0}, build_query(), 429, "overloaded"),
        ({"portal_overloaded_share": 1}, build_query(), 529, "overloaded"),
    ],
)
def test_refusals(simulator, settings, query, expected_status, expected_code):
    set_portal(simulator, **settings)
    status, headers, body = simulator.send_request(f"{DATASET}/finalized-stream", query)
    assert (status, json.loads(body)["error"]["code"] if body else None) == (expected_status, expected_code)
    assert ("Retry-After" in headers) == (expected_code == "overloaded")
