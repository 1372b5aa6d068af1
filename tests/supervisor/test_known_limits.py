"""States in which the stored metadata lacks the evidence for the right decision."""

from pathlib import Path

import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import get_prefix_range
from chainfill.metastore.stored_config import CONFIG_KEY, build_config_value, decode_config
from chainfill.model.config.loader import parse_config
from chainfill.settings import SqliteLocation
from chainfill.supervisor.joining import FILE_REVISION_PREFIX, publish_file
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.supervisor.test_config_edits import assert_stored_config
from tests.supervisor.test_joining import EDITED_CONFIG, KEY, ROTATED_CONFIG, apply_text, start_node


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


@mark_known_limit("the replacement cannot be told from a node with an ephemeral directory")
async def test_outdated_file_that_was_never_published_does_not_count_on_a_replacement(store):
    for text in (EDITED_CONFIG, FILE_CONFIG):
        await publish_file(store, SECRET, "a", parse_config(text, Path()).chains, is_new_directory=True)
    await assert_stored_config(store, EDITED_CONFIG)
