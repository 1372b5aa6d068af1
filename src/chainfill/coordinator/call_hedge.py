"""The leader repeats the calls of a worker that is late with a new block, whose state is soon pruned."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Callable

from chainfill.ingest.calls.endpoint_caller import CallOutput
from chainfill.protocol import CallOutputs
from chainfill.rpc.errors import RpcError

MIN_HEDGE_SECONDS, MAX_HEDGE_SECONDS = 2.0, 16.0
"""Without a result from the worker."""
CHECK_INTERVAL_SECONDS = 0.5
FIRST_CHUNK_LENGTH, CHUNK_GROWTH_FACTOR = 4, 4
"""A chunk follows only if the last one has beaten the worker, so a busy node gets few calls twice."""
_LOCAL_TASK_ID = ""

LocalRuns = Callable[[slice], AsyncGenerator[list[CallOutput]]]
"""Yields that part of a task's outputs, from the leader's own calls."""


class CallHedge:
    """Joins the outputs of one task from its worker and from the leader. The worker is not interrupted."""

    def __init__(self, delay_seconds: float) -> None:
        self.output_count = 0
        """Of the longer one of both prefixes."""
        self.worker_count = 0
        self.has_overtaken = False
        """Whether the leader has had results, and the worker none since the leader's start."""
        self._local_count = 0
        self._delay_seconds = delay_seconds
        self._is_leading = False
        """Whether the leader has started, and the worker has had no result since."""
        self._result_time = time.monotonic()
        self._longest_wait = 0.0

    async def run(
        self,
        run_locally: LocalRuns,
        call_count: int,
        messages: asyncio.Queue[CallOutputs | None],
        awaits_permit: Callable[[], bool],
    ) -> None:
        """`messages` has the worker's unread outputs, and gets the leader's."""
        index = 0
        with contextlib.suppress(RpcError):  # The worker may still succeed, or report its own error.
            while index < call_count:
                await self._wait_for_silence(messages, awaits_permit)
                self._is_leading, length = True, FIRST_CHUNK_LENGTH
                index = self._local_count = self.output_count
                while self._is_leading and index < call_count:
                    async with contextlib.aclosing(run_locally(slice(index, index + length))) as runs:
                        async for outputs in runs:
                            messages.put_nowait(CallOutputs("", _LOCAL_TASK_ID, outputs))
                    index, length = index + length, length * CHUNK_GROWTH_FACTOR

    async def _wait_for_silence(
        self, messages: asyncio.Queue[CallOutputs | None], awaits_permit: Callable[[], bool]
    ) -> None:
        while True:
            if (delay := self._result_time + self._delay_seconds - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            elif messages.empty() and not awaits_permit():
                return
            else:  # A hedge would only compete for the permits that the worker awaits.
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    def select_new_outputs(self, message: CallOutputs) -> list[CallOutput]:
        """Return those that the other side has not returned already."""
        if message.task_id == _LOCAL_TASK_ID:
            start, self._local_count = self._local_count, self._local_count + len(message.outputs)
        else:
            start, self.worker_count = self.worker_count, self.worker_count + len(message.outputs)
            now, self._is_leading = time.monotonic(), False
            self._longest_wait, self._result_time = max(self._longest_wait, now - self._result_time), now
        self.has_overtaken = self._is_leading
        outputs = message.outputs[self.output_count - start :]
        self.output_count += len(outputs)
        return outputs

    def get_next_delay(self) -> float:
        """Call after the last output. A worker that has kept up with the leader shows a slow provider."""
        seconds = 2 * self._longest_wait if self._longest_wait > MIN_HEDGE_SECONDS else 0
        lowest_seconds = self._delay_seconds if self.has_overtaken else self._delay_seconds / 2
        return min(max(seconds, lowest_seconds, MIN_HEDGE_SECONDS), MAX_HEDGE_SECONDS)
