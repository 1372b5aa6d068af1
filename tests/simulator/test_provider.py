"""Standard JSON-RPC, the caps of each dialect, and the counters."""

import gzip
import json
import subprocess
import time
import tomllib

import psutil
import pytest
from web3 import Web3

from chainfill.simulator.dialects import DEFAULT_ERRORS, DIALECTS, RefusalError
from chainfill.testbed.waiting import wait_until
from tests.simulator.support import COMMAND, build_call, build_logs_call, start_simulator

pytestmark = pytest.mark.slow

HEAD_CALL = build_call("eth_blockNumber")


def test_blocks_transactions_and_receipts_agree_with_logs(simulator):
    client = Web3(Web3.HTTPProvider(simulator.url + "/rpc/sim/0/API-KEY"))
    assert (client.eth.chain_id, client.eth.block_number) == (424242, 3000)
    assert client.eth.get_block("finalized").number == 2936
    log_count = 0
    for number in range(2990, 3001):
        block = client.eth.get_block(number, full_transactions=True)
        logs = client.eth.get_logs({"fromBlock": number, "toBlock": number})
        receipts = client.eth.get_block_receipts(block.hash)
        assert client.eth.get_logs({"blockHash": block.hash}) == logs
        assert [log for receipt in receipts for log in receipt.logs] == logs
        assert [item.hash for item in block.transactions] == client.eth.get_block(block.hash).transactions
        assert any(block.logsBloom) == bool(logs)
        for log in logs[:3]:
            transaction = block.transactions[log.transactionIndex]
            assert (transaction.hash, block.hash) == (log.transactionHash, log.blockHash)
            assert client.eth.get_transaction(transaction.hash) == transaction
            assert client.eth.get_transaction_receipt(transaction.hash) == receipts[log.transactionIndex]
        log_count += len(logs)
    assert log_count > 50


@pytest.mark.parametrize(
    ("body", "code"),
    [
        (b"{", -32700),
        (b'{"method":"\xff"}', -32700),
        (b"[]", -32600),
        (b'{"id":1}', -32600),
        (build_call("eth_sendRawTransaction"), -32601),
        (build_call("eth_getLogs"), -32602),
        (build_call("eth_getBlockByNumber", 5, False), -32602),
        (build_call("eth_getBlockByNumber", "0x05", False), -32602),
        (build_call("eth_getBlockByHash", "0x05", False), -32602),
        (build_logs_call(0, 1, address=["0x" + "1" * 39]), -32602),
        (build_logs_call(0, 1, topics=["ab" * 33]), -32602),
        (build_logs_call(0, 1, blockHash="0x" + "ab" * 32), -32602),
        (build_call("eth_getLogs", {"blockHash": "0x" + "ab" * 32}), -32000),
        (build_logs_call(5, 4), -32000),
        (build_logs_call(3000, 3001), -32602),
    ],
)
def test_invalid_calls_get_errors(simulator, body, code):
    assert simulator.send_rpc(body)["error"]["code"] == code


def test_result_cap_is_exact_and_its_hint_is_the_widest_range(simulator):
    log_count = len(simulator.get_logs(2900, 2950))
    simulator.set_provider(max_results=log_count)
    assert len(simulator.get_logs(2900, 2950)) == log_count
    hint = int(simulator.send_rpc(build_logs_call(2900, 3000))["error"]["data"]["to"], 16)
    assert len(simulator.get_logs(2900, hint)) == log_count
    assert simulator.send_rpc(build_logs_call(2900, hint + 1))["error"]["code"] == -32005
    simulator.set_provider(hint="repeat")
    assert simulator.send_rpc(build_logs_call(2900, 3000))["error"]["data"]["to"] == "0xBB8"
    simulator.set_provider(hint="wide")
    assert hint < int(simulator.send_rpc(build_logs_call(2900, 3000))["error"]["data"]["to"], 16) < 3000
    simulator.set_provider(uncapped_block_range=101)
    assert len(simulator.get_logs(2900, 3000)) > log_count


RANGE_CALL = build_logs_call(1000, 3000)
ADDRESS_CALL = build_logs_call(0, 1, address=["0x" + "11" * 20] * 3)


