"""The portal's lines and its HTTP responses, whole and damaged."""

import contextlib
import gzip
import json
import random

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.ingest.sources.portal import client as portal_client
from chainfill.ingest.sources.portal.client import (
    MAX_QUERY_BYTES,
    PortalClient,
    PortalError,
    encode_log_requests,
)
from chainfill.ingest.sources.portal.messages import PortalCounts
from chainfill.ingest.sources.portal.parser import MalformedLineError, parse_lines
from chainfill.model.config.model import Endpoint
from chainfill.rpc.log_filter import UNFILTERED, LogFilter

SECRET = "s3cretKey"


def draw_blocks(generator, count=20):
    def draw_hex(size):
        return f"0x{generator.randbytes(size).hex()}"

    def draw_log(index):
        return {
            "logIndex": index,
            "transactionIndex": index // 2,
            "transactionHash": draw_hex(32),
            "address": draw_hex(20),
            "data": draw_hex(generator.choice([0, 1, 31, 32, 200])),
            "topics": [draw_hex(32) for _ in range(generator.randint(0, 4))],
        }

    return [
        {"header": {"number": 3 * row, "hash": draw_hex(32), "timestamp": 1_700_000_000 + row}}
        | ({"logs": list(map(draw_log, range(generator.randint(0, 5))))} if row % 4 else {})
        for row in range(count)
    ]


def encode_lines(blocks, **options):
    return "".join(json.dumps(block, **options) + "\n" for block in blocks).encode()


def list_expected_rows(blocks):
    return [(*block["header"].values(), *log.values()) for block in blocks for log in block.get("logs", ())]


def list_rows(logs):
    def format_hex(value):
        return f"0x{bytes(value).hex()}"

    return [
        (
            *(logs.block_number[row], format_hex(logs.block_hash[row]), logs.block_timestamp[row]),
            *(logs.log_index[row], logs.transaction_index[row], format_hex(logs.transaction_hash[row])),
            *(format_hex(logs.address[row]), format_hex(logs.get_data(row))),
            list(map(format_hex, logs.get_topics(row))),
        )
        for row in range(len(logs))
    ]


def shuffle_keys(generator, value):
    """Also add members that the parser must skip."""
    if isinstance(value, list):
        return [shuffle_keys(generator, item) for item in value]
    if not isinstance(value, dict):
        return value
    members = [(key, shuffle_keys(generator, item)) for key, item in value.items()]
    members += [("timestampMilliseconds", 5), ("hashes", [{"logIndex": None}]), ("numbers", "\n")]
    return dict(generator.sample(members, len(members)))


@pytest.mark.parametrize("seed", range(10))
def test_lines_are_read_in_any_key_order(seed):
    generator = random.Random(seed)
    blocks = draw_blocks(generator)
    for text in encode_lines(blocks, separators=",:"), encode_lines(shuffle_keys(generator, blocks)):
        lines = parse_lines(text)
        assert lines.numbers.tolist() == [block["header"]["number"] for block in blocks]
        assert list_rows(lines.logs) == list_expected_rows(blocks)


def test_damaged_line_is_refused_or_read_as_a_json_parser_does():
    generator, refused_count = random.Random(1), 0
    text = encode_lines(draw_blocks(generator, 4), separators=",:")
    for _ in range(3_000):
        start = generator.randrange(len(text))
        inserted = generator.choice([b"", b"0", b"a", b'"', b"}", b"]", b",", b"-", b"\0", b"null"])
        damaged = text[:start] + inserted + text[start + generator.choice([0, 1, 2, 70, len(text)]) :]
        try:
            rows = list_rows(parse_lines(damaged).logs)
        except MalformedLineError:
            refused_count += 1
            continue
        expected = list_expected_rows(
            map(json.loads, damaged.replace(b'}{"header', b'}\n{"header').splitlines())
        )
        assert rows == [(*row[:2], row[2] * (row[2] <= 2**33), *row[3:]) for row in expected], damaged
    assert 2_000 < refused_count < 3_000


