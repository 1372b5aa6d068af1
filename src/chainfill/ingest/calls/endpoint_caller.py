"""Sends batches of `eth_call` to one endpoint, tied to the stored branch.

Rules:

- A call names its block by hash (EIP-1898), unless the endpoint answers for a hash that no block has, or
  refuses hashes. Then it names the number, and its batch also asks for the header of its highest block, which
  must be the stored one.
- For `latest`, the block is a head that the endpoint has shown together with the event's block.
- An empty output is also what some pruned nodes return. So it counts only if the contract that emitted the
  event does not seem to lack its code in that block.
"""

import asyncio
import math
import re
import secrets
import time
from collections.abc import Sequence

from chainfill.ingest.calls.requests import CallRequest
from chainfill.model.abi.call_rows import ADDRESS_SIZE
from chainfill.rpc.anchored_calls import Anchor, read_header
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.execution_errors import MISSING_STATE, ExecutionError, describe_revert, is_revert_data
from chainfill.rpc.failures import Failure
from chainfill.rpc.headers import build_header_call
from chainfill.rpc.request_context import RequestContext, redact_secrets

CallOutput = bytes | ExecutionError
BlockParameter = str | dict[str, object]

MAX_OUTPUT_BYTES = 1 << 20
HEAD_LIFETIME_SECONDS = 2.0
PROBE_LIFETIME_SECONDS, PROBE_RETRY_SECONDS = 600.0, 60.0
NUMBER_TRIAL_SECONDS = 1.0
TRANSIENT_OUTCOMES = Outcome.RATE_LIMITED, Outcome.BATCH_TOO_LARGE, Outcome.TIMEOUT
_DELEGATION_PREFIX = "0xef01"
"""Of an account's code under EIP-7702, which may come and go within a block."""
_HEX_BYTES = re.compile(r"0x(?:[0-9a-fA-F]{2})*")


