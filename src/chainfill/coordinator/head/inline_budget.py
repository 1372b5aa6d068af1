"""Limits the event data that a chain's head writes to the metadata store. No I/O and no clock."""

MAX_BLOB_BYTES = 256 << 10
MAX_CHAIN_BYTES = 32 << 20
"""Past it, head records go to the object store until merges have made room."""
BYTES_PER_SECOND = 32 << 10
"""etcd keeps its last 5,000 writes in memory, even deleted ones, so its size follows this rate."""
BURST_BYTES = 4 << 20
MIN_BLOB_BYTES = 8 << 10
"""A blob of this size is not worth an object, and 5,000 of them are not much."""


class InlineBudget:
    """A leaky bucket. Objects fill it too, so a chain that stays above the rate keeps writing objects."""

    def __init__(self) -> None:
        self._empty_time = float("-inf")

    def get_max_blob_bytes(self, chain_bytes: int, now: float) -> int:
        """`chain_bytes` is the size of the chain's current inline blobs."""
        if chain_bytes >= MAX_CHAIN_BYTES:
            return 0
        return MAX_BLOB_BYTES if (self._empty_time - now) * BYTES_PER_SECOND < BURST_BYTES else MIN_BLOB_BYTES

    def record_bytes(self, byte_count: int, now: float) -> None:
        empty_time = max(self._empty_time, now) + byte_count / BYTES_PER_SECOND
        self._empty_time = min(empty_time, now + 2 * BURST_BYTES / BYTES_PER_SECOND)
