"""The calls of one request: range queries of one filter, and the checks that go with them."""

from collections.abc import Sequence
from typing import NamedTuple

from chainfill.ingest.sources.get_logs.gap_checks import Check
from chainfill.ingest.sources.get_logs.range_response import MIN_PADDED_BLOCKS, RangeQuery, RangeResponse
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.headers import BlockHeader, build_header_call, is_block_missing, parse_header
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log, has_reference_log
from chainfill.rpc.request_context import Call, CallResult, RequestContext
from chainfill.rpc.validation import drop_unrequested_logs, is_sequential, sort_logs

CheckTarget = ReferenceLog | int
"""A known log, or the number of a header."""


class CheckResult(NamedTuple):
    check: Check
    has_passed: bool
    target: CheckTarget
    has_log_array: bool
    """False for a header, and for an error."""
    header: BlockHeader | None = None

    @property
    def block_number(self) -> int:
        return self.target if isinstance(self.target, int) else self.target.block_number


class Batch(NamedTuple):
    queries: list[RangeQuery]
    checks: list[tuple[Check, CheckTarget]]
    is_forward: bool = False
    is_anchoring: bool = False
    is_look_ahead: bool = False
    """Either implies that its queries are about unanchored blocks. See `gap_anchors`."""

    def build_calls(
        self, log_filter: LogFilter, limits: EndpointLimits, lowest_block: int, skipped_blocks: set[int]
    ) -> list[Call]:
        calls = [log_filter.build_range_call(*query[:2]) for query in self.queries]
        for _, target in self.checks:
            if isinstance(target, int):
                calls.append(build_header_call(target))
            else:
                blocks = choose_check_blocks(target.block_number, limits, lowest_block, skipped_blocks)
                log_filter = build_reference_filter(target).apply_workaround(limits.admission.workaround)
                calls.append(log_filter.build_range_call(blocks[0], blocks[-1]))
        return calls

    def list_responses(self, results: Sequence[CallResult]) -> list[tuple[RangeQuery, CallResult]]:
        """Return those before the first failure. The queries of gaps may also pass a pruned backend's."""
        responses = []
        for query, result in zip(self.queries, results, strict=False):
            if result.failure is None:
                responses.append((query, result))
            elif self.is_forward or result.failure.outcome is not Outcome.PRUNED:
                break
        return responses

    def evaluate_checks(self, results: Sequence[CallResult]) -> list[CheckResult]:
        """A check that draws an unrelated error neither passes nor fails."""
        evaluated = []
        for (check, target), result in zip(self.checks, results[len(self.queries) :], strict=True):
            if result.failure is not None:
                if result.failure.outcome is Outcome.TOO_MANY_RESULTS and isinstance(target, ReferenceLog):
                    evaluated.append(CheckResult(check, True, target, has_log_array=False))
                elif is_block_missing(result):
                    evaluated.append(CheckResult(check, False, target, has_log_array=False))
            elif isinstance(target, int):
                header = _parse_check_header(result, target)
                evaluated.append(CheckResult(check, header is not None, target, False, header))
            elif result.logs is not None:
                evaluated.append(
                    CheckResult(check, has_reference_log(result.logs, target), target, has_log_array=True)
                )
        return evaluated


def read_response(
    context: RequestContext, log_filter: LogFilter, query: RangeQuery, result: CallResult, last_block: int
) -> tuple[RangeResponse, LogBatch]:
    """Return the requested logs in order, and add them to the report. `last_block` is that of the task."""
    if result.logs is None:
        raise InvalidResponseError("eth_getLogs returned no array")
    report, limits = context.report, context.limits
    requested = drop_unrequested_logs(result.logs, log_filter, *query[:2])
    logs = sort_logs(requested)
    report.served_ranges += ((query.first_block, query.last_block),)
    report.has_unrequested_logs |= len(requested) < len(result.logs)
    report.log_count, report.is_empty = max(report.log_count, len(logs)), not logs
    if logs:
        block, lowest = logs.block_number.item(0), limits.lowest_reference_log
        if report.lowest_reference_log is None and block < (
            lowest.block_number if lowest else last_block + 1
        ):
            report.lowest_reference_log = build_reference_log(logs, 0)
    response = RangeResponse(
        query,
        logs.block_number,
        result.raw_log_count,
        is_sequential(result.logs, requested, limits),
        report.has_unrequested_logs or limits.has_sent_unrequested_logs,
    )
    return response, logs


def choose_check_blocks(
    block: int, limits: EndpointLimits, lowest_block: int, skipped_blocks: set[int]
) -> range:
    """An endpoint may add logs of a range's first block to a cut response, or exclude its last block."""
    padding = (limits.max_range or MIN_PADDED_BLOCKS) >= MIN_PADDED_BLOCKS
    padding &= skipped_blocks.isdisjoint((block - 1, block + 1))
    start = block - (padding and block > max(lowest_block, limits.lowest_block))
    stop = block + 1 + (padding and block < limits.lowest_head)
    return limits.admission.workaround.clip_range(range(start, stop), block)


def _parse_check_header(result: CallResult, block_number: int) -> BlockHeader | None:
    """A node may send the block before one that it lacks."""
    try:
        header = parse_header(result.value, block_number)
    except InvalidResponseError:
        return None
    return header if header.number >= block_number else None
