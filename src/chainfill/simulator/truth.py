"""The ground truth: every log of a range is generated, then kept or not by the generator's label.

No JSON-RPC filter, cap or fault takes part.
"""

import os
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any, TypeVar

import numpy as np
import psutil
from numpy.typing import NDArray

from chainfill.simulator.catalog import EVENT_KINDS, EVENTS, Kind, Parameter
from chainfill.simulator.chain import BranchView, Chain
from chainfill.simulator.columns import (
    CHUNK_DATA_BYTES,
    CHUNK_ROWS,
    allocate_columns,
    compute_columns,
    fill_columns,
)
from chainfill.simulator.digest import Digest, extend_digest
from chainfill.simulator.generator import BLOCK, COLUMN_COUNT, EVENT, Rows
from chainfill.simulator.primitives import kernel
from chainfill.simulator.settings import SimulatorError
from chainfill.simulator.timestamps import Schedule
from chainfill.simulator.transactions import compute_fields, read_hash_key

MAX_LISTED_EVENTS = 200_000
MIN_BLOCKS_PER_PART = 5_000
MAX_PART_COUNT = 1024

ResultT = TypeVar("ResultT")


# Each pass over rows is one kernel call: NumPy's many short calls would make threads queue for the GIL.


@kernel
def _compact_rows(rows: Rows, labels: NDArray[np.bool_], event_mask: int) -> int:
    count = 0
    for index in range(len(rows)):
        is_kept = labels[index] & (event_mask >> rows[index, EVENT]) & 1
        for column in range(COLUMN_COUNT):
            rows[np.uint64(count), column] = rows[index, column]
        count += is_kept
    return count


@kernel
def count_by_block(rows: Rows, first_block: int, counts: NDArray[np.int64]) -> None:
    for index in range(len(rows)):
        counts[rows[index, BLOCK] - first_block] += 1


@kernel
def _digest_rows(
    seed: int,
    schedule: Schedule,
    rows: Rows,
    timestamps: bool,
    indexes: bool,
    event_counts: NDArray[np.int64],
) -> np.uint64:
    logs = allocate_columns(CHUNK_ROWS, CHUNK_DATA_BYTES)
    value = np.uint64(0)
    for start in range(0, len(rows), CHUNK_ROWS):
        chunk = rows[start : start + CHUNK_ROWS]
        fill_columns(seed, schedule, chunk, logs)
        for index in range(len(chunk)):
            event_counts[chunk[index, EVENT]] += 1
            logs.block_timestamp[index] *= timestamps
            logs.transaction_index[index] *= indexes
            logs.log_index[index] *= indexes
        value = extend_digest(value, logs, len(chunk))
    return value


