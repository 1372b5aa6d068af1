"""A running node orders the edits of its file and the `apply` commands. A replacement reverts nothing."""

import asyncio
import json
import shutil
from pathlib import Path

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    apply_config,
    decode_config,
    decrypt_value,
    read_definitions,
)
from chainfill.model.config.loader import parse_config
from chainfill.settings import SqliteLocation
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import hash_config_file
from chainfill.supervisor.file_observer import OBSERVATION_PREFIX, FileObservation
from chainfill.supervisor.joining import publish_file
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.harness.waiting import wait_until_async
from tests.supervisor import nodes
from tests.supervisor.test_config_edits import EDITS, assert_stored_config, remove_revisions
from tests.supervisor.test_joining import EDITED_CONFIG, OTHER_CHAIN, apply_text, start_node

NODE_KEY = derive_config_key(nodes.SECRET)
VARIABLE_CONFIG = FILE_CONFIG.replace("old-key", "${PROVIDER_KEY}")


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


async def start_real_node(node):
    await asyncio.to_thread(node.start().wait_for_log, "Data directory: ")


async def apply_and_wait(store, text, path=None):
    """Write `text` to `path` first, if set. Return once the node has checked its file after the `apply`."""
    if path is not None:
        path.write_text(text)
    await apply_config(store, NODE_KEY, parse_config(text, Path()), path and hash_config_file(path))
    revision = decode_config(NODE_KEY, await store.get(CONFIG_KEY)).providers.revision

    async def is_observed():
        observation = decrypt_value(NODE_KEY, await store.get(OBSERVATION_PREFIX + "n0"), FileObservation)
        return observation is not None and observation.revision == revision

    await wait_until_async(is_observed, "the node's observation")


async def assert_node_config(store, text):
    assert decode_config(NODE_KEY, await store.get(CONFIG_KEY)).chains == parse_config(text, Path()).chains


@pytest.mark.parametrize("applies_own_file", [False, True])
async def test_edit_counts_only_if_it_follows_the_replacement_of_its_config(testbed, applies_own_file):
    path = testbed.write_config(FILE_CONFIG)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        for text in (EDITED_CONFIG, APPLIED_CONFIG):
            await apply_and_wait(store, text, path if applies_own_file else None)
        path.write_text(EDITED_CONFIG)
        node.kill()
        await start_real_node(node)
        assert (await read_definitions(store))["main"].sources[0].name == "Edited"

        await apply_and_wait(store, FILE_CONFIG, path if applies_own_file else None)
        path.write_text(FILE_CONFIG + "# A comment.\n")
        await apply_config(store, NODE_KEY, parse_config(APPLIED_CONFIG, Path()))
        node.kill()
        await start_real_node(node)
        await assert_node_config(store, APPLIED_CONFIG)


@pytest.mark.parametrize("addition", ["", OTHER_CHAIN], ids=["unchanged file", "added chain"])
async def test_variable_that_was_applied_does_not_revert_a_later_apply(testbed, addition):
    path = testbed.write_config(VARIABLE_CONFIG)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    node.environment["PROVIDER_KEY"] = "first"
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        for provider_key in ("second", "third"):
            await apply_and_wait(store, FILE_CONFIG.replace("old-key", provider_key))
        node.kill()
        node.environment["PROVIDER_KEY"] = "second"
        path.write_text(VARIABLE_CONFIG + addition)
        await start_real_node(node)
        await assert_node_config(store, FILE_CONFIG.replace("old-key", "third") + addition)
        assert ("changed the stored config (other: chain added)" in node.read_log()) == bool(addition)


async def test_abi_edit_that_was_applied_does_not_revert_a_later_apply(testbed):
    abi_path = testbed.directory / "pair.json"
    abi_path.write_text(json.dumps(["event Sync(uint256 value)"]))
    text = FILE_CONFIG + f'[sources.Pair]\nabi = "{abi_path}"\nchains.main = {{ addresses = "*" }}\n'
    path = testbed.write_config(text)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        abi_path.write_text(json.dumps(["event Mint(uint256 value)"]))
        await apply_and_wait(store, text, path)
        await apply_and_wait(store, APPLIED_CONFIG)
        path.write_text(text + "# A comment.\n")
        node.kill()
        await start_real_node(node)
        await assert_node_config(store, APPLIED_CONFIG)


@EDITS
@pytest.mark.parametrize("is_applied", [False, True])
async def test_replacement_of_an_unedited_node_restores_no_earlier_config(
    store, original, edited, is_applied
):
    for earlier, later in ((original, edited), (edited, original)):
        await start_node(store, "a", earlier)
        await (apply_text(store, later) if is_applied else start_node(store, "a", later))
        for text in (later, earlier):
            chains = parse_config(text, Path()).chains
            await publish_file(store, SECRET, f"added{later is edited}", chains, is_new_directory=True)
        await assert_stored_config(store, later)
        await start_node(store, "a", later)


async def test_replacement_is_recognized_after_an_interrupted_first_start(testbed):
    path = testbed.write_config(FILE_CONFIG)
    cluster = nodes.NodeCluster(testbed, peer_count=1, config_path=path)
    [peer], node = cluster.peers, cluster.add_node("worker")
    await start_real_node(peer)
    for text in (FILE_CONFIG, EDITED_CONFIG):
        path.write_text(text)
        await start_real_node(node)
        node.kill()
    peer.kill()
    node.directory.rename(testbed.directory / "lost")
    path.write_text(FILE_CONFIG)
    await asyncio.to_thread(node.start().wait_for_log, "Waiting for the metadata store")
    node.kill()

    for item in (peer, node):
        await start_real_node(item)

    async with create_metadata_store(peer.stores.metadata) as store:
        await assert_node_config(store, EDITED_CONFIG)


@pytest.mark.parametrize("mode", ["run", "node"])
async def test_outdated_file_on_a_new_directory_does_not_replace_the_restored_config(testbed, mode):
    path, backup_path = testbed.write_config(FILE_CONFIG), testbed.directory / "metadata.backup"
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    if mode == "run":
        # `run` names its node so.
        node.command = [str(item).replace("n0=", "node0=") for item in node.command] + ["--name", "node0"]
    for text in (FILE_CONFIG, EDITED_CONFIG):
        path.write_text(text)
        node.kill()
        await start_real_node(node)
    await asyncio.to_thread(back_up_metadata, backup_path, node.directory)
    node.kill()
    shutil.rmtree(node.directory)
    path.write_text(FILE_CONFIG)
    if mode == "run":
        (node.directory / "objects").mkdir(parents=True)
        (node.directory / "secret").write_text(nodes.SECRET)
        node.command = [*CHAINFILL_COMMAND, "run", path, "--data-dir", node.directory, f"--port={node.port}"]
    else:
        await asyncio.to_thread(node.start("--stores-only").wait_for_voter)

    await asyncio.to_thread(restore_metadata, backup_path, node.directory)
    node.kill()
    await start_real_node(node)

    async with create_metadata_store(node.stores.metadata) as store:
        await assert_node_config(store, EDITED_CONFIG)


async def test_upgrade_does_not_remove_a_chain_that_the_previous_release_applied_again(store):
    await start_node(store, "a", FILE_CONFIG + OTHER_CHAIN)
    for text in (FILE_CONFIG, FILE_CONFIG + OTHER_CHAIN):
        await apply_text(store, text)
    await start_node(store, await remove_revisions(store, SECRET), FILE_CONFIG)
    await assert_stored_config(store, FILE_CONFIG + OTHER_CHAIN)
