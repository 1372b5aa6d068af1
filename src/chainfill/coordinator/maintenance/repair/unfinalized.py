"""Builds the replacements of unfinalized records, from logs that are checked against the header chain."""

import contextlib
from collections.abc import Awaitable, Callable, Iterable

from chainfill.coordinator.maintenance.repair.tracker import RepairTarget
from chainfill.metastore.chain_state import ChainState, count_inline_bytes
from chainfill.metastore.coverage import get_gate_mask
from chainfill.metastore.manifest import ManifestEntry
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_builder import MAX_INLINE_BYTES, RecordBuilder, list_fingerprints, select_rows

WINDOW_BLOCK_COUNT = 256

FetchLogs = Callable[[ChainDefinition, int, int], Awaitable[LogBatch]]


def select_window(targets: Iterable[RepairTarget]) -> list[RepairTarget]:
    """Return the lowest target, and the others that the same requests can serve."""
    if not (targets := list(targets)):
        return []
    lowest = min(targets, key=lambda target: target.record.first_block)
    last_block = max(lowest.record.last_block, lowest.record.first_block + WINDOW_BLOCK_COUNT - 1)
    return [
        target
        for target in targets
        if target.definition is lowest.definition and target.record.last_block <= last_block
    ]


class UnfinalizedFetcher:
    def __init__(
        self, state: ChainState, blobs: BlobStore, children: ChildIndex, fetch_logs: FetchLogs
    ) -> None:
        self._state = state
        self._blobs = blobs
        self._children = children
        self._fetch_logs = fetch_logs

    async def load_children(self, definition: ChainDefinition) -> None:
        """A damaged object may be the one under repair, and `has_children` tells who needs it."""
        with contextlib.suppress(MissingObjectError, CorruptObjectError):
            await self._children.synchronize(self._state.build_child_snapshot(definition))

    def has_children(self, target: RepairTarget) -> bool:
        record, definition, source_mask = target
        gate_mask = get_gate_mask(definition, record.kind, source_mask)
        return self._children.coverage.get_frontier(definition, gate_mask) >= record.last_block

    async def fetch_records(self, targets: list[RepairTarget]) -> list[ManifestEntry]:
        """Return a saved replacement for each target of one window. Raises `RpcError`, `ObjectStoreError`."""
        definition = targets[0].definition
        builders = list(map(_create_builder, targets))
        end_block = max(target.record.last_block for target in targets)
        for first_block in range(
            min(item.first_block for item in builders), end_block + 1, WINDOW_BLOCK_COUNT
        ):
            last_block = min(end_block, first_block + WINDOW_BLOCK_COUNT - 1)
            scope = InvalidLogScope(definition.sources, {})
            with scope.activate():
                logs = await self._fetch_logs(definition, first_block, last_block)
            await self.load_children(definition)
            scope.check_children(self._children.create_matcher(definition).child_sets)
            for target, builder in zip(targets, builders, strict=True):
                self._append_rows(target, builder, logs)
        for builder in builders:
            builder.finish()
        return [
            await item.save(self._blobs, self._state.objects.namespace, self._state.object_generation)
            for item in builders
        ]

    def _append_rows(self, target: RepairTarget, builder: RecordBuilder, logs: LogBatch) -> None:
        record, definition, source_mask = target
        if not self.has_children(target):
            raise RpcError(f"the children through block {record.last_block} changed during the request")
        matcher = self._children.create_matcher(definition)
        logs = logs.slice_blocks(record.first_block, record.last_block)
        rows, children = select_rows(matcher, record.kind, source_mask, logs)
        builder.append(rows, record.last_block, record.last_block_hash, children)


def _create_builder(target: RepairTarget) -> RecordBuilder:
    record = target.record
    return RecordBuilder(
        record.kind,
        list_fingerprints(target.definition, target.source_mask),
        record.first_block,
        max(MAX_INLINE_BYTES, count_inline_bytes(record)),
        has_block_counts=True,
    )
