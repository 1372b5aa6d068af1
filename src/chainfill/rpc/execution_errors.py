"""Tells the errors of `eth_call` that the contract has caused from those of the node.

The first kind is a result, which is stored for good. So only known wordings count, and any doubt makes an
error a failure of the request. See journal/contract-calls.md.
"""

import re
from typing import Any, NamedTuple

import msgspec

from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import Failure, classify_error

REVERTED, OUT_OF_GAS = "reverted", "out of gas"
MAX_REASON_LENGTH = 200
_REVERT_CODE = 3
_VM_ERROR_CODE = -32_015
_REFUSAL_CODES = frozenset(
    {402, 429, -32_005, -32_007, -32_012, -32_014, -32_016, -32_029, -32_090, -32_600, -32_601, -32_700}
)
"""Providers use these for limits and malformed requests, and no known node for a contract's failure."""
_ERROR_SELECTOR, _PANIC_SELECTOR = bytes.fromhex("08c379a0"), bytes.fromhex("4e487b71")

_WRAPPER = re.compile(
    r"(?:(?:err(?:or)?|evm error|vm exception while processing transaction|vm execution error)\b[:.]? *"
    r"|rpc error: code = \w+ desc = )+",
    re.IGNORECASE,
)
_REVERT = re.compile(
    r"(?:execution |transaction )?revert(?:ed)?(?: without a reason.*|$|[:,.] *| (?!to ))(?P<reason>.*)",
    re.IGNORECASE | re.DOTALL,
)
_HALTS = [
    (name, re.compile(pattern, re.IGNORECASE))
    for name, pattern in (
        ("invalid opcode", r"invalid ?(fe|ef)?opcode|opcodenotfound|notactivated|bad ?instruction"),
        ("invalid jump", r"invalid ?jump|bad jump"),
        ("stack underflow", r"stack ?underflow"),
        ("stack overflow", r"stack limit reached|stackoverflow|out of stack"),
        # A precompile's failure returns to the calling contract, so it ends a call only if the node aborts.
        (OUT_OF_GAS, r"out ?of ?gas(?!.*precompile)|gas uint64 overflow|(memory(limit)?|invalidoperand)oog"),
        ("precompile error", r"precompileerror"),
        ("return data out of bounds", r"return data out of bounds|outofoffset"),
    )
]
MISSING_STATE = re.compile(
    r"trie ?node|\bstate\b.{0,80}(unavailable|not (available|found)|pruned|missing|discarded)"
    r"|(no|missing|historical) state|archive|pruned|pruning|old data",
    re.IGNORECASE,
)
_NODE_FAILURE = re.compile(r"execution aborted|timed? ?out|deadline exceeded|header not found", re.IGNORECASE)
_HEX_DATA = re.compile(r"(?:reverted |err: )?0x((?:[0-9a-f]{2})*)(?: \(supplied gas \d+\))?", re.IGNORECASE)


class ExecutionError(NamedTuple):
    """The `value` of a call that has reverted or halted."""

    description: str


def read_execution_error(error: Any) -> ExecutionError | None:
    """Return None unless the `error` member of a reply shows that the contract's code has failed."""
    if not isinstance(error, dict) or not isinstance(message := error.get("message"), str):
        return None
    code, data = error.get("code"), error.get("data")
    data = data.get("data") if isinstance(data, dict) else data
    detail = data if isinstance(data, str) else ""
    match = _HEX_DATA.fullmatch(detail)
    revert_data = bytes.fromhex(match[1]) if match else b""
    text = _remove_wrappers(message)
    if code == _VM_ERROR_CODE and not text:
        # Nethermind and OpenEthereum have one message for all errors, and the cause in `data`.
        text = REVERTED if match else _remove_wrappers(detail.partition(" (supplied gas")[0])
    revert = _REVERT.match(text)
    if revert_data and (revert or code == _REVERT_CODE):
        return ExecutionError(describe_revert(revert_data))
    details = f"{message} {'' if error.get('data') is None else msgspec.json.encode(error['data']).decode()}"
    if MISSING_STATE.search(details) or (code != _REVERT_CODE and _NODE_FAILURE.search(details)):
        return None
    if revert:
        return ExecutionError(_format_revert("" if revert["reason"] == "0x" else revert["reason"]))
    return next((ExecutionError(name) for name, pattern in _HALTS if pattern.match(text)), None)


def classify_call_error(error: Any, status: int, retry_after: float) -> Failure:
    """Like `classify_error`, for an error of `eth_call` whose text a contract may have chosen."""
    failure = classify_error(error, status, retry_after)
    code = error.get("code") if isinstance(error, dict) else None
    if status in (401, 402, 403, 413, 429) or (isinstance(code, int) and code in _REFUSAL_CODES):
        return failure
    return Failure(Outcome.UNKNOWN_ERROR, failure.message)


def is_revert_data(output: bytes) -> bool:
    """Before version 1.9.15, geth returned the data of a revert as the result."""
    return len(output) % 32 == 4 and output[:4] in (_ERROR_SELECTOR, _PANIC_SELECTOR)


def describe_revert(data: bytes) -> str:
    if data[:4] == _ERROR_SELECTOR and len(data) >= 68 + (length := int.from_bytes(data[36:68])):
        return _format_revert(data[68 : 68 + length].decode(errors="replace"))
    if data[:4] == _PANIC_SELECTOR and len(data) == 36:
        return _format_revert(f"panic {int.from_bytes(data[4:]):#04x}")
    return _format_revert(f"0x{data[:MAX_REASON_LENGTH].hex()}")


def _format_revert(reason: str) -> str:
    printable = "".join(item if item.isprintable() else "\ufffd" for item in reason[:MAX_REASON_LENGTH])
    return f"{REVERTED}: {printable}" if printable else REVERTED


def _remove_wrappers(text: str) -> str:
    wrapper = _WRAPPER.match(text := text.strip())
    return text[wrapper.end() :] if wrapper else text
