"""Secrets, protocol versions and the records of earlier formats at a node's start."""

import asyncio
import itertools
from pathlib import Path

import psutil
import pytest

from chainfill.cli.prune import _prune_events
from chainfill.metastore.backup import Backup, restore_backup
from chainfill.metastore.connect import create_metadata_store, ensure_store_id
from chainfill.metastore.election import HEARTBEAT_KEY, LEADER_KEY, acquire_leadership
from chainfill.metastore.legacy_config import LEGACY_DIGEST_PREFIX
from chainfill.metastore.manifest import FORMAT_VERSION
from chainfill.metastore.store import FORMAT_VERSION_KEY, STORE_ID_KEY
from chainfill.metastore.stored_config import CONFIG_KEY, WrongSecretError, decode_config, read_definitions
from chainfill.model.config.loader import parse_config
from chainfill.runtime.errors import ChainfillError
from chainfill.supervisor.config_publishing import StartingNode, publish_file
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import get_embedded_locations
from chainfill.supervisor.joining import check_secret, wait_for_compatible_leader, wait_for_config_migration
from tests.end_to_end.test_store_fixture import copy_fixture
from tests.fixtures.config_0_1_0 import create_backups
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.harness.waiting import wait_until_async
from tests.supervisor.config_steps import parse_notation
from tests.supervisor.nodes import NodeCluster

FORMAT_3_BACKUP_PATH = Path(__file__).parents[1] / "fixtures" / "config_format_3" / "rotated.backup"
ROTATED_CONFIG = FILE_CONFIG.replace("old-key", "new-key")
EDITED_CONFIG = ROTATED_CONFIG.replace("First", "Edited")


@pytest.fixture
def store(config_steps):
    return config_steps.store


async def start_node(store, node, text, secret=SECRET, replaces_secret=False):
    await ensure_store_id(store)
    chains = parse_config(text, Path()).chains
    await publish_file(store, StartingNode([node], secret, chains, 0.0, replaces_secret=replaces_secret))


def read_backup(name):
    return Backup.decode(Path(create_backups.__file__).with_name(f"{name}.backup").read_bytes())


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("backup_name", "text", "expected"),
    [
        ("applied", FILE_CONFIG, APPLIED_CONFIG),
        ("applied", ROTATED_CONFIG, APPLIED_CONFIG),
        ("applied", EDITED_CONFIG, APPLIED_CONFIG),
        ("rotated", FILE_CONFIG, APPLIED_CONFIG.replace("old-key", "new-key")),
        ("started", FILE_CONFIG, FILE_CONFIG),
        ("started", EDITED_CONFIG, EDITED_CONFIG),
    ],
    ids=["applied", "key rotated in the file", "applied and edited", "key applied", "unchanged", "edited"],
)
async def test_config_of_the_first_release_is_migrated(store, backup_name, text, expected, is_restored):
    if is_restored:
        await restore_backup(store, read_backup(backup_name))
    else:
        await store.transact({}, {**read_backup(backup_name).items, FORMAT_VERSION_KEY: b"1"})
    # The file of b is unedited.
    for node, node_text in (("a", text), ("b", FILE_CONFIG), ("a", text)):
        await start_node(store, node, node_text)
        stored = decode_config(derive_config_key(SECRET), await store.get(CONFIG_KEY))
        assert stored.chains == parse_config(expected, Path()).chains
    items = dict(await store.get_prefix("config"))
    assert list(items) == [CONFIG_KEY, "config/starts/a", "config/starts/b"]
    assert not any(b".invalid" in value for value in items.values())


@pytest.mark.parametrize(
    ("first_file", "expected"),
    [("y2 a/new y1", "x2 a/new x1"), ("B y1 a/new y2", "B x1 a/new x2")],
    ids=["unedited", "edited"],
)
async def test_upgrade_keeps_the_urls_that_format_3_used(config_steps, store, first_file, expected):
    """Node y has rotated the shared key and reordered its URLs. The file of x has neither edit."""
    await store.transact({}, Backup.decode(FORMAT_3_BACKUP_PATH.read_bytes()).items)
    await config_steps.run_steps(f"start y: {first_file}; start: x1 a/old x2; start: x1 a/old x2")
    assert (await config_steps.open_active_config()).config.chains == parse_notation(expected).chains


async def test_first_release_keeps_its_sources_on_all_nodes_under_a_new_secret(tmp_path):
    copy_fixture("store_format_1", tmp_path)
    text = (tmp_path / "chainfill.toml").read_text().replace("PROVIDER_URL", "https://a.invalid")
    async with create_metadata_store(get_embedded_locations(tmp_path / "data").metadata) as store:
        await store.transact({}, {LEGACY_DIGEST_PREFIX + "node1": bytes(32)})
        with pytest.raises(WrongSecretError):
            await start_node(store, "node0", text, "a new secret")
        for node in ("node0", "node1"):
            await start_node(store, node, text.rpartition("[sources.")[0], "a new secret", True)
        [definition] = (await read_definitions(store)).values()
    assert definition.version == parse_config(text, Path()).chains["sim"].definition.version


async def test_migration_of_the_config_fences_the_first_release(store):
    backup = read_backup("applied")
    old_leader = {LEADER_KEY: b'{"node":"b","url":"http://b","term":7}'}
    await store.transact({}, {**backup.items, **old_leader, FORMAT_VERSION_KEY: b"1"})
    worker_wait = asyncio.create_task(wait_for_config_migration(store))
    assert not (await asyncio.wait([worker_wait], timeout=0.3))[0]

    await start_node(store, "a", FILE_CONFIG)

    await asyncio.wait_for(worker_wait, 30)
    assert not await store.transact(old_leader, {"log/chain/head": b"1"})
    assert b'"url"' not in await store.get(LEADER_KEY)
    assert (await acquire_leadership(store, "a", "url")).term == 8


