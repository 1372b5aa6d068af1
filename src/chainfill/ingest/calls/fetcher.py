"""Builds the rows of a `[calls]` table's timeline."""

import asyncio
import contextlib
import time
from bisect import bisect_left
from collections.abc import AsyncGenerator, Callable, Sequence
from operator import attrgetter

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.ingest.calls.endpoint_caller import CallOutput
from chainfill.ingest.calls.known_keys import KnownKeys, find_new_keys
from chainfill.ingest.calls.requests import CallRequest, CallSites, find_call_sites
from chainfill.ingest.derived import FetchRequest, compute_input_checksums
from chainfill.model.abi.call_rows import ADDRESS_SIZE, CALL_SCHEMA
from chainfill.model.config.derived import CallDefinition
from chainfill.rpc.errors import RpcError
from chainfill.rpc.execution_errors import ExecutionError
from chainfill.storage.derived_pages import CHECKSUM_FIELD, DerivedReader, slice_rows

CallFunction = Callable[[CallDefinition, Sequence[CallRequest], int], AsyncGenerator[list[CallOutput]]]
"""See `CallExecutor.execute_calls`."""

COMMIT_INTERVAL_SECONDS = 1.0
MAX_UNCOMMITTED_BYTES = 8 << 20
LAST_PRECOMPILE = 0x11
"""Anyone can name one as a token. They have no functions, and each node words their errors differently."""
PRECOMPILE_ERROR = ExecutionError("the address is a precompile")


class CallFetcher:
    def __init__(self, reader: DerivedReader, execute_calls: CallFunction) -> None:
        self._reader = reader
        self._execute_calls = execute_calls
        self._known_keys = KnownKeys(reader)

    async def fetch_rows(self, request: FetchRequest) -> pa.Table:
        call = request.spec.call
        assert call is not None
        sites = await self._find_sites(call, request)
        calls = sites.list_requests(request.logs)
        outputs = await self._read_stored_outputs(request, sites, calls)
        outputs.update(
            ((item.block_number, item.key), PRECOMPILE_ERROR) for item in filter(is_precompile_call, calls)
        )
        missing = [item for item in calls if (item.block_number, item.key) not in outputs]
        answered_count, byte_count, commit_time = 0, 0, time.monotonic()

        async def commit_answered_blocks() -> None:
            nonlocal calls, commit_time, byte_count
            if request.commit_prefix is not None:
                next_block = missing[answered_count].block_number
                count = bisect_left(calls, next_block, key=attrgetter("block_number"))
                await request.commit_prefix(next_block - 1, build_rows(calls[:count], outputs))
                for item in calls[:count]:
                    outputs.pop((item.block_number, item.key), None)
                calls, commit_time, byte_count = calls[count:], time.monotonic(), 0

        try:
            async with contextlib.aclosing(self._execute_calls(call, missing, request.priority)) as runs:
                async for run in runs:
                    answered = missing[answered_count : answered_count + len(run)]
                    outputs.update(
                        zip(((item.block_number, item.key) for item in answered), run, strict=True)
                    )
                    answered_count += len(run)
                    is_due = time.monotonic() - commit_time >= COMMIT_INTERVAL_SECONDS
                    byte_count += sum(map(len, run))
                    if (is_due or byte_count >= MAX_UNCOMMITTED_BYTES) and answered_count < len(missing):
                        await commit_answered_blocks()
        except RpcError:
            await commit_answered_blocks()
            raise
        return build_rows(calls, outputs)

    async def _find_sites(self, call: CallDefinition, request: FetchRequest) -> CallSites:
        logs = request.logs
        sites = await asyncio.to_thread(find_call_sites, call, request.spec.source_events, logs)
        if request.spec.identity.is_ordered:
            last_block, key_size = logs.block_number.item(0) - 1, sites.keys.itemsize
            known = await self._known_keys.list_sorted_keys(request.timeline, last_block, key_size)
            sites = sites.take(await asyncio.to_thread(find_new_keys, sites.keys, known))
        return sites

    async def _read_stored_outputs(
        self, request: FetchRequest, sites: CallSites, calls: Sequence[CallRequest]
    ) -> dict[tuple[int, bytes], CallOutput]:
        """After a changed source or a repair, other timelines have most of the calls."""
        outputs: dict[tuple[int, bytes], CallOutput] = {}
        for origin in request.origins or () if calls else ():
            logs = request.logs.take(sites.rows)
            if (rows := await origin.read_rows(self._reader, logs)) is None:
                continue
            rows = slice_rows(rows, calls[0].block_number, calls[-1].block_number)
            keys = zip(rows["block_number"].to_pylist(), rows["key"].to_pylist(), strict=True)
            row_indexes = {key: index for index, key in enumerate(keys)}
            indexes = np.array([row_indexes.get((item.block_number, item.key), -1) for item in calls])
            logs, rows = logs.take(np.flatnonzero(indexes >= 0)), rows.take(indexes[indexes >= 0])
            checksums, is_unique = compute_input_checksums(logs.block_hash), np.ones(len(logs), np.bool_)
            rows = rows.filter(origin.match_rows(rows, logs, checksums, is_unique))
            for number, key, output, error, _ in zip(*rows.to_pydict().values(), strict=True):
                outputs.setdefault((number, key), output if error is None else ExecutionError(error))
        return outputs


def _compute_checksums(calls: Sequence[CallRequest]) -> NDArray[np.uint32]:
    hashes = np.frombuffer(b"".join(item.block_hash for item in calls), np.uint8)
    return compute_input_checksums(hashes.reshape(-1, 32))


def is_precompile_call(call: CallRequest) -> bool:
    return 0 < int.from_bytes(call.key[:ADDRESS_SIZE]) <= LAST_PRECOMPILE


def build_rows(calls: Sequence[CallRequest], outputs: dict[tuple[int, bytes], CallOutput]) -> pa.Table:
    values = [outputs[item.block_number, item.key] for item in calls]
    columns = [
        [item.block_number for item in calls],
        [item.key for item in calls],
        [b"" if isinstance(value, ExecutionError) else value for value in values],
        [value.description if isinstance(value, ExecutionError) else None for value in values],
        _compute_checksums(calls),
    ]
    return pa.table(columns, CALL_SCHEMA.append(CHECKSUM_FIELD))
