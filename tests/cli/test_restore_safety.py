"""`backup` and `restore` when they fail, are interrupted, or share objects with the original."""

import asyncio
import os
import shutil

import msgspec
import pytest

from chainfill.api.auth import keys
from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.cli.store_access import run_on_store
from chainfill.metastore.backup import Backup, BackupError, create_backup, restore_backup
from chainfill.metastore.connect import create_metadata_store, open_metadata_store
from chainfill.metastore.manifest import RemoveRecords
from chainfill.metastore.prune_requests import PruneRequest, list_prune_requests
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import DirectoryLocation, SqliteLocation
from chainfill.storage.object_store.factory import open_object_store
from chainfill.supervisor.data_directory import get_embedded_locations
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from tests.coordinator.test_garbage_collection import Deployment
from tests.supervisor.nodes import NodeCluster

pytestmark = pytest.mark.xdist_group("restore_safety")


@pytest.fixture(scope="module")
def original(module_testbed):
    """A stopped deployment with segments."""
    settings = {"chain.block_count": 100_000, "chain.event_count": 20_000}
    indexer = module_testbed.start_indexer(module_testbed.start_simulator("small", settings).config_path)
    indexer.wait_for_head()
    indexer.stop()
    return indexer


def create_data_directory(directory):
    (directory / "objects").mkdir(parents=True)
    return directory


def copy_data_directory(indexer, directory):
    shutil.copytree(indexer.data_directory, directory, ignore=shutil.ignore_patterns("*-watchers", "cache"))
    return directory


def test_incomplete_backup_leaves_the_previous_file(original, tmp_path):
    data_directory, path = copy_data_directory(original, tmp_path / "data"), tmp_path / "metadata.backup"
    path.write_bytes(previous := Backup(2, {"key": b"value"}).encode())
    for segment_path in data_directory.glob("objects/**/*.parquet"):
        segment_path.unlink()

    with pytest.raises(ChainfillError, match="segments were not copied"):
        back_up_metadata(path, data_directory, tmp_path / "segments")

    assert path.read_bytes() == previous
    assert Backup.decode((tmp_path / "metadata.backup.incomplete").read_bytes()).items


def test_backup_requests_the_repair_of_a_corrupt_segment(original, tmp_path):
    data_directory = copy_data_directory(original, tmp_path / "data")
    segment_paths = list(data_directory.glob("objects/**/*.parquet"))
    for segment_path in segment_paths:
        segment_path.write_bytes(segment_path.read_bytes()[::-1])

    with pytest.raises(ChainfillError, match="segments were not copied"):
        back_up_metadata(tmp_path / "metadata.backup", data_directory, tmp_path / "segments")

    requests = run_on_store(data_directory, list_repair_requests)
    requested_paths = {data_directory / "objects" / request.object_key for request in requests}
    assert requested_paths and requested_paths <= set(segment_paths)


def test_no_start_after_a_restore_that_was_killed_during_the_copy(original, testbed):
    path, segment_directory = testbed.directory / "metadata.backup", testbed.directory / "segments"
    back_up_metadata(path, original.data_directory, segment_directory)
    indexer = testbed.create_indexer(original.config_path)
    create_data_directory(indexer.data_directory)
    segment_path = next(segment_directory.rglob("*.parquet"))
    saved_path = segment_path.rename(testbed.directory / "saved")
    os.mkfifo(segment_path)
    command = [*CHAINFILL_COMMAND, "restore", path, "--data-dir", indexer.data_directory]
    restore = BackgroundProcess(
        [*command, "--segments", segment_directory], testbed.directory / "restore.log"
    )
    with segment_path.open("wb"):  # Returns once the restore reads this segment.
        restore.kill()
    saved_path.replace(segment_path)

    assert indexer.start(wait=False).process.wait(60) == 1
    assert "restore of the metadata is incomplete" in indexer.process.read_log()
    restore_metadata(path, indexer.data_directory, segment_directory)
    indexer.start().wait_for_head()


def test_missing_segment_directory_is_refused_only_if_the_backup_has_segments(original, tmp_path):
    path, data_directory = tmp_path / "metadata.backup", create_data_directory(tmp_path / "data")
    back_up_metadata(path, original.data_directory)
    with pytest.raises(BackupError, match="is not a directory"):
        restore_metadata(path, data_directory, tmp_path / "absent")
    path.write_bytes(Backup(2, {}).encode())
    restore_metadata(path, data_directory, tmp_path / "absent")


async def test_restore_pins_shared_objects_before_the_first_start(tmp_path):
    path, data_directory = tmp_path / "metadata.backup", tmp_path / "data"
    objects = open_object_store(DirectoryLocation(create_data_directory(tmp_path / "shared") / "objects"))
    data_directory.mkdir()
    (data_directory / "objects").symlink_to(tmp_path / "shared" / "objects")
    async with await open_metadata_store(SqliteLocation(tmp_path / "original.sqlite")) as store:
        leader = await Deployment(store, objects).start_term()
        key = await leader.add_record("pruned")
        path.write_bytes((await create_backup(store)).encode())
        await asyncio.to_thread(restore_metadata, path, data_directory)
        await leader.append_mutation(RemoveRecords(("pruned",)))
        assert await leader.collect_garbage(3) == {key}

    # The pin is the restored deployment's own, so it does not hinder `prune --inherited`.
    async with await open_metadata_store(get_embedded_locations(data_directory).metadata) as store:
        restored = await Deployment(store, objects).start_term()
        await restored.append_mutation(RemoveRecords(("pruned",)))
        assert await restored.collect_garbage(3) == {key}
        await restored.collector.collect_inherited_objects()
        assert await restored.collect_garbage(0) == set()