@dataclass(frozen=True)
class Scope:
    view: BranchView
    first_block: int
    last_block: int
    sources: Collection[Kind] = ()
    """Empty for all sources."""
    transform: Callable[[Rows], Rows] | None = None
    """Turns the truth into what a faulty endpoint consistently reports."""

    def keep_events(self, rows: Rows) -> Rows:
        """The rows that are events of `sources`. Overwrites `rows`."""
        if self.transform is not None:
            rows = self.transform(rows)
        kinds = self.sources or set(Kind)
        event_mask = sum(1 << index for index, event in enumerate(EVENTS) if event.kind in kinds)
        return rows[: _compact_rows(rows, self.view.label_rows(rows), event_mask)]

    def iterate_events(self) -> Iterator[Rows]:
        everything = self.view.chain.everything
        return map(self.keep_events, self.view.iterate_rows(self.first_block, self.last_block, everything))

    def map_parts(self, function: Callable[["Scope"], ResultT]) -> list[ResultT]:
        """Apply `function` to consecutive parts of the range, on all available cores."""
        block_count = max(self.last_block - self.first_block + 1, 0)
        part_count = min(block_count // MIN_BLOCKS_PER_PART + 1, MAX_PART_COUNT)
        starts = [self.first_block + block_count * index // part_count for index in range(part_count + 1)]
        parts = [replace(self, first_block=start, last_block=stop - 1) for start, stop in pairwise(starts)]
        with ThreadPoolExecutor(count_available_cores()) as executor:
            return list(executor.map(function, parts))


def count_available_cores() -> int:
    return len(psutil.Process().cpu_affinity()) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def compute_truth(
    scope: Scope, timestamps: bool = True, indexes: bool = True
) -> tuple[Digest, dict[str, int]]:
    """The digest of the events in `scope`, and their number by source."""
    chain = scope.view.chain

    def digest_part(part: Scope) -> tuple[Digest, NDArray[np.int64]]:
        digest = Digest()
        counts = np.zeros(len(EVENTS), np.int64)
        for rows in part.iterate_events():
            digest += Digest(
                len(rows), int(_digest_rows(chain.seed, chain.schedule, rows, timestamps, indexes, counts))
            )
        return digest, counts

    results = scope.map_parts(digest_part)
    counts = np.sum([counts for _, counts in results], axis=0)
    source_counts = {kind.name: int(counts[np.equal(EVENT_KINDS, kind)].sum()) for kind in Kind}
    return (
        sum((digest for digest, _ in results), Digest()),
        {name: count for name, count in source_counts.items() if count},
    )


def count_repeated_events(scope: Scope, served_counts: NDArray[np.uint32]) -> int:
    """Events served beyond each block's own number of them. Exact once all have been served."""

    def count_part(part: Scope) -> int:
        served = served_counts[part.first_block : part.last_block + 1]
        if not served.any():
            return 0
        counts = np.zeros(part.last_block - part.first_block + 1, np.int64)
        for rows in part.iterate_events():
            count_by_block(rows, part.first_block, counts)
        return int(np.maximum(served - counts[: len(served)], 0).sum())

    return sum(scope.map_parts(count_part))


def _format_argument(parameter: Parameter, word: bytes) -> str | bool:
    if parameter.type == "address":
        return "0x" + word[12:].hex()
    if parameter.type == "bytes32":
        return "0x" + word.hex()
    number = int.from_bytes(word, signed=parameter.type.startswith("int"))
    return bool(number) if parameter.type == "bool" else str(number)


def _describe_rows(chain: Chain, rows: Rows, raw: bool, has_transactions: bool) -> Iterator[dict[str, Any]]:
    logs = compute_columns(chain.seed, rows, chain.schedule)
    for index, event_index in enumerate(rows[:, EVENT].tolist()):
        shape = EVENTS[event_index]
        topics = [topic.tobytes() for topic in logs.topics[index, : logs.topic_count[index]]]
        data = logs.data[logs.data_offsets[index] : logs.data_offsets[index + 1]].tobytes()
        event: dict[str, Any] = {
            "block_number": int(logs.block_number[index]),
            "block_hash": "0x" + logs.block_hash[index].tobytes().hex(),
            "block_timestamp": int(logs.block_timestamp[index]),
            "transaction_index": int(logs.transaction_index[index]),
            "transaction_hash": "0x" + logs.transaction_hash[index].tobytes().hex(),
            "log_index": int(logs.log_index[index]),
            "address": "0x" + logs.address[index].tobytes().hex(),
            "source": shape.kind.name,
            "event": shape.name,
        }
        if has_transactions:
            event["transaction"] = compute_fields(
                chain, read_hash_key(logs.transaction_hash[index])
            ).to_json()
        if raw:
            event |= {"topics": ["0x" + topic.hex() for topic in topics], "data": "0x" + data.hex()}
        else:
            indexed_words = iter(topics[1:])
            data_words = (data[offset : offset + 32] for offset in range(0, len(data), 32))
            event["args"] = {
                parameter.name: _format_argument(
                    parameter, next(indexed_words if parameter.indexed else data_words)
                )
                for parameter in shape.parameters
            }
        yield event


def list_events(scope: Scope, raw: bool = False, has_transactions: bool = False) -> list[dict[str, Any]]:
    """The events in the API's JSON form, without `finalized`."""
    parts = []
    event_count = 0
    for rows in scope.iterate_events():
        parts.append(rows)
        event_count += len(rows)
        if event_count > MAX_LISTED_EVENTS:
            raise SimulatorError(
                f"Blocks {scope.first_block} to {scope.last_block} have over {MAX_LISTED_EVENTS:,} events"
            )
    return [
        event for rows in parts for event in _describe_rows(scope.view.chain, rows, raw, has_transactions)
    ]


def find_children(scope: Scope) -> NDArray[np.int64]:
    children = scope.view.find_children(scope.first_block, scope.last_block)
    if scope.sources:
        return children[np.isin(scope.view.chain.tables.kinds[children], list(scope.sources))]
    return children


def list_children(scope: Scope) -> list[dict[str, Any]]:
    chain = scope.view.chain
    return [
        {
            "address": chain.format_address(child),
            "source": Kind(chain.tables.kinds[child]).name,
            "parent": chain.format_address(int(chain.tables.parents[child])),
            "creation_block": int(chain.tables.creation_blocks[child]),
        }
        for child in find_children(scope).tolist()
    ]
