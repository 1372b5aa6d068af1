"""Compares the events that the API serves with the simulator's ground truth, range by range."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import cycle, pairwise
from types import SimpleNamespace
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.runtime.errors import ChainfillError
from chainfill.simulator.digest import Digest, digest_logs
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import open_response
from chainfill.testbed.simulator import SimulatorClient

BlockRange = tuple[int, int]
"""First and last block, inclusive."""


class GroundTruthMismatchError(ChainfillError):
    """The API's answer differs from the simulator's."""


@dataclass(frozen=True)
class RangeResult:
    block_range: BlockRange
    event_count: int
    digest: str
    expected_event_count: int
    expected_digest: str

    @property
    def is_exact(self) -> bool:
        return (self.event_count, self.digest) == (self.expected_event_count, self.expected_digest)


def split_blocks(first_block: int, last_block: int, range_count: int) -> list[BlockRange]:
    block_count = last_block - first_block + 1
    bounds = {first_block + block_count * index // range_count for index in range(range_count + 1)}
    return [(start, stop - 1) for start, stop in pairwise(sorted(bounds))]


def _get_byte_rows(array: Any) -> NDArray[np.uint8]:
    width = array.type.byte_width
    values = np.frombuffer(array.buffers()[1], np.uint8, len(array) * width, array.offset * width)
    return values.reshape(-1, width).copy()


def _convert_to_log_columns(batch: Any, indexes: bool) -> SimpleNamespace:
    """The columns that `digest_logs` reads, from a record batch of `format=arrow`."""
    topic_count = batch["topics"].value_lengths().to_numpy().astype(np.uint8)
    topics = np.zeros((len(batch), 4, 32), np.uint8)
    topics[np.arange(4) < topic_count[:, None]] = _get_byte_rows(batch["topics"].flatten())
    data = batch["data"].cast(pa.large_binary())
    data_offsets = np.frombuffer(data.buffers()[1], np.int64, len(data) + 1, data.offset * 8)
    return SimpleNamespace(
        block_number=np.array(batch["block_number"], np.int64),
        block_timestamp=np.array(batch["block_timestamp"].cast(pa.int64()).fill_null(0), np.int64),
        transaction_index=np.array(batch["transaction_index"], np.uint32) * indexes,
        log_index=np.array(batch["log_index"], np.uint32) * indexes,
        block_hash=_get_byte_rows(batch["block_hash"]),
        transaction_hash=_get_byte_rows(batch["transaction_hash"]),
        address=_get_byte_rows(batch["address"]),
        topic_count=topic_count,
        topics=topics,
        data_offsets=data_offsets - data_offsets[0],
        data=np.frombuffer(data.buffers()[2], np.uint8)[data_offsets[0] : data_offsets[-1]].copy(),
    )


def digest_range(
    client: ApiClient, block_range: BlockRange, indexes: bool = True, timeout: int = 30
) -> Digest:
    first_block, last_block = block_range
    parameters = {
        "from_block": first_block,
        "to_block": last_block,
        "format": "arrow",
        "decode": "false",
        "timeout": timeout,
    }
    digest = Digest()
    with open_response(f"{client.chain_url}/events", parameters, headers=client.headers) as response:
        for batch in pa.ipc.open_stream(response):
            if len(batch):
                digest += digest_logs(_convert_to_log_columns(batch, indexes))
    return digest


def compare_range(
    client: ApiClient, simulator: SimulatorClient, block_range: BlockRange, indexes: bool = True
) -> RangeResult:
    digest = digest_range(client, block_range, indexes)
    truth = simulator.get("truth", from_block=block_range[0], to_block=block_range[1], indexes=indexes)
    return RangeResult(block_range, digest.count, digest.hex, truth["event_count"], truth["digest"])


def verify_ranges(
    clients: Sequence[ApiClient],
    simulators: Sequence[SimulatorClient],
    block_ranges: Sequence[BlockRange],
    thread_count: int = 4,
    report_result: Callable[[RangeResult], object] = lambda _: None,
    indexes: bool = True,
) -> int:
    """Return the number of events, or raise `GroundTruthMismatchError`.

    The ranges are spread over the API servers and the simulators. No reorg may reach them meanwhile.
    `indexes=False` ignores the values of `transaction_index` and `log_index`, but not the order.
    """
    results = []
    compare = partial(compare_range, indexes=indexes)
    with ThreadPoolExecutor(thread_count) as executor:
        for result in executor.map(compare, cycle(clients), cycle(simulators), block_ranges):
            report_result(result)
            results.append(result)
    if mismatches := [result for result in results if not result.is_exact]:
        raise GroundTruthMismatchError(
            f"{len(mismatches)} of {len(results)} ranges of chain {simulators[0].chain} differ from the "
            f"ground truth, the first being {mismatches[0]}"
        )
    return sum(result.event_count for result in results)


def verify_blocks(
    clients: Sequence[ApiClient], simulator: SimulatorClient, last_block: int, process_count: int
) -> int:
    """Like `verify_ranges` from block 0, in processes, since one digests under a million events a second."""
    block_ranges = split_blocks(0, last_block, 16 * process_count)
    verify = partial(verify_ranges, clients, [simulator], thread_count=1)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        return sum(
            executor.map(verify, [block_ranges[start::process_count] for start in range(process_count)])
        )
