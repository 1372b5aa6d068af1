"""What the log parser must return, computed with `json`, and a generator of responses to compare them on."""

import json
import re
from random import Random
from unittest import mock

import pytest

from chainfill.rpc.parser import responses as log_parser
from chainfill.rpc.parser.responses import MAX_DEPTH, MalformedResponseError, Reply, parse_response
from tests.model.logs.builders import Log, build_batch, generate_log

REQUIRED_KEYS = {"address", "topics", "data", "blockHash", "blockNumber", "logIndex"}
LOG_KEYS = REQUIRED_KEYS | {"transactionHash", "transactionIndex", "blockTimestamp", "removed"}
UNKNOWN_KEYS = [
    "",
    "type",
    "addres",
    "addresss",
    "Data",
    "logIndex2",
    "transactionLogIndex",
    "d\u0161ta",
    'a"b',
]


class JsonObject(dict):
    def __init__(self, pairs):
        super().__init__(pairs)
        self.pairs = pairs


def require(condition):
    if not condition:
        raise ValueError("invalid response")


def check_object(value, unique_keys):
    require(isinstance(value, dict))
    keys = [key for key, _ in value.pairs if key in unique_keys]
    require(len(keys) == len(set(keys)))


def measure_depth(value):
    if not isinstance(value, dict | list):
        return 0
    elements = [element for _, element in value.pairs] if isinstance(value, dict) else value
    return 1 + max(map(measure_depth, elements), default=0)


def convert_bytes(value, size=None):
    require(isinstance(value, str) and re.fullmatch("0[xX]([0-9a-fA-F]{2})*", value))
    require(size is None or len(value) == 2 + 2 * size)
    return bytes.fromhex(value[2:])


def convert_quantity(value, bit_count):
    if type(value) is not int:
        require(isinstance(value, str) and re.fullmatch("0[xX][0-9a-fA-F]+", value))
        value = int(value, 16)
    require(0 <= value < 1 << bit_count)
    return value


def convert_log(log):
    """Return None for a removed log."""
    check_object(log, LOG_KEYS)
    values = {key: value for key, value in log.items() if value is not None}
    topics, is_removed = values.get("topics", []), values.get("removed", False)
    require(isinstance(topics, list) and len(topics) <= 4 and isinstance(is_removed, bool))
    timestamp = convert_quantity(values.get("blockTimestamp", 0), 63)
    converted = Log(
        block_number=convert_quantity(values.get("blockNumber", 0), 63),
        block_timestamp=timestamp if timestamp <= 2**33 else 0,
        transaction_index=convert_quantity(values.get("transactionIndex", 0), 32),
        log_index=convert_quantity(values.get("logIndex", 0), 32),
        address=convert_bytes(values.get("address", "0x" + "0" * 40), 20),
        topics=tuple(convert_bytes(topic, 32) for topic in topics),
        data=convert_bytes(values.get("data", "0x")),
        block_hash=convert_bytes(values.get("blockHash", "0x" + "0" * 64), 32),
        transaction_hash=convert_bytes(values.get("transactionHash", "0x" + "0" * 64), 32),
    )
    if is_removed:
        return None
    require(log.keys() >= REQUIRED_KEYS and values.keys() >= REQUIRED_KEYS - {"topics", "data"})
    return converted


def convert_reply(reply):
    check_object(reply, {"result"})
    result = reply.get("result")
    if not isinstance(result, list) or (result and not isinstance(result[0], dict)):
        return Reply(reply, None)
    is_receipts = bool(result) and "logs" in result[0]
    logs, irregular_logs = [], []
    for element in result:
        try:
            logs += filter(None, convert_receipt(element) if is_receipts else [convert_log(element)])
        except ValueError:
            irregular_logs += (log for log in list_element_logs(element) if not is_removed(log))
    return Reply(reply | {"result": None}, build_batch(logs), tuple(irregular_logs))


def get_unique_value(members, key):
    """Return `members` itself if `key` is absent or has different values."""
    values = [value for name, value in members.pairs if name == key]
    return values[0] if values and values.count(values[0]) == len(values) else members


