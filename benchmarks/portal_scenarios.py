"""Adds a portal with random faults to a scenario of provider_faults.py.

Its wrong data is frequent enough for the samples, since the campaign accepts no wrong digest.
"""

import random

from fault_scenarios import draw_honest_scenario, draw_scenario


def draw_portal_faults(generator, block_count):
    block = generator.randrange(block_count)
    share = generator.uniform(0.05, 0.3)
    return {
        "early_ends": {"portal_early_end_share": share},
        "chunk_limit": {"portal_max_chunks": generator.randint(1, 3)},
        "overloaded": {"portal_overloaded_share": share},
        "rate_limit": {"requests_per_second": 2, "burst_seconds": 5},
        "errors": {"item_error_share": share, "html_error_share": share},
        "cut_bodies": {"cut_body_share": share},
        "hanging_bodies": {"silent_share": share / 4},
        "gzip_members": {"irregularities": ["multi_member_gzip"]},
        "slow": {"portal_bytes_per_second": generator.choice([300, 100_000])},
        "outage": {"outage": generator.choice(["http", "reset", "silent"])},
        "no_key": {"portal_api_key": "secret"},
        "late_start": {"pruned_before": block},
        "gap": {"portal_missing_blocks": [block, block + generator.randrange(block_count // 3)]},
        "lag": {"lag_blocks": block, "lag_share": generator.choice([0.3, 1])},
        "other_network": {"other_network": {}},
        "stuck_fork": {"stuck_fork": True},
        "numbering": {"log_numbering": {generator.choice(["log_offset", "transaction_offset"]): 1}},
        "wrong_logs": {
            "log_faults": [{"action": generator.choice(["omit", "alter", "add"]), "share": share}]
        },
        "no_old_logs": {"log_faults": [{"last_block": block_count // 2}]},
    }


def draw_portal_scenario(seed, kinds, sudden_share):
    """In half of the runs the endpoints have faults too."""
    generator = random.Random(f"portal {seed}")
    scenario = draw_scenario(seed, kinds, sudden_share) if seed % 2 else draw_honest_scenario(seed)
    scenario.profile += ",portal"
    block_count = scenario.settings["chain.block_count"]
    faults = draw_portal_faults(generator, block_count)
    settings = {"portal_chunk_blocks": max(1, block_count // generator.choice([3, 30, 100]))}
    for name in generator.sample(sorted(faults), generator.randint(0, 3)):
        scenario.kinds.append(f"portal_{name}")
        settings |= faults[name]
    scenario.settings |= {f"portal.{key}": value for key, value in settings.items()}
    return scenario
