"""States in which the stored metadata lacks the evidence for the right decision."""

import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import get_prefix_range
from chainfill.metastore.stored_config import CONFIG_KEY, build_config_value, decode_config
from chainfill.settings import SqliteLocation
from chainfill.supervisor.joining import FILE_REVISION_PREFIX
from tests.end_to_end.test_key_rotation import SOURCE
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.supervisor.test_config_edits import EDITS, assert_stored_config, remove_revisions
from tests.supervisor.test_edit_order import format_endpoints, start_replacement
from tests.supervisor.test_joining import (
    EDITED_CONFIG,
    KEY,
    ROTATED_CONFIG,
    apply_text,
    read_sources_and_urls,
    start_node,
)


def mark_known_limit(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


@mark_known_limit("store format 2 has no record of applied URLs")
async def test_upgrade_does_not_revert_a_url_that_the_previous_release_applied(store):
    await start_node(store, "a", FILE_CONFIG)
    for text in (ROTATED_CONFIG, APPLIED_CONFIG):
        await apply_text(store, text)
    stored = decode_config(KEY, await store.get(CONFIG_KEY))
    stored.providers.revision, stored.providers.value_revisions = 0, {}
    puts = {CONFIG_KEY: await build_config_value(store, KEY, stored)}
    await store.transact({}, puts, [get_prefix_range(FILE_REVISION_PREFIX)])
    await start_node(store, "a", ROTATED_CONFIG)
    await assert_stored_config(store, APPLIED_CONFIG)


@mark_known_limit("nothing orders the edit and the second apply if the node is down during both")
async def test_edit_counts_after_its_config_was_applied_and_undone_during_a_downtime(store):
    await start_node(store, "a", FILE_CONFIG)
    for text in (EDITED_CONFIG, FILE_CONFIG):
        await apply_text(store, text)
    await start_node(store, "a", EDITED_CONFIG)
    await assert_stored_config(store, EDITED_CONFIG)


@mark_known_limit(
    "a node with an ephemeral directory cannot be told from a replacement with an outdated file"
)
@EDITS
async def test_node_with_an_ephemeral_directory_makes_and_reverts_edits(store, original, edited):
    for text in (original, edited) * 2:
        await start_replacement(store, text)
        await assert_stored_config(store, text)


@mark_known_limit("a chain's definition is merged as a whole")
async def test_new_directory_adds_a_source_beside_a_skipped_removal(store):
    for text in (FILE_CONFIG + SOURCE.format("Removed"), FILE_CONFIG + SOURCE.format("Added")):
        await start_replacement(store, text)
    assert "Added" in (await read_sources_and_urls(store))[0]


@mark_known_limit("store format 2 has no record of replaced keys, so the rotated key may be a revoked one")
async def test_new_directory_replaces_an_applied_key_after_the_upgrade(store):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, FILE_CONFIG)
    await remove_revisions(store, SECRET)
    await start_replacement(store, ROTATED_CONFIG)
    await assert_stored_config(store, ROTATED_CONFIG)


@mark_known_limit("a key that the cluster never had cannot be told from a rotated one")
async def test_outdated_key_that_was_never_published_does_not_count_on_a_replacement(store):
    await start_node(store, "a", ROTATED_CONFIG)
    await apply_text(store, ROTATED_CONFIG)
    await start_replacement(store, FILE_CONFIG)
    await assert_stored_config(store, ROTATED_CONFIG)


@mark_known_limit("without an apply, a file's rpc_urls replace the stored ones as a whole")
async def test_new_directory_removes_no_endpoint_that_was_never_applied(store):
    await start_node(store, "a", format_endpoints("a/0 b/0"))
    await start_replacement(store, format_endpoints("a/0"))
    await assert_stored_config(store, format_endpoints("a/0 b/0"))
