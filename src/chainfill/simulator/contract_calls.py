"""`eth_call` and `eth_getCode`. No code runs: each output is a function of the call and its block."""

import asyncio
from typing import Any

from eth_hash.auto import keccak

from chainfill.simulator.blocks import find_block_by_hash, find_block_by_number
from chainfill.simulator.columns import BLOCK_SLOT, compute_hash, pack_word
from chainfill.simulator.dialects import RefusalError
from chainfill.simulator.filters import parse_hex_values
from chainfill.simulator.runtime import Backend

REVERTING, EMPTY, LEGACY = range(3)
"""The kinds of accounts, by the last hex digit of the address. A legacy token has a `bytes32` symbol."""
_DECIMALS, _SYMBOL = (keccak(signature)[:4] for signature in (b"decimals()", b"symbol()"))


def compute_output(address: bytes, data: bytes, block_hash: bytes) -> bytes | None:
    """Return None for a revert."""
    kind = address[-1] % 16
    if kind in (REVERTING, EMPTY):
        return b"" if kind == EMPTY else None
    if data == _DECIMALS:
        return (6, 8, 18)[address[-1] % 3].to_bytes(32)
    if data == _SYMBOL:
        symbol = f"T{address[-2:].hex()}".encode()
        return (b"" if kind == LEGACY else (32).to_bytes(32) + len(symbol).to_bytes(32)) + symbol.ljust(
            32, b"\0"
        )
    return keccak(address + data + block_hash)


async def execute_call(backend: Backend, call: Any, block: Any) -> str:
    if not isinstance(call, dict) or not isinstance(text := call.get("data", call.get("input", "0x")), str):
        raise RefusalError("invalid_params", detail="expected a call object")
    address = parse_hex_values([str(call.get("to"))], 20)
    data = parse_hex_values([text], len(text) // 2 - 1)
    if (block_hash := _find_state(backend, block)) is None:
        return "0x"
    await asyncio.sleep(backend.provider.call_latency_ms / 1000)
    if (output := compute_output(address, data, block_hash)) is None:
        raise RefusalError("reverted")
    return f"0x{output.hex()}"


def get_code(backend: Backend, address: Any, block: Any) -> str:
    parse_hex_values([str(address)], 20)
    return "0x" if _find_state(backend, block) is None else "0x6080"


def _find_state(backend: Backend, parameter: Any) -> bytes | None:
    """Return the hash of the block, or None if its state is pruned and the provider hides that."""
    provider = backend.provider
    if not isinstance(parameter, dict):
        found = find_block_by_number(backend, parameter or "latest")
    elif provider.call_block_hash == "error":
        raise RefusalError("invalid_params", detail="cannot unmarshal object into Go value of type string")
    elif provider.call_block_hash == "ignored":
        found = backend.view, backend.head
    else:
        found = find_block_by_hash(backend, parameter.get("blockHash"))
        if found and found[0] is not backend.view and parameter.get("requireCanonical"):
            raise RefusalError("not_canonical")
    if found is None:
        raise RefusalError("header_not_found")
    view, number = found
    if provider.state_blocks is not None and number <= backend.head - provider.state_blocks:
        if provider.missing_state_answer == "error":
            raise RefusalError("missing_state")
        return None
    return pack_word(compute_hash(view.chain.seed, view.get_branch(number), number, BLOCK_SLOT))
