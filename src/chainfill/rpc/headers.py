"""Block headers as `eth_getBlockByNumber` returns them."""

from typing import Any

from msgspec import Struct

from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.request_context import Call, CallResult

BLOOM_BYTES = 256


class BlockHeader(Struct, frozen=True):
    number: int
    hash: bytes
    parent_hash: bytes
    timestamp: int
    logs_bloom: bytes | None = None
    """None when it is absent, all zeros or all ones: some chains send those whatever the block holds."""
    has_transactions: bool = True
    state_root: str = ""


def build_header_call(block: int | str) -> Call:
    return Call("eth_getBlockByNumber", (hex(block) if isinstance(block, int) else block, False))


def is_block_missing(result: CallResult) -> bool:
    return result.value is None if result.failure is None else result.failure.outcome is Outcome.UNKNOWN_BLOCK


def parse_header(value: Any, expected_block: int | str) -> BlockHeader:
    """Raises `InvalidResponseError`."""
    try:
        bloom = bytes.fromhex((value.get("logsBloom") or "").removeprefix("0x"))
        header = BlockHeader(
            parse_quantity(value["number"]),
            _parse_hash(value["hash"]),
            _parse_hash(value["parentHash"]),
            parse_quantity(value["timestamp"]),
            bloom if len(bloom) == BLOOM_BYTES and bloom.strip(b"\0") and bloom.strip(b"\xff") else None,
            value.get("transactions") != [],
            str(value.get("stateRoot")),
        )
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InvalidResponseError(
            f"the header of block {expected_block} is invalid: {error!r:.100}"
        ) from None
    if isinstance(expected_block, int) and header.number != expected_block:
        raise InvalidResponseError(f"asked for block {expected_block}, received block {header.number}")
    return header


def parse_quantity(value: Any) -> int:
    """Raises `TypeError` or `ValueError`."""
    quantity = value if type(value) is int else int(value, 16)
    if not 0 <= quantity < 1 << 63:
        raise ValueError("a quantity is out of range")
    return quantity


def _parse_hash(value: str) -> bytes:
    block_hash = bytes.fromhex(value.removeprefix("0x"))
    if len(block_hash) != 32:
        raise ValueError(f"a hash has {len(block_hash)} bytes")
    return block_hash
