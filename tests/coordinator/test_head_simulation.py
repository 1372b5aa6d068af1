"""Seeded reorgs and failovers, with the real head driver behind nodes that lag, stop, fork, fail and hang."""

import asyncio
import copy
import itertools
import os
import random
from bisect import bisect_right
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from chainfill.coordinator.head import fork_choice
from chainfill.metastore.manifest import ActivateDefinition, ProposeDefinition
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.model.config.model import MAX_BLOCK
from tests.coordinator.head_harness import Endpoint, Leader, VirtualLoop, has_block
from tests.coordinator.model import DEFINITION, Block, World

pytestmark = pytest.mark.usefixtures("virtual_time")

SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 40))
TICK_SECONDS = 0.25
PROMISED_SECONDS = 5
READ_TIMEOUT_SECONDS = 2


@dataclass
class Scenario:
    """Each endpoint is a list of backends: a delay in seconds, or "stopped" for one that stays behind."""

    endpoints: list
    min_readable_share: float
    """Of the reads of `latest` that are answered within `READ_TIMEOUT_SECONDS`."""
    block_seconds: float = 1.0
    reorg_seconds: float = 15.0
    added_counts: tuple = (0, 1, 2)
    """How much longer a new branch is."""
    max_depth: int = 4
    min_reorg_seconds: float = 0.0
    failover_seconds: float = 1e9
    seconds: float = 60.0
    has_own_timestamps: bool = False
    """They follow the clock, and not the block numbers."""
    options: dict = field(default_factory=dict)
    """Attributes of each endpoint."""


class Simulation:
    def __init__(self, scenario, seed, finality_depth=64):
        self.scenario, self.rng, self.world, self.loop = (
            scenario,
            random.Random(seed),
            World(seed),
            VirtualLoop(),
        )
        world = self.world
        world.run_until_live()
        world.definition = replace(DEFINITION, version="deep", finality_depth=finality_depth)
        world.commit([ProposeDefinition(world.definition), ActivateDefinition()])
        self.lowest_block = len(world.chain.blocks) - 1
        self.times, self.history = [0.0], [list(world.chain.blocks)]
        self.stopped_blocks, self.is_healed = None, False
        self.abandon_times, self.entry_times, self.report_times = {}, {}, []
        self.readable_ticks, self.delays, self.mine_times = [], [], {}
        self.endpoints = [Endpoint(self.build_router(backends), 0.03) for backends in scenario.endpoints]
        for endpoint in self.endpoints:
            vars(endpoint).update(scenario.options)
        self.fail_over()

    def build_router(self, backends):
        def route_call(_kind):
            backend = 0 if self.is_healed else self.rng.choice(backends)
            if backend == "stopped":
                return self.stopped_blocks or self.history[-1]
            return self.history[max(0, bisect_right(self.times, self.loop.seconds - backend) - 1)]

        return route_call

    def fail_over(self):
        self.loop.cancel_tasks()
        self.world.fail_over()
        self.entry_times[self.world.state.sequence] = self.loop.seconds
        self.leader = Leader(self.world, self.loop, self.endpoints)
        self.leader.on_commit = self.record_commit

    def record_commit(self, _operations):
        state, now = self.world.state, self.loop.seconds
        self.entry_times[state.sequence] = now
        if (mine_time := self.mine_times.pop(state.tip.hash, None)) is not None:
            self.delays.append(now - mine_time)
        self.report_times = [*self.report_times[-31:], state.head_report]

    def change_chain(self, depth, length):
        chain, old = copy.copy(self.world.chain), self.history[-1]
        chain.blocks = old[: len(old) - depth]
        chain.mine(length)
        for number in range(len(old) - depth, len(chain.blocks)) if self.scenario.has_own_timestamps else ():
            header = replace(chain.blocks[number].header, timestamp=int(self.loop.seconds * 4))
            chain.by_hash[header.hash] = chain.blocks[number] = Block(header, chain.blocks[number].logs)
        self.abandon_times |= {block.header.hash: self.loop.seconds for block in old[len(old) - depth :]}
        self.mine_times[chain.blocks[-1].header.hash] = self.loop.seconds
        self.world.chain.blocks = chain.blocks
        self.times.append(self.loop.seconds)
        self.history.append(chain.blocks)
        for endpoint in self.endpoints if self.scenario.options.get("announces") else ():
            self.loop.call_later(
                endpoint.latency / 2, endpoint.announcements.put_nowait, chain.blocks[-1].header
            )

    def reorganize(self):
        scenario, old = self.scenario, self.history[-1]
        added_count = self.rng.choice(scenario.added_counts)
        depth = self.rng.randint(1, scenario.max_depth) - min(0, added_count)
        is_due = self.loop.seconds - max(self.abandon_times.values(), default=0) >= scenario.min_reorg_seconds
        if is_due and len(old) - 1 - depth >= max(self.lowest_block, max(map(len, self.history)) - 60):
            self.stopped_blocks = self.stopped_blocks or old
            self.change_chain(depth, depth + added_count)

    def is_fresh(self, report):
        return self.loop.seconds - self.entry_times.get(report.after_sequence, 0) < MAX_REPORT_AGE_SECONDS

    def check_reads(self):
        """Nothing is readable that was abandoned over 5 s ago, unless no response could have shown that."""
        state, now, report = self.world.state, self.loop.seconds, self.world.state.confirmation
        last_block = report.confirmed_block if report and self.is_fresh(report) else state.finalized_block
        last_block = min(last_block, state.first_disputed_block - 1)
        assert has_block(self.history[-1], state.blocks[state.finalized_block - state.blocks[0].number])
        abandon_time = self.abandon_times.get(state.get_block_hash(last_block), now)
        assert now - abandon_time <= PROMISED_SECONDS + self.get_blind_seconds(), (
            f"block {last_block} at {now}"
        )
        heads = (item.head_block for item in reversed(self.report_times) if self.is_fresh(item))
        head_block = next(
            (number for number in heads if number <= state.get_watermark(state.definition)), MAX_BLOCK
        )
        self.readable_ticks.append(head_block <= last_block)

    def get_blind_seconds(self):
        """Until a poll reaches a prompt backend, the others look like an honest node."""
        backends = max(self.scenario.endpoints, key=lambda items: items.count(0) / len(items))
        return 0 if backends.count(0) == len(backends) else 0.6 * 8 * len(backends) / backends.count(0)

    def run_tick(self):
        self.leader.run_for(TICK_SECONDS)
        world = self.world
        while (world.state.get_watermark(world.definition) or 0) < world.state.backfill_end_block:
            world.lease_task()
            world.advance_task()
            world.deliver_commit_requests(duplicate_share=0)
        self.check_reads()

    def run(self, seconds, has_faults=True):
        scenario, block_count = self.scenario, 0.0
        for _ in range(int(seconds / TICK_SECONDS)):
            block_count += TICK_SECONDS / scenario.block_seconds
            for _ in range(int(block_count)):
                self.change_chain(0, 1)
            block_count %= 1
            if has_faults and self.rng.random() < TICK_SECONDS / scenario.reorg_seconds:
                self.reorganize()
            if has_faults and self.rng.random() < TICK_SECONDS / scenario.failover_seconds:
                self.fail_over()
            self.run_tick()

    def get_readable_share(self):
        count = int(READ_TIMEOUT_SECONDS / TICK_SECONDS)
        reads = [
            any(self.readable_ticks[start:][: count + 1]) for start in range(len(self.readable_ticks) - count)
        ]
        return sum(reads) / len(reads)

    def check_convergence(self):
        self.is_healed = not self.scenario.min_readable_share
        for _ in range(40):
            self.run(1, has_faults=False)
            if all(self.readable_ticks[-4:]) and has_block(self.history[-1], self.world.state.tip):
                break
        for _ in range(int(20 / TICK_SECONDS)):
            self.run_tick()
            if self.world.state.tip.hash == self.history[-1][-1].header.hash and self.readable_ticks[-1]:
                break
        assert self.world.state.tip.hash == self.history[-1][-1].header.hash and self.readable_ticks[-1]
        self.world.check_events()


