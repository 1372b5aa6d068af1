"""Compares a portal's logs with those of the JSON-RPC endpoints."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.sources.portal.client import PortalError
from chainfill.ingest.sources.portal.messages import PortalContradiction, PortalCounts
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.findings import Contradiction
from chainfill.rpc.endpoints.observations import ObservedContradiction
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import find_renumbered, match_logs, subtract_logs
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.reference_logs import build_reference_log

WINDOW_ATTEMPTS = 3
WINDOW_SHRINKAGE = 16
REPEAT_COUNT = 8
"""Responses that must lack a log of the portal, since an endpoint may omit logs at random."""

RowSelector = Callable[[LogBatch], LogBatch]


class Reference(NamedTuple):
    label: str
    log_filter: LogFilter
    blocks: range
    logs: LogBatch
    """All that the endpoint has of `log_filter` in `blocks`, and possibly others."""


class ContradictionError(PortalError):
    def __init__(self, block_number: int, reason: str) -> None:
        super().__init__(reason, None)
        self.contradiction = PortalContradiction(block_number, reason)


def find_unconfirmed_logs(logs: LogBatch, reference: LogBatch, label: str) -> LogBatch:
    """Return the portal's `logs` that the `reference` of the endpoint `label` lacks.

    Raises `ContradictionError` unless each log of `reference` is among them, with equal fields.
    """
    matches = match_logs(reference, logs)
    if len(rows := np.flatnonzero(matches < 0)):
        number = int(reference.block_number[rows[0]])
        raise ContradictionError(number, f"it lacks a log of block {number} that {label} has")
    timestamps = reference.block_timestamp, logs.block_timestamp[matches]
    differences = {
        "hash": np.flatnonzero((reference.block_hash != logs.block_hash[matches]).any(axis=1)),
        "timestamp": np.flatnonzero(
            (timestamps[0] != timestamps[1]) & (timestamps[0] > 0) & (timestamps[1] > 0)
        ),
        "numbering of the logs": find_renumbered(reference, logs, matches),
    }
    for name, rows in differences.items():
        if len(rows):
            number = int(reference.block_number[rows[0]])
            raise ContradictionError(number, f"it has another {name} for block {number} than {label}")
    return logs.take(np.setdiff1d(np.arange(len(logs)), matches))


def _fit_filter(reader: WitnessReader, log_filter: LogFilter, failure_count: int, turn: int) -> LogFilter:
    """Return a filter that overlaps `log_filter`. The length of its list may be the cause of a failure."""
    limits, addresses = reader.client.limits, log_filter.addresses
    if addresses is None:
        addresses = reader.widest_filter.addresses if limits.requires_address else None
    elif failure_count or len(addresses) > limits.max_addresses:
        if failure_count < WINDOW_ATTEMPTS - 1 and not limits.requires_address:
            addresses = None
        else:
            addresses = addresses[: 1 + limits.max_addresses // WINDOW_SHRINKAGE**failure_count]
    parts = LogFilter(log_filter.topics, addresses, log_filter.arguments).partition(limits)
    return parts[turn % len(parts)]


class SampleReader:
    """The endpoints take turns. A disagreement raises `ContradictionError`."""

    def __init__(self, client: ChainClient, endpoint_indexes: Sequence[int], counts: PortalCounts) -> None:
        self._readers = [
            WitnessReader(client.select_endpoint(index, 0), UNFILTERED, is_awaited=False)
            for index in endpoint_indexes
        ]
        self.has_untimed_endpoint = False
        self._turn = 0
        self._counts = counts

    @property
    def max_range(self) -> int | None:
        return min(filter(None, (reader.max_range for reader in self._readers)), default=None)

    @property
    def requires_address(self) -> bool:
        return any(reader.client.limits.requires_address for reader in self._readers)

    def _take_reader(self) -> WitnessReader:
        self._turn += 1
        return self._readers[self._turn % len(self._readers)]

    async def read_header(self, number: int) -> BlockHeader | None:
        for _ in self._readers:
            if headers := await self._take_reader().read_headers([number]):
                return headers[0]
        return None

    async def read_window(self, log_filter: LogFilter, blocks: range) -> Reference | None:
        """Read as much of `log_filter` and of the first `blocks` as an endpoint allows."""
        for attempt in range(WINDOW_ATTEMPTS * len(self._readers)):
            reader = self._take_reader()
            part = _fit_filter(reader, log_filter, attempt // len(self._readers), self._turn)
            window = await reader.read_window(blocks, part.apply_workaround(reader.admission.workaround))
            if window.logs is not None:
                self.has_untimed_endpoint |= not window.logs.block_timestamp.all()
                return Reference(reader.client.endpoint.label, part, window.blocks, window.logs)
            blocks = window.blocks[: 1 + len(window.blocks) // WINDOW_SHRINKAGE]
        return None

    async def check_window(
        self, log_filter: LogFilter, blocks: range, logs: LogBatch, select_rows: RowSelector
    ) -> bool:
        """Return whether an endpoint has answered. `logs` has all of the portal's that the filter selects."""
        if (window := await self.read_window(log_filter, blocks)) is None:
            return False
        label, part, blocks, reference = window

        def select_compared(logs: LogBatch) -> LogBatch:
            return select_rows(logs.take(log_filter.match(logs) & part.match(logs)))

        logs = select_compared(logs.slice_blocks(blocks[0], blocks[-1]))
        if unconfirmed := find_unconfirmed_logs(logs, select_compared(reference), label):
            number = int(unconfirmed.block_number[0])
            await self._confirm_block(part, logs.slice_blocks(number, number), select_compared)
        self._counts.sample_count += 1
        return True

    async def _confirm_block(self, log_filter: LogFilter, logs: LogBatch, select_rows: RowSelector) -> None:
        """An endpoint lacks one of `logs`. It may have cut its response, or be the one that is wrong."""
        number, unconfirmed = int(logs.block_number[0]), logs
        for _ in range(REPEAT_COUNT):
            reader = self._take_reader()
            sent_filter = log_filter.apply_workaround(reader.admission.workaround)
            if (
                reference := (await reader.read_window(range(number, number + 1), sent_filter)).logs
            ) is not None:
                unconfirmed = find_unconfirmed_logs(
                    logs, select_rows(reference), reader.client.endpoint.label
                )
                if not unconfirmed:
                    return
        for reader in self._readers:
            receipt_logs = await reader.read_receipt_logs(logs.block_hash[0].tobytes())
            if receipt_logs and not subtract_logs(logs, receipt_logs):
                reason = f"eth_getLogs omits a log of block {number} that its receipts and the portal have"
                reader.client.report(
                    ObservedContradiction(Contradiction(number, reason, build_reference_log(unconfirmed, 0)))
                )
                return
        raise ContradictionError(number, f"it has a log in block {number} that no endpoint has")
