"""A task that fails or is cancelled during its commit does not end the term, unless the state is in doubt."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import SetStallReason


async def test_write_of_a_cancelled_caller_is_applied_before_the_next_decision():
    state, sequences, is_answered = ChainState(), asyncio.Queue(), asyncio.Event()

    async def append_entry(_leadership, sequence, *_):
        sequences.put_nowait(sequence)
        await is_answered.wait()

    committer = Committer(state, Mock(append=append_entry), None, lambda _: None)
    running = asyncio.create_task(committer.run())
    caller = asyncio.create_task(committer.commit_operation(SetStallReason("first")))
    assert await sequences.get() == 1
    caller.cancel()
    await asyncio.wait([caller])
    is_answered.set()

    await committer.commit(lambda: [SetStallReason(f"after {state.stall_reason}")])

    assert (sequences.get_nowait(), state.stall_reason) == (2, "after first")
    running.cancel()


async def test_nothing_is_committed_after_an_entry_has_failed_to_apply():
    log = AsyncMock()
    committer = Committer(ChainState(), log, None, Mock(side_effect=[KeyError("planted"), None]))
    for reason in "first", "second":
        with pytest.raises(KeyError):
            await committer.commit_operation(SetStallReason(reason))

    assert log.append.await_count == 1
