"""Loads the kernels of the backfill path, which would otherwise delay the first response."""

from chainfill.query.warm_up import Steps, build_zero_log, match_logs, merge_logs
from chainfill.rpc.log_filter import match_topics
from chainfill.rpc.log_parser import parse_response
from chainfill.segments import SegmentWriter
from chainfill.segments.dictionary import DictionaryBuilder
from chainfill.segments.encoder import encode_row_group


def _parse_logs() -> None:
    parse_response(b"[]")
    match_topics(build_zero_log(), [bytes(32)])


def _encode_rows() -> None:
    # The writer would first wait for the kernels of `merge_logs`.
    encode_row_group(build_zero_log(), 0, 1, DictionaryBuilder())
    writer = SegmentWriter()
    writer.append(build_zero_log())
    writer.finish()


WARM_UP_STEPS: Steps = (_parse_logs, _encode_rows, merge_logs, match_logs)
