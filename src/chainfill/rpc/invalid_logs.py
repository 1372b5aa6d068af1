"""Decides whether the logs that the parser could not read void their response."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

import msgspec
import numpy as np

from chainfill.model.config.model import MAX_BLOCK, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.failures import Failure
from chainfill.rpc.parser.irregular import InvalidLog
from chainfill.rpc.validation import MAX_LOG_INDEX, list_ambiguous_blocks


class InvalidLogScope:
    """Lets calls leave out an invalid log that only a child could match, before the children are known.

    Whoever saves the results must first pass the complete children to `check_children`.
    """

    def __init__(self, sources: Sequence[Source], child_sets: Mapping[str, ChildSet]) -> None:
        """`child_sets` has those known so far. Their invalid logs fail the call itself."""
        self.sources = sources
        self.has_failed = False
        self._child_sets = child_sets
        self._omitted: dict[str, dict[bytes, InvalidLog]] = {}
        """The highest omitted log, by source fingerprint and address."""

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Apply to the calls of the current task, and of all tasks that it starts."""
        token = _active_scope.set(self)
        try:
            yield
        finally:
            _active_scope.reset(token)

    def try_omit(self, log: InvalidLog, source: Source) -> bool:
        assert log.address is not None
        child_set = self._child_sets.get(source.fingerprint)
        if child_set is not None and _find_child_log({log.address: log}, child_set):
            return False
        logs = self._omitted.setdefault(source.fingerprint, {})
        logs[log.address] = max(log, logs.get(log.address, log), key=_get_highest_block)
        return True

    def check_children(self, child_sets: Mapping[str, ChildSet]) -> None:
        """Raises `InvalidResponseError` if an omitted log is a child's."""
        for fingerprint, logs in self._omitted.items():
            if log := _find_child_log(logs, child_sets[fingerprint]):
                self.has_failed = True
                raise InvalidResponseError(_describe_log(log))


_active_scope: ContextVar[InvalidLogScope | None] = ContextVar("invalid_log_scope", default=None)


def check_invalid_logs(logs: Sequence[InvalidLog], sources: Sequence[Source], call: Call) -> Failure | None:
    """Return a failure if `call` may need one of `logs`. An active scope replaces `sources`."""
    if not logs:
        return None
    scope = _active_scope.get()
    query = msgspec.json.decode(msgspec.json.encode(call.params[0])) if call.method == "eth_getLogs" else {}
    addresses = {bytes.fromhex(address[2:]) for address in query.get("address", ())}
    for log in logs:
        if addresses and log.address and log.address not in addresses:
            continue
        if not _try_omit_log(log, scope.sources if scope else sources, scope):
            return Failure(Outcome.INVALID_LOG, _describe_log(log))
    return None


def omit_colliding_logs(batches: Sequence[LogBatch]) -> list[LogBatch]:
    """Leave out the logs with `log_index` -1 in blocks with a shared position, if the active scope allows.

    The parser does so within one response. Logs of several filters collide only when they are merged.
    """
    if (scope := _active_scope.get()) is None:
        return list(batches)
    blocks, kept_batches = list(list_ambiguous_blocks(LogBatch.concatenate(batches))), []
    for logs in batches:
        is_omitted = np.isin(logs.block_number, blocks) & (logs.log_index == MAX_LOG_INDEX)
        for row in np.flatnonzero(is_omitted).tolist():
            is_omitted[row] = _try_omit_log(_describe_row(logs, row, "logIndex"), scope.sources, scope)
        kept_batches.append(logs.take(~is_omitted))
    return kept_batches


def try_ignore_logs(logs: LogBatch) -> bool:
    """Return whether the active scope needs none of `logs`, whose data is in doubt. It tracks them."""
    scope = _active_scope.get()
    return scope is not None and all(
        _try_omit_log(_describe_row(logs, row, "data"), scope.sources, scope) for row in range(len(logs))
    )


def _describe_row(logs: LogBatch, row: int, key: str) -> InvalidLog:
    first_topic = b"".join(logs.get_topics(row)[:1])
    return InvalidLog(key, logs.block_number.item(row), bytes(logs.address[row]), first_topic)


def _try_omit_log(log: InvalidLog, sources: Sequence[Source], scope: InvalidLogScope | None) -> bool:
    for source in sources:
        if not _may_match_event(log, source):
            continue
        is_declared = source.matches_any_address or log.address is None or log.address in source.addresses
        if is_declared or (source.factories and not (scope and scope.try_omit(log, source))):
            return False
    return True


def _may_match_event(log: InvalidLog, source: Source) -> bool:
    is_in_range = log.block_number is None or source.start_block <= log.block_number <= source.end_block
    events = [event for event in source.events if event.anonymous or log.first_topic in (None, event.topic0)]
    if log.is_assumed_empty:
        events = [event for event in events if not all(parameter.indexed for parameter in event.parameters)]
    return is_in_range and bool(events)


def _find_child_log(logs: Mapping[bytes, InvalidLog], child_set: ChildSet) -> InvalidLog | None:
    addresses = np.frombuffer(bytearray().join(logs), np.uint8).reshape(-1, 20)
    pairs = zip(logs.values(), child_set.get_creation_blocks(addresses).tolist(), strict=True)
    return next(
        (log for log, creation_block in pairs if 0 <= creation_block <= _get_highest_block(log)), None
    )


def _get_highest_block(log: InvalidLog) -> int:
    return MAX_BLOCK if log.block_number is None else log.block_number


def _describe_log(log: InvalidLog) -> str:
    block = "" if log.block_number is None else f" of block {log.block_number}"
    contract = "" if log.address is None else f" from 0x{log.address.hex()}"
    return f"a log{block}{contract} has no valid {log.key}"
