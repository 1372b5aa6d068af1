"""Fills in the block timestamps that a provider's logs lack."""

import asyncio
from dataclasses import replace

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import InvalidResponseError

HEADER_BATCH_SIZE = 100
CONCURRENT_HEADER_COUNT = 400


async def add_timestamps(client: ChainClient, logs: LogBatch) -> LogBatch:
    """Return sorted `logs` with timestamps. Raises `InvalidResponseError`."""
    if logs.block_timestamp.all():
        return logs
    blocks, first_rows, row_counts = np.unique(logs.block_number, return_index=True, return_counts=True)
    timestamps = np.maximum.reduceat(logs.block_timestamp, first_rows)
    missing = np.flatnonzero(timestamps == 0).tolist()
    for start in range(0, len(missing), CONCURRENT_HEADER_COUNT):
        indexes = missing[start : start + CONCURRENT_HEADER_COUNT]
        numbers = blocks[indexes].tolist()
        batches = await asyncio.gather(
            *(
                client.get_finalized_headers(numbers[offset : offset + HEADER_BATCH_SIZE])
                for offset in range(0, len(numbers), HEADER_BATCH_SIZE)
            )
        )
        for index, header in zip(indexes, (header for batch in batches for header in batch), strict=True):
            if header.hash != logs.block_hash[first_rows[index]].tobytes():
                raise InvalidResponseError(
                    f"the logs of block {header.number} have another hash than its header"
                )
            timestamps[index] = header.timestamp
    return replace(logs, block_timestamp=np.repeat(timestamps, row_counts))
