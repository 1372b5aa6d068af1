"""Only the first start of a deployment initializes its metadata store."""

import asyncio
import contextlib
import signal

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.cli.keys import list_keys
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import FORMAT_VERSION_KEY
from chainfill.runtime import files
from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.waiting import wait_until
from tests.supervisor.nodes import NodeCluster, start_etcd_with_login

STARTED_MESSAGE = "Data directory: "
LOST_MESSAGE = "This deployment had metadata"


async def read_format_version(node):
    async with create_metadata_store(node.stores.metadata) as store:
        return await store.get(FORMAT_VERSION_KEY)


async def test_store_that_awaits_its_restore_stays_empty(testbed):
    cluster = NodeCluster(testbed, peer_count=1)
    [peer], api_node, new_node = cluster.peers, cluster.add_node("api"), cluster.add_node("api")
    for node in (peer, api_node):
        node.start().wait_for_log(STARTED_MESSAGE)
    wait_until(lambda: any(item["role"] == "api" for item in api_node.list_processes()), "the API process")
    path = testbed.directory / "metadata.backup"
    await asyncio.to_thread(back_up_metadata, path, peer.directory)
    peer.kill()
    peer.replace_disk("metadata", None)
    peer.start("--stores-only").wait_for_voter()

    with pytest.raises(ChainfillError, match="is empty"):
        await asyncio.to_thread(list_keys, peer.directory)
    # A process that was still starting has met the empty store, and exited by itself.
    with contextlib.suppress(StopIteration, ProcessLookupError):
        api_node.send_signal("api", signal.SIGKILL)
    api_node.wait_for_log("The metadata store is empty. Start chainfill first")
    new_node.start().wait_for_log("This node waits")
    peer.kill()
    peer.start().wait_for_log(LOST_MESSAGE)

    assert await read_format_version(peer) is None
    await asyncio.to_thread(restore_metadata, path, peer.directory)
    for node in (peer, new_node):
        node.wait_for_log(STARTED_MESSAGE)


async def test_node_waits_if_an_existing_etcd_has_lost_its_metadata(testbed):
    cluster = NodeCluster(testbed, peer_count=0)
    url = await start_etcd_with_login(testbed, cluster.first_port + 190, "password")
    cluster.arguments[:2] = ["--etcd", url]
    node = cluster.add_node("api")
    node.environment["CHAINFILL_ETCD_USER"] = "root:password"
    node.start().wait_for_log(STARTED_MESSAGE)
    node.kill()

    node.start("--etcd-prefix", "empty/").wait_for_log(LOST_MESSAGE)

    assert await read_format_version(node) is None
    node.kill()
    (node.directory / "has_metadata").unlink()
    node.start("--etcd-prefix", "empty/").wait_for_log(STARTED_MESSAGE)


def test_concurrent_backups_do_not_share_a_temporary_file(tmp_path, monkeypatch):
    path, sync_path = tmp_path / "metadata.backup", files.sync_path

    def write_other_backup(synced_path):
        monkeypatch.setattr(files, "sync_path", sync_path)
        files.write_file(path, b"other", has_concurrent_writers=True)

    monkeypatch.setattr(files, "sync_path", write_other_backup)
    files.write_file(path, b"first", has_concurrent_writers=True)
    assert path.read_bytes() == b"first"
