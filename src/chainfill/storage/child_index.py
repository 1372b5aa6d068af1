"""The child sets of a chain, loaded from its committed CHILDREN records."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from chainfill.metastore.coverage import Coverage
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.matching import Children, ChildSet, Matcher
from chainfill.model.matching.topic_counts import TopicCounts
from chainfill.storage import BlobStore

CONCURRENT_READS = 16


def _get_set_key(definition: ChainDefinition, source: Source) -> str:
    """Another division of the same source has other records, whose children may differ."""
    return "+".join(part.fingerprint for part in definition.list_parts(source))


class ChildIndex:
    def __init__(self, blobs: BlobStore) -> None:
        self.child_sets: defaultdict[str, ChildSet] = defaultdict(ChildSet)
        self.coverage = Coverage()
        """The blocks whose children are loaded."""
        self.branch_epoch = 0
        self.topic_counts = TopicCounts()
        """What the matchers have seen."""
        self._unions: defaultdict[str, set[str]] = defaultdict(set)
        """For a part's fingerprint, the keys of the divided sources' sets that include its children."""
        self._blobs = blobs
        self._read_slots = asyncio.Semaphore(CONCURRENT_READS)
        self._lock = asyncio.Lock()

    def create_matcher(self, definition: ChainDefinition) -> Matcher:
        return Matcher(definition, self.get_child_sets(definition), self.topic_counts)

    def get_child_sets(self, definition: ChainDefinition) -> dict[str, ChildSet]:
        """Return the sets of the sources with factories, by fingerprint."""
        return {
            source.fingerprint: self.child_sets[_get_set_key(definition, source)]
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
        for child_set in self.child_sets.values():
            child_set.truncate(last_block)

    def roll_back(self, branch_epoch: int, ancestor_block: int) -> None:
        self.branch_epoch = branch_epoch
        self.truncate(ancestor_block)

    def add_children(self, sources: tuple[str, ...], children: Children, last_block: int) -> None:
        """Add children without claiming coverage. `sources` maps a source index to its fingerprint."""
        in_range = children.block_number <= last_block
        for index, fingerprint in enumerate(sources):
            rows = in_range & (children.source_index == index)
            if fingerprint and rows.any():
                for key in (fingerprint, *self._unions[fingerprint]):
                    self.child_sets[key].add(children.address[rows], children.block_number[rows])

    def _join_parts(self, definition: ChainDefinition) -> None:
        for source in definition.sources:
            key = _get_set_key(definition, source)
            for part in definition.list_parts(source):
                if key not in (part.fingerprint, *self._unions[part.fingerprint]):
                    self._unions[part.fingerprint].add(key)
                    loaded = self.child_sets[part.fingerprint]
                    addresses = loaded.get_addresses(MAX_BLOCK)
                    self.child_sets[key].add(addresses, loaded.get_creation_blocks(addresses))

    async def load(self, records: Iterable[ManifestEntry]) -> None:
        """Load records of the current branch epoch. Those that a rollback overtakes are discarded."""
        missing = [record for record in records if not self.coverage.contains(record)]
        results = await asyncio.gather(
            *(self._load_record(record, self.branch_epoch) for record in missing), return_exceptions=True
        )
        for result in results:
            if result is not None:
                raise result

    async def _load_record(self, record: ManifestEntry, branch_epoch: int) -> None:
        children = Children.empty()
        if record.children is not None:
            async with self._read_slots:
                children = Children.from_bytes(await self._blobs.read_bytes(record.children))
        if branch_epoch == self.branch_epoch:
            self.add_children(record.sources, children, record.last_block)
            self.coverage.add(record)

    async def synchronize(self, snapshot: Snapshot) -> None:
        """Catch up with `snapshot`, unless the index is already on a later branch epoch."""
        self._join_parts(snapshot.definition)
        async with self._lock:
            if snapshot.branch_epoch < self.branch_epoch:
                return
            ancestor = snapshot.get_ancestor(self.branch_epoch)
            if ancestor is not None:
                self.roll_back(snapshot.branch_epoch, ancestor)
            frontier = self.coverage.get_frontier(snapshot.definition.parts, -1)
            await self.load(snapshot.get_records(RecordKind.CHILDREN, frontier + 1))
