"""A running node orders the edits of its file and the `apply` commands. A replacement reverts nothing."""

import asyncio
import json
import shutil
from pathlib import Path

import pytest

from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.metastore.backup import Backup, create_backup, restore_backup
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
from chainfill.supervisor.data_directory import get_embedded_locations, hash_config_file, load_local_secret
from chainfill.supervisor.file_observer import OBSERVATION_PREFIX, FileObservation
from chainfill.supervisor.joining import publish_file
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.end_to_end.test_key_rotation import SOURCE
from tests.fixtures.config_0_1_0 import create_backups
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.harness.waiting import wait_until_async
from tests.supervisor import nodes
from tests.supervisor.test_config_edits import (
    EDITS,
    assert_stored_config,
    read_active_chain,
    remove_revisions,
)
from tests.supervisor.test_joining import (
    EDITED_CONFIG,
    NEW_URL,
    OLD_URL,
    OTHER_CHAIN,
    ROTATED_CONFIG,
    apply_text,
    read_chain,
    read_sources_and_urls,
    start_node,
)

NODE_KEY = derive_config_key(nodes.SECRET)
VARIABLE_CONFIG = FILE_CONFIG.replace("old-key", "${PROVIDER_KEY}")
REMOVALS = pytest.mark.parametrize("addition", [SOURCE.format("Added"), OTHER_CHAIN], ids=["source", "chain"])


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


def format_endpoints(entries, first_option=""):
    """`entries` has the form HOST/PATH#HEADER."""
    tables = []
    for entry in entries.split():
        url, _, header = entry.replace("/", ".invalid/").partition("#")
        options = f', headers = {{ x-key = "{header}" }}' * bool(header) + first_option * (not tables)
        tables.append(f'{{ url = "https://{url}"{options} }}')
    return FILE_CONFIG.replace(f'"{OLD_URL}"', ", ".join(tables))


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


async def start_replacement(store, text, node="a"):
    await publish_file(store, SECRET, node, parse_config(text, Path()).chains, is_new_directory=True)


async def restore_in_place(store):
    backup = await create_backup(store)
    await store.transact({}, {}, [("\0", "\U0010ffff")])
    await restore_backup(store, backup)


@pytest.mark.parametrize("dependency", ["abi", "variable"])
async def test_revert_counts_although_the_replaced_file_no_longer_loads(testbed, monkeypatch, dependency):
    abi_path = testbed.directory / "pair.json"
    abi_path.write_text(json.dumps(["event Sync(uint256 value)"]))
    monkeypatch.setenv("REMOVED_URL", "https://a.invalid/removed-key")
    reverted_text = EDITED_CONFIG.replace("old-key", "new-key")
    replaced_text = {
        "abi": EDITED_CONFIG + f'[sources.Pair]\nabi = "{abi_path}"\nchains.main = {{ addresses = "*" }}\n',
        "variable": FILE_CONFIG.replace(OLD_URL, "${REMOVED_URL}"),
    }[dependency]
    path = testbed.write_config(FILE_CONFIG)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        for text in (reverted_text, replaced_text):
            await apply_and_wait(store, text, path)
        node.kill()
        path.write_text(reverted_text)
        abi_path.unlink()
        monkeypatch.delenv("REMOVED_URL")
        node.environment.pop("REMOVED_URL", None)
        await start_real_node(node)
        await assert_node_config(store, reverted_text)


async def test_applied_file_is_observed_after_applies_of_other_files(testbed):
    path = testbed.write_config(FILE_CONFIG)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        await apply_and_wait(store, FILE_CONFIG.replace("First", "Own"), path)
        for text in (EDITED_CONFIG, APPLIED_CONFIG):
            await apply_and_wait(store, text)
        node.kill()
        path.write_text(EDITED_CONFIG)
        await start_real_node(node)
        assert (await read_definitions(store))["main"].sources[0].name == "Edited"


