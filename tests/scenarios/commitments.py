"""Blooms and `receiptsRoot`, written from the Yellow Paper and independent of the indexer's code."""

from functools import cache
from itertools import groupby

from eth_hash.auto import keccak


@cache
def _compute_bits(value):
    digest = keccak(decode_hex(value))
    return sum({1 << (digest[offset] % 8 * 256 + digest[offset + 1]) for offset in (0, 2, 4)})


def compute_bloom(values):
    """`values` are addresses and topics in hex."""
    bloom = 0
    for value in values:
        bloom |= _compute_bits(value)
    return bloom


def format_bloom(bloom):
    return "0x" + bloom.to_bytes(256).hex()


def decode_hex(text):
    return bytes.fromhex(text[2:])


def encode_rlp(item):
    if isinstance(item, int):
        item = item.to_bytes((item.bit_length() + 7) // 8)
    if isinstance(item, list):
        payload, offset = b"".join(map(encode_rlp, item)), 0xC0
    elif len(item) == 1 and item[0] < 0x80:
        return item
    else:
        payload, offset = item, 0x80
    if len(payload) < 56:
        return bytes([offset + len(payload)]) + payload
    size = (len(payload).bit_length() + 7) // 8
    return bytes([offset + 55 + size]) + len(payload).to_bytes(size) + payload


def _encode_path(nibbles, is_leaf):
    flags = 2 * is_leaf + len(nibbles) % 2
    return bytes.fromhex(f"{flags}{'' if len(nibbles) % 2 else '0'}{nibbles}")


def _build_node(items):
    """`items` are sorted pairs of a key in hex and a value. A receipt is too long to be inlined."""
    if len(items) == 1:
        return [_encode_path(items[0][0], is_leaf=True), items[0][1]]
    first_key, last_key = items[0][0], items[-1][0]
    if shared_count := next(index for index, nibble in enumerate(first_key) if nibble != last_key[index]):
        return [_encode_path(first_key[:shared_count], is_leaf=False), _hash_node(items, shared_count)]
    children = [b""] * 17
    for nibble, group in groupby(items, key=lambda item: item[0][0]):
        children[int(nibble, 16)] = _hash_node(group, 1)
    return children


def _hash_node(items, skipped_count=0):
    return keccak(encode_rlp(_build_node([(key[skipped_count:], value) for key, value in items])))


def _encode_receipt(receipt):
    logs = [
        [decode_hex(log["address"]), list(map(decode_hex, log["topics"])), decode_hex(log["data"])]
        for log in receipt["logs"]
    ]
    fields = [int(receipt["status"], 16), int(receipt["cumulativeGasUsed"], 16)]
    prefix = int(receipt["type"], 16).to_bytes().lstrip(b"\0")
    return prefix + encode_rlp([*fields, decode_hex(receipt["logsBloom"]), logs])


def compute_receipts_root(receipts):
    """`receipts` are JSON-RPC objects of Ethereum's transaction types."""
    items = sorted((encode_rlp(index).hex(), _encode_receipt(item)) for index, item in enumerate(receipts))
    return "0x" + (_hash_node(items) if items else keccak(encode_rlp(b""))).hex()