SHORTER = {"added_counts": (-8, -1, 0, 1)}
SCENARIOS = {
    "one_node": Scenario([[0]], 1, reorg_seconds=6, failover_seconds=20),
    "one_node_with_shorter_reorgs": Scenario([[0]], 1, **SHORTER),
    "slow_node": Scenario([[0]], 0.95, options={"latency": 1.0}),
    "subscription": Scenario([[0]], 1, block_seconds=0.25, options={"announces": True}, seconds=30),
    "two_nodes": Scenario([[0], [1.5]], 0.95, failover_seconds=20),
    "late_node": Scenario([[0], [12]], 0.5, failover_seconds=40, **SHORTER),
    "stopped_node": Scenario([[0], ["stopped"]], 0.3, failover_seconds=60, **SHORTER),
    "late_backend": Scenario(
        [[0, 0, 0, 1.5]], 0.5, 2, 0.1, added_counts=(0, 1), min_reorg_seconds=6, has_own_timestamps=True
    ),
    "late_backend_and_reorgs_within_its_delay": Scenario(
        [[0, 0, 0, 1.5]], 0.35, block_seconds=2, reorg_seconds=6, added_counts=(0, 1)
    ),
    "very_late_backend": Scenario([[0, 12]], 0.7, reorg_seconds=30, added_counts=(1, 2)),
    "mostly_late_backends": Scenario([[0, *[12] * 9]], 0, failover_seconds=60, max_depth=16, **SHORTER),
    "late_backend_and_split_batches": Scenario([[0, 8]], 0, options={"splits_batches": True}, **SHORTER),
    "stopped_backend": Scenario([[0, "stopped"]], 0.1, failover_seconds=60, **SHORTER),
    "stopped_backend_and_split_batches": Scenario([[0, "stopped"]], 0.1, options={"splits_batches": True}),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", SCENARIOS)
def test_no_abandoned_block_is_readable_and_latest_mostly_is(name):
    shares = []
    for seed in range(SEED_COUNT):
        simulation = Simulation(scenario := SCENARIOS[name], seed)
        try:
            simulation.run(scenario.seconds)
            shares.append(simulation.get_readable_share())
            simulation.check_convergence()
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    assert sum(shares) / len(shares) >= scenario.min_readable_share


def test_simulation_detects_a_head_that_is_dropped_without_samples(monkeypatch):
    monkeypatch.setattr(f"{fork_choice.__name__}._Chooser._has_vanished", lambda *_, **__: True)
    monkeypatch.setattr(fork_choice, "CONTEST_SECONDS", 0)
    with pytest.raises(AssertionError, match="block"):
        for seed in range(20):
            Simulation(Scenario([[0, "stopped", "stopped"]], 0, **SHORTER), seed).run(60)


@pytest.mark.parametrize(
    "was_hanging",
    [
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/undecidable-branches.md#a-first-poll-that-hangs",
            ),
        ),
        True,
    ],
)
def test_hanging_endpoint_delays_a_new_term_by_at_most_a_block(was_hanging):
    simulation = Simulation(Scenario([[0], [0]], 1, block_seconds=1e9 if was_hanging else 1), seed=1)
    simulation.run(5, has_faults=False)
    simulation.endpoints[0].is_hanging = True
    simulation.run(10 * was_hanging, has_faults=False)
    simulation.fail_over()
    simulation.run(25, has_faults=False)
    assert all(simulation.readable_ticks[2:])