@pytest.mark.parametrize(
    ("started", "edited", "applied"),
    [
        ("a/0", "a/1", "a/2"),
        ("a/0", "a/0 b/1", "a/0"),
        ("a/0", "a/0 b/1", "a/0 b/2"),
        ("a/0", "b/1", "b/2"),
        ("a/0", "a/0 b/1#first", "a/0 b/1#second"),
        ("a/0#first", "a/0#second", "a/0#third"),
        ("a/0 b/1", "a/0", "a/0 b/2"),
    ],
)
async def test_edited_option_does_not_repeat_an_applied_edit_of_the_endpoints(
    store, started, edited, applied
):
    option = ", max_requests_per_second = 50"
    await start_node(store, "a", format_endpoints(started))
    for entries in (edited, applied):
        await apply_text(store, format_endpoints(entries))
    await start_node(store, "a", format_endpoints(edited, option))
    await assert_stored_config(store, format_endpoints(applied, option))


@REMOVALS
@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_replacement_removes_nothing_that_the_previous_release_added(store, addition, is_upgraded):
    for text in (FILE_CONFIG, FILE_CONFIG + addition):
        await start_node(store, "a", text)
    await remove_revisions(store, SECRET)
    if is_upgraded:
        await start_node(store, "a", FILE_CONFIG + addition)
    await start_replacement(store, FILE_CONFIG)
    await assert_stored_config(store, FILE_CONFIG + addition)


async def test_replacement_adds_no_source_that_the_previous_release_removed(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    current_text = chain.format_config("main") + SOURCE.format("First")
    outdated_text = current_text + SOURCE.format("Removed")
    indexer = testbed.start_indexer(testbed.write_config(outdated_text))
    indexer.wait_for_watermark(100)
    indexer.stop()
    secret = load_local_secret(indexer.data_directory)
    async with create_metadata_store(get_embedded_locations(indexer.data_directory).metadata) as store:
        await start_node(store, "node0", current_text, secret)
        await remove_revisions(store, secret)
        await publish_file(store, secret, "node0", parse_config(outdated_text, Path()).chains, True)
        assert [source.name for source in (await read_definitions(store))["main"].sources] == ["First"]


@REMOVALS
async def test_replacement_with_the_current_file_does_not_let_the_next_one_remove(store, addition):
    await start_node(store, "a", FILE_CONFIG)
    for text in (EDITED_CONFIG, EDITED_CONFIG + addition):
        await apply_text(store, text)
    for text in (EDITED_CONFIG + addition, EDITED_CONFIG):
        await start_replacement(store, text)
    await assert_stored_config(store, EDITED_CONFIG + addition)


@REMOVALS
async def test_replacements_of_a_persistent_node_only_add(store, addition, caplog):
    for text in (FILE_CONFIG, EDITED_CONFIG):
        await start_node(store, "a", text)
    for text in (EDITED_CONFIG + addition, EDITED_CONFIG, FILE_CONFIG.replace("First", "Unpublished")):
        await start_replacement(store, text)
        await assert_stored_config(store, EDITED_CONFIG + addition)
    assert "main in the file of a is skipped, because the node has a new data directory" in caplog.text


@REMOVALS
@pytest.mark.parametrize("is_new_directory", [False, True])
async def test_only_the_first_start_after_a_restore_removes_nothing(store, addition, is_new_directory):
    async def start_with_file(text):
        await publish_file(store, SECRET, "a", parse_config(text, Path()).chains, is_new_directory)

    for text in (FILE_CONFIG, FILE_CONFIG + addition):
        await start_with_file(text)
    for _ in range(2):
        await restore_in_place(store)
        for text in (FILE_CONFIG, FILE_CONFIG + addition):
            await start_with_file(text)
            await assert_stored_config(store, FILE_CONFIG + addition)
    await restore_in_place(store)
    await start_with_file(FILE_CONFIG + addition)
    await start_node(store, "a", FILE_CONFIG)
    await assert_stored_config(store, FILE_CONFIG)


@pytest.mark.parametrize(
    ("narrow", "wide"),
    [
        ({"events": '["A()"]'}, {"events": '["A()", "B()"]'}),
        ({"addresses": f'["0x{"1" * 40}"]'}, {"addresses": f'["0x{"1" * 40}", "0x{"2" * 40}"]'}),
        ({"start_block": 9}, {"start_block": 1}),
        ({"end_block": 100}, {"end_block": 200}),
    ],
    ids=["event", "address", "start_block", "end_block"],
)
async def test_start_after_a_restore_widens_a_source_but_does_not_narrow_it(store, narrow, wide):
    def format_config(events='["A()"]', addresses='"*"', start_block=0, end_block=100):
        return FILE_CONFIG.replace("chain_id", f"end_block = {end_block}\nchain_id") + (
            f"[sources.Pair]\nevents = {events}\n"
            f"chains.main = {{ addresses = {addresses}, start_block = {start_block} }}\n"
        )

    await start_node(store, "a", format_config(**narrow))
    for text in (
        format_config(**wide),
        format_config(**narrow) + SOURCE.format("Added"),
    ):
        await restore_in_place(store)
        await start_node(store, "a", text)
        await assert_stored_config(store, format_config(**wide))


async def test_skipped_chain_id_contributes_no_urls(store):
    await start_node(store, "a", FILE_CONFIG)
    await restore_in_place(store)
    await start_node(store, "a", FILE_CONFIG.replace("= 1", "= 2").replace(OLD_URL, "https://b.invalid"))
    await assert_stored_config(store, FILE_CONFIG)


@REMOVALS
async def test_replacement_with_a_rotated_key_does_not_let_the_next_one_remove(store, addition):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, FILE_CONFIG + addition)
    await start_replacement(store, ROTATED_CONFIG + addition)
    await start_node(store, "a", ROTATED_CONFIG + addition)
    await start_replacement(store, FILE_CONFIG)
    await assert_stored_config(store, ROTATED_CONFIG + addition)


