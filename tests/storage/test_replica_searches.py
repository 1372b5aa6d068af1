"""The search of all nodes for a copy, when many reads need it at once."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.errors import MissingObjectError
from chainfill.storage.object_store.replicated import reader

NODES = [StorageNode(f"node{index}", f"host{index}:1", index) for index in range(2)]
READ_COUNT = 8


@pytest.mark.parametrize(("is_holder_slow", "expected_count"), [(True, 1), (False, READ_COUNT)])
async def test_searches_overlap_only_if_the_holders_have_failed(monkeypatch, is_holder_slow, expected_count):
    monkeypatch.setattr(reader, "HEDGE_DELAY_SECONDS", 0.001 if is_holder_slow else 60)
    request_count, request_counts = 0, []

    async def get_status(node):
        nonlocal request_count
        if node == NODES[1]:
            request_count += 1
            request_counts.append(request_count)
            await asyncio.sleep(0.01)
            request_count -= 1

    async def read_copy(node, *_):
        if node == NODES[1]:
            return b"data"
        if is_holder_slow:
            await asyncio.Event().wait()
        raise MissingObjectError("key")

    membership = Mock(get_nodes=AsyncMock(return_value=NODES), read_nodes=AsyncMock(return_value=NODES))
    replicas = reader.ReplicaReader(Mock(get_status=get_status, read_copy=read_copy), membership, None)
    blobs = [ObjectBlob(f"key{index}", 4, 0, disk_ids=(0,)) for index in range(READ_COUNT)]
    results = await asyncio.gather(*(replicas.read_range(blob, 0, 4, bool) for blob in blobs))
    assert results == [b"data"] * READ_COUNT
    assert max(request_counts) == expected_count
