"""The search for a deep reorg's ancestor among the stored rows, when a segment can't be read."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.head import endpoint_reader
from chainfill.metastore.manifest import ObjectBlob
from chainfill.rpc.errors import RpcError
from chainfill.storage import MissingObjectError
from chainfill.storage.damage_monitor import ObjectCondition


@pytest.mark.parametrize("condition", ObjectCondition)
async def test_search_waits_for_a_segment_until_it_is_lost(monkeypatch, condition):
    record = SimpleNamespace(id="record", last_block=99, row_count=5, logs=ObjectBlob("key", 1, 0))
    reader = object.__new__(endpoint_reader.EndpointReader)
    reader._state = SimpleNamespace(unverified_records={}, get_records=lambda *_: [record])
    reader._blobs = SimpleNamespace(damage=SimpleNamespace(watch_object=lambda _: condition))
    monkeypatch.setattr(endpoint_reader, "read_last_rows", AsyncMock(side_effect=MissingObjectError("key")))

    if condition is ObjectCondition.LOST:
        assert await reader.find_last_shared_row(range(100), Mock()) is None
    else:
        with pytest.raises(RpcError, match="the rollback waits for object key"):
            await reader.find_last_shared_row(range(100), Mock())
