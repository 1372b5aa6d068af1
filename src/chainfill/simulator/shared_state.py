"""State that the node processes share, in anonymous memory that they inherit through fork."""

import mmap
import multiprocessing
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.dialects import DEFAULT_ERRORS, RefusalError
from chainfill.simulator.settings import Action, ProviderSettings, SimulatedChainSettings, SimulatorError

MAX_DOCUMENT_BYTES = 32 << 20
COUNTED_LIVE_BLOCKS = 4_000_000
"""Served events are counted up to this many blocks above the initial head."""
MAX_COUNTED_BLOCKS = 200_000_000
"""A longer chain does not count its served events, which takes 4 bytes for each block."""

METHODS = (
    "eth_blockNumber",
    "eth_call",
    "eth_chainId",
    "eth_getBlockByHash",
    "eth_getBlockByNumber",
    "eth_getBlockReceipts",
    "eth_getCode",
    "eth_getLogs",
    "eth_getTransactionByHash",
    "eth_getTransactionReceipt",
    "net_version",
    "web3_clientVersion",
    "other",
)
TOTALS = ("http_requests", "logs_served", "response_bytes", "faults_injected", "stalled_requests")
COUNTER_INDEXES = {name: index for index, name in enumerate((*TOTALS, *METHODS, *DEFAULT_ERRORS))}


class Document(msgspec.Struct):
    """What the control API and the triggers have changed on one chain."""

    providers: list[ProviderSettings]
    actions: list[Action] = []
    stall_deadlines: dict[str, float] = {}
    switch_reorg_triggered: bool = False


def allocate_shared_array(shape: tuple[int, ...], dtype: type) -> NDArray[Any]:
    """Zero-filled. Pages take memory only once they are touched."""
    size = int(np.prod(shape)) * np.dtype(dtype).itemsize
    return np.frombuffer(mmap.mmap(-1, size), dtype).reshape(shape)


def create_lock() -> Any:
    return multiprocessing.get_context("fork").Lock()


class RateLimiter:
    """The generic cell rate algorithm and a quota, for one account."""

    def __init__(self) -> None:
        self._lock = create_lock()
        self._state = allocate_shared_array((2,), np.float64).data
        """The time at which the accepted calls are paid off, and the calls charged to the quota."""

    def charge(self, provider: ProviderSettings, weight: float) -> None:
        """Accept calls of this total `weight`, or raise `RefusalError`."""
        rate = provider.requests_per_second
        if rate is None and provider.quota_calls is None:
            return
        with self._lock:
            if provider.quota_calls is not None and self._state[1] + weight > provider.quota_calls:
                raise RefusalError("quota")
            if rate is not None:
                now = time.monotonic()
                debt = max(self._state[0] - now, 0)
                # A batch larger than the burst is accepted only on a full bucket.
                excess = min(debt + weight / rate - provider.burst_seconds, debt)
                if excess > 0:
                    raise RefusalError("rate", limit=rate, delay=round(excess + 0.0005, 3))
                self._state[0] = now + debt + weight / rate  # type: ignore[call-overload]
            if provider.quota_calls is not None:
                self._state[1] += weight  # type: ignore[call-overload]

    def reset_quota(self) -> None:
        with self._lock:
            self._state[1] = 0


class SharedChainState:
    def __init__(self, settings: SimulatedChainSettings, node_count: int, limiters: Sequence[RateLimiter]):
        self.limiters = limiters
        self.counters = allocate_shared_array((node_count, len(limiters), len(COUNTER_INDEXES)), np.int64)
        """By node and endpoint. Each node writes its own row, so no lock is needed."""
        block_count = settings.chain.block_count
        counted_blocks = block_count + COUNTED_LIVE_BLOCKS if block_count <= MAX_COUNTED_BLOCKS else 1
        self.served_counts = allocate_shared_array((counted_blocks,), np.uint32)
        self._lock = create_lock()
        self._header = allocate_shared_array((2,), np.int64).data
        """The document's version and size."""
        self._buffer = mmap.mmap(-1, MAX_DOCUMENT_BYTES)
        self._write_document(Document(list(settings.providers)))

    @property
    def version(self) -> int:
        return self._header[0]

    def _write_document(self, document: Document) -> None:
        encoded = msgspec.json.encode(document)
        if len(encoded) > MAX_DOCUMENT_BYTES:
            raise SimulatorError(f"The recorded actions exceed {MAX_DOCUMENT_BYTES} bytes")
        self._buffer[: len(encoded)] = encoded
        self._header[1] = len(encoded)

    def _decode_document(self) -> Document:
        return msgspec.json.decode(self._buffer[: self._header[1]], type=Document)

    def read_document(self) -> tuple[int, Document]:
        with self._lock:
            return self.version, self._decode_document()

    @contextmanager
    def edit_document(self) -> Iterator[Document]:
        """The version rises first: a node that still saw the old one read its clock before this block."""
        with self._lock:
            self._header[0] += 1
            document = self._decode_document()
            yield document
            self._write_document(document)
