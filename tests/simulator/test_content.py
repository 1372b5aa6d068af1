"""The digest, the generated content and the floor, without a server."""

import subprocess
import sys
from collections import Counter

import numpy as np
import pytest

from chainfill.simulator.catalog import DECLARED_EVENTS_MASK
from chainfill.simulator.chain import Chain, Selection
from chainfill.simulator.columns import compute_columns, compute_hash, identify_hash, pack_word
from chainfill.simulator.digest import Digest, digest_logs
from chainfill.simulator.floor import compute_floor
from chainfill.simulator.generator import BLOCK, CONTRACT, LOG_INDEX, TRANSACTION
from chainfill.simulator.profiles import PROFILES, resolve_profiles
from chainfill.simulator.settings import ProviderSettings, SimulatorError
from chainfill.simulator.timeline import Timeline
from chainfill.simulator.truth import Scope, compute_truth, find_children


def build_scope(profiles, *assignments, seed=1, scale=1):
    settings = resolve_profiles(profiles, scale, assignments)[0]
    view = Chain(seed, settings).get_view(Timeline(seed, settings.chain).ancestries[0])
    return Scope(view, 0, settings.chain.block_count)


def collect_events(scope):
    return np.concatenate(list(scope.iterate_events()))


def collect_logs(scope, event_mask=-1):
    selection = Selection(scope.view.chain.everything.contract_mask, event_mask)
    return np.concatenate(list(scope.view.iterate_rows(0, scope.last_block, selection)))


@pytest.fixture(scope="module")
def rows():
    return collect_events(build_scope("tiny"))


def digest_by_definition(logs):
    value = 0
    for index in range(len(logs.block_number)):
        data = logs.data[logs.data_offsets[index] : logs.data_offsets[index + 1]]
        numbers = (logs.block_number, logs.block_timestamp, logs.transaction_index, logs.log_index)
        words = [*(int(column[index]) for column in numbers), int(logs.topic_count[index]), len(data)]
        topics = logs.topics[index, : logs.topic_count[index]]
        for field in (
            logs.block_hash[index],
            logs.transaction_hash[index],
            logs.address[index],
            topics,
            data,
        ):
            words += [int.from_bytes(field.tobytes()[i : i + 8], "little") for i in range(0, field.size, 8)]
        state = 0x243F6A8885A308D3
        for word in words:
            state = (state ^ word) * 0x9E3779B97F4A7C15 % 2**64
            state ^= state >> 32
        value = (value * 0xD1342543DE82EF95 + state) % 2**64
    return value


def test_digest_follows_its_documented_definition(rows):
    logs = compute_columns(1, rows)
    logs.data_offsets[1] += 3  # Data need not be whole words.
    assert digest_logs(logs) == Digest(len(rows), digest_by_definition(logs))


def test_digest_composes_and_depends_on_order(rows):
    first, second, whole = (digest_logs(compute_columns(1, part)) for part in (rows[:40], rows[40:], rows))
    assert Digest() + first + digest_logs(compute_columns(1, rows[:0])) + second == whole
    assert second + first != whole


def test_digest_covers_every_column(rows):
    original = digest_logs(compute_columns(1, rows))
    for name in compute_columns(1, rows)._fields:
        logs = compute_columns(1, rows)
        getattr(logs, name).reshape(-1)[1] ^= 1
        assert digest_logs(logs) != original, name


def test_digest_refuses_offsets_outside_the_data(rows):
    logs = compute_columns(1, rows)
    with pytest.raises(ValueError, match="data_offsets"):
        digest_logs(logs._replace(data=logs.data[:-1]))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_sizes_density_and_skew_match_the_settings(seed):
    scope = build_scope("demo", seed=seed, scale=0.1)
    events = collect_events(scope)
    assert len(events) == pytest.approx(550_000, rel=0.03)
    assert 500 <= len(find_children(scope)) <= 540
    rates = scope.view.chain.tables.window_rates[1:-1]
    assert rates.max() / rates.min() == pytest.approx(1000, rel=0.01)
    busiest = Counter(events[:, CONTRACT].tolist()).most_common(10)
    assert sum(count for _, count in busiest) > 0.25 * len(events)


def test_seed_determines_the_content():
    digests = [compute_truth(build_scope("small", seed=seed, scale=0.1))[0] for seed in (1, 1, 2)]
    assert digests[0] == digests[1] != digests[2]


def test_decoy_profile_has_four_decoys_for_each_event():
    scope = build_scope("decoys", scale=0.02)
    share = 1 - len(collect_events(scope)) / len(collect_logs(scope, DECLARED_EVENTS_MASK))
    assert share == pytest.approx(0.8, abs=0.04)


