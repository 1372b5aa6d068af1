"""The child sets of a chain, loaded from its committed CHILDREN records."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from chainfill.metastore.coverage import Coverage
from chainfill.metastore.manifest import InlineBlob, ManifestEntry, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.matching import Children, ChildSet, Matcher
from chainfill.model.matching.sealed_children import Creations
from chainfill.model.matching.topic_counts import TopicCounts
from chainfill.runtime.offloading import run_kernels
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.child_set_loader import ChildSetLoader

CONCURRENT_READS = 16
MAX_BATCH_RECORDS = 256
MAX_BATCH_ROWS = 200_000
ROW_BYTES = 20
"""Addresses do not compress, and the other columns almost vanish."""
PART_SEPARATOR = "+"

_Batch = list[tuple[ManifestEntry, list[str]]]
"""Records, each with the fingerprints for which it is read."""


def _list_child_parts(definition: ChainDefinition, source: Source) -> list[Source]:
    return [part for part in definition.list_parts(source) if part.factories]


def _get_set_key(definition: ChainDefinition, source: Source) -> str:
    """Another division of the same source has other records, whose children may differ."""
    return PART_SEPARATOR.join(part.fingerprint for part in _list_child_parts(definition, source))


def _count_blob_bytes(record: ManifestEntry) -> int:
    blob = record.children
    return 0 if blob is None else len(blob.data) if isinstance(blob, InlineBlob) else blob.size


def _select_creations(children: Children, source_index: int, first_block: int, last_block: int) -> Creations:
    blocks = children.block_number
    is_selected = (children.source_index == source_index) & (first_block <= blocks) & (blocks <= last_block)
    return Creations(children.address, blocks).select(is_selected)


class ChildIndex:
    def __init__(self, blobs: BlobStore) -> None:
        self.coverage = Coverage()
        """The blocks whose children are loaded."""
        self.branch_epoch = 0
        self.topic_counts = TopicCounts()
        """What the matchers have seen."""
        self._loaders: defaultdict[str, ChildSetLoader] = defaultdict(ChildSetLoader)
        self._added = Coverage()
        """The blocks whose children the loaders have, published or not."""
        self._start_blocks: dict[str, int] = {}
        """By fingerprint, of each source whose children are loaded."""
        self._union_blocks: dict[str, int] = {}
        """By the key of a divided source's set, the block through which it has the children of its parts."""
        self._blobs = blobs
        self._read_slots = asyncio.Semaphore(CONCURRENT_READS)
        self._lock = asyncio.Lock()
        self._update_count = 0
        """The calls of `load` and `synchronize` that have not returned."""

    def create_matcher(self, definition: ChainDefinition) -> Matcher:
        return Matcher(definition, self.get_child_sets(definition), self.topic_counts)

    def get_child_sets(self, definition: ChainDefinition) -> dict[str, ChildSet]:
        """Return the sets of the sources with factories, by fingerprint."""
        return {
            source.fingerprint: self._loaders[_get_set_key(definition, source)].child_set
            for source in definition.sources
            if source.factories
        }

    def count_children(self, definition: ChainDefinition) -> int:
        last_block = MAX_BLOCK if definition.end_block is None else definition.end_block
        return sum(
            child_set.count_children(last_block) for child_set in self.get_child_sets(definition).values()
        )

    def truncate(self, last_block: int) -> None:
        self.coverage.truncate(last_block)
        self._added.truncate(last_block)
        self._union_blocks = {key: min(block, last_block) for key, block in self._union_blocks.items()}
        for loader in self._loaders.values():
            loader.truncate(last_block)

    def roll_back(self, branch_epoch: int, ancestor_block: int) -> None:
        self.branch_epoch = branch_epoch
        self.truncate(ancestor_block)

    def add_children(self, sources: tuple[str, ...], children: Children, last_block: int) -> None:
        """Add children until the next `truncate`. `sources` maps a source index to its fingerprint."""
        for index, fingerprint in enumerate(sources):
            if fingerprint and len(children):
                self._loaders[fingerprint].child_set.add(*_select_creations(children, index, 0, last_block))

    def add_definition(self, definition: ChainDefinition) -> None:
        """Have `load` read the children of these sources."""
        for source in definition.parts.sources:
            if source.factories:
                self._start_blocks[source.fingerprint] = source.discovery_start_block

    def retain_definitions(self, definitions: Iterable[ChainDefinition]) -> None:
        """Empty the sets of all other sources, unless an update is running. They can be loaded again.

        As after `truncate`, the matchers of those sources are valid only after `synchronize` or `load`.
        """
        if self._update_count:
            return
        retained = {part.fingerprint for definition in definitions for part in definition.parts.sources}
        for key, loader in self._loaders.items():
            if not retained.issuperset(key.split(PART_SEPARATOR)):
                loader.clear()
                self._start_blocks.pop(key, None)
                self._union_blocks.pop(key, None)
                for coverage in self.coverage, self._added:
                    coverage.get_blocks(RecordKind.CHILDREN, key).remove(0, MAX_BLOCK)

    def has_loaded(self, record: ManifestEntry) -> bool:
        return not self._list_missing_sources(self.coverage, record)

    async def load(self, records: Iterable[ManifestEntry]) -> list[ObjectStoreError]:
        """Load records of the current branch epoch, and return the failures. One call runs at a time.

        It leaves out those that a rollback overtakes, and those above a gap if they have many children.
        """
        with self._track_update():
            return await self._load_records(records)

    async def synchronize(self, snapshot: Snapshot) -> None:
        """Catch up with `snapshot`, unless the index is already on a later branch epoch."""
        with self._track_update():
            await self._load_snapshot(snapshot)

    @contextmanager
    def _track_update(self) -> Iterator[None]:
        self._update_count += 1
        try:
            yield
        finally:
            self._update_count -= 1

    async def _load_records(self, records: Iterable[ManifestEntry]) -> list[ObjectStoreError]:
        branch_epoch, errors = self.branch_epoch, []
        for batch in self._plan_batches(records):
            # The chunks of the previous batch are sealed meanwhile.
            seals = map(self._seal_chunks, self._list_unpublished_keys())
            results = (await gather_or_cancel([self._read_batch(batch), *seals]))[0] or []
            if branch_epoch != self.branch_epoch:
                break
            loaded = []
            for (record, fingerprints), result in zip(batch, results, strict=True):
                if isinstance(result, ObjectStoreError):
                    errors.append(result)
                elif isinstance(result, BaseException):
                    raise result
                else:
                    loaded.append((record, fingerprints, result))
            self._add_records(loaded)
            del results, loaded
        if keys := self._list_unpublished_keys():
            await gather_or_cancel(map(self._publish_set, keys))
        return errors

    async def _load_snapshot(self, snapshot: Snapshot) -> None:
        definition = snapshot.definition
        self.add_definition(definition)
        async with self._lock:
            if snapshot.branch_epoch >= self.branch_epoch:
                ancestor = snapshot.get_ancestor(self.branch_epoch)
                if ancestor is not None:
                    self.roll_back(snapshot.branch_epoch, ancestor)
                frontier = self.coverage.get_frontier(definition.parts, -1)
                for error in await self.load(snapshot.get_records(RecordKind.CHILDREN, frontier + 1)):
                    raise error
            for source in definition.sources if definition.divided else ():
                if len(parts := _list_child_parts(definition, source)) > 1:
                    await self._join_parts(_get_set_key(definition, source), parts)

    async def _seal_chunks(self, key: str) -> None:
        await self._loaders[key].seal_chunks(self._blobs.shared_memory, self._get_complete_block(key))

    async def _publish_set(self, key: str) -> None:
        await self._loaders[key].publish(self._blobs.shared_memory, self._get_complete_block(key))
        self._publish_coverage(key)

    def _list_unpublished_keys(self) -> list[str]:
        return [key for key in self._start_blocks if not self._loaders[key].is_published]

    def _get_complete_block(self, fingerprint: str) -> int:
        blocks = self._added.get_blocks(RecordKind.CHILDREN, fingerprint)
        return blocks.find_first_missing(self._start_blocks[fingerprint]) - 1

    def _list_missing_sources(self, coverage: Coverage, record: ManifestEntry) -> list[str]:
        return [
            key
            for key in record.sources
            if key in self._start_blocks
            and coverage.get_blocks(record.kind, key).find_first_missing(record.first_block)
            <= record.last_block
        ]

    def _plan_batches(self, records: Iterable[ManifestEntry]) -> Iterator[_Batch]:
        """Each batch is planned after the previous one has been added, so a failed read leaves a gap."""
        batch: _Batch = []
        complete_blocks: dict[str, int] = {}
        row_count = 0
        for record in sorted(records, key=lambda record: record.first_block):
            fingerprints, total_count = [], row_count + _count_blob_bytes(record) // ROW_BYTES
            for key in self._list_missing_sources(self._added, record):
                complete_block = (
                    complete_blocks[key] if key in complete_blocks else self._get_complete_block(key)
                )
                if record.first_block <= complete_block + 1:
                    blocks = self._added.get_blocks(RecordKind.CHILDREN, key)
                    complete_blocks[key] = (
                        blocks.find_first_missing(max(complete_block, record.last_block) + 1) - 1
                    )
                elif total_count > self._loaders[key].count_free_rows():
                    continue
                fingerprints.append(key)
            if fingerprints:
                batch.append((record, fingerprints))
                row_count = total_count
                if len(batch) >= MAX_BATCH_RECORDS or row_count >= MAX_BATCH_ROWS:
                    yield batch
                    batch, complete_blocks, row_count = [], {}, 0
        if batch:
            yield batch

    async def _read_batch(self, batch: _Batch) -> list[Children | BaseException | None]:
        reads = (self._read_children(record) for record, _ in batch)
        return await asyncio.gather(*reads, return_exceptions=True)

    async def _read_children(self, record: ManifestEntry) -> Children | None:
        if record.children is None:
            return None
        async with self._read_slots:
            data = await self._blobs.read_bytes(record.children)
            return await run_kernels(len(data), Children.from_bytes, data)

    def _add_records(self, records: list[tuple[ManifestEntry, list[str], Children | None]]) -> None:
        additions: dict[str, list[Creations]] = {}
        for record, fingerprints, children in records:
            for key in fingerprints:
                parts, blocks = additions.setdefault(key, []), self._added.get_blocks(record.kind, key)
                if children is not None:
                    # A merged record may begin with blocks that are loaded.
                    bounds = blocks.find_first_missing(record.first_block), record.last_block
                    parts.append(_select_creations(children, record.sources.index(key), *bounds))
                blocks.add(record.first_block, record.last_block)
        for key, parts in additions.items():
            self._loaders[key].add(Creations.concatenate(parts), self._get_complete_block(key))
            if self._loaders[key].is_published:
                self._publish_coverage(key)

    def _publish_coverage(self, fingerprint: str) -> None:
        for first_block, last_block in self._added.get_blocks(RecordKind.CHILDREN, fingerprint):
            self.coverage.get_blocks(RecordKind.CHILDREN, fingerprint).add(first_block, last_block)

    async def _join_parts(self, key: str, parts: list[Source]) -> None:
        """Extend the set `key` to the lowest frontier of `parts`, by at most a chunk of each at a time."""
        loader, child_sets = self._loaders[key], [self._loaders[part.fingerprint].child_set for part in parts]
        while (first_block := self._union_blocks.setdefault(key, -1) + 1) <= (
            frontier := min(self.coverage.get_prefix_end(RecordKind.CHILDREN, part) for part in parts)
        ):
            chunk_ends = (child_set.sealed.find_chunk_end(first_block) for child_set in child_sets)
            last_block = min([frontier, *(block for block in chunk_ends if block is not None)])
            creations = [child_set.list_creations(first_block, last_block) for child_set in child_sets]
            # Parts often have the same children. Without the repeats, the union finds their chunks.
            (distinct := ChildSet()).add(*Creations.concatenate(creations).sort_by_block())
            loader.add(distinct.get_tail(), last_block)
            self._union_blocks[key] = last_block
            if not loader.is_published:
                await loader.seal_chunks(self._blobs.shared_memory, last_block)
        if not loader.is_published:
            await loader.publish(self._blobs.shared_memory, self._union_blocks[key])
