"""Derives one run of the provider fault campaign from its seed."""

import random
from dataclasses import dataclass, field
from typing import Literal

from fault_kinds import BLOCK_COUNT, FAULT_KINDS, RARE_FAULT_KINDS, SHORT_BLOCK_COUNT, VERIFIED_FAULT_KINDS

from chainfill.simulator.profiles import DIALECT_PROFILES, FAULT_PROFILES

SHARES = (0.02, 0.1, 0.3, 0.5, 1)
EXCLUDED_PROFILES = ("dropped-logs", "stuck-fork", "quota", "pruned", "pruned-silent", "rate-limit")
"""No client can detect the first. The next four only stall, and the last only makes a run longer."""


@dataclass
class Change:
    call_count: int | None
    """The change follows this many calls of the backfill. None applies it at the head."""
    endpoint_index: int
    settings: dict


@dataclass
class HeadStep:
    """Once the indexer is live: change the provider, mine blocks at once, and wait."""

    settings: dict = field(default_factory=dict)
    endpoint_index: int | None = None
    """None changes all endpoints."""
    block_count: int = 0
    interruption: Literal["failover", "downtime"] | None = None
    """A failover kills the coordinator first. A downtime kills all processes, and starts them afterwards."""
    seconds: float = 3


@dataclass
class Scenario:
    profile: str
    settings: dict
    endpoint_count: int
    changes: list[Change]
    kinds: list[str] = field(default_factory=list)
    initial_changes: list[Change] = field(default_factory=list)
    """Applied before the indexer starts."""
    blocked_endpoints: list[int] = field(default_factory=list)
    compares_indexes: bool = True
    start_block: int = 0
    history_start_blocks: dict[int, int] = field(default_factory=dict)
    """By endpoint index."""
    block_check_rate: float | None = None
    needs_block_check: bool = False
    is_every_query_wrong: bool = False
    """All endpoints omit the same few logs from every range query, which only the block check finds."""
    required_assurance: str | None = None
    head_steps: list[HeadStep] = field(default_factory=list)

    @property
    def may_stall(self):
        return len(set(self.blocked_endpoints)) == self.endpoint_count

    @property
    def is_honest(self):
        return not (self.changes or self.initial_changes or self.head_steps)


def draw_silent_fault(generator):
    share = generator.choice(SHARES)
    lag = {
        "lag_share": share,
        "lag_blocks": generator.choice(
            [3, 300, generator.randrange(BLOCK_COUNT), generator.randrange(BLOCK_COUNT)]
        ),
        "beyond_head": generator.choice(["clamp", "empty"]),
        "split_batches": generator.random() < 0.7,
    }
    pruning = {
        "pruned_share": share,
        "pruned_before": generator.randrange(BLOCK_COUNT),
        "pruned_answer": generator.choice(["partial", "empty", "error"]),
    }
    block_hash = {
        "block_hash_filter": generator.choice(["ignored", "error"]),
        "block_hash_filter_share": share,
    }
    cap = {"hidden_result_cap": generator.choice([100, 256, 1_000, generator.randrange(200, 2_000)])}
    return generator.choice(
        [lag, lag, pruning, block_hash, cap, {"empty_share": share}, {"head_empty_share": share}]
    )


def draw_sudden_faults(seed):
    generator = random.Random(seed)
    modifiers = ["default", "nested", "log-index-per-transaction", "log-index-underflow"]
    settings = {
        "chain.block_count": BLOCK_COUNT,
        "chain.event_count": generator.choice([100, 500, 3_000, 100_000]),
        "chain.child_count": generator.choice([5, 30, 30, 1_500]),
        "chain.noise_share": generator.choice([0, 0.2, 0.9]),
        "chain.decoy_share": generator.choice([0, 0.2, 0.8]),
        "chain.live_events_per_block": generator.choice([0.3, 3, 30]),
        "chain.block_time": 0.2,
        "chain.reorg_interval": generator.choice([0, 3]),
        "provider.requests_per_second": None,
    }
    if max_range := generator.choice([None, 500, 2_000]):
        settings["provider.max_block_range"] = max_range
    names = [name for name in FAULT_PROFILES if name not in (*EXCLUDED_PROFILES, *modifiers)]
    endpoint_count = generator.choice([1, 1, 1, 2])
    call_counts = sorted(generator.randrange(limit) for limit in generator.sample([1, 100, 300, 500], k=2))
    changes = []
    cap_order = random.Random(f"truncation {seed}").choice(["block", "contract"])
    for call_count in [*call_counts, None, None]:
        faults = FAULT_PROFILES[generator.choice(names)]["provider"] | draw_silent_fault(generator)
        if "hidden_result_cap" in faults:
            faults["hidden_cap_order"] = cap_order
        changes.append(Change(call_count, generator.randrange(endpoint_count), faults))
    profile = f"{generator.choice(modifiers)},{generator.choice(list(DIALECT_PROFILES))}"
    return Scenario(profile, settings, endpoint_count, changes)


