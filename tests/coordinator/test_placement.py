"""Which coordinator leads each chain, and how an account's rate is divided."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from chainfill.coordinator.leadership.account_shares import apply_account_rates, decide_shares, group_chains
from chainfill.coordinator.leadership.placement import ChainGroup, Placement
from chainfill.metastore.coordinators import LeaderTable, Member, MemberStatus
from chainfill.model.config import parse_config
from tests.harness.known_issues import check_expected, mark_known_issue

ROUND_SECONDS = 0.25


class Cluster:
    """As member `a` sees it."""

    def __init__(self, names, chain_count):
        self.members = {name: Member(name, name, "url", 1, status=MemberStatus(True)) for name in names}
        self.groups = [ChainGroup((f"chain{index}",)) for index in range(chain_count)]
        self.silent_names = set()
        self.table, self.now, self._placement = LeaderTable(), 0.0, Placement("a")

    def run_rounds(self, seconds, round_seconds=ROUND_SECONDS, write_seconds=0.0):
        """Return the chains that have got a new term."""
        before = self.table.chains
        for _ in range(round(seconds / round_seconds)):
            self.now += round_seconds
            for name in self.members.keys() - self.silent_names:
                self.members[name] = replace(self.members[name], heartbeat_count=int(self.now * 100))
            self._placement.observe_members(self.members.values(), self.now, write_seconds)
            self.table = self._placement.decide_table(self.table, self.groups, 0)
            for name in self._placement.list_silent_members():
                del self.members[name]
        return {key for key, item in self.table.chains.items() if item != before.get(key)}

    def set_status(self, name, **fields):
        self.members[name] = replace(self.members[name], status=MemberStatus(True, **fields))

    def list_chains(self, name):
        return {key for key, item in self.table.chains.items() if item.name == name}

    def count_chains(self):
        return sorted(Counter(item.name for item in self.table.chains.values()).values())


def start_cluster(chain_count):
    cluster = Cluster("abc", chain_count)
    cluster.run_rounds(2)
    return cluster


@pytest.mark.parametrize(("chain_count", "expected_counts"), [(1, [1]), (2, [1, 1]), (250, [83, 83, 84])])
def test_chains_are_spread_and_then_stay(chain_count, expected_counts):
    cluster = start_cluster(chain_count)
    assert cluster.count_chains() == expected_counts
    assert not cluster.run_rounds(100, round_seconds=1)


@mark_known_issue("The first member takes all chains, and each later one takes its share")
def test_chains_keep_their_first_leader_while_the_members_start():
    cluster = Cluster("abc", 12)
    later_members = [cluster.members.pop(name) for name in "bc"]
    cluster.run_rounds(1)
    first_assignments = cluster.table.chains
    for member in later_members:
        cluster.members[member.name] = member
        cluster.run_rounds(1)
    cluster.run_rounds(17)
    assert cluster.count_chains() == [4, 4, 4]

    moved_count = sum(item != cluster.table.chains[key] for key, item in first_assignments.items())
    check_expected(not moved_count, f"{moved_count} of 12 chains have changed their leader")


def test_only_the_chains_of_a_silent_member_move_and_return_after_a_delay():
    cluster = start_cluster(12)
    lost_chains, member = cluster.list_chains("b"), cluster.members["b"]
    cluster.silent_names = {"b"}
    assert not cluster.run_rounds(1.25)
    assert cluster.run_rounds(0.25) == lost_chains
    assert (cluster.count_chains(), set(cluster.table.urls)) == ([6, 6], {"a", "c"})

    cluster.run_rounds(1)
    cluster.members["b"], cluster.silent_names = replace(member, incarnation=2), set()
    assert not cluster.run_rounds(9)
    assert len(cluster.run_rounds(2)) == 4


def test_member_that_keeps_failing_does_not_take_chains_by_its_own_decision():
    cluster = start_cluster(12)
    member = cluster.members["b"]
    for incarnation in range(2, 6):
        cluster.silent_names = {"b"}
        cluster.run_rounds(3)
        cluster.members["b"], cluster.silent_names = replace(member, incarnation=incarnation), set()
        own_placement = Placement("b")
        for _ in range(20):
            assert not cluster.run_rounds(ROUND_SECONDS)
            own_placement.observe_members(cluster.members.values(), cluster.now)
            assert own_placement.decide_table(cluster.table, cluster.groups, 0) is cluster.table


def test_outage_of_the_store_moves_nothing():
    cluster = start_cluster(6)
    cluster.silent_names = {"b", "c"}
    assert not cluster.run_rounds(10, round_seconds=5)
    cluster.silent_names = set()
    assert not cluster.run_rounds(5)


def test_takeover_waits_longer_after_slow_writes():
    cluster = start_cluster(6)
    cluster.run_rounds(5, round_seconds=1, write_seconds=0.5)
    cluster.silent_names = {"b"}
    assert not cluster.run_rounds(3)
    assert cluster.run_rounds(1)


def test_restarted_member_gets_new_terms_at_once():
    cluster = start_cluster(3)
    chains = cluster.list_chains("b")
    cluster.members["b"] = replace(cluster.members["b"], incarnation=2)
    assert cluster.run_rounds(ROUND_SECONDS) == chains


def test_busy_chain_gets_a_member_of_its_own():
    cluster = start_cluster(9)
    busy_chain = min(cluster.list_chains("b"))
    cluster.set_status("b", chain_loads={busy_chain: 0.8})
    assert busy_chain not in cluster.run_rounds(6)
    assert cluster.list_chains("b") == {busy_chain}
    assert not cluster.run_rounds(100)


def test_balancing_moves_the_live_chains_away_from_a_backfill():
    cluster = start_cluster(24)
    backfilling_chain, *live_chains = sorted(cluster.list_chains("b"))
    loads = {backfilling_chain: 0.3, **dict.fromkeys(live_chains, 0.1)}
    cluster.set_status("b", chain_loads=loads, backfilling_chains=frozenset([backfilling_chain]))
    moved_chains = cluster.run_rounds(6)
    assert moved_chains & set(live_chains) and backfilling_chain not in moved_chains


def test_two_backfills_of_one_member_are_separated():
    cluster = start_cluster(6)
    chains = frozenset(cluster.list_chains("b"))
    cluster.set_status("b", chain_loads=dict.fromkeys(chains, 0.5), backfilling_chains=chains)
    assert len(cluster.run_rounds(6) & chains) == 1


def test_chains_that_are_catching_up_stay_until_they_have():
    cluster = start_cluster(24)
    chains = frozenset(cluster.list_chains("b"))
    cluster.set_status("b", chain_loads=dict.fromkeys(chains, 0.12), backfilling_chains=chains)
    assert not cluster.run_rounds(100)
    cluster.set_status("b", chain_loads=dict.fromkeys(chains, 0.12))
    assert cluster.run_rounds(1)


def test_short_peaks_of_load_move_nothing():
    cluster = start_cluster(24)
    for _ in range(20):
        for load, seconds in (0.12, 4), (0.0, 4):
            cluster.set_status("b", chain_loads=dict.fromkeys(cluster.list_chains("b"), load))
            assert not cluster.run_rounds(seconds)


def test_busy_backfill_causes_no_moves_among_the_other_members():
    cluster, generator = Cluster("abcd", 25), random.Random(1)
    cluster.run_rounds(2)
    backfill = frozenset([min(cluster.list_chains("a"))])
    cluster.set_status("a", chain_loads=dict.fromkeys(backfill, 0.95), backfilling_chains=backfill)
    cluster.run_rounds(10)
    assert cluster.list_chains("a") == backfill

    for _ in range(30):
        for name in "bcd":
            loads = dict.fromkeys(cluster.list_chains(name), generator.uniform(0.02, 0.04))
            cluster.set_status(name, chain_loads=loads)
        assert not cluster.run_rounds(4)


def test_chains_that_overload_each_of_their_leaders_move_less_and_less_often():
    cluster, moves = Cluster("ab", 4), []
    cluster.run_rounds(2)
    for _ in range(600):
        # The member with more chains seems busy, and with equal counts `a` does.
        busy_name = max("ab", key=lambda name: len(cluster.list_chains(name)))
        for name in "ab":
            chains = cluster.list_chains(name)
            load = 0.9 if name == busy_name else 0.1
            cluster.set_status(name, chain_loads={key: load / len(chains) for key in chains})
        moves += cluster.run_rounds(1)
    assert 0 < max(Counter(moves).values()) <= 7


def test_handover_goes_to_the_named_peer_and_is_not_undone():
    cluster = start_cluster(6)
    chains = cluster.list_chains("b")
    cluster.set_status("b", is_impaired=True, handovers=dict.fromkeys(chains, ("c",)))
    assert cluster.run_rounds(ROUND_SECONDS) == chains
    assert all(
        cluster.table.chains[key].name == "c" and cluster.table.chains[key].is_handover for key in chains
    )
    cluster.set_status("c", chain_loads=dict.fromkeys(chains, 0.3))
    cluster.run_rounds(100)
    assert not cluster.list_chains("b")


def test_chains_that_come_to_share_an_account_get_one_leader():
    cluster = start_cluster(3)
    cluster.groups = [ChainGroup(("chain0", "chain1")), ChainGroup(("chain2",))]
    assert len(cluster.run_rounds(5)) == 1
    assert cluster.table.chains["chain0"].name == cluster.table.chains["chain1"].name


def test_only_a_high_configured_rate_is_divided(tmp_path):
    endpoints = {
        "learned1": '{ url = "http://a/1", account = "learned" }',
        "learned2": '{ url = "http://a/2", account = "learned" }, { url = "http://b/2", account = "low" }',
        "low": '{ url = "http://b/3", account = "low", max_requests_per_second = 25 }',
        "high1": '{ url = "http://c/4", account = "high", max_requests_per_second = 600 }',
        "high2": '{ url = "http://c/5", account = "high" }',
    }
    text = "".join(
        f"[chains.{name}]\nchain_id = {index}\nrpc_urls = [{endpoints[name]}]\n"
        for index, name in enumerate(endpoints, 1)
    )
    text += '[sources.Any]\nevents = ["Ping()"]\n' + "".join(
        f'chains.{name} = {{ addresses = "*" }}\n' for name in endpoints
    )
    chains = apply_account_rates(parse_config(text, tmp_path).chains.values())

    assert chains["high2-5"].endpoints[0].max_requests_per_second == 600
    assert set(group_chains(chains, ["low-3", "removed-9"])) == {
        ChainGroup(("learned1-1", "learned2-2", "low-3")),
        ChainGroup(("high1-4",)),
        ChainGroup(("high2-5",)),
        ChainGroup(("removed-9",), is_indexed=False),
    }


@pytest.mark.parametrize(("chain_count", "expected_group_count"), [(12, 1), (13, 13)])
def test_moderate_rate_is_divided_only_among_many_chains(tmp_path, chain_count, expected_group_count):
    endpoint = '{ url = "http://a", account = "a", max_requests_per_second = 200 }'
    text = "".join(
        f"[chains.c{index}]\nchain_id = 1\nrpc_urls = [{endpoint}]\n" for index in range(chain_count)
    )
    text += '[sources.Any]\nevents = ["Ping()"]\n'
    text += "".join(f'chains.c{index} = {{ addresses = "*" }}\n' for index in range(chain_count))
    chains = apply_account_rates(parse_config(text, tmp_path).chains.values())
    assert len(group_chains(chains, [])) == expected_group_count


@pytest.mark.parametrize("holder_count", [1, 2, 10])
@pytest.mark.parametrize("held_share", [0.0, 0.001])
def test_member_with_a_small_demand_gets_a_share_from_busy_holders(holder_count, held_share):
    demands = {f"busy{index}": 1.5 for index in range(holder_count)} | {"new": 0.02}
    members = [
        Member(name, name, "url", 1, status=MemberStatus(account_demands={"x": demand}))
        for name, demand in demands.items()
    ]
    shares = {"x": dict.fromkeys(demands, (1 - held_share) / holder_count) | {"new": held_share}}
    for name in demands:
        shares = decide_shares(shares, members, name)
    assert shares["x"].get("new", 0) >= 0.015


@pytest.mark.parametrize("seed", range(5))
def test_shares_never_exceed_the_rate_and_become_fair(seed):
    def build_members(demands):
        statuses = {name: MemberStatus(account_demands={"x": demand}) for name, demand in demands.items()}
        return [Member(name, name, "url", 1, status=status) for name, status in statuses.items()]

    generator, shares = random.Random(seed), {}
    for _ in range(200):  # Each member may see other demands.
        members = build_members({name: 2 * generator.random() ** 2 for name in "abc"})
        shares = decide_shares(shares, members, generator.choice("abc"))
        assert sum(shares.get("x", {}).values()) <= 1 + 1e-9
    for name in "abcabc":
        shares = decide_shares(shares, build_members({"a": 0.1, "b": 1.5, "c": 0.9}), name)
    assert shares["x"] == pytest.approx({"a": 0.1, "b": 0.45, "c": 0.45}, abs=0.04)
    assert decide_shares(shares, build_members({"a": 0.1}), "a") == {"x": {"a": 1}}
