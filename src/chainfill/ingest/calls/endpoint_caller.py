"""Sends batches of `eth_call` to one endpoint, tied to the stored branch.

Rules:

- A call names its block by hash (EIP-1898), unless the endpoint answers for a hash that no block has, or
  refuses hashes. Then it names the number, and its batch also asks for the header of its highest block, which
  must be the stored one.
- For `latest`, the block is a head that the endpoint has shown together with the event's block.
- A batch for other blocks counts only with evidence that the endpoint reads those blocks (`block_support`).
- With witnesses, a contract's failure counts only if one of them shows the block's state in the same batch.
"""

import asyncio
import math
import re
import time
from collections.abc import Mapping, Sequence

from chainfill.ingest.calls.block_probe import BlockParameter, build_probe_call
from chainfill.ingest.calls.block_support import (
    PROBE_LIFETIME_SECONDS,
    BatchFailedError,
    BlockSupport,
    is_final,
    is_transient,
    name_hash,
)
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.calls.state_witnesses import Witness, shows_state
from chainfill.rpc.anchored_calls import Anchor, read_header
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.execution_errors import ExecutionError, describe_revert, is_revert_data
from chainfill.rpc.failures import Failure, classify_error
from chainfill.rpc.headers import build_header_call
from chainfill.rpc.request_context import RequestContext, redact_secrets

CallOutput = bytes | ExecutionError
Witnesses = Mapping[CallRequest, Sequence[Witness]]

MAX_OUTPUT_BYTES = 1 << 20
HEAD_LIFETIME_SECONDS = 2.0
NUMBER_TRIAL_SECONDS = 1.0
NO_WITNESS = Failure(
    Outcome.PRUNED, "missing state: the call fails, and no account has code or a nonce there"
)
_HEX_BYTES = re.compile(r"0x(?:[0-9a-fA-F]{2})*")


def is_contract_failure(output: CallOutput | Failure) -> bool:
    """Tell whether `output` is a revert, a halt or empty, which a node without the state may give too."""
    return isinstance(output, ExecutionError) or output == b""