async def test_outdated_file_that_was_never_published_does_not_count_on_a_replacement(store):
    for text in (EDITED_CONFIG, FILE_CONFIG):
        await start_replacement(store, text)
    await assert_stored_config(store, EDITED_CONFIG)


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_new_directories_add_sources_before_and_after_an_applied_removal(store, is_upgraded):
    def format_config(names):
        return FILE_CONFIG + "".join(map(SOURCE.format, names))

    await start_replacement(store, format_config("A"))
    if is_upgraded:
        await remove_revisions(store, SECRET)
    for names in ("AB", "A"):
        await start_replacement(store, format_config(names))
        await assert_stored_config(store, format_config("AB"))
    await apply_text(store, format_config("A"))
    for names in ("A", "AC", "ACD"):
        await start_replacement(store, format_config(names))
        await assert_stored_config(store, format_config(names))


@pytest.mark.parametrize("node", ["a", "b"])
async def test_chain_id_that_was_skipped_is_later_published_with_its_urls(store, node):
    moved_text = FILE_CONFIG.replace("= 1", "= 2").replace(OLD_URL, "https://b.invalid")
    for name in "ab":
        await start_node(store, name, FILE_CONFIG)
    await apply_text(store, APPLIED_CONFIG)
    await restore_in_place(store)
    await start_node(store, "b", FILE_CONFIG)
    await start_node(store, "a", moved_text)
    await start_node(store, node, moved_text + SOURCE.format("Added"))
    await assert_stored_config(store, moved_text + SOURCE.format("Added"))


async def test_endpoint_removal_that_a_new_directory_has_skipped_counts_on_another_node(store):
    first, second, third = (FILE_CONFIG.replace("a.invalid", f"{host}.invalid") for host in "abc")
    for node in "ab":
        await start_node(store, node, first)
    await apply_text(store, second)
    for text in (second, third):
        await start_replacement(store, text)
        await start_node(store, "b", text)
    await assert_stored_config(store, third)


