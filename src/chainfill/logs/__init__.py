"""Logs as columns: the form in which every other package passes them around."""

from chainfill.logs.batch import MAX_TOPIC_COUNT, ConflictingLogsError, LogBatch
from chainfill.logs.serialization import CorruptColumnsError

__all__ = ["MAX_TOPIC_COUNT", "ConflictingLogsError", "CorruptColumnsError", "LogBatch"]
