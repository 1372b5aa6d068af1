"""The list of storage nodes, which every process reads every few seconds."""

from chainfill.metastore.storage_nodes import (
    MIN_CACHED_NODE_COUNT,
    StorageNode,
    list_storage_nodes,
    register_storage_node,
    set_draining,
)


async def test_long_list_is_read_again_only_after_a_change(store, other_store, monkeypatch):
    nodes = [StorageNode(f"n{index:02}", "host:1", index) for index in range(MIN_CACHED_NODE_COUNT + 1)]
    for node in nodes[:-1]:
        await register_storage_node(other_store, node)
    for _ in range(2):
        await list_storage_nodes(store)
    with monkeypatch.context() as patch:
        patch.setattr(store, "get_prefix", None)
        assert await list_storage_nodes(store) == nodes[:-1]

    await register_storage_node(other_store, nodes[-1])
    assert await list_storage_nodes(store) == nodes
    await set_draining(other_store, nodes[0], True)
    assert (await list_storage_nodes(store))[0].is_draining
