"""When the timeouts of `eth_getLogs` are a stall."""

from chainfill.ingest.sources.get_logs.filter_stream import REQUEST_TIMEOUT
from chainfill.rpc.endpoints.log_timeouts import MAX_PENDING_SECONDS, MEMORY_SECONDS, LogTimeouts
from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome


def test_stall_lasts_from_repeated_timeouts_until_a_query_is_answered():
    timeouts = LogTimeouts()

    def record_call(now, **fields):
        timeouts.record_report(ExchangeReport("main", 0, call_count=1, **fields), "provider", now)

    record_call(0, has_log_call=True, has_timed_out=True, failed_count=1)
    assert timeouts.get_stall_reason(20) is None
    record_call(20, has_log_call=True, has_timed_out=True, failed_count=1)
    record_call(21)
    record_call(22, has_log_call=True, outcome=Outcome.CANCELLED)
    assert timeouts.get_stall_reason(20 + REQUEST_TIMEOUT).startswith("provider does not answer")
    assert timeouts.get_stall_reason(21 + MEMORY_SECONDS) is None
    record_call(23, has_log_call=True)
    assert timeouts.get_stall_reason(23) is None


def test_pending_query_is_a_stall_long_before_its_timeout_and_stays_one_after_it():
    timeouts = LogTimeouts()
    timeouts.record_grant(7, "provider", 0)
    assert timeouts.get_stall_reason(MAX_PENDING_SECONDS - 1) is None
    assert timeouts.get_stall_reason(MAX_PENDING_SECONDS).startswith("provider does not answer")
    fields = {"call_count": 1, "has_log_call": True, "has_timed_out": True, "outcome": Outcome.TIMEOUT}
    timeouts.record_report(ExchangeReport("main", 0, permit_id=7, **fields), "provider", REQUEST_TIMEOUT)
    assert timeouts.get_stall_reason(REQUEST_TIMEOUT + 1) is not None


def test_pending_query_is_no_stall_if_another_was_answered_or_its_permit_was_released():
    timeouts = LogTimeouts()
    timeouts.record_grant(7, "provider", 0)
    timeouts.record_report(
        ExchangeReport("main", 0, permit_id=8, call_count=1, has_log_call=True), "provider", 1
    )
    timeouts.record_grant(9, "provider", 2)
    timeouts.record_report(ExchangeReport("main", 0, permit_id=9, outcome=Outcome.CANCELLED), "provider", 3)
    assert timeouts.get_stall_reason(2 * MAX_PENDING_SECONDS) is None