def draw_honest_scenario(seed):
    """The chains of the runs with sudden faults and of those with omissions, in turn."""
    scenario = draw_scenario(seed, ["selective_pruning"] if seed % 2 else [])
    return Scenario(scenario.profile, scenario.settings, scenario.endpoint_count, [])


def draw_rare_scenario(seed):
    """A fault that admission's samples miss, on a chain that the block check reads within a minute."""
    scenario, generator = draw_honest_scenario(seed), random.Random(f"rare {seed}")
    scenario.needs_block_check, scenario.block_check_rate = True, 3_000
    scenario.settings |= {
        "chain.block_count": SHORT_BLOCK_COUNT,
        "chain.event_count": generator.choice([100, 1_000, 10_000]),
        "chain.child_count": generator.choice([5, 30]),
        "chain.density_ratio": 1,
        "provider.real_blooms": True,
    }
    kind = list(RARE_FAULT_KINDS)[seed % len(RARE_FAULT_KINDS)]
    indexes = generator.choice([[0], range(scenario.endpoint_count)])
    fault = RARE_FAULT_KINDS[kind](generator)
    add_fault(scenario, kind, fault, indexes)
    scenario.is_every_query_wrong = len(indexes) == scenario.endpoint_count
    if fault.ends_at_head:
        scenario.changes = [Change(None, index, {"log_faults": []}) for index in indexes]
    return scenario


def draw_verified_scenario(seed):
    """No omission may be served at the level `proven`, or at `rechecked` beside an honest endpoint."""
    scenario, generator = draw_honest_scenario(seed), random.Random(f"verified {seed}")
    scenario.endpoint_count = generator.choice([1, 2])
    scenario.required_assurance = generator.choice(["proven", "rechecked"][: scenario.endpoint_count])
    scenario.settings |= {
        "chain.block_count": SHORT_BLOCK_COUNT,
        "chain.event_count": generator.choice([1_000, 20_000]),
        "chain.child_count": generator.choice([5, 30]),
        "provider.real_blooms": generator.random() < 0.7,
    }
    kind = list(VERIFIED_FAULT_KINDS)[seed % len(VERIFIED_FAULT_KINDS)]
    fault = VERIFIED_FAULT_KINDS[kind](generator)
    add_fault(scenario, kind, fault, [generator.randrange(scenario.endpoint_count)])
    return scenario


def add_fault(scenario, kind, fault, endpoint_indexes):
    scenario.kinds.append(kind)
    scenario.settings |= {f"chain.{name}": value for name, value in fault.chain.items()}
    scenario.compares_indexes &= not fault.changes_indexes
    scenario.start_block = max(scenario.start_block, fault.start_block)
    for index in range(scenario.endpoint_count):
        if fault.other_provider and index not in endpoint_indexes:
            scenario.initial_changes.append(Change(0, index, fault.other_provider))
    for index in endpoint_indexes:
        if fault.starts_at_head:
            scenario.changes.append(Change(None, index, fault.provider))
        else:
            scenario.initial_changes.append(Change(0, index, fault.provider))
        if fault.history_start_block is not None:
            scenario.history_start_blocks[index] = fault.history_start_block
        if fault.blocks_endpoint:
            scenario.blocked_endpoints.append(index)


def draw_scenario(seed, kinds=tuple(FAULT_KINDS), sudden_share=0.5):
    """One or two of `kinds`, and in `sudden_share` of the seeds also faults that begin during the run.

    Consecutive seeds take `kinds` in turn, so that a short campaign covers them all.
    """
    scenario = draw_sudden_faults(seed)
    if not kinds:
        return scenario
    generator = random.Random(f"persistent {seed}")
    sudden_changes = scenario.changes if generator.random() < sudden_share else []
    scenario.changes = []
    scenario.settings["provider.real_blooms"] = generator.random() < 0.7
    used_fields, reserved_fields = set(), set()
    for kind in dict.fromkeys([kinds[seed % len(kinds)], *generator.sample(kinds, generator.random() < 0.3)]):
        fault = FAULT_KINDS[kind](generator)
        fields = fault.provider.keys() - {"real_blooms"}
        if fields & (used_fields | reserved_fields) or used_fields.intersection(fault.reserved_fields):
            continue
        used_fields |= fields
        reserved_fields.update(fault.reserved_fields)
        indexes = range(scenario.endpoint_count)
        is_on_all = fault.on_all_endpoints or generator.random() < 0.25
        add_fault(scenario, kind, fault, indexes if is_on_all else [generator.choice(indexes)])
    reserved_fields |= used_fields
    scenario.changes[:0] = [
        change for change in sudden_changes if reserved_fields.isdisjoint(change.settings)
    ]
    # The operator's word would be false for an endpoint that also prunes logs.
    pruned_endpoints = {
        change.endpoint_index
        for change in (*scenario.initial_changes, *scenario.changes)
        if change.settings.get("pruned_before")
    }
    for index in scenario.history_start_blocks.keys() & {*pruned_endpoints, *scenario.blocked_endpoints}:
        del scenario.history_start_blocks[index]
        scenario.blocked_endpoints.append(index)
    return scenario
