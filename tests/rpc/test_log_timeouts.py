"""When the timeouts of `eth_getLogs` are a stall."""

from chainfill.ingest.sources.get_logs.filter_stream import REQUEST_TIMEOUT
from chainfill.rpc.endpoints.log_timeouts import MEMORY_SECONDS, LogTimeouts
from chainfill.rpc.endpoints.permits import CallReport, Outcome


def test_stall_lasts_from_repeated_timeouts_until_a_query_is_answered():
    timeouts = LogTimeouts()

    def record_call(now, **fields):
        timeouts.record_report(CallReport("main", 0, call_count=1, **fields), "provider", now)

    record_call(0, has_log_call=True, has_timed_out=True, failed_count=1)
    assert timeouts.get_stall_reason(20) is None
    record_call(20, has_log_call=True, has_timed_out=True, failed_count=1)
    record_call(21)
    record_call(22, has_log_call=True, outcome=Outcome.CANCELLED)
    assert timeouts.get_stall_reason(20 + REQUEST_TIMEOUT).startswith("provider does not answer")
    assert timeouts.get_stall_reason(21 + MEMORY_SECONDS) is None
    record_call(23, has_log_call=True)
    assert timeouts.get_stall_reason(23) is None
