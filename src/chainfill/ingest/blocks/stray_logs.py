"""Tells a `LOG0` that passes every topic condition from a log whose topics a response has lost.

See journal/bug-log-without-topics.md.
"""

from collections import Counter

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.rpc.validation import select_logs_lacking_topics

_UNUSED_TOPICS = (bytes(range(32)),)


async def list_unconfirmed_blocks(
    client: EndpointClient,
    logs: LogBatch,
    log_filter: LogFilter,
    first_block: int,
    last_block: int,
    known_log: ReferenceLog | None,
) -> set[int]:
    """Return the blocks of the range in which the response `logs` may have lost the topics of a log.

    It has lost none if an endpoint that filters by topics also returns the log for `_UNUSED_TOPICS`.
    The log index may have, which `block_query.list_damaged_blocks` checks.
    """
    suspects = select_logs_lacking_topics(logs, log_filter)
    suspects = suspects.take((suspects.block_number >= first_block) & (suspects.block_number <= last_block))
    if not suspects:
        return set()
    keys = _count_keys(suspects)
    calls = [LogFilter(_UNUSED_TOPICS, log_filter.addresses).build_range_call(first_block, last_block)]
    _, matching_count = log_filter.match_range(logs, first_block, last_block)
    known_logs = known_log, client.limits.highest_reference_log, client.limits.lowest_reference_log
    if not matching_count and (known := next((log for log in known_logs if log and log.topic), None)):
        control_filter = LogFilter(_UNUSED_TOPICS, build_reference_filter(known).addresses)
        calls.append(control_filter.build_range_call(known.block_number, known.block_number))
    # Only a query that has to leave out a log with topics shows that the endpoint filters by them.
    if matching_count or len(calls) > 1:
        results = await client.call(calls, is_conclusive)
        if all(result.logs is not None and not result.logs.topic_count.any() for result in results):
            keys -= _count_keys(results[0].logs or LogBatch.empty())
    return {block_number for block_number, *_ in keys}


def _count_keys(logs: LogBatch) -> Counter[tuple[int, bytes, int]]:
    hashes = map(bytes, logs.transaction_hash)
    return Counter(zip(logs.block_number.tolist(), hashes, logs.log_index.tolist(), strict=True))