@pytest.mark.parametrize("key_field", ["url", "header"])
@pytest.mark.parametrize("is_restored", [False, True])
async def test_key_that_may_predate_the_history_replaces_no_applied_key(
    store, caplog, key_field, is_restored
):
    def format_config(*keys):
        template = {
            "url": '"https://a.invalid/KEY"',
            "header": '{ url = "https://a.invalid", headers = { x-key = "KEY" } }',
        }[key_field]
        return FILE_CONFIG.replace(f'"{OLD_URL}"', ", ".join(template.replace("KEY", key) for key in keys))

    for key in ("revoked", "valid"):
        await start_node(store, "a", format_config(key))
    await apply_text(store, format_config("valid"))
    await remove_revisions(store, SECRET)
    if is_restored:
        await restore_in_place(store)
    await publish_file(
        store, SECRET, "a", parse_config(format_config("revoked"), Path()).chains, not is_restored
    )
    await assert_stored_config(store, format_config("valid", "revoked"))
    assert "main in the file of a is skipped" in caplog.text
    await start_node(store, "a", format_config("valid"))
    await assert_stored_config(store, format_config("valid"))


async def test_key_that_a_new_directory_has_added_replaces_the_old_one_on_another_node(store):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, FILE_CONFIG)
    await remove_revisions(store, SECRET)
    await start_node(store, "b", FILE_CONFIG)
    await start_replacement(store, ROTATED_CONFIG)
    assert await read_sources_and_urls(store) == (["First"], [OLD_URL, NEW_URL])
    await start_node(store, "b", ROTATED_CONFIG)
    await assert_stored_config(store, ROTATED_CONFIG)


async def test_renamed_variable_does_not_restore_a_replaced_key(testbed):
    path = testbed.write_config(VARIABLE_CONFIG)
    [node] = nodes.NodeCluster(testbed, peer_count=1, config_path=path).peers
    node.environment["PROVIDER_KEY"] = "first"
    await start_real_node(node)
    async with create_metadata_store(node.stores.metadata) as store:
        for provider_key in ("second", "third"):
            await apply_and_wait(store, FILE_CONFIG.replace("old-key", provider_key))
        node.kill()
        del node.environment["PROVIDER_KEY"]
        node.environment["RENAMED_KEY"] = "second"
        path.write_text(VARIABLE_CONFIG.replace("PROVIDER_KEY", "RENAMED_KEY"))
        await start_real_node(node)
        await assert_node_config(store, FILE_CONFIG.replace("old-key", "third"))


async def test_start_after_the_restore_of_a_first_release_backup_removes_nothing(store):
    content = Path(create_backups.__file__).with_name("started.backup").read_bytes()
    await restore_backup(store, Backup.decode(content))
    await start_node(store, "a", EDITED_CONFIG)
    assert [source.name for source in (await read_chain(store)).definition.sources] == ["First"]


async def test_upgrade_with_the_applied_file_keeps_the_applied_urls_in_use(store):
    await start_node(store, "a", ROTATED_CONFIG)
    await apply_text(store, applied_text := ROTATED_CONFIG + SOURCE.format("Added"))
    await start_node(store, await remove_revisions(store, SECRET), applied_text)
    await start_replacement(store, FILE_CONFIG)
    assert "a.invalid/new-key" in (await read_active_chain(store, FILE_CONFIG))[1]