class _BatchFailedError(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class EndpointCaller:
    """Keeps what it has learned about the endpoint's support for block hashes."""

    def __init__(self, selector: bytes, uses_latest: bool) -> None:
        self._selector = selector
        self._uses_latest = uses_latest
        self._lock = asyncio.Lock()
        self._has_answered_hash = self._ignores_hash = False
        self._probe_time = self._head_time = self._hash_retry_time = -math.inf
        self._head: tuple[Anchor, bytes] | None = None
        """A block of the stored branch, and the hash of a head that the endpoint has shown with it."""

    @property
    def uses_numbers(self) -> bool:
        """A batch then needs room for its header."""
        return self._ignores_hash or time.monotonic() < self._hash_retry_time

    async def send_batch(
        self,
        context: RequestContext,
        client: EndpointClient,
        requests: Sequence[CallRequest],
        anchor: Anchor,
        timeout: float,
    ) -> list[CallOutput | Failure]:
        """Return the outputs of as many of `requests`, which are in block order, as the permit allows.

        `client` sends the further calls. `anchor` is a block of the stored branch at or above all requests.
        """
        try:
            await self._probe_hash_support(client)
            if self.uses_numbers:
                requests = requests[: max(1, context.permit.call_count - 1)]
                blocks, results = await self._call_by_number(context, requests, timeout)
            else:
                head_hash = await self._get_head_hash(client, anchor) if self._uses_latest else None
                blocks, results = await self._call_by_hash(context, requests, head_hash, timeout)
        except _BatchFailedError as error:
            return [error.failure] * len(requests)
        outputs = [_read_output(result, context) for result in results]
        if not self._uses_latest:
            await self._check_empty_outputs(client, requests, blocks, outputs)
        return outputs

    def _build_calls(self, requests: Sequence[CallRequest], blocks: Sequence[BlockParameter]) -> list[Call]:
        return [
            _build_call(request.key[:ADDRESS_SIZE], self._selector + request.key[ADDRESS_SIZE:], block)
            for request, block in zip(requests, blocks, strict=True)
        ]

    async def _probe_hash_support(self, client: EndpointClient) -> None:
        async with self._lock:
            if time.monotonic() - self._probe_time > PROBE_LIFETIME_SECONDS:
                call = _build_call(bytes(ADDRESS_SIZE), self._selector, _name_hash(secrets.token_bytes(32)))
                [result] = await client.call([call], _is_final)
                if result.failure is not None and result.failure.outcome in TRANSIENT_OUTCOMES:
                    raise _BatchFailedError(result.failure)
                self._ignores_hash, self._probe_time = result.value is not None, time.monotonic()
                # A gateway may crash on the parameter, which looks like an outage, so numbers are tried.
                if not _is_final(result):
                    self._ignores_hash = True
                    self._probe_time -= PROBE_LIFETIME_SECONDS - PROBE_RETRY_SECONDS

    async def _call_by_hash(
        self,
        context: RequestContext,
        requests: Sequence[CallRequest],
        head_hash: bytes | None,
        timeout: float,
    ) -> tuple[list[BlockParameter], list[CallResult]]:
        blocks = [_name_hash(head_hash or request.block_hash) for request in requests]
        results = await context.send(self._build_calls(requests, blocks), timeout)
        failures = [result.failure for result in results if result.failure is not None]
        self._has_answered_hash |= len(failures) < len(results)
        if failures:
            self._head = None  # A reorg may have abandoned it.
        if not self._has_answered_hash and not _is_transient(failures[0]):
            self._hash_retry_time = time.monotonic() + NUMBER_TRIAL_SECONDS
        return blocks, results

    async def _call_by_number(
        self, context: RequestContext, requests: Sequence[CallRequest], timeout: float
    ) -> tuple[list[BlockParameter], list[CallResult]]:
        blocks: list[BlockParameter] = [
            "latest" if self._uses_latest else hex(request.block_number) for request in requests
        ]
        anchor = Anchor(requests[-1].block_number, requests[-1].block_hash)
        *results, last = await context.send(
            [*self._build_calls(requests, blocks), anchor.build_call()], timeout
        )
        _check_anchor(anchor, last, context.limits)
        now = time.monotonic()
        if now < self._hash_retry_time < now + NUMBER_TRIAL_SECONDS and not all(
            item.failure for item in results
        ):
            self._hash_retry_time = now + PROBE_LIFETIME_SECONDS
        return blocks, results

    async def _get_head_hash(self, client: EndpointClient, anchor: Anchor) -> bytes:
        async with self._lock:
            is_expired = time.monotonic() - self._head_time > HEAD_LIFETIME_SECONDS
            if self._head is None or self._head[0] != anchor or is_expired:
                result, last = await client.call(
                    [build_header_call("latest"), anchor.build_call()], _is_final
                )
                _check_anchor(anchor, last, client.limits)
                if (head := read_header(result, 0)) is None or head.number < anchor.number:
                    raise _BatchFailedError(result.failure or _describe_missing_block(anchor))
                self._head, self._head_time = (anchor, head.hash), time.monotonic()
            return self._head[1]

    async def _check_empty_outputs(
        self,
        client: EndpointClient,
        requests: Sequence[CallRequest],
        blocks: Sequence[BlockParameter],
        outputs: list[CallOutput | Failure],
    ) -> None:
        """Replace those of `outputs` that are empty because the endpoint lacks their block's state."""
        sites: dict[tuple[bytes, int], list[int]] = {}
        for index, request in enumerate(requests):
            if outputs[index] == b"":
                sites.setdefault((request.emitter, request.block_number), []).append(index)
        if not sites:
            return
        calls = [
            Call("eth_getCode", (f"0x{emitter.hex()}", blocks[indexes[0]]))
            for (emitter, _), indexes in sites.items()
        ]
        for call, indexes, result in zip(
            calls, sites.values(), await client.call(calls, _is_final), strict=True
        ):
            failure = result.failure
            if result.value == "0x":
                [current] = await client.call([Call(call.method, (call.params[0], "latest"))], _is_final)
                failure, code = current.failure, current.value
                if isinstance(code, str) and code != "0x" and not code.startswith(_DELEGATION_PREFIX):
                    cause = (
                        f"missing state: it shows no code for {call.params[0]}, which has emitted a log there"
                    )
                    failure = Failure(Outcome.PRUNED, cause)
            # An endpoint need not support the method.
            if failure is not None and (_is_transient(failure) or MISSING_STATE.search(failure.message)):
                for index in indexes:
                    outputs[index] = failure


def _build_call(address: bytes, data: bytes, block: BlockParameter) -> Call:
    return Call("eth_call", ({"to": f"0x{address.hex()}", "data": f"0x{data.hex()}"}, block))


def _name_hash(block_hash: bytes) -> BlockParameter:
    """Without `requireCanonical`, older versions of erigon use the canonical block of that height."""
    return {"blockHash": f"0x{block_hash.hex()}", "requireCanonical": True}


def _is_transient(failure: Failure) -> bool:
    """Tell whether `failure` says nothing about the call. A JSON-RPC error's message has its code."""
    is_reply = re.match(r"(HTTP \d+, )?code ", failure.message) is not None
    return failure.outcome in TRANSIENT_OUTCOMES or (failure.outcome is Outcome.UNAVAILABLE and not is_reply)


def _is_final(result: CallResult) -> bool:
    return result.failure is None or not _is_transient(result.failure)


def _check_anchor(anchor: Anchor, result: CallResult, limits: EndpointLimits) -> None:
    has_other_hashes = limits.profile is not None and limits.profile.has_other_log_hashes
    if not (anchor.matches(result) or (has_other_hashes and read_header(result, anchor.number))):
        raise _BatchFailedError(result.failure or _describe_missing_block(anchor))


def _describe_missing_block(anchor: Anchor) -> Failure:
    return Failure(Outcome.UNKNOWN_BLOCK, f"it does not show the stored block {anchor.number}")


def _read_output(result: CallResult, context: RequestContext) -> CallOutput | Failure:
    if isinstance(value := result.value, ExecutionError):
        return ExecutionError(redact_secrets(value.description, context.endpoint))
    if not isinstance(value, str) or not _HEX_BYTES.fullmatch(value):
        return result.failure or Failure(Outcome.UNAVAILABLE, "eth_call returned no hex string")
    output = bytes.fromhex(value[2:])
    if len(output) > MAX_OUTPUT_BYTES:
        return ExecutionError(f"the output has {len(output):,} bytes, and the limit is {MAX_OUTPUT_BYTES:,}")
    return ExecutionError(describe_revert(output)) if is_revert_data(output) else output
