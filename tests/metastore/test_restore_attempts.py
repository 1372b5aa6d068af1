"""A repeated or concurrent restore leaves the items of one backup only."""

import pytest

from chainfill.metastore.backup import (
    Backup,
    BackupError,
    begin_restore,
    create_backup,
    finish_restore,
    restore_backup,
)
from chainfill.metastore.checksums import add_checksum


async def test_later_attempt_discards_and_fences_the_earlier_one(store):
    await store.transact({}, {"storage/nodes/a": b"node"})
    first = await begin_restore(store)
    await store.transact(first.fence, {"api_keys/first": b"key", "repairs/first": b"request"})
    second = await begin_restore(store)
    assert second.deployment_id == first.deployment_id
    with pytest.raises(BackupError, match="Another restore"):
        await finish_restore(store, first, Backup(2, {"config/first": b"config"}), {})

    await restore_backup(store, Backup(2, {"api_keys/second": b"key"}))

    keys = [key for key, _ in await store.get_range("\0", "\U0010ffff") if "/" in key]
    assert keys == ["api_keys/second", "config/restored", "storage/nodes/a"]


async def test_deployment_with_a_nested_prefix_is_neither_saved_nor_changed(store):
    nested_items = {"staging/format_version": b"3", "staging/log/chain/head": b"7"}
    nested_items["staging/config/current"] = add_checksum("config/current", b"config")
    await store.transact({}, {**nested_items, "api_keys/own": b"key"})
    assert list((await create_backup(store)).items) == ["api_keys/own"]

    await begin_restore(store)
    await restore_backup(store, Backup(2, {**nested_items, "staging/log/chain/head": b"1"}))

    assert dict(await store.get_prefix("staging/")) == nested_items
