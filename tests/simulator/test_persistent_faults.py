"""Each fault that repeats identically changes exactly the responses that it names."""

import gzip
import json
import zlib
from bisect import bisect
from itertools import pairwise

import pytest
from eth_hash.auto import keccak

from chainfill.simulator.digest import digest_events
from tests.simulator.support import build_call, build_logs_call, start_simulator

pytestmark = pytest.mark.slow

FIRST_BLOCK, LAST_BLOCK = 2800, 2900


@pytest.fixture
def complete_logs(simulator):
    return simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)


@pytest.fixture
def block(complete_logs):
    """The number of the block with the most logs."""
    numbers = [int(log["blockNumber"], 16) for log in complete_logs]
    return max(set(numbers), key=numbers.count)


def get_receipt_logs(simulator, block):
    return [log for receipt in simulator.call("eth_getBlockReceipts", hex(block)) for log in receipt["logs"]]


def compute_bloom(logs):
    bloom = bytearray(256)
    for log in logs:
        for value in (log["address"], *log["topics"]):
            digest = keccak(bytes.fromhex(value[2:]))
            for high, low in zip(digest[0:6:2], digest[1:6:2], strict=True):
                bloom[255 - ((high & 7) << 5 | low >> 3)] |= 1 << (low & 7)
    return "0x" + bloom.hex()


def test_real_blooms_of_headers_and_receipts_match_their_logs(simulator, block):
    simulator.set_provider(real_blooms=True)
    assert simulator.get_block(block)["logsBloom"] == compute_bloom(simulator.get_logs(block, block))
    for receipt in simulator.call("eth_getBlockReceipts", hex(block)):
        assert receipt["logsBloom"] == compute_bloom(receipt["logs"])


@pytest.mark.parametrize(("name", "byte"), [("zero_bloom_share", "00"), ("full_bloom_share", "ff")])
def test_share_of_headers_has_a_constant_bloom(simulator, name, byte):
    simulator.set_provider(real_blooms=True, **{name: 0.5})
    blooms = [simulator.get_block(number)["logsBloom"] for number in range(FIRST_BLOCK, LAST_BLOCK)]
    assert 30 < blooms.count("0x" + byte * 256) < 70


def test_spurious_bloom_has_a_reverted_transaction_and_no_log(simulator, complete_logs):
    simulator.set_provider(spurious_bloom_share=1, spurious_bloom_transaction=True)
    factory = simulator.control("/children")["children"][0]["parent"]
    bits = int(compute_bloom([{"address": factory, "topics": complete_logs[0]["topics"][:1]}]), 16)
    header, (receipt,) = simulator.get_block(0), simulator.call("eth_getBlockReceipts", "0x0")
    assert int(header["logsBloom"], 16) & bits == bits
    assert header["transactions"] == [receipt["transactionHash"]]
    assert (receipt["status"], receipt["logs"]) == ("0x0", [])


@pytest.mark.parametrize("feature", ["from_block", "block_count", "address_count", "topic_count"])
def test_omission_depends_on_the_filter_shape(simulator, complete_logs, feature):
    addresses = sorted({log["address"] for log in complete_logs})
    topics = sorted({log["topics"][0] for log in complete_logs})
    limit, get_logs = {
        "from_block": (FIRST_BLOCK, lambda value: simulator.get_logs(value, LAST_BLOCK)),
        "block_count": (50, lambda value: simulator.get_logs(FIRST_BLOCK, FIRST_BLOCK + value - 1)),
        "address_count": (
            2,
            lambda value: simulator.get_logs(FIRST_BLOCK, LAST_BLOCK, address=addresses[:value]),
        ),
        "topic_count": (
            2,
            lambda value: simulator.get_logs(FIRST_BLOCK, LAST_BLOCK, topics=[topics[:value]]),
        ),
    }[feature]
    expected = get_logs(limit)
    assert expected and get_logs(limit + 1)
    simulator.set_provider(log_faults=[{"when": {feature: [limit + 1, None]}}])
    assert (get_logs(limit), get_logs(limit + 1)) == (expected, [])


def test_selective_pruning_shows_only_in_headers(simulator, block):
    logs = simulator.get_logs(block, block)
    fault = {"routes": ["logs", "receipts"], "last_block": block, "addresses": [logs[0]["address"]]}
    simulator.set_provider(real_blooms=True, log_faults=[fault])
    expected = [log for log in logs if log["address"] != logs[0]["address"]]
    assert simulator.get_logs(block, block) == get_receipt_logs(simulator, block) == expected
    assert simulator.get_block(block)["logsBloom"] == compute_bloom(logs)


def test_false_creation_log_announces_an_unrelated_pool_that_has_logs(simulator):
    def list_pairs(**parameters):
        events = simulator.control("/events", source="V2Factory", **parameters)["events"]
        return [event["args"]["pair"] for event in events]

    simulator.set_provider(log_faults=[{"action": "add-child"}])

    served_pairs, true_pairs = list_pairs(endpoint=0), list_pairs()
    [false_pair] = set(served_pairs) - set(true_pairs)
    assert len(served_pairs) == 2 * len(true_pairs)
    assert false_pair in {log["address"] for log in simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)}


