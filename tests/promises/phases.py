"""Assigns each fault to a phase of indexing, by how far the watermark was behind the provider's head."""

import bisect
import operator
from collections import Counter

PHASES = ("backfill", "switch", "live")
MAX_SWITCH_LAG_BLOCKS = 2_000


def get_phase(watermark, sample):
    """In the switch, workers save the last finalized blocks and the follower takes over."""
    if watermark >= sample.finalized_block:
        return "live"
    return "switch" if sample.head_block - watermark <= MAX_SWITCH_LAG_BLOCKS else "backfill"


def count_faults(faults, statuses, samples):
    """By (kind, phase at the fault's start). A scheduled fault counts once, however many nodes logged it."""
    get_received_time = operator.attrgetter("received")
    counts, watermarks, status_count = Counter(), {}, 0
    distinct_faults = {(fault.kind, fault.schedule_index or fault.start): fault for fault in faults}
    for fault in sorted(distinct_faults.values(), key=operator.attrgetter("start")):
        first_index, status_count = status_count, bisect.bisect(statuses, fault.start, key=get_received_time)
        for status in statuses[first_index:status_count]:
            watermarks[status.server] = status.response["watermark"] or 0
        sample = samples[max(bisect.bisect(samples, fault.start, key=get_received_time) - 1, 0)]
        counts[fault.kind, get_phase(max(watermarks.values(), default=0), sample)] += 1
    return counts


def count_recheck_faults(faults, statuses):
    """Count the faults at whose start `rechecked_block` was set, and far below the watermark."""
    times = [status.received for status in statuses]
    responses = [
        statuses[max(bisect.bisect(times, fault.start) - 1, 0)].response for fault in faults if times
    ]
    return sum(
        status.get("rechecked_block") is not None
        and status["watermark"] - status["rechecked_block"] > MAX_SWITCH_LAG_BLOCKS
        for status in responses
    )
