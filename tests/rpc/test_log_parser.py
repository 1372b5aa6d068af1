import json
import os
import subprocess
import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

import pytest

from chainfill.rpc.parser.irregular import InvalidLog
from chainfill.rpc.parser.responses import (
    MAX_DEPTH,
    MAX_ENVELOPE_VALUE_COUNT,
    MAX_IRREGULAR_COUNT,
    MAX_REPLY_COUNT,
    MalformedResponseError,
    Reply,
    ResponseParser,
    parse_response,
)
from tests.model.logs.builders import Log, build_batch, generate_log
from tests.rpc.log_parser_reference import (
    REQUIRED_KEYS,
    ResponseGenerator,
    check_against_json,
    format_log,
    mutate_body,
    parse_in_chunks,
    parse_with_json,
)

LOG = Log(17, 2, 3, b"\xaa" * 20, (b"\xbb" * 32,), b"\xcc" * 36, b"\xdd" * 32, b"\xee" * 32, 1_700_000_000)
ABSENT = object()


def encode_reply(result):
    return json.dumps({"jsonrpc": "2.0", "id": 1, "result": result}, separators=(",", ":")).encode()


def encode_changed_log(key, value):
    members = format_log(LOG) | {key: value}
    return encode_reply([{key: value for key, value in members.items() if value is not ABSENT}])


def test_batch_keeps_envelopes_and_separates_logs():
    replies = [
        {
            "id": 1,
            "result": [format_log(LOG), format_log(LOG) | {"removed": True}],
            "_streamStatus": "timeout",
        },
        {"id": 2, "error": {"code": -32005, "message": "too many results"}},
        {"id": 3, "result": {"number": "0x11", "transactions": ["0x01"]}},
        {"result": [], "id": 4},
        {"id": 5, "result": None},
        {"id": 6, "result": [{"logs": []}, {"logs": [format_log(LOG)] * 2, "status": "0x1"}]},
    ]
    assert parse_response(json.dumps(replies).encode()) == [
        Reply({"id": 1, "result": None, "_streamStatus": "timeout"}, build_batch([LOG])),
        Reply(replies[1], None),
        Reply(replies[2], None),
        Reply({"id": 4, "result": None}, build_batch([])),
        Reply(replies[4], None),
        Reply({"id": 6, "result": None}, build_batch([LOG, LOG])),
    ]


@pytest.mark.parametrize(
    ("key", "value", "change"),
    [
        ("blockTimestamp", 1_700_000_001, {"block_timestamp": 1_700_000_001}),
        ("blockTimestamp", "0x0", {"block_timestamp": 0}),
        ("blockTimestamp", None, {"block_timestamp": 0}),
        ("blockTimestamp", ABSENT, {"block_timestamp": 0}),
        ("blockNumber", "0x7FFFFFFFFFFFFFFF", {"block_number": 2**63 - 1}),
        ("blockNumber", 2**63 - 1, {"block_number": 2**63 - 1}),
        ("logIndex", "0xffffffff", {"log_index": 0xFFFFFFFF}),
        ("transactionIndex", ABSENT, {"transaction_index": 0}),
        ("transactionHash", ABSENT, {"transaction_hash": bytes(32)}),
        ("topics", None, {"topics": ()}),
        ("data", "0x", {"data": b""}),
        ("removed", ABSENT, {}),
        ("removed", "false", {}),
        ("removed", 0, {}),
        ("data", "", {"data": b""}),
        ("data", "CCdd", {"data": b"\xcc\xdd"}),
        ("address", LOG.address.hex(), {}),
        ("topics", [f"0x{LOG.topics[0].hex()}", None, None, None], {}),
        ("blockTimestamp", "1700000001", {"block_timestamp": 1_700_000_001}),
        ("blockTimestamp", 1.7e9, {}),
        *(
            ("blockTimestamp", value, {"block_timestamp": 0})
            for value in ["", "0x", -1, "2023-11-14", hex(17 * 10**11), str(17 * 10**11), {}, 2**64]
        ),
        ("blockNumber", "17", {}),
        *(("logIndex", value, {"log_index": 2**32 - 9}) for value in [hex(2**64 - 9), -9, "-0x9", "0x-9"]),
        ("logIndex", hex(17 << 32 | 3), {}),
        ("logIndex", "0x", {"log_index": 0}),
        ("transactionIndex", hex(2**64 - 1), {"transaction_index": 2**32 - 1}),
        ("transactionHash", "", {"transaction_hash": bytes(32)}),
    ],
)
def test_accepted_values(key, value, change):
    [reply] = parse_response(encode_changed_log(key, value))
    assert (reply.logs, reply.invalid_logs) == (build_batch([replace(LOG, **change)]), ())


