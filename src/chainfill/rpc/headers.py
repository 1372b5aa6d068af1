"""Block headers as `eth_getBlockByNumber` returns them."""

import binascii
import contextlib
from typing import Any

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.parser.values import normalize_timestamp, parse_bytes, parse_quantity
from chainfill.rpc.request_context import Call, CallResult

BLOOM_BYTES = 256
ZERO_HASH = bytes(32)

_CHECKSUM_FACTORS = np.array([pow(0x9E3779B1, power, 1 << 32) for power in range(1, 9)], np.uint32)
"""Odd, so that any change within 4 aligned bytes changes the checksum."""

BlockReference = int | str | bytes
"""A number, a tag or a hash."""


class BlockHeader(Struct, frozen=True):
    number: int
    hash: bytes
    parent_hash: bytes
    timestamp: int
    logs_bloom: bytes | None = None
    """None when it is absent, all zeros or all ones: some chains send those whatever the block holds."""
    has_transactions: bool = True
    state_root: str = ""
    transaction_count: int | None = None
    is_skipped: bool = False
    """The chain has no block with this number. Both hashes are then that of the last block below it."""
    receipts_root: bytes | None = None
    """None when it is absent, zero or unreadable. Like the bloom, also if it is of earlier blocks."""
    transaction_checksums: bytes | None = None
    """Of the listed hashes, from `compute_checksums`. None when the list is absent or unreadable."""
    is_announced: bool = False
    """It is from `newHeads`, whose fields some nodes fill with placeholders. So it is only a hint."""


def build_skipped_header(number: int, parent_hash: bytes, timestamp: int) -> BlockHeader:
    return BlockHeader(number, parent_hash, parent_hash, timestamp, has_transactions=False, is_skipped=True)


def build_header_call(block: BlockReference) -> Call:
    if isinstance(block, bytes):
        return Call("eth_getBlockByHash", (f"0x{block.hex()}", False))
    return Call("eth_getBlockByNumber", (hex(block) if isinstance(block, int) else block, False))


def is_block_missing(result: CallResult) -> bool:
    return result.value is None if result.failure is None else result.failure.outcome is Outcome.UNKNOWN_BLOCK


def parse_header(value: Any, block: BlockReference) -> BlockHeader:
    """The result may have another number than the requested `block`. Raises `InvalidResponseError`."""
    try:
        number = parse_quantity(value["number"])
        # With Avalanche's deferred execution (ACP-194), the root and the bloom are of the settled blocks.
        commitments = value if value.get("settledHeight") is None else {}
        return BlockHeader(
            number,
            parse_bytes(value["hash"], 32),
            _parse_parent_hash(value.get("parentHash"), number),
            normalize_timestamp(parse_quantity(value["timestamp"])),
            _parse_bloom(commitments.get("logsBloom")),
            value.get("transactions") != [],
            str(value.get("stateRoot")),
            len(hashes) if isinstance(hashes := value.get("transactions"), list) else None,
            receipts_root=_parse_root(commitments.get("receiptsRoot")),
            transaction_checksums=_parse_transactions(hashes),
        )
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        name = f"0x{block.hex()}" if isinstance(block, bytes) else block
        raise InvalidResponseError(f"the header of block {name} is invalid: {error!r:.100}") from None


def parse_announcement(value: Any) -> BlockHeader:
    """A list of transactions is ignored, since it may always be empty. Raises `InvalidResponseError`."""
    header = parse_header(value, "announced by newHeads")
    return structs.replace(
        header, has_transactions=True, transaction_count=None, transaction_checksums=None, is_announced=True
    )


def _parse_parent_hash(value: Any, number: int) -> bytes:
    """An empty hash marks a chain's first block. Above block 1, null may mean that the parent is pruned."""
    has_no_parent = number == 0 or value in ("", "0x", "0x0") or (number == 1 and value is None)
    return ZERO_HASH if has_no_parent else parse_bytes(value, 32)


def _parse_bloom(value: Any) -> bytes | None:
    with contextlib.suppress(ValueError):
        bloom = parse_bytes(value, BLOOM_BYTES)
        return bloom if bloom.strip(b"\0") and bloom.strip(b"\xff") else None
    return None


def _parse_root(value: Any) -> bytes | None:
    with contextlib.suppress(ValueError):
        return None if (root := parse_bytes(value, 32)) == ZERO_HASH else root
    return None


def _parse_transactions(hashes: Any) -> bytes | None:
    if isinstance(hashes, list):
        with contextlib.suppress(TypeError, ValueError):
            texts = np.frombuffer("".join(hashes).encode(), np.uint8).reshape(len(hashes), len("0x") + 64)
            content = binascii.unhexlify(texts[:, len("0x") :].tobytes())
            return compute_checksums(np.frombuffer(content, np.int64).reshape(-1, 4)).tobytes()
    return None


def compute_checksums(hashes: NDArray[np.int64]) -> NDArray[np.uint32]:
    """Reduce each row of 32 bytes to 4, since headers are held in bulk."""
    checksums: NDArray[np.uint32] = hashes.view(np.uint32) @ _CHECKSUM_FACTORS
    return checksums
