"""Uses the chain's state to rule out matching logs in many blocks at once."""

from collections.abc import Sequence

from chainfill.model.config.model import Source
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.log_scan import is_conclusive
from chainfill.rpc.parser.values import parse_quantity
from chainfill.rpc.request_context import Call

MAX_ADDRESS_COUNT = 16


async def find_first_deployment(
    client: EndpointClient, sources: Sequence[Source], start_block: int, head_block: int
) -> int:
    """Return `start_block` unless the endpoint's historical state proves a later block."""
    addresses = sorted({f"0x{address.hex()}" for source in sources for address in source.addresses})
    if len(addresses) > MAX_ADDRESS_COUNT or any(source.matches_any_address for source in sources):
        return start_block

    async def is_absent(address: str, block_number: int) -> bool:
        [result] = await client.call([_build_code_call(address, block_number)], is_conclusive)
        return bool(result.value == "0x")

    deployment_block = head_block
    for address in addresses:
        # A system address emits logs without ever having code.
        if not await is_absent(address, start_block) or await is_absent(address, head_block):
            return start_block
        absent_block, middle = start_block, deployment_block - 1
        while middle > absent_block:
            if await is_absent(address, middle):
                absent_block = middle
            else:
                deployment_block = middle
            middle = (absent_block + deployment_block) // 2
    return deployment_block if await _confirm_absence(client, addresses, deployment_block) else start_block


async def find_last_state_change(client: EndpointClient, start_block: int, log_block: int) -> int:
    """Return a block such that none between it and `log_block` has a transaction.

    Each transaction raises a nonce. An idle chain without block rewards otherwise keeps its state root.
    """
    idle_header, log_header = await client.get_headers([log_block - 1, log_block])
    changed_block, unchanged_block = start_block - 2, log_block - 1
    # Roots that a block with logs leaves unchanged are placeholders, or those of earlier blocks.
    if idle_header and log_header and idle_header.state_root != log_header.state_root:
        while (middle := (changed_block + unchanged_block) // 2) > changed_block:
            [header] = await client.get_headers([middle])
            if header is not None and header.state_root == idle_header.state_root:
                unchanged_block = middle
            else:
                changed_block = middle
    return unchanged_block


async def _confirm_absence(client: EndpointClient, addresses: list[str], deployment_block: int) -> bool:
    """Some nodes answer zeros for pruned state, so the batch must show the nonce and funds of a sender."""
    [block] = await client.call([Call("eth_getBlockByNumber", (hex(deployment_block), True))])
    previous_block = deployment_block - 1
    try:
        # Rollups put a system transaction first, whose sender has no balance.
        transactions = block.value["transactions"]
        sender = transactions[-1]["from"]
        expected_nonce = next(
            parse_quantity(entry["nonce"]) for entry in transactions if entry["from"] == sender
        )
        nonce, balance, *codes = await client.call(
            [
                Call("eth_getTransactionCount", (sender, hex(previous_block))),
                Call("eth_getBalance", (sender, hex(previous_block))),
                *(_build_code_call(address, previous_block) for address in addresses),
            ],
            is_conclusive,
        )
        has_state = parse_quantity(nonce.value) == expected_nonce and int(balance.value, 16) > 0
    except (LookupError, TypeError, ValueError):
        return False
    return has_state and all(result.value == "0x" for result in codes)


def _build_code_call(address: str, block_number: int) -> Call:
    return Call("eth_getCode", (address, hex(block_number)))
