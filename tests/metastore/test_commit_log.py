import asyncio
import random

import pytest

from chainfill.metastore import commit_log
from chainfill.metastore.checksums import remove_checksum
from chainfill.metastore.commit_log import (
    MAX_PAYLOAD_BYTES,
    MIN_COMPRESSED_BYTES,
    PART_BYTES,
    CommitLog,
    LogTail,
    list_log_names,
)
from chainfill.metastore.election import NotLeaderError, acquire_leadership
from chainfill.metastore.store import OutcomeUnknownError


@pytest.fixture
async def leadership(store):
    return await acquire_leadership(store, "a", "url")


@pytest.fixture
def log(store, monkeypatch):
    monkeypatch.setattr(commit_log, "RETAINED_ENTRY_COUNT", 3)
    monkeypatch.setattr(commit_log, "PAGE_ENTRY_COUNT", 4)
    return CommitLog(store, "chain-1")


def list_entries(first, last):
    return [(sequence, b"entry %d" % sequence) for sequence in range(first, last + 1)]


async def append_entries(log, leadership, first, last):
    for sequence, payload in list_entries(first, last):
        await log.append(leadership, sequence, payload)


def lose_next_reply(store, is_applied):
    """Make the next transaction's outcome unknown. Return the list that receives its arguments."""
    transact, calls = store.transact, []

    async def transact_without_reply(*arguments):
        store.transact = transact
        calls.append(arguments)
        if is_applied:
            await transact(*arguments)
        raise OutcomeUnknownError("no reply")

    store.transact = transact_without_reply
    return calls


async def test_read_returns_all_later_entries(log, leadership, store):
    assert await log.read(0) == LogTail(None, 0, [])
    await append_entries(log, leadership, 1, 12)
    await CommitLog(store, "chain-10").append(leadership, 1, b"another chain")
    for after_sequence in (0, 1, 8, 12):
        assert await log.read(after_sequence) == LogTail(None, 0, list_entries(after_sequence + 1, 12))
    assert await list_log_names(store) == ["chain-1", "chain-10"]


@pytest.mark.parametrize("sequence", [1, 2, 4])
async def test_append_refuses_a_repeat_or_a_gap(log, leadership, sequence):
    await append_entries(log, leadership, 1, 2)
    with pytest.raises(NotLeaderError):
        await log.append(leadership, sequence, b"wrong")
    assert (await log.read(0)).entries == list_entries(1, 2)


async def test_deposed_leader_cannot_write(log, leadership, store):
    await append_entries(log, leadership, 1, 5)
    await acquire_leadership(store, "a", "url")
    with pytest.raises(NotLeaderError):
        await log.append(leadership, 6, b"late")
    with pytest.raises(NotLeaderError):
        await log.write_checkpoint(leadership, 5, b"late")
    assert await log.read(0) == LogTail(None, 0, list_entries(1, 5))


@pytest.mark.parametrize("is_applied", [False, True])
async def test_unknown_outcome_is_resolved(log, leadership, store, is_applied):
    calls = lose_next_reply(store, is_applied)
    await append_entries(log, leadership, 1, 2)
    assert not await store.transact(*calls[0]), "a delayed copy must not be applied"
    assert (await log.read(0)).entries == list_entries(1, 2)


async def test_unknown_outcome_does_not_claim_the_entry_of_a_successor(log, leadership, store):
    successor = await acquire_leadership(store, "a", "url")
    await log.append(successor, 1, b"successor")
    lose_next_reply(store, is_applied=False)
    with pytest.raises(NotLeaderError):
        await log.append(leadership, 1, b"deposed")


async def test_payload_limit(log, leadership):
    await log.append(leadership, 1, bytes(MAX_PAYLOAD_BYTES))
    with pytest.raises(ValueError, match="over the limit"):
        await log.append(leadership, 2, bytes(MAX_PAYLOAD_BYTES + 1))
    assert (await log.read(0)).entries == [(1, bytes(MAX_PAYLOAD_BYTES))]


@pytest.mark.parametrize("size", [0, 10, 4 * PART_BYTES, 9 * PART_BYTES + 1])
async def test_checkpoint_replaces_truncated_entries(log, leadership, store, size):
    payload = random.Random(size).randbytes(size)
    await append_entries(log, leadership, 1, 12)
    await log.write_checkpoint(leadership, 5, b"obsolete")
    await log.write_checkpoint(leadership, 10, payload)
    await log.write_checkpoint(leadership, 9, b"out of order")
    assert await log.read(6) == LogTail(payload, 10, list_entries(11, 12))
    assert await log.read(7) == LogTail(None, 0, list_entries(8, 12))
    parts = await store.get_prefix("log/chain-1/part/")
    assert sum(len(remove_checksum(key, part)) for key, part in parts) == size


async def test_followers_stay_consistent_during_checkpoints(log, leadership, other_store):
    """The state is the concatenation of all payloads, so any gap or mixed checkpoint shows."""
    last_sequence = 60

    def get_state(sequence):
        return b"".join(payload for _, payload in list_entries(1, sequence))

    async def write():
        for sequence in range(5, last_sequence + 1, 5):
            await append_entries(log, leadership, sequence - 4, sequence)
            await log.write_checkpoint(leadership, sequence, get_state(sequence))

    async def follow(is_restarting):
        follower = CommitLog(other_store, "chain-1")
        sequence, state = 0, b""
        while sequence < last_sequence:
            await follower.wait_for_entries(sequence, timeout=600)
            if is_restarting:
                sequence, state = 0, b""
            tail = await follower.read(sequence)
            if tail.checkpoint is not None:
                sequence, state = tail.checkpoint_sequence, tail.checkpoint
            state += b"".join(payload for _, payload in tail.entries)
            sequence = tail.entries[-1][0] if tail.entries else sequence
            assert state == get_state(sequence)

    await asyncio.wait_for(asyncio.gather(write(), follow(False), follow(True)), 60)


@pytest.mark.parametrize(
    "size", [0, 1000, MIN_COMPRESSED_BYTES - 1, MIN_COMPRESSED_BYTES + 3 * PART_BYTES + 1]
)
async def test_checkpoint_in_chunks_equals_their_concatenation(log, leadership, size):
    payload = random.Random(size).randbytes(size).hex().encode()[:size]
    chunks = (payload[offset : offset + 777] for offset in range(0, size, 777))
    await append_entries(log, leadership, 1, 12)
    assert await log.write_checkpoint(leadership, 10, chunks) == size
    assert await log.read(0) == LogTail(payload, 10, list_entries(11, 12))


async def test_large_checkpoint_is_compressed_in_the_store_but_not_in_a_backup(log, leadership, store):
    payload = bytes(MIN_COMPRESSED_BYTES)
    await append_entries(log, leadership, 1, 12)
    await log.write_checkpoint(leadership, 10, payload)
    assert await log.read(0) == LogTail(payload, 10, list_entries(11, 12))
    assert len(await store.get_prefix("log/chain-1/part/")) == 1
    assert b"".join(value for key, value in (await log.export_items()).items() if "/part/" in key) == payload