@pytest.mark.parametrize(
    ("key", "value"),
    [
        *((key, ABSENT) for key in sorted(REQUIRED_KEYS - {"data"})),
        *(
            ("blockNumber", value)
            for value in [None, "", "1f", "017", 1.5, True, "0xg", -1, 2**63, hex(2**63), hex(2**64), []]
        ),
        ("blockNumber", 2**64 + 1),
        ("logIndex", None),
        ("transactionHash", "0xee"),
        ("address", "0x" + "a" * 38),
        ("address", "0x" + "a" * 42),
        ("blockHash", "0x" + "a" * 63 + "g"),
        ("topics", ["0x" + "a" * 64] * 5),
        ("topics", [None, "0x" + "a" * 64]),
        ("topics", ["0x1"]),
        ("data", "0xaa bb"),
        ("data", "0x" + "a" * 65),
        ("removed", "maybe"),
    ],
)
def test_a_log_with_an_ambiguous_value_is_reported_and_not_guessed(key, value):
    [reply] = parse_response(encode_changed_log(key, value))
    assert (len(reply.logs), [log.key for log in reply.invalid_logs]) == (0, [key])


@pytest.mark.parametrize("second_index", [2**32 + 3, 2**32 + 1])
def test_a_wide_log_index_is_invalid_if_narrowing_would_merge_or_reorder_logs(second_index):
    [reply] = parse_response(
        encode_reply([format_log(LOG), format_log(LOG) | {"logIndex": hex(second_index)}])
    )
    assert (reply.logs, [log.key for log in reply.invalid_logs]) == (build_batch([LOG]), ["logIndex"])


@pytest.mark.parametrize(("value", "invalid_keys"), [(b"0x3", []), (b"0x4", ["logIndex"])])
def test_a_repeated_key_needs_equal_values(value, invalid_keys):
    [reply] = parse_response(
        encode_reply([format_log(LOG)]).replace(b'"data"', b'"logIndex":"%b","data"' % value)
    )
    assert (len(reply.logs), [log.key for log in reply.invalid_logs]) == (1 - len(invalid_keys), invalid_keys)


def test_different_logs_with_one_negative_index_are_invalid():
    logs = [format_log(replace(LOG, address=bytes([index]) * 20)) | {"logIndex": -1} for index in (1, 2)]
    [reply] = parse_response(encode_reply([format_log(LOG), *logs]))
    assert (reply.logs, [log.key for log in reply.invalid_logs]) == (build_batch([LOG]), ["logIndex"] * 2)


def test_a_null_transaction_index_is_invalid_if_zero_is_taken():
    log = replace(LOG, transaction_index=0)
    other = format_log(replace(LOG, transaction_hash=b"x" * 32)) | {"transactionIndex": None}
    [reply] = parse_response(encode_reply([format_log(log), other]))
    assert (reply.logs, len(reply.invalid_logs)) == (build_batch([log]), 1)


def test_irregular_logs_keep_their_position_in_every_chunk_size():
    logs = [replace(LOG, log_index=index, data=b"" if index % 3 else LOG.data) for index in range(20)]
    result = json.dumps(list(map(format_log, logs))).replace('"0x"', '""').encode()
    body = b'[{"result":%b},{"result":%b}]' % (result, result)
    for chunk_size in range(1, len(body), 211):
        assert [reply.logs for reply in parse_in_chunks(body, chunk_size)] == [build_batch(logs)] * 2