def test_endpoint_stays_silent_across_short_terms_until_it_answers():
    simulation = Simulation(Scenario([[0], [0]], 1), seed=1)
    simulation.run(5, has_faults=False)
    simulation.endpoints[0].is_hanging = True
    simulation.run(10, has_faults=False)
    for _ in range(3):
        simulation.fail_over()
        simulation.run(3, has_faults=False)
    simulation.run(10, has_faults=False)
    assert all(simulation.readable_ticks[2:])

    simulation.endpoints[0].is_hanging = False
    simulation.run(25, has_faults=False)
    simulation.fail_over()
    assert all(source.is_awaited for source in simulation.leader.follower.sources)


@pytest.mark.slow
def test_catch_up_behind_a_provider_that_is_barely_faster_than_the_chain_becomes_readable():
    """A block costs two calls, so 5 blocks a second leave 4 calls for the polls and the catch-up.

    Its blocks are confirmed once the headers have reached the head, long before the logs do.
    """
    scenario = Scenario([[0]], 0, block_seconds=0.2, options={"rate": 14})
    simulation = Simulation(scenario, seed=1, finality_depth=9_000)
    simulation.change_chain(0, 200)
    tips, state = [], simulation.world.state
    for _ in range(60):
        simulation.run(5, has_faults=False)
        tips.append(state.tip.number)
        assert len(tips) < 13 or (
            simulation.is_fresh(state.confirmation) and state.confirmation.confirmed_block >= tips[-2]
        )
    assert all(earlier < later for earlier, later in itertools.pairwise(tips[1:]))
    assert simulation.readable_ticks[-1]


@pytest.mark.parametrize(
    ("announces", "max_call_count", "max_seconds"), [(False, 2.3, 1.3), (True, 1.3, 0.25)]
)
def test_block_of_a_fast_chain_costs_few_calls_and_round_trips(announces, max_call_count, max_seconds):
    scenario = Scenario([[0]], 1, block_seconds=0.2, options={"latency": 0.15, "announces": announces})
    simulation = Simulation(scenario, seed=1)
    simulation.run(10, has_faults=False)
    simulation.endpoints[0].call_counts.clear()
    simulation.delays.clear()
    simulation.run(40, has_faults=False)
    assert simulation.endpoints[0].call_counts.total() <= max_call_count * 200
    assert max(simulation.delays) <= max_seconds


def test_polls_take_over_from_a_subscription_that_falls_silent():
    simulation = Simulation(Scenario([[0]], 1, options={"announces": True}), seed=1)
    simulation.run(10, has_faults=False)
    simulation.endpoints[0].announcements = asyncio.Queue()
    simulation.run(6, has_faults=False)
    simulation.delays.clear()
    simulation.run(30)
    assert simulation.get_readable_share() == 1 and max(simulation.delays) < 1


def test_chain_that_has_reached_its_end_block_keeps_few_links():
    simulation = Simulation(Scenario([[0]], 0, block_seconds=2), seed=1)
    world = simulation.world
    definition = replace(world.definition, version="ended", end_block=world.state.backfill_end_block)
    world.commit([ProposeDefinition(definition), ActivateDefinition()])
    link_counts = []
    for _ in range(140):
        simulation.change_chain(0, 1)
        simulation.leader.run_for(2)
        link_counts.append(len(simulation.leader.follower.tree._parents))
    assert world.state.head_report.head_block >= len(simulation.history[-1]) - 3
    assert link_counts[-1] <= link_counts[100]
