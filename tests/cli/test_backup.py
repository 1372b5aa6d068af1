"""`chainfill backup` and `chainfill restore` for `chainfill run`."""

import contextlib
import shutil
from functools import partial
from http.client import IncompleteRead

import pytest

from chainfill.api.auth import keys
from chainfill.cli import backup
from chainfill.cli.backup import back_up_metadata, restore_metadata
from chainfill.cli.store_access import run_on_store
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import clear_directory
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import HttpError
from chainfill.testbed.verification import digest_range
from chainfill.testbed.waiting import wait_until
from tests.harness.configs import disable_block_check, edit_config
from tests.harness.ground_truth import assert_matches_ground_truth
from tests.harness.known_issues import check_expected, mark_known_issue


@pytest.fixture(scope="module")
def simulator(module_testbed):
    simulator = module_testbed.start_simulator("small", scale=0.1)
    edit_config(simulator.config_path, disable_block_check)
    return simulator


def test_backup_and_segments_suffice_on_a_new_machine(testbed, simulator):
    lost_indexer = testbed.start_indexer(simulator.config_path)
    last_block = lost_indexer.wait_for_head()["finalized_block"]
    path = testbed.directory / "metadata.backup"
    back_up_metadata(path, lost_indexer.data_directory)
    lost_indexer.kill()
    indexer = testbed.create_indexer(simulator.config_path, name="new")
    shutil.copytree(lost_indexer.data_directory / "objects", indexer.data_directory / "objects")
    shutil.rmtree(lost_indexer.data_directory)

    restore_metadata(path, indexer.data_directory)

    simulator.chain.post("counters/reset")
    assert_matches_ground_truth(indexer.start(), simulator.chain)
    assert simulator.chain.get("served", to_block=last_block)["events_served"] == 0


def test_restored_segments_are_served_without_a_provider(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_count": 100_000, "chain.event_count": 20_000})
    indexer = testbed.start_indexer(simulator.config_path)
    last_block = indexer.wait_for_head()["finalized_block"]
    expected = simulator.chain.get("truth", to_block=last_block)
    arguments = testbed.directory / "metadata.backup", indexer.data_directory, testbed.directory / "segments"
    back_up_metadata(*arguments)
    indexer.kill()
    simulator.close()
    shutil.rmtree(indexer.data_directory)
    (indexer.data_directory / "objects").mkdir(parents=True)

    restore_metadata(*arguments)

    assert digest_range(indexer.start().api, (0, last_block)).hex == expected["digest"]


def test_backup_replaces_only_a_backup_and_never_with_an_empty_store(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    indexer.stop()
    config_path = testbed.write_config("[chains]")
    with pytest.raises(ChainfillError, match="is not a backup"):
        back_up_metadata(config_path, indexer.data_directory)
    assert config_path.read_text() == "[chains]"

    path = testbed.directory / "metadata.backup"
    path.touch()
    for _ in range(2):
        back_up_metadata(path, indexer.data_directory)
    content = path.read_bytes()
    shutil.rmtree(indexer.data_directory / "metadata")
    with pytest.raises(ChainfillError, match="metadata store is empty"):
        back_up_metadata(path, indexer.data_directory)
    assert path.read_bytes() == content
    restore_metadata(path, indexer.data_directory)


@pytest.mark.parametrize("is_restored_elsewhere", [False, True])
def test_key_that_was_revoked_after_the_backup_stays_revoked(testbed, simulator, is_restored_elsewhere):
    """Only the API server learns of the revocation, as on another node than that of `keys revoke`."""
    indexer, path = testbed.start_indexer(simulator.config_path), testbed.directory / "metadata.backup"
    data_directory = indexer.data_directory
    tokens = {
        name: run_on_store(
            data_directory, partial(keys.create_key, name=name, requests_per_second=99, max_streams=1)
        )
        for name in ("leaked", "kept")
    }
    back_up_metadata(path, data_directory)
    run_on_store(data_directory, partial(keys.revoke_key, name="leaked"))
    wait_until(lambda: list(data_directory.glob("revoked_keys/" + "?" * 64)), "the revocation's file")
    indexer.stop()
    shutil.rmtree(data_directory / "metadata")

    with contextlib.ExitStack() as stack:
        if is_restored_elsewhere:
            moved_path = (data_directory / "revoked_keys").rename(testbed.directory / "revoked_keys")
            stack.callback(moved_path.rename, data_directory / "revoked_keys")
        restore_metadata(path, data_directory)

    assert run_on_store(data_directory, keys.list_keys)[0].revoked != is_restored_elsewhere
    api = indexer.start(wait=False).api
    wait_until(ApiClient(api.url, api.chain, tokens["kept"]).get_status, "a status")
    with pytest.raises(HttpError, match="revoked"):
        ApiClient(api.url, api.chain, tokens["leaked"]).get("events")
    assert [key.revoked for key in run_on_store(data_directory, keys.list_keys)] == [True, False]


@pytest.mark.parametrize(
    "max_repair_count",
    [
        backup.MAX_RESTORE_REPAIR_COUNT,
        pytest.param(0, marks=mark_known_issue("Only a read reports the rest")),
    ],
)
def test_segments_that_were_pruned_after_the_backup_are_fetched_again(testbed, monkeypatch, max_repair_count):
    monkeypatch.setattr(backup, "MAX_RESTORE_REPAIR_COUNT", max_repair_count)
    simulator = testbed.start_simulator("small", {"chain.block_count": 100_000, "chain.event_count": 20_000})
    indexer, path = testbed.start_indexer(simulator.config_path), testbed.directory / "metadata.backup"
    indexer.wait_for_head()
    back_up_metadata(path, indexer.data_directory)
    indexer.stop()
    shutil.rmtree(indexer.data_directory / "metadata")
    for name in "objects", "cache":
        clear_directory(indexer.data_directory / name)

    restore_metadata(path, indexer.data_directory)

    is_requested = any(item.object_key for item in run_on_store(indexer.data_directory, list_repair_requests))
    last_block = indexer.start().wait_for_head()["finalized_block"]

    def read_digest():
        """A read reports the first segment that it finds missing."""
        with contextlib.suppress(HttpError, IncompleteRead):
            return digest_range(indexer.api, (0, last_block)).hex

    assert (
        wait_until(read_digest, "all events", 120)
        == simulator.chain.get("truth", to_block=last_block)["digest"]
    )
    check_expected(is_requested, "a read had to be refused first")
