"""What a node's start does to the stored config, also to one that chainfill 0.1.0 wrote."""

import asyncio
import itertools
from pathlib import Path

import psutil
import pytest

from chainfill.metastore.backup import Backup, restore_backup
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import HEARTBEAT_KEY, LEADER_KEY
from chainfill.metastore.store import FORMAT_VERSION_KEY
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    apply_config,
    decode_config,
    encrypt_value,
    read_definitions,
)
from chainfill.model.config.loader import parse_config
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import SqliteLocation
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.file_observer import OBSERVATION_PREFIX, FileObservation, ObservedFile
from chainfill.supervisor.joining import publish_file, wait_for_compatible_leader, wait_for_config_secret
from tests.fixtures.config_0_1_0 import create_backups
from tests.fixtures.config_0_1_0.create_backups import APPLIED_CONFIG, FILE_CONFIG, SECRET
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster

KEY = derive_config_key(SECRET)
OLD_URL, NEW_URL = "https://a.invalid/old-key", "https://a.invalid/new-key"
APPLIED_URL = "https://b.invalid/applied-key"
ROTATED_CONFIG = FILE_CONFIG.replace(OLD_URL, NEW_URL)
EDITED_CONFIG = FILE_CONFIG.replace("First", "Edited")
OTHER_CHAIN = FILE_CONFIG.replace("main", "other").replace("First", "Other").replace("= 1", "= 2")


@pytest.fixture
async def store(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        yield store


async def start_node(store, node, text, secret=SECRET):
    await publish_file(store, secret, node, parse_config(text, Path()).chains)


async def apply_text(store, text):
    await apply_config(store, KEY, parse_config(text, Path()))


async def read_chain(store):
    return decode_config(KEY, await store.get(CONFIG_KEY)).chains["main"]


async def read_sources_and_urls(store):
    chain = await read_chain(store)
    return [source.name for source in chain.definition.sources], [item.url for item in chain.endpoints]


@pytest.mark.parametrize(
    ("previous", "applied", "current", "expected"),
    [
        ("a/1", "a/1", "a/2", "a/2"),
        ("a/1", "b/1 a/1", "a/2", "b/1 a/2"),
        ("a/1", "a/2", "a/3", "a/3"),
        ("a/1", "a/9 a/1", "a/2", "a/9 a/2"),
        ("a/1", "b/1", "a/2", "b/1"),
        ("a/1", "a/1 b/1", "c/1", "b/1 c/1"),
        ("a/1", "a/1 b/1", "a/1 b/1", "a/1 b/1"),
        ("a/1 b/1", "a/1 b/2", "a/2 b/1", "a/2 b/2"),
        ("a/1 b/1", "a/1", "b/1", "b/1"),
    ],
)
async def test_edited_urls_are_merged_with_the_applied_ones(store, previous, applied, current, expected):
    def expand_urls(text):
        return [f"https://{item.replace('/', '.invalid/')}" for item in text.split()]

    def replace_urls(config, text):
        return config.replace(f'["{OLD_URL}"]', str(expand_urls(text)))

    await start_node(store, "a", replace_urls(FILE_CONFIG, previous))
    await apply_text(store, replace_urls(EDITED_CONFIG, applied))
    await start_node(store, "a", replace_urls(FILE_CONFIG, current))

    assert await read_sources_and_urls(store) == (["Edited"], expand_urls(expected))
    assert len({item.label for item in (await read_chain(store)).endpoints}) == len(expected.split())


async def test_rotated_key_keeps_an_applied_rate_limit(store):
    await start_node(store, "a", FILE_CONFIG)
    entry = f'{{ url = "{OLD_URL}", max_requests_per_second = 5 }}'
    await apply_text(store, FILE_CONFIG.replace(f'"{OLD_URL}"', entry))
    await start_node(store, "a", ROTATED_CONFIG)
    [endpoint] = (await read_chain(store)).endpoints
    assert (endpoint.url, endpoint.max_requests_per_second) == (NEW_URL, 5)


async def test_rotated_header_keeps_the_applied_config(store):
    def add_header(config, value):
        return config.replace(f'"{OLD_URL}"', f'{{ url = "{OLD_URL}", headers = {{ x-key = "{value}" }} }}')

    await start_node(store, "a", add_header(FILE_CONFIG, "old-header"))
    await apply_text(store, add_header(APPLIED_CONFIG, "old-header"))
    await start_node(store, "a", add_header(FILE_CONFIG, "new-header"))

    expected = parse_config(add_header(APPLIED_CONFIG, "new-header"), Path()).chains["main"]
    assert await read_chain(store) == expected
    assert not any(b"-header" in value for _, value in await store.get_prefix("config/"))


async def test_only_edited_chains_are_added_or_removed(store):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, OTHER_CHAIN)
    await start_node(store, "a", ROTATED_CONFIG)
    assert list(await read_definitions(store)) == ["other"]
    await start_node(store, "a", EDITED_CONFIG + OTHER_CHAIN)
    assert list(await read_definitions(store)) == ["other", "main"]
    await start_node(store, "a", EDITED_CONFIG)
    assert list(await read_definitions(store)) == ["main"]