def test_query_drops_only_the_address_lists_that_do_not_fit():
    filters = [LogFilter((bytes(32),), np.zeros((count, 20), np.uint8)) for count in (5_000, 3, 1_000)]
    requests = encode_log_requests(filters)
    assert [len(request.get("address", ())) for request in requests] == [3, 1_000, 0]
    assert all(request["topic0"] for request in requests)
    assert len(json.dumps(encode_log_requests(filters[:2]), separators=",:")) < MAX_QUERY_BYTES


async def read_response(body, status=200, headers=None):
    """Return the rows that arrive for blocks 0 to 57, and the error that ends them."""

    async def respond(request):
        assert (request.path, request.query["key"]) == ("/datasets/test/finalized-stream", SECRET)
        return web.Response(body=body, status=status, headers=headers)

    rows = []
    async with RawTestServer(respond) as server:
        portal = Endpoint(f"{server.make_url('/datasets/test/')}?key={SECRET}", "portal")
        try:
            async with (
                PortalClient(portal, PortalCounts()) as client,
                contextlib.aclosing(client.stream_blocks([UNFILTERED], range(58))) as stream,
            ):
                async for lines in stream:
                    rows += list_rows(lines.logs)
        except PortalError as error:
            return rows, error
    return rows, None


async def test_cut_gzip_body_gives_only_whole_blocks(monkeypatch):
    monkeypatch.setattr(portal_client, "BATCH_BYTES", 4_000)
    blocks = draw_blocks(random.Random(2))
    text, headers = encode_lines(blocks), {"Content-Encoding": "gzip"}
    body = gzip.compress(text[:5_000]) + gzip.compress(text[5_000:-1])
    assert await read_response(body, headers=headers) == (list_expected_rows(blocks), None)
    prefixes = [list_expected_rows(blocks[:count]) for count in range(len(blocks) + 1)]
    results = [(await read_response(body[:size], headers=headers))[0] for size in range(0, len(body), 401)]
    assert all(rows in prefixes for rows in results)
    assert len(results[-1]) > len(prefixes[-1]) / 2


@pytest.mark.parametrize(
    ("edit_blocks", "message"),
    [
        (lambda blocks: [blocks[1], blocks[0]], "out of order"),
        (lambda blocks: [blocks[1], blocks[1]], "out of order"),
        (lambda blocks: [{"header": blocks[0]["header"] | {"number": 58}}], "not requested"),
        (lambda blocks: [{"header": {"number": 1, "timestamp": 1}}], "no block"),
        (lambda blocks: [{"error": {"code": "internal_error"}}], "no block"),
        (lambda blocks: [], "no line"),
    ],
)
async def test_invalid_response_gives_no_rows(edit_blocks, message):
    rows, error = await read_response(encode_lines(edit_blocks(draw_blocks(random.Random(3)))))
    assert not rows
    assert message in str(error)


async def test_endless_line_is_dropped(monkeypatch):
    monkeypatch.setattr(portal_client, "MAX_LINE_BYTES", 1 << 20)
    _, error = await read_response(gzip.compress(bytes(8 << 20), 1), headers={"Content-Encoding": "gzip"})
    assert "more than" in str(error)


@pytest.mark.parametrize(
    ("status", "headers", "expected_retry_after"),
    [
        (429, {"Retry-After": "7"}, 7),
        (529, {}, 1),
        (503, {}, 0),
        (403, {}, None),
        (307, {"Location": "/elsewhere"}, None),
    ],
)
async def test_refusal_tells_when_to_retry_and_has_no_secret(status, headers, expected_retry_after):
    _, error = await read_response(f"key {SECRET} is refused".encode(), status, headers)
    assert error.retry_after == expected_retry_after
    assert str(status) in str(error)
    assert SECRET not in str(error)