@pytest.mark.parametrize("action", ["omit", "add"])
def test_fault_of_all_routes_is_consistent_until_it_is_removed(simulator, complete_logs, block, action):
    scope = {"from_block": FIRST_BLOCK, "to_block": LAST_BLOCK}
    truth = simulator.control("/truth", **scope)
    simulator.set_provider(real_blooms=True, log_faults=[{"action": action, "share": 0.3}])

    logs = simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)
    subset, superset = (logs, complete_logs) if action == "omit" else (complete_logs, logs)
    assert [log for log in superset if log in subset] == subset
    assert 0.2 < (len(superset) - len(subset)) / len(complete_logs) < 0.4
    block_logs, header = simulator.get_logs(block, block), simulator.get_block(block)
    receipts = [simulator.call("eth_getTransactionReceipt", value) for value in header["transactions"]]
    assert receipts == simulator.call("eth_getBlockReceipts", hex(block))
    assert get_receipt_logs(simulator, block) == block_logs
    assert header["logsBloom"] == compute_bloom(block_logs)

    events = simulator.control("/events", endpoint=0, raw="true", **scope)["events"]
    served = {(log["transactionHash"], int(log["logIndex"], 16), log["data"]) for log in logs}
    assert {(event["transaction_hash"], event["log_index"], event["data"]) for event in events} <= served
    assert 0.2 < abs(len(events) / truth["event_count"] - 1) < 0.4
    assert simulator.control("/truth", endpoint=0, **scope)["digest"] == digest_events(events).hex
    assert simulator.control("/truth", **scope) == truth

    simulator.set_provider(log_faults=[])
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK) == complete_logs


def test_each_route_has_its_own_numbering(simulator, block):
    logs = simulator.get_logs(block, block)
    simulator.set_provider(
        log_numbering={"restarts_log_index": True},
        receipt_numbering={"transaction_offset": 2, "log_offset": 5},
    )
    assert get_receipt_logs(simulator, block) == [
        log | {"transactionIndex": hex(int(log["transactionIndex"], 16) + 2), "logIndex": hex(index + 5)}
        for index, log in enumerate(logs)
    ]
    hashes = [log["transactionHash"] for log in logs]
    assert simulator.get_logs(block, block) == [
        log | {"logIndex": hex(index - hashes.index(hashes[index]))} for index, log in enumerate(logs)
    ]


def test_truth_can_ignore_indexes(simulator):
    events = simulator.control("/events", from_block=LAST_BLOCK)["events"]
    expected = digest_events(event | {"transaction_index": 0, "log_index": 0} for event in events)
    assert simulator.control("/truth", from_block=LAST_BLOCK, indexes=False)["digest"] == expected.hex


def test_cut_start_keeps_logs_of_the_first_block(simulator, block):
    logs = simulator.get_logs(block, block + 50)
    simulator.set_provider(cut_start_results=100, added_first_block_logs=2)
    assert simulator.get_logs(block, block + 50) == logs[:2] + logs[-100:]
    simulator.set_provider(cut_start_results=None, pruned_before=block + 51, pruned_answer="partial")
    assert simulator.get_logs(block, block + 50) == logs[:2]


def test_irregular_forms_keep_the_values(simulator):
    logs = simulator.get_logs(0, 100)
    assert any(log["data"] == "0x" for log in logs)
    forms = ["null_for_no_logs", "empty_string_data", "decimal_timestamp", "whitespace", "multi_member_gzip"]
    simulator.set_provider(irregularities=forms, gzip=True)
    assert simulator.get_logs(0, 0) is None
    body = simulator.send_request("/", build_logs_call(0, 100), {"Accept-Encoding": "gzip"})[2]
    assert zlib.decompress(body, 31).endswith(b'"result":')
    assert json.loads(gzip.decompress(body))["result"] == [
        log | {"data": log["data"].removesuffix("0x"), "blockTimestamp": str(int(log["blockTimestamp"], 16))}
        for log in logs
    ]


def test_malformed_logs_are_never_events(simulator, complete_logs):
    events = simulator.control("/events", from_block=FIRST_BLOCK, to_block=LAST_BLOCK)["events"]
    simulator.set_provider(malformed_unrelated_share=1)
    pairs = zip(complete_logs, simulator.get_logs(FIRST_BLOCK, LAST_BLOCK), strict=True)
    malformed = {(log["blockNumber"], log["logIndex"]) for log, served in pairs if log != served}
    assert len(malformed) > 100
    assert malformed.isdisjoint((hex(event["block_number"]), hex(event["log_index"])) for event in events)


def test_topic_limit_has_the_configured_error(simulator, complete_logs):
    topics = sorted({log["topics"][0] for log in complete_logs})
    error = {"code": 30, "message": "Request timeout"}
    simulator.set_provider(max_topics=2, error_texts={"topics": error | {"status": 408}})
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK, topics=[topics[:2]])
    status, _, body = simulator.send_request("/", build_logs_call(1, 1, topics=[topics[:3]]))
    assert (status, json.loads(body)["error"]) == (408, error)
    assert simulator.send_request("/control/sim/provider", {"error_texts": {"topic": error}})[0] == 400