async def test_edit_counts_only_on_the_first_node_that_restarts_with_it(store):
    for node in "abc":
        await start_node(store, node, FILE_CONFIG)
    await start_node(store, "a", EDITED_CONFIG)
    await start_node(store, "c", ROTATED_CONFIG)
    assert await read_sources_and_urls(store) == (["Edited"], [NEW_URL])

    await apply_text(store, APPLIED_CONFIG)
    await start_node(store, "b", EDITED_CONFIG)
    await start_node(store, "new", ROTATED_CONFIG)
    assert await read_sources_and_urls(store) == (["First", "Applied"], [OLD_URL, APPLIED_URL])

    await start_node(store, "b", FILE_CONFIG)
    assert await read_sources_and_urls(store) == (["First"], [OLD_URL, APPLIED_URL])


@pytest.mark.parametrize(
    ("backup_name", "text", "expected"),
    [
        ("applied", FILE_CONFIG, (["First", "Applied"], [OLD_URL, APPLIED_URL])),
        ("applied", ROTATED_CONFIG, (["First", "Applied"], [NEW_URL, APPLIED_URL])),
        ("rotated", FILE_CONFIG, (["First", "Applied"], [NEW_URL, APPLIED_URL])),
        ("started", FILE_CONFIG, (["First"], [OLD_URL])),
        ("started", EDITED_CONFIG.replace(OLD_URL, NEW_URL), (["Edited"], [NEW_URL])),
    ],
    ids=["applied", "key rotated in the file", "key rotated by apply", "unchanged", "edited"],
)
async def test_config_of_the_first_release_is_migrated(store, backup_name, text, expected):
    path = Path(create_backups.__file__).with_name(f"{backup_name}.backup")
    await store.transact({}, {**Backup.decode(path.read_bytes()).items, FORMAT_VERSION_KEY: b"1"})
    for node in "aba":
        await start_node(store, node, text)
        assert await read_sources_and_urls(store) == expected
    items = dict(await store.get_prefix("config/"))
    assert list(items) == [CONFIG_KEY, "config/files/a", "config/files/b"]
    assert not any(b".invalid" in value for value in items.values())


@pytest.mark.parametrize(
    ("backup_name", "text", "expected"),
    [
        ("applied", FILE_CONFIG, (["First", "Applied"], [OLD_URL, APPLIED_URL])),
        ("applied", ROTATED_CONFIG, (["First", "Applied"], [OLD_URL, APPLIED_URL, NEW_URL])),
        ("rotated", FILE_CONFIG, (["First", "Applied"], [NEW_URL, APPLIED_URL])),
        ("started", FILE_CONFIG, (["First"], [OLD_URL])),
    ],
    ids=["applied", "key rotated in the file", "key rotated by apply", "unchanged"],
)
async def test_restored_config_of_the_first_release_is_migrated(store, backup_name, text, expected):
    path = Path(create_backups.__file__).with_name(f"{backup_name}.backup")
    await restore_backup(store, Backup.decode(path.read_bytes()))
    for node in "aba":
        await start_node(store, node, text)
        assert await read_sources_and_urls(store) == expected


async def test_file_replaces_only_the_urls_of_a_config_whose_secret_is_lost(store):
    await start_node(store, "a", APPLIED_CONFIG, "a lost secret")
    with pytest.raises(ChainfillError, match="another secret"):
        await apply_text(store, EDITED_CONFIG)
    await start_node(store, "a", FILE_CONFIG)
    assert await read_sources_and_urls(store) == (["First", "Applied"], [OLD_URL])
    await start_node(store, "a", EDITED_CONFIG)
    assert await read_sources_and_urls(store) == (["Edited"], [OLD_URL])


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

    worker.start().wait_for_log("The leader n0 uses protocol version")
    leader.wait_for_log("The worker at 127.0.0.1 uses protocol version 99")
    for entry in leader.list_processes() + worker.list_processes():
        assert "CHAINFILL_SECRET" not in psutil.Process(entry["pid"]).environ()


async def test_new_node_does_not_rewrite_the_config(store):
    await start_node(store, "first", FILE_CONFIG)
    content = await store.get(CONFIG_KEY)
    await start_node(store, "second", FILE_CONFIG)
    assert await store.get(CONFIG_KEY) == content


