"""Divides the rate of each `account` among the coordinators that lead its chains.

A learned limit needs one learner, and a low one cannot be divided well, so such chains have one leader.
A high configured limit is lent in shares. One key of the store owns them all, and a member changes its own
only by a compare-and-swap: it uses less before it writes a lower share, and more only after it has written
a higher one. So the shares in use never add up to more than 1.
"""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping

import msgspec

from chainfill.coordinator.leadership.placement import ChainGroup
from chainfill.metastore.coordinators import Member
from chainfill.metastore.election import ELECTION_PREFIX
from chainfill.metastore.store import MetadataStore
from chainfill.model.config.model import ChainConfig

SHARES_KEY = ELECTION_PREFIX + "shares"
MIN_DIVIDED_RATE = 100.0
"""Calls per second. Below it, one process has the time for all calls of the account."""
MAX_UNDIVIDED_CHAIN_COUNT = 12
MAX_UNDIVIDED_RATE = 500.0
"""Up to both, the chains stay together, since the reserves of the shares would slow a backfill."""
MIN_SHARE_CHANGE = 0.02
MIN_FAIR_FRACTION = 0.75
"""A smaller change than `MIN_SHARE_CHANGE` is skipped only while each member has this much of its due."""

Shares = dict[str, dict[str, float]]
"""By account and member name."""


def find_account_rates(chains: Iterable[ChainConfig]) -> dict[str, float]:
    """Return the lowest `max_requests_per_second` of each account that has one."""
    rates: dict[str, float] = {}
    for endpoint in (endpoint for chain in chains for endpoint in chain.endpoints):
        if endpoint.account and (rate := endpoint.max_requests_per_second) is not None:
            rates[endpoint.account] = min(rate, rates.get(endpoint.account, rate))
    return rates


def apply_account_rates(chains: Collection[ChainConfig]) -> dict[str, ChainConfig]:
    """Return `chains` by key, with each account's rate on all of its endpoints."""
    rates, result = find_account_rates(chains), {}
    for chain in chains:
        endpoints = tuple(
            dataclasses.replace(item, max_requests_per_second=rates[item.account])
            if item.account in rates
            else item
            for item in chain.endpoints
        )
        result[chain.definition.key] = dataclasses.replace(chain, endpoints=endpoints)
    return result


def list_divided_accounts(chain: ChainConfig) -> set[str]:
    """`chain` is a result of `apply_account_rates`."""
    return {
        item.account
        for item in chain.endpoints
        if item.account and (item.max_requests_per_second or 0) >= MIN_DIVIDED_RATE
    }


def group_chains(chains: Mapping[str, ChainConfig], log_names: Iterable[str]) -> list[ChainGroup]:
    """`chains` is a result of `apply_account_rates`. The other logs are those of removed chains."""
    groups: list[tuple[set[str], set[str]]] = []
    rates = find_account_rates(chains.values())
    counts = Counter(account for chain in chains.values() for account in list_divided_accounts(chain))
    spread = {
        key for key in counts if counts[key] > MAX_UNDIVIDED_CHAIN_COUNT or rates[key] > MAX_UNDIVIDED_RATE
    }
    for key, chain in chains.items():
        keys = {key}
        accounts = {item.account for item in chain.endpoints if item.account} - spread
        for group in [group for group in groups if not accounts.isdisjoint(group[1])]:
            groups.remove(group)
            keys, accounts = keys | group[0], accounts | group[1]
        groups.append((keys, accounts))
    removed = (ChainGroup((key,), is_indexed=False) for key in sorted(set(log_names) - chains.keys()))
    return [*(ChainGroup(tuple(sorted(keys))) for keys, _ in groups), *removed]


def divide_rate(demands: Mapping[str, float]) -> dict[str, float]:
    """Return max-min fair shares, which add up to 1. What nobody demands is divided equally."""
    shares, remainder = {}, 1.0
    for index, name in enumerate(sorted(demands, key=demands.__getitem__)):
        shares[name] = min(demands[name], remainder / (len(demands) - index))
        remainder -= shares[name]
    return {name: share + remainder / len(shares) for name, share in shares.items()}


def decide_shares(stored: Shares, members: Collection[Member], own_name: str) -> Shares:
    """Move the own shares toward the fair ones, and drop those of members that have stopped."""
    names, result = {member.name for member in members}, {}
    demands: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for member in members:
        for account, demand in member.status.account_demands.items():
            demands[account][member.name] = demand
    for account in stored.keys() | demands.keys():
        shares = {name: share for name, share in stored.get(account, {}).items() if name in names}
        fair = divide_rate(demands[account])
        is_satisfied = all(shares.get(name, 0.0) >= MIN_FAIR_FRACTION * share for name, share in fair.items())
        held = shares.pop(own_name, 0.0)
        share = min(fair.get(own_name, 0.0), 1 - sum(shares.values()))
        if is_satisfied and share > 0 and abs(share - held) < MIN_SHARE_CHANGE:
            share = held
        if shares := shares | ({own_name: share} if share > 1e-9 else {}):
            result[account] = shares
    return result


class ShareLedger:
    def __init__(self, own_name: str) -> None:
        self._own_name = own_name

    async def update_shares(
        self,
        store: MetadataStore,
        record: bytes | None,
        members: Collection[Member],
        use_shares: Callable[[dict[str, float]], None],
    ) -> None:
        """`record` is the value of `SHARES_KEY`. `use_shares` gets this member's, by account."""
        stored = {} if record is None else msgspec.msgpack.decode(record, type=Shares)
        if not (proposed := decide_shares(stored, members, self._own_name)) and not stored:
            return
        held, own = self._select_own(stored), self._select_own(proposed)
        use_shares({account: min(share, held.get(account, 0.0)) for account, share in own.items()})
        puts = {SHARES_KEY: msgspec.msgpack.encode(proposed)}
        if proposed != stored and await store.transact({SHARES_KEY: record}, puts):
            use_shares(own)

    def _select_own(self, shares: Shares) -> dict[str, float]:
        return {
            account: items[self._own_name] for account, items in shares.items() if self._own_name in items
        }
