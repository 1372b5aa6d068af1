"""Answers the permit requests of one worker."""

import asyncio
from collections.abc import Callable
from functools import partial

from chainfill.protocol import AcquirePermit, GrantPermit, LeaderMessage, RevokePrefetchedPermits
from chainfill.rpc.endpoints.local_permits import MIN_TIMER_DELAY, LocalPermitSource
from chainfill.rpc.endpoints.permits import Permit, PermitRequest


class PermitServer:
    def __init__(
        self, permits: LocalPermitSource, node: str, send_message: Callable[[LeaderMessage], None]
    ) -> None:
        self._permits = permits
        self._node = node
        self._send_message = send_message
        self._timers: dict[int, tuple[asyncio.TimerHandle, PermitRequest]] = {}
        """By `request_id`, of the requests that wait for a Retry-After of this node alone."""
        self._requests: dict[int, tuple[int, PermitRequest]] = {}
        """By `request_id`, with the pool's ticket."""
        self._prefetch_epochs: dict[str, int] = {}
        """By chain name, the limits epoch of the oldest prefetched permits that the worker may hold."""

    def enqueue_request(self, message: AcquirePermit) -> None:
        self._timers.pop(message.request_id, None)
        if pause_seconds := self._permits.get_node_pause_seconds(message.request.chain, self._node):
            delay = max(pause_seconds, MIN_TIMER_DELAY)
            timer = asyncio.get_running_loop().call_later(delay, self.enqueue_request, message)
            self._timers[message.request_id] = (timer, message.request)
            return
        ticket = self._permits.enqueue(message.request, partial(self._send_permit, message.request_id))
        self._requests[message.request_id] = (ticket, message.request)

    def cancel_request(self, request_id: int) -> None:
        if request_id in self._timers:
            self._timers.pop(request_id)[0].cancel()
        if request_id in self._requests:
            ticket, request = self._requests.pop(request_id)
            self._permits.cancel(request.chain, ticket)

    def is_waiting(self, chain_name: str, blocks: range) -> bool:
        """Tell whether a call that starts in `blocks` waits for its permit."""
        requests = self._requests.values()
        return any(request.chain == chain_name and request.priority in blocks for _, request in requests)

    def revoke_outdated_permits(self, chain_name: str, limits_epoch: int) -> None:
        if self._prefetch_epochs.get(chain_name, limits_epoch) < limits_epoch:
            del self._prefetch_epochs[chain_name]
            self._send_message(RevokePrefetchedPermits(chain_name))

    def cancel_chain(self, chain_name: str) -> None:
        self._prefetch_epochs.pop(chain_name, None)
        for request_id, (_, request) in [*self._timers.items(), *self._requests.items()]:
            if request.chain == chain_name:
                self.cancel_request(request_id)

    def _send_permit(self, request_id: int, permit: Permit) -> None:
        _, request = self._requests.pop(request_id)
        if permit.prefetch_count:
            self._prefetch_epochs.setdefault(request.chain, self._permits.get_limits_epoch(request.chain))
        self._send_message(GrantPermit(request_id, permit))
