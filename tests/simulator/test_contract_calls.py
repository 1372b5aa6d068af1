import pytest
from eth_hash.auto import keccak

from tests.simulator.support import build_call

pytestmark = pytest.mark.slow

DECIMALS, SYMBOL, GET_RESERVES = "0x313ce567", "0x95d89b41", "0x0902f1ac"


def send_call(simulator, last_digits, data, block="latest"):
    reply = simulator.send_rpc(build_call("eth_call", {"to": f"0x{last_digits:0>40}", "data": data}, block))
    return reply["result"] if "result" in reply else reply["error"]["message"]


def test_output_depends_on_the_address_and_the_block(simulator):
    assert send_call(simulator, "10", DECIMALS) == "execution reverted"
    assert send_call(simulator, "11", DECIMALS) == "0x"
    assert int(send_call(simulator, "05", DECIMALS), 16) == 18
    assert send_call(simulator, "ab12", SYMBOL) == "0x" + b"Tab12".ljust(32, b"\0").hex()
    block_hash = simulator.get_block(7)["hash"]
    expected = keccak(bytes.fromhex(f"{5:040}{GET_RESERVES[2:]}{block_hash[2:]}"))
    for block in "0x7", {"blockHash": block_hash, "requireCanonical": True}:
        assert send_call(simulator, "05", GET_RESERVES, block) == f"0x{expected.hex()}"
    assert send_call(simulator, "05", DECIMALS, {"blockHash": f"0x{'ab' * 32}"}) == "header not found"


def test_provider_may_lack_old_state_or_ignore_a_block_hash(simulator):
    simulator.set_provider(state_blocks=128, call_block_hash="ignored")
    assert "missing trie node" in send_call(simulator, "05", DECIMALS, "0x7")
    old_block = {"blockHash": simulator.get_block(7)["hash"]}
    assert send_call(simulator, "05", GET_RESERVES, old_block) == send_call(simulator, "05", GET_RESERVES)
    simulator.set_provider(missing_state_answer="empty")
    assert (
        send_call(simulator, "05", DECIMALS, "0x7")
        == simulator.call("eth_getCode", f"0x{5:040}", "0x7")
        == "0x"
    )