def list_element_logs(element):
    """An element whose logs are unknown counts as one log."""
    if not isinstance(element, dict) or "topics" in element:
        return [element]
    logs = get_unique_value(element, "logs")
    return (logs or []) if isinstance(logs, list | None) else [element]


def is_removed(log):
    return isinstance(log, dict) and get_unique_value(log, "removed") in (True, "true", "1", "0x1")


def convert_receipt(receipt):
    check_object(receipt, {"logs"})
    require("logs" in receipt and isinstance(receipt["logs"], list | None))
    return list(map(convert_log, receipt["logs"] or []))


def parse_with_json(body):
    """Raises ValueError where the parser must refuse `body`. `invalid_logs` has all irregular logs."""
    document = json.loads(
        body.decode(errors="replace"), object_pairs_hook=JsonObject, parse_constant=lambda _: require(False)
    )
    require(measure_depth(document) <= MAX_DEPTH)
    return [convert_reply(reply) for reply in (document if isinstance(document, list) else [document])]


def parse_in_chunks(body, chunk_size):
    """Scan after every chunk, with no estimate of the size, so that the columns have to grow."""
    with mock.patch.multiple(log_parser, MIN_SCAN_BYTES=1, RESCAN_GROWTH=1):
        parser = log_parser.ResponseParser()
        for start in range(0, len(body), chunk_size):
            parser.add_chunk(body[start : start + chunk_size])
        return parser.finish()


def check_against_json(body):
    """Assert that both parsers refuse `body` or return the same. Return whether it is valid."""
    chunk_size = len(body) // Random(bytes(body)).randint(1, 40) + 1
    try:
        expected = parse_with_json(body)
    except ValueError:
        with pytest.raises(MalformedResponseError) as error:
            parse_response(body)
        with pytest.raises(MalformedResponseError, match=re.escape(str(error.value))):
            parse_in_chunks(body, chunk_size)
        return False
    replies = parse_response(body)
    assert parse_in_chunks(body, chunk_size) == replies, body
    for reply, expected_reply in zip(replies, expected, strict=True):
        if not expected_reply.invalid_logs:
            assert reply == expected_reply, body
            continue
        # The regular logs are intact and in order, and each irregular one is read or reported.
        assert reply.envelope == expected_reply.envelope, body
        rows = iter(split_rows(reply.logs))
        assert all(row in rows for row in split_rows(expected_reply.logs)), body
        expected_count = len(expected_reply.logs) + len(expected_reply.invalid_logs)
        assert (
            len(reply.logs) + sum(not log.is_assumed_empty for log in reply.invalid_logs) == expected_count
        ), body
    return not any(reply.invalid_logs for reply in expected)


def split_rows(logs):
    return [logs.slice(row, row + 1) for row in range(len(logs))]


def format_log(log):
    return {
        "address": "0x" + log.address.hex(),
        "topics": ["0x" + topic.hex() for topic in log.topics],
        "data": "0x" + log.data.hex(),
        "blockNumber": hex(log.block_number),
        "transactionHash": "0x" + log.transaction_hash.hex(),
        "transactionIndex": hex(log.transaction_index),
        "blockHash": "0x" + log.block_hash.hex(),
        "blockTimestamp": hex(log.block_timestamp),
        "logIndex": hex(log.log_index),
        "removed": False,
    }


