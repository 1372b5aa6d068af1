"""Decides whether a call that has reverted, halted or returned nothing has that result.

Nodes report missing state and their own gas cap in the same ways. So the call is repeated on every endpoint:

- Any endpoint's value wins.
- Otherwise the failure is the result if an endpoint has shown it beside a witness of the block's state.
- An endpoint that gives no answer is left out, except for `out of gas`, which depends on the node. That waits
  for every endpoint that has the state.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from chainfill.ingest.calls.endpoint_caller import NO_WITNESS, CallOutput, Witnesses, is_contract_failure
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.calls.state_witnesses import find_other_witnesses, get_emitter_witness
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.execution_errors import MISSING_STATE, OUT_OF_GAS, ExecutionError
from chainfill.rpc.failures import Failure
from chainfill.rpc.request_context import wait_before_retry
from chainfill.storage.blob_store import gather_or_cancel

Answer = CallOutput | Failure
BatchSender = Callable[[Sequence[CallRequest], Witnesses], Awaitable[list[Answer]]]
"""Sends one batch to one endpoint, and returns the answers to as many of the first requests as fit."""

PACING_OUTCOMES = Outcome.RATE_LIMITED, Outcome.BATCH_TOO_LARGE
_SILENCE = Failure(Outcome.TIMEOUT, "it has not answered the repeated call")


class EndpointRoute(NamedTuple):
    send_batch: BatchSender
    wait_for_silence: Callable[[], Awaitable[None]]
    """Returns once the endpoint has answered no call of the table for too long."""


async def collect_answers(
    routes: Sequence[EndpointRoute],
    client: EndpointClient,
    requests: Sequence[CallRequest],
    all_requests: Sequence[CallRequest],
) -> dict[CallRequest, list[Answer]]:
    """Return the answer of each of `routes` to each of `requests`. `client` finds further witnesses."""
    answers = await _ask_endpoints(routes, {item: [get_emitter_witness(item)] for item in requests})
    doubtful = [
        item for item in requests if NO_WITNESS in answers[item] and choose_output(answers[item]) is None
    ]
    others = await gather_or_cancel(find_other_witnesses(client, item, all_requests) for item in doubtful)
    witnesses = {
        item: [get_emitter_witness(item), *more] for item, more in zip(doubtful, others, strict=True) if more
    }
    return answers | await _ask_endpoints(routes, witnesses)


def choose_output(answers: Sequence[Answer]) -> CallOutput | None:
    """Return the result of a call from each endpoint's answer, or None if it has to be repeated."""
    failures = [item for item in answers if isinstance(item, Failure)]
    outputs = [item for item in answers if not isinstance(item, Failure)]
    if not outputs:
        return None
    output = min(outputs, key=lambda item: (is_contract_failure(item), _is_out_of_gas(item)))
    return None if _is_out_of_gas(output) and not all(map(_lacks_state, failures)) else output


async def _ask_endpoints(
    routes: Sequence[EndpointRoute], witnesses: Witnesses
) -> dict[CallRequest, list[Answer]]:
    answers = await gather_or_cancel(_ask_until_silent(route, witnesses) for route in routes)
    return {request: [item.get(request, _SILENCE) for item in answers] for request in witnesses}


async def _ask_until_silent(route: EndpointRoute, witnesses: Witnesses) -> dict[CallRequest, Answer]:
    answers: dict[CallRequest, Answer] = {}
    if not witnesses:
        return answers
    questions = asyncio.create_task(_ask_endpoint(route.send_batch, witnesses, answers))
    tasks = [questions, asyncio.ensure_future(route.wait_for_silence())]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if questions.done():
            questions.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return answers


async def _ask_endpoint(
    send_batch: BatchSender, witnesses: Witnesses, answers: dict[CallRequest, Answer]
) -> None:
    """Fill `answers`. A refusal for the rate is repeated until the caller cancels this."""
    pending, failure_count, refusal_count = list(witnesses), 0, 0
    while pending and failure_count < MAX_ATTEMPTS:
        await wait_before_retry(3 * failure_count + refusal_count)
        batch_answers = await send_batch(pending, witnesses)
        answers.update(zip(pending, batch_answers, strict=False))
        failures = {
            request: answer
            for request, answer in zip(pending, batch_answers, strict=False)
            if isinstance(answer, Failure) and not _lacks_state(answer)
        }
        pending = [*failures, *pending[len(batch_answers) :]]
        if len(failures) < len(batch_answers):
            failure_count = refusal_count = 0
        elif any(failure.outcome in PACING_OUTCOMES for failure in failures.values()):
            refusal_count += 1
        else:
            failure_count += 1


def _lacks_state(failure: Failure) -> bool:
    return failure.outcome is Outcome.UNSUPPORTED_METHOD or MISSING_STATE.search(failure.message) is not None


def _is_out_of_gas(output: CallOutput) -> bool:
    return output == ExecutionError(OUT_OF_GAS)
