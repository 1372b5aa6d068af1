"""Compares the stored transaction fields and call results with the reference of `chainfill verify`."""

import asyncio
import csv
import io
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa

from chainfill.api_requests import ApiRequestError
from chainfill.cli.verify_first_rows import FirstRows
from chainfill.ingest.calls.endpoint_caller import CallOutput
from chainfill.ingest.calls.executor import ExecutorPool
from chainfill.ingest.calls.fetcher import build_rows, is_precompile_call
from chainfill.ingest.calls.requests import CallRequest, find_call_sites
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.ingest.transactions.responses import Transaction
from chainfill.ingest.verification import MAX_LISTED_DIFFERENCES
from chainfill.model.abi.renderer import restore_logs
from chainfill.model.config.derived import TRANSACTION_FIELDS
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.query.derived_tables.call_table import LEADING_COLUMNS, CallTable, list_call_tables
from chainfill.query.errors import IncompleteRangeError
from chainfill.query.export.call_copy import format_call_rows
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange
from chainfill.rpc.errors import RpcError

MAX_PART_EVENTS = 20_000
TRANSACTION_LABEL = "transaction_fields"

_CallRows = dict[tuple[str, ...], tuple[object, ...]]
"""By address, block and arguments: the outputs, and whether the call has failed."""


class StoredRows(Protocol):
    def read_events(self, first_block: int, last_block: int) -> list[pa.RecordBatch]: ...

    def read_call_rows(self, table_name: str, first_block: int, last_block: int) -> bytes: ...


class Gap(NamedTuple):
    """Blocks whose rows could not be compared."""

    label: str
    first_block: int
    last_block: int
    cause: str


@dataclass
class DerivedReport:
    row_counts: Counter[str] = field(default_factory=Counter)
    """Those that were compared, by label."""
    difference_counts: Counter[str] = field(default_factory=Counter)
    differences: list[str] = field(default_factory=list)
    """The first `MAX_LISTED_DIFFERENCES`."""
    different_blocks: set[int] = field(default_factory=set)
    gaps: list[Gap] = field(default_factory=list)

    def add_difference(self, label: str, block_number: int, description: str) -> None:
        self.difference_counts[label] += 1
        self.different_blocks.add(block_number)
        if len(self.differences) < MAX_LISTED_DIFFERENCES:
            self.differences.append(description)


def join_parts(event_counts: dict[BlockRange, int]) -> Iterator[BlockRange]:
    """Yield the blocks that have events, in ranges of about `MAX_PART_EVENTS`."""
    first_block, last_block, total = 0, -1, 0
    for (first, last), count in sorted(event_counts.items()):
        if total and (first != last_block + 1 or total + count > MAX_PART_EVENTS):
            yield first_block, last_block
            total = 0
        first_block, last_block, total = first_block if total else first, last, total + count
    if total:
        yield first_block, last_block


