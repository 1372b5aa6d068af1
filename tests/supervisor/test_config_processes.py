"""The rule of `test_config_starts`, with real nodes, files and commands."""

import asyncio
import shlex
import shutil
import subprocess

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.stored_config import CONFIG_KEY, apply_config, decode_config
from chainfill.supervisor.credentials import derive_config_key
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.end_to_end import test_apply
from tests.end_to_end.test_key_rotation import CONTRACT, SOURCE
from tests.harness.scripted_chain import build_log
from tests.supervisor import nodes
from tests.supervisor.config_steps import format_config, parse_notation

KEY = derive_config_key(nodes.SECRET)


async def start_node(node, *arguments):
    await asyncio.to_thread(node.start(*arguments).wait_for_log, "Data directory: ")


async def apply_notation(node, notation):
    async with create_metadata_store(node.stores.metadata) as store:
        await apply_config(store, KEY, parse_notation(notation))


async def assert_stored_config(node, notation, key=KEY):
    async with create_metadata_store(node.stores.metadata) as store:
        assert decode_config(key, await store.get(CONFIG_KEY)).chains == parse_notation(notation).chains


def test_status_follows_the_file_and_the_stored_config(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    first = chain.format_config("main").replace(chain.url, chain.url + "?${KEY}") + SOURCE.format("Ping")
    path = testbed.write_config(first)
    indexer = testbed.start_indexer(path, environment={"KEY": "provider-key"})
    first = first.replace("${KEY}", "provider-key")

    def wait_for_warning(text):
        def has_warning(status):
            warning = status["config_warning"]
            return warning is None if text is None else text in (warning or "")

        return indexer.wait_for_status(has_warning, f"the config_warning {text}", 30)["config_warning"]

    assert indexer.wait_for_head()["config_warning"] is None
    test_apply.apply_config(
        testbed, indexer, first.replace("provider-key", "applied-key") + SOURCE.format("Pong")
    )
    warning = wait_for_warning("main: source Pong removed; main: rpc_urls changed")
    assert "-key" not in warning and warning in indexer.process.read_log()

    path.write_text(first.replace("Ping()", "provider-key"))
    assert "-key" not in wait_for_warning("is invalid")

    (abi_path := testbed.directory / "abi.json").write_text('["event Edited()"]')
    path.write_text(first + SOURCE.format("Edited").replace('events = ["Edited()"]', 'abi = "abi.json"'))
    command = shlex.split(wait_for_warning("source Edited added").split("`")[1])
    subprocess.run([*CHAINFILL_COMMAND, *command[1:]], check=True, capture_output=True, timeout=120)
    wait_for_warning(None)

    abi_path.write_text('["event Edited()", "event Added()"]')
    wait_for_warning("source Edited changed")


async def test_replacement_is_recognized_after_an_interrupted_first_start(testbed):
    path = testbed.write_config(format_config("B"))
    cluster = nodes.NodeCluster(testbed, peer_count=1, config_path=path)
    [peer], node = cluster.peers, cluster.add_node("worker")
    for item in (peer, node):
        await start_node(item)
    await apply_notation(peer, "B")
    cluster.kill()
    shutil.rmtree(node.directory)
    path.write_text(format_config("A"))
    await asyncio.to_thread(node.start().wait_for_log, "Waiting for the metadata store")
    node.kill()

    path.write_text(format_config("B"))
    await start_node(peer)
    path.write_text(format_config("A"))
    await start_node(node)

    await assert_stored_config(peer, "B")
    assert "would change it (main: source B removed; main: source A added)" in node.read_log()


@pytest.mark.parametrize("mode", ["run", "node"])
async def test_outdated_file_does_not_replace_a_restored_apply(testbed, mode):
    path, backup_path = testbed.write_config(format_config("B")), testbed.directory / "metadata.backup"
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    if mode == "run":
        # `run` names its node so.
        node.command = [str(item).replace("n0=", "node0=") for item in node.command] + ["--name", "node0"]
    await start_node(node)
    await apply_notation(node, "B")
    await asyncio.to_thread(back_up_metadata, backup_path, node.directory)
    node.kill()
    shutil.rmtree(node.directory)
    path.write_text(format_config("A"))
    if mode == "run":
        (node.directory / "objects").mkdir(parents=True)
        (node.directory / "secret").write_text(nodes.SECRET)
        node.command = [*CHAINFILL_COMMAND, "run", path, "--data-dir", node.directory, f"--port={node.port}"]
    else:
        await asyncio.to_thread(node.start("--stores-only").wait_for_voter)

    await asyncio.to_thread(restore_metadata, backup_path, node.directory)
    node.kill()
    await start_node(node)

    await assert_stored_config(node, "B")


@pytest.mark.parametrize("roles", ["coordinator", "worker"])
async def test_node_with_a_wrong_secret_exits(testbed, roles):
    path = testbed.write_config(format_config("A"))
    cluster = nodes.NodeCluster(testbed, peer_count=1, config_path=path)
    await start_node(peer := cluster.peers[0])
    await apply_notation(peer, "A B a/applied")
    # As on an existing etcd, the store's credentials do not follow from this node's secret.
    location = peer.stores.metadata
    cluster.arguments[:2] = [f"--etcd={location.urls[0]}", f"--etcd-ca-file={location.ca_file}"]
    cluster.arguments += [f"--etcd-cert-file={location.certificate_file}"]
    node = cluster.add_node(roles)
    node.environment["CHAINFILL_SECRET"] = "a wrong secret of enough characters"

    assert await asyncio.to_thread(node.start().process.wait, 120) == 1

    assert "another secret" in node.read_log() and "Traceback" not in node.read_log()
    await assert_stored_config(peer, "A B a/applied")


def test_cluster_changes_its_secret_only_on_request(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    chain.add_log(20, build_log(CONTRACT, "Pong()"))
    config = chain.format_config("main") + SOURCE.format("Ping")
    indexer = testbed.start_cluster(testbed.write_config(config))
    test_apply.apply_config(testbed, indexer, config + SOURCE.format("Pong"), "--wait")
    indexer.wait_for_watermark(100)
    indexer.stop()
    (indexer.data_directory / "secret").unlink()

    assert indexer.start(wait=False).process.wait(120) == 1
    assert "--replace-secret" in indexer.process.read_log()

    chain.head_block = 110
    indexer.arguments.append("--replace-secret")
    indexer.start().wait_for_watermark(110)
    assert [event["source"] for event in indexer.api.list_events(to_block=90)] == ["Pong"]


def test_restore_on_a_new_machine_keeps_applied_sources_and_chains(testbed):
    chain, other_chain = (
        testbed.start_scripted_chain(head_block=100, finality_depth=10, chain_id=chain_id)
        for chain_id in (424242, 424243)
    )
    for name in ("Ping", "Pong"):
        chain.add_log(20, build_log(CONTRACT, f"{name}()"))
    other_chain.add_log(30, build_log(CONTRACT, "Other()"))
    config = chain.format_config("main") + SOURCE.format("Ping")
    original = testbed.start_indexer(testbed.write_config(config))
    other_config = other_chain.format_config("other") + SOURCE.format("Other").replace("main", "other")
    test_apply.apply_config(testbed, original, config + SOURCE.format("Pong") + other_config, "--wait")
    original.wait_for_status(lambda status: status["finalized_block"] == 90, "finality", chain="other")
    restored = testbed.create_indexer(original.config_path, name="restored")
    arguments = testbed.directory / "metadata.backup", testbed.directory / "segments"
    back_up_metadata(arguments[0], original.data_directory, arguments[1])
    original.stop()
    assert arguments[1].is_dir()
    (restored.data_directory / "objects").mkdir(parents=True)
    restore_metadata(arguments[0], restored.data_directory, arguments[1])

    chain.head_block = 110
    restored.start().wait_for_watermark(110)

    assert [event["source"] for event in restored.api.list_events(to_block=90)] == ["Ping", "Pong"]
    assert len(restored.get_clients("other")[0].list_events(to_block=90)) == 1
    restored.wait_for_status(
        lambda status: "rpc_urls" in (status["stall_reason"] or ""), "the stall", 30, chain="other"
    )
