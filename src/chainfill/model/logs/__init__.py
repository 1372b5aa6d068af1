"""Logs as columns: the form in which every other package passes them around."""

from chainfill.model.logs.batch import ConflictingLogsError, LogBatch
from chainfill.model.logs.columns import MAX_TOPIC_COUNT
from chainfill.model.logs.serialization import CorruptColumnsError

__all__ = ["MAX_TOPIC_COUNT", "ConflictingLogsError", "CorruptColumnsError", "LogBatch"]