class DerivedVerifier:
    """`matcher` has the stored children."""

    def __init__(self, client: ChainClient, matcher: Matcher, stored: StoredRows) -> None:
        self.report = DerivedReport()
        self._client = client
        self._matcher = matcher
        self._stored = stored
        self._sources = matcher.definition.sources
        self._tables = [item for item in list_call_tables(matcher.definition) if item.call.timing != "latest"]
        self._first_rows: defaultdict[str, FirstRows] = defaultdict(FirstRows)
        self._downloader = TransactionDownloader(client)
        self._executors = ExecutorPool()

    async def compare_parts(self, parts: Iterable[BlockRange]) -> None:
        """`parts` are ascending."""
        has_fields = any(source.transaction_fields for source in self._sources)
        for blocks in parts if has_fields or self._tables else ():
            batches = await asyncio.to_thread(self._stored.read_events, *blocks)
            logs = LogBatch.concatenate(list(map(restore_logs, batches)))
            logs = logs.with_source_mask(self._matcher.match(logs, (1 << len(self._sources)) - 1))
            if has_fields and batches:
                await self._compare_transactions(logs, pa.Table.from_batches(batches))
            for table in self._tables:
                await self._compare_calls(table, logs, blocks)

    async def _compare_transactions(self, logs: LogBatch, events: pa.Table) -> None:
        masks = {
            name: sum(
                (name in (item.transaction_fields or ())) << index for index, item in enumerate(self._sources)
            )
            for name in TRANSACTION_FIELDS
        }
        names = [name for name, mask in masks.items() if mask]
        transactions: dict[tuple[str, str], Transaction] = {}
        by_row = {}
        for row in np.flatnonzero(
            logs.source_mask & np.bitwise_or.reduce(np.array([*masks.values()], np.uint64))
        ).tolist():
            key = (
                f"0x{logs.block_hash[row].tobytes().hex()}",
                f"0x{logs.transaction_hash[row].tobytes().hex()}",
            )
            by_row[row] = transactions.setdefault(key, Transaction(logs.block_number.item(row), *key))
        for transaction in transactions.values():
            if transaction.has_system_hash:
                transaction.values = dict.fromkeys(names)
        try:
            await self._downloader.complete_transactions([*transactions.values()], names, 0)
        except RpcError as error:
            blocks = [item.block_number for item in transactions.values() if len(item.values) < len(names)]
            self.report.gaps.append(Gap(TRANSACTION_LABEL, blocks[0], blocks[-1], str(error)))
        columns = {name: events[f"transaction_{name}"].to_pylist() for name in names}
        for row, transaction in by_row.items():
            own_names = [name for name in names if masks[name] & logs.source_mask.item(row)]
            if not transaction.values.keys() >= set(own_names):
                continue
            self.report.row_counts[TRANSACTION_LABEL] += 1
            if wrong := [
                f"transaction_{name}" for name in own_names if columns[name][row] != transaction.values[name]
            ]:
                position = f"block {transaction.block_number}, log {logs.log_index[row]}"
                description = f"different ({', '.join(wrong)}): {position} of transaction {transaction.hash}"
                self.report.add_difference(TRANSACTION_LABEL, transaction.block_number, description)

    async def _read_rows(self, table: CallTable, first_block: int, last_block: int) -> _CallRows:
        content = await asyncio.to_thread(self._stored.read_call_rows, table.name, first_block, last_block)
        return _parse_rows(table, content)

    async def _compare_calls(self, table: CallTable, logs: LogBatch, blocks: BlockRange) -> None:
        label, call = f"calls.{table.name}", table.call
        try:
            stored = await self._read_rows(table, *blocks)
            if call.timing == "first_event":
                first_rows = self._first_rows[table.name]
                for earlier_blocks in first_rows.list_unread_ranges(blocks[0]):
                    first_rows.add_keys(await self._read_rows(table, *earlier_blocks), earlier_blocks[1])
        except ApiRequestError as error:
            if error.code != IncompleteRangeError.code:
                raise
            self.report.gaps.append(Gap(label, *blocks, str(error)))
            return

        def add_difference(kind: str, key: tuple[str, ...]) -> None:
            address, block, *arguments = key
            description = f"{kind} row of {label}: block {block}, address {address}"
            self.report.add_difference(label, int(block), ", ".join([description, *arguments]))

        index, source = next(item for item in enumerate(self._sources) if item[1].name == call.source_name)
        logs = logs.take(logs.source_mask & np.uint64(1 << index) != 0)
        sites = find_call_sites(call, source.events, logs).list_requests(logs)
        requests = dict(zip(_format_rows(table, sites, [b""] * len(sites)), sites, strict=True))
        for key in sorted(stored.keys() - requests.keys()):
            add_difference("unexpected", key)
        missing_keys = sorted(requests.keys() - stored.keys())
        if call.timing == "first_event":
            missing_keys = self._first_rows[table.name].select_missing_keys(missing_keys, stored, blocks[1])
        for key in missing_keys:
            add_difference("missing", key)
        pending = [item for key, item in requests.items() if key in stored and not is_precompile_call(item)]
        outputs: list[CallOutput] = []
        try:
            executor = self._executors.get_executor(call)
            async with aclosing(executor.execute_calls(self._client, pending, 0)) as runs:
                async for run in runs:
                    outputs += run
        except RpcError as error:
            gap = Gap(label, pending[len(outputs)].block_number, pending[-1].block_number, str(error))
            self.report.gaps.append(gap)
        self.report.row_counts[label] += len(outputs)
        for key, values in _format_rows(table, pending[: len(outputs)], outputs).items():
            if values != stored[key]:
                add_difference("different", key)


def _format_rows(
    table: CallTable, requests: Sequence[CallRequest], outputs: Sequence[CallOutput]
) -> _CallRows:
    """Return what the API would send for these results."""
    by_key = {(item.block_number, item.key): output for item, output in zip(requests, outputs, strict=True)}
    batches = build_rows(requests, by_key).to_batches()
    return _parse_rows(table, b"".join(format_call_rows(table, batch) for batch in batches))


def _parse_rows(table: CallTable, content: bytes) -> _CallRows:
    """Nodes word the same failure differently, so the text of `call_error` is left out."""
    csv.field_size_limit(sys.maxsize)
    key_size = len(LEADING_COLUMNS) + len(table.call.argument_names)
    rows = csv.reader(io.StringIO(content.decode(), newline=""))
    return {tuple(row[:key_size]): (*row[key_size:-1], bool(row[-1])) for row in rows}