@pytest.mark.parametrize("is_new_directory", [False, True])
@pytest.mark.parametrize("provider_key", ["new-key", "third-key"])
async def test_added_source_keeps_the_applied_urls_in_use(store, is_new_directory, provider_key):
    for node in "ab":
        await start_node(store, node, FILE_CONFIG)
    await apply_text(store, ROTATED_CONFIG)
    text = FILE_CONFIG.replace("old-key", provider_key) + SOURCE.format("Added")
    await publish_file(store, SECRET, "a", parse_config(text, Path()).chains, is_new_directory)
    assert await read_active_chain(store, FILE_CONFIG) == (["First", "Added"], f"a.invalid/{provider_key}")


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("applied", "outdated"),
    [
        (FILE_CONFIG.replace("chain_id", "finality_depth = 300\nchain_id"), FILE_CONFIG),
        (FILE_CONFIG.replace("chain_id", "chunk_size = 500\nchain_id"), FILE_CONFIG),
        (format_endpoints("a/0 a/1"), format_endpoints("a/0")),
        (format_endpoints("a/0 b/0"), format_endpoints("b/0")),
        (format_endpoints("a/0#key"), format_endpoints("a/0")),
        (format_endpoints("a/0", ", max_requests_per_second = 5"), format_endpoints("a/0")),
    ],
    ids=["finality_depth", "chunk_size", "endpoint", "host", "headers", "rate limit"],
)
async def test_outdated_file_removes_no_option_or_applied_endpoint(
    store, caplog, applied, outdated, is_restored
):
    for node in "ab":
        await start_node(store, node, applied)
    await apply_text(store, applied)
    if is_restored:
        await restore_in_place(store)
    await publish_file(store, SECRET, "a", parse_config(outdated, Path()).chains, not is_restored)
    await assert_stored_config(store, applied)
    assert "main in the file of a is skipped" in caplog.text
    for text in (applied, outdated):
        await start_node(store, "b", text)
    await assert_stored_config(store, outdated)


@pytest.mark.parametrize(
    ("applied", "current", "expected"),
    [("a/0#key", "a/key", "a/key"), ("a/0 b/0", "a/1", "a/1 b/0"), ("a/0", "b/0", "a/0 b/0")],
)
async def test_new_directory_rotates_and_adds_applied_endpoints(store, applied, current, expected):
    await start_node(store, "a", format_endpoints(applied))
    await apply_text(store, format_endpoints(applied))
    await start_replacement(store, format_endpoints(current))
    await assert_stored_config(store, format_endpoints(expected))


@pytest.mark.parametrize(
    ("started", "applies", "edited", "expected"),
    [
        ("a/0#1 a/0#2", ["a/0#1 a/0#2"], "a/0#3 a/0#2", "a/0#3 a/0#2"),
        ("a/0#1 a/0#2", ["a/0#1 a/0#2"], "a/0#1 a/0#3", "a/0#1 a/0#3"),
        ("a/0#1 a/0#2", ["a/0#1 a/0#2"], "a/0#3 a/0#4", "a/0#3 a/0#4"),
        ("a/0#1 a/0#2", ["a/0#1 a/0#2"], "a/1#1 a/1#2", "a/1#1 a/1#2"),
        ("a/0#1 a/0#2", ["a/0#1 a/0#2"], "a/0#2", "a/0#2"),
        ("a/0#1 a/0#2", ["a/0#1 a/0#3"], "a/0#4 a/0#2", "a/0#4 a/0#3"),
        ("a/0#1", ["a/0#2 a/0#1"], "a/0#3", "a/0#2 a/0#3"),
        ("a/0#1", ["a/0#1"], "a/0#1 a/0#2", "a/0#1 a/0#2"),
        ("a/0#1", ["a/0#1 a/0#2", "a/0#1 b/0"], "a/0#1 a/0#2 c/0", "a/0#1 b/0 c/0"),
        ("a/0#1", ["a/0#1 a/0#2", "a/0#1 a/0#3"], "a/0#1 a/0#2 c/0", "a/0#1 a/0#3 c/0"),
    ],
)
async def test_endpoints_with_one_url_are_edited_separately(store, started, applies, edited, expected):
    await start_node(store, "a", format_endpoints(started))
    for entries in applies:
        await apply_text(store, format_endpoints(entries))
    await start_node(store, "a", format_endpoints(edited))
    await assert_stored_config(store, format_endpoints(expected))
