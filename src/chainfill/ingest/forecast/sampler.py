"""Single calls to one endpoint, within a fixed budget. No limit search or hedge adds others."""

import asyncio
import time
from dataclasses import replace

import msgspec

from chainfill.model.config.model import ChainDefinition, Endpoint
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.errors import RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.request_context import match_replies, redact_secrets
from chainfill.rpc.transport.http import RpcTransport, TransportError

MAX_CALL_COUNT = 200
MAX_ATTEMPTS = 5
MAX_PAUSE_SECONDS = 60.0
TIMEOUT_SECONDS = 20.0


class CallBudgetError(RpcError):
    """All `MAX_CALL_COUNT` calls are spent."""


class Sampler:
    def __init__(
        self, definition: ChainDefinition, endpoint: Endpoint, transport: RpcTransport, call_count: int = 0
    ) -> None:
        """`call_count` are already spent, on other endpoints of the chain."""
        self.definition = definition
        self.endpoint = endpoint
        self.call_count = call_count
        """Refused calls included."""
        self.reserved_count = 0
        """Calls that are kept for a later step."""
        self.limiter = RateLimiter(endpoint.max_requests_per_second)
        self.refused_rate: float | None = None
        """The weight a second that was accepted between the first refusal and the last."""
        self._first_refusal: tuple[float, float] | None = None
        """Its time, and `_accepted_weight` then."""
        self._accepted_weight = 0.0
        self._transport = transport
        self._turn = asyncio.Lock()

    @property
    def remaining_count(self) -> int:
        return max(0, MAX_CALL_COUNT - self.reserved_count - self.call_count)

    def build_error(self, cause: str) -> RpcError:
        return RpcError(f"{self.endpoint.label}: {cause}")

    async def call(self, call: Call) -> CallResult:
        """A failure in the result may be about the size of `call`. Any other one raises `RpcError`."""
        for _ in range(MAX_ATTEMPTS):
            result = await self._send_paced(call)
            if (failure := result.failure) is None:
                return result
            failure = replace(failure, message=redact_secrets(failure.message, self.endpoint))
            if failure.outcome is Outcome.QUOTA_EXCEEDED or failure.retry_after > MAX_PAUSE_SECONDS:
                break
            if failure.outcome not in (Outcome.RATE_LIMITED, Outcome.UNAVAILABLE):
                return CallResult(failure=failure)
        assert failure is not None
        raise self.build_error(failure.message)

    async def _send_paced(self, call: Call) -> CallResult:
        limiter, weight = self.limiter, self.endpoint.get_weight(call.method)
        async with self._turn:
            while (
                delay := max(limiter.get_ready_time(False), limiter.window.get_ready_time(1))
                - time.monotonic()
            ) > 0:
                await asyncio.sleep(delay)
            if not self.remaining_count:
                raise CallBudgetError(f"{self.endpoint.label}: {MAX_CALL_COUNT} calls gave too few answers")
            self.call_count += 1
            grant = limiter.take(1, False, time.monotonic())
        body = msgspec.json.encode({"jsonrpc": "2.0", "id": 1, "method": call.method, "params": call.params})
        try:
            response = await self._transport.post(self.endpoint, body, TIMEOUT_SECONDS)
            [result] = match_replies(response, [call], self.definition.sources)
        except TransportError as error:
            result = CallResult(failure=error.failure)
        if result.failure is not None and result.failure.outcome is Outcome.RATE_LIMITED:
            limiter.record_refusal(grant, 1, result.failure.retry_after, time.monotonic())
            self._record_refusal(result.failure, grant.time)
        else:
            limiter.record_success(grant, 1)
            self._accepted_weight += weight
        return result

    def _record_refusal(self, failure: Failure, send_time: float) -> None:
        """The provider's allowance is empty at each refusal, so what it accepts between two is its rate."""
        first_time, first_weight = self._first_refusal = self._first_refusal or (
            send_time,
            self._accepted_weight,
        )
        if send_time - first_time >= max(1.0, failure.retry_after) and self._accepted_weight > first_weight:
            self.refused_rate = (self._accepted_weight - first_weight) / (send_time - first_time)
