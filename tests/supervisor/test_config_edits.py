"""Which edits of a node's file count, and whose URLs each node uses afterwards."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.cli.prune import _prune_events
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.backup import Backup
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import LEADER_KEY, acquire_leadership
from chainfill.metastore.legacy_config import LEGACY_DIGEST_PREFIX
from chainfill.metastore.store import FORMAT_VERSION_KEY, get_prefix_range
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    FILE_KEY_PREFIX,
    build_config_value,
    decode_config,
    read_definitions,
)
from chainfill.model.config.loader import parse_config
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import SqliteLocation
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import get_embedded_locations, load_local_secret
from chainfill.supervisor.joining import (
    FILE_REVISION_PREFIX,
    publish_file,
    wait_for_config_migration,
)
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_key_rotation import CONTRACT, SOURCE
from tests.end_to_end.test_store_fixture import copy_fixture
from tests.fixtures.config_0_1_0 import create_backups
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.harness.scripted_chain import build_log
from tests.supervisor.test_joining import (
    APPLIED_URL,
    EDITED_CONFIG,
    KEY,
    NEW_URL,
    OLD_URL,
    OTHER_CHAIN,
    ROTATED_CONFIG,
    apply_text,
    read_sources_and_urls,
    start_node,
)


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


def replace_hosts(text, hosts):
    return text.replace(f'["{OLD_URL}"]', str([f"https://{host}" for host in hosts.split()]))


async def read_active_chain(store, text, key=KEY):
    active = await ActiveConfig.open(store, SimpleNamespace(config_key=key), parse_config(text, Path()))
    chain = active.config.chains["main"]
    hosts = " ".join(endpoint.url.removeprefix("https://") for endpoint in chain.endpoints)
    return [source.name for source in chain.definition.sources], hosts


@pytest.mark.parametrize(
    "edited", [EDITED_CONFIG, ROTATED_CONFIG, OTHER_CHAIN], ids=["source", "url", "chain"]
)
async def test_edit_that_was_applied_does_not_revert_a_later_apply(store, edited):
    for node in "ab":
        await start_node(store, node, FILE_CONFIG)
    await apply_text(store, edited)
    await apply_text(store, APPLIED_CONFIG)
    for node in "ab":
        await start_node(store, node, edited)
        assert list(await read_definitions(store)) == ["main"]
        assert await read_sources_and_urls(store) == (["First", "Applied"], [OLD_URL, APPLIED_URL])


async def test_edit_that_another_node_has_replaced_does_not_revert_a_later_apply(store):
    for node in "ab":
        await start_node(store, node, FILE_CONFIG)
    await start_node(store, "a", EDITED_CONFIG)
    await start_node(store, "a", FILE_CONFIG.replace("First", "Later"))
    await apply_text(store, APPLIED_CONFIG)
    await start_node(store, "b", EDITED_CONFIG)
    assert (await read_sources_and_urls(store))[0] == ["First", "Applied"]


async def test_new_edits_count_beside_and_after_an_applied_one(store):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, EDITED_CONFIG)
    await apply_text(store, APPLIED_CONFIG)
    await start_node(store, "a", EDITED_CONFIG.replace(OLD_URL, NEW_URL))
    assert await read_sources_and_urls(store) == (["First", "Applied"], [NEW_URL, APPLIED_URL])
    await start_node(store, "a", ROTATED_CONFIG)
    assert await read_sources_and_urls(store) == (["First"], [NEW_URL, APPLIED_URL])


@pytest.mark.parametrize(
    ("edits", "expected"),
    [
        (["a1 a2"], "b1 b2"),
        (["new a1 a2"], "new b1 b2"),
        (["a2"], "b2"),
        (["a1 a2 new", "a2 new x y"], "b2 new x y"),
    ],
)
async def test_nodes_keep_their_own_urls_after_the_edit_of_another(store, edits, expected):
    await start_node(store, "a", replace_hosts(FILE_CONFIG, "a1 a2"))
    await start_node(store, "b", own_file := replace_hosts(FILE_CONFIG, "b1 b2"))
    for hosts in edits:
        await start_node(store, "a", replace_hosts(EDITED_CONFIG, hosts))
    assert await read_active_chain(store, own_file) == (["Edited"], expected)


async def test_own_urls_are_not_used_for_another_chain_id(store):
    await start_node(store, "a", replace_hosts(FILE_CONFIG.replace("= 1", "= 2"), "a1"))
    assert await read_active_chain(store, replace_hosts(FILE_CONFIG, "b1")) == (["First"], "a1")


async def test_process_with_another_secret_follows_the_stored_sources(store):
    await start_node(store, "a", APPLIED_CONFIG)
    active_chain = await read_active_chain(store, replace_hosts(FILE_CONFIG, "b1"), bytes(32))
    assert active_chain == (["First", "Applied"], "b1")


async def test_backup_of_the_first_release_keeps_its_sources_under_a_new_secret(tmp_path):
    copy_fixture(1, tmp_path)
    text = (tmp_path / "chainfill.toml").read_text().replace("PROVIDER_URL", OLD_URL)
    async with create_metadata_store(get_embedded_locations(tmp_path / "data").metadata) as store:
        await start_node(store, "node0", text.rpartition("[sources.")[0], "a new secret")
        [definition] = (await read_definitions(store)).values()
    assert definition.version == parse_config(text, Path()).chains["sim"].definition.version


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
    apply_config(testbed, original, config + SOURCE.format("Pong") + other_config, "--wait")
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


async def test_replacement_machine_with_an_outdated_file_reverts_nothing(store):
    await start_node(store, "a", FILE_CONFIG)
    await start_node(store, "a", EDITED_CONFIG + OTHER_CHAIN)
    await publish_file(store, SECRET, "a", parse_config(FILE_CONFIG, Path()).chains, is_new_directory=True)
    assert list(await read_definitions(store)) == ["main", "other"]
    assert (await read_sources_and_urls(store))[0] == ["Edited"]


async def test_migration_of_the_config_fences_the_first_release(store):
    backup = Backup.decode(Path(create_backups.__file__).with_name("applied.backup").read_bytes())
    old_leader = {LEADER_KEY: b'{"node":"b","url":"http://b","term":7}'}
    await store.transact({}, {**backup.items, **old_leader, FORMAT_VERSION_KEY: b"1"})
    worker_wait = asyncio.create_task(wait_for_config_migration(store))
    assert not (await asyncio.wait([worker_wait], timeout=0.3))[0]

    await start_node(store, "a", FILE_CONFIG)

    await asyncio.wait_for(worker_wait, 30)
    assert not await store.transact(old_leader, {"log/chain/head": b"1"})
    assert b'"url"' not in await store.get(LEADER_KEY)
    assert (await acquire_leadership(store, "a", "url")).term == 8


EDITS = pytest.mark.parametrize(
    ("original", "edited"),
    [(FILE_CONFIG, EDITED_CONFIG), (FILE_CONFIG, ROTATED_CONFIG), (FILE_CONFIG + OTHER_CHAIN, FILE_CONFIG)],
    ids=["source", "url", "removal"],
)


async def assert_stored_config(store, text):
    assert decode_config(KEY, await store.get(CONFIG_KEY)).chains == parse_config(text, Path()).chains


@EDITS
@pytest.mark.parametrize("rollout_order", ["ab", "ba"])
async def test_edit_is_rolled_out_after_its_rollback_on_one_node(store, original, edited, rollout_order):
    for node, text in zip("abaa", (original, original, edited, original), strict=True):
        await start_node(store, node, text)
    for node in rollout_order:
        await start_node(store, node, edited)
    await assert_stored_config(store, edited)


@EDITS
async def test_edit_is_repeated_after_its_rollback_by_apply(store, original, edited):
    for text in (original, edited):
        await start_node(store, "a", text)
    await apply_text(store, original)
    for text in (original, edited):
        await start_node(store, "a", text)
        await assert_stored_config(store, text)


async def remove_revisions(store, secret):
    """Store format 2 had no revisions. Return the name of the only node."""
    key = derive_config_key(secret)
    [(file_key, _)] = await store.get_prefix(FILE_KEY_PREFIX)
    stored = decode_config(key, await store.get(CONFIG_KEY))
    stored.providers.revision, stored.providers.value_revisions = 0, {}
    puts = {CONFIG_KEY: await build_config_value(store, key, stored)}
    await store.transact({}, puts, [get_prefix_range(FILE_REVISION_PREFIX)])
    return file_key.removeprefix(FILE_KEY_PREFIX)


async def test_upgrade_applies_an_edit_back_to_an_earlier_config(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    first, second = (chain.format_config("main") + SOURCE.format(name) for name in ("First", "Second"))
    config_path = testbed.write_config(first)
    indexer = testbed.create_indexer(config_path)
    indexer.start().wait_for_watermark(100)
    indexer.stop()
    config_path.write_text(second)
    indexer.start().wait_for_watermark(100)
    apply_config(testbed, indexer, second, "--wait")
    indexer.stop()
    secret = load_local_secret(indexer.data_directory)
    async with create_metadata_store(get_embedded_locations(indexer.data_directory).metadata) as store:
        await start_node(store, await remove_revisions(store, secret), first, secret)

        assert [source.name for source in (await read_definitions(store))["main"].sources] == ["First"]


async def test_upgrade_does_not_revert_an_apply_of_the_previous_release(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    texts = [
        chain.format_config("main") + SOURCE.format(name) for name in ("First", "Second", "Third", "Fourth")
    ]
    indexer = testbed.create_indexer(testbed.write_config(texts[0]))
    indexer.start().wait_for_watermark(100)
    for text in texts[1:3]:
        apply_config(testbed, indexer, text, "--wait")
    indexer.stop()
    secret = load_local_secret(indexer.data_directory)
    async with create_metadata_store(get_embedded_locations(indexer.data_directory).metadata) as store:
        node_name = await remove_revisions(store, secret)

        for text, expected_source in [(texts[1], "Third"), (texts[3], "Fourth")]:
            await start_node(store, node_name, text, secret)
            assert [source.name for source in (await read_definitions(store))["main"].sources] == [
                expected_source
            ]


@EDITS
async def test_edit_counts_if_a_restart_has_shown_it_to_be_newer_than_its_apply(store, original, edited):
    await start_node(store, "a", original)
    for text in (edited, original):
        await apply_text(store, text)
    for text in (original, edited):
        await start_node(store, "a", text)
    await assert_stored_config(store, edited)


async def test_second_node_keeps_the_first_releases_sources_under_a_new_secret(tmp_path):
    copy_fixture(1, tmp_path)
    text = (tmp_path / "chainfill.toml").read_text().replace("PROVIDER_URL", OLD_URL)
    async with create_metadata_store(get_embedded_locations(tmp_path / "data").metadata) as store:
        await store.transact({}, {LEGACY_DIGEST_PREFIX + "node1": bytes(32)})
        for node in ("node0", "node1"):
            await start_node(store, node, text.rpartition("[sources.")[0], "a new secret")
        [definition] = (await read_definitions(store)).values()
    assert definition.version == parse_config(text, Path()).chains["sim"].definition.version


async def test_prune_refuses_a_store_whose_config_is_not_migrated(tmp_path):
    copy_fixture(1, tmp_path)
    async with create_metadata_store(get_embedded_locations(tmp_path / "data").metadata) as store:
        with pytest.raises(ChainfillError, match="Restart it with this version"):
            await _prune_events(store, is_confirmed=True, waits=False, deletes_inherited=False)
