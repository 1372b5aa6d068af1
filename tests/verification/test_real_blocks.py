"""Recorded blocks of five chains."""

import gzip
import json
import re
import struct

import pyarrow as pa
import pytest
import rlp

from chainfill.rpc.headers import parse_header
from chainfill.verification.blocks import verify_block
from chainfill.verification.encodings import has_root
from chainfill.verification.verdicts import Mismatch, Proven
from tests.verification.receipts import UNKNOWN_CHAIN, learn_profile, parse_block, parse_receipts

CHAIN_IDS = {"ethereum": 1, "optimism": 10, "polygon": 137, "base": 8_453, "arbitrum": 42_161}
RECEIPTS_ROOT_FIELD = 5
ERA_HEADER, ERA_RECEIPTS = 3, 5


def load_result(path):
    value = json.loads(gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes())
    return value.get("result", value) if isinstance(value, dict) else value


def load_block(receipts_path):
    header = load_result(receipts_path.with_name(receipts_path.name.replace("receipts", "block")))
    header["transactions"] = [
        item["hash"] if isinstance(item, dict) else item for item in header["transactions"]
    ]
    return header, load_result(receipts_path)


@pytest.mark.parametrize("is_known", [False, True])
@pytest.mark.parametrize("chain", CHAIN_IDS)
def test_every_root_is_reproduced(real_data_directory, chain, is_known):
    paths = sorted((real_data_directory / "commitments" / chain).glob("*-receipts.json*"))
    assert paths
    for path in paths:
        block = load_block(path)
        profile = learn_profile(*block, CHAIN_IDS[chain] if is_known else UNKNOWN_CHAIN)
        assert verify_block(*parse_block(*block), profile) == Proven(), path.name
        assert not profile.has_inexact_blooms


@pytest.mark.parametrize("name", ["ethereum/4370006", "ethereum/4000000-converted", "arbitrum/498597276"])
def test_every_single_omission_is_a_mismatch(real_data_directory, name):
    header, receipts = load_block(real_data_directory / "commitments" / f"{name}-receipts.json")
    profile = learn_profile(header, receipts, CHAIN_IDS[name.split("/")[0]])
    verdicts = set()
    for logs in (receipt["logs"] for receipt in receipts):
        for index in range(len(logs)):
            log = logs.pop(index)
            verdicts.add(type(verify_block(*parse_block(header, receipts), profile)))
            logs.insert(index, log)
    assert verdicts == {Mismatch}


def test_avalanche_header_has_no_commitment_of_its_own(real_data_directory):
    header = parse_header(load_result(real_data_directory / "commitments/avalanche/99445131-block.json"), 0)
    assert header.transaction_checksums and header.logs_bloom is None and header.receipts_root is None


def decompress_snappy_frames(data):
    content = b""
    while data:
        kind, end = data[0], 4 + int.from_bytes(data[1:4], "little")
        chunk, data = data[8:end], data[end:]  # A checksum precedes it.
        if kind == 0:
            digit_count = 1 + next(index for index, digit in enumerate(chunk) if digit < 0x80)
            size = sum((digit & 0x7F) << 7 * index for index, digit in enumerate(chunk[:digit_count]))
            content += pa.decompress(chunk, size, "snappy", asbytes=True)
        elif kind == 1:
            content += chunk
    return content


def read_era_blocks(path):
    """Yield each header and its receipts, as (type, status, gas, logs)."""
    data, offset = path.read_bytes(), 0
    while offset < len(data):
        kind, size = struct.unpack_from("<HI", data, offset)
        entry, offset = data[offset + 8 : offset + 8 + size], offset + 8 + size
        if kind == ERA_HEADER:
            header = rlp.decode(decompress_snappy_frames(entry))
        elif kind == ERA_RECEIPTS:
            items = rlp.decode(decompress_snappy_frames(entry))
            rows = [
                [b"", *item] if isinstance(item, list) else [item[:1], *rlp.decode(item[1:])]
                for item in items
            ]
            yield header, [(*row[:3], row[4]) for row in rows]


def read_yaml_block(path):
    values = dict(re.findall(r"^(\w+): \W*0x(\w+)", path.read_text(), re.MULTILINE))
    return [rlp.decode(bytes.fromhex(values[key])) for key in ("header", "receipts")]


def format_receipt(receipt_type, status, gas, logs):
    position = {"blockNumber": "0x1", "blockHash": "0x" + "11" * 32}
    numbers = {"type": receipt_type, "status": status, "cumulativeGasUsed": gas}
    return {key: hex(int.from_bytes(value)) for key, value in numbers.items()} | {
        "logs": [
            position
            | {
                "address": f"0x{address.hex()}",
                "topics": [f"0x{topic.hex()}" for topic in topics],
                "data": f"0x{data.hex()}",
                "logIndex": hex(index),
            }
            for index, (address, topics, data) in enumerate(logs)
        ]
    }


def test_roots_of_history_files_are_reproduced_without_their_blooms(real_data_directory):
    directory = real_data_directory / "commitments" / "ethereum"
    blocks = [
        *map(read_yaml_block, directory.glob("*.yaml")),
        *read_era_blocks(next(directory.glob("*.era1"))),
    ]
    assert len(blocks) >= 38
    for header, rows in blocks:
        receipts = parse_receipts([format_receipt(*row) for row in rows])
        assert has_root(receipts, header[RECEIPTS_ROOT_FIELD], "ethereum")