def test_f1_has_a_pool_at_the_pinned_block_that_emits_later():
    view = build_scope("f1").view
    (child,) = view.find_children(31_200_000, 31_200_000)
    assert child in collect_events(Scope(view, 31_200_001, 31_300_000))[:, CONTRACT]


def test_large_block_exceeds_the_result_cap():
    view = build_scope("large-block").view
    assert len(collect_events(Scope(view, 7777, 7777))) > 10_000


@pytest.mark.parametrize("form", ["block", "transaction", "underflow"])
def test_log_index_forms(form):
    logs = collect_logs(build_scope("small", f"chain.log_index_form={form}", scale=0.05))
    positions = [tuple(row) for row in logs[:, [BLOCK, TRANSACTION, LOG_INDEX]].tolist()]
    assert positions == sorted(set(positions))
    next_indexes = Counter()
    for block, transaction, log_index in positions:
        key = (block, transaction) if form == "transaction" else block
        assert log_index in (next_indexes[key], 0xFFFFFFFC)
        next_indexes[key] += 1
    assert (0xFFFFFFFC in logs[:, LOG_INDEX]) == (form == "underflow")


def count_greedy_calls(logs, block_count, max_results, max_block_range):
    call_count, log_total, span = 1, 0, 0
    for count in np.bincount(logs[:, BLOCK], minlength=block_count):
        if log_total + count > max_results or span == max_block_range:
            call_count, log_total, span = call_count + 1, 0, 0
        log_total, span = log_total + count, span + 1
    return call_count


def test_floor_of_each_plan_equals_greedy_packing():
    scope = build_scope("small", "chain.decoy_share=0.5")
    floor = compute_floor(scope, ProviderSettings(max_block_range=700, max_results=5000))
    topic_logs = collect_logs(scope, DECLARED_EVENTS_MASK)
    assert floor.topic_plan_calls == count_greedy_calls(topic_logs, 20_001, 5000, 700)
    assert (
        floor.calls
        == floor.address_plan_calls
        == count_greedy_calls(collect_events(scope), 20_001, 5000, 700)
    )


def test_floor_mixes_the_plans_where_each_is_cheaper():
    scope = build_scope("small", "chain.decoy_share=0.8")
    floor = compute_floor(scope, ProviderSettings(max_block_range=200, max_results=2000, max_addresses=30))
    assert 101 < floor.calls < min(floor.topic_plan_calls, floor.address_plan_calls)


@pytest.mark.parametrize("name", PROFILES)
def test_every_profile_resolves(name):
    assert len(resolve_profiles(name)) == (6 if name == "six-chains" else 1)


def test_profiles_scale_and_assignments_apply_in_order():
    (settings,) = resolve_profiles(
        "f1,geth", 0.5, ["provider.max_addresses=7"], ["default", "erigon,lagging"]
    )
    assert (settings.chain.block_count, settings.chain.pinned_creation_block) == (20_000_000, 15_600_000)
    first, second = settings.providers
    assert first.stalls[0].first_block == 15_600_000
    assert (first.dialect, first.lag_share, second.dialect, second.lag_share) == ("geth", 0, "erigon", 0.3)
    assert first.max_addresses == second.max_addresses == 7


@pytest.mark.parametrize(
    ("profile", "assignment", "message"),
    [
        ("huge", "chain.block_count=5", "Unknown profile 'huge'"),
        ("small", "block_count=5", "expected chain.FIELD=VALUE"),
        ("small", "chain.blocks=5", "unknown field `blocks`"),
        ("small", "provider.lag_share=2", "lag_share"),
        ("tiny", "chain.event_count=100000000", "chain.event_count"),
    ],
)
def test_invalid_settings_are_named(profile, assignment, message):
    with pytest.raises(SimulatorError, match=message):
        build_scope(profile, assignment)


@pytest.mark.parametrize("block_count", [1, 2, 10])
@pytest.mark.parametrize("child_count", [0, 1, 50])
def test_smallest_chains_are_consistent(block_count, child_count):
    scope = build_scope("tiny,nested", f"chain.block_count={block_count}", f"chain.child_count={child_count}")
    assert len(find_children(scope)) >= child_count
    assert compute_truth(scope)[0].count == len(collect_events(scope))
    assert compute_floor(scope, ProviderSettings()).calls == 1


@pytest.mark.slow
def test_simulator_imports_nothing_from_the_indexer():
    code = "import sys, chainfill.simulator.cluster, chainfill.simulator.command; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {name.split(".")[1] for name in modules if name.startswith("chainfill.")} == {"simulator"}


def test_a_hash_identifies_a_block_above_28_bits():
    for position in [(0, 699_999_999, 7), (3, 1 << 28, 0xFFFF), (3, (1 << 28) - 1, 0)]:
        assert identify_hash(5, pack_word(compute_hash(5, *position))) == position
