import ctypes
import json
import mmap
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from eth_abi.exceptions import DecodingError, NonEmptyPaddingBytes

from chainfill.model.abi import EventRenderer, load_abi, parse_signature
from chainfill.model.abi.columns import ColumnDecoder
from tests.harness.reference_decoder import find_logs
from tests.model.abi.generators import decode_with_reference, encode_log, generate_event, generate_event_log
from tests.model.logs.builders import Log, build_batch

ALICE, BOB = "0x" + "a1" * 20, "0x" + "0b" * 20


def render_logs(events, batch):
    text = EventRenderer([("Source", events)]).render_json(batch, 0, b"\n").decode()
    return [json.loads(line) for line in text.splitlines()]


def pack_words(*values):
    return b"".join(value.to_bytes(32, signed=value < 0) for value in values)


def render_data(signature, data):
    event = parse_signature(signature)
    return render_logs([event], build_batch([Log(topics=(event.topic0,), data=data, source_mask=1)]))[0]


def format_column_value(value):
    if isinstance(value, list):
        return [format_column_value(item) for item in value]
    if isinstance(value, dict):
        return {name: format_column_value(item) for name, item in value.items()}
    return str(value) if type(value) is int else value


def corrupt_data(random, data):
    data = bytearray(data)
    position = 32 * random.randrange(len(data) // 32 + 1)
    match random.randrange(4):
        case 0:
            del data[random.randint(0, len(data)) :]
        case 1:
            sizes = [0, 1, 31, 32, 64, len(data), len(data) - 32, 1 << 31, 1 << 59, 1 << 63, 1 << 64, -1, -32]
            data[position : position + 32] = pack_words(random.choice(sizes))
        case 2:
            data[position : position + 32] = pack_words(32 * random.randrange(12))
        case 3 if data:
            data[random.randrange(len(data))] = random.randrange(256)
    return bytes(data)


@pytest.mark.parametrize("seed", range(4))
def test_json_arrow_and_columns_agree_with_eth_abi(seed):
    random = Random(seed)
    for _ in range(50):
        event = generate_event(random)
        logs = [generate_event_log(random, event) for _ in range(6)]
        expected = [decode_with_reference(event, log) for log in logs]
        batch = build_batch(logs)
        assert [item["args"] for item in render_logs([event], batch)] == expected, event
        table = EventRenderer([("Source", [event])]).to_arrow(batch, 0)
        table.validate(full=True)
        assert [json.loads(text) for text in table["args"].to_pylist()] == expected
        for name, column in ColumnDecoder([event], event, None).decode(batch, np.arange(6)).columns.items():
            column.validate(full=True)
            assert format_column_value(column.to_pylist()) == [item[name] for item in expected]


@pytest.mark.parametrize("seed", range(4))
def test_corrupt_data_never_gives_another_value_than_eth_abi(seed):
    random = Random(seed)
    decoded_count = refused_count = 0
    for _ in range(50):
        event = generate_event(random)
        valid = generate_event_log(random, event)
        logs = [replace(valid, data=corrupt_data(random, valid.data)) for _ in range(20)]
        for log, item in zip(logs, render_logs([event], build_batch(logs)), strict=True):
            try:
                expected = decode_with_reference(event, log)
            except (DecodingError, OverflowError, MemoryError) as error:
                refused_count += 1
                # Only a fault in the padding is tolerated. After a string it hides no value.
                is_padding = isinstance(error, NonEmptyPaddingBytes) or "Tried to read" in str(error)
                assert item["args"] is None or is_padding, (event, log.data.hex())
            else:
                decoded_count += 1
                assert item["args"] == expected, (event, log.data.hex())
            if item["args"] is None:
                assert item["data"] == "0x" + log.data.hex()
    assert min(decoded_count, refused_count) > 100


def test_decoder_reads_nothing_outside_the_data():
    random = Random(7)
    size = 16 * mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, size + 2 * mmap.PAGESIZE), np.uint8)
    for offset in (0, mmap.PAGESIZE + size):
        address = ctypes.c_void_p(memory.ctypes.data + offset)
        assert ctypes.CDLL(None).mprotect(address, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
    accessible = memory[mmap.PAGESIZE : -mmap.PAGESIZE]
    for _ in range(100):
        event = generate_event(random)
        valid = generate_event_log(random, event)
        renderer = EventRenderer([("Source", [event])])
        for _ in range(10):
            batch = build_batch([replace(valid, data=corrupt_data(random, valid.data))])
            expected = renderer.render_json(batch, 0, b"")
            for data in (accessible[: len(batch.data)], accessible[size - len(batch.data) :]):
                data[:] = batch.data
                assert renderer.render_json(replace(batch, data=data), 0, b"") == expected


def test_invalid_utf8_is_replaced_as_python_does_and_the_raw_log_is_added():
    random = Random(1)
    for _ in range(500):
        content = bytes(random.choices(b"a\0\x80\x8f\x90\x9f\xa0\xbf\xc0\xc2\xe0\xe1\xed\xf0\xf4\xf5", k=5))
        item = render_data("Named(string name)", pack_words(32, 5) + content)
        assert item["args"] == {"name": content.decode(errors="replace")}
        assert ("data" in item) == (item["args"]["name"].encode() != content)


def test_dirty_padding_is_masked_and_the_raw_log_is_added():
    data = b"\xff" * 12 + bytes.fromhex(ALICE[2:]) + b"\x12\x34" + b"\xff" * 30
    item = render_data("Dirty(address owner, bytes2 code)", data)
    assert item["args"] == {"owner": ALICE, "code": "0x1234"}
    assert item["data"] == "0x" + data.hex()
    assert "decode_error" not in item


@pytest.mark.parametrize(
    ("signature", "data", "message"),
    [
        ("E(uint8)", pack_words(256), "outside the range"),
        ("E(int8)", pack_words(128), "outside the range"),
        ("E(int8)", pack_words(-129), "outside the range"),
        ("E(bool)", pack_words(2), "outside the range"),
        ("E(uint256,uint256)", pack_words(1), "too short"),
        ("E(bytes)", pack_words(32, 33, 0), "too short"),
        ("E(uint256[])", pack_words(32, 1 << 255), "too short"),
        ("E(bytes)", pack_words(1 << 200, 0), "out of bounds"),
        ("E(bytes)", pack_words(0, 0), "out of bounds"),
        ("E(bytes[])", pack_words(32, 200, *[6400] * 200, 6400) + bytes(6400), "same bytes"),
        ("E(uint256 indexed)", b"", "number of topics"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_undecodable_log_is_kept_with_its_cause(signature, data, message):
    item = render_data(signature, data)
    assert (item["event"], item["args"], item["data"]) == ("E", None, "0x" + data.hex())
    assert item["topics"] == ["0x" + parse_signature(signature).topic0.hex()]
    assert message in item["decode_error"]


def test_long_array_outgrows_the_first_token_buffer():
    values = list(range(5000))
    item = render_data("E(uint16[] values)", pack_words(32, len(values), *values))
    assert item["args"] == {"values": list(map(str, values))}


def test_deepest_allowed_nesting_decodes():
    item = render_data(f"E(uint8{'[1]' * 32} value)", pack_words(7))
    assert json.dumps(item["args"]["value"]) == "[" * 32 + '"7"' + "]" * 32


def test_overloads_are_told_apart_by_topic_count_and_then_by_layout():
    events = [
        parse_signature("Transfer(address indexed from, address indexed to, uint256 value)"),
        parse_signature("Transfer(address indexed from, address indexed to, uint256 indexed id)"),
        parse_signature("Transfer(address indexed from, address to, uint256 indexed id)"),
        parse_signature("Note(uint256 indexed x) anonymous"),
    ]
    logs = [
        encode_log(events[1], [ALICE, BOB, 5]),
        encode_log(events[2], [ALICE, BOB, 1 << 200]),
        encode_log(events[3], [9]),
        encode_log(events[0], [ALICE, BOB, 5]),
        Log(source_mask=1),
    ]
    items = render_logs(events, build_batch(logs))
    assert [(item["event"], item["args"]) for item in items] == [
        ("Transfer", {"from": ALICE, "to": BOB, "id": "5"}),
        ("Transfer", {"from": ALICE, "to": BOB, "id": str(1 << 200)}),
        ("Note", {"x": "9"}),
        ("Transfer", None),
        (None, None),
    ]
    assert "several events" in items[3]["decode_error"]


def test_unnamed_argument_is_named_by_its_position():
    event = parse_signature("E(address indexed who, int24, (bool ok, string note) result)")
    log = encode_log(event, [ALICE, -5, (True, "hi")])
    assert render_logs([event], build_batch([log]))[0]["args"] == {
        "who": ALICE,
        "arg1": "-5",
        "result": {"ok": True, "note": "hi"},
    }


def convert_log(log):
    topics = tuple(bytes.fromhex(topic[2:]) for topic in log["topics"])
    return Log(topics=topics, data=bytes.fromhex(log["data"][2:]), source_mask=1)


def test_recorded_logs_agree_with_eth_abi(real_data_directory):
    events = {event for path in real_data_directory.glob("abi/*.json") for event in load_abi(path)}
    events.add(parse_signature("DepositEvent(bytes, bytes, bytes, bytes, bytes)"))
    paths = [path for name in ("logs", "blocks", "factory") for path in real_data_directory.glob(f"{name}/*")]
    logs = [convert_log(log) for path in paths for log in find_logs(json.loads(path.read_bytes()))]
    compared_count = 0
    for event in events:
        selected = [
            log for log in logs if log.topics[:1] == (event.topic0,) and len(log.topics) == event.topic_count
        ]
        for log, item in zip(selected, render_logs([event], build_batch(selected)), strict=True):
            if "data" in item:
                with pytest.raises(DecodingError):
                    decode_with_reference(event, log)
            else:
                assert item["args"] == decode_with_reference(event, log)
                compared_count += 1
    assert compared_count > 2000


def test_transfers_agree_with_the_ethereum_etl_answer_key(real_data_directory):
    raw_logs, transfers = (
        [json.loads(line) for line in path.read_text().splitlines()]
        for path in sorted(real_data_directory.glob("extra/decoded/*.jsonl"))
    )
    events = [
        parse_signature(f"Transfer(address indexed from, address indexed to, uint256 {keyword} value)")
        for keyword in ("", "indexed")
    ]
    items = render_logs(events, build_batch([convert_log(log) for log in raw_logs]))
    assert len(transfers) == 291
    assert [item["args"] for item in items if item["event"]] == [
        {"from": row["from_address"], "to": row["to_address"], "value": str(row["value"])}
        for row in transfers
    ]
