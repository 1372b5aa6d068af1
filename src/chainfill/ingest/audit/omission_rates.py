"""Tests whether a query omits a known log more often than the checks of a completeness proof fail.

A proof holds against faults that also hit its checks, such as random `[]` or a pruned backend. A fault of one
backend that depends on the shape of the query passes all checks, and no response of another backend rules it
out. See journal/bug-range-limit-beside-result-cap.md.
"""

import random
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from chainfill.ingest.audit.first_header import resolve_header
from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.headers import is_block_missing
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log

OMISSION_SCORE, OTHER_RESPONSE_SCORE, FAILED_CONTROL_SCORE = 10, -1, -30
"""The score rises if the share of omissions exceeds 1/11 plus 30/11 of the share of failed controls."""
REJECTED_SCORE = -40
FIRST_TRIAL_COUNT = 24
"""The controls are sent only once one of this many responses has an omission."""
FAULT_SCORE = 120
"""A query that fails as often as a control reaches it in under 1 of 10,000 tests."""
VARIANT_SCORE = 60
"""For the variants of a query whose fault is established."""
MAX_ROUND_COUNT = 200

Trial = Callable[[], Awaitable[bool | None]]
"""Sends one call, and returns whether the response has the expected data, or None if it is refused."""


async def compare_with_controls(trial: Trial, controls: Sequence[Trial], fault_score: int) -> bool | None:
    """Return False if `trial` fails far more often than each of `controls`, and None if it never passes."""
    trials, has_passed = [trial, *controls], False
    scores = [0] * len(trials)
    for _ in range(FIRST_TRIAL_COUNT):
        if (result := await trial()) is False:
            break
        has_passed |= bool(result)
    else:
        return has_passed or None
    for _ in range(MAX_ROUND_COUNT):
        # In a fixed order, a round-robin balancer could send each trial to its own backend.
        for index in random.sample(range(len(trials)), len(trials)):
            result = await trials[index]()
            if index:
                scores[index] += FAILED_CONTROL_SCORE * (result is False)
            else:
                scores[0] += OMISSION_SCORE if result is False else OTHER_RESPONSE_SCORE
                has_passed |= bool(result)
        if not REJECTED_SCORE < (score := scores[0] + min(scores[1:])) < fault_score:
            break
    return False if score >= fault_score else has_passed or None


def build_log_control(reader: AuditReader, log: ReferenceLog) -> Trial:
    """Return a narrow query for only the event of `log`."""
    number, limits = log.block_number, reader.client.limits
    start_block = max(limits.history_start, min(source.start_block for source in reader.client.sources))
    # A pruned node may still add the logs of a range's first and last block.
    blocks = range(number - (number > start_block), number + 1 + (number < limits.lowest_head))
    query = Query(
        build_reference_filter(log).apply_workaround(reader.workaround),
        reader.workaround.clip_range(blocks, number),
    )

    async def send_control() -> bool | None:
        result = await reader.send_query(query)
        if result.logs is None:
            return False if is_block_missing(result) else None
        return has_reference_log(result.logs, log)

    return send_control


def list_proof_controls(reader: AuditReader, log: ReferenceLog, last_block: int) -> list[Trial]:
    """Return controls for `log`, for pruning below it, and for a lag above it or at `last_block`."""
    limits = reader.client.limits
    logs = {
        known.block_number: known
        for known in (limits.lowest_reference_log, limits.highest_reference_log, log)
        if known is not None
    }
    controls = [build_log_control(reader, known) for known in logs.values()]
    if last_block > max(logs):
        controls.append(partial(_has_header, reader, last_block))
    return controls


async def _has_header(reader: AuditReader, number: int) -> bool:
    return await resolve_header(reader.client, [number]) is not None
