"""Runs of the provider fault campaign in which a fault of new blocks meets a failover or a downtime.

The chain is paused at `BLOCK_COUNT` until the first step.
"""

import random

from fault_scenarios import Change, HeadStep, draw_honest_scenario

BLOCK_COUNT = 3_000


def draw_first_step(generator, settings, endpoint_index=None):
    """The larger jumps pass finality, so the follower hands their blocks to the workers."""
    interruption = generator.choice([None, "failover", "downtime"])
    return HeadStep(settings, endpoint_index, generator.choice([3, 100, 1_500]), interruption)


def draw_interruption(generator):
    interruption = generator.choice(["failover", "downtime"])
    return HeadStep(block_count=generator.choice([0, 100]), interruption=interruption)


def start_on_fork(scenario, generator):
    """In most runs the indexer has saved the fork's tip by the time that it is abandoned."""
    if generator.random() < 0.7:
        scenario.initial_changes.append(Change(0, None, {"stuck_fork": True}))


def draw_stuck_backend(scenario, generator):
    start_on_fork(scenario, generator)
    scenario.settings["provider.timestamp_form"] = generator.choice(["hex", "absent"])
    settings = {
        "stuck_fork": True,
        "stuck_fork_share": generator.choice([0.02, 0.2, 0.5]),
        "split_batches": generator.random() < 0.5,
        "beyond_head": generator.choice(["error", "clamp", "empty"]),
    }
    return [draw_first_step(generator, settings), draw_interruption(generator)]


def draw_stuck_endpoint(scenario, generator):
    """The only endpoint that advances also fails for a few seconds, perhaps as the new leader starts."""
    start_on_fork(scenario, generator)
    scenario.endpoint_count = 2
    stuck_index, sound_index = generator.sample(range(2), 2)
    scenario.initial_changes.append(Change(0, stuck_index, {"stuck_fork": True}))
    if len(scenario.initial_changes) == 1:
        del scenario.settings["chain.script"]  # Nothing tells two paused branches apart.
    return [
        draw_first_step(generator, {"stuck_fork": False}, sound_index),
        HeadStep(
            {"outage": "http"}, sound_index, interruption=generator.choice([None, "failover"]), seconds=4
        ),
        HeadStep({"outage": "none"}, sound_index, seconds=1),
        draw_interruption(generator),
    ]


def define_log_fault_steps(generator, fault):
    settings = {"log_faults": [{"first_block": BLOCK_COUNT + 1} | fault]}
    return [draw_first_step(generator, settings), draw_interruption(generator), HeadStep({"log_faults": []})]


def draw_partial_blocks(_scenario, generator):
    return define_log_fault_steps(generator, {"routes": ["logs"], "share": 0.5, "unit": "transaction"})


def draw_trailing_index(scenario, generator):
    for name, value in ("require_address", True), ("receipts", False), ("zero_bloom", True):
        if generator.random() < 0.3:
            scenario.settings[f"provider.{name}"] = value
    return define_log_fault_steps(generator, {"routes": generator.choice([["logs"], ["logs", "receipts"]])})


HEAD_FAULT_KINDS = (draw_stuck_backend, draw_stuck_endpoint, draw_partial_blocks, draw_trailing_index)


def draw_head_scenario(seed):
    scenario, generator = draw_honest_scenario(seed), random.Random(f"head {seed}")
    scenario.settings |= {
        "chain.block_count": BLOCK_COUNT,
        "chain.event_count": generator.choice([100, 1_000, 10_000]),
        "chain.child_count": generator.choice([5, 30]),
        "chain.script": [{"action": "pause", "time": 0}],
        "provider.real_blooms": generator.random() < 0.7,
    }
    draw_steps = HEAD_FAULT_KINDS[seed % len(HEAD_FAULT_KINDS)]
    scenario.kinds = [draw_steps.__name__.removeprefix("draw_")]
    scenario.head_steps = draw_steps(scenario, generator)
    return scenario
