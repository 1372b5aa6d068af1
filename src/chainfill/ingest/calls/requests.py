"""Finds the calls that a source's logs need. No I/O and no clock."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.arguments import ArgumentPath, get_parameter
from chainfill.model.abi.call_rows import ADDRESS_SIZE
from chainfill.model.abi.decoder import LOSSY, decode_rows
from chainfill.model.abi.model import Event
from chainfill.model.abi.program import compile_events
from chainfill.model.abi.selection import extract_words
from chainfill.model.abi.types import WORD_SIZE, get_value_slice
from chainfill.model.config.derived import CallDefinition
from chainfill.model.logs import LogBatch


class CallRequest(NamedTuple):
    block_number: int
    block_hash: bytes
    key: bytes
    """The contract's address, and then a word for each argument."""
    emitter: bytes
    """Of the log that needs the call."""


class CallSites(NamedTuple):
    """Where logs need a call, in the order of the logs."""

    rows: NDArray[np.int64]
    keys: NDArray[np.void]

    def take(self, indexes: NDArray[np.int64] | NDArray[np.bool_]) -> "CallSites":
        return CallSites(self.rows[indexes], self.keys[indexes])

    def list_requests(self, logs: LogBatch) -> list[CallRequest]:
        return [
            CallRequest(
                logs.block_number.item(row), bytes(logs.block_hash[row]), key, bytes(logs.address[row])
            )
            for row, key in zip(self.rows.tolist(), self.keys.tolist(), strict=True)
        ]


def find_call_sites(call: CallDefinition, source_events: Sequence[Event], logs: LogBatch) -> CallSites:
    """Return the first site of each key in `logs`, or for `every_event` in each of their blocks.

    `logs` are sorted, and all of the call's source. One that does not decode needs no call.
    """
    tokens = decode_rows(compile_events(tuple(source_events), ()), logs, np.arange(len(logs)))
    is_event = tokens.event_indexes == source_events.index(call.event)
    rows = np.flatnonzero(is_event & (tokens.statuses <= LOSSY))
    parts = [_read_contracts(logs, rows, call.event, contract) for contract in call.contracts]
    indexes, addresses = (np.concatenate(items) for items in zip(*parts, strict=True))
    order = indexes.argsort(kind="stable")
    indexes, columns = indexes[order], [addresses[order]]
    columns += (_read_words(logs, rows, call.event, path)[indexes] for path in call.argument_paths)
    keys = _view_rows(np.hstack(columns))
    if call.timing == "every_event":
        columns.append(logs.block_number[rows[indexes], None].view(np.uint8))
    _, first_indexes = np.unique(_view_rows(np.hstack(columns)), return_index=True)
    return CallSites(rows[indexes], keys).take(np.sort(first_indexes))


def _read_contracts(
    logs: LogBatch, rows: NDArray[np.int64], event: Event, contract: ArgumentPath | bytes
) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return each address with its index in `rows`."""
    if isinstance(contract, bytes):
        return np.arange(len(rows)), np.tile(np.frombuffer(contract, np.uint8), (len(rows), 1))
    if not contract:
        return np.arange(len(rows)), logs.address[rows]
    indexes, words = extract_words(logs, rows, event, contract)
    return indexes, words[:, -ADDRESS_SIZE:]


def _read_words(
    logs: LogBatch, rows: NDArray[np.int64], event: Event, path: ArgumentPath
) -> NDArray[np.uint8]:
    """Dirty padding is cleared, since a contract would reject it."""
    words = np.zeros((len(rows), WORD_SIZE), np.uint8)
    if path:
        value = get_value_slice(get_parameter(event, path))
        words[:, value] = extract_words(logs, rows, event, path)[1][:, value]
    else:
        words[:, -ADDRESS_SIZE:] = logs.address[rows]
    return words


def _view_rows(matrix: NDArray[np.uint8]) -> NDArray[np.void]:
    return np.ascontiguousarray(matrix).view(f"V{matrix.shape[1]}").ravel()