def test_logs_inherit_missing_keys_from_their_receipt():
    log = format_log(LOG)
    receipt = {key: log.pop(key) for key in ("blockHash", "transactionHash", "transactionIndex")}
    receipts = [{"status": "0x0"}, receipt | {"logs": [log]}, {"logs": None}, {"logs": [format_log(LOG)]}]
    for result in (receipts, receipts[1:]):
        [reply] = parse_response(encode_reply(result))
        assert (reply.logs, reply.invalid_logs) == (build_batch([LOG, LOG]), ())


@pytest.mark.parametrize("receipt", [None, {"status": "0x1"}, {"logs": [None]}, {"logs": "0x"}])
def test_a_receipt_whose_logs_are_unknown_is_reported(receipt):
    [reply] = parse_response(encode_reply([{"logs": [format_log(LOG)]}, receipt]))
    assert (reply.logs, reply.invalid_logs) == (
        build_batch([LOG]),
        (InvalidLog("address", None, None, None),),
    )


@pytest.mark.parametrize("body", [b"<html>503</html>", b"null", b"[1]", b"{}{}", b'{"id":1,}'])
def test_other_text_is_refused(body):
    with pytest.raises(MalformedResponseError, match="not valid JSON"):
        parse_response(body)


@pytest.mark.parametrize("seed", range(8))
def test_every_truncation_is_reported_as_cut_short(seed):
    body = ResponseGenerator(Random(seed)).generate_body().rstrip()
    for size in range(len(body)):
        # The rest of the body follows in memory, so a read past the end would complete a token.
        with pytest.raises(MalformedResponseError, match=f"cut short after {size} bytes"):
            parse_response(memoryview(body)[:size])


@pytest.mark.parametrize(
    "wrap",
    [
        lambda value: {"error": value},
        lambda value: [{"result": {"x": value}}],
        lambda value: {"result": [format_log(LOG), format_log(LOG) | {"x": value}]},
        lambda value: [{"result": [{"x": value, "logs": []}]}],
        lambda value: [{"result": [{"logs": [], "x": value}]}],
        lambda value: [{"result": [{"logs": [format_log(LOG) | {"x": value}]}]}],
    ],
)
def test_nesting_limit_is_exact(wrap):
    value, valid_count = 0, 0
    for depth in range(MAX_DEPTH + 1):
        value = [value] if depth % 3 else {"x": value}
        valid_count += check_against_json(json.dumps(wrap(value)).encode())
    assert MAX_DEPTH - 6 <= valid_count < MAX_DEPTH


@pytest.mark.parametrize(
    ("prefix", "element", "count", "suffix", "message"),
    [
        (b'{"result":', b"[", 10_000_000, b"", f"more than {MAX_DEPTH} levels"),
        (b"[", b"{},", MAX_REPLY_COUNT, b"{}]", f"more than {MAX_REPLY_COUNT} replies"),
        (b'{"result":[', b"{},", MAX_IRREGULAR_COUNT, b"{}]}", "irregular logs"),
        (b'{"error":[', b"0,", MAX_ENVELOPE_VALUE_COUNT, b"0]}", "values outside logs"),
    ],
)
def test_response_past_a_limit_is_refused(prefix, element, count, suffix, message):
    with pytest.raises(MalformedResponseError, match=message):
        parse_response(prefix + element * count + suffix)


def test_very_large_response_of_minimal_logs():
    members = {key: value for key, value in format_log(Log()).items() if key in REQUIRED_KEYS}
    text = json.dumps(members | {"blockNumber": 0, "logIndex": 0}, separators=(",", ":")).encode()
    (reply,) = parse_response(b'{"result":[' + b",".join([text] * 250_000) + b"]}")
    assert len(reply.logs) == 250_000
    assert reply.logs.slice(249_999, 250_000) == build_batch([Log(block_timestamp=0)])


