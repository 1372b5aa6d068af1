"""Loads the kernels of the backfill path, which would otherwise delay the first response."""

import numpy as np

from chainfill.ingest.sources.get_logs.density_forecast import ForecastErrors
from chainfill.ingest.sources.portal.parser import parse_lines
from chainfill.metastore.manifest import RecordKind
from chainfill.model.logs.batch import MIN_LAZY_ROW_COUNT, LogBatch
from chainfill.model.matching.sealed_children import warm_up_sealed_children
from chainfill.model.matching.topic_classes import TopicClassifier
from chainfill.query.warm_up import Steps, build_zero_log, warm_up_matching, warm_up_merging
from chainfill.rpc.hash_links import HashLinks
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.parser.responses import parse_response
from chainfill.rpc.validation import sort_logs
from chainfill.storage import SegmentWriter
from chainfill.storage.format.dictionary import DictionaryBuilder
from chainfill.storage.format.encoder import encode_row_group
from chainfill.storage.record_builder import MAX_INLINE_BYTES, RecordBuilder
from chainfill.verification.warm_up import warm_up_verification


def _warm_up_parsing() -> None:
    parse_response(b"[]")


def _warm_up_portal_parsing() -> None:
    parse_lines(b"")


def _warm_up_encoding() -> None:
    # The writer would first wait for the kernels of `warm_up_merging`.
    encode_row_group(build_zero_log(), 0, DictionaryBuilder(), 0)
    writer = SegmentWriter()
    writer.append(build_zero_log())
    writer.finish()


def _warm_up_validation() -> None:
    LogFilter((bytes(32),), None).match(sort_logs(build_zero_log()))


def _warm_up_lazy_merging() -> None:
    logs = build_zero_log().take(np.zeros(MIN_LAZY_ROW_COUNT + 1, np.int64))
    logs.source_mask[:] = logs.log_index[:] = np.arange(len(logs))
    merged = LogBatch.merge([logs], drops_unmatched=True)
    merged.take(merged.log_index[:1])


def _warm_up_summaries() -> None:
    RecordBuilder(RecordKind.EVENTS, (), 0, MAX_INLINE_BYTES).append(build_zero_log(), 0, None)


def _warm_up_forecast() -> None:
    ForecastErrors().choose_fill(0.1)
    TopicClassifier([(bytes(32),)]).list_blocks(build_zero_log())
    HashLinks().record_logs(build_zero_log(), 0)


WARM_UP_STEPS: Steps = (
    _warm_up_parsing,
    _warm_up_encoding,
    warm_up_merging,
    warm_up_matching,
    warm_up_sealed_children,
    _warm_up_forecast,
    _warm_up_validation,
    _warm_up_summaries,
    _warm_up_lazy_merging,
    warm_up_verification,
    _warm_up_portal_parsing,
)
