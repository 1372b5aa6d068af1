"""Calls whose answers are tied to a branch by a known header, the anchor, in the same batch.

Two requests to one URL may reach different backends, and one of them may have stopped on an abandoned branch.
A backend that has the anchor has all of its ancestors, so its answers by block number are theirs.
"""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader, build_header_call, parse_header
from chainfill.rpc.request_context import RequestContext


class Anchor(NamedTuple):
    number: int
    hash: bytes
    is_skipped: bool = False
    """The chain has no block `number`, so `hash` is that of a lower block, or zero before the first one."""

    def build_call(self) -> Call:
        return build_header_call(self.hash if self.is_skipped else self.number)

    def matches(self, result: CallResult) -> bool:
        header = read_header(result, self.number)
        return self.hash == (ZERO_HASH if header is None else header.hash)


class AnchoredResults(NamedTuple):
    results: list[CallResult]
    """Of as many of the first calls as the permit allows."""
    has_anchor: bool


def read_header(result: CallResult, number: int) -> BlockHeader | None:
    """Return None for a failure, null and an invalid header. The header may have another `number`."""
    with contextlib.suppress(InvalidResponseError):
        return None if result.value is None else parse_header(result.value, number)
    return None


async def send_anchored_calls(
    exchange: RequestContext, calls: Sequence[Call], anchor: Anchor | None, timeout: float
) -> AnchoredResults:
    """A permit for one call has no room for `anchor`, which then follows in a request of its own.

    Like a batch that a gateway splits, that shows the endpoint's branch, but not that of one backend.
    """
    call_count = exchange.permit.call_count
    if anchor is None:
        return AnchoredResults(await exchange.send(calls[:call_count], timeout), True)
    *results, last = await exchange.send([*calls[: max(1, call_count - 1)], anchor.build_call()], timeout)
    return AnchoredResults(results, anchor.matches(last))
