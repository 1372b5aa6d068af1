"""A leader hands over only to a peer that is much faster, and a chain does not go round."""

import math
import random
from types import SimpleNamespace

import pytest

from chainfill.coordinator.leadership.handover import HandoverPolicy, HeadFreshness, list_faster_peers
from chainfill.coordinator.leadership.probes import MAX_PROBE_COUNT, PROBE_TIMEOUT_SECONDS
from chainfill.metastore.backends.etcd.client import EtcdCallError
from chainfill.metastore.backends.etcd.messages import StatusRequest
from chainfill.metastore.manifest import ReportHead
from chainfill.supervisor.etcd_handover import (
    MemberSpeed,
    choose_successor,
    estimate_round_trips,
    transfer_leadership,
)

FAST, SLOW, FAILED = (0.07, 0.06, 0.08) * 6, (0.5, 0.9, 0.4) * 6, (math.inf,) * 18


@pytest.mark.parametrize(
    ("own", "peer", "is_faster"),
    [
        (SLOW, FAST, True),
        (FAILED, SLOW, True),
        (SLOW[:11], FAST[:11], True),
        (SLOW, (0.07, 1.0, 0.08, 0.07, 0.06, 0.06) * 3, True),
        ((*SLOW[:5], 0.07) * 3, FAST, True),
        (FAST, FAST, False),
        (SLOW, SLOW, False),
        (FAILED, FAILED, False),
        ((0.07, 1.2, 0.07) * 6, FAST, False),
        (SLOW, FAST[:2], False),
        (FAILED, (math.inf, *FAST), False),
    ],
)
def test_comparison_of_probes(own, peer, is_faster):
    assert list_faster_peers(own, {"peer": peer}) == ["peer"] * is_faster


@pytest.mark.parametrize("delayed_share", [0.1, 0.5, 0.75])
def test_provider_that_delays_responses_at_random_causes_no_handover(delayed_share):
    generator, policy = random.Random(1), HandoverPolicy()
    policy.start_term("test-1", False, 0.0)
    probes = {name: [] for name in ("leader", "a", "b")}
    for step in range(50_000):
        for seconds in probes.values():
            if not policy.probed_chain:
                seconds.clear()
            elif len(seconds) < MAX_PROBE_COUNT:
                seconds.append(PROBE_TIMEOUT_SECONDS if generator.random() < delayed_share else 0.01)
        policy.update_policy(
            {"test-1": 0.1}, probes["leader"], {name: probes[name] for name in "ab"}, 0.1, step / 4
        )
        assert not policy.handovers


@pytest.mark.parametrize(
    ("own_seconds", "peer_seconds", "expected"),
    [(0.26, (0.3, 0.004), 1), (0.26, (0.25, 0.2), None), (0.03, (0.001,), None)],
)
def test_raft_leadership_moves_only_to_a_much_faster_member(own_seconds, peer_seconds, expected):
    peers = {f"n{index}": MemberSpeed(index, seconds) for index, seconds in enumerate(peer_seconds)}
    assert choose_successor(MemberSpeed(9, own_seconds), peers) == (expected and f"n{expected}")


@pytest.mark.parametrize(
    ("local_count", "peer_counts", "expected"),
    [(0, (4, 4), 0.061), (0, (1, 1), 0.002), (0, (0, 12), 0.002), (4, (4, 4), 0.002)],
    ids=["full_link", "one_slow_sample", "one_slow_peer", "stalled_process"],
)
def test_bursts_of_delay_count_only_on_the_links_to_a_quorum(local_count, peer_counts, expected):
    local, *peers = ([0.06] * count + [0.001] * (12 - count) for count in (local_count, *peer_counts))
    assert estimate_round_trips(local, peers) == pytest.approx(expected)


def run_policy(policy, stale_loads, own, peer, start_time, seconds, cpu_share=0.1):
    """Return the handovers, and the seconds during which a chain was probed."""
    handovers, probe_seconds = {}, 0.0
    for step in range(4 * seconds):
        policy.update_policy(stale_loads, own, {"peer": peer}, cpu_share, start_time + step / 4)
        handovers |= policy.handovers
        probe_seconds += bool(policy.probed_chain) / 4
    return handovers, probe_seconds


def create_policy(is_handover=False):
    policy = HandoverPolicy()
    for key in ("busy", "quiet", "fresh"):
        policy.start_term(key, is_handover, 0)
    return policy


@pytest.mark.parametrize(("cpu_share", "expected_keys"), [(0.1, {"busy", "quiet"}), (1.0, {"busy"})])
def test_slow_leader_hands_over_its_stale_chains(cpu_share, expected_keys):
    policy = create_policy()
    handovers, _ = run_policy(policy, {"quiet": 0.1, "busy": 0.5}, SLOW, FAST, 0, 1, cpu_share)
    assert handovers == dict.fromkeys(expected_keys, ("peer",))
    assert policy.is_impaired(300)


def test_fault_of_the_provider_moves_nothing_and_costs_few_probes():
    handovers, probe_seconds = run_policy(create_policy(), {"busy": 0.5}, FAILED, FAILED, 0, 3600)
    assert not handovers and 0 < probe_seconds < 3600 / 7


def test_chain_that_was_handed_over_moves_again_only_after_it_was_fresh():
    policy = create_policy(is_handover=True)
    assert run_policy(policy, {"busy": 0.5}, SLOW, FAST, 0, 300) == ({}, 0)
    run_policy(policy, {}, (), (), 300, 11)
    assert run_policy(policy, {"busy": 0.5}, SLOW, FAST, 311, 1)[0] == {"busy": ("peer",)}


@pytest.mark.parametrize(
    ("report_interval", "lag", "has_backlog", "is_stale"),
    [(3, 0, False, False), (5, 0, False, True), (1, 6, False, True), (20, 0, True, False)],
)
def test_head_is_stale_when_readers_would_refuse_it(report_interval, lag, has_backlog, is_stale):
    """One entry and one block a second. The watermark is `lag` blocks behind."""
    freshness, report, results = HeadFreshness(0), None, []
    for now in range(1, 60):
        report = ReportHead(now, now, now) if now % report_interval == 0 else report
        results.append(freshness.observe_chain(now, report, now - lag, lambda: not has_backlog, now))
    assert any(results[10:]) == is_stale


@pytest.mark.parametrize(
    ("outcomes", "expected"),
    [(["moved"], True), (["aborted", "moved"], True), (["moved late"], True), (["aborted"] * 3, False)],
)
async def test_aborted_raft_transfer_is_repeated_only_while_the_member_leads(outcomes, expected):
    remaining, status = list(outcomes), SimpleNamespace(leader_id=1, header=SimpleNamespace(member_id=1))

    async def call_member(url, request, _timeout):
        if isinstance(request, StatusRequest):
            return status
        status.leader_id = 1 if (outcome := remaining.pop(0)) == "aborted" else 2
        if outcome != "moved":
            raise EtcdCallError(url, "no reply")
        return None

    assert await transfer_leadership(SimpleNamespace(call=call_member), "url", 2) is expected
    assert not remaining