def test_unbatched_method_fails_only_in_a_batch(simulator, complete_logs):
    simulator.set_provider(unbatched_methods=["eth_getLogs"])
    logs_reply, head_reply = simulator.send_rpc([build_logs_call(1, 1), build_call("eth_blockNumber")])
    assert logs_reply["error"]["message"] == "method eth_getLogs in batch triggered rate limit"
    assert head_reply["result"] == hex(3000)
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK) == complete_logs


def test_finalized_tag_is_stuck_or_fails(simulator):
    simulator.set_provider(stuck_finalized_block=0)
    assert simulator.get_block("finalized")["number"] == "0x0"
    simulator.set_provider(finalized_error_share=1)
    assert (
        simulator.send_rpc(build_call("eth_getBlockByNumber", "finalized", False))["error"]["code"] == -32603
    )
    assert simulator.get_block("latest")["number"] == hex(3000)


def test_pruned_headers_leave_the_logs(simulator, complete_logs):
    simulator.set_provider(headers_pruned_before=LAST_BLOCK)
    reply = simulator.send_rpc(build_call("eth_getBlockByNumber", hex(LAST_BLOCK - 1), False))
    assert reply["error"]["code"] == 4444
    assert simulator.get_block(LAST_BLOCK) and simulator.get_block(0)
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK) == complete_logs


def test_other_network_shares_no_block(simulator, complete_logs):
    genesis_hash = simulator.get_block(0)["hash"]
    simulator.set_provider(other_network={"chain_id": 999, "head_offset": 50})
    assert (simulator.call("eth_chainId"), simulator.call("eth_blockNumber")) == (hex(999), hex(3050))
    assert simulator.get_block(1)["parentHash"] == simulator.get_block(0)["hash"] != genesis_hash
    assert simulator.call("eth_getBlockByHash", genesis_hash, False) is None
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK)[0] not in complete_logs
    simulator.set_provider(other_network=None)
    assert simulator.get_logs(FIRST_BLOCK, LAST_BLOCK) == complete_logs


def test_missing_numbers_have_no_logs_and_the_other_blocks_link():
    settings = {"block_count": 1200, "event_count": 3000, "first_block": 1000, "skipped_share": 0.3}
    settings |= {"skipped_blocks": [1100, 1200], "unlinked_share": 0.1}
    with start_simulator(*(f"--set=chain.{name}={value}" for name, value in settings.items())) as simulator:
        reply = simulator.send_rpc(build_call("eth_getBlockByNumber", hex(1100), False))
        assert reply["error"]["message"] == "requested epoch was a null round (1100)"
        simulator.set_provider(skipped_block_answer="null")
        headers = list(filter(None, map(simulator.get_block, range(990, 1201))))
        numbers = [int(header["number"], 16) for header in headers]
        assert numbers[0] == 1000 and 120 < len(numbers) < 160
        assert (
            simulator.get_block("latest")["hash"] == simulator.control()["head_hash"] == headers[-1]["hash"]
        )
        assert 5 < sum(child["parentHash"] != parent["hash"] for parent, child in pairwise(headers)) < 25
        logs = simulator.get_logs(0, numbers[-1])
        assert len(logs) > 2000 and {int(log["blockNumber"], 16) for log in logs} <= set(numbers)

        for answer, offset in (("previous", -1), ("next", 0)):
            simulator.set_provider(skipped_block_answer=answer)
            assert simulator.get_block(1100) == headers[bisect(numbers, 1100) + offset]
        simulator.set_provider(below_first_block="empty")
        assert (simulator.get_logs(999, numbers[-1]), simulator.get_logs(1000, numbers[-1])) == ([], logs)


def test_altered_logs_keep_their_positions_and_the_true_root(simulator, block):
    logs, root = simulator.get_logs(block, block), simulator.get_block(block)["receiptsRoot"]
    simulator.set_provider(log_faults=[{"action": "alter", "routes": ["logs", "receipts"]}])

    altered_logs = simulator.get_logs(block, block)

    assert altered_logs == get_receipt_logs(simulator, block) != logs
    assert [log["logIndex"] for log in altered_logs] == [log["logIndex"] for log in logs]
    assert simulator.get_block(block)["receiptsRoot"] == root
    simulator.set_provider(log_faults=[{"action": "alter"}])
    assert simulator.get_block(block)["receiptsRoot"] != root


@pytest.mark.parametrize("damage", ["missing_log", "altered_log", "missing_receipt", "no_logs"])
def test_damage_changes_only_the_receipts(simulator, block, damage):
    logs, header = simulator.get_logs(block, block), simulator.get_block(block)
    simulator.set_provider(receipt_damage=damage, receipt_damage_share=1)

    assert get_receipt_logs(simulator, block) != logs
    assert (simulator.get_logs(block, block), simulator.get_block(block)) == (logs, header)