@pytest.mark.parametrize("template", [b'{"id":1,"result":%b}', b'[{"result":%b},{"result":%b,"id":2}]'])
def test_every_chunk_size_gives_the_same_replies(template):
    random = Random(1)
    logs = [format_log(generate_log(random)) | {"removed": index % 3 == 0} for index in range(7)]
    # Only in an array's first element does this key mark a receipt.
    logs[2]["logs"] = []
    body = template.replace(b"%b", json.dumps(logs).encode())
    expected = parse_with_json(body)
    assert len(expected[0].logs) == 4
    for chunk_size in [1, *range(50, len(body), 7)]:
        assert parse_in_chunks(body, chunk_size) == expected
    with pytest.raises(MalformedResponseError):
        parse_in_chunks(body.replace(b"}]", b"},]", 1), 1)


def test_parsed_logs_do_not_keep_their_text():
    body = encode_reply([format_log(LOG)] * 20_000)
    parse_response(b"[]")  # Loading the kernel allocates too.
    tracemalloc.start()
    try:
        parser = ResponseParser(len(body))
        for start in range(0, len(body), 100_000):
            parser.add_chunk(body[start : start + 100_000])
        traced_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert traced_bytes < len(body)
    assert parser.nbytes == pytest.approx(traced_bytes, rel=0.1)
    assert parser.finish()[0].logs == build_batch([LOG] * 20_000)


def test_result_outlives_the_body_and_later_calls():
    body = bytearray(encode_reply([format_log(LOG)]))
    (reply,) = parse_response(body)
    body.clear()
    parse_response(encode_reply([format_log(Log())]))
    assert reply.logs == build_batch([LOG])


def test_threads_parse_concurrently():
    def parse_repeatedly(seed):
        random = Random(seed)
        logs = [generate_log(random) for _ in range(1000)]
        body, expected = encode_reply([format_log(log) for log in logs]), build_batch(logs)
        return all(parse_response(body)[0].logs == expected for _ in range(50))

    with ThreadPoolExecutor(3) as executor:
        assert all(executor.map(parse_repeatedly, range(3)))


@pytest.mark.slow
def test_fuzz_against_json():
    random = Random(1)
    outcomes = []
    for _ in range(600):
        body = ResponseGenerator(random).generate_body()
        assert check_against_json(body)
        outcomes += (check_against_json(mutate_body(random, body)) for _ in range(12))
    assert 0.1 < sum(outcomes) / len(outcomes) < 0.9


@pytest.mark.slow
def test_fuzz_with_bounds_checks_on_the_baseline_instruction_set(tmp_path, pytestconfig):
    environment = {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    program = (
        "from tests.rpc import test_log_parser as tests\n"
        "tests.test_fuzz_against_json()\n"
        "tests.test_every_truncation_is_reported_as_cut_short(1)"
    )
    subprocess.run(
        [sys.executable, "-c", program], env=os.environ | environment, cwd=pytestconfig.rootpath, check=True
    )


def test_real_responses_agree_with_json(real_data_directory):
    bodies = [
        line[3:]
        for path in real_data_directory.glob("spec/*.io")
        for line in path.read_bytes().splitlines()
        if line.startswith(b"<< ")
    ]
    for path in (
        path for name in ("logs", "blocks", "factory") for path in (real_data_directory / name).iterdir()
    ):
        document = json.loads(path.read_bytes())
        if isinstance(document, list) and "response" in document[0]:
            for exchange in document:
                bodies.append(json.dumps(exchange["response"], separators=(",", ":")).encode())
                bodies.append(json.dumps(exchange["response"], indent=2, sort_keys=True).encode())
        else:
            bodies.append(path.read_bytes())
    assert all(map(check_against_json, bodies))
    assert sum(len(reply.logs or []) for body in bodies for reply in parse_response(body)) > 4000
