import json
import os
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from chainfill.rpc.parser import responses
from chainfill.rpc.parser.receipts import LOG_COUNT, convert_receipts
from chainfill.rpc.parser.responses import MalformedResponseError, ResponseParser, parse_response
from chainfill.verification.receipts_root import compute_blooms, compute_receipts_root
from tests.verification.receipts import Block, parse_receipts

ODD_VALUES = [
    None,
    True,
    1,
    1.5,
    "",
    "0x",
    "0x01",
    "12",
    "0X1f",
    "0x" + "f" * 16,
    "ab" * 32,
    "0x" + "AB" * 32,
    [],
    {},
]


def check_block(block):
    receipts = parse_receipts(block.receipts)
    assert f"0x{compute_receipts_root(receipts).hex()}" == block.header["receiptsRoot"]
    blooms = [f"0x{bloom.tobytes().hex()}" for bloom in compute_blooms(receipts)]
    assert blooms == [receipt["logsBloom"] for receipt in block.receipts]


@pytest.mark.slow
@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.integers(0, 6), max_size=20),
    st.integers(),
    st.lists(st.integers(0, 300) | st.sampled_from([1, 65_535, 65_536]), min_size=1, max_size=4),
    st.integers(0, 2**63 - 1),
)
def test_agrees_with_the_reference(log_counts, seed, data_sizes, gas):
    block = Block(log_counts, seed, data_sizes=data_sizes)
    block.add_receipt([], cumulativeGasUsed=hex(gas))
    check_block(block.seal())


def test_every_shape_of_the_trie():
    for count in *range(35), *range(126, 131), 144, 145, *range(255, 259), 273, 513, 4_097:
        check_block(Block([0] * count))


def test_every_offset_in_a_keccak_block():
    for size in range(2 * 136):
        check_block(Block([1], data_sizes=[size]))


@pytest.mark.slow
def test_on_the_baseline_instruction_set_with_bounds_checks(tmp_path, pytestconfig):
    environment = {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    program = (
        "from tests.verification import test_receipts_root as tests\n"
        "tests.parse_receipts = tests.convert_receipts\n"
        "tests.check_block(tests.Block([0, 1, 7] * 100))"
    )
    subprocess.run(
        [sys.executable, "-c", program], env=os.environ | environment, cwd=pytestconfig.rootpath, check=True
    )


@pytest.mark.parametrize("compute", [compute_receipts_root, compute_blooms])
@pytest.mark.parametrize("counts", [(3, 1), (1, 1), (-1, 4), (2**62, 2**62)])
def test_refuses_a_table_that_does_not_fit_its_logs(compute, counts):
    receipts = parse_receipts(Block([2, 1]).receipts)
    receipts.table[:, LOG_COUNT] = counts
    with pytest.raises(ValueError, match="does not fit"):
        compute(receipts)


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data())
def test_scanner_agrees_with_the_conversion_of_decoded_json(data):
    random = data.draw(st.randoms(use_true_random=True))
    keys = [
        *Block().receipts[0].keys() - {"logs"},
        "root",
        "depositNonce",
        "depositReceiptVersion",
        "baseFee",
        "to",
    ]
    blocks = [Block(seed=random.random()).receipts for _ in range(random.randint(1, 3))]
    for receipts in blocks:
        for _ in range(random.randrange(3)):
            random.choice(receipts)[random.choice(sorted(keys))] = random.choice(ODD_VALUES)
        receipts[:] = [dict(random.sample(list(item.items()), len(item))) for item in receipts]
    body = json.dumps([{"result": item} for item in blocks], indent=random.choice([None, 1])).encode()
    parser, size = ResponseParser(), random.randrange(1, 5_000)
    for start in range(0, len(body), size):
        parser.add_chunk(body[start : start + size])
    for reply, receipts in zip(parser.finish(), blocks, strict=True):
        expected = convert_receipts(receipts)
        assert np.array_equal(reply.receipts.table, expected.table)
        assert reply.receipts.logs == expected.logs


def test_receipts_are_recognized_if_the_first_lacks_its_logs():
    block = Block([0, 2])
    block.receipts[0]["status"] = "0x0"
    block.seal()
    del block.receipts[0]["logs"]
    [reply] = parse_response(json.dumps({"result": block.receipts}).encode())
    assert f"0x{compute_receipts_root(reply.receipts).hex()}" == block.header["receiptsRoot"]


def test_number_of_receipts_is_limited(monkeypatch):
    monkeypatch.setattr(responses, "MAX_RECEIPT_COUNT", 1_000)
    assert parse_response(json.dumps({"result": [{"logs": []}] * 1_000}).encode())[0].receipt_count == 1_000
    with pytest.raises(MalformedResponseError, match="more than 1000 receipts"):
        parse_response(json.dumps({"result": [{"logs": []}] * 1_001}).encode())
