"""A node's current picture of one chain: its timeline, its endpoints' settings and its counters."""

import random
import time
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.chain import BranchView, Chain
from chainfill.simulator.generator import BLOCK, Rows
from chainfill.simulator.log_faults import apply_faults
from chainfill.simulator.primitives import add_atomically, get_address, kernel
from chainfill.simulator.settings import Action, LogFault, ProviderSettings, Stall
from chainfill.simulator.shared_state import COUNTER_INDEXES, SharedChainState
from chainfill.simulator.timeline import OTHER_NETWORK_BRANCH, STUCK_BRANCH, Segment, Timeline


@kernel
def _count_served_events(rows: Rows, is_event: NDArray[np.bool_], counts: NDArray[np.uint32]) -> None:
    pending = 0
    for index in range(len(rows)):
        block = rows[index, BLOCK]
        pending += is_event[index]
        if index + 1 == len(rows) or rows[index + 1, BLOCK] != block:
            if pending and block < len(counts):
                add_atomically(get_address(counts) + 4 * block, pending)
            pending = 0


class ChainRuntime:
    def __init__(self, chain: Chain, shared: SharedChainState, genesis_time: float) -> None:
        self.chain = chain
        self.shared = shared
        self.genesis_time = genesis_time
        self.node_index = 0
        self.random = random.Random(chain.seed)
        self._version, self.document = shared.read_document()
        self._timeline = Timeline(chain.seed, chain.settings)

    def bind_to_node(self, node_index: int) -> None:
        self.node_index = node_index
        self.random.seed(self.chain.seed + node_index)

    def get_timeline(self) -> Timeline:
        """The timeline as of now. This also brings `document` up to date."""
        now = time.time()
        if self.shared.version != self._version:
            known_actions = self.document.actions
            self._version, self.document = self.shared.read_document()
            if self.document.actions != known_actions:
                self._timeline = Timeline(self.chain.seed, self.chain.settings, self.document.actions)
            now = time.time()
        self._timeline.advance(now - self.genesis_time)
        return self._timeline

    def get_provider(self, endpoint_index: int) -> ProviderSettings:
        self.get_timeline()
        return self.document.providers[endpoint_index]

    def get_view(self, branch: int) -> BranchView:
        return self.chain.get_view(self._timeline.ancestries[branch])

    def add_action(self, action: Action) -> float:
        """Returns the action's time on the timeline."""
        with self.shared.edit_document() as document:
            document.actions.append(self._set_action_time(action))
        return document.actions[-1].time

    def _set_action_time(self, action: Action) -> Action:
        return msgspec.structs.replace(action, time=time.time() - self.genesis_time)

    def trigger_switch_reorg(self, served_block: int) -> None:
        settings = self.chain.settings
        depth = settings.switch_reorg_depth
        if (
            not depth
            or self.document.switch_reorg_triggered
            or served_block < self._timeline.head - depth // 2
        ):
            return
        with self.shared.edit_document() as document:
            if not document.switch_reorg_triggered:
                document.switch_reorg_triggered = True
                action = Action("reorg", delay=settings.switch_reorg_delay, depth=depth)
                document.actions.append(self._set_action_time(action))

    def start_stall(self, endpoint_index: int, stall: Stall) -> float:
        """The Unix time at which `stall` ends. The first call starts it."""
        key = f"{endpoint_index} {stall}"
        deadline = self.document.stall_deadlines.get(key)
        if deadline is None:
            with self.shared.edit_document() as document:
                deadline = document.stall_deadlines.setdefault(key, time.time() + stall.seconds)
        return deadline

    def increment_counter(self, endpoint_index: int, name: str, amount: int = 1) -> None:
        self.shared.counters[self.node_index, endpoint_index, COUNTER_INDEXES[name]] += amount

    def select_backend(self, endpoint_index: int) -> "Backend":
        timeline = self.get_timeline()
        provider = self.document.providers[endpoint_index]
        branch, head, finalized_block = timeline.branch, timeline.head, timeline.finalized_block
        if provider.stuck_fork_share < 1 and self.random.random() >= provider.stuck_fork_share:
            provider = msgspec.structs.replace(provider, stuck_fork=False)
        if provider.stuck_fork:
            branch, head = STUCK_BRANCH, timeline.heads[STUCK_BRANCH]
            finalized_block = max(head - self.chain.settings.finality_depth, 0)
        view = self.get_view(branch)
        if provider.other_network is not None:
            view = self.chain.get_view((Segment(0, OTHER_NETWORK_BRANCH),))
            head += provider.other_network.head_offset
            finalized_block += provider.other_network.head_offset
        if provider.lag_share and self.random.random() < provider.lag_share:
            self.increment_counter(endpoint_index, "faults_injected")
            head = max(head - provider.lag_blocks, 0)
            finalized_block = max(finalized_block - provider.lag_blocks, 0)
        if provider.pruned_share < 1 and self.random.random() >= provider.pruned_share:
            provider = msgspec.structs.replace(provider, pruned_before=0)
        if provider.block_hash_filter_share < 1 and self.random.random() >= provider.block_hash_filter_share:
            provider = msgspec.structs.replace(provider, block_hash_filter="supported")
        head, finalized_block = map(self.chain.find_existing_block, (head, finalized_block))
        return Backend(self, endpoint_index, provider, view, head, finalized_block)


@dataclass(frozen=True)
class Backend:
    """What one call sees: an endpoint's settings, and one branch up to one head."""

    runtime: ChainRuntime
    endpoint_index: int
    provider: ProviderSettings
    view: BranchView
    head: int
    finalized_block: int

    @property
    def chain_id(self) -> int:
        network = self.provider.other_network
        return (network and network.chain_id) or self.view.chain.chain_id

    def increment_counter(self, name: str, amount: int = 1) -> None:
        self.runtime.increment_counter(self.endpoint_index, name, amount)

    def draw_fault(self, share: float) -> bool:
        is_drawn = share > 0 and self.runtime.random.random() < share
        if is_drawn:
            self.increment_counter("faults_injected")
        return is_drawn

    def apply_faults(self, faults: list[LogFault], rows: Rows) -> Rows:
        served_rows = apply_faults(self.view.chain, faults, rows)
        if faults and not np.array_equal(served_rows, rows):
            self.increment_counter("faults_injected")
        return served_rows

    def find_view(self, branch: int, block: int) -> BranchView | None:
        """A view that contains the block produced on `branch`, if this backend knows that block."""
        if self.view.get_branch(block) == branch:
            return self.view if block <= self.head else None
        is_isolated = self.provider.stuck_fork or self.provider.other_network is not None
        if not self.provider.serves_orphans or is_isolated or branch == STUCK_BRANCH:
            return None
        timeline = self.runtime.get_timeline()
        highest_block = max(
            (item.old_head for item in timeline.reorgs if item.old_branch == branch), default=-1
        )
        if block > highest_block:
            return None
        view = self.runtime.get_view(branch)
        return view if view.get_branch(block) == branch else None

    def record_served_logs(self, view: BranchView, rows: Rows, last_block: int) -> None:
        self.increment_counter("logs_served", len(rows))
        _count_served_events(rows, view.label_rows(rows), self.runtime.shared.served_counts)
        self.runtime.trigger_switch_reorg(last_block)