class ResponseGenerator:
    """Valid responses. Each has its own rate of irregularities, so that key predictions both hit and miss."""

    def __init__(self, random):
        self.random = random
        self.irregularity_rate = random.choice([0, 0.003, 0.03, 0.3])
        self.indent = random.choice(["", "", " ", "\r\n\t", "\n" + " " * 14, " " * 40])

    def generate_body(self):
        replies = [self.generate_reply() for _ in range(self.random.choice([0, 1, 1, 1, 3]))]
        is_batch = len(replies) != 1 or self.random.random() < 0.3
        return self.encode(replies if is_batch else replies[0]).encode()

    def is_irregular(self):
        return self.random.random() < self.irregularity_rate

    def generate_value(self, depth=0):
        count = self.random.randrange(4)
        kind = self.random.randrange(3 if depth < 3 else 1)
        if kind == 1:
            return [self.generate_value(depth + 1) for _ in range(count)]
        if kind == 2:
            keys = self.random.sample([*UNKNOWN_KEYS, "logs", "result", "data"], count)
            return {key: self.generate_value(depth + 1) for key in keys}
        return self.random.choice(
            [None, True, False, 0, -12, 1.5, -2e-7, "", '"]}\\', "é\n/", "ab" * 50 + "\\"]
        )

    def add_unknown_keys(self, members):
        while self.is_irregular():
            members[self.random.choice(UNKNOWN_KEYS)] = self.generate_value()
        return members

    def generate_logs(self):
        logs = []
        extra_members = {f"extra{index}": index for index in range(self.random.choice([0] * 8 + [1, 60]))}
        for _ in range(self.random.randrange(5)):
            members = format_log(generate_log(self.random))
            for key in ("blockNumber", "blockTimestamp", "transactionIndex", "logIndex"):
                if self.is_irregular():
                    value = int(members[key], 16)
                    members[key] = self.random.choice([value, f"0x{value:016x}", f"0x{value:064x}"])
            for key in members:
                if self.is_irregular() and isinstance(members[key], str):
                    members[key] = self.random.choice(["0x", "0X"]) + members[key][2:].upper()
            members["removed"] = self.is_irregular()
            for key in sorted(LOG_KEYS - REQUIRED_KEYS):
                if self.is_irregular():
                    members[key] = None
                if self.is_irregular():
                    del members[key]
            logs.append(self.add_unknown_keys(extra_members | members))
        return logs

    def generate_reply(self):
        receipts = [
            self.add_unknown_keys(
                {"blockNumber": "x", "logs": self.generate_logs() or None, "logsBloom": "0" * 70}
            )
            for _ in range(2)
        ]
        members = self.random.choice(
            [{"result": self.generate_logs()}] * 4
            + [{"result": receipts}, {"result": {"logs": self.generate_value()}}, {"result": ["0x1", {}]}]
            + [{"error": {"code": -32005, "message": "too many", "data": self.generate_value()}}]
        )
        return self.add_unknown_keys({"jsonrpc": "2.0", "id": self.random.randrange(100)} | members)

    def encode(self, value):
        if isinstance(value, dict):
            members = list(value.items())
            if self.is_irregular():
                self.random.shuffle(members)
            parts = [f"{self.indent}{self.encode(key)}:{self.encode(element)}" for key, element in members]
            text = "{" + ",".join(parts) + self.indent + "}"
        elif isinstance(value, list):
            text = "[" + ",".join(self.indent + self.encode(element) for element in value) + self.indent + "]"
        elif isinstance(value, str) and value and self.is_irregular():
            index = self.random.randrange(len(value))
            escape = f"\\u{ord(value[index]):04{self.random.choice('xX')}}"
            text = json.dumps(value[:index])[:-1] + escape + json.dumps(value[index + 1 :])[1:]
        else:
            text = json.dumps(value, ensure_ascii=self.is_irregular())
        return " " * self.is_irregular() + text + "\n\t" * self.is_irregular()


def mutate_body(random, body):
    # Half of the changes are next to punctuation, which is rare among the hex digits.
    positions = [match.end() - random.randrange(2) for match in re.finditer(rb'[][{}:,"\\x]', body)]
    start = random.choice(positions) if random.random() < 0.5 else random.randrange(len(body))
    inserted = random.choice(
        [b"", b"", b"null", b'"data":"0x",', b'"logs":[],', b'"result":[],', b"\xc3\xa9"]
        + [bytes([character]) for character in b'\0\x10\x1f\x7f \n"\\/,:[]{}+.019@AFG`afgtux']
    )
    return body[:start] + inserted + body[start + random.choice([0, 1, 1, 1, 2, 64]) :]