async def test_first_start_on_an_earlier_format_ends_the_processes_of_its_release(config_steps, store):
    """They exit when the store id changes, and refuse the format at their restart."""
    await config_steps.run_steps("start: A; apply: A B; start: A B; upgrade")
    await store.transact({}, {FORMAT_VERSION_KEY: b"3"})
    old_store_id = await store.get(STORE_ID_KEY)
    worker_wait = asyncio.create_task(wait_for_config_migration(store))
    assert not (await asyncio.wait([worker_wait], timeout=0.1))[0]

    await config_steps.run_steps("start: A B")

    await asyncio.wait_for(worker_wait, 30)
    assert await store.get(FORMAT_VERSION_KEY) == b"%d" % FORMAT_VERSION
    assert (store_id := await store.get(STORE_ID_KEY)) != old_store_id
    # The new id is not taken for a restore, after which an edit of an applied config would be ignored.
    await config_steps.run_steps("start: A B C")
    assert (await config_steps.read_stored_config()).chains == parse_notation("A B C").chains
    assert await store.get(STORE_ID_KEY) == store_id


async def test_prune_refuses_a_store_whose_config_is_not_migrated(tmp_path):
    copy_fixture("store_format_1", tmp_path)
    async with create_metadata_store(get_embedded_locations(tmp_path / "data").metadata) as store:
        with pytest.raises(ChainfillError, match="Restart it with this version"):
            await _prune_events(store, is_confirmed=True, waits=False, deletes_inherited=False)


async def test_prune_refuses_a_restored_store_whose_config_is_not_migrated(store):
    await restore_backup(store, read_backup("started"))
    with pytest.raises(ChainfillError, match="Restart it with this version"):
        await _prune_events(store, is_confirmed=True, waits=False, deletes_inherited=False)


@pytest.mark.parametrize("steps", ["start: A", "start: A; restore; start: A", "start: A; upgrade"])
async def test_wrong_secret_changes_nothing(config_steps, store, steps):
    await config_steps.run_steps(f"{steps}; apply: A B a/applied")
    items = await store.get_prefix("config")
    await config_steps.run_steps("lose_secret")
    for step in ("start: A", "replace y: A", "apply: A"):
        with pytest.raises(WrongSecretError):
            await config_steps.run_steps(step)
    with pytest.raises(WrongSecretError):
        await config_steps.open_active_config()
    for can_lead in (False, True):
        with pytest.raises(WrongSecretError):
            await check_secret(store, config_steps.secret, can_lead)
    assert await store.get_prefix("config") == items


async def test_only_a_coordinator_gives_a_restored_store_another_secret(config_steps, store):
    await config_steps.run_steps("start: A; restore; lose_secret")
    waiting = asyncio.create_task(check_secret(store, config_steps.secret, can_lead=False))
    await check_secret(store, config_steps.secret, can_lead=True)
    assert not (await asyncio.wait([waiting], timeout=0.3))[0]
    await config_steps.run_steps("start: A")
    await asyncio.wait_for(waiting, 30)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("puts", "expected_message"),
    [
        ({LEADER_KEY: b'{"node":"b","url":"","term":1}'}, "The leader b uses protocol version 1"),
        ({}, "The leader has another secret"),
    ],
    ids=["version", "secret"],
)
async def test_node_waits_until_an_incompatible_leader_stops(store, caplog, puts, expected_message):
    await start_node(store, "b", FILE_CONFIG, SECRET if puts else "another secret")
    counter = itertools.count()

    async def send_heartbeat():
        await store.transact({}, {**puts, HEARTBEAT_KEY: b"%d" % next(counter)})
        return expected_message in caplog.text

    await send_heartbeat()
    waiting = asyncio.create_task(wait_for_compatible_leader(store, SECRET))
    await wait_until_async(send_heartbeat, "the message")
    assert not waiting.done()
    await asyncio.wait_for(waiting, 60)


def test_worker_and_leader_of_different_versions_refuse_each_other(testbed):
    cluster = NodeCluster(testbed, peer_count=1, roles="metadata,coordinator")
    leader, worker = cluster.start().peers[0], cluster.add_node("worker")
    # Only the worker process differs, as if it had been running since before the leader's upgrade.
    (testbed.directory / "sitecustomize.py").write_text(
        "from chainfill.worker import coordinator_client\ncoordinator_client.PROTOCOL_VERSION = 99\n"
    )
    worker.environment["PYTHONPATH"] = str(testbed.directory)

    worker.start().wait_for_log("The coordinator n0/coordinator uses protocol version")
    leader.wait_for_log("The worker at 127.0.0.1 uses protocol version 99")
    for entry in leader.list_processes() + worker.list_processes():
        assert "CHAINFILL_SECRET" not in psutil.Process(entry["pid"]).environ()


async def test_new_node_does_not_rewrite_the_config(config_steps, store):
    await config_steps.run_steps("start x: x1")
    content = await store.get(CONFIG_KEY)
    await config_steps.run_steps("start y: y1; start y: y1; start x: x1")
    assert await store.get(CONFIG_KEY) == content


async def test_concurrent_edits_publish_one_file_whole(config_steps, caplog):
    await config_steps.run_steps("start x: A; start y: A; start z: A")
    edits = {"x": "X x", "y": "Y y", "z": "Z z"}
    await asyncio.gather(*(config_steps.run_steps(f"start {node}: {text}") for node, text in edits.items()))
    chain = (await config_steps.read_stored_config()).chains["main"]
    assert [source.name.lower() for source in chain.definition.sources] == [chain.endpoints[0].label[0]]
    assert caplog.text.count("changed the stored config") == 1
