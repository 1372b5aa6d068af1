import json
from dataclasses import replace
from random import Random

from chainfill.model.abi import EventRenderer, parse_signature
from chainfill.model.logs import LogBatch
from tests.model.abi.generators import encode_log
from tests.model.logs.builders import build_batch, generate_log

PING = parse_signature("Ping(uint256 count)")
RENAMED_PING = parse_signature("Ping(uint256 total)")
RENDERER = EventRenderer([("First", [PING]), ("Second", [RENAMED_PING])])


def test_event_object_has_the_documented_members_in_order():
    log = encode_log(PING, [7], block_number=12, block_timestamp=1700000000, transaction_index=3, log_index=9)
    assert RENDERER.render_json(build_batch([log]), 12, b",").decode() == (
        f'{{"block_number":12,"block_hash":"0x{"0" * 64}","block_timestamp":1700000000,'
        f'"transaction_index":3,"transaction_hash":"0x{"0" * 64}","log_index":9,"address":"0x{"0" * 40}",'
        '"source":"First","event":"Ping","args":{"count":"7"},"finalized":true},'
    )


def test_log_is_rendered_under_its_first_source():
    batch = build_batch([encode_log(PING, [1], source_mask=mask) for mask in (3, 2)])
    items = map(json.loads, RENDERER.render_json(batch, 0, b"\n").splitlines())
    assert [(item["source"], *item["args"]) for item in items] == [("First", "count"), ("Second", "total")]


def test_json_and_arrow_carry_every_raw_field():
    random = Random(3)
    logs = [replace(generate_log(random), source_mask=2) for _ in range(300)]
    logs += [encode_log(PING, [1], block_number=100), encode_log(PING, [1], block_number=101)]
    batch = build_batch(logs)
    items = map(json.loads, RENDERER.render_json(batch, 100, b"\n").splitlines())
    rows = RENDERER.to_arrow(batch, 100).to_pylist()
    for log, item, row in zip(logs, items, rows, strict=True):
        for name in ("block_number", "transaction_index", "log_index"):
            assert item[name] == row[name] == getattr(log, name)
        for name in ("block_hash", "transaction_hash", "address"):
            assert bytes.fromhex(item[name][2:]) == row[name] == getattr(log, name)
        assert (row["topics"], row["data"]) == (list(log.topics), log.data)
        if item["args"] is None:
            assert [bytes.fromhex(topic[2:]) for topic in item["topics"]] == list(log.topics)
            assert bytes.fromhex(item["data"][2:]) == log.data
        assert item["block_timestamp"] == row["block_timestamp"] == (log.block_timestamp or None)
        assert item["finalized"] == row["finalized"] == (log.block_number <= 100)
        assert item.get("decode_error") == row["decode_error"]
        assert item["args"] == json.loads(row["args"] or "null")
    assert RENDERER.to_arrow(batch, 100, include_args=False).to_pylist() == [
        {**row, "args": None, "decode_error": None} for row in rows
    ]


def test_empty_batch_renders_as_nothing():
    assert RENDERER.render_json(LogBatch.empty(), 0, b"\n") == b""
    assert RENDERER.to_arrow(LogBatch.empty(), 0).num_rows == 0
