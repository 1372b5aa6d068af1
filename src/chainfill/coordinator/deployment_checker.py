"""Shows from the chain's state and logs that a contract was deployed in a block, when a query asks."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

import numpy as np

from chainfill.metastore.deployment_checks import (
    Deployment,
    DeploymentAnswer,
    get_request_key,
    read_answer,
    save_answers,
    take_request,
)
from chainfill.metastore.store import WATCH_RETRY_SECONDS, MetadataStore, MetadataUnavailableError
from chainfill.rpc.calls import Call
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.permits import CallPurpose
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import LogFilter

WATCH_SECONDS = 30.0
CHECK_TIMEOUT_SECONDS = 10.0
SECONDS_PER_CHECK = 0.1
"""Bounds the provider calls that the API's clients can cause."""
MAX_LOG_QUERY_COUNT = 16
"""For the blocks below one deployment. Under a range cap that needs more, the deployment is not shown."""

_JUMPDEST, _PUSH1, _PUSH32 = 0x5B, 0x60, 0x7F
_TERMINATORS = frozenset({0x00, 0x56, 0xF3, 0xFD, 0xFE})
"""STOP, JUMP, RETURN, REVERT and INVALID."""
_DESTRUCTORS = frozenset({0xF2, 0xF4, 0xFF})
"""CALLCODE, DELEGATECALL and SELFDESTRUCT."""


def can_self_destruct(code: bytes) -> bool:
    """Data after a terminator counts as code from its first JUMPDEST on, which errs toward true."""
    offset, is_reachable = 0, True
    while offset < len(code):
        opcode = code[offset]
        if is_reachable and opcode in _DESTRUCTORS:
            return True
        is_reachable = opcode == _JUMPDEST or (is_reachable and opcode not in _TERMINATORS)
        offset += 1 + (opcode - _PUSH1 + 1 if _PUSH1 <= opcode <= _PUSH32 else 0)
    return False


def is_first_deployment(previous_code: object, code: object) -> bool:
    """Code in the block also shows that the node has its state, which some serve as empty once it is pruned.

    A contract that can destroy itself may have existed before, and so may an account that delegates (0xef).
    """
    if previous_code != "0x" or not isinstance(code, str):
        return False
    with contextlib.suppress(ValueError):
        content = bytes.fromhex(code.removeprefix("0x"))
        return content[:1] not in (b"", b"\xef") and not can_self_destruct(content)
    return False


async def _has_no_earlier_logs(endpoint: EndpointClient, deployment: Deployment) -> bool:
    """Other code may have been at the address and destroyed itself, which only its logs show."""
    number, limits = deployment.block_number, endpoint.limits
    first_blocks = range(0, number, limits.max_range or number)
    if limits.history_start or len(first_blocks) > MAX_LOG_QUERY_COUNT:
        return False
    log_filter = LogFilter(None, np.frombuffer(deployment.address, np.uint8).reshape(1, -1))
    calls = [
        log_filter.build_range_call(block, min(block + first_blocks.step, number) - 1)
        for block in first_blocks
    ]
    results = await endpoint.call(calls, is_conclusive)
    return all(result.is_empty_array and result.failure is None for result in results)


async def check_deployment(client: ChainClient, deployment: Deployment) -> bool:
    address, number = f"0x{deployment.address.hex()}", deployment.block_number
    calls = [Call("eth_getCode", (address, hex(block_number))) for block_number in (number - 1, number)]
    for endpoint_index in range(len(client.chain.endpoints)):
        endpoint = client.select_endpoint(endpoint_index, number)
        endpoint.purpose = CallPurpose.DISCOVERY
        with contextlib.suppress(RpcError, TimeoutError):
            async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
                previous_code, code = await endpoint.call(calls, is_conclusive)
                is_first = is_first_deployment(previous_code.value, code.value)
                if is_first and await _has_no_earlier_logs(endpoint, deployment):
                    await endpoint.check_chain_id()
                    if deployment.block_hash is None:
                        return True
                    (header,) = await endpoint.get_headers([number], raises_if_pruned=False)
                    if header is not None and header.hash == deployment.block_hash:
                        return True
    return False


async def _answer_request(store: MetadataStore, client: ChainClient, request: Sequence[Deployment]) -> int:
    """Return the number of checks."""
    chain_key = client.chain.definition.key
    unanswered = [item for item in request if await read_answer(store, chain_key, item) is None]
    results = await asyncio.gather(*(check_deployment(client, item) for item in unanswered))
    if answers := [DeploymentAnswer(*item, time.time()) for item in zip(unanswered, results, strict=True)]:
        await save_answers(store, chain_key, answers)
    return len(answers)


async def check_deployments(store: MetadataStore, client: ChainClient) -> None:
    """Answer the requests of the API servers until cancelled."""
    chain_key = client.chain.definition.key
    while True:
        await store.wait_for_value(get_request_key(chain_key), bool, WATCH_SECONDS)
        try:
            count = await _answer_request(store, client, await take_request(store, chain_key))
            await asyncio.sleep(SECONDS_PER_CHECK * max(1, count))
        except MetadataUnavailableError:
            await asyncio.sleep(WATCH_RETRY_SECONDS)
