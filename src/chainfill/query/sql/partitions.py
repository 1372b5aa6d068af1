"""The form in which the API process passes rows to an engine."""

from collections.abc import AsyncGenerator, Sequence

from chainfill.query.readers.frames import Buffer

PartitionStream = AsyncGenerator[Sequence[Buffer]]
"""Each item has Arrow IPC messages of record batches."""
