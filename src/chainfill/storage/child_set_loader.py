"""Adds to a `ChildSet`, and moves its private tail into the machine's shared memory, a chunk at a time.

A chunk's key is a hash of the children that this process has read from verified blobs. So whatever a reorg,
a repair or a config change has done, a process finds only what it would have built itself.
"""

import asyncio
import hashlib
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from chainfill.model.matching import ChildSet
from chainfill.model.matching.sealed_children import (
    ENTRY_BYTES,
    Chunk,
    ChunkIndex,
    Creations,
    SealedChildren,
    fill_index,
    get_index_size,
    view_creations,
)
from chainfill.runtime.shared_memory import Bytes, SharedMemory

CHUNK_LENGTH = 1 << 18
INDEX_FANOUT = 8
"""A set has an index for each nonzero digit of its chunk count in this base."""
RETENTION_SECONDS = 60.0
"""A repair or a prune cuts every set, and most of them are then loaded again with the same chunks."""
_LAYOUT_VERSION = "children 1"
"""Processes of different releases may share a machine."""


class _Stage(NamedTuple):
    """The next content of the set. `sealed` may lack indexes."""

    sealed: SealedChildren
    pending: Creations
    """Sorted by block, from `sealed.last_block` on. It may repeat children."""


def _compute_key(*parts: str | np.ndarray) -> str:
    digest = hashlib.sha256(_LAYOUT_VERSION.encode())
    for part in parts:
        digest.update(f" {part} ".encode() if isinstance(part, str) else part.data)
    return digest.hexdigest()


def _compute_chunk_key(stage: _Stage) -> str:
    return _compute_key("chunk", stage.sealed.key, *stage.pending.slice(0, CHUNK_LENGTH))


def _fill_chunk(creations: Creations, memory: Bytes) -> None:
    target = view_creations(memory)
    target.address[:], target.block_number[:] = creations.slice(0, target.row_count)


def _plan_indexes(chunk_count: int) -> list[range]:
    ranges, unit = [], INDEX_FANOUT
    while chunk_count:
        ranges.append(range(chunk_count - chunk_count % unit, chunk_count))
        chunk_count, unit = ranges[-1].start, unit * INDEX_FANOUT
    return [numbers for numbers in reversed(ranges) if numbers]


async def _add_indexes(memory: SharedMemory, sealed: SealedChildren) -> SealedChildren:
    indexes = []
    for numbers in _plan_indexes(len(sealed.chunks)):
        chunks = sealed.chunks[numbers.start : numbers.stop]
        key = _compute_key("index", chunks[-1].key, str(numbers.start))
        array = await memory.obtain_array(
            key, get_index_size(chunks), partial(fill_index, chunks, sealed.indexes)
        )
        indexes.append(ChunkIndex(numbers, chunks[-1].key, array))
    return SealedChildren(sealed.chunks, indexes)


def _remove_repeats(stage: _Stage) -> Creations:
    """Return `stage.pending` without repeated children among its first `CHUNK_LENGTH` rows."""
    child_set, start = ChildSet(stage.sealed), 0
    while start < stage.pending.row_count and child_set.tail_count < CHUNK_LENGTH:
        stop = start + max(CHUNK_LENGTH - child_set.tail_count, CHUNK_LENGTH // 16)
        child_set.add(*stage.pending.slice(start, stop))
        start = min(stop, stage.pending.row_count)
    if child_set.tail_count == start:
        return stage.pending
    return Creations.concatenate([child_set.get_tail(), stage.pending.slice(start)])


async def _seal_chunk(memory: SharedMemory, stage: _Stage, complete_block: int) -> _Stage:
    """Only chunks without repeated children are shared, so one that is found needs no index or check."""
    key, size = await asyncio.to_thread(_compute_chunk_key, stage), ENTRY_BYTES * CHUNK_LENGTH
    if (array := memory.find_array(key, size)) is None:
        stage = stage._replace(sealed=await _add_indexes(memory, stage.sealed))
        if (pending := await asyncio.to_thread(_remove_repeats, stage)) is not stage.pending:
            stage = stage._replace(pending=pending)
            if pending.count_through(complete_block) < CHUNK_LENGTH:
                return stage
            key = await asyncio.to_thread(_compute_chunk_key, stage)
        array = await memory.obtain_array(key, size, partial(_fill_chunk, stage.pending))
    chunks = (*stage.sealed.chunks, Chunk(key, view_creations(array)))
    return _Stage(SealedChildren(chunks, stage.sealed.indexes), stage.pending.slice(CHUNK_LENGTH))


class ChildSetLoader:
    """`child_set` stays usable throughout. A coroutine may be cancelled, or overtaken by `truncate`."""

    def __init__(self) -> None:
        self.child_set = ChildSet()
        self._stage: _Stage | None = None

    @property
    def is_published(self) -> bool:
        """Whether `child_set` has all that was added."""
        return self._stage is None

    def count_free_rows(self) -> int:
        """Return how many children may be added above a gap, where they stay in private memory."""
        return CHUNK_LENGTH - self.child_set.tail_count if self.is_published else 0

    def add(self, creations: Creations, complete_block: int) -> None:
        """No later call should add a child at or below `complete_block`, which would be slow."""
        if self._stage is None:
            if (
                creations.row_count < self.count_free_rows()
                or np.count_nonzero(self.child_set.get_tail().block_number <= complete_block)
                + np.count_nonzero(creations.block_number <= complete_block)
                < CHUNK_LENGTH
            ):
                self.child_set.add(*creations)
                return
            self._stage = _Stage(self.child_set.sealed, self.child_set.get_tail())
        pending = Creations.concatenate([self._stage.pending, creations]).sort_by_block()
        sealed, removed = self._stage.sealed, list[Creations]()
        if pending.row_count:
            sealed, removed = sealed.split(int(pending.block_number[0]))
        if removed:
            pending = Creations.concatenate([*removed, pending]).sort_by_block()
        self._stage = _Stage(sealed, pending)

    def clear(self) -> None:
        """Unlike `truncate`, this also frees the private table."""
        self._stage = None
        self.child_set.replace_content(ChildSet())

    def truncate(self, last_block: int) -> None:
        if last_block < self.child_set.sealed.last_block:
            with suppress(RuntimeError):
                asyncio.get_running_loop().call_later(RETENTION_SECONDS, len, self.child_set.sealed)
        self.child_set.truncate(last_block)
        if self._stage is not None:
            sealed, removed = self._stage.sealed.split(last_block)
            pending = removed[0] if removed else self._stage.pending
            if (count := pending.count_through(last_block)) < pending.row_count:
                self._stage = _Stage(sealed, pending.slice(0, count))

    async def seal_chunks(self, memory: SharedMemory, complete_block: int) -> None:
        while (stage := self._stage) is not None and stage.pending.count_through(
            complete_block
        ) >= CHUNK_LENGTH:
            next_stage = await _seal_chunk(memory, stage, complete_block)
            if self._stage is stage:
                self._stage = next_stage

    async def publish(self, memory: SharedMemory, complete_block: int) -> None:
        await self.seal_chunks(memory, complete_block)
        while (stage := self._stage) is not None:
            child_set = ChildSet(await _add_indexes(memory, stage.sealed))
            await asyncio.to_thread(child_set.add, *stage.pending)
            if self._stage is stage:
                self.child_set.replace_content(child_set)
                self._stage = None
