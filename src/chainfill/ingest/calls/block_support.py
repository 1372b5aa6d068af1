"""Learns how an endpoint treats the block parameter of `eth_call`.

Some answer every call from their latest state. An endpoint that executes the block probe shows the block
that it has used, in each batch. Any other one must accept a block by its number, and refuse a block that
does not exist in the form in which calls name their blocks.

An error may also be an outage. So a probe counts as refused only if it fails again and again, while an
ordinary call between each two attempts succeeds.
"""

import asyncio
import math
import re
import secrets
import time

from chainfill.ingest.calls.block_probe import BlockParameter, build_probe_call, read_probed_block
from chainfill.ingest.calls.requests import CallRequest
from chainfill.model.abi.call_rows import ADDRESS_SIZE
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import Failure

PROBE_LIFETIME_SECONDS, PROBE_RETRY_SECONDS = 600.0, 60.0
TRANSIENT_OUTCOMES = Outcome.RATE_LIMITED, Outcome.BATCH_TOO_LARGE, Outcome.TIMEOUT
_ABSENT_BLOCK_DISTANCE = 1 << 30
_CALIBRATION_DEPTH = 3
_REFUSAL_COUNT = 4


class BatchFailedError(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class BlockSupport:
    def __init__(self, selector: bytes, uses_latest: bool) -> None:
        self.ignores_hash = False
        self.probe_offset: int | None = None
        """1 if calls run in a new block on top of the requested one, else 0. None without the block probe."""
        self._selector = selector
        self._uses_latest = uses_latest
        self._control_key = b""
        """A call to the zero address, which has no code."""
        self._lock = asyncio.Lock()
        self._expiry_time = -math.inf
        self._has_accepted_number = self._has_refused_absent_number = False

    def build_call(self, key: bytes, block: BlockParameter) -> Call:
        data = self._selector + key[ADDRESS_SIZE:]
        return Call("eth_call", ({"to": f"0x{key[:ADDRESS_SIZE].hex()}", "data": f"0x{data.hex()}"}, block))

    async def refresh(self, client: EndpointClient, request: CallRequest) -> None:
        async with self._lock:
            if time.monotonic() < self._expiry_time:
                return
            absent_hash = name_hash(secrets.token_bytes(32))
            self._control_key = bytes(ADDRESS_SIZE) + request.key[ADDRESS_SIZE:]
            results = [await self._send_probe(client, self.build_call(self._control_key, absent_hash))]
            # A gateway may crash on the parameter, which looks like an outage, so numbers are tried.
            self.ignores_hash = results[0].value is not None or not is_final(results[0])
            if not self._uses_latest:
                results.append(await self._calibrate_probe(client))
            self._has_accepted_number = self._has_refused_absent_number = False
            lifetime = PROBE_LIFETIME_SECONDS if all(map(is_final, results)) else PROBE_RETRY_SECONDS
            self._expiry_time = time.monotonic() + lifetime

    async def check_numbers(self, client: EndpointClient, request: CallRequest, uses_numbers: bool) -> None:
        """Raise `BatchFailedError` unless the endpoint may be asked for the block of `request`."""
        if self._uses_latest or self.probe_offset is not None:
            return
        async with self._lock:
            if uses_numbers and not self._has_refused_absent_number:
                number = request.block_number + _ABSENT_BLOCK_DISTANCE
                result = await self._send_probe(client, self.build_call(request.key, hex(number)))
                if result.failure is None:
                    cause = f"it answers for block {number}, which does not exist"
                    raise BatchFailedError(_describe_latest_state(cause))
                self._has_refused_absent_number = True
            if not (uses_numbers or self._has_accepted_number):
                result = await _send_call(client, self.build_call(request.key, hex(request.block_number)))
                if result.failure is not None:
                    raise BatchFailedError(result.failure)
                self._has_accepted_number = True

    def check_probe(self, block_number: int, result: CallResult) -> None:
        """Raise `BatchFailedError` unless `result`, of the block probe for `block_number`, fits it."""
        if (shown := read_probed_block(result.value)) is None:
            cause = f"missing state: it does not show in which block it executes calls for {block_number}"
            raise BatchFailedError(result.failure or Failure(Outcome.PRUNED, cause))
        if shown > block_number + (self.probe_offset or 0):
            cause = f"it executes a call for block {block_number} in block {shown}"
            raise BatchFailedError(_describe_latest_state(cause))

    async def _send_probe(self, client: EndpointClient, call: Call) -> CallResult:
        """Return a failure only if it is the endpoint's answer to `call`. Raises `BatchFailedError`."""
        for _ in range(_REFUSAL_COUNT - 1):
            if (result := await _send_without_penalty(client, call)).failure is None:
                return result
            if failure := (await _send_call(client, self.build_call(self._control_key, "latest"))).failure:
                raise BatchFailedError(failure)
        return await _send_without_penalty(client, call)

    async def _calibrate_probe(self, client: EndpointClient) -> CallResult:
        result = await self._send_probe(client, build_probe_call("latest"))
        if (head := read_probed_block(result.value)) is not None:
            number = max(0, head - _CALIBRATION_DEPTH)
            result = await self._send_probe(client, build_probe_call(hex(number)))
            if (shown := read_probed_block(result.value)) is not None and shown >= number:
                self.probe_offset = int(shown == number + 1 < head)
            elif shown is not None and await _shows_one_block(client, number):
                self.probe_offset = (
                    0  # It ignores the block, and the second probe has reached a lagging backend.
                )
            else:
                self.probe_offset = None  # The numbers are a parent chain's.
        elif is_final(result):
            self.probe_offset = None
        return result


def name_hash(block_hash: bytes) -> BlockParameter:
    """Without `requireCanonical`, older versions of erigon use the canonical block of that height."""
    return {"blockHash": f"0x{block_hash.hex()}", "requireCanonical": True}


def is_transient(failure: Failure) -> bool:
    """Tell whether `failure` says nothing about the call. A JSON-RPC error's message has its code."""
    is_reply = re.match(r"(HTTP \d+, )?code ", failure.message) is not None
    return failure.outcome in TRANSIENT_OUTCOMES or (failure.outcome is Outcome.UNAVAILABLE and not is_reply)


def is_final(result: CallResult) -> bool:
    return result.failure is None or not is_transient(result.failure)


async def _shows_one_block(client: EndpointClient, number: int) -> bool:
    """Tell whether one backend runs the probes for `latest` and far below `number` in the same block."""
    results = await client.call([build_probe_call("latest"), build_probe_call(hex(number // 2))], is_final)
    if failure := results[0].failure:
        raise BatchFailedError(failure)
    return read_probed_block(results[0].value) == read_probed_block(results[1].value)


async def _send_without_penalty(client: EndpointClient, call: Call) -> CallResult:
    """A gateway may block a probe in any way, so its failure does not count against the endpoint."""
    client.unanswered_methods.add(call.method)
    try:
        return await _send_call(client, call)
    finally:
        client.unanswered_methods.discard(call.method)


async def _send_call(client: EndpointClient, call: Call) -> CallResult:
    [result] = await client.call([call], is_final)
    if result.failure is not None and result.failure.outcome in TRANSIENT_OUTCOMES:
        raise BatchFailedError(result.failure)
    return result


def _describe_latest_state(cause: str) -> Failure:
    return Failure(Outcome.PRUNED, f"missing state: {cause}")
