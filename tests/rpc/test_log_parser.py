import json
import os
import subprocess
import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

import pytest

from chainfill.rpc.parser.responses import (
    MAX_DEPTH,
    MAX_ENVELOPE_VALUE_COUNT,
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
        Reply({"id": 1, "result": None, "_streamStatus": "timeout"}, build_batch([LOG]), removed_count=1),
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
    ],
)
def test_accepted_values(key, value, change):
    assert parse_response(encode_changed_log(key, value))[0].logs == build_batch([replace(LOG, **change)])


@pytest.mark.parametrize(
    ("key", "value"),
    [
        *((key, ABSENT) for key in sorted(REQUIRED_KEYS)),
        *(
            ("blockNumber", value)
            for value in [None, "0x", "17", "0xg", -1, 2**63, hex(2**63), hex(2**64), []]
        ),
        ("blockNumber", 2**64 + 1),
        ("logIndex", "0x100000000"),
        ("transactionIndex", 2**32),
        ("address", "0x" + "a" * 38),
        ("address", "0x" + "a" * 42),
        ("blockHash", "0x" + "a" * 63 + "g"),
        ("topics", ["0x" + "a" * 64] * 5),
        ("topics", [None]),
        ("data", "0x" + "a" * 65),
        ("removed", "true"),
    ],
)
def test_error_names_the_invalid_key(key, value):
    with pytest.raises(MalformedResponseError, match=f"{key} at byte"):
        parse_response(encode_changed_log(key, value))


@pytest.mark.parametrize(
    "body", [b"<html>503</html>", b"null", b"[1]", b"{}{}", b'{"id":1,}', b'{"id":"\xff"}']
)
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
    assert reply.logs.slice(249_999, 250_000) == build_batch([Log()])


@pytest.mark.parametrize("template", [b'{"id":1,"result":%b}', b'[{"result":%b},{"result":%b,"id":2}]'])
def test_every_chunk_size_gives_the_same_replies(template):
    random = Random(1)
    logs = [format_log(generate_log(random)) | {"removed": index % 3 == 0} for index in range(7)]
    # Only in an array's first element does this key mark a receipt.
    logs[2]["logs"] = []
    body = template.replace(b"%b", json.dumps(logs).encode())
    expected = parse_with_json(body)
    assert (len(expected[0].logs), expected[0].removed_count) == (4, 3)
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


def test_fuzz_against_json():
    random = Random(1)
    outcomes = []
    for _ in range(600):
        body = ResponseGenerator(random).generate_body()
        assert check_against_json(body)
        for mutated in (mutate_body(random, body) for _ in range(12)):
            # Unlike `json`, the parser does not check the encoding of strings that it ignores.
            if mutated.decode(errors="ignore").encode() == mutated:
                outcomes.append(check_against_json(mutated))
    assert 0.1 < sum(outcomes) / len(outcomes) < 0.9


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
