"""Reads while etcd holds its linearizable range requests, as it does after a dropped ReadIndex request."""

import asyncio
import dataclasses
import secrets

import pytest

from chainfill.metastore.backends.etcd import store as etcd_store
from chainfill.metastore.backends.etcd.channel import EtcdChannel
from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.store import EtcdStore
from chainfill.metastore.checksums import add_checksum
from chainfill.metastore.store import MetadataUnavailableError, get_key_range

pytestmark = pytest.mark.xdist_group("etcd")


class StallingMember:
    """Relays calls to the real member."""

    def __init__(self, monkeypatch):
        self.is_stalled = False
        self.election_count = 0
        self.latency = 0
        self.methods = []
        relay_call = EtcdClient.call

        async def call(client, url, request, timeout):
            method = "serializable" if getattr(request, "is_serializable", False) else request.method
            self.methods.append(method)
            while self.is_stalled and method == "KV/Range":
                await asyncio.sleep(0.05)
            await asyncio.sleep(self.latency)
            reply = await relay_call(client, url, request, timeout)
            reply.header.raft_term += self.election_count
            return reply

        monkeypatch.setattr(EtcdClient, "call", call)


@pytest.fixture
async def store(etcd_location):
    async with EtcdStore(dataclasses.replace(etcd_location, key_prefix=f"{secrets.token_hex(4)}/")) as store:
        assert await store.transact({}, {"a": b"1", "b": b"2"})
        for _ in range(etcd_store.LATENCY_SAMPLE_COUNT):
            await store.get("a")
        yield store


@pytest.fixture
def member(store, monkeypatch):
    return StallingMember(monkeypatch)


async def test_reads_use_the_raft_log_while_a_new_term_is_stalled(store, member):
    member.is_stalled, member.election_count = True, 1
    assert await store.get_range("a", "z") == [("a", b"1"), ("b", b"2")]
    member.methods.clear()
    assert await store.transact({"a": b"1"}, {"a": b"3"})
    assert (await store.get_range("a", "z", limit=1), await store.get("absent")) == ([("a", b"3")], None)
    assert "KV/Range" not in member.methods

    member.is_stalled = False
    await asyncio.sleep(etcd_store.READ_INDEX_TIMEOUT_SECONDS)
    member.methods.clear()
    assert await store.get("a") == b"3"
    assert "KV/Txn" not in member.methods


async def test_new_client_reads_during_a_stall(etcd_location, member):
    member.is_stalled = True
    async with EtcdStore(etcd_location) as new_store:
        assert await new_store.get("absent") is None


@pytest.fixture
def connection_attempts(monkeypatch):
    """Each handshake takes longer than the hedge delay of a later read."""
    create_connection, addresses = EtcdChannel._create_connection, []

    async def create_slow_connection(channel):
        addresses.append(channel._address)
        await asyncio.sleep(1.5 * etcd_store.MIN_HEDGE_DELAY_SECONDS)
        return await create_connection(channel)

    monkeypatch.setattr(EtcdChannel, "_create_connection", create_slow_connection)
    monkeypatch.setattr(etcd_store, "HANDSHAKE_HEDGE_DELAY_SECONDS", 60)
    return addresses


async def test_stores_of_one_process_make_one_handshake(etcd_location, connection_attempts):
    url = etcd_location.urls[0]
    location = dataclasses.replace(etcd_location, urls=(url, f"{url}/another-member"))
    async with EtcdStore(location) as parent:
        for _ in range(2):
            async with EtcdStore(location, parent) as store:
                assert await store.get("absent") is None
        assert await parent.get("absent") is None
    assert len(connection_attempts) == 1


async def test_pending_read_goes_to_a_member_that_has_restarted(etcd_location, monkeypatch):
    relay_call, rejection_count = EtcdClient.call, 0

    async def call(client, url, request, timeout):
        nonlocal rejection_count
        if url == "without a quorum":
            await asyncio.Event().wait()
        if rejection_count <= etcd_store.ATTEMPTS_PER_MEMBER:
            rejection_count += 1
            raise EtcdCallError(url, "Connection refused", was_sent=False)
        return await relay_call(client, url, request, timeout)

    monkeypatch.setattr(EtcdClient, "call", call)
    location = dataclasses.replace(etcd_location, urls=("without a quorum", etcd_location.urls[0]))
    async with EtcdStore(location) as store:
        assert await store.get("absent") is None


@pytest.mark.parametrize(("election_count", "latency"), [(0, 0), (1, 0.6)], ids=["same term", "overloaded"])
async def test_other_delays_cause_no_raft_entry(store, member, election_count, latency):
    member.is_stalled, member.election_count, member.latency = True, election_count, latency
    results = await asyncio.gather(*(store.get("a") for _ in range(50)), return_exceptions=True)
    assert all(isinstance(result, MetadataUnavailableError) for result in results)
    assert "KV/Txn" not in member.methods
    assert member.methods.count("serializable") <= 15


async def test_slow_member_gets_no_stall_check(store, member):
    member.latency = 0.15
    await asyncio.gather(*(store.get("a") for _ in range(etcd_store.LATENCY_SAMPLE_COUNT)))
    member.latency, member.election_count = 1.5, 1
    member.methods.clear()
    assert await store.get("a") == b"1"
    assert member.methods == ["KV/Range"]


@pytest.mark.parametrize("key", ["a", "config/current"])
async def test_large_value_is_sent_again_only_after_a_change(store, monkeypatch, key):
    received_sizes, relay_call = [], EtcdClient.call

    async def call(client, url, request, timeout):
        reply = await relay_call(client, url, request, timeout)
        received_sizes.extend(len(item.value) for item in getattr(reply, "items", ()))
        return reply

    monkeypatch.setattr(EtcdClient, "call", call)
    size = etcd_store.MIN_CACHED_VALUE_BYTES
    for content in (b"x" * size, b"y" * size, b"small", b"y" * size):
        value = add_checksum(key, content)
        assert await store.transact({}, {key: value})
        assert await store.get(key) == value
        received_sizes.clear()
        assert await store.get(key) == value
        assert await store.wait_for_value(key, value.__eq__, 30)
        assert received_sizes
        assert max(received_sizes) < size
    assert await store.transact({}, {}, [get_key_range(key)])
    assert await store.get(key) is None
