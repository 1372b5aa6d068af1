"""Decides whether a call that has reverted, halted or returned nothing has that result.

Nodes report missing state and their own gas cap in the same ways. So the call is repeated on every endpoint:

- Any endpoint's value wins.
- Otherwise the failure is the result if an endpoint has shown it beside a witness of the block's state.
- An endpoint that is rate-limited is awaited. One that is down is awaited only for `out of gas`, which
  depends on the node.
"""

from collections.abc import Awaitable, Callable, Sequence

from chainfill.ingest.calls.block_support import is_transient
from chainfill.ingest.calls.endpoint_caller import NO_WITNESS, CallOutput, Witnesses, is_contract_failure
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.calls.state_witnesses import find_other_witnesses, get_emitter_witness
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.execution_errors import OUT_OF_GAS, ExecutionError
from chainfill.rpc.failures import Failure
from chainfill.rpc.request_context import wait_before_retry
from chainfill.storage.blob_store import gather_or_cancel

Answer = CallOutput | Failure
BatchSender = Callable[[Sequence[CallRequest], Witnesses], Awaitable[list[Answer]]]
"""Sends one batch to one endpoint, and returns the answers to as many of the first requests as fit."""

PACING_OUTCOMES = Outcome.RATE_LIMITED, Outcome.BATCH_TOO_LARGE


async def collect_answers(
    senders: Sequence[BatchSender],
    client: EndpointClient,
    requests: Sequence[CallRequest],
    all_requests: Sequence[CallRequest],
) -> dict[CallRequest, list[Answer]]:
    """Return the answer of each of `senders` to each of `requests`. `client` finds further witnesses."""
    answers = await _ask_endpoints(senders, {item: [get_emitter_witness(item)] for item in requests})
    doubtful = [
        item for item in requests if NO_WITNESS in answers[item] and choose_output(answers[item]) is None
    ]
    others = await gather_or_cancel(find_other_witnesses(client, item, all_requests) for item in doubtful)
    witnesses = {
        item: [get_emitter_witness(item), *more] for item, more in zip(doubtful, others, strict=True) if more
    }
    return answers | await _ask_endpoints(senders, witnesses)


def choose_output(answers: Sequence[Answer]) -> CallOutput | None:
    """Return the result of a call from each endpoint's answer, or None if it has to be repeated."""
    failures = [item for item in answers if isinstance(item, Failure)]
    outputs = [item for item in answers if not isinstance(item, Failure)]
    if not outputs:
        return None
    output = min(outputs, key=lambda item: (is_contract_failure(item), _is_out_of_gas(item)))
    is_awaited = any(
        item.outcome in PACING_OUTCOMES or (_is_out_of_gas(output) and _is_down(item)) for item in failures
    )
    return None if is_contract_failure(output) and is_awaited else output


async def _ask_endpoints(
    senders: Sequence[BatchSender], witnesses: Witnesses
) -> dict[CallRequest, list[Answer]]:
    answers = await gather_or_cancel(_ask_endpoint(sender, witnesses) for sender in senders)
    return {request: [item[request] for item in answers] for request in witnesses}


async def _ask_endpoint(send_batch: BatchSender, witnesses: Witnesses) -> dict[CallRequest, Answer]:
    answers: dict[CallRequest, Answer] = {}
    pending, failure_count = list(witnesses), 0
    while pending:
        await wait_before_retry(3 * failure_count)
        batch_answers = await send_batch(pending, witnesses)
        answers.update(zip(pending, batch_answers, strict=False))
        failed = [item for item in pending[: len(batch_answers)] if _is_down(answers[item])]
        pending = failed + pending[len(batch_answers) :]
        failure_count = failure_count + 1 if len(failed) == len(batch_answers) else 0
        if failure_count >= MAX_ATTEMPTS:
            return answers | dict.fromkeys(pending, batch_answers[0])
    return answers


def _is_down(answer: Answer) -> bool:
    return isinstance(answer, Failure) and (is_transient(answer) or answer.outcome is Outcome.QUOTA_EXCEEDED)


def _is_out_of_gas(output: CallOutput) -> bool:
    return output == ExecutionError(OUT_OF_GAS)
