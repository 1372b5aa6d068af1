"""Recorded blocks of five chains."""

import gzip
import json

import pytest

from chainfill.rpc.headers import parse_header
from chainfill.verification.blocks import verify_block
from chainfill.verification.verdicts import Mismatch, Proven
from tests.verification.receipts import UNKNOWN_CHAIN, learn_profile, parse_block

CHAIN_IDS = {"ethereum": 1, "optimism": 10, "polygon": 137, "base": 8_453, "arbitrum": 42_161}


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
