import operator
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from eth_utils import keccak

from chainfill.model.abi import (
    ArgumentError,
    check_argument,
    compare_argument,
    extract_addresses,
    find_argument,
    parse_signature,
)
from chainfill.model.abi.columns import ColumnDecoder
from chainfill.model.abi.selection import EventMatcher
from tests.model.abi.generators import encode_log, generate_integer
from tests.model.logs.builders import Log, build_batch

A, B, C = ("0x" + digits * 20 for digits in ("aa", "b0", "00"))


def select_rows(event, logs, name, comparison, *texts):
    rows = np.arange(len(logs))
    return rows[
        compare_argument(build_batch(logs), rows, event, find_argument(event, name), comparison, texts)
    ].tolist()


@pytest.mark.parametrize(
    ("parameters", "name", "values", "expected"),
    [
        ("uint8 x, address indexed pool", "pool", [1, A], [A]),
        ("string x, address pool", "1", ["text", A], [A]),
        ("(string x, address pool) info", "info.pool", [("text", B)], [B]),
        ("address[] pools", "pools", [[A, B]], [A, B]),
        ("address[] pools", "pools", [[]], []),
        ("(address other, address[2] pools)[] infos", "infos.1", [[(C, [A, B]), (C, [B, A])]], [A, B, B, A]),
    ],
)
def test_addresses_are_extracted_from_selected_rows_that_decode(parameters, name, values, expected):
    event = parse_signature(f"Created({parameters})")
    log = encode_log(event, values)
    batch = build_batch([log, replace(log, data=log.data[:20]), log])
    rows, addresses = extract_addresses(batch, np.array([1, 2]), event, find_argument(event, name))
    assert ["0x" + address.tobytes().hex() for address in addresses] == expected
    assert rows.tolist() == [2] * len(expected)


@pytest.mark.parametrize("declaration", ["int256", "uint256", "int24 indexed", "uint64"])
def test_integer_comparisons_agree_with_python(declaration):
    random = Random(declaration)
    event = parse_signature(f"E({declaration} x)")
    bits = int(event.parameters[0].type.partition("int")[2])
    values = [generate_integer(random, bits, declaration.startswith("int")) for _ in range(60)]
    logs = [encode_log(event, [value]) for value in values]
    for name, compare in (("eq", operator.eq), ("gte", operator.ge), ("lte", operator.le)):
        for bounds in (random.sample(values, count) for count in (1, 1, 2, 30)):
            expected = [row for row, value in enumerate(values) if any(compare(value, b) for b in bounds)]
            assert select_rows(event, logs, "x", name, *map(str, bounds)) == expected


def test_equality_applies_to_every_other_type():
    event = parse_signature(
        "E(address indexed who, string indexed key, string note, bytes2[] codes, bool ok)"
    )
    logs = [
        encode_log(event, [A, keccak(b"one"), "é", [b"\1\0", b"\2\0"], True]),
        encode_log(event, [B, keccak(b"two"), "", [], False]),
        Log(),
    ]
    logs.append(replace(logs[1], topics=(event.topic0, b"\xff" * 12 + logs[1].topics[1][12:], bytes(32))))
    assert select_rows(event, logs, "who", "eq", "0x" + "B0" * 20) == [1, 3]
    assert select_rows(event, logs, "key", "eq", "one") == [0]
    assert select_rows(event, logs, "key", "eq", "0x" + keccak(b"two").hex()) == [1]
    assert select_rows(event, logs, "note", "eq", "é", "ab") == [0]
    assert select_rows(event, logs, "note", "eq", "") == [1, 3]
    assert select_rows(event, logs, "codes", "eq", "0x0200") == [0]
    assert select_rows(event, logs, "ok", "eq", "false") == [1, 3]


def test_string_with_invalid_utf8_equals_its_rendered_text():
    event, random = parse_signature("E(string note)"), Random(1)
    pieces = [b"a", b"\xff", b"\xe2\x82", b"\xac", b"\xf0\x9f", b"\xed\xa0\x80", "\ufffd".encode()]
    values = [b"".join(random.choices(pieces, k=random.randrange(4))) for _ in range(200)]
    logs = [encode_log(parse_signature("E(bytes note)"), [value]) for value in values]
    logs = [replace(log, topics=(event.topic0,)) for log in logs]
    texts = [value.decode(errors="replace") for value in values]
    for text in sorted(set(texts)):
        expected = [row for row, other in enumerate(texts) if other == text]
        assert select_rows(event, logs, "note", "eq", text) == expected


@pytest.mark.parametrize(
    ("declaration", "comparison", "text", "message"),
    [
        ("uint8", "eq", "256", "range"),
        ("uint8", "gte", "1.5", "an integer"),
        ("address", "eq", "0x12", "40 hex digits"),
        ("address", "gte", A, "compares integers"),
        ("bool", "eq", "yes", "true or false"),
        ("(bool a)", "eq", "true", "x.a"),
        ("uint8[] indexed", "eq", "1", "hash"),
    ],
)
def test_unsuitable_filter_value_is_refused(declaration, comparison, text, message):
    with pytest.raises(ArgumentError, match=message):
        check_argument(parse_signature(f"E({declaration} x)"), (0,), comparison, [text])


def test_rows_of_other_events_are_identified_and_left_out_of_the_columns():
    events = [parse_signature("A(uint64 x, int8 y)"), parse_signature("B(bool z)")]
    batch = build_batch([encode_log(events[1], [True]), encode_log(events[0], [2**64 - 1, -1]), Log()])
    for event_index, expected in enumerate([[0, 1, 0], [1, 0, 0]]):
        masks = np.ones(3, np.uint64)
        EventMatcher((tuple(events),), [(0, event_index, ())]).clear_rejected_sources(batch, masks)
        assert masks.tolist() == expected
    rows, _, columns = ColumnDecoder(events, events[0], ["x"]).decode(batch, np.arange(3))
    assert rows.tolist() == [1]
    assert {name: column.to_pylist() for name, column in columns.items()} == {"x": [2**64 - 1]}
