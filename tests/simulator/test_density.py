"""Epochs, bursts, background logs, replayed series and timestamp schedules, and the floor on such chains."""

import gzip

import numpy as np
import pytest

from chainfill.simulator.catalog import DECLARED_EVENTS_MASK
from chainfill.simulator.digest import digest_events
from chainfill.simulator.floor import compute_floor
from chainfill.simulator.generator import BLOCK, CONTRACT, EVENT
from chainfill.simulator.settings import ProviderSettings, SimulatorError
from chainfill.simulator.truth import compute_truth
from tests.simulator.support import start_simulator
from tests.simulator.test_content import build_scope, collect_events, collect_logs

SIZES = ("chain.block_count=100000", "chain.event_count=300000")


def count_by_range(rows, range_size, block_count=100_000):
    return np.bincount(rows[:, BLOCK] // range_size, minlength=block_count // range_size + 1)[:-1]


def test_profile_keeps_the_content_of_version_0_1_0():
    assert compute_truth(build_scope("small"))[0].hex == "65fcc97d57aeae58"


def test_epochs_have_log_normal_levels_and_some_are_empty():
    settings = ("chain.density_ratio=1", "chain.epoch_count=100", "chain.empty_epoch_share=0.3")
    events = collect_events(build_scope("small", *SIZES, *settings))
    counts = count_by_range(events, 50)
    assert len(events) == pytest.approx(300_000, rel=0.03)
    assert np.mean(counts == 0) == pytest.approx(0.3, abs=0.1)
    assert np.log(counts[counts > 0]).std() == pytest.approx(1, abs=0.3)


def test_each_burst_belongs_to_one_pool():
    settings = (
        "chain.density_ratio=1",
        "chain.burst_share=0.5",
        "chain.burst_count=50",
        "chain.burst_blocks=30",
    )
    events = collect_events(build_scope("small", *SIZES, *settings))
    assert len(events) == pytest.approx(300_000, rel=0.05)
    busy_blocks = np.flatnonzero(count_by_range(events, 1) > 50)[::10]
    pool_counts = [np.bincount(events[events[:, BLOCK] == block, CONTRACT]) for block in busy_blocks]
    assert min(counts.max() / counts.sum() for counts in pool_counts) > 0.8
    assert len({counts.argmax() for counts in pool_counts}) > 10


def test_background_fills_empty_epochs_without_adding_events():
    scope = build_scope("bursty,active-background", *SIZES, "chain.noise_share=0")
    events, undeclared = collect_events(scope), collect_logs(scope, ~DECLARED_EVENTS_MASK)
    assert len(events) == pytest.approx(300_000, rel=0.03)
    assert count_by_range(events, 100).min() == 0
    assert count_by_range(undeclared, 100).min() > 200
    assert len(set(undeclared[:, EVENT])) == 4
    assert count_by_range(collect_logs(build_scope("bursty,no-background", *SIZES)), 100).min() == 0


def test_density_file_is_replayed_exactly_and_repeats(tmp_path):
    path = tmp_path / "series.csv.gz"
    path.write_bytes(gzip.compress(b"block_number,count\n500,2\n501,2\n504,40\n"))
    settings = (f"chain.density_file={path}", "chain.density_multiplier=3")
    counts = np.bincount(collect_events(build_scope("one-pool,active-background", *settings))[:, BLOCK])
    assert counts[2:5002].tolist() == [6, 6, 0, 0, 120] * 1000


@pytest.mark.parametrize("text", [None, "block_number,count\n1,x\n", "block_number,count\n1,-1\n"])
def test_invalid_density_file_is_named(tmp_path, text):
    if text is not None:
        (tmp_path / "series.csv").write_text(text)
    with pytest.raises(SimulatorError, match=r"chain\.density_file .*series\.csv"):
        build_scope("one-pool", f"chain.density_file={tmp_path / 'series.csv'}")


def count_optimal_calls(counts, max_results, max_block_range):
    """Tries every partition into ranges. A block over the cap takes as many calls as its logs fill."""
    costs = [0]
    for stop in range(1, len(counts) + 1):
        starts = range(max(stop - max_block_range, 0), stop)
        candidates = [costs[start] + 1 for start in starts if sum(counts[start:stop]) <= max_results]
        costs.append(min(candidates, default=costs[-1] - (-counts[stop - 1] // max_results)))
    return costs[-1]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_floor_of_a_bursty_chain_is_the_optimum(seed):
    settings = (
        "chain.block_count=3000",
        "chain.event_count=30000",
        "chain.burst_count=20",
        "chain.burst_blocks=3",
    )
    scope = build_scope("bursty,active-background,late-first-block,skipped-blocks", *settings, seed=seed)
    floor = compute_floor(scope, ProviderSettings(max_block_range=30, max_results=100))
    topic_counts, event_counts = (
        np.bincount(rows[:, BLOCK], minlength=3001)[1000:].tolist()
        for rows in (collect_logs(scope, DECLARED_EVENTS_MASK), collect_events(scope))
    )
    assert max(event_counts) > 100
    assert floor.topic_plan_calls == count_optimal_calls(topic_counts, 100, 30)
    assert floor.calls == floor.address_plan_calls == count_optimal_calls(event_counts, 100, 30)


def list_intervals(profile, *assignments):
    view = build_scope(profile, *assignments).view
    return np.diff([view.compute_timestamp(block) for block in range(2**20 - 5_000, 2**20 + 5_001)])


def test_timestamp_schedules():
    assert set(list_intervals("fixed-timestamps")) == {2}
    assert set(list_intervals("fixed-timestamps", "chain.slot_ms=200").reshape(-1, 5).sum(axis=1)) == {1}
    slots = list_intervals("slot-timestamps", "chain.missed_slot_share=0.1")
    assert slots.min() == 12 and not (slots % 12).any()
    assert 1 - 12 / slots.mean() == pytest.approx(0.1, abs=0.01)
    irregular = list_intervals("irregular-timestamps")
    assert irregular.min() == 0 and irregular.max() > 10
    assert irregular.mean() == pytest.approx(2, rel=0.05)


@pytest.mark.slow
def test_logs_headers_and_truth_share_the_schedule():
    with start_simulator("--profile=tiny,irregular-timestamps") as simulator:
        expected = [block["timestamp"] for block in simulator.control("/blocks")["blocks"]]
        assert len(set(np.diff(expected))) > 2
        assert [int(simulator.get_block(block)["timestamp"], 16) for block in range(11)] == expected
        for log in simulator.get_logs(0, 10):
            assert int(log["blockTimestamp"], 16) == expected[int(log["blockNumber"], 16)]
        events = simulator.control("/events")["events"]
        assert all(event["block_timestamp"] == expected[event["block_number"]] for event in events)
        assert digest_events(events).hex == simulator.control("/truth")["digest"]
