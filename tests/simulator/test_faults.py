"""Each fault changes the correct answer in exactly the way that it claims."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead

import pytest

from chainfill.testbed.waiting import wait_until
from tests.simulator.support import build_call, build_logs_call

pytestmark = pytest.mark.slow

FIRST_BLOCK, LAST_BLOCK = 2800, 2900
LOGS_CALL = build_logs_call(FIRST_BLOCK, LAST_BLOCK)


@pytest.fixture
def complete_logs(simulator):
    logs = simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)
    assert len(logs) > 1000
    return logs


def get_faulty_logs(simulator, **faults):
    simulator.set_provider(**faults)
    return simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)


def get_block_number(log):
    return int(log["blockNumber"], 16)


def get_position(log):
    return get_block_number(log), int(log["logIndex"], 16)


def test_lagging_backend_clamps_or_answers_nothing(simulator, complete_logs):
    clamped = get_faulty_logs(simulator, lag_blocks=150, lag_share=1, beyond_head="clamp")
    assert clamped == [log for log in complete_logs if get_block_number(log) <= 2850]
    assert simulator.call("eth_blockNumber") == hex(2850)
    assert simulator.get_block(2851) is None
    assert get_faulty_logs(simulator, beyond_head="empty") == []


@pytest.mark.parametrize("split_batches", [False, True])
def test_batch_reaches_one_backend_unless_it_is_split(simulator, split_batches):
    simulator.set_provider(lag_blocks=150, lag_share=0.5, split_batches=split_batches)
    replies = simulator.send_rpc([build_call("eth_blockNumber")] * 60)
    assert len({reply["result"] for reply in replies}) == 1 + split_batches


def test_random_empty_answers_hit_only_finalized_ranges(simulator, complete_logs):
    assert get_faulty_logs(simulator, empty_share=1) == []
    assert simulator.get_logs(2990, 3000)


def test_silently_pruned_history(simulator, complete_logs):
    partial = get_faulty_logs(simulator, pruned_before=2850, pruned_answer="partial")
    assert partial == [log for log in complete_logs if get_block_number(log) >= 2850]
    assert get_faulty_logs(simulator, pruned_answer="empty") == []


def test_hidden_cap_truncates_inside_a_block(simulator, complete_logs):
    assert get_faulty_logs(simulator, hidden_result_cap=101) == complete_logs[:101]
    assert simulator.get_logs(FIRST_BLOCK, 3000) == complete_logs[:101]
    assert "_streamStatus" not in simulator.send_rpc(LOGS_CALL)
    simulator.set_provider(stream_status=True)
    assert simulator.send_rpc(LOGS_CALL)["_streamStatus"] == "truncated"
    assert simulator.send_rpc(build_logs_call(0, 0))["_streamStatus"] == "complete"


def test_unordered_and_repeated_logs(simulator, complete_logs):
    logs = get_faulty_logs(simulator, unordered=True)
    assert logs != complete_logs == sorted(logs, key=get_position)
    logs = get_faulty_logs(simulator, unordered=False, duplicate_share=0.1)
    assert len(logs) > len(complete_logs)
    assert list({get_position(log): log for log in logs}.values()) == complete_logs


def test_removed_logs_belong_to_another_block_hash(simulator, complete_logs):
    logs = get_faulty_logs(simulator, removed_share=1)
    assert [log for log in logs if not log["removed"]] == complete_logs
    (orphan_hash,) = {log["blockHash"] for log in logs if log["removed"]}
    assert orphan_hash not in {log["blockHash"] for log in complete_logs}


def test_stray_logs_lie_outside_the_range(simulator, complete_logs):
    logs = get_faulty_logs(simulator, stray_share=1)
    assert len(logs) > len(complete_logs)
    assert [log for log in logs if FIRST_BLOCK <= get_block_number(log) <= LAST_BLOCK] == complete_logs


def test_dropped_logs_are_consistent_and_remain_in_receipts(simulator, complete_logs):
    logs = get_faulty_logs(simulator, dropped_share=0.05)
    assert logs == simulator.get_logs(FIRST_BLOCK, 2850) + simulator.get_logs(2851, LAST_BLOCK)
    missing = next(log for log in complete_logs if log not in logs)
    assert missing in simulator.call("eth_getTransactionReceipt", missing["transactionHash"])["logs"]


def test_timestamp_forms(simulator, complete_logs):
    timestamp = simulator.get_block(get_block_number(complete_logs[0]))["timestamp"]
    for form, expected in {
        "hex": timestamp,
        "number": int(timestamp, 16),
        "zero": "0x0",
        "absent": None,
    }.items():
        assert get_faulty_logs(simulator, timestamp_form=form)[0].get("blockTimestamp") == expected


def test_zero_bloom_and_failing_finalized_tag(simulator, complete_logs):
    simulator.set_provider(zero_bloom=True, finalized_tag="null")
    assert int(simulator.get_block(get_block_number(complete_logs[0]))["logsBloom"], 16) == 0
    assert simulator.get_block("finalized") is None
    simulator.set_provider(finalized_tag="error")
    reply = simulator.send_rpc(build_call("eth_getBlockByNumber", "finalized", False))
    assert reply["error"]["message"] == "finalized block not found"


def test_stuck_fork_has_its_own_blocks_and_does_not_advance(simulator):
    canonical = [simulator.get_block(block)["hash"] for block in (2980, 2981)]
    simulator.apply_action("mine", blocks=5)
    simulator.set_provider(stuck_fork=True)
    assert simulator.call("eth_blockNumber") == hex(3000)
    forked = simulator.get_block(2981)
    assert (forked["parentHash"], forked["hash"] != canonical[1]) == (canonical[0], True)
    assert simulator.call("eth_getBlockByHash", canonical[1], False) is None


def test_transport_faults(simulator):
    simulator.set_provider(html_error_share=1)
    status, headers, _ = simulator.send_request("/", LOGS_CALL)
    assert (status, headers.get_content_type()) == (503, "text/html")
    simulator.set_provider(html_error_share=0, cut_body_share=1)
    errors = set()
    for _ in range(30):
        with pytest.raises((IncompleteRead, json.JSONDecodeError)) as caught:
            simulator.send_rpc(LOGS_CALL)
        errors.add(caught.type)
    assert len(errors) == 2
    simulator.set_provider(cut_body_share=0, outage="reset")
    with pytest.raises(ConnectionError):
        simulator.send_rpc(LOGS_CALL)
    for fault in ({"outage": "silent"}, {"outage": "none", "silent_share": 1}):
        simulator.set_provider(**fault)
        with pytest.raises(TimeoutError):
            simulator.send_request("/", LOGS_CALL, timeout=0.3)
    simulator.set_provider(silent_share=0, item_error_share=0.5)
    assert {"error" in reply for reply in simulator.send_rpc([build_call("eth_chainId")] * 60)} == {
        False,
        True,
    }


def test_stall_holds_only_its_range_and_target_until_released(simulator, complete_logs):
    factory = simulator.control("/children", to_block=1)["children"][0]["parent"]
    simulator.set_provider(
        stalls=[{"first_block": 2850, "last_block": 2850, "seconds": 600, "target": "events"}]
    )
    with ThreadPoolExecutor() as executor:
        held = executor.submit(simulator.get_logs, FIRST_BLOCK, LAST_BLOCK)
        wait_until(
            lambda: simulator.control("/counters")["stalled_requests"] == 1, "a stalled request", timeout=30
        )
        assert simulator.get_logs(2851, LAST_BLOCK)
        assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK, address=factory)
        assert not held.done()
        simulator.set_provider(stalls=[])
        assert held.result(timeout=30) == complete_logs


def test_stall_ends_after_its_duration(simulator, complete_logs):
    start_time = time.monotonic()
    stall = {"first_block": 0, "last_block": 2850, "seconds": 0.5}
    assert get_faulty_logs(simulator, stalls=[stall]) == complete_logs
    assert time.monotonic() - start_time >= 0.5
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK) == complete_logs
    assert simulator.control("/counters")["stalled_requests"] == 1
