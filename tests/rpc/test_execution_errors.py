import eth_abi
import pytest

from chainfill.rpc.execution_errors import read_execution_error


def encode_reason(text):
    return "0x08c379a0" + eth_abi.encode(["string"], [text]).hex()


@pytest.mark.parametrize(
    ("code", "message", "data", "expected"),
    [
        (-32000, "execution reverted", None, "reverted"),
        (3, "execution reverted", "0x", "reverted"),
        (3, "execution reverted: no", encode_reason("no"), "reverted: no"),
        (3, "execution reverted: x", encode_reason("missing trie node"), "reverted: missing trie node"),
        (3, "execution reverted: rate limit exceeded", None, "reverted: rate limit exceeded"),
        (3, "execution reverted: timeout", None, "reverted: timeout"),
        (3, "execution reverted", encode_reason("a\0b"), "reverted: a\ufffdb"),
        (3, "execution reverted: assert(false)", f"0x4e487b71{1:064x}", "reverted: panic 0x01"),
        (3, "execution reverted", "0xdf2d9b42", "reverted: 0xdf2d9b42"),
        (-32000, "Execution reverted", None, "reverted"),
        (-32000, "rpc error: code = Internal desc = execution reverted", None, "reverted"),
        (-32000, "VM Exception while processing transaction: revert", None, "reverted"),
        (-32603, "Error: Transaction reverted without a reason string", {"data": "0x"}, "reverted"),
        (-32015, "VM execution error.", "revert", "reverted"),
        (-32015, "VM execution error.", "Reverted 0x", "reverted"),
        (-32015, "VM execution error.", "Reverted 0x7a933234", "reverted: 0x7a933234"),
        (-32015, "VM execution error.", "err: revert (supplied gas 36000000)", "reverted"),
        (-32015, "VM execution error.", "err: 0xdf2d9b42 (supplied gas 36000000)", "reverted: 0xdf2d9b42"),
        (-32015, "VM execution error.", "Bad jump destination 2", "invalid jump"),
        (-32015, "VM execution error.", "Bad instruction fd", "invalid opcode"),
        (-32000, "invalid opcode: INVALID", None, "invalid opcode"),
        (-32000, "invalid jump destination", None, "invalid jump"),
        (-32003, "EVM error: InvalidJump", None, "invalid jump"),
        (-32603, "EVM error InvalidFEOpcode", None, "invalid opcode"),
        (-32000, "stack underflow (0 <=> 1)", None, "stack underflow"),
        (-32000, "out of gas", None, "out of gas"),
    ],
)
def test_failure_of_the_contract_is_a_result(code, message, data, expected):
    assert read_execution_error({"code": code, "message": message, "data": data}).description == expected


@pytest.mark.parametrize(
    ("code", "message", "data"),
    [
        (-32000, "missing trie node 6e2f (path ) state 0x6e2f is not available, not found", None),
        (-32000, "execution reverted: missing trie node", None),
        (-32000, "execution reverted", "historical state is unavailable"),
        (-32000, "execution aborted (timeout = 5s)", None),
        (-32000, "header not found", None),
        (-32015, "VM execution error.", None),
        (-32015, "VM execution error.", "Missing node abc"),
        (-32603, "internal error", "0x1234"),
        (-32603, "upstream failed and the request was reverted to the queue", None),
        (-32000, "reverting to a backup node", None),
        (-32000, "insufficient funds for gas * price + value", None),
        (3, "internal error", None),
        (429, "Too Many Requests", None),
        (3, None, None),
    ],
)
def test_failure_of_the_node_is_no_result(code, message, data):
    assert read_execution_error({"code": code, "message": message, "data": data}) is None