@pytest.mark.parametrize(
    ("dialect", "caps", "body", "status", "text"),
    [
        ("geth", {"max_addresses": 2}, ADDRESS_CALL, 200, "exceed max addresses"),
        ("geth", {"max_body_bytes": 100}, ADDRESS_CALL, 413, "content length too large ("),
        ("geth", {"max_batch_size": 1}, [HEAD_CALL] * 2, 200, 'batch too large"}}]'),
        ("geth", {"max_batch_size": 0}, [HEAD_CALL], 200, "batch requests are not supported"),
        (
            "geth",
            {"max_batch_response_bytes": 9},
            [HEAD_CALL] * 2,
            200,
            '"0xbb8"},{"jsonrpc":"2.0","id":1,"e',
        ),
        ("reth", {"max_results": 5}, RANGE_CALL, 200, "max results 5, retry with the range 1000-"),
        ("erigon", {"max_block_range": 1001}, RANGE_CALL, 200, 'narrow your filter: 1000"'),
        ("nethermind", {"max_results": 5}, RANGE_CALL, 503, "Max logs per response is 5."),
        ("alchemy-free", {"max_block_range": 500}, RANGE_CALL, 400, "should work: [0x3e8, 0x5db]"),
        ("alchemy", {"quota_calls": 0}, HEAD_CALL, 403, "Monthly capacity limit exceeded."),
        ("alchemy", {"quota_calls": 1}, [HEAD_CALL] * 2, 200, '"0xbb8"},{"jsonrpc":"2.0","id":1,"error"'),
        ("infura", {"max_results": 5}, [RANGE_CALL], 200, '"data":{"from":"0x3E8","limit":5,"to":'),
        ("quicknode", {"max_block_range": 2000}, RANGE_CALL, 413, "limited to a 2,000 range"),
        ("proxyd", {"max_response_bytes": 9999}, build_logs_call(2900, 3000), 500, "response too large"),
        ("unknown", {"max_block_range": 10}, RANGE_CALL, 200, "operation declined (policy P1)"),
        ("geth", {"require_address": True}, RANGE_CALL, 200, "specify an address"),
        ("geth", {"receipts": False}, build_call("eth_getBlockReceipts", "0x1"), 200, "-32601"),
        ("geth", {"pruned_before": 1001}, RANGE_CALL, 200, '4444,"message":"pruned history'),
    ],
)
def test_refusals_use_the_dialect(simulator, dialect, caps, body, status, text):
    simulator.set_provider(dialect=dialect, **caps)
    actual_status, _, actual_body = simulator.send_request("/", body)
    assert (actual_status, text in actual_body.decode()) == (status, True), actual_body
    assert simulator.control("/counters")["refused_calls"] >= 1


@pytest.mark.parametrize("dialect", DIALECTS)
def test_every_template_needs_only_the_values_of_its_reason(dialect):
    names = {
        "invalid_params": "detail",
        "method": "method",
        "range": "first hint size limit",
        "results": "first hint limit",
        "response_size": "first hint limit",
        "addresses": "size limit",
        "body": "size limit",
        "batch": "size limit",
        "beyond_head": "first last head",
        "unknown_block": "hash",
        "pruned": "first limit",
        "finalized": "tag",
        "rate": "limit delay",
    }
    for reason in DEFAULT_ERRORS:
        refusal = RefusalError(reason, **dict.fromkeys(names.get(reason, "").split(), 1))
        _, error = DIALECTS[dialect].format_error(refusal)
        assert "{" not in (error if isinstance(error, str) else error["message"])


def test_nodes_share_one_rate_limit_and_one_set_of_counters(simulator):
    simulator.set_provider(requests_per_second=0.01, burst_seconds=1000, retry_after=True)
    responses = [simulator.send_request("/", [HEAD_CALL] * 2) for _ in range(20)]
    assert [status for status, _, _ in responses] == [200] * 5 + [429] * 15
    assert 100 < int(responses[-1][1]["Retry-After"]) <= 201
    counters = simulator.control("/counters")
    assert (counters["http_requests"], counters["calls_by_method"]) == (20, {"eth_blockNumber": 40})
    assert counters["refusals_by_reason"] == {"rate": 30}


