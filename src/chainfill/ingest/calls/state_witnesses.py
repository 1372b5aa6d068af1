"""Calls whose answer shows that a backend has the state of a block.

Some nodes treat pruned state as empty. A call then reverts or returns nothing, and no account has code or a
nonce. So any account that has one is a witness.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from chainfill.ingest.calls.block_probe import BlockParameter
from chainfill.ingest.calls.requests import CallRequest
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive

_CODE, _NONCE = "eth_getCode", "eth_getTransactionCount"


class Witness(NamedTuple):
    method: str
    address: str

    def build_call(self, block: BlockParameter) -> Call:
        return Call(self.method, (self.address, block))


def shows_state(value: Any) -> bool:
    """Tell whether `value`, the result of a witness, is code or a positive nonce."""
    return isinstance(value, str) and value.startswith("0x") and value[2:].strip("0") != ""


def get_emitter_witness(request: CallRequest) -> Witness:
    return Witness(_CODE, f"0x{request.emitter.hex()}")


async def find_other_witnesses(
    client: EndpointClient, request: CallRequest, requests: Sequence[CallRequest]
) -> list[Witness]:
    """For an emitter without code, such as one that has destroyed itself.

    They are the nearest other emitter of `requests`, and the sender of the block's last transaction.
    """
    others = (item for item in requests if item.emitter != request.emitter)
    nearest = min(others, key=lambda item: abs(item.block_number - request.block_number), default=None)
    witnesses = [get_emitter_witness(nearest)] if nearest else []
    call = Call("eth_getBlockByNumber", (hex(request.block_number), True))
    [result] = await client.call([call], is_conclusive)
    match result.value:
        case {"transactions": [*_, {"from": str(sender)}]}:
            witnesses.append(Witness(_NONCE, sender))
    return witnesses
