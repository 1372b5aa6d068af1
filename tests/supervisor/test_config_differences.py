"""A start changes only the endpoints that its file identifies, and logs every difference that remains."""

import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.settings import SqliteLocation
from tests.end_to_end.test_key_rotation import SOURCE
from tests.fixtures.config_0_1_0.create_backups import FILE_CONFIG
from tests.supervisor.nodes import NodeCluster
from tests.supervisor.test_config_edits import assert_stored_config
from tests.supervisor.test_edit_order import format_endpoints, restore_in_place, start_replacement
from tests.supervisor.test_joining import EDITED_CONFIG, OLD_URL, ROTATED_CONFIG, apply_text, start_node

WARNING = "The stored config is in use, and differs from"


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("started", "applied", "edited", "expected"),
    [
        ("a/old", "a/other a/new", "a/new", "a/other a/new"),
        ("a/0#old", "a/0#other a/0#new", "a/0#new", "a/0#other a/0#new"),
        ("a/old a/0", "a/other a/new", "a/new a/0", "a/other a/new"),
        ("a/old", "a/1 a/2", "a/new", "a/1 a/2 a/new"),
        ("a/0#old", "a/0#1 a/0#2", "a/0#new", "a/0#1 a/0#2 a/0#new"),
        ("a/old a/0", "a/0 a/1", "a/0", "a/0 a/1"),
        ("a/old b/0", "a/1 a/2 b/0", "b/0", "a/1 a/2 b/0"),
    ],
)
async def test_edit_removes_no_other_endpoint_of_its_host(
    store, started, applied, edited, expected, is_restored
):
    await start_node(store, "a", format_endpoints(started))
    await apply_text(store, format_endpoints(applied))
    if is_restored:
        await restore_in_place(store)
    await start_node(store, "a", format_endpoints(edited))
    await assert_stored_config(store, format_endpoints(expected))


async def test_replaced_key_is_not_added_beside_several_applied_ones(store):
    await start_node(store, "a", format_endpoints("a/old"))
    for entries in ("a/revoked", "a/1 a/2"):
        await apply_text(store, format_endpoints(entries))
    await start_node(store, "a", format_endpoints("a/revoked b/0"))
    await assert_stored_config(store, format_endpoints("a/1 a/2 b/0"))


def format_rates(rates):
    tables = (
        f'{{ url = "https://a.invalid/{index}", max_requests_per_second = {rate} }}'
        for index, rate in enumerate(rates)
    )
    return FILE_CONFIG.replace(f'"{OLD_URL}"', ", ".join(tables))


@pytest.mark.parametrize(
    ("started", "applies", "edited", "expected"),
    [
        ((5, 20), [(10, 20)], (10, 5), (10, 5)),
        ((20, 5), [(5, 5), (10, 5)], (5, 7), (10, 7)),
    ],
    ids=["new edit", "replaced edit"],
)
async def test_endpoints_of_one_host_have_their_own_history(store, started, applies, edited, expected):
    await start_node(store, "a", format_rates(started))
    for rates in applies:
        await apply_text(store, format_rates(rates))
    await start_node(store, "a", format_rates(edited))
    await assert_stored_config(store, format_rates(expected))


@pytest.mark.parametrize("is_new_directory", [False, True])
@pytest.mark.parametrize("node", ["a", "new"])
@pytest.mark.parametrize(
    ("applied", "current", "difference"),
    [
        (EDITED_CONFIG, FILE_CONFIG, "source Edited added"),
        (format_endpoints("b/0"), ROTATED_CONFIG, "rpc_urls changed"),
    ],
    ids=["unchanged file", "key of a removed endpoint"],
)
async def test_every_start_logs_what_its_file_does_not_set(
    store, caplog, is_new_directory, node, applied, current, difference
):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, applied)
    for text in (current, current, applied):
        caplog.clear()
        await (start_replacement(store, text, node) if is_new_directory else start_node(store, node, text))
        await assert_stored_config(store, applied)
        assert (WARNING in caplog.text) == (difference in caplog.text) == (text != applied)


async def test_other_order_of_the_sources_is_logged(store, caplog):
    for node, names in (("a", "AB"), ("b", "BA")):
        await start_node(store, node, FILE_CONFIG + "".join(map(SOURCE.format, names)))
    assert WARNING in caplog.text and "order" in caplog.text


async def test_own_urls_are_no_difference(store, caplog):
    for node in "ab":
        await start_node(store, node, format_endpoints(f"{node}/proxy"))
    assert WARNING not in caplog.text


def test_node_without_a_coordinator_logs_the_difference(testbed):
    path = testbed.write_config(FILE_CONFIG)
    cluster = NodeCluster(testbed, peer_count=1, config_path=path)
    cluster.peers[0].start().wait_for_log("Data directory: ")
    path.write_text(EDITED_CONFIG)
    node = cluster.add_node("worker")
    node.start().wait_for_log("Data directory: ")
    assert WARNING in node.read_log()