def test_rate_limit_counts_each_method_by_its_weight(simulator):
    simulator.set_provider(quota_calls=10, method_weights={"eth_blockNumber": 4, "default": 0.5})
    chain_id_call = HEAD_CALL | {"method": "eth_chainId"}
    bodies = [[HEAD_CALL] * 2, HEAD_CALL, [chain_id_call] * 4, chain_id_call]
    assert [simulator.send_request("/", body)[0] == 200 for body in bodies] == [True, False, True, False]


def test_events_served_again_are_counted_by_range(simulator):
    log_count = len(simulator.get_logs(2800, 2900)) + len(simulator.get_logs(2850, 2950))
    once = simulator.control("/truth", from_block=2800, to_block=2950)["event_count"]
    again = simulator.control("/truth", from_block=2850, to_block=2900)["event_count"]
    assert simulator.control("/served") == {"events_served": once + again, "events_served_again": again}
    assert simulator.control("/served", to_block=2849)["events_served_again"] == 0
    assert simulator.control("/counters")["logs_served"] == log_count
    assert simulator.control("/served/reset", {})["events_served"] == once + again
    assert simulator.control("/served")["events_served"] == 0


def test_gzip_and_latency(simulator):
    call = build_logs_call(2900, 3000)
    simulator.set_provider(gzip=True, latency_ms=100, tail_latency_ms=400, tail_share=1)
    start_time = time.monotonic()
    _, headers, body = simulator.send_request("/", call, {"Accept-Encoding": "gzip"})
    assert time.monotonic() - start_time > 0.27
    assert headers["Content-Encoding"] == "gzip"
    assert json.loads(gzip.decompress(body)) == simulator.send_rpc(call)


@pytest.mark.parametrize(
    ("path", "body", "message"),
    [
        ("/control/other/truth", None, "Unknown chain 'other'"),
        ("/control/sim/truth?to_block=3001", None, "above block 3000"),
        ("/control/sim/truth?branch=9", None, "Unknown branch 9"),
        ("/control/sim/truth?source=Pool", None, "Unknown source 'Pool'"),
        ("/control/sim/truth?toBlock=5", None, "toBlock"),
        ("/control/sim/locate?hash=0x12", None, "no block or transaction hash"),
        ("/control/sim/floor?endpoint=1", None, "Unknown endpoint 1"),
        ("/control/sim/actions", {"action": "restore"}, "no branch to restore"),
        ("/control/sim/actions", {"action": "reorg", "depth": 3001}, "exceeds the head"),
        ("/control/sim/provider", {"outage": "yes"}, "outage"),
        ("/control/sim/provider", b"[", "JSON object"),
    ],
)
def test_invalid_control_requests_are_named(simulator, path, body, message):
    status, _, text = simulator.send_request(path, body)
    assert (status, message in json.loads(text)["error"]) == (400, True), text


def test_busy_port_is_refused_with_one_message(simulator):
    port = simulator.url.rpartition(":")[2]
    result = subprocess.run([*COMMAND, "--port", port], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert result.stderr.startswith(f"Error: Cannot listen on 127.0.0.1:{port}")


def test_six_chains_with_two_endpoints_and_exit_with_the_parent(tmp_path):
    options = ["--profile=six-chains", "--scale=0.01", "--endpoint=geth", "--endpoint=stuck-fork"]
    with start_simulator(*options, f"--write-config={tmp_path / 'config.toml'}") as simulator:
        chains = tomllib.loads((tmp_path / "config.toml").read_text())["chains"]
        assert len(chains) == 6
        for chain in chains.values():
            paths = [url.removeprefix(simulator.url) for url in chain["rpc_urls"]]
            assert [simulator.call("eth_chainId", path=path) for path in paths] == [
                hex(chain["chain_id"])
            ] * 2
        simulator.control("/provider", {"outage": "http"}, chain="base", endpoint=1)
        paths = ("/rpc/base/0", "/rpc/base/1", "/rpc/polygon/1", "/rpc/base/2")
        assert [simulator.send_request(path, HEAD_CALL)[0] for path in paths] == [200, 503, 200, 404]

        nodes = psutil.Process(simulator.process.pid).children()
        assert len(nodes) == 2
        simulator.process.kill()
        wait_until(lambda: not any(map(is_alive, nodes)), "the nodes to exit", timeout=30)


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