async def test_restore_lists_active_keys_and_drops_prune_requests(tmp_path, capsys):
    path, data_directory = tmp_path / "metadata.backup", create_data_directory(tmp_path / "data")
    request = PruneRequest("chain", "command", frozenset(), deletes_inherited=True)
    async with await open_metadata_store(SqliteLocation(tmp_path / "original.sqlite")) as store:
        for name in ("leaked", "retired"):
            await keys.create_key(store, name, 1, 1)
        await keys.revoke_key(store, "retired")
        await store.transact({}, {request.key: msgspec.msgpack.encode(request)})
        path.write_bytes((await create_backup(store)).encode())

    await asyncio.to_thread(restore_metadata, path, data_directory)

    assert "are active: 'leaked'. " in capsys.readouterr().out
    async with await open_metadata_store(get_embedded_locations(data_directory).metadata) as store:
        assert await list_prune_requests(store) == []


def test_peers_can_be_renamed_only_for_a_restore(testbed):
    node = NodeCluster(testbed, peer_count=1).start().peers[0]
    node.kill()
    node.name = "renamed"
    arguments = ["--name", node.name, "--peers", f"{node.name}=localhost:{node.port}"]
    assert node.start(*arguments, "--stores-only").process.wait(30) == 1
    node.replace_disk("metadata", None)
    assert node.start(*arguments).process.wait(30) == 1
    assert "was created with" in node.read_log()
    node.start(*arguments, "--stores-only").wait_for_voter()


def test_backup_and_restore_replace_a_damaged_segment_in_their_target(original, tmp_path):
    path, segment_directory = tmp_path / "metadata.backup", tmp_path / "segments"
    back_up_metadata(path, original.data_directory, segment_directory)
    segment_path = next(segment_directory.rglob("*.parquet"))
    content = segment_path.read_bytes()
    segment_path.write_bytes(content[:-1] + b"?")
    shutil.copytree(segment_directory, tmp_path / "data" / "objects")

    back_up_metadata(path, original.data_directory, segment_directory)
    restore_metadata(path, tmp_path / "data", segment_directory)

    assert segment_path.read_bytes() == content
    assert (
        tmp_path / "data" / "objects" / segment_path.relative_to(segment_directory)
    ).read_bytes() == content


@pytest.mark.parametrize("format_version", [2, 3])
async def test_inherited_prune_keeps_the_objects_of_the_originals_original(tmp_path, format_version):
    objects = open_object_store(DirectoryLocation(tmp_path / "objects"))
    objects.is_exclusive = False
    backup, keys = None, []
    for name in ("production", "staging", "restored"):
        async with create_metadata_store(SqliteLocation(tmp_path / f"{name}.sqlite")) as store:
            if backup is not None:
                await restore_backup(store, backup)
            deployment = await Deployment(store, objects).start_term(sets_namespace=False)
            await objects.delete(await objects.list_keys("chain.pins/"))
            await deployment.collector.pin_removed_chain()
            keys.append(await deployment.add_record(name))
            backup = await create_backup(store)
            if name == "restored":
                await deployment.append_mutation(RemoveRecords(("production", "staging")))
                await deployment.collect_garbage(3)
                expected_keys = {keys[0], keys[2]}
                if format_version == 2:  # Its checkpoints lack the fields, so no owner is known.
                    history, expected_keys = deployment.state.objects.history, set(keys)
                    history.foreign_keys, history.original_namespace = frozenset(), ""
                await deployment.collector.collect_inherited_objects()
                assert await deployment.collect_garbage(0) == expected_keys


async def test_inherited_prune_keeps_the_objects_that_a_copy_on_its_own_disk_had_adopted(tmp_path):
    objects = open_object_store(DirectoryLocation(tmp_path / "objects"))
    backup, keys = None, []
    for name in ("production", "copy", "staging"):
        objects.is_exclusive = name == "copy"
        async with create_metadata_store(SqliteLocation(tmp_path / f"{name}.sqlite")) as store:
            if backup is not None:
                await restore_backup(store, backup)
            deployment = await Deployment(store, objects).start_term(sets_namespace=False)
            await deployment.collector.pin_removed_chain()
            keys.append(await deployment.add_record(name))
            backup = await create_backup(store)
            if name == "staging":
                await deployment.append_mutation(RemoveRecords(("production", "copy")))
                await deployment.collect_garbage(3)
                await deployment.collector.collect_inherited_objects()
                assert await deployment.collect_garbage(0) == {keys[0], keys[2]}
