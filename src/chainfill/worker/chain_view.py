"""What a worker knows about one chain: definitions, branch epoch and children, as the leader sent them."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.model import ChainDefinition
from chainfill.protocol import ChainUpdate, LoadedChildren
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.child_index import ChildIndex

RETRY_SECONDS = 0.5


class ChainView:
    def __init__(self, blobs: BlobStore) -> None:
        self.definitions: dict[str, ChainDefinition] = {}
        self.object_namespace = ""
        self.object_generation = 0
        self.load_error: str | None = None
        """Why children cannot be reached. It lasts through the next attempt, however slowly that fails."""
        self.children = ChildIndex(blobs)
        self._session_versions: set[str] = set()
        """Of the definitions that the leader has sent since `start_session`."""
        self._unloaded: list[ManifestEntry] = []
        self._has_unloaded = asyncio.Event()
        self._progress = asyncio.Condition()

    def apply_update(self, update: ChainUpdate) -> None:
        for definition in update.definitions:
            self.definitions[definition.version] = definition
            self._session_versions.add(definition.version)
            self.children.add_definition(definition)
        self.object_namespace = update.object_namespace
        self.object_generation = update.object_generation
        if (ancestor := update.ancestor_block) is not None:
            self.children.roll_back(update.branch_epoch, ancestor)
            self._unloaded = [
                msgspec.structs.replace(record, last_block=min(record.last_block, ancestor))
                for record in self._unloaded
                if record.first_block <= ancestor
            ]
        self._unloaded += update.child_records
        if self._unloaded:
            self._has_unloaded.set()

    def start_session(self, task_versions: set[str]) -> LoadedChildren:
        """Forget the unloaded records, which the leader sends again or has replaced.

        Children stay only for the definitions of the last session and for `task_versions`, those of the
        running tasks. None is dropped at another time, since the leader tracks what this worker has.
        """
        if versions := self._session_versions:
            self.children.retain_definitions(map(self.definitions.__getitem__, versions | task_versions))
        self._unloaded, self._session_versions = [], set()
        frontiers = {
            source.fingerprint: self.children.coverage.get_prefix_end(RecordKind.CHILDREN, source)
            for definition in self.definitions.values()
            for source in definition.sources
            if source.factories
        }
        return LoadedChildren(
            self.children.branch_epoch, {key: end for key, end in frontiers.items() if end >= 0}
        )

    def get_frontier(self, definition: ChainDefinition, gate_mask: int) -> int:
        return self.children.coverage.get_frontier(definition, gate_mask)

    async def wait_for_frontier(self, definition: ChainDefinition, gate_mask: int, block_number: int) -> None:
        async with self._progress:
            await self._progress.wait_for(lambda: self.get_frontier(definition, gate_mask) >= block_number)

    async def load_children(self, handle_error: Callable[[ObjectStoreError], Awaitable[None]]) -> None:
        """Load the records that the leader sends, until cancelled."""
        while await self._has_unloaded.wait():
            self._has_unloaded.clear()
            # Every failure is reported, since the repair of one record may need the children of another.
            errors = await self.children.load(self._unloaded)
            self._unloaded = [record for record in self._unloaded if not self.children.has_loaded(record)]
            unreachable = (
                item for item in errors if not isinstance(item, MissingObjectError | CorruptObjectError)
            )
            self.load_error = next(map(str, unreachable), None)
            async with self._progress:
                self._progress.notify_all()
            for error in errors:
                await handle_error(error)
            if errors:
                await asyncio.sleep(RETRY_SECONDS)
                self._has_unloaded.set()
