"""The leader takes the tasks of a worker only if its error lasts, so a slow failure must not interrupt it."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.storage import MissingObjectError, ObjectStoreError
from chainfill.worker import chain_view
from tests.harness.waiting import wait_until_async


@pytest.mark.parametrize("is_missing", [False, True], ids=["unreachable", "missing"])
async def test_load_error_lasts_until_an_attempt_succeeds(monkeypatch, is_missing):
    async def load_records(_records):
        return await attempts.get()

    monkeypatch.setattr(chain_view, "RETRY_SECONDS", 0)
    view, attempts, handle_error = chain_view.ChainView(Mock()), asyncio.Queue(), AsyncMock()
    view.children.load = load_records
    view._has_unloaded.set()
    task = asyncio.create_task(view.load_children(handle_error))

    attempts.put_nowait([MissingObjectError("a") if is_missing else ObjectStoreError("a", "no answer")])
    await wait_until_async(lambda: handle_error.called, "the first attempt", 30)
    # The repair of a missing object needs this worker.
    assert view.load_error == (None if is_missing else "object a: no answer")

    attempts.put_nowait([])
    await wait_until_async(lambda: attempts.empty() and view.load_error is None, "the second attempt", 30)
    task.cancel()
