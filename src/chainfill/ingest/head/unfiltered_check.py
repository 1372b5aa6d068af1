"""Checks that an endpoint's ranges without a filter have every log that filtered ones have.

The backfill's audit covers only the filters that the backfill sends.
"""

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.log_comparison import subtract_logs
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.validation import drop_unrequested_logs

INITIAL_BLOCK_COUNT = 16
MAX_BLOCK_COUNT = 32
MIN_LOG_COUNT = 8
"""With fewer logs to compare, the audited filter is used."""
TARGET_LOG_COUNT = 2_000
ADDED_VALUE_COUNT = 16
USES_PER_CHECK = 256
"""Also after a failure, although the first few are retried sooner: they may be those of a lagging backend."""


class UnfilteredCheck:
    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._has_passed = False
        self._remaining_use_count = 0
        self._failure_count = 0

    async def is_trusted(self, log_filter: LogFilter, last_block: int) -> bool:
        if self._client.has_omitted_block_logs:
            return False
        self._remaining_use_count -= 1
        if self._remaining_use_count < 0:
            self._remaining_use_count = USES_PER_CHECK
            self._has_passed = await self._compare_responses(log_filter, last_block)
            if not self._has_passed:
                self._failure_count += 1
                self._remaining_use_count = min(USES_PER_CHECK, 4**self._failure_count)
        return self._has_passed

    async def _compare_responses(self, log_filter: LogFilter, last_block: int) -> bool:
        limits = self._client.limits
        sample = await self._request_logs(UNFILTERED, last_block, INITIAL_BLOCK_COUNT)
        log_count = min(TARGET_LOG_COUNT, (limits.truncation_count or limits.max_results) // 2)
        block_count = min(MAX_BLOCK_COUNT, 1 + INITIAL_BLOCK_COUNT * log_count // (1 + len(sample)))
        unfiltered = await self._request_logs(UNFILTERED, last_block, block_count)
        rows = np.flatnonzero(unfiltered.topic_count)
        added = unfiltered.take(rows[:: 1 + len(rows) // ADDED_VALUE_COUNT])
        # The sources' own logs may be too few to show a loss.
        parts = extend_filter(log_filter, added).partition(limits)
        filtered = LogBatch.concatenate(
            [await self._request_logs(part, last_block, block_count) for part in parts]
        )
        return len(filtered) >= MIN_LOG_COUNT and not subtract_logs(filtered, unfiltered)

    async def _request_logs(self, log_filter: LogFilter, last_block: int, block_count: int) -> LogBatch:
        first_block = max(0, last_block + 1 - min(block_count, self._client.limits.max_range or block_count))
        [result] = await self._client.call(
            [log_filter.build_range_call(first_block, last_block)], is_conclusive
        )
        return drop_unrequested_logs(result.logs or LogBatch.empty(), log_filter, first_block, last_block)


def extend_filter(log_filter: LogFilter, logs: LogBatch) -> LogFilter:
    """Return a filter that also matches `logs`, each of which must have a topic."""
    topics, addresses = log_filter.topics, log_filter.addresses
    return LogFilter(
        topics and tuple(sorted({*topics, *map(bytes, logs.topics[:, 0])})),
        None if addresses is None else np.unique(np.vstack([addresses, logs.address]), axis=0),
    )