class EndpointCaller:
    """Keeps what it has learned about the endpoint's support for block parameters."""

    def __init__(self, selector: bytes, uses_latest: bool) -> None:
        self._uses_latest = uses_latest
        self._support = BlockSupport(selector, uses_latest)
        self._lock = asyncio.Lock()
        self._has_answered_hash = False
        self._head_time = self._hash_retry_time = self._suspicion_end_time = -math.inf
        self._head: tuple[Anchor, bytes] | None = None
        """A block of the stored branch, and the hash of a head that the endpoint has shown with it."""

    @property
    def uses_numbers(self) -> bool:
        return self._support.ignores_hash or time.monotonic() < self._hash_retry_time

    @property
    def _suspects_rate_limit(self) -> bool:
        """A header at the end of each batch then shows whether such errors are the endpoint's own."""
        return time.monotonic() < self._suspicion_end_time

    @property
    def extra_call_count(self) -> int:
        """A batch needs room for its header and its block probe."""
        return (self.uses_numbers or self._suspects_rate_limit) + (self._support.probe_offset is not None)

    async def send_batch(
        self,
        context: RequestContext,
        client: EndpointClient,
        requests: Sequence[CallRequest],
        anchor: Anchor,
        timeout: float,
        witnesses: Witnesses,
    ) -> list[CallOutput | Failure]:
        """Return the outputs of as many of `requests`, which are in block order, as the permit allows.

        `client` sends the further calls. `anchor` is a block of the stored branch at or above all requests.
        """
        try:
            await self._support.refresh(client, requests[0])
            uses_numbers = self.uses_numbers
            await self._support.check_numbers(client, requests[0], uses_numbers)
            head_hash = None
            if self._uses_latest and not uses_numbers:
                head_hash = await self._get_head_hash(client, anchor)
            requests = _select_requests(
                requests, witnesses, context.permit.call_count - self.extra_call_count
            )
            blocks = [self._name_block(request, uses_numbers, head_hash) for request in requests]
            return await self._send_calls(context, requests, blocks, witnesses, timeout)
        except BatchFailedError as error:
            return [error.failure] * len(requests)

    def _name_block(
        self, request: CallRequest, uses_numbers: bool, head_hash: bytes | None
    ) -> BlockParameter:
        if uses_numbers:
            return "latest" if self._uses_latest else hex(request.block_number)
        return name_hash(head_hash or request.block_hash)

    async def _send_calls(
        self,
        context: RequestContext,
        requests: Sequence[CallRequest],
        blocks: Sequence[BlockParameter],
        witnesses: Witnesses,
        timeout: float,
    ) -> list[CallOutput | Failure]:
        calls: list[Call] = []
        for request, block in zip(requests, blocks, strict=True):
            calls.append(self._support.build_call(request.key, block))
            calls += (witness.build_call(block) for witness in witnesses.get(request, ()))
        has_probe, uses_numbers = self._support.probe_offset is not None, isinstance(blocks[0], str)
        anchor = Anchor(requests[-1].block_number, requests[-1].block_hash)
        has_header = uses_numbers or self._suspects_rate_limit
        calls += [build_probe_call(blocks[0])] * has_probe + [anchor.build_call()] * has_header
        results = await context.send(calls, timeout)
        if any(map(_names_rate_limit, results)):
            self._suspicion_end_time = time.monotonic() + PROBE_LIFETIME_SECONDS
        if has_header:
            _recognize_refusals(results, context)
            header = results.pop()
        if uses_numbers:
            _check_anchor(anchor, header, context.limits)
            self._record_number_results(results)
        else:
            self._record_hash_results(results)
        if has_probe:
            self._support.check_probe(requests[0].block_number, results.pop())
        outputs, remaining = [], iter(results)
        for request in requests:
            output = _read_output(next(remaining), context)
            evidence = [next(remaining) for _ in witnesses.get(request, ())]
            if evidence and is_contract_failure(output) and not any(shows_state(i.value) for i in evidence):
                failures = (item.failure for item in evidence if item.failure and is_transient(item.failure))
                output = next(failures, NO_WITNESS)
            outputs.append(output)
        return outputs

    def _record_hash_results(self, results: Sequence[CallResult]) -> None:
        failures = [result.failure for result in results if result.failure is not None]
        self._has_answered_hash |= len(failures) < len(results)
        if failures:
            self._head = None  # A reorg may have abandoned it.
        if not self._has_answered_hash and not is_transient(failures[0]):
            self._hash_retry_time = time.monotonic() + NUMBER_TRIAL_SECONDS

    def _record_number_results(self, results: Sequence[CallResult]) -> None:
        now = time.monotonic()
        if now < self._hash_retry_time < now + NUMBER_TRIAL_SECONDS and not all(
            item.failure for item in results
        ):
            self._hash_retry_time = now + PROBE_LIFETIME_SECONDS

    async def _get_head_hash(self, client: EndpointClient, anchor: Anchor) -> bytes:
        async with self._lock:
            is_expired = time.monotonic() - self._head_time > HEAD_LIFETIME_SECONDS
            if self._head is None or self._head[0] != anchor or is_expired:
                result, last = await client.call([build_header_call("latest"), anchor.build_call()], is_final)
                _check_anchor(anchor, last, client.limits)
                if (head := read_header(result, 0)) is None or head.number < anchor.number:
                    raise BatchFailedError(result.failure or _describe_missing_block(anchor))
                self._head, self._head_time = (anchor, head.hash), time.monotonic()
            return self._head[1]


def _select_requests(
    requests: Sequence[CallRequest], witnesses: Witnesses, call_count: int
) -> Sequence[CallRequest]:
    """Return the first requests that fit into `call_count` calls with their witnesses, and at least one."""
    for index, request in enumerate(requests):
        if (call_count := call_count - 1 - len(witnesses.get(request, ()))) < 0:
            return requests[: max(1, index)]
    return requests


def _names_rate_limit(result: CallResult) -> bool:
    """By its text alone, which a contract may have chosen."""
    failure = result.failure
    return (
        failure is not None
        and failure.outcome is Outcome.UNKNOWN_ERROR
        and classify_error(failure.message).outcome is Outcome.RATE_LIMITED
    )


def _recognize_refusals(results: list[CallResult], context: RequestContext) -> None:
    """The last call is one for a header. If it is refused for the rate, so are those with an equal error."""
    if (refusal := results[-1].failure) is not None and refusal.outcome is Outcome.RATE_LIMITED:
        for index, item in enumerate(results):
            if item.failure is not None and item.failure.signature == refusal.signature:
                context.report.refused_count += item.failure.outcome is not Outcome.RATE_LIMITED
                results[index] = results[-1]
        context.record_failure(refusal)


def _check_anchor(anchor: Anchor, result: CallResult, limits: EndpointLimits) -> None:
    has_other_hashes = limits.profile is not None and limits.profile.has_other_log_hashes
    if not (anchor.matches(result) or (has_other_hashes and read_header(result, anchor.number))):
        raise BatchFailedError(result.failure or _describe_missing_block(anchor))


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
