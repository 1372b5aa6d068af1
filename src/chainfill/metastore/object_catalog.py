"""The objects that a chain's records name, and which others may be deleted. No I/O and no clock.

Rules:

- A deployment owns the keys in its namespace. A restored backup gets a new namespace, because its
  original may still run on the same bucket.
- An object can be committed only in its own generation and the next, so a paused writer cannot
  commit what was collected.
- An object that loses its last record is kept for one whole generation, for the queries that read it.
- An *absent* object is lost, but may return with its volume. It is neither replicated nor deleted.

Garbage stays garbage in every later state, so even a deposed leader's catalog is safe to collect by.
"""

from collections import Counter

from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.manifest import DerivedPage, ManifestEntry, ObjectBlob, TimestampPage
from chainfill.metastore.object_keys import parse_object_key


class ObjectHistory(Struct):
    """The part of the catalog that the records do not determine, which checkpoints store."""

    namespace: str = ""
    """Empty until the first leader of this deployment has set it."""
    is_restored: bool = False
    adopted_keys: frozenset[str] = frozenset()
    """Format 1 keys, which name no deployment, that this one is known to have written."""
    generation_unix_time: float = 0.0
    """When the current generation began."""
    release_generations: dict[str, int] = {}
    """For each object that has recently lost its last record, the generation in which it did."""
    replication_factor: int = 0
    """0 if the object store replicates by itself."""
    disk_ids: frozenset[int] = frozenset()
    replaced_disk_ids: frozenset[int] = frozenset()
    placements: dict[str, tuple[int, ...]] = {}
    """The disks of the objects whose copies have changed since their record was committed."""
    foreign_keys: frozenset[str] = frozenset()
    """Inherited objects that the original had inherited itself. Their owner may still run."""
    original_namespace: str = ""
    """The namespace of the deployment that made the restored backup."""
    absent_keys: frozenset[str] = frozenset()
    """Of the lost objects that retired pages name. `ObjectCatalog.blobs` omits them."""


class ObjectCatalog:
    def __init__(self, generation: int = 0, history: ObjectHistory | None = None) -> None:
        self.generation = generation
        self.history = history or ObjectHistory()
        self.blobs: dict[str, ObjectBlob] = {}
        """The objects that a record names, by key."""
        self._extra_reference_counts: Counter[str] = Counter()
        """Of the few objects that several records name."""
        self._absent_reference_counts: Counter[str] = Counter()

    @property
    def namespace(self) -> str:
        return self.history.namespace

    def locate_blob(self, key: str) -> ObjectBlob:
        """Return the blob with its current placement."""
        blob, disk_ids = self.blobs[key], self.history.placements.get(key)
        return blob if disk_ids is None else replace(blob, disk_ids=disk_ids)

    def add_references(self, record: ManifestEntry | TimestampPage | DerivedPage) -> None:
        for blob in record.object_blobs:
            if blob.key in self.history.absent_keys:
                self._absent_reference_counts[blob.key] += 1
                continue
            if blob.key in self.blobs:
                self._extra_reference_counts[blob.key] += 1
            self.blobs[blob.key] = blob
            self.history.release_generations.pop(blob.key, None)

    def remove_references(self, record: ManifestEntry | TimestampPage | DerivedPage) -> None:
        for blob in record.object_blobs:
            if blob.key in self.history.absent_keys:
                self._remove_absent_reference(blob.key)
            elif (count := self._extra_reference_counts.pop(blob.key, 0)) > 1:
                self._extra_reference_counts[blob.key] = count - 1
            elif not count:
                del self.blobs[blob.key]
                self.history.release_generations[blob.key] = self.generation

    def _remove_absent_reference(self, key: str) -> None:
        self._absent_reference_counts[key] -= 1
        if not self._absent_reference_counts[key]:
            del self._absent_reference_counts[key]
            self.history.absent_keys -= {key}
            self.history.release_generations[key] = self.generation

    def mark_absent(self, key: str) -> None:
        del self.blobs[key]
        self._absent_reference_counts[key] = 1 + self._extra_reference_counts.pop(key, 0)
        self.history.absent_keys |= {key}

    def set_namespace(self, namespace: str, unix_time: float, is_store_exclusive: bool) -> None:
        history = self.history
        history.namespace, history.generation_unix_time = namespace, unix_time
        if is_store_exclusive or not history.is_restored:
            history.adopted_keys = frozenset(
                {*self.blobs, *history.release_generations, *history.absent_keys}
            )

    def set_replication(self, copy_count: int, disk_ids: frozenset[int]) -> None:
        history = self.history
        history.replaced_disk_ids = (history.replaced_disk_ids | history.disk_ids) - disk_ids
        history.replication_factor, history.disk_ids = copy_count, disk_ids

    def mark_restored(self) -> None:
        if self.history.is_restored:
            # Also those that it adopted: the next deployment may share a bucket with their writer.
            prefix = f"{self.namespace}/"
            self.history.foreign_keys = frozenset(key for key in self.blobs if not key.startswith(prefix))
        self.history.replication_factor, self.history.original_namespace = 0, self.namespace
        self.history.namespace, self.history.is_restored, self.history.adopted_keys = "", True, frozenset()

    def raise_generation(self, unix_time: float) -> None:
        self.generation += 1
        self.history.generation_unix_time = unix_time
        for key, generation in list(self.history.release_generations.items()):
            if generation < self.generation - 1:
                del self.history.release_generations[key]
                self.history.placements.pop(key, None)

    def is_owned(self, key: str) -> bool:
        parsed = parse_object_key(key)
        return key in self.history.adopted_keys or (parsed is not None and parsed.namespace == self.namespace)

    def can_commit(self, key: str) -> bool:
        """Tell whether a record may begin to name the object."""
        parsed = parse_object_key(key)
        return (
            parsed is not None
            and self.namespace in ("", parsed.namespace)
            and parsed.generation >= self.generation - 1
        )

    def is_needed(self, key: str) -> bool:
        is_named = key in self.blobs or key in self.history.absent_keys
        return is_named or key in self.history.release_generations or self.can_commit(key)

    def is_garbage(self, key: str) -> bool:
        return not self.is_needed(key) and self.is_owned(key)
