"""Drives the head follower one poll at a time, in virtual time."""

import copy
import itertools

from msgspec.structs import replace

from chainfill.metastore.manifest import (
    ActivateDefinition,
    BlockId,
    ProposeDefinition,
)
from chainfill.rpc.errors import RpcError
from tests.coordinator.head_harness import Endpoint, Leader, VirtualLoop, has_block
from tests.coordinator.model import DEFINITION, World


class Poller:
    """A live world whose follower polls an endpoint whenever a test says so, and gets the given blocks."""

    def __init__(self):
        self.world = World(seed=1)
        self.world.run_until_live()
        self.state, self.loop = self.world.state, VirtualLoop()
        self.finalized_header = None
        self.is_tag_unsupported = True
        self.served_blocks = [self.world.chain.blocks] * 2
        self.shown_branches = []
        """The last two that were polled."""
        self.backends = None
        """If set, the further requests for `latest` alternate between these."""
        self.unknown_hashes = set()
        """No backend serves these orphans by hash."""
        self.route_read = lambda kind: None
        """May return the blocks from which the polled endpoint answers any other call."""
        self._polled_index, self._is_first_request = 0, False
        self.fail_over()
        for endpoint_index in (0, 1):
            self.poll(endpoint_index, self.world.chain.blocks)

    def fail_over(self, endpoint_count=2):
        self.loop.cancel_tasks()
        self.endpoints = [
            Endpoint(lambda kind, i=i: self._route_call(i, kind)) for i in range(endpoint_count)
        ]
        for endpoint in self.endpoints:
            endpoint.splits_batches, endpoint.get_tag = True, self._get_tag
            endpoint.find_orphan = self._find_orphan
        self.leader = Leader(self.world, self.loop, self.endpoints, polls_by_itself=False)

    def _find_orphan(self, block_hash):
        block = None if block_hash in self.unknown_hashes else self.world.chain.by_hash.get(block_hash)
        return block and block.header

    def _get_tag(self):
        if self.finalized_header is None and self.is_tag_unsupported:
            raise RpcError("invalid block tag")
        return self.finalized_header

    def _route_call(self, index, kind):
        blocks = self.served_blocks[index]
        if index != self._polled_index:
            return blocks
        if kind != "latest":
            return self.route_read(kind) or blocks
        is_first, self._is_first_request = self._is_first_request, False
        return blocks if is_first or self.backends is None else next(self.backends)

    def fork(self, blocks, depth, length):
        chain = copy.copy(self.world.chain)
        chain.blocks = blocks[: len(blocks) - depth]
        chain.mine(length)
        return chain.blocks

    def poll(self, endpoint_index, blocks, seconds=0.3):
        """Return whether the tip was confirmed, as one of `blocks`."""
        self.loop.seconds += max(0, seconds - 0.05)
        self.served_blocks[endpoint_index] = self.world.chain.blocks = blocks
        self._polled_index, self._is_first_request = endpoint_index, True
        self.shown_branches = [*(item for item in self.shown_branches if item is not blocks), blocks][-2:]
        self.world.commit([replace(self.state.head_report, confirmed_block=None)])
        sequence, schedule = self.state.sequence, self.leader.driver._pollers[endpoint_index].schedule
        if schedule.answer_time > 0:
            schedule.answer_time = self.loop.seconds  # `seconds` stands for polls with the same result.
        for source in self.leader.follower.sources:
            source.is_overdue = source.endpoint_index != endpoint_index  # Until a test polls it, it hangs.
        self.leader.start_poll(endpoint_index)
        self.leader.run_for(0.05)
        self.run_workers(blocks)
        tip, report = self.state.tip, self.state.confirmation
        is_new = report is not None and report.after_sequence >= sequence
        return is_new and has_block(blocks, tip) and report.confirmed_block == report.head_block == tip.number

    def is_refused(self, endpoint_index, blocks, seconds=0.3):
        """Poll, and return whether it has confirmed neither the tip nor a lower block that a rival lacks."""
        shown, sequence = self.shown_branches, self.state.sequence
        if self.poll(endpoint_index, blocks, seconds):
            return False
        report = self.state.confirmation
        if report is None or report.after_sequence <= sequence:
            return True
        block = BlockId(report.confirmed_block, self.get_confirmed_hash())
        rivals = (
            item for item in shown if not has_block(blocks, item[min(len(item), len(blocks)) - 1].header)
        )
        return not has_block(blocks, block) or all(has_block(item, block) for item in rivals)

    def get_confirmed_hash(self):
        return self.state.get_block_hash(self.state.confirmation.confirmed_block)

    def run_workers(self, blocks):
        """They save the blocks of a handover, unless `blocks` are of another branch."""
        state, world = self.state, self.world
        while (
            has_block(blocks, state.tip)
            and (state.get_watermark(state.definition) or 0) < state.backfill_end_block
        ):
            world.lease_task()
            world.advance_task()
            world.deliver_commit_requests(duplicate_share=0)

    def set_finality_depth(self, depth):
        definition = replace(DEFINITION, version="deep", finality_depth=depth)
        self.world.commit([ProposeDefinition(definition), ActivateDefinition()])

    def is_on(self, blocks):
        return self.state.tip.hash == blocks[-1].header.hash


def add_backends(poller, *backends):
    """Make the samples find `backends`."""
    poller.backends = itertools.cycle(backends)