async def test_node_without_a_coordinator_waits_for_a_config_with_its_secret(store):
    await start_node(store, "a", FILE_CONFIG)
    waiting = asyncio.create_task(wait_for_config_secret(store, "another secret"))
    assert not (await asyncio.wait([waiting], timeout=0.3))[0]
    await start_node(store, "a", FILE_CONFIG, "another secret")
    await asyncio.wait_for(waiting, 30)


async def test_worker_with_a_wrong_secret_keeps_the_applied_urls(testbed):
    cluster = NodeCluster(testbed, peer_count=1).start()
    cluster.peers[0].wait_for_log("Data directory: ")
    async with create_metadata_store(cluster.peers[0].stores.metadata) as store:
        await start_node(store, "a", FILE_CONFIG)
        await apply_text(store, APPLIED_CONFIG)
        worker = cluster.add_node("worker").start()
        worker.wait_for_log("another secret")
        assert "waits for a coordinator" in worker.read_log()
        assert await read_sources_and_urls(store) == (["First", "Applied"], [OLD_URL, APPLIED_URL])


@pytest.mark.parametrize(
    ("applied_hosts", "edited_hosts"),
    [
        ("b", "a/1 c"),
        ("a/2", "a/1 c"),
        ("b", "a/1 b"),
        ("b", "a/2 b"),
        ("b", "c"),
        ("a/2", "a/3"),
        ("b/1", "b/2"),
        ("a/1 b c", "a/1 c"),
        ("b", "b c"),
        ("a/1 a/2", "a/3 a/2"),
    ],
)
@pytest.mark.parametrize("other_host", ["", "other"])
async def test_restart_removes_an_endpoint_that_was_applied_from_its_file(
    store, applied_hosts, edited_hosts, other_host
):
    def build_config(hosts):
        urls = [f"https://{host}" for host in hosts.split()]
        return parse_config(FILE_CONFIG.replace(f'["{OLD_URL}"]', str(urls)), Path())

    await publish_file(store, SECRET, "a", build_config("a/1").chains)
    await apply_config(store, KEY, applied := build_config(applied_hosts))
    await apply_config(store, KEY, build_config(f"{applied_hosts} {other_host}"))
    chain, revision = (
        applied.chains["main"],
        decode_config(KEY, await store.get(CONFIG_KEY)).providers.revision,
    )
    observation = FileObservation(revision, b"digest", {"main": chain.definition.version})
    await store.transact({}, {OBSERVATION_PREFIX + "a": encrypt_value(KEY, observation)})

    observed_file = ObservedFile(b"digest", {"main": chain.endpoints})
    await publish_file(store, SECRET, "a", build_config(edited_hosts).chains, observed_file=observed_file)

    expected = [f"https://{host}" for host in f"{edited_hosts} {other_host}".split()]
    assert sorted((await read_sources_and_urls(store))[1]) == sorted(expected)


@pytest.mark.parametrize("applied_url", [OLD_URL, NEW_URL])
async def test_restart_removes_an_option_that_was_applied_from_its_file(store, applied_url):
    def build_config(entries):
        return parse_config(FILE_CONFIG.replace(f'"{OLD_URL}"', entries), Path())

    await start_node(store, "a", FILE_CONFIG)
    applied = build_config(f'{{ url = "{applied_url}", max_requests_per_second = 2 }}, "https://other"')
    await apply_config(store, KEY, applied)
    revision = decode_config(KEY, await store.get(CONFIG_KEY)).providers.revision
    observation = FileObservation(revision, b"digest", {"main": applied.chains["main"].definition.version})
    await store.transact({}, {OBSERVATION_PREFIX + "a": encrypt_value(KEY, observation)})

    edited = build_config(f'"{applied_url}", "https://other"')
    observed_file = ObservedFile(b"digest", {"main": applied.chains["main"].endpoints})
    await publish_file(store, SECRET, "a", edited.chains, observed_file=observed_file)

    stored = decode_config(KEY, await store.get(CONFIG_KEY))
    assert stored.chains["main"].endpoints == edited.chains["main"].endpoints


@pytest.mark.xfail(strict=True, reason="journal/bug-wrong-secret-drops-applied-urls.md")
async def test_coordinator_with_a_wrong_secret_keeps_the_applied_urls(store):
    await start_node(store, "a", FILE_CONFIG)
    await apply_text(store, APPLIED_CONFIG)
    await start_node(store, "b", FILE_CONFIG, "a wrong secret")
    await start_node(store, "a", FILE_CONFIG)
    assert (await read_sources_and_urls(store))[1] == [OLD_URL, APPLIED_URL]
