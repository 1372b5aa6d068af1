"""Joins the routine reports about the permits of one prefetch, so that the leader handles only one."""

from collections import Counter

from msgspec.structs import replace

from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome


def is_mergeable(report: ExchangeReport) -> bool:
    """Whether `report` returns permits unused, or shows nothing but range queries that returned logs."""
    routine = ExchangeReport(
        report.chain,
        report.endpoint_index,
        report.permit_id,
        Outcome.CANCELLED,
        permit_count=report.permit_count,
    )
    if report.query is not None and report.log_count:
        routine = replace(
            routine,
            outcome=Outcome.SUCCESS,
            call_count=report.call_count,
            method_counts=report.method_counts,
            batch_size=1,
            has_log_call=True,
            lacks_large_request=report.lacks_large_request,
            latency=report.latency,
            query=report.query,
            served_ranges=report.served_ranges,
            log_count=report.log_count,
        )
    return bool(report.permit_id) and report == routine


def merge_reports(earlier: ExchangeReport, later: ExchangeReport) -> ExchangeReport:
    """Both are mergeable, and have the same `permit_id` and `outcome`. The later latency is the sample."""
    queries = [query for query in (earlier.query, later.query) if query is not None]
    # The pool keeps only the lowest and the highest block that an endpoint has served.
    blocks = [number for pair in earlier.served_ranges + later.served_ranges for number in pair]
    return replace(
        later,
        permit_count=earlier.permit_count + later.permit_count,
        call_count=earlier.call_count + later.call_count,
        method_counts=dict(Counter(earlier.method_counts) + Counter(later.method_counts)),
        query=max(queries, key=lambda query: query.block_count, default=None),
        served_ranges=((min(blocks), max(blocks)),) if blocks else (),
        log_count=max(earlier.log_count, later.log_count),
    )
