"""The rules for starting etcd members without a quorum, checked over all small cases."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from chainfill.supervisor.etcd_recovery import (
    MemberReport,
    MemberState,
    StartMode,
    choose_founding_token,
    choose_start_mode,
    has_losing_token,
    is_outdated_disk_needed,
    may_start_lagging_member,
)
from chainfill.supervisor.etcd_wal import EMPTY_POSITION, LogPosition
from chainfill.supervisor.topology import get_quorum

POSITIONS = [EMPTY_POSITION, LogPosition(2, 9), LogPosition(3, 7), LogPosition(3, 8)]


def start_members(reports, has_timed_out):
    """Apply the rules until no member starts. Return the reports afterwards."""
    for name in list(reports) * len(reports):
        if reports[name].state == MemberState.WAITING:
            if choose_start_mode(name, reports) == StartMode.OWN_DISK:
                reports = {**reports, name: MemberReport(MemberState.RUNNING, reports[name].position)}
            elif may_start_lagging_member(name, reports, list(reports), has_timed_out):
                position = reports[name].position if is_outdated_disk_needed(reports) else EMPTY_POSITION
                reports = {**reports, name: MemberReport(MemberState.RUNNING, position)}
    return reports


@pytest.mark.parametrize("member_count", [2, 3, 4, 5])
@pytest.mark.parametrize("has_timed_out", [False, True])
def test_a_quorum_forms_and_only_a_most_advanced_log_can_lead(member_count, has_timed_out):
    quorum = get_quorum(member_count)
    names = "abcde"[:member_count]
    for positions, running_count in product(product(POSITIONS, repeat=member_count), range(quorum)):
        if max(positions) == EMPTY_POSITION:
            continue
        states = [MemberState.RUNNING] * running_count + [MemberState.WAITING] * member_count
        after = start_members(
            dict(zip(names, map(MemberReport, states, positions), strict=True)), has_timed_out
        )
        running = [report.position for report in after.values() if report.state == MemberState.RUNNING]
        assert len(running) >= quorum
        assert all(max(positions) in voters for voters in combinations(running, quorum))
        majority_position = sorted(positions)[-quorum]
        assert sum(report.position >= majority_position for report in after.values()) >= quorum


def test_only_members_without_an_election_bootstrap():
    empty = MemberReport(MemberState.WAITING, EMPTY_POSITION)
    bootstrapped = MemberReport(MemberState.RUNNING, LogPosition(1, 3))
    elected = MemberReport(MemberState.WAITING, LogPosition(2, 4))
    assert choose_start_mode("a", {"a": empty, "b": bootstrapped, "c": empty}) == StartMode.BOOTSTRAP
    assert choose_start_mode("a", {"a": empty, "b": elected, "c": empty}) == StartMode.LAGGING


def test_a_removed_member_leaves_the_vote_to_a_voter():
    reports = {
        "a": MemberReport(MemberState.RUNNING, LogPosition(3, 8)),
        "b": MemberReport(MemberState.WAITING, LogPosition(3, 7)),
        "c": MemberReport(MemberState.JOINING, EMPTY_POSITION),
    }
    assert may_start_lagging_member("b", reports, ["a", "b"], has_timed_out=False)
    assert not may_start_lagging_member("c", reports, ["a", "b"], has_timed_out=True)


@pytest.mark.parametrize("member_count", [2, 3, 4, 5])
def test_founders_with_any_tokens_end_with_one(member_count):
    for tokens in product(("", "1", "2"), repeat=member_count):
        reports = {
            f"node{index}": MemberReport(MemberState.RUNNING, LogPosition(1, 3), founding_token=token)
            for index, token in enumerate(tokens)
        }
        for name, report in reports.items():
            if has_losing_token(name, reports):
                reports[name] = replace(report, state=MemberState.WAITING)
                reports[name] = replace(report, founding_token=choose_founding_token(reports))
        assert {report.founding_token for report in reports.values()} == {min(tokens)}


def test_founder_yields_to_an_elected_cluster_whatever_its_token():
    reports = {
        "founder": MemberReport(MemberState.RUNNING, LogPosition(1, 3), founding_token="1"),
        "elected": MemberReport(MemberState.RUNNING, LogPosition(2, 4), founding_token="2"),
        "follower": MemberReport(MemberState.RUNNING, LogPosition(1, 3), founding_token="2"),
    }
    assert [name for name in reports if has_losing_token(name, reports)] == ["founder"]


def test_founders_use_no_token_beside_an_earlier_release():
    reports = {
        "a": MemberReport(MemberState.WAITING, EMPTY_POSITION, founding_token="1"),
        "earlier": MemberReport(MemberState.WAITING, EMPTY_POSITION),
    }
    assert choose_founding_token(reports) == ""
