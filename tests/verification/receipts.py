"""Builds blocks as JSON, with roots from a plain recursive trie over pyrlp."""

import json
from itertools import takewhile
from random import Random

import rlp
from eth_hash.auto import keccak

from chainfill.rpc.headers import parse_header
from chainfill.rpc.parser.receipts import convert_receipts
from chainfill.rpc.parser.responses import parse_response
from chainfill.verification.blocks import verify_block
from chainfill.verification.profiles import extend_profile, get_known_profile
from tests.scenarios.commitments import compute_bloom, decode_hex, format_bloom

NUMBER = 20_000_000
UNKNOWN_CHAIN = 424_242


def format_bytes(random, size):
    return f"0x{random.randbytes(size).hex()}"


def compute_logs_bloom(logs):
    return format_bloom(compute_bloom(value for log in logs for value in (log["address"], *log["topics"])))


def encode_receipt(receipt):
    logs = [
        [decode_hex(log["address"]), list(map(decode_hex, log["topics"])), decode_hex(log["data"])]
        for log in receipt["logs"]
    ]
    outcome = decode_hex(receipt["root"]) if "root" in receipt else int(receipt["status"], 16)
    fields = [outcome, int(receipt["cumulativeGasUsed"], 16), decode_hex(receipt["logsBloom"]), logs]
    if "depositReceiptVersion" in receipt:
        fields += [int(receipt[key], 16) for key in ("depositNonce", "depositReceiptVersion")]
    if "baseFee" in receipt:
        fields.append(int(receipt["baseFee"], 16))
    return int(receipt["type"], 16).to_bytes().lstrip(b"\0") + rlp.encode(fields)


def build_node(items, depth):
    """`items` maps keys in hex to values, and its keys share `depth` digits."""
    columns = takewhile(lambda digits: len(set(digits)) == 1, zip(*items, strict=False))
    path = "".join(digits[0] for digits in columns)[depth:]
    prefix = f"{2 * (len(items) == 1) + len(path) % 2}{'' if len(path) % 2 else '0'}"
    if len(items) == 1:
        return rlp.encode([bytes.fromhex(prefix + path), *items.values()])
    if path:
        return rlp.encode([bytes.fromhex(prefix + path), keccak(build_node(items, depth + len(path)))])
    groups = [{key: items[key] for key in items if key[depth] == digit} for digit in "0123456789abcdef"]
    return rlp.encode([*(keccak(build_node(group, depth + 1)) if group else b"" for group in groups), b""])


def compute_trie_root(values):
    items = {rlp.encode(index).hex(): value for index, value in enumerate(values)}
    return f"0x{keccak(build_node(items, 0) if items else rlp.encode(b'')).hex()}"


class Block:
    """`header` and `receipts` are JSON-RPC objects that a test may edit."""

    def __init__(self, log_counts=(2, 0, 3, 1), seed=0, number=NUMBER, data_sizes=(0, 1, 32, 55, 56, 300)):
        random = self.random = Random(seed)
        self.header = {
            "number": hex(number),
            "hash": format_bytes(random, 32),
            "parentHash": format_bytes(random, 32),
            "timestamp": hex(1_700_000_000),
        }
        self.receipts = []
        for log_count in log_counts:
            self.add_receipt([random.choice(data_sizes) for _ in range(log_count)])
        self.seal()

    @property
    def logs(self):
        return [log for receipt in self.receipts for log in receipt["logs"]]

    def add_receipt(self, data_sizes, **fields):
        random, index = self.random, len(self.receipts)
        position = {
            "blockNumber": self.header["number"],
            "blockHash": self.header["hash"],
            "transactionHash": fields.get("transactionHash") or format_bytes(random, 32),
            "transactionIndex": hex(index),
        }
        first_log_index = len(self.logs) if data_sizes else 0
        logs = [
            position
            | {
                "address": format_bytes(random, 20),
                "topics": [format_bytes(random, 32) for _ in range(random.randrange(5))],
                "data": format_bytes(random, size),
                "logIndex": hex(first_log_index + offset),
            }
            for offset, size in enumerate(data_sizes)
        ]
        receipt = position | {
            "type": hex(random.randrange(5)),
            "status": hex(bool(logs) or random.randrange(2)),
            "cumulativeGasUsed": hex(30_000 * (index + 1)),
            "logs": logs,
            "logsBloom": compute_logs_bloom(logs),
        }
        self.receipts.append(receipt | fields)

    def seal(self):
        """Make the header commit to the present receipts."""
        self.header |= {
            "transactions": [receipt["transactionHash"] for receipt in self.receipts],
            "logsBloom": compute_logs_bloom(self.logs),
            "receiptsRoot": compute_trie_root(map(encode_receipt, self.receipts)),
        }
        return self


def parse_receipts(receipts):
    [reply] = parse_response(json.dumps({"result": receipts}).encode())
    return reply.receipts or convert_receipts(receipts)


def parse_block(header, receipts):
    return parse_header(header, "latest"), parse_receipts(receipts)


def learn_profile(header, receipts, chain_id=UNKNOWN_CHAIN, profile=None):
    profile, block = profile or get_known_profile(chain_id), parse_block(header, receipts)
    return extend_profile(profile, chain_id, *block, verify_block(*block, profile))
