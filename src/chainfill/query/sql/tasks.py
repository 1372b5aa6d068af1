"""What reader processes do for a query. They have credentials, so they pass its fragments on unopened."""

import socket
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from contextlib import aclosing
from typing import ClassVar, NamedTuple

import msgspec

from chainfill.metastore.manifest import ObjectBlob
from chainfill.model.logs import LogBatch
from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.tasks import Partition, ScanGroup, ScanTask
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql.messages import Failure, FragmentResult, Limits, TableSchema
from chainfill.query.sql.narrow_rows import list_encodings
from chainfill.query.sql.sandbox.connection import connect_sandbox
from chainfill.query.sql.shared_scan import SharedInput, SharedScan
from chainfill.query.sql.stored_results import ResultStore, StoredResult
from chainfill.query.sql.table_encoder import encode_scans
from chainfill.query.sql.tables import Table

_outcome_decoder = msgspec.msgpack.Decoder(FragmentResult | Failure)


class FragmentClient:
    """A parent of readers configures it before it forks them."""

    _connect: ClassVar[Callable[[], socket.socket]]
    _limits: ClassVar[Limits]
    _requires_confinement: ClassVar[bool]
    results: ClassVar[ResultStore | None] = None
    """Only on a storage node."""

    @classmethod
    def configure(
        cls,
        connect: Callable[[], socket.socket],
        limits: Limits,
        results: ResultStore | None = None,
        *,
        requires_confinement: bool,
    ) -> None:
        cls._connect, cls._limits, cls.results = connect, limits, results
        cls._requires_confinement = requires_confinement

    @classmethod
    async def run_fragment(cls, fragment: bytes, batches: AsyncIterable[Buffer]) -> Buffer:
        async with connect_sandbox(
            cls._connect, cls._limits, requires_confinement=cls._requires_confinement
        ) as connection:
            await connection.send_frame(fragment)
            async for batch in batches:
                await connection.send_frame(batch)
            await connection.send_frame()
            if isinstance(outcome := _outcome_decoder.decode(await connection.receive_frame()), Failure):
                raise InvalidRequestError(outcome.message)
            return await connection.receive_frame()


def describe_table(table: Table) -> TableSchema:
    batch = table.create_decoder(table.column_names).build_batch(LogBatch.empty(), -1)
    content = batch.schema.serialize().to_pybytes()
    return TableSchema(
        table.chain,
        table.name,
        content,
        tuple(table.list_text_fields()),
        encodings=tuple(list_encodings(table).items()),
    )


class SchemaTask(NamedTuple):
    """A schema follows from the decoder's kernels, which an API process does not load."""

    tables: list[Table]

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> list[TableSchema]:
        return list(map(describe_table, self.tables))


class PartitionTask(NamedTuple):
    """Applies a fragment to one partition of an ordered scan."""

    fragment: bytes
    scan: ScanTask

    def list_blobs(self) -> list[ObjectBlob]:
        return self.scan.list_blobs()

    async def run(self, scanner: Scanner) -> Partition:
        partition = await self.scan.run(scanner)
        if not partition.buffers:
            return partition
        return partition._replace(
            buffers=[await FragmentClient.run_fragment(self.fragment, _iterate_buffers(partition.buffers))]
        )


class GroupTask(NamedTuple):
    """Applies a fragment once to all rows of some block ranges."""

    fragment: bytes
    group: ScanGroup
    max_result_bytes: int
    may_store_result: bool
    inputs: Sequence[SharedInput] = ()
    """Those of a `SharedFragment`. They replace the filter and the encoder of `group`."""

    def list_blobs(self) -> list[ObjectBlob]:
        return self.group.task.list_blobs()

    async def run(self, scanner: Scanner) -> Buffer | StoredResult | int:
        """Return the result, or only its size if that exceeds `max_result_bytes`."""
        try:
            result = await self._run_fragment(scanner, may_narrow=True)
        except InvalidRequestError:
            if not self.inputs:
                raise
            # A HUGEINT may have overflowed.
            result = await self._run_fragment(scanner, may_narrow=False)
        if len(result) > self.max_result_bytes:
            return len(result)
        store = FragmentClient.results
        return store.store_result(result) if store and self.may_store_result else result

    async def _run_fragment(self, scanner: Scanner, may_narrow: bool) -> Buffer:
        if self.inputs:
            frames = SharedScan(scanner, self.group, self.inputs, may_narrow).read_frames()
        else:
            frames = encode_scans(scanner, self.group.list_tasks())
        async with aclosing(frames):
            return await FragmentClient.run_fragment(self.fragment, frames)


class MergeTask(NamedTuple):
    """Combines results that one node has stored."""

    fragment: bytes
    results: list[StoredResult]

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> Buffer:
        assert FragmentClient.results is not None
        contents = list(map(FragmentClient.results.take_result, self.results))
        return await FragmentClient.run_fragment(self.fragment, _iterate_buffers(contents))


async def _iterate_buffers(buffers: Sequence[Buffer]) -> AsyncIterator[Buffer]:
    for buffer in buffers:
        yield buffer
