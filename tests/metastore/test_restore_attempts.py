"""A repeated or concurrent restore leaves the items of one backup only."""

import pytest

from chainfill.metastore.backup import Backup, BackupError, begin_restore, finish_restore, restore_backup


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
    assert keys == ["api_keys/second", "storage/nodes/a"]
