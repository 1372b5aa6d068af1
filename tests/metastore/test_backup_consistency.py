"""A backup holds a state that the store had at one instant, whatever is written while it is read."""

import itertools

import pytest

from chainfill.metastore.backends.checked_store import CheckedStore
from chainfill.metastore.backup import create_backup
from chainfill.metastore.commit_log import RETAINED_ENTRY_COUNT, CommitLog
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.store import MetadataUnavailableError

KEYS_AROUND_LOGS = ("endpoints", "prunes/a", "repairs/a")


@pytest.fixture
def run_before_reads(monkeypatch):
    """Returns a function that installs a callback, which then precedes every read but its own."""

    def install_callback(callback):
        get_range, is_running = CheckedStore.get_range, False

        async def get_range_after_callback(*arguments, **options):
            nonlocal is_running
            if not is_running:
                is_running = True
                try:
                    await callback()
                finally:
                    is_running = False
            return await get_range(*arguments, **options)

        monkeypatch.setattr(CheckedStore, "get_range", get_range_after_callback)

    return install_callback


@pytest.fixture
async def commit_entries(other_store):
    """Returns a function that extends two logs, and writes their new length to `KEYS_AROUND_LOGS`."""
    leadership, sequences = await acquire_leadership(other_store, "a", "url"), itertools.count(1)

    async def commit():
        value = b"%d" % (sequence := next(sequences))
        await CommitLog(other_store, "a").append(leadership, sequence, value)
        log = CommitLog(other_store, "b")
        await log.append(leadership, sequence, value, dict.fromkeys(KEYS_AROUND_LOGS, value))
        if sequence > RETAINED_ENTRY_COUNT:
            await log.write_checkpoint(leadership, sequence, value)

    for _ in range(RETAINED_ENTRY_COUNT + 1):
        await commit()
    return commit


def assert_consistent(backup):
    values = {key: backup.items[key] for key in (*KEYS_AROUND_LOGS, "log/a/head", "log/b/head")}
    assert len(set(values.values())) == 1, values


async def test_backup_has_the_requests_and_findings_of_its_last_commit(
    store, commit_entries, run_before_reads
):
    read_counts = itertools.count()

    async def commit_before_first_reads():
        if next(read_counts) < 20:
            await commit_entries()

    run_before_reads(commit_before_first_reads)
    assert_consistent(await create_backup(store))


async def test_backup_starts_again_after_a_failed_read(store, commit_entries, run_before_reads):
    read_counts = itertools.count()

    async def fail_once():
        if next(read_counts) == 6:
            await commit_entries()
            raise MetadataUnavailableError("required revision has been compacted")

    run_before_reads(fail_once)
    backup = await create_backup(store)
    assert_consistent(backup)
    assert int(backup.items["endpoints"]) == RETAINED_ENTRY_COUNT + 2
