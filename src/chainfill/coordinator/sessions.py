"""The leader's side of one worker's connection."""

import time
from collections import defaultdict
from dataclasses import dataclass, field

from chainfill.metadata.chain_state import ChainState
from chainfill.metadata.coverage import Coverage
from chainfill.metadata.records import RecordKind
from chainfill.protocol import ChainUpdate, Channel, Hello, WorkerMessage


@dataclass
class _KnownState:
    """What the worker has been sent about one chain."""

    branch_epoch: int = 0
    object_generation: int = -1
    versions: set[str] = field(default_factory=set)
    children: Coverage = field(default_factory=Coverage)


class WorkerSession:
    def __init__(self, hello: Hello, channel: Channel[WorkerMessage]) -> None:
        self.name = hello.name
        self.node = hello.node
        self.channel = channel
        self.capacity = 0
        """Tasks per chain, so that a chain whose provider hangs can't occupy the others' slots."""
        self.error: str | None = None
        self.error_time = 0.0
        self.task_chains: dict[str, str] = {}
        self.fetching_tasks: defaultdict[str, set[str]] = defaultdict(set)
        """By chain. A task that only waits for a frontier or a commit takes no slot."""
        self._known: defaultdict[str, _KnownState] = defaultdict(_KnownState)
        for chain, loaded in hello.loaded_children.items():
            self._known[chain].branch_epoch = loaded.branch_epoch
            for fingerprint, frontier in loaded.frontiers.items():
                self._known[chain].children.get_blocks(RecordKind.CHILDREN, fingerprint).add(0, frontier)

    def set_error(self, error: str | None) -> None:
        if self.error is None:
            self.error_time = time.monotonic()
        self.error = error

    def count_idle_slots(self, chain: str) -> int:
        return 0 if self.error else self.capacity - len(self.fetching_tasks[chain])

    def send_update(self, chain: str, state: ChainState, last_block: int) -> None:
        """Send what the worker lacks for a task that ends at `last_block`."""
        known = self._known[chain]
        ancestor = state.get_ancestor(known.branch_epoch)
        if ancestor is not None:
            known.children.truncate(ancestor)
        first_block = min(known.children.get_frontier(definition, -1) for definition in state.definitions) + 1
        # Records above every frontier open no gate yet.
        frontiers = (
            state.coverage.get_prefix_end(RecordKind.CHILDREN, source)
            for definition in state.definitions
            for source in definition.sources
            if source.factories
        )
        last_block = min(last_block, max(frontiers, default=-1))
        records = (
            state.get_records(RecordKind.CHILDREN, first_block, last_block)
            if first_block <= last_block
            else []
        )
        records = [record for record in records if not known.children.contains(record)]
        definitions = [
            definition for definition in state.definitions if definition.version not in known.versions
        ]
        if (
            records
            or definitions
            or ancestor is not None
            or known.object_generation != state.object_generation
        ):
            self.channel.send(
                ChainUpdate(
                    chain, definitions, state.branch_epoch, ancestor, state.object_generation, records
                )
            )
            known.branch_epoch, known.object_generation = state.branch_epoch, state.object_generation
            known.versions.update(definition.version for definition in definitions)
            for record in records:
                known.children.add(record)
