"""The exact test of decoded rows against an event filter."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.model import abi
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP
from chainfill.query.filters import EventFilter


def _test_events(
    logs: LogBatch, event_filter: EventFilter, is_candidate: NDArray[np.bool_]
) -> NDArray[np.uint64]:
    assert event_filter.event_tests is not None
    masks = np.zeros(len(logs), np.uint64)
    present_mask = int(np.bitwise_or.reduce(logs.source_mask))
    for source_index, tests in event_filter.event_tests.items():
        if present_mask >> source_index & 1:
            rows = (is_candidate & (logs.source_mask & np.uint64(1 << source_index) != 0)).nonzero()[0]
            events = event_filter.definition.sources[source_index].events
            event_indexes, is_ambiguous = abi.identify_events(logs, rows, events)
            for event_index, test in tests.items():
                is_event = event_indexes == event_index
                if test.arguments:
                    is_event &= ~is_ambiguous  # Such a row has no arguments.
                masks[test.filter_rows(logs, rows[is_event])] |= np.uint64(1 << source_index)
    return masks


def match_logs(logs: LogBatch, event_filter: EventFilter) -> NDArray[np.uint64]:
    """Return the sources under which each row passes. Masks have the bit order of the filter's definition."""
    masks: NDArray[np.uint64] = logs.source_mask & np.uint64(event_filter.source_mask)
    is_match = masks != 0
    if event_filter.addresses:
        is_match &= event_filter.addresses.contains(logs.address)
    if event_filter.transaction_hashes:
        is_match &= event_filter.transaction_hashes.contains(logs.transaction_hash)
    for position, values in enumerate(event_filter.topics):
        # As in eth_getLogs, a wildcard still needs a topic at its position.
        is_match &= logs.topic_count > position
        if values:
            is_match &= values.contains(logs.topics[:, position])
    # A row without a timestamp passes, and the scanner then waits for it.
    if event_filter.from_time is not None:
        is_match &= (logs.block_timestamp >= event_filter.from_time) | (
            logs.block_timestamp == UNKNOWN_TIMESTAMP
        )
    if event_filter.to_time is not None:
        is_match &= logs.block_timestamp <= event_filter.to_time
    if event_filter.event_tests is not None and is_match.any():
        return _test_events(logs, event_filter, is_match)
    masks *= is_match
    return masks


def filter_logs(logs: LogBatch, event_filter: EventFilter) -> LogBatch:
    """Keep the rows and source bits that pass, so that a row is decoded with the names that were tested."""
    masks = match_logs(logs, event_filter)
    logs = replace(logs, source_mask=masks)
    return logs if masks.all() else logs.take(masks != 0)
