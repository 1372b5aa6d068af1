"""The contract of `MetadataStore`, against SQLite and etcd."""

import asyncio
import pickle
import sys

import pytest

from chainfill.metastore.connect import (
    FORMAT_VERSION_KEY,
    FormatVersionError,
    create_metadata_store,
    open_metadata_store,
)
from chainfill.metastore.store import MetadataUnavailableError, get_key_range, get_prefix_range
from chainfill.settings import SqliteLocation

INCREMENT_PROGRAM = """
import asyncio, pickle, sys
from chainfill.metastore.connect import create_metadata_store

async def main(location, count):
    async with create_metadata_store(location) as store:
        while count:
            value = await store.get("counter")
            count -= await store.transact({"counter": value}, {"counter": b"%d" % (int(value) + 1)})

asyncio.run(main(*pickle.load(sys.stdin.buffer)))
"""


async def test_ranges_are_ordered_and_half_open(store):
    items = {"a": b"", "a/1": b"\0\xff", "a/2": b"2", "a/é": b"3", "a0": b"4", "b": b"5"}
    assert await store.transact({}, dict(reversed(items.items())))
    assert await store.get_range("a", "b") == list(items.items())[:5]
    assert await store.get_range("a", "c", limit=2) == list(items.items())[:2]
    assert await store.get_prefix("a/") == list(items.items())[1:4]
    assert await store.get("a") == b""
    assert await store.get("a/") is None


@pytest.mark.parametrize(
    ("conditions", "expected"),
    [
        ({"present": b"1", "absent": None, "empty": b""}, True),
        ({"present": b"1", "absent": b"1"}, False),
        ({"present": b"2"}, False),
        ({"present": None}, False),
        ({"absent": b""}, False),
        ({"empty": None}, False),
    ],
)
async def test_transaction_applies_all_or_nothing(store, conditions, expected):
    before = {"empty": b"", "old/1": b"1", "old/2": b"2", "present": b"1", "present2": b"2"}
    await store.transact({}, before)
    deletions = [get_prefix_range("old/"), get_key_range("present")]
    assert await store.transact(conditions, {"new": b"3"}, deletions) is expected
    after = {"empty": b"", "new": b"3", "present2": b"2"}
    assert dict(await store.get_range("a", "z")) == (after if expected else before)


@pytest.mark.slow
async def test_processes_do_not_lose_increments(store, location):
    await store.transact({}, {"counter": b"0"})

    async def increment_in_process():
        command = (sys.executable, "-c", INCREMENT_PROGRAM)
        process = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE)
        await process.communicate(pickle.dumps((location, 40)))
        return process.returncode

    assert await asyncio.gather(*(increment_in_process() for _ in range(3))) == [0, 0, 0]
    assert await store.get("counter") == b"120"


async def test_range_of_many_megabytes(store):
    items = [(f"large/{index:02d}", bytes([index]) * (1 << 20)) for index in range(12)]
    for key, value in items:
        await store.transact({}, {key: value})
    assert await store.get_prefix("large/") == items


async def test_waiter_is_woken_by_another_client(store, other_store):
    for expected in (b"1", b"2", b"3"):
        waiter = asyncio.create_task(store.wait_for_value("key", expected.__eq__, timeout=600))
        await other_store.transact({}, {"key": b"other value"})
        await asyncio.sleep(0.05)
        assert not waiter.done()
        await other_store.transact({}, {"key": expected})
        await asyncio.wait_for(waiter, 30)


async def test_stores_do_not_share_keys(store, create_location):
    await store.transact({}, {"key": b"1"})
    async with create_metadata_store(create_location()) as separate_store:
        assert await separate_store.get_range("\0", "\U0010ffff") == []


async def test_other_format_version_is_refused(location):
    async with await open_metadata_store(location) as store:
        await store.transact({}, {FORMAT_VERSION_KEY: b"999"})
    with pytest.raises(FormatVersionError, match="format version 999"):
        await open_metadata_store(location)


async def test_damaged_sqlite_file_is_named(tmp_path):
    path = tmp_path / "metadata.sqlite"
    path.write_bytes(b"not a database" * 100)
    with pytest.raises(MetadataUnavailableError, match=f"{path}: file is not a database"):
        await open_metadata_store(SqliteLocation(path))
