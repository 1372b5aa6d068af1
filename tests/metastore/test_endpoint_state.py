"""A delayed write of the endpoint state must not replace the state that a later commit has saved."""

import asyncio
import contextlib

import pytest

from chainfill.coordinator.endpoint_state import EndpointStateWriter
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.store import OutcomeUnknownError


@pytest.mark.parametrize("delayed_write", ["periodic", "periodic_with_timeout", "other_chain"])
async def test_delayed_write_does_not_replace_a_newer_state(store, delayed_write):
    async def append_entry(chain_key):
        async with writer.lock_puts() as puts:
            await CommitLog(store, chain_key).append(leadership, 1, b"entry", puts)

    async def delay_transaction(*arguments):
        async def apply_transaction():
            await is_released.wait()
            return await transact(*arguments)

        store.transact = transact
        tasks.append(task := asyncio.create_task(apply_transaction()))
        is_sent.set()
        if delayed_write == "periodic_with_timeout":
            raise OutcomeUnknownError("no reply")
        return await task

    async def write_old_state():
        with contextlib.suppress(OutcomeUnknownError):
            await (append_entry("chain-2") if delayed_write == "other_chain" else writer.save_state())

    leadership, state = await acquire_leadership(store, "a", "url"), b"old"
    writer = EndpointStateWriter(store, leadership, "chain-1", lambda: state)
    is_sent, is_released = asyncio.Event(), asyncio.Event()
    transact, store.transact = store.transact, delay_transaction
    tasks = [asyncio.create_task(write_old_state())]
    await is_sent.wait()

    state = b"new"
    tasks.append(asyncio.create_task(append_entry("chain-1")))
    await asyncio.wait(tasks[-1:], timeout=0.3)
    is_released.set()
    await asyncio.gather(*tasks)

    assert await writer.read_state() == b"new"
