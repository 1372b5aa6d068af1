"""The chains of a process share transactions, and each keeps its own outcome."""

import asyncio

import pytest

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.store import OutcomeUnknownError

CHAIN_COUNT = 100


async def start_logs(store):
    await store.transact({}, {f"terms/{index}": b"1" for index in range(CHAIN_COUNT)})
    return [
        (CommitLog(store, str(index)), Leadership(1, {f"terms/{index}": b"1"}))
        for index in range(CHAIN_COUNT)
    ]


def append_entries(logs, sequence):
    appends = (log.append(leadership, sequence, b"entry") for log, leadership in logs)
    return asyncio.gather(*appends, return_exceptions=True)


async def test_deposed_chain_fails_alone(store, monkeypatch):
    async def count_transaction(conditions, puts):
        sizes.append(len(puts))
        return await transact(conditions, puts)

    logs, sizes, transact = await start_logs(store), [], store.transact
    monkeypatch.setattr(store, "transact", count_transaction)
    assert await append_entries(logs, 1) == [None] * CHAIN_COUNT
    assert len(sizes) <= 3

    await transact({}, {"terms/7": b"2"})
    results = await append_entries(logs, 2)

    assert isinstance(results.pop(7), NotLeaderError) and not any(results)
    sequences = [await log.read_last_sequence() for log, _ in logs]
    assert sequences == [1 if index == 7 else 2 for index in range(CHAIN_COUNT)]


@pytest.mark.parametrize("is_applied", [True, False])
async def test_each_chain_resolves_an_unknown_outcome(store, monkeypatch, is_applied):
    async def lose_reply(conditions, puts):
        if len(puts) > 2:
            monkeypatch.undo()
            if is_applied:
                await transact(conditions, puts)
            raise OutcomeUnknownError("no reply")
        return await transact(conditions, puts)

    logs, transact = (await start_logs(store))[:10], store.transact
    monkeypatch.setattr(store, "transact", lose_reply)

    assert await append_entries(logs, 1) == [None] * 10
    assert store.transact == transact
    assert [(await log.read(0)).entries for log, _ in logs] == [[(1, b"entry")]] * 10


async def test_two_writers_of_one_entry_never_share_a_transaction(store):
    logs = await start_logs(store)
    results = await append_entries([*logs[:3], logs[2]], 1)
    assert sorted(map(bool, results)) == [False, False, False, True]
